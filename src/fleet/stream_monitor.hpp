// The state of the video between this node and one peer, from samples of the engine's status.
#pragma once

#include <map>

#include "engine/status.hpp"
#include "engine/stream_span.hpp"
#include "fleet/counter_activity.hpp"

namespace kestrel {

// Why a picture is missing. get_stream_advice gives the text and the remedy of each. Summaries carry these
// numbers, so add a new one at the end.
enum class StreamCause : std::uint8_t {
  kNone,
  kUnknown,  // To this release.
  kNoInput,
  kNoLink,
  kCongested,
  kTooSlow,
  kLowerPriority,
  kLateFrames,
  kUnreachable,
  kNotArriving,
  kAllowance,
};
inline constexpr std::array<std::string_view, 11> kStreamCauseNames = {
    "none",           "unknown",     "no_input",    "no_link",      "congested", "too_slow",
    "lower_priority", "late_frames", "unreachable", "not_arriving", "allowance"};

struct StreamSummary {
  std::string destination;  // "address:port"
  StreamCause cause = StreamCause::kNone;
  bool is_stopped = false;  // Nothing arrives. With a cause but without this, some frames do.
  double offered_rate_kbit = 0;
  double shed_ratio = 0;
  bool is_focused = false;
  bool is_on_fallback = false;
  std::string fallback_problem;
};

struct StreamAdvice {
  std::string_view reason;
  std::string_view remedy;
};

StreamAdvice get_stream_advice(StreamCause cause);

// In order of severity. A degraded stream has complete frames, but is frozen for much of the time.
enum class VideoState : std::uint8_t { kFlowing, kDegraded, kStopped };
inline constexpr std::array<std::string_view, 3> kVideoStateNames = {"flowing", "degraded", "stopped"};

VideoState judge_incoming_stream(const IncomingStreamStatus& stream);
// Returns the worst state of the streams from `peer`, or nothing without any.
std::optional<VideoState> judge_incoming_video(const PeerStatus& peer);
// True if packets have kept arriving since the last complete frame.
bool has_recent_packets(const IncomingStreamStatus& stream);

class StreamMonitor {
 public:
  void add_sample(const PeerStatus& peer, TimePoint now);

  [[nodiscard]] std::vector<StreamSummary> list_outgoing_streams() const;

 private:
  struct OutgoingStream {
    StreamSummary summary;
    TimePoint offer_time = kDistantPast;
    StreamSpan span;
    double rate_kbit = 0;
  };

  CounterActivity offered_;
  CounterActivity acknowledged_;
  std::map<std::string, OutgoingStream> outgoing_streams_;  // By destination, which survives a restart of the encoder.
};

}  // namespace kestrel
