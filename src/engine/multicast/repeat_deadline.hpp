// The deadline of a repeated packet, whose two hops count as one path.
#pragma once

#include "engine/connection/connection_state.hpp"
#include "engine/multicast/group_message.hpp"

namespace kestrel {

// What a member's connection to a repeater says about one of its packets. The times are on the member's clock.
struct Repeat {
  NodeTag repeater{};
  Delivery delivery;           // Its expiry time applies unless a path from the origin gives an earlier one.
  TimePoint min_expiry_time;   // Until then the packet is on time, whatever the other paths and the clocks are.
  TimePoint min_arrival_time;  // Of a packet that took the lowest delay ever on each hop.
  Duration delay_rise{};       // Of the references of both hops, above those delays.
  bool is_slow = false;        // If both directions take equally long, the deadline exceeds that of a fast path.
};

// At the repeater: describes the hop from `origin` for `delivery`. The caller sets the tag.
GroupPacket::Origin describe_first_hop(const ConnectionState& origin, const Delivery& delivery);

// At a member: sets all but the repeater, and the delivery's peer and link. Returns nothing if the repeater's clock is
// unknown.
std::optional<Repeat> describe_repeat(const GroupPacket& packet, const ConnectionState& repeater);

}  // namespace kestrel
