#include "engine/multicast/group_rate_controller.hpp"

#include <algorithm>
#include <utility>

namespace kestrel {
namespace {

// The relative growth in a second without a queue. A shared medium shows no queue until it is full, so faster growth
// overshoots by more than a command can wait.
constexpr double kIncreaseGain = 0.3;
// A protected rate returns faster to this share of the rate that met a queue, which a keyframe may have caused.
constexpr double kRecoveryGain = 1;
constexpr double kRecoveredShare = 0.9;
constexpr double kStartupFactor = 1.8;
// A keyframe's queue drains within this time, and that of too many talkers does not.
constexpr Duration kMaxBurstDuration = 300ms;
constexpr Duration kDrainedDelay = 4ms;
// Above the queue that video keeps, and short enough for a command.
constexpr Duration kProtectedTargetDelay = 30ms;
// A decrease removes the queue in about this time.
constexpr Duration kDrainDuration = 150ms;
// A decrease shows in the samples only after this time and the queue delay.
constexpr Duration kDecreaseInterval = 80ms;
constexpr double kMinDecreaseFactor = 0.5;
constexpr Duration kMaxSampleWeight = 200ms;
// The sender's own queue drains within this time at the minimum rate.
constexpr Duration kForeignDelayPeriod = 800ms;
constexpr double kNearMinimumFactor = 2;
// No voice packet would be in time behind a longer one.
constexpr Duration kMaxForeignDelay = 120ms;
// A full buffer also has a constant delay, so the rate then stays within this multiple of the protected rate.
constexpr double kMaxRateWithForeignDelay = 2;

}  // namespace

void GroupRateController::set_initial_rate(double rate) {
  initial_rate_ = rate;
  if (!is_measured_) rate_ = rate;
}

// A path whose delay or jitter has risen reports a queue that no decrease removes.
void GroupRateController::update_foreign_delay(Duration delay, TimePoint now) {
  const auto is_near_minimum = [&] { return rate_ <= kNearMinimumFactor * min_rate_ && is_medium_idle_; };
  const bool has_ended = now - period_start_ >= kForeignDelayPeriod;
  // A slow link also keeps the rate near the minimum, but its queue is mostly below the target.
  if (has_ended && is_period_limited_ && period_excess_count_ > 0 && period_max_delay_ <= kMaxForeignDelay) {
    foreign_delay_ = period_max_delay_;
    rate_ = std::max(rate_, protected_rate_);
  } else if (has_ended) {
    // Slowly, because one period may miss the top of the jitter.
    foreign_delay_ -= std::max(0us, foreign_delay_ - period_max_delay_) / 4;
  }
  if (has_ended || (is_near_minimum() && !is_period_limited_)) {
    period_start_ = now;
    period_max_delay_ = {};
    period_excess_count_ = 0;
  }
  is_period_limited_ = is_near_minimum();
  period_max_delay_ = std::max(period_max_delay_, delay);
  period_excess_count_ += delay - foreign_delay_ > target_delay_ ? 1 : -2;
  if (foreign_delay_ > target_delay_) rate_ = std::min(rate_, kMaxRateWithForeignDelay * protected_rate_);
}

void GroupRateController::add_sample(Duration queue_delay, double send_rate, bool is_limited, TimePoint now) {
  const double weight = to_seconds(std::min(kMaxSampleWeight, now - std::exchange(sample_time_, now)));
  update_foreign_delay(queue_delay, now);
  queue_delay = std::max(0us, queue_delay - foreign_delay_);
  // One sample may have met a keyframe, or one member's own queue.
  const Duration delay = std::min(queue_delay, std::exchange(previous_delay_, queue_delay));
  if (queue_delay < kDrainedDelay) drain_time_ = now;
  const bool is_draining = now - drain_time_ < kMaxBurstDuration;
  const double recovered_rate = congested_rate_ ? kRecoveredShare * *congested_rate_ : kStartupFactor * initial_rate_;
  const bool is_protected = rate_ <= protected_rate_ && is_draining;
  const double error = 1 - to_seconds(delay) / to_seconds(is_protected ? kProtectedTargetDelay : target_delay_);
  // A rate that is not in use is neither tested nor the cause of a queue.
  if (error >= 0 ? (!is_limited || rate_ > max_rate_) && rate_ >= initial_rate_ : send_rate < min_rate_) return;
  is_measured_ = true;
  if (error >= 0) {
    const bool is_recovering = is_protected && rate_ < recovered_rate;
    rate_ *= 1 + (is_recovering ? kRecoveryGain : kIncreaseGain) * error * weight;
    has_increased_ = true;
  } else if (now - decrease_time_ >= kDecreaseInterval + delay) {
    decrease_time_ = now;
    rate_ = get_rate();
    if (std::exchange(has_increased_, false)) congested_rate_ = rate_;
    const double factor = std::max(kMinDecreaseFactor, 1 - to_seconds(queue_delay) / to_seconds(kDrainDuration));
    const double floor_rate = std::max(min_rate_, is_draining && delay < kProtectedTargetDelay ? protected_rate_ : 0);
    rate_ = std::max(floor_rate, factor * std::clamp(send_rate, kMinDecreaseFactor * rate_, rate_));
  }
}

}  // namespace kestrel
