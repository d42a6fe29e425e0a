// Why a node needs a path to a peer, and how often it therefore seeks one. See journal/peer-demand.md.
#pragma once

#include <algorithm>

#include "base/time.hpp"

namespace kestrel {

// In ascending order of urgency. Look-ups, route searches, retries and the status follow it.
enum class Demand : std::uint8_t {
  kNone,      // The peer is idle.
  kContact,   // It is monitored or had traffic recently, so the status reports on it.
  kHeldData,  // Delivered data, a kept file or a closed inbox waits for its answer.
  kBacklog,   // Undelivered data waits.
  kTraffic,   // Packets or a request wait.
};

// True if stored data may expire while the peer, unreachable for `absence`, is not found. A delivered message that the
// peer has lost is sent again only within its lifetime, which began before the absence.
constexpr bool may_expire(Demand demand, Duration absence, Duration message_lifetime) {
  return demand == Demand::kBacklog || (demand == Demand::kHeldData && absence < message_lifetime);
}

// Returns the longest interval between two look-ups, or two rounds of the route search, for data that may expire.
constexpr Duration get_expiring_query_interval(Duration message_lifetime) {
  return std::clamp<Duration>(message_lifetime / 16, 2s, 15s);
}

}  // namespace kestrel
