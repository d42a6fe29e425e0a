// The local address on which each remote endpoint last reached this host. A NAT drops replies from any other address.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <utility>

#include "base/address.hpp"
#include "base/time.hpp"

namespace kestrel {

// Entries come from unauthenticated datagrams, so their number is limited: the endpoints that have been silent for a
// whole generation are removed.
class ReplyAddressTable {
 public:
  static constexpr std::size_t kGenerationSize = 4096;

  // Returns false if the current generation already had this entry.
  bool set_address(const Endpoint& remote, const IpAddress& local) {
    const auto [entry, is_new] = current_.try_emplace(remote, Entry{local});
    if (!is_new) return std::exchange(entry->second, {local}).address != local;
    if (current_.size() >= kGenerationSize) previous_ = std::exchange(current_, {});
    return true;
  }

  [[nodiscard]] std::optional<IpAddress> find_address(const Endpoint& remote) const {
    for (const auto* generation : {&current_, &previous_}) {
      if (const auto entry = generation->find(remote); entry != generation->end()) return entry->second.address;
    }
    return std::nullopt;
  }

  // Call for each datagram to `remote`. Returns true if the kernel is to choose its source. The network may no longer
  // carry an address that the host still has, so an endpoint that has stopped answering gets the two in turn.
  bool count_datagram(const Endpoint& remote, TimePoint now) {
    for (auto* generation : {&current_, &previous_}) {
      const auto position = generation->find(remote);
      if (position == generation->end()) continue;
      Entry& entry = position->second;
      if (now - entry.attempt_time >= kAttemptDuration) {
        entry.attempt_time = now;
        ++entry.attempt_count;
      }
      return entry.attempt_count > kMaxUnansweredCount && entry.attempt_count % 2 == 1;
    }
    return false;
  }

 private:
  // The datagrams within this time are one attempt, so that a burst after a silence keeps its address.
  static constexpr Duration kAttemptDuration = 250ms;
  static constexpr std::uint32_t kMaxUnansweredCount = 4;

  struct Entry {
    IpAddress address;
    std::uint32_t attempt_count = 0;  // Since the endpoint was last heard.
    TimePoint attempt_time = kDistantPast;
  };

  absl::flat_hash_map<Endpoint, Entry> current_;
  absl::flat_hash_map<Endpoint, Entry> previous_;
};

}  // namespace kestrel
