// Limits the default and bulk traffic on the routes to one peer while their mesh hops report a queue.
//
// A route's controller takes much of the queue that several senders keep on its hops for jitter. Each hop knows its
// idle delay, and commands have about 20 ms for the queues of all their hops. See journal/route-airtime.md.
#pragma once

#include <utility>

#include "base/averages.hpp"
#include "congestion/pacer.hpp"

namespace kestrel {

// A hop marks a frame that has waited for longer.
inline constexpr Duration kMaxHopQueueDelay = 3ms;

class RouteLoadLimit {
 public:
  void add_frame(std::size_t wire_size, TimePoint now) {
    // Messages that would expire pass the limit, and must leave no debt to the other traffic.
    if (pacer_.get_ready_time() <= now + kMaxDebt) pacer_.add_bytes(static_cast<double>(wire_size), now);
    sent_bytes_.add_value(static_cast<double>(wire_size), now);
  }

  // The frame that left at `send_time` has been acknowledged. `has_met_queue` says that a hop marked it.
  void handle_report(bool has_met_queue, TimePoint send_time, TimePoint now) {
    const double seconds = to_seconds(std::min<Duration>(now - std::exchange(report_time_, now), 1s));
    const double rate = pacer_.get_rate();
    if (!has_met_queue) {
      // The growth accelerates, so that the limit ends within seconds of the queue.
      const double acceleration = std::max(1.0, to_seconds(now - reduction_time_));
      pacer_.set_rate(std::min(kMaxRate, rate + (kGrowthShare * rate + kMinRate) * acceleration * seconds), now);
    } else if (send_time > reduction_time_) {
      reduction_time_ = now;
      // The mean lags behind a growing rate, so it is not reduced further.
      pacer_.set_rate(std::max(kMinRate, std::min((1 - kGrowthShare) * rate, sent_bytes_.get_rate(now))), now);
    }
  }

  [[nodiscard]] TimePoint get_ready_time() const { return pacer_.get_ready_time(); }

 private:
  static constexpr Duration kMaxDebt = 5ms;
  // Rates are in bytes per second.
  static constexpr double kMinRate = 4000;
  static constexpr double kMaxRate = 1e9;
  static constexpr double kGrowthShare = 0.2;  // Added in a second, and taken off by a reduction.

  Pacer pacer_{kMaxRate, 2ms};
  DecayingSum sent_bytes_{300ms};
  TimePoint report_time_ = kDistantPast;
  TimePoint reduction_time_ = kDistantPast;
};

}  // namespace kestrel
