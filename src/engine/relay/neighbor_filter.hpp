// A Bloom filter of the nodes that the sender of a query reaches itself. The receiver passes the query only to others,
// so a search moves away from its origin, and ends at once where all nodes hear each other.
#pragma once

#include <span>

#include "engine/relay/node_tag.hpp"

namespace kestrel {

class NeighborFilter {
 public:
  static constexpr std::size_t kMaxNodeCount = 128;

  NeighborFilter() = default;
  explicit NeighborFilter(ByteView bytes) : bytes_(copy_bytes(bytes)) {}
  // `salt` varies the false positives, so that none hides a route twice. `nodes` has at most kMaxNodeCount elements.
  NeighborFilter(std::span<const NodeTag> nodes, std::uint16_t salt);

  [[nodiscard]] bool has_node(NodeTag node, std::uint16_t salt) const;
  [[nodiscard]] ByteView get_bytes() const { return bytes_; }

 private:
  [[nodiscard]] std::array<std::size_t, 3> get_bit_indexes(NodeTag node, std::uint16_t salt) const;

  Bytes bytes_;  // About one for each node.
};

}  // namespace kestrel
