// One node's paths to the roots, from its neighbors' beacons. It does no I/O and reads no clock.
//
// A beacon lists whole paths, and a node ignores a path that passes through itself, so no path has a loop.
#pragma once

#include <map>
#include <optional>

#include "base/time.hpp"
#include "routing/source_route.hpp"

namespace kestrel::routing {

using GroupFilter = std::uint64_t;  // A Bloom filter of groups.

struct RootPath {
  NodePath nodes;  // From the node to the root. Empty if there is none.
  Duration cost{};

  bool operator==(const RootPath&) const = default;
};

struct RootEntry {
  NodeId root = 0;
  bool is_post = false;
  std::uint32_t root_sequence = 0;  // The root raises it with each beacon.
  RootPath primary;
  RootPath standby;  // It shares as few relays with `primary` as possible.
};

struct Beacon {
  NodeId sender = 0;
  Duration interval{};
  bool has_children = false;
  GroupFilter subtree_groups = 0;
  std::vector<RootEntry> entries;

  [[nodiscard]] std::size_t get_wire_size() const;
};

struct TreeOptions {
  bool is_post = false;
  GroupFilter groups = 0;
  // A neighbor that already has children is preferred by this cost, which keeps the forwarders few.
  Duration forwarder_bonus{};
  // Each mesh elects a root of its own beside the posts, for the routes and groups that stay on it.
  bool elects_mesh_root = false;
};

class TreeRouter {
 public:
  TreeRouter(NodeId id, const TreeOptions& options, TimePoint now) : id_(id), options_(options), start_time_(now) {}

  // `is_shared` is false for a beacon that came by unicast, as from a post over LTE.
  void handle_beacon(const Beacon& beacon, Duration hop_cost, bool is_shared, TimePoint now);
  // The hop to `neighbor` has stopped acknowledging.
  void remove_neighbor(NodeId neighbor);
  // Selects the paths. Returns true if the neighbors need a beacon soon.
  bool update_paths(TimePoint now);
  Beacon make_beacon();

  [[nodiscard]] Duration get_beacon_interval() const;
  [[nodiscard]] const std::vector<RootEntry>& get_entries() const { return entries_; }
  [[nodiscard]] bool has_shared_neighbor(NodeId node) const;
  // Whether `node` has this node as its parent, or with `counts_standby` as its standby, and members of `group` behind
  // it.
  [[nodiscard]] bool has_child(NodeId node, GroupFilter group, bool counts_standby) const;
  // Whether this node repeats a group's packet down the tree, on the shared medium.
  [[nodiscard]] bool forwards_group(GroupFilter group, bool counts_standby) const {
    return (child_groups_[counts_standby ? 1 : 0] & group) == group;
  }
  [[nodiscard]] bool has_parent(NodeId node, bool counts_standby) const;
  [[nodiscard]] std::size_t get_state_size() const;

 private:
  struct Neighbor {
    Beacon beacon;
    Duration hop_cost{};
    bool is_shared = false;
    TimePoint expiry_time;
  };
  struct RootState {
    bool is_post = false;
    std::uint32_t sequence = 0;
    TimePoint progress_time;
  };

  [[nodiscard]] bool is_consistent(const NodePath& path) const;
  [[nodiscard]] std::optional<RootEntry> select_paths(NodeId root, const RootState& state) const;

  NodeId id_;
  TreeOptions options_;
  TimePoint start_time_;
  std::uint32_t sequence_ = 0;
  std::map<NodeId, Neighbor> neighbors_;
  std::map<NodeId, RootState> roots_;
  std::vector<RootEntry> entries_;
  std::array<GroupFilter, 2> child_groups_{};  // Of the children on the shared medium: without and with standbys.
  GroupFilter subtree_groups_ = 0;
};

}  // namespace kestrel::routing
