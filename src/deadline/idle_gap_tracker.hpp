// Finds the delay of frames that waited behind no frame of their sender's.
//
// A queue of the sender's keeps the link busy, so two of its frames arrive no further apart than the link needs for
// what was sent between them. The sender states that time, as the difference of two busy times. A longer gap between
// the arrivals is an idle gap: one of the frames after its start met no such queue.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "base/time.hpp"

namespace kestrel {

class IdleGapTracker {
 public:
  // For the rounding of the times, and for jitter that has not been measured.
  static constexpr Duration kMargin = 15ms;

  // `busy_ms` is that of the frame's DelayProbeRecord. If the frame ends an idle gap, returns the lowest raw delay in
  // that gap.
  std::optional<Duration> add_frame(std::uint32_t busy_ms, Duration raw_delay, Duration jitter, TimePoint now);

 private:
  // The busy time wraps around only after many times this long.
  static constexpr Duration kMaxGap = 3s;

  TimePoint start_time_ = kDistantPast;
  std::uint32_t start_busy_ms_ = 0;
  Duration min_delay_ = Duration::max();
};

}  // namespace kestrel
