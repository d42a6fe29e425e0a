// What the frames of a path cost its relays.
#pragma once

#include "engine/relay/relay_link.hpp"

namespace kestrel {

inline constexpr std::size_t kMaxFreeRelayCount = 2;

inline std::span<const Hop> list_relays(const PeerPath& path) {
  if (!path.link.is_relayed()) return {};
  const HopList& hops = static_cast<const RelayLink&>(path.link).get_hops();
  return std::span(hops).first(hops.size() - 1);
}

// Each copy takes airtime on every hop, and no acknowledgement returns in time to cancel it.
inline bool is_costly_route(const PeerPath& path) {
  return list_relays(path).size() > kMaxFreeRelayCount ||
         (path.link.is_relayed() && path.get_budget().get_load().has_many_nodes());
}

}  // namespace kestrel
