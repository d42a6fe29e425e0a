#include "link/queue_attribution.hpp"

#include <algorithm>
#include <utility>

#include "link/link_load.hpp"

namespace kestrel {
namespace {

// Of the load at which the queue grew. Below this share, a queue of Kestrel's own drains within a few round trips.
constexpr double kReducedLoadShare = 0.6;
constexpr double kNearCapacityShare = 0.5;
// Every link carries this much.
constexpr double kMinLoad = 1.25 * kStreamRate;
constexpr Duration kMinGrowth = 15ms;
constexpr Duration kMinGrowthInterval = 50ms;
// A delay that keeps rising this slowly after a reduction is no overload.
constexpr double kMaxDriftSlope = 0.1;
// A longer queue that grew in this many steps may be a full buffer, which stays level under a reduced overload.
constexpr Duration kMinFullBufferDelay = 100ms;
constexpr int kMinFullBufferGrowthCount = 3;
// The next queue counts as growth at this delay, however long the last one was.
constexpr Duration kMaxRememberedDelay = 60ms;
constexpr Duration kMinUnansweredDuration = 400ms;
constexpr Duration kMaxSampleInterval = 100ms;
constexpr Duration kMaxEpisodeGap = 700ms;
constexpr Duration kPeakLifetime = 3s;
constexpr Duration kCapacityLifetime = 5s;
constexpr Duration kToleranceLifetime = 10s;

}  // namespace

void QueueAttribution::add_sample(const Sample& sample, TimePoint now) {
  const Duration tolerance_lifetime = sample.has_group_backlog ? kMaxEpisodeGap : kToleranceLifetime;
  if (now - queue_time_ > (is_tolerated_ ? tolerance_lifetime : kPeakLifetime)) {
    peak_ = {};
    unanswered_duration_ = 0us;
    is_tolerated_ = false;
    has_grown_gradually_ = false;
  }
  if (is_near_capacity(sample.load, now)) near_capacity_time_ = now;
  const Duration interval = std::min(now - std::exchange(sample_time_, now), kMaxSampleInterval);
  sample_ = sample;
  if (sample.queue_delay <= kTargetQueueDelay) {
    if (!is_tolerated_) peak_.queue_delay = std::min(peak_.queue_delay, kMaxRememberedDelay);
    growth_count_ = 0;
    unanswered_duration_ = std::max(0us, unanswered_duration_ - interval / 2);
    return;
  }
  const bool is_new_episode = now - std::exchange(queue_time_, now) > kMaxEpisodeGap;
  saturation_load_ = std::max(sample.load, is_new_episode ? 0 : saturation_load_);
  if (track_growth(interval, now) || sample.is_hub_loaded) {
    peak_ = {std::max(peak_.queue_delay, sample.queue_delay), sample.load, sample.own_rate};
    unanswered_duration_ = 0us;
    is_tolerated_ = false;
    return;
  }
  if (is_tolerated_ || needs_reduction()) return;
  unanswered_delay_ = std::max(sample.queue_delay, unanswered_duration_ > 0us ? unanswered_delay_ : 0us);
  unanswered_duration_ += interval;
  // Other nodes learn of a queue only after their frames have passed it.
  if (unanswered_duration_ < kMinUnansweredDuration + 2 * unanswered_delay_) return;
  is_tolerated_ = true;
  peak_.queue_delay = unanswered_delay_ * 3 / 2;
}

bool QueueAttribution::track_growth(Duration interval, TimePoint now) {
  if (!is_tolerated_) {
    peak_.queue_delay = std::clamp(sample_.queue_delay, peak_.queue_delay,
                                   peak_.queue_delay + scale_duration(interval, kMaxDriftSlope));
  }
  const bool has_grown = peak_.load == 0 || sample_.queue_delay > peak_.queue_delay + kMinGrowth;
  if (has_grown && now - growth_time_ > kMinGrowthInterval) {
    has_grown_gradually_ |= ++growth_count_ > 1;
    growth_time_ = now;
  }
  return has_grown || (sample_.queue_delay > kMinFullBufferDelay && growth_count_ >= kMinFullBufferGrowthCount);
}

bool QueueAttribution::needs_reduction() const {
  return sample_.is_hub_loaded ||
         (!is_tolerated_ && sample_.load > std::max(kMinLoad, kReducedLoadShare * peak_.load) &&
          sample_.own_rate > kReducedLoadShare * peak_.own_rate);
}

bool QueueAttribution::may_be_overloaded(double load, TimePoint now) const {
  return has_grown_gradually_ && (is_near_capacity(load, now) || now - near_capacity_time_ < kMinUnansweredDuration);
}

bool QueueAttribution::is_near_capacity(double load, TimePoint now) const {
  return !is_tolerated_ && now - queue_time_ < kCapacityLifetime &&
         load > std::max(kMinLoad, kNearCapacityShare * saturation_load_);
}

}  // namespace kestrel
