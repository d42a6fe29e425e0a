// The local address on which each remote endpoint last reached this host. A NAT drops replies from any other address.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <utility>

#include "base/address.hpp"

namespace kestrel {

// Entries come from unauthenticated datagrams, so their number is limited: the endpoints that have been silent for a
// whole generation are removed.
class ReplyAddressTable {
 public:
  static constexpr std::size_t kGenerationSize = 4096;

  // Returns false if the current generation already had this entry.
  bool set_address(const Endpoint& remote, const IpAddress& local) {
    const auto [entry, is_new] = current_.try_emplace(remote, local);
    if (!is_new) return std::exchange(entry->second, local) != local;
    if (current_.size() >= kGenerationSize) previous_ = std::exchange(current_, {});
    return true;
  }

  [[nodiscard]] std::optional<IpAddress> find_address(const Endpoint& remote) const {
    for (const auto* generation : {&current_, &previous_}) {
      if (const auto entry = generation->find(remote); entry != generation->end()) return entry->second;
    }
    return std::nullopt;
  }

 private:
  absl::flat_hash_map<Endpoint, IpAddress> current_;
  absl::flat_hash_map<Endpoint, IpAddress> previous_;
};

}  // namespace kestrel
