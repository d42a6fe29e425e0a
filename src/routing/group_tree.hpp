// One of the two spanning trees along which group packets travel. See journal/group-tree.md.
//
// Each mesh elects one gateway: the node with the cheapest session toward the best root, or the root itself. Every
// other node picks a parent among its neighbors, and prefers one that already forwards.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <span>

#include "routing/mesh_neighbors.hpp"

namespace kestrel {

// A session with a direct path, as an edge of the trees.
struct SessionEdge {
  struct TreeState {
    Uplink uplink;  // The peer's. It may be outdated unless `is_confirmed`.
    bool is_child = false;
    GroupFilter groups;         // Of a child.
    bool is_attached = false;   // This node asks the peer to be its parent.
    bool is_confirmed = false;  // The peer has answered that request, and reports each change.
  };

  [[nodiscard]] bool is_attached() const { return trees[0].is_attached || trees[1].is_attached; }
  [[nodiscard]] bool is_child() const { return trees[0].is_child || trees[1].is_child; }

  NodeTag tag{};
  bool is_usable = false;   // A path is alive, and the peer may be part of the trees.
  bool is_suspect = false;  // Its paths have just failed.
  bool relays_traffic = false;
  Duration cost{};
  Duration max_cost{};                // If only its slowest path works.
  bool avoids_second_parent = false;  // A copy costs money, or the airtime of all nodes.
  std::array<TreeState, kTreeCount> trees;
};

// What both trees read.
struct TreeInputs {
  NodeTag tag{};
  InstanceId instance = 0;
  RootRank rank{};
  GroupFilter groups;       // Of this node.
  double random_share = 0;  // In [0, 1).
  std::vector<MeshNeighbors*> meshes;
  std::vector<SessionEdge*> edges;
};

class GroupTree {
 public:
  // `is_post` returns true for the nodes that are known to be posts. As roots, they outrank those that only claim it.
  GroupTree(std::size_t index, std::function<bool(NodeTag)> is_post) : index_(index), is_post_(std::move(is_post)) {}

  [[nodiscard]] const TreePosition& get_position() const { return position_; }
  [[nodiscard]] bool has_children() const { return has_children_; }
  // Returns the neighbor that is this node's parent on `mesh`, or null.
  [[nodiscard]] MeshNeighbor* find_parent(const MeshNeighbors& mesh) const {
    return &mesh == parent_mesh_ ? mesh.find_neighbor(position_.parent) : nullptr;
  }
  // Returns true if `first` leads to a better root than `second`.
  [[nodiscard]] bool has_better_root(const Uplink& first, const Uplink& second) const;

  // Call for each beacon of a heard neighbor. Returns true if this node's position may have to change.
  bool handle_beacon(const MeshNeighbor& neighbor, TimePoint now);
  // Selects the parent, and sets the edges' `is_attached`. `first_tree` is null for the tree with index 0.
  void update_position(const TreeInputs& inputs, const GroupTree* first_tree, TimePoint now);

 private:
  struct Gateway {
    Uplink uplink;
    std::uint32_t sequence = 0;
    TimePoint progress_time;
  };
  struct MeshChoice {
    MeshNeighbors* mesh = nullptr;
    MeshNeighbor* neighbor = nullptr;
    const Uplink* uplink = nullptr;
    double score = 0;
  };
  struct SessionChoice {
    SessionEdge* edge = nullptr;  // Null if this node is the root.
    Uplink uplink;
    Duration score{};
  };

  [[nodiscard]] bool is_better(const Uplink& first, const Uplink& second) const;
  [[nodiscard]] bool is_better(const SessionChoice& first, const SessionChoice& second) const;
  [[nodiscard]] bool replaces_mesh_parent(const Uplink& own_uplink, const MeshChoice& mesh_choice) const;
  void withdraw_lost_gateway(const TreeInputs& inputs, TimePoint now);
  void withdraw_lost_root(const TreeInputs& inputs, TimePoint now);
  [[nodiscard]] MeshChoice select_mesh_parent(const TreeInputs& inputs, const GroupTree* first_tree,
                                              TimePoint now) const;
  [[nodiscard]] SessionChoice select_session_parent(const TreeInputs& inputs, const GroupTree* first_tree,
                                                    RootRank root_rank, bool needs_confirmation, TimePoint now) const;
  // Returns the current parent in place of a `choice` that would make a leaf forward, for a short time.
  MeshChoice defer_change(const TreeInputs& inputs, const MeshChoice& choice, TimePoint now);
  // Returns the groups of the subtree, and sets `has_children_`.
  GroupFilter collect_groups(const TreeInputs& inputs);

  std::size_t index_;
  std::function<bool(NodeTag)> is_post_;
  TreePosition position_;
  bool has_children_ = false;
  const MeshNeighbors* parent_mesh_ = nullptr;
  std::optional<NodeTag> session_parent_;
  absl::flat_hash_map<InstanceId, Gateway> gateways_;
  bool has_better_offer_ = false;      // Since the last update, a neighbor has announced a better uplink.
  TimePoint uplink_time_;              // Since then, this node has been a gateway with the same uplink.
  TimePoint candidacy_time_ = kNever;  // From then on, this node may replace the gateway of its mesh.
  NodeTag trial_peer_{};               // The last that this node has asked to be its parent.
  TimePoint trial_end_ = kDistantPast;
  TimePoint review_time_ = kDistantPast;  // Until then, a working mesh parent stays.
  TimePoint change_time_ = kNever;        // Until then, a parent with a worse gateway stays.
  NodeTag lost_root_{};
  TimePoint lost_root_end_ = kDistantPast;  // Until then, no other session leads to `lost_root_`.
  std::uint32_t own_sequence_ = 0;
  TimePoint own_sequence_time_ = kDistantPast;
};

}  // namespace kestrel
