// The jitter that remains while a starved sender has withdrawn its elastic traffic. See journal/assured-rate.md.
//
// A delay that outlasts the traffic is not its queue, so yielding to it would never end. Only as much counts as the
// steps between successive samples explain: senders that took each other's standing queue for jitter would raise it
// without limit.
#pragma once

#include "base/time.hpp"

namespace kestrel {

class ResidualJitter {
 public:
  // `queue_delay` is net of the jitter that the path has measured.
  void add_sample(Duration queue_delay, bool is_withdrawn, TimePoint now);

  // Returns the delay that is no queue. It expires, since the sender's own queue could hide a fall of the jitter.
  [[nodiscard]] Duration get_value() const { return is_expired_ ? 0us : value_; }
  // Returns the same without the expiry. Rates that are measured without it would be far too high.
  [[nodiscard]] Duration get_timing_error() const { return value_; }

 private:
  struct Period {
    TimePoint start = kNever;
    Duration delay_sum{};
    Duration step_sum{};
    Duration max_delay{};
    int sample_count = 0;
    bool is_withdrawn = false;  // From its start to its end.
  };

  Period period_;
  Duration previous_delay_{};
  Duration value_{};
  TimePoint expiry_time_ = kDistantPast;
  bool is_expired_ = false;
};

}  // namespace kestrel
