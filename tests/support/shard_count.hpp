// CTest runs some tests a second time with KESTREL_TEST_SHARD_COUNT set, which shards each of their nodes.
#pragma once

#include <cstdlib>
#include <string>

namespace kestrel {

inline std::size_t get_test_shard_count() {
  const char* text = std::getenv("KESTREL_TEST_SHARD_COUNT");
  return text != nullptr ? std::stoul(text) : 1;
}

}  // namespace kestrel
