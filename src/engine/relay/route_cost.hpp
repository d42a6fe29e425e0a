// What the frames of a path cost its relays.
#pragma once

#include "engine/relay/relay_link.hpp"

namespace kestrel {

inline constexpr std::size_t kMaxFreeRelayCount = 2;
// A burst of other traffic, such as a keyframe, delays each hop by about this much without warning.
inline constexpr Duration kHopQueueAllowance = 15ms;

inline std::span<const Hop> list_relays(const PeerPath& path) {
  if (!path.link.is_relayed()) return {};
  const HopList& hops = static_cast<const RelayLink&>(path.link).get_hops();
  return std::span(hops).first(hops.size() - 1);
}

inline int count_hops(const PeerPath& path) { return static_cast<int>(list_relays(path).size()) + 1; }

// Each copy takes airtime on every hop, and no acknowledgement returns in time to cancel it.
inline bool is_costly_route(const PeerPath& path) {
  return list_relays(path).size() > kMaxFreeRelayCount ||
         (path.link.is_relayed() && path.get_budget().get_load().has_many_nodes());
}

// Returns the number of hops of a costly route, and 0 for any other path.
inline int count_costly_hops(const PeerPath& path) { return is_costly_route(path) ? count_hops(path) : 0; }

// True if the two routes have the same bottlenecks, so that a frame on either delays both.
inline bool shares_capacity(const PeerPath& first, const PeerPath& second) {
  if (!first.link.is_relayed() || !second.link.is_relayed() ||
      &first.link.get_first_hop_link() != &second.link.get_first_hop_link()) {
    return false;
  }
  const auto& first_route = static_cast<const RelayLink&>(first.link);
  const auto& second_route = static_cast<const RelayLink&>(second.link);
  return first_route.is_within_mesh() ? second_route.is_within_mesh()
                                      : first_route.get_hops().back() == second_route.get_hops().back() &&
                                            first_route.get_last_relay() == second_route.get_last_relay();
}

}  // namespace kestrel
