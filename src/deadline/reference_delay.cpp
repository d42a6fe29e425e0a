#include "deadline/reference_delay.hpp"

#include <algorithm>
#include <span>
#include <utility>

namespace kestrel {
namespace {

// The range of this many uniform samples is 88% of the jitter on average.
constexpr int kMinIntervalSampleCount = 16;
constexpr int kMaxJitterPerRange = 4;
constexpr int kMaxJitterPerRise = 2;
constexpr int kMinClearSampleCount = 3;
constexpr Duration kMinRunDuration = 120ms;
// Shows the slower drain of a queue that many nodes stop filling one after another.
constexpr Duration kMaxRunDuration = 240ms;
constexpr Duration kMaxRunFall = 15ms;
constexpr Duration kMaxRunStep = 150ms;
constexpr Duration kMaxReactionTime = 70ms;
// Bounds the samples of a run.
constexpr Duration kMinRunSpacing = 4ms;

}  // namespace

void ReferenceDelay::Interval::add_sample(Duration raw_delay, bool is_backlogged, std::size_t frame_size,
                                          TimePoint now) {
  start = std::min(start, now);
  min = std::min(min, raw_delay);
  max = std::max(max, raw_delay);
  ++sample_count;
  const std::optional<Duration> previous_delay = std::exchange(clear_delay, std::nullopt);
  const TimePoint previous_time = std::exchange(sample_time, now);
  if (is_backlogged) return;
  clear_delay = raw_delay;
  if (previous_delay) {
    // A thin link explains as much of the rise as it takes to transmit the frame after the previous one.
    const Duration rise = raw_delay - *previous_delay;
    const Duration send_gap = now - previous_time - rise;
    max_rise = std::max(max_rise, rise - std::max(0us, get_max_transmission_time(frame_size) - send_gap));
  }
  clear_max = std::max(clear_max, raw_delay);
  ++clear_count;
}

void ReferenceDelay::ClearRun::add_sample(Duration raw_delay, TimePoint send_time, double cumulative_bytes) {
  if (!samples.empty() && send_time - samples.back().send_time < kMinRunSpacing) return;
  // A stall's backlog drains, which the samples before it would hide.
  if (!samples.empty() && raw_delay - samples.back().raw_delay > kMaxRunStep) samples.clear();
  samples.push_back({send_time, raw_delay, cumulative_bytes});
  while (samples.size() > kMinClearSampleCount && send_time - samples[1].send_time >= kMaxRunDuration) {
    samples.erase(samples.begin());
  }
}

// A sender without a backlog uses at most half of the link, so its queue would shrink by half of the run's duration.
bool ReferenceDelay::ClearRun::is_conclusive(Duration min_duration, Duration jitter, double max_rate) const {
  if (samples.size() < kMinClearSampleCount) return false;
  const Duration duration = samples.back().send_time - samples.front().send_time;
  return duration >= min_duration &&
         samples.back().cumulative_bytes - samples.front().cumulative_bytes < max_rate * to_seconds(duration) &&
         samples.front().raw_delay - samples.back().raw_delay < kMaxRunFall + jitter / 2;
}

void ReferenceDelay::add_sample(Duration raw_delay, bool is_backlogged, TimePoint now, std::size_t frame_size) {
  // The samples before a fall of the delay are not jitter above the new base.
  if (height_count_ > 0 && raw_delay < base_.get_value(now) - jitter_ / 2 - kMinExcess) {
    interval_ = {};
    // It also ends a rise, which would otherwise follow each peak of the jitter and keep that from being measured.
    rise_start_ = kNever;
  }
  base_.add_sample(raw_delay, now);
  const Duration previous_value = get_value(now);
  const bool is_large = frame_size > kMaxClearFrameSize;
  cumulative_bytes_ += static_cast<double>(frame_size);
  if (is_backlogged || is_large) backlog_time_ = now;
  // A backlogged frame that arrived during this one's wait was still in the queue.
  add_jitter_sample(raw_delay, now - backlog_time_ <= std::max(0us, raw_delay - previous_value), frame_size, now);
  if (!is_measured_externally_) follow_rise(raw_delay, is_backlogged, is_large, now);
  if (get_value(now) > previous_value) record_rise(previous_value, now);
}

void ReferenceDelay::record_rise(Duration previous_value, TimePoint now) {
  if (auto& [time, first_value] = rises_[0]; now - time < kConfirmationTime) {
    // The merged rise dates from its larger part.
    if (get_value(now) - previous_value > previous_value - first_value) time = now;
    return;
  }
  std::shift_right(rises_.begin(), rises_.end(), 1);
  rises_[0] = {now, previous_value};
}

void ReferenceDelay::add_jitter_sample(Duration raw_delay, bool is_backlogged, std::size_t frame_size, TimePoint now) {
  // The first interval alone sets the jitter. On an idle path it lasts until traffic starts, and must omit that queue.
  const bool is_outlier = height_count_ == 0 && 2 * interval_.clear_count >= kMinIntervalSampleCount &&
                          raw_delay > interval_.clear_max + (interval_.clear_max - interval_.min) + kMinExcess;
  if (is_outlier && now - interval_.start >= kConfirmationTime) finish_interval(now);
  interval_.add_sample(raw_delay, is_backlogged, frame_size, now);
  start_ = std::min(start_, now);
  clear_count_ = std::min(clear_count_ + (is_backlogged ? 0 : 1), kMinClearSampleCount);
  is_confirmed_ = now - start_ >= kConfirmationTime && clear_count_ == kMinClearSampleCount;
  if (now - interval_.start >= kConfirmationTime && interval_.sample_count >= kMinIntervalSampleCount) {
    finish_interval(now);
  }
}

Duration ReferenceDelay::get_value(TimePoint now, Duration confirmation_time) const {
  Duration value = get_value(now);
  for (const auto& [time, previous_value] : rises_) {
    if (now - time < confirmation_time - kConfirmationTime) value = std::min(value, previous_value);
  }
  return value;
}

bool ReferenceDelay::has_clear_run() const { return run_.is_conclusive(kMinRunDuration / 2, jitter_, max_clear_rate_); }

void ReferenceDelay::set_jitter(Duration jitter) {
  jitter_ = jitter;
  is_measured_externally_ = true;
}

void ReferenceDelay::raise_base(Duration raw_delay, TimePoint now) {
  const Duration rise = raw_delay - get_base(now);
  if (rise > kMinExcess) {
    step_time_ = now;
    record_rise(get_value(now), now);
  }
  if (rise > 0us) base_.reset_value(raw_delay, now);
}

void ReferenceDelay::follow_rise(Duration raw_delay, bool is_backlogged, bool is_large, TimePoint now) {
  const bool is_excessive = raw_delay > get_value(now) + kMinExcess;
  const TimePoint send_time = now - raw_delay;
  if (is_excessive) {
    rise_start_ = std::min(rise_start_, send_time);
  } else if (now - step_time_ > kConfirmationTime || send_time - rise_start_ < kConfirmationTime) {
    // A confirmed rise goes on without a new wait, as long as other traffic's queue keeps growing.
    rise_start_ = kNever;
  }
  // An acknowledgement that closely follows a packet is marked too, and does not end a run.
  run_.backlog_count = is_backlogged ? run_.backlog_count + 1 : 0;
  if (rise_start_ == kNever || run_.backlog_count >= kMinClearSampleCount) run_.samples.clear();
  if (rise_start_ == kNever || is_backlogged || is_large) return;
  run_.add_sample(raw_delay, send_time, cumulative_bytes_);
  // Other nodes learn of a queue only after their frames have passed it.
  const Duration reaction_time = std::min((raw_delay - get_value(now)) * 2 / 3, kMaxReactionTime);
  if (!is_excessive || send_time - rise_start_ < kConfirmationTime + reaction_time ||
      !run_.is_conclusive(kMinRunDuration, jitter_, max_clear_rate_)) {
    return;
  }
  // The newest samples, because the lowest one would trail a growing queue of other traffic for as long as it grows.
  const auto newest = std::span(run_.samples).last(kMinClearSampleCount);
  const Duration base = std::ranges::min(newest, {}, &ClearRun::Sample::raw_delay).raw_delay - jitter_ / 2;
  if (base + jitter_ / 2 <= get_value(now) + kMinExcess) return;
  base_.reset_value(base, now);
  step_time_ = now;
  interval_ = {};
}

void ReferenceDelay::finish_interval(TimePoint now) {
  const Interval interval = std::exchange(interval_, {});
  if (is_measured_externally_) return;
  const Duration base = base_.get_value(now);
  jitter_ = std::clamp(interval.max - base, 0us, jitter_);
  if (interval.min > base + jitter_ + kMinExcess && height_count_ > 0) return;
  if (2 * interval.clear_count < kMinIntervalSampleCount) return;
  std::shift_right(heights_.begin(), heights_.end(), 1);
  heights_[0] = std::max(0us, interval.clear_max - base);
  std::shift_right(max_rises_.begin(), max_rises_.end(), 1);
  max_rises_[0] = interval.max_rise;
  height_count_ = std::min(height_count_ + 1, heights_.size());
  Duration height = std::ranges::min(std::span(heights_).first(height_count_));
  if (height_count_ < heights_.size()) height = std::min(height, kMaxEarlyJitter);
  // Frames that keep their order bunch near the top of the jitter, so the jitter can be a few times their range.
  jitter_ = std::min(height, kMaxJitterPerRange * std::max(0us, interval.clear_max - interval.min) + kMinExcess);
  // A queue of small frames builds up gradually, whereas jitter jumps from one frame to the next.
  const Duration lasting_rise = std::ranges::min(std::span(max_rises_).first(height_count_));
  verified_jitter_ = std::max(verified_jitter_, std::min(jitter_, kMaxJitterPerRise * lasting_rise));
}

}  // namespace kestrel
