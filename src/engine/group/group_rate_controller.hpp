// Finds the rate of group packets at which the members' paths keep a short queue. See journal/multicast.md.
#pragma once

#include "base/time.hpp"

namespace kestrel {

class GroupRateController {
 public:
  // Rates are in bytes per second.
  GroupRateController(double rate, double min_rate, Duration target_delay)
      : rate_(rate), initial_rate_(rate), min_rate_(min_rate), target_delay_(target_delay) {}

  [[nodiscard]] double get_rate() const { return rate_; }

  // The rate rises below the target delay while `is_limited`, and falls from `send_rate` above it.
  void add_sample(Duration queue_delay, double send_rate, bool is_limited, TimePoint now);

 private:
  double rate_;
  double initial_rate_;
  double min_rate_;
  Duration target_delay_;
  Duration previous_delay_{};
  TimePoint sample_time_ = kDistantPast;
  TimePoint decrease_time_ = kDistantPast;
};

}  // namespace kestrel
