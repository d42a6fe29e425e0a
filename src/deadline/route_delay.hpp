// The sums that a relayed frame collects on its hops.
#pragma once

#include "base/time.hpp"

namespace kestrel {

struct RouteDelay {
  RouteDelay& operator+=(const RouteDelay& hop) {
    excess_delay += hop.excess_delay;
    idle_delay += hop.idle_delay;
    return *this;
  }
  bool operator==(const RouteDelay&) const = default;

  // By how much the frame took longer than idle_delay. Negative if it met less than the whole jitter.
  Duration excess_delay{};
  // The verified delay plus jitter, if both directions of each hop take equally long.
  Duration idle_delay{};
};

// What the destination concludes from them.
struct IdleRouteDelay {
  Duration raw_delay{};  // With the clock offset.
  Duration one_way_delay{};
};

}  // namespace kestrel
