// Bounds the offset between the two clocks of a connection, which bounds the age of a packet. docs/promises.md lists
// the assumptions, and journal/clock-bound.md has the reasons.
#pragma once

#include "engine/connection_state.hpp"

namespace kestrel {

// Returns the bound that the receiver of packets in `direction` uses: an upper bound on the peer's clock less the
// local one for kReverse, and on the opposite, as the peer computes it, for kForward. Returns nothing before the first
// sample.
std::optional<Duration> compute_offset_bound(const ConnectionState& state, TrafficClass traffic_class,
                                             PathDirection direction);

}  // namespace kestrel
