#include "deadline/idle_gap_tracker.hpp"

#include <algorithm>

namespace kestrel {

std::optional<Duration> IdleGapTracker::add_frame(std::uint32_t busy_ms, Duration raw_delay, Duration jitter,
                                                  TimePoint now) {
  const Duration busy_time = static_cast<std::int32_t>(busy_ms - start_busy_ms_) * 1ms;
  const bool has_start = now - start_time_ < kMaxGap;
  min_delay_ = std::min(min_delay_, raw_delay);
  if (has_start && busy_time < 0us) return std::nullopt;  // The frame was overtaken.
  const Duration idle_time = has_start ? now - start_time_ - busy_time : 0us;
  if (idle_time > 0us && idle_time <= jitter + kMargin) return std::nullopt;
  const Duration min_delay = min_delay_;
  *this = {};
  start_time_ = now;
  start_busy_ms_ = busy_ms;
  return idle_time > 0us ? std::optional(min_delay) : std::nullopt;
}

}  // namespace kestrel
