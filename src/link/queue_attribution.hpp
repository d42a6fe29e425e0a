// Decides whether Kestrel's load explains a link's queue, by whether the queue answers a reduction of that load.
//
// Kestrel's load fills a link on which it makes a queue, so the queue drains once the load is well below what it was
// when the queue last grew. A delay that remains is other traffic, jitter or a longer route, and is tolerated.
#pragma once

#include "base/time.hpp"

namespace kestrel {

// A longer queue leaves commands too little time for their copies.
inline constexpr Duration kTargetQueueDelay = 12ms;

class QueueAttribution {
 public:
  // Rates are in bytes per second.
  struct Sample {
    Duration queue_delay{};
    double load = 0;             // Of all frames that the node sends and receives.
    double own_rate = 0;         // Of those that its budget limits.
    bool is_hub_loaded = false;  // A node that sees more of the load finds it near the capacity.
    // The senders of a group would fill a tolerated queue again, so the tolerance ends with the queue.
    bool has_group_backlog = false;
  };

  void add_sample(const Sample& sample, TimePoint now);

  // True if the newest sample justifies a further reduction.
  [[nodiscard]] bool needs_reduction() const;
  // True if `load` is not far below that at which the link recently had a queue.
  [[nodiscard]] bool is_near_capacity(double load, TimePoint now) const;
  // True if a recent queue grew gradually, unlike a step of the link's own delay, and the load is not yet, or has only
  // just come, far below that at which it did.
  [[nodiscard]] bool may_be_overloaded(double load, TimePoint now) const;
  [[nodiscard]] bool is_tolerated() const { return is_tolerated_; }

 private:
  // Returns true if the queue has grown as only an overload makes it grow.
  bool track_growth(Duration interval, TimePoint now);

  Sample sample_;
  Sample peak_;  // When the queue last grew. Its load is 0 without a recent queue.
  double saturation_load_ = 0;
  int growth_count_ = 0;  // Since the queue was last short.
  TimePoint sample_time_ = kDistantPast;
  TimePoint queue_time_ = kDistantPast;
  TimePoint growth_time_ = kDistantPast;
  TimePoint near_capacity_time_ = kDistantPast;
  Duration unanswered_duration_{};  // For how long the queue has outlasted the reduced load.
  Duration unanswered_delay_{};     // The longest queue of that time.
  bool is_tolerated_ = false;
  bool has_grown_gradually_ = false;
};

}  // namespace kestrel
