// What a packet's content implies for its treatment within its flow.
#pragma once

#include <cstdint>

namespace kestrel {

struct PacketTraits {
  // Nonzero for periodic state: a newer packet of the flow with the same key makes this one obsolete.
  std::uint64_t supersession_key = 0;
  // A one-off command, request, heartbeat, alert or chat message. It is never shed, and its flow is served first.
  bool is_urgent = false;
  // Still useful after the class's deadline_ms, so it may wait, and is shed for packets that may not.
  bool is_deferrable = false;
  // It may overtake other packets of its flow, and they may overtake it.
  bool is_unordered = false;
  // An ordered packet that removes the queued one with its key, whether or not the flow is overloaded.
  bool replaces_queued_state = false;

  bool operator==(const PacketTraits&) const = default;
};

}  // namespace kestrel
