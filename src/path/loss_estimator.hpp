// The loss rate of one path, and whether its losses come in fades.
#pragma once

#include "base/averages.hpp"

namespace kestrel {

class LossEstimator {
 public:
  // Call in packet number order. `is_congested` says that the frame met a queue long enough to overflow.
  void add_outcome(bool is_lost, bool is_congested, TimePoint send_time) {
    const Duration interval = send_time - previous_time_;
    // A busy path averages over many fades, and a quiet one over enough frames.
    const double window_seconds = sample_count_ > kPreciseSampleCount ? 1.2 : 6;
    if (sample_count_ > kMinSampleCount) {
      sample_count_ = std::max(kMinSampleCount, sample_count_ * (1 - to_seconds(interval) / window_seconds));
    }
    const double weight = 1 / ++sample_count_;
    update_average(overflow_loss_, is_lost && is_congested ? 1 : 0, weight);
    if (!is_congested) {
      update_average(loss_, is_lost ? 1 : 0, weight);
      update_average(observed_loss_, is_lost ? 1 : 0, weight);
      if (was_lost_ && interval < kAdjacentInterval) {
        update_average(loss_after_loss_, is_lost ? 1 : 0, std::clamp(3 * weight, 0.004, 0.02));
      }
    }
    was_lost_ = is_lost;
    previous_time_ = send_time;
  }

  [[nodiscard]] double get_loss() const { return loss_; }
  // The same without the prior, so it is 0 until a frame is lost.
  [[nodiscard]] double get_observed_loss() const { return observed_loss_; }
  // Unlike the observed loss, it also omits the prior's weight, and so is the share of the frames that were lost.
  [[nodiscard]] double get_measured_loss() const {
    return observed_loss_ > 0 ? observed_loss_ / (1 - (loss_ - observed_loss_) / kPriorLoss) : 0;
  }
  [[nodiscard]] double get_overflow_loss() const { return overflow_loss_; }

  // Returns the correlation between the losses of adjacent frames: 0 for independent loss, and near 1 in fades.
  [[nodiscard]] double get_correlation() const {
    return std::clamp((loss_after_loss_ - loss_) / std::max(0.01, 1 - loss_), 0.0, 1.0);
  }
  [[nodiscard]] bool has_fades() const { return get_correlation() > 0.35; }

 private:
  static constexpr double kPriorLoss = 0.3;
  static constexpr double kMinSampleCount = 24;
  static constexpr double kPreciseSampleCount = 400;
  static constexpr Duration kAdjacentInterval = 8ms;

  // The prior counts as four samples.
  double loss_ = kPriorLoss;
  double sample_count_ = 4;
  double observed_loss_ = 0;
  double overflow_loss_ = 0;
  double loss_after_loss_ = 0;
  bool was_lost_ = false;
  TimePoint previous_time_{};
};

}  // namespace kestrel
