// The peers that a direct path reaches, and the hops toward them. Each shard tells the others of its own.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <absl/container/btree_set.h>

#include "engine/node/peer.hpp"
#include "engine/relay/relay_message.hpp"

namespace kestrel {

// Returns the delay that a direct path is worth, with its loss, its price and a radio's low rate.
Duration get_hop_cost(const PeerPath& path);

using LinkList = std::vector<std::unique_ptr<Link>>;

// A direct path to a peer of any shard.
struct HopState {
  std::uint8_t path_id = 0;
  LinkId link{};
  bool is_alive = false;
  std::size_t max_message_size = 0;
  Duration cost{};
  TimePoint answer_time;  // Of the last acknowledgement.
  bool is_on_link = false;
  bool is_metered = false;
  bool is_spent = false;
};

class NeighborTable {
 public:
  NeighborTable(NodeContext& node, const PeerList& peers, const LinkList& links)
      : node_(node), peers_(peers), links_(links) {}

  // Call after peers were added or removed.
  void update_peers();
  // Call when the paths of `peer` may have changed state.
  void update_peer(const Peer& peer);

  // Each returns null if this shard has none. A relayed path is never a hop, so routes cannot nest or loop.
  [[nodiscard]] Peer* find_peer(NodeTag tag) const;
  [[nodiscard]] const PeerPath* find_path(const Hop& hop) const;
  // These also find the hops of other shards.
  [[nodiscard]] std::optional<HopState> find_hop(const Hop& hop) const;
  [[nodiscard]] Link* find_link(const Hop& hop) const;

  // Returns the one or two cheapest live hops to `peer` that `query` allows.
  [[nodiscard]] HopList list_hops(PeerId peer, const RelayMessage& query) const;
  // Returns up to `count` neighbors that follow `cursor` in a cycle, and advances `cursor`.
  [[nodiscard]] std::vector<PeerId> list_neighbors(PeerId& cursor, std::size_t count) const;

  // Returns up to `count` hops that bring `query` nearer to its target along the group trees, if that is a post.
  // Connects to such a neighbor if none has a fast path yet.
  [[nodiscard]] HopList list_upstream_hops(const RelayMessage& query, std::size_t count) const;
  void request_contact(PeerId peer) const;

  // `hops` is a result of list_hops.
  [[nodiscard]] bool has_fast_hop(const HopList& hops) const {
    return !hops.empty() && find_hop(hops.front())->cost < kSlowPathDelay;
  }
  // Of the neighbors with a fast hop that `query` allows.
  [[nodiscard]] NeighborFilter make_neighbor_filter(const RelayMessage& query) const;

  // Adds a hop to `properties`. Requires that find_link finds it.
  void add_properties(const Hop& hop, RouteProperties& properties) const;
  // Does nothing if there is no such hop.
  void send_message(const Hop& hop, const RelayMessage& message, FrameUrgency urgency) const;

 private:
  using HopStates = absl::InlinedVector<HopState, 4>;

  [[nodiscard]] HopStates list_hop_states(PeerId peer) const;
  void set_shared_hops(PeerId peer, const HopStates& hops);
  void offer_message(const Hop& hop, Bytes message, FrameUrgency urgency) const;
  void set_neighbor(PeerId peer, bool is_neighbor);

  NodeContext& node_;
  const PeerList& peers_;
  const LinkList& links_;
  absl::flat_hash_map<PeerId, HopStates> shared_hops_;  // As their owner last sent them to the other shards.
  std::vector<bool> is_neighbor_;                       // By identifier.
  absl::btree_set<PeerId> neighbors_;
};

}  // namespace kestrel
