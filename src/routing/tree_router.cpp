#include "routing/tree_router.hpp"

#include <utility>

namespace kestrel::routing {
namespace {

constexpr Duration kMinBeaconInterval = 1s;
constexpr Duration kIntervalPerNeighbor = 50ms;
constexpr int kMissedBeaconLimit = 6;
constexpr Duration kRootTimeout = 6s;
constexpr Duration kElectionDelay = 2s;
constexpr Duration kParentBonus = 4ms;

bool has_next_hop(const std::vector<RootEntry>& entries, NodeId node, bool counts_standby) {
  const auto leads_to_node = [&](const RootPath& path) { return path.nodes.size() > 1 && path.nodes[1] == node; };
  return std::ranges::any_of(entries, [&](const RootEntry& entry) {
    return leads_to_node(entry.primary) || (counts_standby && leads_to_node(entry.standby));
  });
}

std::size_t count_common_relays(const NodePath& first, const NodePath& second) {
  return std::count_if(first.begin() + 1, first.end() - 1, [&](NodeId node) { return has_node(second, node); });
}

}  // namespace

// The IP, UDP and frame headers with a tag, the fixed fields, and for each root its sequence, time bound and paths.
std::size_t Beacon::get_wire_size() const {
  std::size_t size = 28 + 31 + 14;
  for (const RootEntry& entry : entries) {
    size += 14;
    for (const RootPath* path : {&entry.primary, &entry.standby}) {
      size += 3 + sizeof(NodeId) * (std::max<std::size_t>(path->nodes.size(), 2) - 2);
    }
  }
  return size;
}

void TreeRouter::handle_beacon(const Beacon& beacon, Duration hop_cost, bool is_shared, TimePoint now) {
  neighbors_[beacon.sender] = {beacon, hop_cost, is_shared, now + kMissedBeaconLimit * beacon.interval};
  for (const RootEntry& entry : beacon.entries) {
    RootState& state = roots_[entry.root];
    if (entry.root_sequence > state.sequence) state = {entry.is_post, entry.root_sequence, now};
  }
}

void TreeRouter::remove_neighbor(NodeId neighbor) { neighbors_.erase(neighbor); }

// A path through a neighbor that itself names no path to the root is stale.
bool TreeRouter::is_consistent(const NodePath& path) const {
  return std::none_of(path.begin() + 1, path.end(), [&](NodeId node) {
    const auto neighbor = neighbors_.find(node);
    return neighbor != neighbors_.end() &&
           std::ranges::count(neighbor->second.beacon.entries, path.back(), &RootEntry::root) == 0;
  });
}

std::optional<RootEntry> TreeRouter::select_paths(NodeId root, const RootState& state) const {
  const auto previous = std::ranges::find(entries_, root, &RootEntry::root);
  const auto select_path = [&](const RootPath* primary) {
    const RootPath none;
    const RootPath& current = previous == entries_.end() ? none : primary ? previous->standby : previous->primary;
    std::optional<std::pair<std::size_t, Duration>> best_rank;
    RootPath best;
    for (const auto& [id, neighbor] : neighbors_) {
      const auto entry = std::ranges::find(neighbor.beacon.entries, root, &RootEntry::root);
      if (entry == neighbor.beacon.entries.end() || (primary && primary->nodes[1] == id)) continue;
      for (const RootPath* path : {&entry->primary, &entry->standby}) {
        if (path->nodes.empty() || path->nodes.size() > kMaxRootHopCount || has_node(path->nodes, id_)) continue;
        const Duration cost = path->cost + neighbor.hop_cost;
        const bool is_current = current.nodes.size() > 1 && current.nodes[1] == id;
        const std::pair rank(
            primary ? count_common_relays(primary->nodes, path->nodes) : 0,
            cost - (is_current ? kParentBonus : 0us) - (neighbor.beacon.has_children ? options_.forwarder_bonus : 0us));
        if ((best_rank && rank >= *best_rank) || !is_consistent(path->nodes)) continue;
        best_rank = rank;
        best = {path->nodes, cost};
      }
    }
    if (best_rank) best.nodes.insert(best.nodes.begin(), id_);
    return best;
  };
  RootEntry entry{root, state.is_post, state.sequence, select_path(nullptr)};
  if (entry.primary.nodes.empty()) return std::nullopt;
  entry.standby = select_path(&entry.primary);
  return entry;
}

// The roots are all posts, or if there is none the node with the lowest identifier.
bool TreeRouter::update_paths(TimePoint now) {
  std::erase_if(neighbors_, [&](const auto& neighbor) { return neighbor.second.expiry_time < now; });
  std::vector<RootEntry> entries;
  const auto needs_elected_root = [&] {
    return entries.empty() || (options_.elects_mesh_root && entries.back().is_post);
  };
  for (const bool is_post : {true, false}) {
    for (const auto& [root, state] : roots_) {
      if (options_.is_post || root == id_ || state.is_post != is_post || now - state.progress_time > kRootTimeout)
        continue;
      if (!is_post && (!needs_elected_root() || root > id_)) break;
      if (std::optional<RootEntry> entry = select_paths(root, state)) entries.push_back(std::move(*entry));
    }
  }
  if (needs_elected_root() && (options_.is_post || now - start_time_ > kElectionDelay)) {
    entries.push_back({id_, options_.is_post, sequence_, {{id_}}});
  }
  const bool had_children = child_groups_[1] != 0;
  const GroupFilter previous_groups = std::exchange(subtree_groups_, options_.groups);
  child_groups_ = {};
  for (const auto& [id, neighbor] : neighbors_) {
    for (const bool counts_standby : {false, true}) {
      if (!has_next_hop(neighbor.beacon.entries, id_, counts_standby)) continue;
      if (neighbor.is_shared) child_groups_[counts_standby ? 1 : 0] |= neighbor.beacon.subtree_groups;
      if (!counts_standby) subtree_groups_ |= neighbor.beacon.subtree_groups;
    }
  }
  // A leaf announces only a new root or parent.
  const bool is_unchanged = std::ranges::equal(entries, entries_, [&](const RootEntry& first, const RootEntry& second) {
    if (had_children) return first.primary.nodes == second.primary.nodes && first.standby.nodes == second.standby.nodes;
    return first.root == second.root && (first.root == id_ || first.primary.nodes[1] == second.primary.nodes[1]);
  });
  entries_ = std::move(entries);
  return !is_unchanged || (subtree_groups_ & ~previous_groups) != 0;
}

Beacon TreeRouter::make_beacon() {
  ++sequence_;
  for (RootEntry& entry : entries_) entry.root_sequence = entry.root == id_ ? sequence_ : roots_[entry.root].sequence;
  return {id_, get_beacon_interval(), child_groups_[1] != 0, subtree_groups_, entries_};
}

Duration TreeRouter::get_beacon_interval() const {
  const auto count = std::ranges::count_if(neighbors_, [](const auto& neighbor) { return neighbor.second.is_shared; });
  const bool is_root = !entries_.empty() && entries_.back().root == id_;
  return is_root ? kMinBeaconInterval : std::max(kMinBeaconInterval, count * kIntervalPerNeighbor);
}

bool TreeRouter::has_shared_neighbor(NodeId node) const {
  const auto neighbor = neighbors_.find(node);
  return neighbor != neighbors_.end() && neighbor->second.is_shared;
}

bool TreeRouter::has_child(NodeId node, GroupFilter group, bool counts_standby) const {
  const auto neighbor = neighbors_.find(node);
  return neighbor != neighbors_.end() && (neighbor->second.beacon.subtree_groups & group) == group &&
         has_next_hop(neighbor->second.beacon.entries, id_, counts_standby);
}

bool TreeRouter::has_parent(NodeId node, bool counts_standby) const {
  return has_next_hop(entries_, node, counts_standby);
}

std::size_t TreeRouter::get_state_size() const {
  std::size_t size = sizeof(*this) + roots_.size() * sizeof(RootState);
  for (const auto& [id, neighbor] : neighbors_) {
    size += sizeof(neighbor);
    for (const RootEntry& entry : neighbor.beacon.entries) {
      size += sizeof(entry) + sizeof(NodeId) * (entry.primary.nodes.size() + entry.standby.nodes.size());
    }
  }
  return size;
}

}  // namespace kestrel::routing
