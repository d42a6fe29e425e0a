#include "engine/group/group_rate_controller.hpp"

#include <algorithm>
#include <utility>

namespace kestrel {
namespace {

// The relative growth in a second without a queue. A shared medium shows no queue until it is full, so faster growth
// overshoots by more than a command can wait.
constexpr double kIncreaseGain = 0.3;
// A decrease removes the queue in about this time.
constexpr Duration kDrainDuration = 150ms;
// A decrease shows in the samples only after this time and the queue delay.
constexpr Duration kDecreaseInterval = 80ms;
constexpr double kMinDecreaseFactor = 0.5;
constexpr Duration kMaxSampleWeight = 200ms;

}  // namespace

void GroupRateController::add_sample(Duration queue_delay, double send_rate, bool is_limited, TimePoint now) {
  const double weight = to_seconds(std::min(kMaxSampleWeight, now - std::exchange(sample_time_, now)));
  // One sample may have met a keyframe, or one member's own queue.
  const Duration delay = std::min(queue_delay, std::exchange(previous_delay_, queue_delay));
  const double error = 1 - to_seconds(delay) / to_seconds(target_delay_);
  // A rate that is not in use is neither tested nor the cause of a queue.
  if (error >= 0 ? !is_limited && rate_ >= initial_rate_ : send_rate < min_rate_) return;
  if (error >= 0) {
    rate_ *= 1 + kIncreaseGain * error * weight;
  } else if (now - decrease_time_ >= kDecreaseInterval + delay) {
    decrease_time_ = now;
    const double factor = std::max(kMinDecreaseFactor, 1 - to_seconds(queue_delay) / to_seconds(kDrainDuration));
    rate_ = std::max(min_rate_, factor * std::clamp(send_rate, kMinDecreaseFactor * rate_, rate_));
  }
}

}  // namespace kestrel
