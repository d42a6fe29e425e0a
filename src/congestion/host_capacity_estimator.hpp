// Estimates the rate that this host has the CPU time to receive on one link, once it has fallen behind.
//
// Senders cannot measure that, because delays end at the kernel's receive timestamp. See journal/shards.md.
#pragma once

#include <algorithm>

#include "base/time.hpp"

namespace kestrel {

// Recent shares of the time of the thread that runs the engine.
struct HostLoad {
  static constexpr Duration kTimeConstant = 300ms;

  double busy_share = 0;
  double backlog_share = 0;  // In passes that did not drain a socket, or overran their interval.
};

class HostCapacityEstimator {
 public:
  // `rate` is what the link delivered under `load`. `has_waiting_stream`: a stream is refused at the present capacity.
  void add_sample(const HostLoad& load, double rate, bool has_waiting_stream, TimePoint now) {
    if (now - reduction_time_ < kResponseTime) return;
    if (load.backlog_share > kSaturatedBacklogShare) {
      capacity_ = kReductionFactor * (capacity_ > 0 ? std::min(capacity_, rate) : rate);
      reduction_time_ = now;
    } else if (capacity_ > 0) {
      // Commands and timers take a part of the busy time at any rate, so the proportion errs low.
      capacity_ = std::max(capacity_, rate * kTargetBusyShare / std::max(load.busy_share, 0.01));
      if (!has_waiting_stream && rate < kUnneededShare * capacity_) capacity_ = 0;
    }
  }

  // Returns bytes per second, or 0 if the host is no bottleneck.
  [[nodiscard]] double get_capacity() const { return capacity_; }

 private:
  // A single stall of 100 ms stays below this.
  static constexpr double kSaturatedBacklogShare = 0.7;
  static constexpr double kTargetBusyShare = 0.75;
  static constexpr double kReductionFactor = 0.8;
  // Senders that are limited by the capacity use more of it than this.
  static constexpr double kUnneededShare = 0.6;
  // Until the senders' response to a reduction shows in the load.
  static constexpr Duration kResponseTime = 500ms;

  double capacity_ = 0;
  TimePoint reduction_time_ = kDistantPast;
};

}  // namespace kestrel
