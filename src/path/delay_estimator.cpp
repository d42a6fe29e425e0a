#include "path/delay_estimator.hpp"

#include <algorithm>
#include <utility>

#include "base/averages.hpp"

namespace kestrel {
namespace {

constexpr int kInitialSampleCount = 10;
// A minimum of fewer samples may include a queue, and so overstate the round trip.
constexpr int kMinTrustedSampleCount = 4;
constexpr Duration kPeriod = 2s;
// So many samples end a period in half the time.
constexpr int kBusySampleCount = 40;
constexpr Duration kMinRise = 3ms;
constexpr double kMinRefinedJitter = 0.003;
// Few samples may all have met a queue, so they may show only half as much.
constexpr double kMaxJitter = 0.03;
// Less is a steady link, on which a lasting spread is a queue.
constexpr double kMinRaisedJitter = 0.003;
constexpr double kQueueTimeConstant = 0.15;

constexpr Duration kReverseSampleLifetime = 5s;

}  // namespace

bool DelayEstimator::needs_samples() const { return forward_count_ < kInitialSampleCount; }

bool DelayEstimator::can_refine_jitter(TimePoint now) const {
  return jitter_ > kMinRefinedJitter && forward_count_ < 3 * kInitialSampleCount && now - jitter_time_ < 400ms;
}

void DelayEstimator::add_forward_sample(Duration delay, Duration serialization, TimePoint now, bool is_queued) {
  update_period(now);
  forward_.add_sample(delay, now);
  if (!is_queued) {
    if (period_.forward_count++ == 0) period_.first_forward = delay;
    period_.forward_excess_sum += to_seconds(delay - serialization - period_.first_forward);
  }
  if (delay < period_.min_forward) {
    period_.min_forward = delay;
    period_.min_serialization = serialization;
  }
  update_round_trip(now);

  const Duration base = get_forward_base(now);
  const double excess = std::max(0.0, to_seconds(delay - serialization - base));
  if (needs_samples() || can_refine_jitter(now)) {
    jitter_time_ = now;
    if (forward_count_ == 0) first_forward_ = delay;
    // An early capacity can be far too low. A frame far quicker than its transfer time leaves the mean unchanged.
    const bool is_valid = forward_count_ == 0 || delay - serialization >= base - kMinRise;
    initial_excess_sum_ +=
        is_valid ? to_seconds(delay - serialization - first_forward_) : initial_excess_sum_ / forward_count_;
    ++forward_count_;
    jitter_ = 2.1 * (initial_excess_sum_ / forward_count_ + to_seconds(first_forward_ - base));
    jitter_ = std::clamp(jitter_, 0.0, kMaxJitter / (forward_count_ < 2 * kInitialSampleCount ? 2 : 1));
  }

  latest_queue_ = std::max(0.0, excess - jitter_);
  // A queue that has drained is forgotten at once, however long it was.
  average_queue_ = std::min(average_queue_, latest_queue_ + 0.03);
  update_average(average_queue_, latest_queue_, std::min(0.5, to_seconds(now - forward_time_) / kQueueTimeConstant));

  forward_time_ = now;
}

void DelayEstimator::raise_jitter(Duration jitter) {
  if (jitter == 0us || jitter_ < kMinRaisedJitter) return;
  if (raised_jitter_limit_ == 0) raised_jitter_limit_ = std::min(2 * jitter_, kMaxJitter);
  jitter_ = std::max(jitter_, std::min(to_seconds(jitter), raised_jitter_limit_));
}

void DelayEstimator::add_reverse_sample(Duration delay, TimePoint now) {
  update_period(now);
  reverse_.add_sample(delay, now);
  reverse_time_ = now;
  period_.min_reverse = std::min(period_.min_reverse, delay);
  update_round_trip(now);
}

// Only samples of one period are added, so that drift cannot shorten the sum noticeably.
void DelayEstimator::update_round_trip(TimePoint now) {
  if (period_.forward_count == 0 || period_.min_reverse == Duration::max()) return;
  const Duration round_trip = std::max(0us, period_.min_forward + period_.min_reverse);
  min_round_trip_ = std::min(min_round_trip_.value_or(round_trip), round_trip);
  // Minima whose sum is below every round trip were measured at different clock offsets, as after a long silence.
  const Duration drift = *min_round_trip_ - forward_.get_value(now) - reverse_.get_value(now);
  if (drift < 3ms + 2 * get_jitter()) return;
  forward_.reset_value(std::min(period_.min_forward, forward_.get_value(now) + drift), now);
  reverse_.reset_value(std::min(period_.min_reverse, reverse_.get_value(now) + drift), now);
}

// A queue fluctuates. A delay that is raised and constant is a longer route.
void DelayEstimator::update_period(TimePoint now) {
  // A route changes in one step, and a queue takes time to build up.
  const bool is_short = period_.forward_count >= kBusySampleCount && was_at_base_;
  if (now - period_.start < (is_short ? kPeriod / 2 : kPeriod)) return;
  const Period period = std::exchange(period_, Period{.start = now});
  if (period.forward_count < kMinTrustedSampleCount) return;
  const double spread =
      period.forward_excess_sum / period.forward_count + to_seconds(period.first_forward - period.min_forward);
  const Duration rise = period.min_forward - get_forward_base(now);
  was_at_base_ = rise < kMinRise;
  if (spread > 0.001 + 0.7 * jitter_ + 0.05 * to_seconds(rise)) return;
  // The transfer time of large frames is as constant as a route.
  if (rise > kMinRise && rise < period.min_serialization + kMinRise) return;
  const bool has_reverse = period.min_reverse != Duration::max();
  const bool is_longer =
      has_reverse && period.min_forward + period.min_reverse > *min_round_trip_ + 3ms + 2 * get_jitter();
  if (!is_longer && rise < kMinRise + get_jitter()) return;
  forward_.reset_value(period.min_forward, now);
  if (!has_reverse) return;
  reverse_.reset_value(period.min_reverse, now);
  min_round_trip_ = std::max(0us, period.min_forward + period.min_reverse);
}

Duration DelayEstimator::get_base_uncertainty(TimePoint now) const {
  if (!min_round_trip_) return 0us;
  return std::max(0us, forward_.get_value(now) + reverse_.get_value(now) - *min_round_trip_);
}

// Both minima rise while a queue stands, but their sum may not exceed the minimum round trip. Splitting the surplus
// evenly follows drift, and keeps the base from absorbing the queue.
Duration DelayEstimator::get_forward_base(TimePoint now) const {
  const bool has_recent_reverse = now - reverse_time_ < kReverseSampleLifetime;
  return forward_.get_value(now) - (has_recent_reverse ? get_base_uncertainty(now) / 2 : 0us);
}

std::optional<Duration> DelayEstimator::get_base(PathDirection direction, TimePoint now) const {
  if (direction == PathDirection::kForward) {
    return has_forward_delay() ? std::optional(get_forward_base(now)) : std::nullopt;
  }
  return has_reverse_delay() ? std::optional(get_reverse_base(now)) : std::nullopt;
}

std::optional<Duration> DelayEstimator::estimate_one_way_delay(const DelayEstimator& reference, PathDirection direction,
                                                               TimePoint now) const {
  const std::optional<Duration> base = get_base(direction, now);
  if (!base || !reference.min_round_trip_) return std::nullopt;
  return std::max(0us, *base - *reference.get_base(direction, now) + *reference.min_round_trip_ / 2);
}

}  // namespace kestrel
