// Bounds the connections that a node with many peers holds without traffic. journal/peers-on-demand.md has the
// reasoning.
//
// A pinned peer is always connected. Any other is connected while it has traffic, and otherwise only to give the node
// enough neighbors for relays.
#pragma once

#include "engine/node/peer.hpp"

namespace kestrel {

// True if a node with `own_role` keeps its connection to a peer with `role`: every node needs the posts, and
// no command may wait for a handshake.
bool is_essential_role(std::optional<Role> own_role, std::optional<Role> role);

class ConnectionPool {
 public:
  ConnectionPool(NodeContext& node, const PeerList& peers)
      : node_(node), peers_(peers), timer_(node.timers, [this] { review_connections(); }) {}

  // Decides which peers are pinned. Call after the settings have changed.
  void update_peers();
  // Call when a certified peer has been added, or has a new path.
  void update_certified_peer(Peer& peer);
  // Call when a peer has connected.
  void handle_connection();

 private:
  void review_connections();
  // Releases the connections that are least useful as relays, and then those that have been idle longest.
  static void release_connections(std::vector<Peer*> idle_peers, std::size_t count);

  NodeContext& node_;
  const PeerList& peers_;
  Timer timer_;
  bool needs_reviews_ = false;
};

}  // namespace kestrel
