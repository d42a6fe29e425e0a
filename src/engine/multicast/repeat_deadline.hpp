// The deadline of a repeated packet, whose two hops count as one path.
#pragma once

#include "engine/connection/connection_state.hpp"
#include "engine/multicast/group_message.hpp"

namespace kestrel {

// At a member: `state` is its own connection to the origin of a repeated packet.
bool has_fast_path(const ConnectionState& state, TrafficClass traffic_class, const GroupPacket::Origin& first_hop);

// At the repeater: describes the hop from `origin` for `delivery`. The caller sets the tag.
GroupPacket::Origin describe_first_hop(const ConnectionState& origin, const Delivery& delivery);

// At a member: sets the ingress and expiry times of `delivery`, or returns false if the repeater's clock is unknown.
// `is_origin_fast`: the member's own connection to the packet's origin has a fast path.
bool set_repeated_times(Delivery& delivery, const GroupPacket::Origin& first_hop, const ConnectionState& repeater,
                        bool is_origin_fast);

}  // namespace kestrel
