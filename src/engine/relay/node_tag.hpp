// How relay messages name a node.
#pragma once

#include "base/bytes.hpp"

namespace kestrel {

// The first four bytes of a node's public key.
enum class NodeTag : std::uint32_t {};

inline NodeTag make_node_tag(const Key& public_key) {
  return static_cast<NodeTag>(ByteReader(public_key).read_integer(sizeof(NodeTag)));
}

}  // namespace kestrel
