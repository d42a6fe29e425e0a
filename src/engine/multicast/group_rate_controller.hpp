// Finds the rate of group packets at which the members' paths keep a short queue. See journal/multicast.md.
#pragma once

#include <algorithm>
#include <cmath>
#include <optional>

#include "base/time.hpp"

namespace kestrel {

class GroupRateController {
 public:
  // Rates are in bytes per second.
  GroupRateController(double rate, double min_rate, Duration target_delay)
      : rate_(rate), initial_rate_(rate), min_rate_(min_rate), target_delay_(target_delay) {}

  [[nodiscard]] double get_rate() const { return std::min(rate_, max_rate_); }
  // Limits the rate until the next call.
  void set_max_rate(double rate) { max_rate_ = rate; }
  // Replaces the rate, unless a sample has already changed it.
  void set_initial_rate(double rate);

  // Up to `rate`, a queue that keeps draining may be longer, so that the lower classes yield first.
  void set_protected_rate(double rate) { protected_rate_ = rate; }

  // Other senders' group frames are too few to make a queue, so one that remains at the minimum rate may be discounted.
  void set_medium_idle(bool is_idle) { is_medium_idle_ = is_idle; }

  // The rate rises below the target delay while `is_limited`, and falls from `send_rate` above it.
  void add_sample(Duration queue_delay, double send_rate, bool is_limited, TimePoint now);

 private:
  void update_foreign_delay(Duration delay, TimePoint now);

  double rate_;
  double initial_rate_;
  double min_rate_;
  double max_rate_ = HUGE_VAL;
  double protected_rate_ = 0;
  std::optional<double> congested_rate_;  // Before the last run of decreases.
  Duration target_delay_;
  Duration previous_delay_{};
  // The part of the samples that remained at the minimum rate, and so is not this sender's queue.
  Duration foreign_delay_{};
  Duration period_max_delay_{};
  int period_excess_count_ = 0;  // Positive if over two thirds of the period's samples exceeded the target.
  TimePoint period_start_ = kDistantPast;
  bool is_period_limited_ = false;  // The rate has been near the minimum since `period_start_`.
  TimePoint sample_time_ = kDistantPast;
  TimePoint drain_time_ = kDistantPast;  // Of the last sample without a queue.
  TimePoint decrease_time_ = kDistantPast;
  bool is_medium_idle_ = false;
  bool is_measured_ = false;
  bool has_increased_ = true;  // Since the last decrease.
};

}  // namespace kestrel
