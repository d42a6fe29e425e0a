// Decides whether Kestrel's own traffic, of any peer, is what fills a queue of one link.
//
// Such a queue looks like a longer delay to every path that shares it, and must not become their reference. Paths with
// separate bottlenecks are late at different times, so most of the link's load has to be late.
#pragma once

#include <algorithm>
#include <utility>

#include "base/averages.hpp"
#include "base/identifiers.hpp"

namespace kestrel {

// A shorter excess over the reference delay leaves every class some of its repair window.
inline constexpr Duration kMinLateExcess = 8ms;

class SharedQueueDetector {
 public:
  // Call for each frame, in either direction, that was part of a backlog. `excess` is its delay above the reference.
  void add_load(PeerId peer, Duration excess, TimePoint now) {
    const bool is_late = excess >= kMinLateExcess;
    late_surplus_.add_value(is_late ? 1 : -1, now);
    if (!is_late || late_surplus_.get_sum(now) <= 0) return;
    if (std::exchange(filling_peer_, peer) != peer) other_filling_time_ = filling_time_;
    filling_time_ = now;
  }

  // Copies of one video leave for several peers. Their keyframes coincide, so a queue that peers once shared returns.
  void mark_fan_out(TimePoint now) {
    if (filling_time_ != kDistantPast) fan_out_time_ = now;
  }

  // Returns when the queue was last seen, or expected, to hold Kestrel's load.
  [[nodiscard]] TimePoint get_filling_time() const { return std::max(filling_time_, fan_out_time_); }
  [[nodiscard]] bool is_filled(TimePoint now) const { return now - filling_time_ < kMaxLoadGap; }
  // True if the load of other peers than `peer` fills it. A path accounts for its own.
  [[nodiscard]] bool is_filled_by_others(PeerId peer, TimePoint now) const {
    return now - (peer == filling_peer_ ? other_filling_time_ : filling_time_) < kMaxLoadGap;
  }

 private:
  // Covers the gaps between a video's frames and between acknowledgements.
  static constexpr Duration kMaxLoadGap = 60ms;

  DecayingSum late_surplus_{100ms};
  TimePoint filling_time_ = kDistantPast;
  TimePoint fan_out_time_ = kDistantPast;
  PeerId filling_peer_{};
  TimePoint other_filling_time_ = kDistantPast;  // By another peer than that one.
};

}  // namespace kestrel
