// The deadline of a repeated packet, whose two hops count as one path.
#pragma once

#include "engine/connection/connection_state.hpp"
#include "engine/multicast/group_message.hpp"

namespace kestrel {

// At a member: `state` is its own connection to the origin of `packet`, which `repeater` has repeated.
// Returns true if `path` is alive and fast, and does not share the packet's first hop.
// With `can_wait`, a path counts until its failure has lasted kConfirmationTime.
bool is_fast_alternative(const ConnectionState& state, const PeerPath& path, const GroupPacket& packet,
                         NodeTag repeater, bool can_wait);
// Returns true if there is such a path, and the delays from the origin agree.
bool has_fast_path(const ConnectionState& state, const GroupPacket& packet, NodeTag repeater, bool can_wait);
// Returns true if two hops with `round_trip` take clearly longer than a path to the origin.
bool is_detour(const ConnectionState& state, Duration round_trip);
// Of the live IP paths.
std::optional<Duration> find_min_round_trip(const ConnectionState& state);

// At the repeater: describes the hop from `origin` for `delivery`. The caller sets the tag.
GroupPacket::Origin describe_first_hop(const ConnectionState& origin, const Delivery& delivery);

// At a member: sets the ingress and expiry times of `delivery`, or returns false if the repeater's clock is unknown.
// `is_origin_fast`: the member's own connection to the packet's origin has a fast path.
bool set_repeated_times(Delivery& delivery, const GroupPacket::Origin& first_hop, const ConnectionState& repeater,
                        bool is_origin_fast);

}  // namespace kestrel
