// What the unicast paths to a group's member say about it. They are idle while broadcasts or a gateway reach it.
#pragma once

#include "engine/node/peer.hpp"

namespace kestrel {

// True if the path on `link` has failed, and another direct one is alive.
bool has_left_link(const Peer& member, const Link& link);
// True if acknowledgements are overdue, and none has arrived on any path for `duration`. Requires a connection.
bool is_silent(const Peer& peer, Duration duration);
// True if the quickest direct IP path has just failed. Requires a connection.
bool has_lost_best_path(const Peer& peer);
// Pings each live IP path that has sent nothing for `min_idle_duration`.
void ping_paths(Peer& peer, Duration min_idle_duration);

}  // namespace kestrel
