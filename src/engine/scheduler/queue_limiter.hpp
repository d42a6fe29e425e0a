// Keeps a default flow's queue short by dropping packets at its entrance, in the manner of CoDel.
#pragma once

#include <cmath>

#include "base/time.hpp"

namespace kestrel {

class QueueLimiter {
 public:
  // `queue_delay` is how long the oldest of the `packet_count` unsent packets has waited.
  bool should_drop(Duration queue_delay, std::size_t packet_count, TimePoint now) {
    if (queue_delay < kTargetDelay || packet_count < kMinPacketCount) {
      if (now > drop_time_ + kInterval) drop_count_ = 0;
      return false;
    }
    if (now < drop_time_ && queue_delay < kMaxDelay) return false;
    drop_time_ = now + scale_duration(kInterval, 1 / std::sqrt(++drop_count_));
    return true;
  }

 private:
  // Long enough that a TCP sender which reduces its window still keeps the links busy through a repair.
  static constexpr Duration kTargetDelay = 200ms;
  static constexpr Duration kInterval = 900ms;
  static constexpr Duration kMaxDelay = 700ms;
  static constexpr std::size_t kMinPacketCount = 64;

  TimePoint drop_time_ = kDistantPast;
  double drop_count_ = 0;
};

}  // namespace kestrel
