// A generator with 8 bytes of state, so that every link, stream and payload can have its own.
#pragma once

#include <cmath>
#include <initializer_list>
#include <numbers>

#include "base/random.hpp"

namespace kestrel::lab {

// Keeps the random sequences of the lab's parts independent of each other.
enum class SeedDomain : std::uint8_t {
  kNode,
  kClock,
  kPairs,
  kMedium,
  kStream,
  kEngine,
  kTrace,
  kTraceModel,
  kIncident,
  kMotion,
  kAuthority
};

// SplitMix64. Not secure.
class Random final : public RandomSource {
 public:
  explicit Random(std::uint64_t seed) : state_(seed) {}
  Random(std::uint64_t seed, SeedDomain domain, std::initializer_list<std::uint64_t> indexes) : state_(seed) {
    mix_value(static_cast<std::uint64_t>(domain));
    for (const std::uint64_t index : indexes) mix_value(index);
  }

  void mix_value(std::uint64_t value) { state_ = draw_bits() ^ value; }

  std::uint64_t draw_bits() {
    std::uint64_t bits = state_ += 0x9e3779b97f4a7c15;
    bits = (bits ^ bits >> 30) * 0xbf58476d1ce4e5b9;
    bits = (bits ^ bits >> 27) * 0x94d049bb133111eb;
    return bits ^ bits >> 31;
  }

  // Returns a value in [0, 1).
  double draw_uniform() { return static_cast<double>(draw_bits() >> 11) * 0x1p-53; }
  bool draw_bernoulli(double probability) { return probability > 0 && draw_uniform() < probability; }
  double draw_exponential(double mean) { return -mean * std::log1p(-draw_uniform()); }
  // The Box-Muller transform. The mean is 0 and the variance 1.
  double draw_normal() {
    const double radius = std::sqrt(draw_exponential(2));
    return radius * std::cos(2 * std::numbers::pi * draw_uniform());
  }

  void fill_bytes(MutableByteView output) override {
    for (; output.size() >= 8; output = output.subspan(8)) {
      const std::uint64_t bits = draw_bits();
      std::memcpy(output.data(), &bits, 8);
    }
    for (std::uint8_t& byte : output) byte = static_cast<std::uint8_t>(draw_bits());
  }

 private:
  std::uint64_t state_;
};

}  // namespace kestrel::lab
