// Chooses, for each class, among the peers that serve one prefix.
#pragma once

#include "engine/node/peer.hpp"
#include "engine/node/route_table.hpp"

namespace kestrel {

// A class stays with its peer until that one has been unable to carry it as well as another for longer than a fade.
// `peers` holds every peer of `route`.
Peer& select_peer(RouteTable::Route& route, const PeerList& peers, TrafficClass traffic_class, TimePoint now);

}  // namespace kestrel
