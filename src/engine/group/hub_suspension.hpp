// Decides at a sender to name no hub while the link to it sheds a stream that direct copies can deliver. See
// journal/video-hub.md.
#pragma once

#include "base/time.hpp"

namespace kestrel {

class HubSuspension {
 public:
  // Call regularly for the hub's copy, and during a suspension for each other member's.
  void add_sample(bool is_shed) {
    ++sample_count_;
    shed_count_ += is_shed ? 1 : 0;
  }
  void run_timeouts(TimePoint now);

  [[nodiscard]] bool is_active() const { return is_active_; }

 private:
  int sample_count_ = 0;
  int shed_count_ = 0;
  TimePoint period_end_ = kDistantPast;
  int poor_period_count_ = 0;  // Consecutive.
  bool is_active_ = false;
  TimePoint start_time_;  // Of the suspension.
  Duration retry_delay_{};
  TimePoint retry_time_ = kDistantPast;
};

}  // namespace kestrel
