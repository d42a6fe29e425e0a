// Decides which peers get this node's group packets through a repeater, and which repeater that is.
//
// A node off the mesh has a gateway: its nearest member. It sends each packet there once, and the gateway tells the
// other nodes that it reaches this client. The two ends need no session with each other. See journal/multicast.md.
#pragma once

#include "engine/node/peer.hpp"

namespace kestrel {

// What the plan needs to know about one configured peer.
struct RepeatCandidate {
  const Peer* peer = nullptr;
  bool hears_broadcasts = false;
  bool repeats_packets = false;   // It is a member, and relays.
  std::optional<PeerId> gateway;  // The repeater that lists it as a client.
};

// Returns the nearest repeater, if the way to it is metered or most peers are clearly farther. A node whose broadcasts
// reach half of the peers that it reaches at all has none. `current` is kept unless another is clearly nearer.
std::optional<PeerId> select_gateway(std::span<const RepeatCandidate> peers, std::optional<PeerId> current);

// Returns the targets of each repeater. `peers` is sorted by identifier, and `gateway` is this node's.
std::map<PeerId, std::vector<PeerId>> assign_targets(std::span<const RepeatCandidate> peers,
                                                     std::optional<PeerId> gateway);

}  // namespace kestrel
