// Tells a stream of packets from sparse ones.
#pragma once

#include <algorithm>
#include <utility>

#include "base/time.hpp"

namespace kestrel {

class ActivityTracker {
 public:
  // Ignores a `time` that is not later than the previous one.
  void add_packet(TimePoint time) {
    if (time <= packet_time_) return;
    const Duration gap = time - std::exchange(packet_time_, time);
    if (gap > kMaxStreamGap) {
      start_time_ = time;
      recent_gap_ = 0us;
      return;
    }
    recent_gap_ = std::max(gap, recent_gap_ - recent_gap_ / 8);
    if (time - start_time_ > kMaxStreamGap) stream_time_ = time;
  }

  // Returns the time of the last packet that belonged to a stream, or kDistantPast.
  [[nodiscard]] TimePoint get_stream_time() const { return stream_time_; }
  // Returns a decaying maximum of the gaps between the stream's packets.
  [[nodiscard]] Duration get_recent_gap() const { return recent_gap_; }

 private:
  // Packets are a stream once they have kept coming for this long, without a longer gap.
  static constexpr Duration kMaxStreamGap = 1500ms;

  TimePoint packet_time_ = kDistantPast;
  TimePoint start_time_ = kDistantPast;
  TimePoint stream_time_ = kDistantPast;
  Duration recent_gap_{};
};

}  // namespace kestrel
