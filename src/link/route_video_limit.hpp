// Lowers the peak rate of relayed video while the mesh hops of its routes report a long queue.
#pragma once

#include <utility>

#include "congestion/pacer.hpp"

namespace kestrel {

class RouteVideoLimit {
 public:
  void add_frame(std::size_t wire_size, TimePoint now) {
    burst_frame_count_ = std::exchange(burst_time_, now) == now ? burst_frame_count_ + 1 : 1;
    pacer_.add_bytes(static_cast<double>(wire_size), now);
  }

  // `queue_delay` is that of the frame that left at `send_time`, and `demand` the video's offered rate.
  void handle_report(Duration queue_delay, TimePoint send_time, double demand, TimePoint now) {
    const double seconds = to_seconds(std::min<Duration>(now - std::exchange(report_time_, now), 1s));
    if (demand == 0) return;
    if (queue_delay <= kMaxQueueDelay) {
      pacer_.set_rate(std::min(kMaxRate, get_rate() * (1 + 0.2 * seconds)), now);
    } else if (send_time > reduction_time_ + 100ms) {
      reduction_time_ = now;
      pacer_.set_rate(std::max(demand / 2, 0.85 * std::min(get_rate(), 4 * demand)), now);
    }
  }

  [[nodiscard]] double get_rate() const { return pacer_.get_rate(); }
  // Frames that leave together share a turn.
  [[nodiscard]] TimePoint get_ready_time(TimePoint now) const {
    return burst_time_ == now && burst_frame_count_ < 4 ? now : pacer_.get_ready_time();
  }

 private:
  static constexpr double kMaxRate = 1e9;  // In bytes per second.
  static constexpr Duration kMaxQueueDelay = 20ms;

  Pacer pacer_{kMaxRate, 2ms};
  int burst_frame_count_ = 0;
  TimePoint burst_time_ = kDistantPast;
  TimePoint report_time_ = kDistantPast;
  TimePoint reduction_time_ = kDistantPast;
};

}  // namespace kestrel
