// Limits the failed key agreements that one source can cause, so that its flood leaves the shared budget to the peers.
#pragma once

#include <vector>

#include "base/address.hpp"
#include "base/random.hpp"
#include "base/time.hpp"

namespace kestrel {

// An endpoint has a lower limit than its address, because peers may share a NAT with the source of a flood. Sources
// hash to a fixed number of token buckets, so memory is bounded, and a secret key keeps collisions random.
class SourceThrottle {
 public:
  static constexpr int kEndpointRateHz = 20;
  static constexpr int kAddressRateHz = 200;

  // `random` must outlive the throttle.
  explicit SourceThrottle(RandomSource& random) : random_(random) {}

  [[nodiscard]] bool is_throttled(const Endpoint& source, TimePoint now) const {
    return !refill_times_.empty() && std::max(refill_times_[get_index(source)],
                                              refill_times_[get_index({source.address})]) >= now + kBurstDuration;
  }

  // The same without the limit of its address.
  [[nodiscard]] bool is_endpoint_throttled(const Endpoint& source, TimePoint now) const {
    return !refill_times_.empty() && refill_times_[get_index(source)] >= now + kBurstDuration;
  }

  // `count` is the number of X25519 multiplications that the failure took.
  void add_failure(const Endpoint& source, TimePoint now, int count = 1) {
    if (refill_times_.empty()) {
      hash_key_ = random_.draw_integer();
      refill_times_.assign(std::size_t{1} << kIndexBitCount, kDistantPast);
    }
    for (const auto& [key, rate_hz] : {std::pair(source, kEndpointRateHz), {{source.address}, kAddressRateHz}}) {
      TimePoint& time = refill_times_[get_index(key)];
      time = std::max(time, now) + Duration(1s) * count / rate_hz;
    }
  }

 private:
  static constexpr int kIndexBitCount = 16;
  static constexpr Duration kBurstDuration = 1s;

  [[nodiscard]] std::size_t get_index(const Endpoint& key) const {
    std::uint64_t hash = hash_key_ ^ key.port;
    for (const std::uint8_t byte : key.address.bytes) hash = (hash ^ hash >> 29 ^ byte * 0x10000U) * 0x9e3779b97f4a7c15;
    return hash >> (64 - kIndexBitCount);
  }

  RandomSource& random_;
  std::uint64_t hash_key_ = 0;
  std::vector<TimePoint> refill_times_;  // When each bucket is full again. Empty until the first failure.
};

}  // namespace kestrel
