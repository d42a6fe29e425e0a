// Keeps the contention of many nodes for one medium out of the deadlines of group packets.
//
// Their group traffic and handshakes can stall one sender for a second, and no frame is marked for that queue. See
// journal/bugs/contention-extends-group-deadline.md.
#pragma once

#include "engine/connection/connection_state.hpp"

namespace kestrel {

// Removes from the inbound `delays` of `state` what a stall may have added, on each link whose broadcasts show that it
// is fast. Returns true if that has changed any.
bool discount_stalls(const ConnectionState& state, const DeadlinePolicy& policy, PathDelays& delays);

// Returns the expiry time of `delivery`, which is a peer's own copy, after discount_stalls.
TimePoint compute_copy_expiry_time(const ConnectionState& origin, const Delivery& delivery);

}  // namespace kestrel
