// Limits the video and bulk that a node relays on a mesh while the mesh has a queue.
//
// A route's controller sees its own delay, which video tolerates up to its deadline. The commands and voice that wait
// in the same radios do not. See journal/campaign-scale.md.
#pragma once

#include <utility>

#include "congestion/pacer.hpp"
#include "link/link_load.hpp"

namespace kestrel {

class RelayedLoadLimit {
 public:
  // Returns false if the frame must be dropped. `queue_delay` is that of the link.
  bool admit_frame(std::size_t size, Duration queue_delay, TimePoint now) {
    const double seconds = to_seconds(std::min<Duration>(now - std::exchange(update_time_, now), 1s));
    double rate = pacer_.get_rate();
    if (queue_delay <= kMaxQueueDelay) {
      rate = std::min(kMaxRate, rate + kGrowthPerSecond * (rate + 2 * kStreamRate) * seconds);
    } else if (now - reduction_time_ > kReductionInterval) {
      reduction_time_ = now;
      rate = std::max(kStreamRate / 2, kReducedShare * std::min(rate, cost_.get_rate(now)));
    }
    pacer_.set_rate(rate, now);
    const double cost = static_cast<double>(size) + kFrameCost;
    if (!pacer_.try_add_bytes(cost, now)) return false;
    cost_.add_value(cost, now);
    return true;
  }

 private:
  static constexpr double kMaxRate = 1e8;  // In bytes per second.
  // The link's median is far below the queues of its busiest nodes.
  static constexpr Duration kMaxQueueDelay = 3ms;
  static constexpr Duration kReductionInterval = 150ms;
  static constexpr double kReducedShare = 0.6;
  static constexpr double kGrowthPerSecond = 0.3;

  Pacer pacer_{kMaxRate, 100ms};
  DecayingSum cost_{300ms};
  TimePoint update_time_ = kDistantPast;
  TimePoint reduction_time_ = kDistantPast;
};

}  // namespace kestrel
