// Echo requests that travel in a chosen class, and optionally on a chosen link.
#pragma once

#include "engine/node/peer.hpp"

namespace kestrel {

bool send_ping_request(NodeContext& node, Peer& peer, TrafficClass traffic_class, std::optional<LinkId> link,
                       std::uint64_t request_id);

// Answers a request, or reports a reply that arrived on `link`, which is null for a relayed route.
void handle_ping_packet(NodeContext& node, Peer& peer, const Link* link, const Delivery& delivery);

}  // namespace kestrel
