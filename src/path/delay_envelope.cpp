#include "path/delay_envelope.hpp"

#include <algorithm>
#include <utility>

namespace kestrel {
namespace {

constexpr std::size_t kMinUnexpectedCount = 4;
// Longer than a slow start.
constexpr Duration kMinSuspicionDuration = 3s;
constexpr std::size_t kProbeCount = 20;
// A measurement ends early if this many probes show a queue and no new jitter.
constexpr std::size_t kMinProbeCount = 6;
// Frames keep their order, so closer probes are not independent. No usual packet interval divides this one.
constexpr Duration kProbeInterval = 67ms;
constexpr Duration kMaxPauseDuration = 15ms;
// Rate control tolerates such a queue.
constexpr Duration kTolerance = 2ms;
constexpr Duration kTimingError = 500us;
// If jitter causes the whole range of the delays, the spread of the trains' spans is usually above this share of it.
constexpr double kMinSpreadShare = 0.6;
// The usual share for a sender whose load has paused, and so does not hide the quick pings.
constexpr double kTypicalSpreadShare = 0.85;
// Under load nothing shows that the jitter has fallen.
constexpr Duration kLifetime = 60s;
// Of the limit on the jitter, which is renewed after half of this time.
constexpr Duration kLimitLifetime = 240s;
constexpr Duration kMinRetryInterval = 4s;
constexpr Duration kMaxRetryInterval = 60s;
constexpr Duration kMaxUrgentRetryInterval = 16s;

}  // namespace

bool DelayEnvelope::add_sample(const Sample& sample, TimePoint now) {
  follow_base_delay(sample.base_delay);
  if (sample.delay < range_.min - (range_.max - range_.min) / 4 - kTolerance) expiry_time_ = kDistantPast;
  if (probes_.empty()) {
    review_suspicion(sample, now);
    return false;
  }
  const auto probe = std::ranges::find(probes_, sample.send_time, &Probe::send_time);
  const bool is_probe = probe != probes_.end() && sample.is_ping_sized;
  if (is_probe) {
    probe->is_answered = true;
    const Range range = probe_range_.value_or(Range{sample.delay, sample.delay});
    probe_range_ = {std::min(range.min, sample.delay), std::max(range.max, sample.delay)};
  }
  const Duration known_jitter = sample.expected.max - sample.expected.min;
  const auto passed_count = static_cast<std::size_t>(
      std::ranges::lower_bound(probes_, sample.send_time, {}, &Probe::send_time) - probes_.begin());
  const bool is_queue = !needs_limit(sample, now) && probe_range_ &&
                        probe_range_->max - probe_range_->min > known_jitter + kTolerance &&
                        span_spread_ <= known_jitter / 4 + kTimingError;
  if (passed_count >= (is_queue ? kMinProbeCount : kProbeCount)) finish_measurement(sample, now);
  return is_probe;
}

// A step of the base delay is a longer route, which the range may already contain.
void DelayEnvelope::follow_base_delay(Duration base_delay) {
  const Duration step = base_delay - std::exchange(base_delay_, base_delay);
  if (step < kTolerance) return;
  const Duration shift = std::clamp(range_.min, 0us, step);
  range_ = {range_.min - shift, range_.max - shift};
  if (probe_range_) probe_range_ = {probe_range_->min - step, probe_range_->max - step};
}

bool DelayEnvelope::needs_limit(const Sample& sample, TimePoint now) const {
  return sample.is_yielding && now >= limit_expiry_time_ - kLimitLifetime / 2;
}

void DelayEnvelope::review_suspicion(const Sample& sample, TimePoint now) {
  const Range expected = get_range(now).value_or(sample.expected);
  const Duration delay = sample.delay - sample.transfer_time;
  unexpected_samples_ <<= 1;
  unexpected_samples_[0] = delay > expected.max + kTolerance;
  if (unexpected_samples_.none()) pause_duration_ = 0us;
  pause_duration_ = std::clamp((delay - expected.min) * 2 / 3, pause_duration_, kMaxPauseDuration);
  if (!sample.is_starved) unexpected_samples_.reset();
  suspicion_start_ = sample.is_starved ? std::min(suspicion_start_, now) : kNever;
  const bool is_suspect =
      unexpected_samples_.count() >= kMinUnexpectedCount && now - suspicion_start_ >= kMinSuspicionDuration;
  if (needs_limit(sample, now)) {
    pause_duration_ = std::min(sample.expected.max - sample.expected.min, kMaxPauseDuration);
  }
  probe_time_ = is_suspect || needs_limit(sample, now) ? std::max(now, retry_time_) : kNever;
}

void DelayEnvelope::start_probe(TimePoint now, Duration min_interval) {
  if (probes_.empty()) span_spread_ = 0us;
  probes_.push_back({now});
  probe_time_ =
      probes_.size() < kProbeCount ? now + std::max(kProbeInterval, min_interval) + 2 * pause_duration_ : kNever;
}

TimePoint DelayEnvelope::get_load_ready_time(TimePoint now) const {
  if (probes_.empty()) return kDistantPast;
  const bool is_probe_due = probe_time_ != kNever && std::chrono::abs(now - probe_time_) < pause_duration_;
  // A frame that arrives with a ping would replace it in the acknowledgement.
  return (is_probe_due ? probe_time_ : probes_.back().send_time) + pause_duration_;
}

void DelayEnvelope::finish_measurement(const Sample& sample, TimePoint now) {
  Range expected = sample.expected;
  Range range = std::exchange(probe_range_, {}).value_or(expected);
  const auto answered_count =
      static_cast<std::size_t>(std::ranges::count_if(std::exchange(probes_, {}), &Probe::is_answered));
  probe_time_ = kNever;
  unexpected_samples_.reset();
  // Every sender on a full medium is starved, and their probes add to its load.
  retry_interval_ = std::clamp((answered_count <= kMinProbeCount ? 4 : 2) * retry_interval_, kMinRetryInterval,
                               sample.has_urgent_backlog ? kMaxUrgentRetryInterval : kMaxRetryInterval);
  retry_time_ = now + retry_interval_;
  if (sample.is_yielding && answered_count >= kProbeCount / 2) {
    jitter_limit_ = scale_duration(span_spread_, 1 / kTypicalSpreadShare) + kTimingError;
    limit_expiry_time_ = now + kLimitLifetime;
    expected.max = std::min(expected.max, expected.min + jitter_limit_);
  }
  const Duration max_jitter = std::max(expected.max - expected.min, scale_duration(span_spread_, 1 / kMinSpreadShare));
  // Beside a queue, only the spans are evidence. Where commands wait, not even a short one may pass for jitter.
  if (sample.is_yielding || answered_count < kProbeCount / 2 || range.max - range.min > max_jitter + kTimingError) {
    range = {expected.min, expected.min + span_spread_};
  }
  if (range.max <= std::max(expected.max, get_range(now).value_or(expected).max) + kTimingError) return;
  range_ = range;
  expiry_time_ = now + kLifetime;
  retry_interval_ /= 2;
}

}  // namespace kestrel
