#include "engine/relay/neighbor_filter.hpp"

#include <algorithm>

namespace kestrel {

NeighborFilter::NeighborFilter(std::span<const NodeTag> nodes, std::uint16_t salt)
    : bytes_(std::min(nodes.size() + sizeof(NodeTag), kMaxNodeCount)) {
  for (const NodeTag node : nodes) {
    for (const std::size_t index : get_bit_indexes(node, salt)) bytes_[index / 8] |= 1 << index % 8;
  }
}

std::array<std::size_t, 3> NeighborFilter::get_bit_indexes(NodeTag node, std::uint16_t salt) const {
  const std::uint64_t hash = (std::uint64_t{static_cast<std::uint32_t>(node)} * (2 * salt + 1)) * 0x9e3779b97f4a7c15;
  const auto get_index = [&](int shift) { return (hash >> shift & UINT16_MAX) % (8 * bytes_.size()); };
  return {get_index(16), get_index(32), get_index(48)};
}

bool NeighborFilter::has_node(NodeTag node, std::uint16_t salt) const {
  return !bytes_.empty() && std::ranges::all_of(get_bit_indexes(node, salt), [&](std::size_t index) {
    return (bytes_[index / 8] >> index % 8 & 1) != 0;
  });
}

}  // namespace kestrel
