// A large node divides its peers among several engines, each on its own thread. See journal/shards.md.
#pragma once

#include "base/identifiers.hpp"

namespace kestrel {

// It reads the TUN device and the serial ports, and has the peers that must share an engine.
inline constexpr std::size_t kPrimaryShard = 0;

// A peer identifier or a session index belongs to the shard that equals it modulo `count`.
struct ShardId {
  static constexpr std::size_t kMaxCount = 32;

  std::size_t index = kPrimaryShard;
  std::size_t count = 1;

  [[nodiscard]] std::size_t get_owner(PeerId peer) const { return to_index(peer) % count; }
  [[nodiscard]] bool owns_peer(PeerId peer) const { return count == 1 || get_owner(peer) == index; }
};

}  // namespace kestrel
