// The sums that a relayed frame collects on its hops.
#pragma once

#include "base/time.hpp"

namespace kestrel {

// Exceeds every deadline.
inline constexpr Duration kUnknownDelayError = 1min;

struct RouteDelay {
  RouteDelay& operator+=(const RouteDelay& hop) {
    excess_delay += hop.excess_delay;
    idle_delay += hop.idle_delay;
    max_error += hop.max_error;
    has_met_queue |= hop.has_met_queue;
    return *this;
  }
  bool operator==(const RouteDelay&) const = default;

  // By how much the frame took longer than idle_delay. Negative if it met less than the whole jitter.
  Duration excess_delay{};
  // The verified delay plus jitter, if both directions of each hop take equally long.
  Duration idle_delay{};
  // By how much idle_delay is too low if they do not.
  Duration max_error{};
  // The frame has waited on a mesh that many nodes share. See RouteLoadLimit.
  bool has_met_queue = false;
};

// What the destination concludes from them.
struct IdleRouteDelay {
  Duration raw_delay{};  // With the clock offset.
  Duration one_way_delay{};
  Duration max_error{};
  std::size_t relay_count = 0;
};

}  // namespace kestrel
