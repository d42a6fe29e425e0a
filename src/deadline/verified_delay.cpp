#include "deadline/verified_delay.hpp"

#include <algorithm>
#include <span>
#include <utility>

namespace kestrel {
namespace {

// A smaller rise may be one frame of a queue that grows slowly.
constexpr Duration kMinStep = 20ms;
// What precedes a jump this many times as high is an outlier of the jitter.
constexpr int kMinJumpRatio = 4;
// With these, a load that is 3% above the link's rate leaves the range of a plateau that has no jitter.
constexpr Duration kMinPlateauDuration = 150ms;
// Outlasts the first reductions of all nodes, under which their queue cannot stay level.
constexpr Duration kMinContendedPlateauDuration = 600ms;
constexpr int kPlateauDurationPerJitter = 6;
constexpr std::uint64_t kMinPlateauClearCount = 3;
// On a path that its sender has just overloaded, a higher plateau may be a queue whose load matches the link's rate.
constexpr Duration kMaxLowPlateau = 60ms;
constexpr Duration kFloorInterval = 500ms;
// The reference measures a smaller variation as jitter.
constexpr Duration kMinBurstDelay = 80ms;
// A link that is fast again must count within 1 s.
constexpr Duration kMaxPeakAge = 1s;
// The frames of a probe take at most 60% of a link.
constexpr double kMinDrainSlope = 0.4;
// For the transmission of a frame, and for jitter that has not been measured.
constexpr Duration kProbeMargin = 30ms;
// Exceeds the transmission of a full frame for another peer at kMinLinkRate.
constexpr Duration kMinStallDuration = 200ms;
constexpr std::size_t kPeakSizeFrameCount = 16;
// Several cycles of another program's TCP, which empties its queue now and then and builds it again.
constexpr Duration kForeignQueueMemory = 10s;
// Other traffic's bursts recur this soon. Signs that are further apart may be unrelated stalls of the link.
constexpr Duration kMaxSignInterval = 3s;

}  // namespace

bool VerifiedDelay::Rise::is_step(Duration base, const ReferenceDelay& reference) const {
  const Duration jitter = reference.get_verified_jitter();
  const Duration step = base - previous_base;
  const Duration tolerance = kMinExcess + std::min(step / 8, kMinStep);
  return step >= kMinStep + reference.get_jitter() && range.min >= base - jitter / 2 - tolerance &&
         range.max <= range.min + jitter * 3 / 2 + tolerance;
}

void VerifiedDelay::add_frame(const Frame& frame, const ReferenceDelay& reference, TimePoint now) {
  base_.add_sample(frame.raw_delay, now);
  track_floor(frame.raw_delay, now);
  track_rise(frame, reference, now);
  track_plateau(frame, reference.get_verified_jitter(), now);
  track_stalls(frame, now);
  review_probe_result(now);
  track_probe(frame, reference.get_jitter(), now);
  previous_frame_ = frame;
  previous_time_ = now;
}

Duration VerifiedDelay::get_value(const ReferenceDelay& reference, TimePoint now) const {
  Duration base = base_.get_value(now);
  if (now < probed_delay_end_) base = std::max(base, probed_delay_);
  const Duration value = base + reference.get_verified_jitter();
  // The reference counts a queue that varies quickly as jitter.
  return has_foreign_queue(now) ? std::max({value, reference.get_value(now), get_recurring_peak(now).value_or(value)})
                                : value;
}

std::optional<Duration> VerifiedDelay::get_recurring_peak(TimePoint now) const {
  if (intervals_[0].start == kNever) return std::nullopt;
  const auto finished = std::span(intervals_).subspan(1);
  const Duration peak = std::ranges::min(finished, {}, &DelayRange::max).max;
  // A queue that only grows or stands has no such dips.
  const auto has_dip = [&](const DelayRange& range) { return range.min < peak && peak - range.min >= kMinBurstDelay; };
  return now - intervals_[0].start < kMaxPeakAge && std::ranges::all_of(finished, has_dip) ? std::optional(peak)
                                                                                           : std::nullopt;
}

bool VerifiedDelay::has_foreign_queue(TimePoint now) const { return now - foreign_queue_time_ < kForeignQueueMemory; }

void VerifiedDelay::track_peaks(Duration raw_delay, bool is_clear, TimePoint now) {
  if (intervals_[0].start == kNever || now - intervals_[0].start >= kMaxPeakAge) {
    intervals_ = {{{.start = now}}};
  } else if (now - intervals_[0].start >= kConfirmationTime) {
    std::shift_right(intervals_.begin(), intervals_.end(), 1);
    intervals_[0] = {.start = now};
  }
  DelayRange& interval = intervals_[0];
  interval.min = std::min(interval.min, raw_delay);
  if (is_clear) interval.max = std::max(interval.max, raw_delay);
}

void VerifiedDelay::raise_base(Duration raw_delay, TimePoint now) {
  if (raw_delay > base_.get_value(now) + 2 * kMinExcess) rise_time_ = now;
  if (raw_delay > base_.get_value(now)) base_.reset_value(raw_delay, now);
}

void VerifiedDelay::track_floor(Duration raw_delay, TimePoint now) {
  if (now - floor_start_ >= kFloorInterval) {
    floor_start_ = now;
    floors_ = {raw_delay, floors_[0]};
  }
  floors_[0] = std::min(floors_[0], raw_delay);
}

void VerifiedDelay::track_rise(const Frame& frame, const ReferenceDelay& reference, TimePoint now) {
  const Duration delay = frame.raw_delay;
  if (!reference.has_value() || delay <= reference.get_value(now) + kMinExcess) return rise_.reset();
  if (!rise_ || delay - rise_->previous_base > kMinJumpRatio * (previous_frame_.raw_delay - rise_->previous_base)) {
    rise_ = {{now, delay, delay}, reference.get_base(now)};
  }
  rise_->range.min = std::min(rise_->range.min, delay);
  if (!frame.is_backlogged) rise_->range.max = std::max(rise_->range.max, delay);
}

void VerifiedDelay::track_plateau(const Frame& frame, Duration jitter, TimePoint now) {
  const Duration delay = frame.raw_delay;
  plateau_ = {std::min(plateau_.start, now), std::min(plateau_.min, delay), std::max(plateau_.max, delay)};
  if (plateau_.max - plateau_.min > jitter + kMinExcess) {
    plateau_ = {now, delay, delay};
    plateau_counts_ = {.first_packet_number = frame.packet_number};
  }
  ++plateau_counts_.frame_count;
  // Heavy load can keep a buffer full, which is level too.
  if (frame.is_backlogged || frame.size > kMaxClearFrameSize) return;
  if (plateau_.min - base_.get_value(now) > kMaxLowPlateau && now - drain_time_ < kForeignQueueMemory) return;
  // A full buffer also drops frames.
  const bool may_overflow =
      frame.packet_number >= plateau_counts_.first_packet_number + plateau_counts_.frame_count * 3 / 2;
  if (++plateau_counts_.clear_count >= kMinPlateauClearCount && !may_overflow &&
      now - plateau_.start >= (frame.is_contended ? kMinContendedPlateauDuration : kMinPlateauDuration) +
                                  kPlateauDurationPerJitter * jitter) {
    raise_base(plateau_.min, now);
  }
}

// One sign may be a fade or a step, after which the delay stays as it is.
void VerifiedDelay::add_foreign_sign(TimePoint now) {
  if (now - std::exchange(foreign_sign_time_, now) < kMaxSignInterval || has_foreign_queue(now)) {
    foreign_queue_time_ = now;
  }
}

void VerifiedDelay::track_stalls(const Frame& frame, TimePoint now) {
  peak_frame_size_ = std::max(frame.size, peak_frame_size_ - peak_frame_size_ / kPeakSizeFrameCount);
  // A route waits behind the other frames of each hop, and for their probes.
  if (frame.is_relayed || previous_time_ == kNever || frame.packet_number <= previous_frame_.packet_number) return;
  const std::size_t lost_bytes = (frame.packet_number - previous_frame_.packet_number - 1) * peak_frame_size_;
  const Duration stall =
      frame.raw_delay - previous_frame_.raw_delay - get_max_transmission_time(frame.size + lost_bytes);
  const Duration min_stall = kMinStallDuration / (has_foreign_queue(now) ? 2 : 1);
  // A sparse path's frames may have any number of other peers' frames between them.
  if (!frame.is_backlogged && stall >= min_stall && stall >= (now - previous_time_) * 2 / 3) add_foreign_sign(now);
}

// The test is one-sided, because other traffic's queue may grow by any amount meanwhile.
void VerifiedDelay::track_probe(const Frame& frame, Duration jitter, TimePoint now) {
  const Duration delay = frame.raw_delay;
  const TimePoint send_time = now - delay;
  if (!frame.probe_id || frame.is_backlogged || (probe_ && send_time <= probe_->send_time)) return;
  if (!probe_ || probe_->id != frame.probe_id) probe_ = {*frame.probe_id, send_time, delay, delay};
  const Duration max_queued_delay = probe_->raw_delay - scale_duration(send_time - probe_->send_time, kMinDrainSlope);
  if (delay < max_queued_delay) probe_ = {probe_->id, send_time, delay, probe_->first_delay};
  const Duration margin = jitter + kProbeMargin;
  if (delay < probe_->first_delay - margin) drain_time_ = now;
  if (delay <= max_queued_delay + margin) return;
  const Duration verified_delay = std::clamp(probe_->raw_delay, delay - jitter, delay);
  // What remains after a queue has drained may be a longer delay, which gives no reason to expect a further rise.
  const bool has_drained = delay < probe_->first_delay - jitter - kMinStep && delay < probe_->raw_delay + margin;
  const bool has_risen =
      !has_drained && verified_delay > std::min(base_.get_value(now), probe_->first_delay) + jitter + kMinStep;
  if (has_risen) add_foreign_sign(now);
  raise_base(verified_delay, now);
  if (!has_drained && (verified_delay > probed_delay_ || now >= probed_delay_end_)) {
    probed_delay_ = verified_delay;
    probed_delay_end_ = now + kMaxPeakAge;
    probe_review_time_ = now + get_min_probe_span(0us);
  }
  probe_ = {probe_->id, send_time, delay, has_risen ? delay : probe_->first_delay};
}

// A stall passes a probe too. The frames that it has held arrive together, and the last of them lowers the base again.
void VerifiedDelay::review_probe_result(TimePoint now) {
  if (now < probe_review_time_) return;
  probe_review_time_ = kNever;
  if (base_.get_value(now) > probed_delay_ - 2 * kMinStep) probed_delay_end_ = now + kForeignQueueMemory;
}

void VerifiedDelay::review_rise(const ReferenceDelay& reference, TimePoint now) {
  track_peaks(previous_frame_.raw_delay, reference.get_backlog_time() < now, now);
  const Duration base = reference.get_base(now);
  if (has_foreign_queue(now)) raise_base(base, now);
  // A probe's result then lasts for as long as the delay stays up.
  if (now < probed_delay_end_) raise_base(std::min(base, probed_delay_), now);
  if (!rise_) return;
  if (reference.get_step_time() < rise_->range.start) {
    const bool needs_probe = reference.has_clear_run() && !rise_->is_step(rise_->range.min, reference);
    rise_->is_doubted = !has_foreign_queue(now) && (rise_->is_doubted || needs_probe);
    return;
  }
  if (now - rise_->range.start >= kConfirmationTime / 2 && rise_->is_step(base, reference)) {
    raise_base(std::min(base, base_.get_value(now) + base - rise_->previous_base), now);
  }
  rise_.reset();
}

}  // namespace kestrel
