// Routes that list every node, and how two paths to one root give a route between their ends.
#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <vector>

namespace kestrel::routing {

inline constexpr std::size_t kMaxRootHopCount = 8;

using NodeId = std::uint32_t;
using NodePath = std::vector<NodeId>;  // With both ends.

inline bool has_node(const NodePath& path, NodeId node) { return std::ranges::find(path, node) != path.end(); }

// Both paths end at the same root. The route turns at their first common node.
NodePath join_paths(const NodePath& source_path, const NodePath& destination_path);

// What the node at `index` does with the first frame of a route: it skips to the last node that is its neighbor.
void shorten_route(NodePath& route, std::size_t index, const std::function<bool(NodeId)>& is_neighbor);

}  // namespace kestrel::routing
