#include "path/bottleneck_limiter.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/averages.hpp"

namespace kestrel {
namespace {

constexpr Duration kMinQueueDelay = 1ms;
constexpr double kJitterUncertainty = 0.1;
// The link is busy for as long as a queue stands, so what it delivers meanwhile is its rate.
constexpr Duration kMinBacklogDuration = 40ms;
constexpr Duration kMaxBacklogDuration = 200ms;

// The limit starts at this share of the rate. Growth is relative, for each second. The fast growth starts once the
// measurement has proved too low.
constexpr double kInitialShare = 0.91;
constexpr double kSlowGrowth = 0.01;
constexpr double kFastGrowth = 0.2;
constexpr Duration kSlowGrowthDuration = 16s;
constexpr Duration kRateLifetime = 31s;

// Packet trains are too imprecise to set the limit, but they show when the link has become much faster.
constexpr double kCapacityTimeConstant = 0.5;
constexpr double kMinCapacityRise = 1.4;

}  // namespace

void BottleneckLimiter::add_sample(const Sample& sample, TimePoint now) {
  follow_capacity(sample.capacity, now);
  if (sample.own_queue_delay <= kMinQueueDelay + scale_duration(sample.jitter, kJitterUncertainty)) {
    backlog_.clear();
    return;
  }
  // A receive time that does not advance would let the backlog grow without a bound.
  if (!backlog_.empty() && sample.peer_receive_time < backlog_.back().peer_receive_time + 1ms) return;
  backlog_.push_back(sample);
  while (backlog_.size() > 2 && sample.peer_receive_time - backlog_[1].peer_receive_time > kMaxBacklogDuration) {
    backlog_.pop_front();
  }
  const Duration duration = sample.peer_receive_time - backlog_.front().peer_receive_time;
  if (duration < kMinBacklogDuration) return;
  rate_ = static_cast<double>(sample.cumulative_bytes - backlog_.front().cumulative_bytes) / to_seconds(duration);
  capacity_ = average_capacity_;
  rate_time_ = now;
}

void BottleneckLimiter::follow_capacity(double capacity, TimePoint now) {
  const double seconds = to_seconds(now - std::exchange(sample_time_, now));
  update_average(average_capacity_, capacity, std::min(1.0, seconds / kCapacityTimeConstant));
  if (capacity_ == 0 || average_capacity_ <= kMinCapacityRise * capacity_ || now - rate_time_ > kRateLifetime) return;
  rate_ *= average_capacity_ / std::exchange(capacity_, average_capacity_);
  rate_time_ = now;
}

double BottleneckLimiter::get_limit(TimePoint now) const {
  const Duration age = now - rate_time_;
  if (age > kRateLifetime) return HUGE_VAL;
  const Duration slow_duration = std::min(age, kSlowGrowthDuration);
  return rate_ * (kInitialShare + kSlowGrowth * to_seconds(slow_duration)) *
         std::exp(kFastGrowth * to_seconds(age - slow_duration));
}

}  // namespace kestrel
