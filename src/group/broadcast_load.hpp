// The rate of the group frames that a node sends and hears on one link, and the highest that met no queue.
#pragma once

#include <cmath>

#include "base/averages.hpp"

namespace kestrel {

class BroadcastLoad {
 public:
  void add_frame(std::size_t size, TimePoint now) {
    cost_.add_value(static_cast<double>(size) + kChannelAccessCost, now);
  }

  // Call several times a second. A rate is proven once it has passed a whole period without a limit on the link.
  void review_load(bool is_limited, bool has_long_queue, TimePoint now) {
    if (is_limited) candidate_rate_ = 0;
    if (!has_long_queue) has_lasting_queue_ = false;
    if (now - period_start_ < kPeriod) return;
    period_start_ = now;
    // A queue that lasts may show that the link has become slower.
    proven_rate_ = std::max(proven_rate_ * (has_lasting_queue_ ? 0.5 : kDecayPerPeriod), candidate_rate_);
    candidate_rate_ = cost_.get_rate(now);
    has_lasting_queue_ = true;
  }

  [[nodiscard]] bool is_proven(TimePoint now) const { return cost_.get_rate(now) <= kTolerance * proven_rate_; }

 private:
  static constexpr double kChannelAccessCost = 100;
  static constexpr Duration kPeriod = 500ms;
  static constexpr double kDecayPerPeriod = 0.995;
  static constexpr double kTolerance = 1.25;

  DecayingSum cost_{300ms};
  TimePoint period_start_ = kDistantPast;
  double candidate_rate_ = 0;
  double proven_rate_ = 0;
  bool has_lasting_queue_ = false;
};

}  // namespace kestrel
