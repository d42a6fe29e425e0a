// Spreads bytes over time at a rate that may change at any moment.
#pragma once

#include <algorithm>

#include "base/time.hpp"

namespace kestrel {

class Pacer {
 public:
  // `rate` is in bytes per second. A sender that was late or idle may catch up by `max_credit`.
  Pacer(double rate, Duration max_credit) : rate_(rate), max_credit_(to_seconds(max_credit)) {}

  [[nodiscard]] double get_rate() const { return rate_; }
  [[nodiscard]] TimePoint get_ready_time() const { return ready_time_; }

  void set_rate(double rate, TimePoint now) {
    add_bytes(0, now);
    rate_ = rate;
    add_bytes(0, now);
  }

  void add_bytes(double byte_count, TimePoint now) {
    debt_ = std::max(debt_ - rate_ * to_seconds(now - time_), -rate_ * max_credit_) + byte_count;
    time_ = now;
    ready_time_ = now + from_seconds(debt_ / rate_);
  }

  // Acts as a token bucket: returns false, and adds nothing, unless the pacer is ready.
  bool try_add_bytes(double byte_count, TimePoint now) {
    if (ready_time_ > now) return false;
    add_bytes(byte_count, now);
    return true;
  }

 private:
  double rate_;
  double max_credit_;
  double debt_ = 0;
  TimePoint time_ = kDistantPast;
  TimePoint ready_time_ = kDistantPast;
};

}  // namespace kestrel
