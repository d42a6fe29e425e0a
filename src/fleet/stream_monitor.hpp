// The state of the video between this node and one peer, from samples of the engine's status.
#pragma once

#include <map>

#include "engine/status.hpp"
#include "fleet/counter_activity.hpp"

namespace kestrel {

// Why a picture is missing. get_stream_advice gives the text and the remedy of each.
enum class StreamCause : std::uint8_t {
  kNone,
  kNoInput,
  kNoLink,
  kCongested,
  kTooSlow,
  kLowerPriority,
  kLateFrames,
  kUnreachable,
  kNotArriving,
};

struct StreamSummary {
  std::string destination;  // "address:port"
  StreamCause cause = StreamCause::kNone;
  bool is_stopped = false;  // Nothing arrives. With a cause but without this, some frames do.
};

struct StreamAdvice {
  std::string_view reason;
  std::string_view remedy;
};

StreamAdvice get_stream_advice(StreamCause cause);

struct IncomingVideo {
  bool is_stopped = false;
};

class StreamMonitor {
 public:
  // A stream that stays stopped for this long has ended, and is no longer a problem.
  static constexpr Duration kStreamLifetime = 600s;

  void add_sample(const PeerStatus& peer, TimePoint now);

  [[nodiscard]] std::vector<StreamSummary> list_outgoing_streams() const;
  // Returns nothing unless the peer has sent a stream within kStreamLifetime.
  [[nodiscard]] std::optional<IncomingVideo> get_incoming_video() const;

 private:
  struct OutgoingStream {
    StreamSummary summary;
    TimePoint offer_time = kDistantPast;
  };

  void update_outgoing_streams(const PeerStatus& peer);

  std::optional<TimePoint> now_;
  CounterActivity offered_;
  CounterActivity acknowledged_;
  CounterActivity received_;
  double received_rate_kbit_ = 0;
  bool has_incoming_stream_ = false;
  std::map<std::string, OutgoingStream> outgoing_streams_;  // By destination, which survives a restart of the encoder.
};

}  // namespace kestrel
