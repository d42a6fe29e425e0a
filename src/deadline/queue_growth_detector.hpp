// Notices a delay that grows with each frame, as it does while a sender exceeds its link's rate.
#pragma once

#include <algorithm>
#include <utility>

#include "base/time.hpp"

namespace kestrel {

class QueueGrowthDetector {
 public:
  // Returns true if the delay has grown far and steadily up to this sample.
  bool add_sample(Duration raw_delay, TimePoint send_time, Duration jitter) {
    const Duration rise = raw_delay - std::exchange(previous_delay_, raw_delay);
    const Duration growth = raw_delay - start_delay_;
    if (start_time_ == kNever || rise < -jitter - kMaxFall ||
        growth < scale_duration(send_time - start_time_, kMinSlope) - jitter - kMaxFall) {
      start_time_ = send_time;
      start_delay_ = raw_delay;
      max_rise_ = 0us;
      return false;
    }
    max_rise_ = std::max(max_rise_, rise);
    return growth >= kMinGrowth && growth >= kMinRiseCount * max_rise_;
  }

 private:
  static constexpr Duration kMinGrowth = 150ms;
  static constexpr Duration kMaxFall = 20ms;
  // The sender exceeds the rate by this share.
  static constexpr double kMinSlope = 0.25;
  // Fewer rises may be a step.
  static constexpr int kMinRiseCount = 3;

  TimePoint start_time_ = kNever;
  Duration start_delay_{};
  Duration previous_delay_{};
  Duration max_rise_{};
};

}  // namespace kestrel
