// The jitter that a link's paths showed before it carried load.
//
// A path that starts under load takes the queue for jitter, and would then never see it.
#pragma once

#include "path/delay_estimator.hpp"

namespace kestrel {

class IdleJitter {
 public:
  // The link has sent or received a large frame of video or elastic traffic.
  void mark_loaded() { is_loaded_ = true; }

  // Call after each delay sample of a path of the link.
  void review_path(DelayEstimator& delay) {
    if (!delay.needs_samples()) minimum_ = std::min(minimum_.value_or(Duration::max()), delay.get_jitter());
    if (!is_loaded_) {
      if (delay.get_sample_count() == kMinSampleCount) {
        ++(delay.get_jitter() < kMaxNegligibleJitter ? steady_count_ : jittery_count_);
      }
    } else if (steady_count_ > 2 * jittery_count_ && delay.is_measuring_jitter()) {
      delay.limit_jitter(kMaxNegligibleJitter);
    }
  }

  // Returns the lowest jitter that any path has measured, or 0 before the first.
  [[nodiscard]] Duration get_minimum() const { return minimum_.value_or(0us); }

 private:
  static constexpr int kMinSampleCount = 4;
  // A cellular link has more, and its paths may differ widely.
  static constexpr Duration kMaxNegligibleJitter = 2ms;

  std::optional<Duration> minimum_;
  int steady_count_ = 0;
  int jittery_count_ = 0;
  bool is_loaded_ = false;
};

}  // namespace kestrel
