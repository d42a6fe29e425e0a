#include "engine/connection/delay_prober.hpp"

namespace kestrel {
namespace {

// Above the jitter, for the growth of other traffic's queue during a probe.
constexpr Duration kToleranceMargin = 15ms;
// What is sent during a silence is taken to pass the link at this many bytes per second, or at this part of its load.
constexpr double kMinAssumedRate = 6250;
constexpr double kMaxAssumedOverload = 4;
constexpr std::size_t kMaxPaddedFrameCount = 4;
// The peer's request is delayed by the rise itself. So this many probes follow a step of the delay, or a failure, which
// is how a large step first shows.
constexpr int kMaxUnrequestedCount = 3;
constexpr Duration kUnrequestedInterval = kConfirmationTime / 5;
// Outlasts most fades and bursts, and leaves time for a result before the peer confirms the delay.
constexpr Duration kMinUnrequestedWait = kConfirmationTime * 2 / 3;
// Padding lengthens a queue of this node's, so its interval doubles while the peer keeps requesting it.
constexpr Duration kMinRetryInterval = 50ms;
constexpr Duration kMaxRetryInterval = 5s;
// After a probe has changed the delay, padding would only overflow the link.
constexpr Duration kThinLinkMemory = 20s;
constexpr Duration kMaxOfferAge = 1s;

// True if two copies of a frame are lost more often than once in a hundred times.
bool is_lossy(const PeerPath& path) { return path.model.loss.get_loss() > 0.1; }

}  // namespace

void DelayProber::handle_ack(PeerPath& path, const AckRecord& ack) {
  const TimePoint now = state_.get_now();
  DelayProbe& probe = path.delay_probe;
  const Duration excess = path.model.get_excess_delay(now);
  const bool has_responded = ack.largest >= probe.first_packet_number && ack.largest <= probe.last_packet_number &&
                             std::chrono::abs(excess - probe.excess_delay) > 2 * probe.tolerance;
  const bool is_still_queued = now - probe.thin_time < kThinLinkMemory && excess > probe.tolerance;
  if (has_responded || is_still_queued) probe.thin_time = now;
  // A queue of small frames grows gradually.
  const bool is_step = excess - std::max(0us, std::exchange(probe.excess_delay, excess)) > kToleranceMargin &&
                       !path.model.was_backlogged() &&
                       path.model.get_acknowledged_send_time() - probe.start_time > kConfirmationTime;
  if (is_step) probe.step_time = std::min(probe.step_time, path.model.get_acknowledged_send_time());
  if (excess < kMinLateExcess) {
    probe.step_time = kNever;
    probe.unrequested_count = 0;
  }
  probe.accepted_delay = std::min(probe.accepted_delay, path.model.get_latest_delay());
  if (probe.silence_end != kNever) return;
  // An acknowledgement of earlier frames does not know the last probe's result. On a long and lossy path, waiting for
  // that would cost more than a needless silence.
  if (ack.largest < probe.last_packet_number) {
    const bool is_due = is_lossy(path) && now - probe.start_time > probe.silence_duration + kConfirmationTime;
    if (ack.delay_probe_request != DelayProbeRequest::kSilence || !is_due) return;
    probe.silence_duration /= 2;
  }
  probe.request = ack.delay_probe_request;
  if (probe.request == DelayProbeRequest::kNone) {
    probe.retry_interval = {};
    if (std::exchange(probe.silence_duration, {}) > 0us) {
      probe.accepted_delay = path.model.get_latest_delay();
      if (path.model.reference.has_left_base(now)) path.model.reference.confirm_rise(probe.accepted_delay, now);
    }
  }
}

TimePoint DelayProber::get_padding_time(const PeerPath& path) const {
  const DelayProbe& probe = path.delay_probe;
  // A queue of other nodes delays all paths of a shared medium at once, and their padding together would sustain it.
  const OverheadBudget& budget = path.link.get_overhead_budget();
  const bool has_commands = state_.get_now() - state_.offer_times[to_index(TrafficClass::kCommand)] < kMaxOfferAge;
  if (budget.is_congested() ||
      (budget.get_peer_count() > 1 && !has_commands && probe.request == DelayProbeRequest::kNone)) {
    return kNever;
  }
  // Large frames of voice or positions may have filled the link's buffer, which padding would overflow.
  if (state_.get_now() - probe.thin_time < kThinLinkMemory ||
      state_.get_now() - path.large_urgent_frame_time < kMaxOfferAge) {
    return kNever;
  }
  if (probe.request == DelayProbeRequest::kPadding) return probe.start_time + probe.retry_interval;
  // Another path also seems to fail if its acknowledgements have been returning on this one.
  const auto is_fast = [&](const auto& other) {
    return other.get() != &path && other->get_state(state_.get_now()) != PathState::kDead &&
           state_.is_fast(*other, TrafficClass::kCommand);
  };
  if ((path.is_alive() && probe.step_time == kNever) || !path.model.reference.has_value() ||
      probe.unrequested_count == kMaxUnrequestedCount ||
      probe.recent_unrequested_count.get_sum(state_.get_now()) > kMaxUnrequestedCount ||
      state_.get_now() - std::ranges::max(std::span(state_.offer_times).first(kRealTimeClassCount)) > kMaxOfferAge ||
      std::ranges::any_of(state_.paths, is_fast) ||
      state_.get_now() - state_.offer_times[to_index(TrafficClass::kVideo)] < kMaxOfferAge) {
    return kNever;
  }
  const TimePoint onset = std::min(probe.step_time, path.is_alive() ? kNever : path.model.get_acknowledged_send_time());
  return std::max(onset + kMinUnrequestedWait, probe.start_time + kUnrequestedInterval);
}

void DelayProber::run_pass() {
  const TimePoint now = state_.get_now();
  for (const auto& path : state_.paths) {
    DelayProbe& probe = path->delay_probe;
    if (path->link.get_traits().has_fixed_rate || !path->can_send()) {
      probe.silence_end = kNever;
    } else if (probe.silence_end <= now) {
      finish_silence(*path);
    } else if (probe.request == DelayProbeRequest::kSilence) {
      // A silence that did not satisfy the peer has probably met a queue, and a longer one drains it.
      probe.silence_duration = std::max(start_probe(*path), std::min(2 * probe.silence_duration, kConfirmationTime));
      probe.silence_end = now + probe.silence_duration;
      probe.unrequested_count = kMaxUnrequestedCount;
      send_probe_frames(*path, false);
      probe.assumed_rate = std::max(kMinAssumedRate, path->link.get_send_rate() / kMaxAssumedOverload);
      probe.initial_silent_bytes = path->link.silent_bytes;
      path->link.request_silence(probe.silence_end + kSilenceSlack, path->get_delay_above_base(now) / 2);
    } else if (probe.silence_end == kNever) {
      const TimePoint padding_time = std::max(get_padding_time(*path), path->get_silence_end(now));
      padding_time <= now ? send_padded_probe(*path) : state_.schedule_wakeup(padding_time);
    }
    state_.schedule_wakeup(probe.silence_end);
  }
}

Duration DelayProber::start_probe(PeerPath& path) const {
  DelayProbe& probe = path.delay_probe;
  ++probe.id;
  probe.request = DelayProbeRequest::kNone;
  probe.start_time = state_.get_now();
  probe.tolerance = std::chrono::ceil<std::chrono::milliseconds>(
      std::max(path.model.reference.get_jitter(), path.model.delay.get_jitter()) + kToleranceMargin);
  return get_probe_duration(probe.tolerance);
}

// Acknowledgements and the probes of other paths keep a thin link busy for a part of the silence, so it is extended.
void DelayProber::finish_silence(PeerPath& path) {
  DelayProbe& probe = path.delay_probe;
  const Duration duration = get_probe_duration(probe.tolerance);
  const Duration busy_time =
      from_seconds(static_cast<double>(path.link.silent_bytes - probe.initial_silent_bytes) / probe.assumed_rate);
  probe.silence_end = probe.start_time + duration + std::min(busy_time, duration);
  if (probe.silence_end > state_.get_now()) {
    return path.link.request_silence(probe.silence_end + kSilenceSlack, path.link.get_silence().min_delay);
  }
  send_probe_frames(path, true);
  probe.silence_end = kNever;
}

// While this node's load keeps the bottleneck busy, the load of `duration` takes at least that long to pass it.
void DelayProber::send_padded_probe(PeerPath& path) {
  DelayProbe& probe = path.delay_probe;
  if (probe.request == DelayProbeRequest::kNone) {
    ++probe.unrequested_count;
    probe.recent_unrequested_count.add_value(1, state_.get_now());
  } else {
    probe.retry_interval = std::clamp(2 * probe.retry_interval, kMinRetryInterval, kMaxRetryInterval);
  }
  const Duration duration = start_probe(path);
  const auto padding_size = static_cast<std::size_t>(path.link.get_send_rate() * to_seconds(duration)) + 1;
  const std::size_t frame_count = padding_size / (writer_.get_frame_capacity(path) - 2 * kMaxControlRecordSize) + 1;
  if (frame_count > kMaxPaddedFrameCount) return;
  send_probe_frames(path, false);
  for (std::size_t index = 1; index < frame_count; ++index) {
    writer_.reserve_space(path, padding_size / frame_count);
    writer_.append_padding(path, padding_size / frame_count);
    writer_.flush_frame(path);
  }
  send_probe_frames(path, true, padding_size / frame_count);
}

void DelayProber::send_probe_frames(PeerPath& path, bool is_end, std::size_t padding_size) {
  DelayProbe& probe = path.delay_probe;
  if (!is_end) probe.first_packet_number = path.model.log.get_next_packet_number();
  const int copy_count = is_lossy(path) ? 3 : 2;
  for (int count = padding_size > 0 ? 1 : copy_count; count > 0; --count) {
    writer_.reserve_space(path, 2 * kMaxControlRecordSize + padding_size);
    writer_.append_control(path, DelayProbeRecord{probe.id, is_end, probe.tolerance});
    if (is_end) writer_.append_ping(path, {});
    writer_.append_padding(path, padding_size);
    probe.last_packet_number = path.model.log.get_next_packet_number();
    writer_.flush_frame(path);
  }
}

}  // namespace kestrel
