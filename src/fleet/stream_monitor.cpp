#include "fleet/stream_monitor.hpp"

#include <algorithm>

namespace kestrel {
namespace {

// Longer than the gap between the frames of a camera at 1 Hz.
constexpr Duration kStopTimeout = 1400ms;
// A sender that sheds all but keyframes completes a frame at least this often.
constexpr Duration kMaxKeyframeInterval = 5s;
constexpr double kMinDegradedRatio = 0.3;
constexpr double kStoppedRateKbit = 1;
constexpr std::size_t kMaxStreamCount = 16;

StreamCause get_stream_cause(const PeerStatus& peer, const StreamStatus& stream) {
  const std::string_view reason = stream.shed_reason;
  if (reason.empty()) return StreamCause::kNone;
  if (reason.starts_with("no live link")) {
    const auto is_spent = [](const PathStatus& path) {
      return path.avoidance_reasons[to_index(TrafficClass::kVideo)] == kSpentAllowanceReason;
    };
    return std::ranges::any_of(peer.paths, is_spent) ? StreamCause::kAllowance : StreamCause::kNoLink;
  }
  if (reason.starts_with("the usable links are slower")) return StreamCause::kTooSlow;
  if (reason.starts_with("other streams")) return StreamCause::kLowerPriority;
  return reason.starts_with("a frame missed") ? StreamCause::kLateFrames : StreamCause::kCongested;
}

}  // namespace

StreamAdvice get_stream_advice(StreamCause cause) {
  constexpr std::array<StreamAdvice, kStreamCauseNames.size()> kAdvice = {{
      {},
      {"it has a cause that this release does not know", "upgrade Kestrel on this node"},
      {"its encoder sends nothing", "check the camera and the encoder on that node; the links are not the cause"},
      {"no live link is fast enough for video",
       "restore a mesh or LTE link, or move the node nearer to a relay; a serial radio never carries video"},
      {"the usable links are congested",
       "choose the stream that matters with `kestrel video focus NODE`, or lower the encoders' bit rates"},
      {"the usable links are slower than the stream",
       "lower the encoder's bit rate to the usable rate, or give the stream a fallback"},
      {"other streams of equal or higher priority use the capacity",
       "lower the encoders' bit rates, or give the stream that matters a higher priority"},
      {"a frame missed its deadline, and the frames up to the next keyframe depend on it",
       "use smaller and more frequent keyframes, or a lower bit rate"},
      {"its sender and its receiver have no contact", "check the power, the daemon and the radio coverage of both"},
      {"it is sent, but does not arrive", "check the loss and the delay of its links with `kestrel status NODE`"},
      {"the allowance of its link is spent", "restore another link, or raise allowance_bytes at that end and reload"},
  }};
  return kAdvice[to_index(cause)];
}

VideoState judge_incoming_stream(const IncomingStreamStatus& stream) {
  const bool is_degraded = stream.frozen_ratio >= kMinDegradedRatio;
  if (stream.frame_age >= (is_degraded ? kMaxKeyframeInterval : kStopTimeout)) return VideoState::kStopped;
  return is_degraded ? VideoState::kDegraded : VideoState::kFlowing;
}

std::optional<VideoState> judge_incoming_video(const PeerStatus& peer) {
  if (peer.incoming_streams.empty()) return std::nullopt;
  return judge_incoming_stream(std::ranges::max(peer.incoming_streams, {}, judge_incoming_stream));
}

bool has_recent_packets(const IncomingStreamStatus& stream) {
  return stream.packet_age < std::min(stream.frame_age - kStopTimeout / 2, kMaxKeyframeInterval);
}

void StreamMonitor::add_sample(const PeerStatus& peer, TimePoint now) {
  const ClassCounters& counters = peer.classes[to_index(TrafficClass::kVideo)];
  offered_.add_sample(counters.offered_packets, now);
  acknowledged_.add_sample(counters.acknowledged_packets, now);
  for (auto& [destination, stream] : outgoing_streams_) stream.summary = {destination};
  for (const StreamStatus& status : peer.streams) {
    const std::string destination = status.flow.substr(status.flow.rfind(' ') + 1);
    const bool is_known = outgoing_streams_.contains(destination);
    if (status.offered_rate_kbit < (is_known ? kStoppedRateKbit : kMinStreamRateKbit)) continue;
    if (!is_known && outgoing_streams_.size() == kMaxStreamCount) continue;
    OutgoingStream& stream = outgoing_streams_.try_emplace(destination, StreamSummary{destination}).first->second;
    if (!is_known) {
      const auto source = parse_endpoint(std::string_view(status.flow).substr(0, status.flow.find(' ')));
      stream.span = {source.value_or(Endpoint{}).address, now, now};
    }
    // The rate of a flow that has ended takes many seconds to decay.
    if (std::exchange(stream.rate_kbit, status.offered_rate_kbit) <= status.offered_rate_kbit) {
      stream.span.end_time = now;
    }
    stream.offer_time = offered_.time;
    stream.summary.cause = std::max(stream.summary.cause, get_stream_cause(peer, status));
    stream.summary.is_focused |= status.is_focused;
    stream.summary.is_on_fallback |= status.is_on_fallback;
    if (!status.fallback_problem.empty()) stream.summary.fallback_problem = status.fallback_problem;
    stream.summary.offered_rate_kbit += status.offered_rate_kbit;
    stream.summary.shed_ratio = std::max(stream.summary.shed_ratio, status.shed_ratio);
  }
  std::vector<StreamSpan*> spans;
  for (auto& [destination, stream] : outgoing_streams_) {
    StreamSummary& summary = stream.summary;
    // Without a session the engine lists no stream, although the encoder may run.
    if (!peer.is_connected && now - offered_.time < kStopTimeout) stream.offer_time = offered_.time;
    const bool has_input = now - stream.offer_time < kStopTimeout;
    stream.span.is_silent = !has_input;
    spans.push_back(&stream.span);
    summary.is_stopped = !has_input || !peer.is_connected || now - acknowledged_.time >= kStopTimeout;
    if (!has_input) {
      summary.cause = StreamCause::kNoInput;
      summary.offered_rate_kbit = 0;
    } else if (!peer.is_connected) {
      summary.cause = StreamCause::kUnreachable;
    } else if (summary.is_stopped && summary.cause == StreamCause::kNone) {
      summary.cause = StreamCause::kNotArriving;
    }
  }
  mark_replaced_streams(spans);
  std::erase_if(outgoing_streams_, [&](const auto& entry) {
    return entry.second.span.is_replaced || now - entry.second.offer_time >= kStreamLifetime;
  });
}

std::vector<StreamSummary> StreamMonitor::list_outgoing_streams() const {
  std::vector<StreamSummary> streams;
  streams.reserve(outgoing_streams_.size());
  for (const auto& [destination, stream] : outgoing_streams_) streams.push_back(stream.summary);
  return streams;
}

}  // namespace kestrel
