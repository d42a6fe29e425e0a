// The boundary between the engine and the bulk protocol.
//
// The engine provides a channel to each peer: one reliable, ordered byte stream in each direction, striped over all
// paths. A channel outlives link outages and rekeying. It is replaced when either daemon restarts, or when other
// data waits behind the bytes that a dead path had in flight. The bytes in flight are then lost. The channel has no
// receive-side back pressure; the bulk protocol grants its own credit.
#pragma once

#include <optional>

#include "base/bytes.hpp"
#include "base/identifiers.hpp"
#include "base/time.hpp"

namespace kestrel {

// The engine sends at most this many bytes beyond the oldest unacknowledged one.
inline constexpr std::size_t kChannelWindowBytes = std::size_t{12} << 20;

struct ChannelState {
  bool is_reachable = false;
  // Bytes per second that the peer acknowledged over the last second, or 0 if the channel was not backlogged
  // throughout that second.
  double backlogged_rate = 0;
  bool is_contended = false;  // Most of that rate is on paths that other senders load too.
  // Set when a path has died: an estimate of the bytes per second that the others can carry.
  std::optional<double> remaining_capacity;
};

// Called on the engine's thread. No method may block or call the engine.
class ChannelHandler {
 public:
  virtual ~ChannelHandler() = default;

  // Both streams start at their first byte. Any earlier channel to `peer` is gone.
  virtual void handle_channel_open(PeerId peer, TimePoint now) = 0;

  // Called when a path can send. Returns the number of bytes written to `output`. After a return of 0 it is called
  // again only after Engine::notify_channel_readable.
  virtual std::size_t read_channel_bytes(PeerId peer, MutableByteView output, TimePoint now) = 0;

  // `peer_time` is an upper bound on the peer's monotonic clock at `now`.
  virtual void write_channel_bytes(PeerId peer, ByteView bytes, TimePoint peer_time, TimePoint now) = 0;

  // Called when a path dies or reachability changes, and about once a second while the channel is backlogged.
  virtual void handle_channel_state(PeerId peer, const ChannelState& state, TimePoint now) = 0;

  // Returns the bytes per second that the backlog needs if its messages are at risk of expiring at the present rate,
  // and otherwise 0. Called after handle_channel_state.
  [[nodiscard]] virtual double get_urgent_rate(PeerId /*peer*/) const { return 0; }

  // Whether data that is independent of the bytes read until `time` has become ready after it. If a dead path has left
  // more of those bytes than the others can soon carry, the engine then replaces the channel.
  virtual bool has_waiting_data(PeerId /*peer*/, TimePoint /*time*/) { return false; }
};

}  // namespace kestrel
