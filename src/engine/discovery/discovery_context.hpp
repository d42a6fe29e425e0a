// What the parts of Discovery share.
#pragma once

#include "engine/discovery/discovery_message.hpp"
#include "engine/node/peer_registry.hpp"
#include "engine/relay/neighbor_table.hpp"

namespace kestrel {

class Discovery;

// Where a node may be reached. It is not authentic, so it never moves a live path.
struct PathHint {
  LinkId link{};
  Endpoint endpoint;  // Unused on a serial link.
};

// Where a cleartext frame came from, and where its answer goes.
struct RemoteAddress {
  PathHint path;
  HopList hops;  // Replaces `path` for a relayed frame.
};

class DiscoveryContext {
 public:
  DiscoveryContext(Discovery& discovery, NodeContext& node_context, const PeerList& peer_list,
                   const LinkList& link_list, const NeighborTable& neighbor_table, const PeerRegistry& peer_registry)
      : node(node_context),
        peers(peer_list),
        links(link_list),
        neighbors(neighbor_table),
        registry(peer_registry),
        discovery_(discovery),
        timer_(node.timers, [this] { run_tasks(); }) {}

  [[nodiscard]] bool is_primary() const { return node.shards.index == kPrimaryShard; }
  [[nodiscard]] const Certificate& get_own_certificate() const { return *node.settings.certificate; }
  [[nodiscard]] NodeTag get_own_tag() const { return make_node_tag(get_own_certificate().member.public_key); }
  // Each returns null if there is none.
  [[nodiscard]] Link* find_link(LinkId id) const;
  [[nodiscard]] std::shared_ptr<const Certificate> find_certificate(PeerId peer) const;
  // Returns `duration` times a random factor between 0.5 and 1.5.
  [[nodiscard]] Duration draw_interval(Duration duration) const;

  // Fills in the fields that describe the sender.
  [[nodiscard]] Bytes encode_frame(DiscoveryFrame frame) const;
  void send_frame(const RemoteAddress& address, ByteView frame) const;

  // A task runs outside the handling of any frame, also if its shard is this one. An overloaded shard may drop it.
  void post_to_primary(std::function<void(Discovery&)> task);
  // The task does not run if `peer` has been removed by then.
  void post_to_owner(PeerId peer, std::function<void(Discovery&, Peer&)> task);

  NodeContext& node;
  const PeerList& peers;
  const LinkList& links;
  const NeighborTable& neighbors;
  const PeerRegistry& registry;

 private:
  void post_task(std::size_t shard, std::function<void(Discovery&)> task);
  void run_tasks();

  Discovery& discovery_;
  std::vector<std::function<void(Discovery&)>> tasks_;
  Timer timer_;
};

}  // namespace kestrel
