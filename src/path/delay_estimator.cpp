#include "path/delay_estimator.hpp"

#include <algorithm>
#include <utility>

#include "base/averages.hpp"
#include "path/drain_schedule.hpp"

namespace kestrel {
namespace {

constexpr int kInitialSampleCount = 10;
// A minimum of fewer samples may include a queue, and so overstate the round trip.
constexpr int kMinTrustedSampleCount = 4;
constexpr double kMaxJitter = 0.015;
constexpr double kQueueTimeConstant = 0.15;

// Longer than a burst, whose frames all meet the same queue.
constexpr Duration kMinWindowDuration = 100ms;
// Jitter alone can keep the mean round trip this far above the minimum.
constexpr Duration kMaxIdleExcess = 15ms;

constexpr Duration kReverseSampleLifetime = 5s;

// Two full periods, which end at the first sample after their time.
constexpr Duration kMinProvisionalDuration = 2 * DrainSchedule::kPeriod + 200ms;
// A minimum that four drains of all traffic have not lowered is the best measure that the path will give.
constexpr Duration kMaxProvisionalDuration = 4 * DrainSchedule::kPeriodsPerCycle * DrainSchedule::kPeriod;
// More would discard the commands of a new LTE path that also carries video.
constexpr Duration kMaxRememberedQueue = 8ms;
constexpr Duration kMinimumTolerance = 4ms;

}  // namespace

bool DelayEstimator::needs_samples() const { return forward_count_ < kInitialSampleCount; }

bool DelayEstimator::is_provisional(TimePoint now) const {
  return now - provisional_start_ < (is_minimum_unconfirmed_ ? kMaxProvisionalDuration : kMinProvisionalDuration);
}

void DelayEstimator::mark_saturated(TimePoint now) {
  period_.is_saturated = true;
  is_minimum_unconfirmed_ = is_provisional(now);
}

// The round trip returns to the same minimum whenever the queues are empty. The low points of a standing queue differ.
void DelayEstimator::review_minimum(const Period& period, TimePoint now) {
  if (!is_provisional(now) || !period.earlier_round_trip || period.min_reverse == Duration::max()) return;
  is_minimum_unconfirmed_ = period.is_saturated || std::chrono::abs(period.min_forward + period.min_reverse -
                                                                    *period.earlier_round_trip) > kMinimumTolerance;
}

// On a path that has been idle once, the mean round trip has been near the lowest one. Otherwise even the lowest one
// probably includes a queue, and the difference is the only measure of it.
Duration DelayEstimator::get_standing_queue() const {
  if (!lowest_round_trip_ || !lowest_mean_round_trip_) return 0us;
  return std::max(0us, *lowest_mean_round_trip_ - *lowest_round_trip_ - kMaxIdleExcess);
}

void DelayEstimator::add_forward_sample(Duration delay, Duration serialization, bool is_drained, TimePoint send_time,
                                        TimePoint now) {
  update_period(now);
  provisional_start_ = std::min(provisional_start_, now);
  offset_bound_.add_sample(delay, send_time);
  forward_.add_sample(delay, now);
  if (period_.forward_count++ == 0) period_.first_forward = delay;
  period_.forward_excess_sum += to_seconds(delay - serialization - period_.first_forward);
  period_.min_forward = std::min(period_.min_forward, delay);
  window_.forward.add_sample(delay);
  update_window(now);
  update_round_trip();

  const Duration base = get_forward_base(now);
  const double excess = std::max(0.0, to_seconds(delay - serialization - base));
  if (needs_samples()) {
    if (forward_count_++ == 0) first_forward_ = delay;
    initial_excess_sum_ += to_seconds(delay - serialization - first_forward_);
    jitter_ = 2.2 * (initial_excess_sum_ / forward_count_ + to_seconds(first_forward_ - base));
  } else if (is_drained) {
    update_average(jitter_, 2 * std::min(excess, jitter_ + 0.002), 0.25);
  }
  jitter_ = std::clamp(jitter_, 0.0, kMaxJitter);

  latest_queue_ = std::max(0.0, excess - jitter_);
  // A queue that has drained is forgotten at once, however long it was.
  average_queue_ = std::min(average_queue_, latest_queue_ + 0.03);
  update_average(average_queue_, latest_queue_, std::min(0.5, to_seconds(now - forward_time_) / kQueueTimeConstant));

  forward_time_ = now;
}

void DelayEstimator::add_reverse_sample(Duration delay, TimePoint now) {
  update_period(now);
  reverse_.add_sample(delay, now);
  reverse_time_ = now;
  update_suspected_queue(delay - get_reverse_base(now), now);
  period_.min_reverse = std::min(period_.min_reverse, delay);
  window_.reverse.add_sample(delay);
  update_window(now);
  update_round_trip();
}

// A queue that is at its lowest shows nothing, so some of an earlier one is remembered.
void DelayEstimator::update_suspected_queue(Duration reverse_queue, TimePoint now) {
  is_lowest_confirmed_ |= !is_provisional(now);
  suspected_queue_ =
      is_lowest_confirmed_
          ? 0us
          : std::max({0us, reverse_queue - kMaxIdleExcess, std::min(suspected_queue_, kMaxRememberedQueue)});
}

void DelayEstimator::SampleWindow::Direction::add_sample(Duration delay) {
  if (count++ == 0) first = delay;
  excess_sum += static_cast<double>((delay - first).count());
}

void DelayEstimator::update_window(TimePoint now) {
  window_.start = std::min(window_.start, now);
  if (now - window_.start < kMinWindowDuration ||
      std::min(window_.forward.count, window_.reverse.count) < kMinTrustedSampleCount) {
    return;
  }
  const Duration mean = window_.forward.get_mean() + window_.reverse.get_mean();
  lowest_mean_round_trip_ = std::min(lowest_mean_round_trip_.value_or(mean), mean);
  window_ = {};
}

// Only samples of one period are added, so that drift cannot shorten the sum noticeably.
void DelayEstimator::update_round_trip() {
  if (period_.forward_count == 0 || period_.min_reverse == Duration::max()) return;
  const Duration round_trip = std::max(0us, period_.min_forward + period_.min_reverse);
  min_round_trip_ = std::min(min_round_trip_.value_or(round_trip), round_trip);
  lowest_round_trip_ = std::min(lowest_round_trip_.value_or(round_trip), round_trip);
}

// A queue fluctuates, and dips in each period's drain. A delay that is raised and constant is a longer route.
void DelayEstimator::update_period(TimePoint now) {
  if (now - period_.start < DrainSchedule::kPeriod) return;
  const Period period = std::exchange(period_, Period{.start = now, .earlier_round_trip = min_round_trip_});
  if (period.forward_count < kMinTrustedSampleCount) return;
  review_minimum(period, now);
  const double spread =
      period.forward_excess_sum / period.forward_count + to_seconds(period.first_forward - period.min_forward);
  const Duration rise = period.min_forward - get_forward_base(now);
  if (spread > 0.001 + 0.7 * jitter_ + 0.05 * to_seconds(rise)) return;
  const bool has_reverse = period.min_reverse != Duration::max();
  const bool is_longer =
      has_reverse && period.min_forward + period.min_reverse > *min_round_trip_ + 3ms + 2 * get_jitter();
  if (!is_longer && rise < 3ms + get_jitter()) return;
  forward_.reset_value(period.min_forward, now);
  if (!has_reverse) return;
  reverse_.reset_value(period.min_reverse, now);
  provisional_start_ = now;
  period_.earlier_round_trip = min_round_trip_ = std::max(0us, period.min_forward + period.min_reverse);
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

Duration DelayEstimator::get_assumed_delay(double fraction, Duration hidden_queue, Duration limit) const {
  if (!lowest_round_trip_ || !lowest_mean_round_trip_) return 0us;
  return std::max(0us,
                  std::min(scale_duration(*lowest_round_trip_ - hidden_queue, fraction), limit) - get_standing_queue());
}

}  // namespace kestrel
