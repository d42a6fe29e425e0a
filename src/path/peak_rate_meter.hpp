// The highest rate that a path has carried, by the receiver's clock alone. An error of the base delay cannot inflate
// it.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.hpp"

namespace kestrel {

class PeakRateMeter {
 public:
  // `cumulative_bytes` were sent up to and including a frame that arrived at `receive_time`.
  void add_sample(std::uint64_t cumulative_bytes, TimePoint receive_time, Duration jitter) {
    const Duration span = receive_time - start_time_;
    if (span < kMinSpan + 4 * jitter) return;
    // The maximum selects a span that jitter has shortened.
    rate_ = std::max(rate_, static_cast<double>(cumulative_bytes - start_bytes_) / to_seconds(span + jitter * 3 / 4));
    start_bytes_ = cumulative_bytes;
    start_time_ = receive_time;
  }

  // In bytes per second.
  [[nodiscard]] double get_rate() const { return rate_; }

 private:
  static constexpr Duration kMinSpan = 25ms;

  double rate_ = 0;
  std::uint64_t start_bytes_ = 0;
  TimePoint start_time_ = kDistantPast;
};

}  // namespace kestrel
