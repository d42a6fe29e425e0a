#include "path/delay_envelope.hpp"

#include <algorithm>
#include <utility>

namespace kestrel {
namespace {

constexpr std::size_t kMinUnexpectedCount = 4;
// Longer than a slow start.
constexpr Duration kMinStarvationDuration = 3s;
constexpr std::size_t kProbeCount = 32;
// A measurement ends early if this many probes show no new jitter.
constexpr std::size_t kMinProbeCount = 12;
// Frames keep their order, so closer probes are not independent.
constexpr Duration kProbeInterval = 70ms;
constexpr Duration kMaxPauseDuration = 15ms;
// Rate control tolerates such a queue.
constexpr Duration kTolerance = 2ms;
constexpr Duration kTimingError = 500us;
// The second largest gap of uniform jitter is usually above this share of its range.
constexpr double kMinGapShare = 0.35;
// Under load nothing shows that the jitter has fallen.
constexpr Duration kLifetime = 60s;
constexpr Duration kMinRetryInterval = 4s;
constexpr Duration kMaxRetryInterval = 60s;

}  // namespace

bool DelayEnvelope::add_sample(const Sample& sample, TimePoint now) {
  if (sample.delay < range_.min - (range_.max - range_.min) / 4 - kTolerance) expiry_time_ = kDistantPast;
  const Range expected = get_range(now).value_or(sample.expected);
  if (probes_.empty()) {
    unexpected_samples_ <<= 1;
    const Duration delay = sample.delay - sample.transfer_time;
    unexpected_samples_[0] = delay > expected.max + kTolerance;
    if (unexpected_samples_.none()) pause_duration_ = 0us;
    pause_duration_ = std::clamp((delay - expected.min) * 2 / 3, pause_duration_, kMaxPauseDuration);
    if (!sample.is_starved) unexpected_samples_.reset();
    starvation_start_ = sample.is_starved ? std::min(starvation_start_, now) : kNever;
    const bool is_suspect =
        unexpected_samples_.count() >= kMinUnexpectedCount && now - starvation_start_ >= kMinStarvationDuration;
    probe_time_ = is_suspect ? std::max(now, retry_time_) : kNever;
    return false;
  }
  const auto probe = std::ranges::find(probes_, sample.send_time, &Probe::send_time);
  const bool is_probe = probe != probes_.end() && sample.is_ping_sized;
  if (is_probe) {
    const Range first = probe->delays.value_or(Range{sample.delay, sample.delay});
    probe->gap = std::chrono::abs(sample.delay - first.min) - sample.transfer_time;
    probe->delays = {std::min(first.min, sample.delay), std::max(first.max, sample.delay)};
  }
  const Duration known_jitter = sample.expected.max - sample.expected.min;
  const auto answered_count = static_cast<std::size_t>(
      std::ranges::lower_bound(probes_, sample.send_time, {}, &Probe::send_time) - probes_.begin());
  const bool has_new_jitter = std::ranges::max(probes_, {}, &Probe::gap).gap > known_jitter / 2 + kTimingError;
  if (answered_count >= (has_new_jitter ? kProbeCount : kMinProbeCount)) finish_measurement(known_jitter, now);
  return is_probe;
}

void DelayEnvelope::start_probe(TimePoint now) {
  probes_.push_back({now});
  probe_time_ = probes_.size() < kProbeCount ? now + kProbeInterval + 2 * pause_duration_ : kNever;
}

TimePoint DelayEnvelope::get_load_ready_time(TimePoint now) const {
  if (probes_.empty()) return kDistantPast;
  const bool is_probe_due = probe_time_ != kNever && std::chrono::abs(now - probe_time_) < pause_duration_;
  // A frame that arrives with a ping would replace it in the acknowledgement.
  return (is_probe_due ? probe_time_ : probes_.back().send_time) + pause_duration_;
}

void DelayEnvelope::finish_measurement(Duration known_jitter, TimePoint now) {
  std::vector<Probe> probes = std::exchange(probes_, {});
  probe_time_ = kNever;
  unexpected_samples_.reset();
  retry_interval_ = std::clamp(2 * retry_interval_, kMinRetryInterval, kMaxRetryInterval);
  retry_time_ = now + retry_interval_;
  std::erase_if(probes, [](const Probe& probe) { return !probe.delays; });
  if (probes.size() < kMinProbeCount) return;
  // One gap may be a stall.
  std::ranges::sort(probes, std::greater(), &Probe::gap);
  const Duration gap = probes[1].gap;
  if (gap <= known_jitter + kTimingError) return;
  Range range = *probes.front().delays;
  for (const Probe& probe : probes) {
    range = {std::min(range.min, probe.delays->min), std::max(range.max, probe.delays->max)};
  }
  // What the gaps cannot explain is a queue.
  range_ = {range.min, std::min(range.max, range.min + scale_duration(gap, 1 / kMinGapShare))};
  expiry_time_ = now + kLifetime;
  retry_interval_ /= 2;
}

}  // namespace kestrel
