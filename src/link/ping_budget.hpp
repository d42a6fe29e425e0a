// Limits the pings that a node sends on a medium with turns, for all of its paths and routes together.
//
// A ping and its answer take a turn on every hop, so a route may ping less often than a direct path. While the paths
// together want more than the link's rate, each one that pings at its limit gets an equal share.
// See journal/airtime.md.
#pragma once

#include <algorithm>

#include "base/averages.hpp"

namespace kestrel {

class PingBudget {
 public:
  // Returns the shortest time between two pings of a path with `hop_count` hops.
  [[nodiscard]] Duration get_interval(int hop_count, TimePoint now) const {
    const Duration share = from_seconds(used_seconds_.get_rate(now) / kMaxRate);
    return hop_count * std::clamp(share, kMinHopInterval, kMaxHopInterval);
  }
  void add_ping(int hop_count, TimePoint now) {
    used_seconds_.add_value(to_seconds(get_interval(hop_count, now)), now);
  }

 private:
  // In hops a second. With their answers, these take about 1% of a Wi-Fi channel.
  static constexpr double kMaxRate = 20;
  static constexpr Duration kMinHopInterval = 250ms;
  static constexpr Duration kMaxHopInterval = 2s;

  DecayingSum used_seconds_{1s};  // Its rate is the number of paths that ping at their limit.
};

}  // namespace kestrel
