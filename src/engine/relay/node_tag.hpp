// How relay messages name a node.
#pragma once

#include "base/bytes.hpp"
#include "base/identifiers.hpp"

namespace kestrel {

inline NodeTag make_node_tag(const Key& public_key) {
  return static_cast<NodeTag>(ByteReader(public_key).read_integer(sizeof(NodeTag)));
}

}  // namespace kestrel
