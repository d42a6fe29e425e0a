// The highest base delay of an inbound path that is shown to include no queue of the sender's.
//
// A queue of the sender's drains while the sender is silent, and one that its load sustains grows by what it adds. The
// link's own delay does neither, whatever the link's rate is. So the value rises only by a delay probe: frames between
// which the sender changed its load, and whose delays agree. See journal/bugs/own-queue-taken-for-delay.md.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "base/drifting_minimum.hpp"

namespace kestrel {

// Returns how long a probe's silence lasts, or how much of the sender's load its padding equals. The margin is the
// transmission time of its own three small frames at 50 kbit/s.
constexpr Duration get_probe_duration(Duration tolerance) { return 2 * tolerance + 30ms; }

class VerifiedDelay {
 public:
  // Call before add_sample for a frame of a probe. The frames of one probe may arrive in any order.
  void add_probe_frame(std::uint64_t probe_id, bool is_end, Duration tolerance, Duration raw_delay, TimePoint now) {
    if (probe_id < probe_.id) return;
    if (probe_id > probe_.id) probe_ = {.id = probe_id};
    std::optional<Duration>& delay = is_end ? probe_.end_delay : probe_.start_delay;
    delay = std::min(delay.value_or(raw_delay), raw_delay);
    if (!is_end) probe_.send_time = now - raw_delay;
    if (candidate_ || !probe_.start_delay || !probe_.end_delay ||
        std::chrono::abs(*probe_.end_delay - *probe_.start_delay) > tolerance) {
      return;
    }
    const Duration lowest_delay = std::min(*probe_.start_delay, *probe_.end_delay);
    candidate_ = {lowest_delay, tolerance, probe_.send_time + get_probe_duration(tolerance)};
  }

  // Call for each frame. Returns true if it completes a probe that passes.
  bool add_sample(Duration raw_delay, TimePoint now) {
    if (candidate_ && raw_delay < candidate_->delay - candidate_->tolerance) candidate_.reset();
    const bool is_due = candidate_ && now - raw_delay >= candidate_->end_time - kTimestampError;
    const bool has_passed = is_due && raw_delay <= candidate_->delay + candidate_->tolerance;
    if (has_passed) base_.reset_value(std::max(get_base(now), candidate_->delay), now);
    if (is_due) candidate_.reset();
    base_.add_sample(raw_delay, now);
    return has_passed;
  }

  // Requires a sample.
  [[nodiscard]] Duration get_base(TimePoint now) const { return base_.get_value(now); }

 private:
  static constexpr Duration kTimestampError = 1ms;

  // Times are on the sender's clock.
  struct Probe {
    std::uint64_t id = 0;
    TimePoint send_time;
    std::optional<Duration> start_delay;
    std::optional<Duration> end_delay;
  };

  // Padding shows only that a queue of the sender's would be draining. So the delay must not fall until a frame
  // that is sent at `end_time` agrees with it too.
  struct Candidate {
    Duration delay{};
    Duration tolerance{};
    TimePoint end_time;
  };

  DriftingMinimum base_{kTypicalClockDrift};
  Probe probe_;
  std::optional<Candidate> candidate_;
};

}  // namespace kestrel
