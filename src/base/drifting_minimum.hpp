// The lowest recent value of a delay that contains a drifting clock offset.
#pragma once

#include "base/time.hpp"

namespace kestrel {

// Each clock may be wrong by 200 ppm, and the elapsed time is read from one of them.
inline constexpr double kMaxClockDrift = 401e-6;
inline constexpr double kTypicalClockDrift = 250e-6;

class DriftingMinimum {
 public:
  explicit DriftingMinimum(double drift) : drift_(drift) {}

  [[nodiscard]] bool has_value() const { return time_ != kNever; }
  [[nodiscard]] Duration get_value(TimePoint now) const {
    return value_ + scale_duration(std::chrono::abs(now - time_), drift_);
  }

  void add_sample(Duration sample, TimePoint time) {
    if (!has_value() || sample <= get_value(time)) reset_value(sample, time);
  }

  void reset_value(Duration sample, TimePoint time) {
    value_ = sample;
    time_ = time;
  }

 private:
  double drift_;
  Duration value_{};
  TimePoint time_ = kNever;
};

}  // namespace kestrel
