// A timer for retries whose interval doubles.
#pragma once

#include <algorithm>

#include "base/time.hpp"

namespace kestrel {

class Backoff {
 public:
  // Exceeds a satellite's round trip with one resend.
  static constexpr Duration kFirstInterval = 1500ms;
  // The engine gives a message up after this time. A longer interval would delay the recovery from a blocked link.
  static constexpr Duration kMaxInterval = 6s;
  // For messages that arrive, but are not expected to change anything.
  static constexpr Duration kMaxCheckInterval = 600s;

  [[nodiscard]] bool is_due(TimePoint now) const { return now >= due_time_; }

  void record_attempt(TimePoint now, Duration max_interval = kMaxInterval) {
    interval_ = std::min(interval_, max_interval);
    due_time_ = now + interval_;
    interval_ *= 2;
  }

 private:
  TimePoint due_time_ = kDistantPast;
  Duration interval_ = kFirstInterval;
};

}  // namespace kestrel
