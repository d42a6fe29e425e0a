// Decides when the data plane polls its inputs again before it runs the engine's timers.
#pragma once

#include <algorithm>

#include "base/time.hpp"

namespace kestrel {

// After a stall (SIGSTOP, suspend or preemption) the acknowledgements that cancel a timer may be waiting in a socket
// that was polled before it, and the engine would take the daemon's own downtime for a link's silence. Commands leave
// from timers too, so the deferral is a single pass.
class TimeoutDeferral {
 public:
  static constexpr Duration kStallThreshold = 2ms;

  // The pass began at `poll_time` and was to block until `timeout` at the latest.
  bool should_defer(TimePoint poll_time, TimePoint timeout, TimePoint now) {
    is_deferred_ = !is_deferred_ && now - std::max(poll_time, timeout) > kStallThreshold;
    return is_deferred_;
  }

 private:
  bool is_deferred_ = false;
};

}  // namespace kestrel
