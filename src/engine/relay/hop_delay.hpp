// What each hop tells the destination of a route about a frame's delay.
//
// The ends of a route cannot tell its delay from the queues of other traffic on its hops. Each hop verifies its own
// delay as a direct path does, so the route's verified delay is their sum. See journal/hop-delays.md.
#pragma once

#include "engine/connection/connection_state.hpp"

namespace kestrel {

// Call while `inbound` has just received a relayed frame.
//
// The idle delay is that of the quickest live direct path from the neighbor, so a slow path beside a fast one extends
// no deadline.
RouteDelay measure_hop_delay(const ConnectionState& state, InboundPath& inbound, TimePoint receive_time,
                             const RelayRecord& record);

}  // namespace kestrel
