// Causal bounds on a root's clock. A frame that is stamped with its sender's lower bound is no older than the
// receiver's upper bound less the stamp.
#pragma once

#include <algorithm>
#include <optional>

#include "base/time.hpp"

namespace kestrel::routing {

class RootClock {
 public:
  // `bound` is any neighbor's lower bound, from a beacon that arrived at `now`.
  void add_lower_bound(Duration bound, TimePoint now) {
    if (get_lower_bound(now) < bound) lower_ = {bound, now};
  }
  // `bound` is a neighbor's upper bound, from its answer to a request that this node sent at `request_time`.
  void add_upper_bound(Duration bound, TimePoint request_time, TimePoint now) {
    const Sample sample{bound, request_time};
    if (!upper_ || advance_bound(sample, 1 + kMaxDrift, now) < get_upper_bound(now)) upper_ = sample;
  }

  [[nodiscard]] std::optional<Duration> get_lower_bound(TimePoint now) const {
    return lower_ ? std::optional(advance_bound(*lower_, 1 - kMaxDrift, now)) : std::nullopt;
  }
  [[nodiscard]] std::optional<Duration> get_upper_bound(TimePoint now) const {
    return upper_ ? std::optional(advance_bound(*upper_, 1 + kMaxDrift, now)) : std::nullopt;
  }

 private:
  static constexpr double kMaxDrift = 250e-6;

  struct Sample {
    Duration bound;
    TimePoint time;
  };

  static Duration advance_bound(const Sample& sample, double rate, TimePoint now) {
    return sample.bound + scale_duration(now - sample.time, rate);
  }

  std::optional<Sample> lower_;
  std::optional<Sample> upper_;
};

}  // namespace kestrel::routing
