// How old a group packet may be after several hops, or after one without a session.
#pragma once

#include "group/group_packet.hpp"

namespace kestrel {

struct ClassDeadlines {
  Duration deadline{};
  Duration max_deadline{};
};

// Returns the route's delay if both directions of each hop take equally long when they are idle.
inline Duration estimate_route_delay(const RouteState& route) { return route.reference_delay - route.round_trip / 2; }

// Returns the last time at which the packet may be delivered. `quickest_delay` is the lowest estimate_route_delay of
// the stream's recent packets, this one included.
TimePoint compute_expiry_time(const StreamHeader& stream, const RouteState& route, ClassDeadlines deadlines,
                              Duration quickest_delay);

}  // namespace kestrel
