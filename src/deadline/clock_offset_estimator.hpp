// Bounds the offset between the two clocks of a connection, from the fact that no frame arrives before it was sent.
//
// A raw delay is the receive time on the receiver's clock less the send time on the sender's: the true delay plus the
// offset. The offset has opposite signs in the two directions.
#pragma once

#include <optional>

#include "base/drifting_minimum.hpp"

namespace kestrel {

// For one direction, the offset in its raw delays lies in [-opposite_delay, delay].
struct OffsetBounds {
  Duration delay{};           // The lowest raw delay in this direction, or the wall clocks' bound.
  Duration opposite_delay{};  // The same for the other direction.

  [[nodiscard]] Duration get_round_trip() const { return delay + opposite_delay; }
};

class ClockOffsetEstimator {
 public:
  // `time` is the local receive time of an inbound frame, and the local send time of an outbound one.
  void add_inbound_sample(Duration raw_delay, TimePoint time) { inbound_.add_sample(raw_delay, time); }
  void add_outbound_sample(Duration raw_delay, TimePoint time) { outbound_.add_sample(raw_delay, time); }

  // Each returns true if the sample would make the round trip negative. One of the clocks has then stopped or jumped.
  [[nodiscard]] bool contradicts_inbound_sample(Duration raw_delay, TimePoint time) const {
    return outbound_.has_value() && raw_delay + outbound_.get_value(time) < -kMaxSampleError;
  }
  [[nodiscard]] bool contradicts_outbound_sample(Duration raw_delay, TimePoint time) const {
    return inbound_.has_value() && raw_delay + inbound_.get_value(time) < -kMaxSampleError;
  }

  // Synchronized wall clocks say that the offset in inbound raw delays is within `error` of `offset`.
  void set_wall_clock_offset(Duration offset, Duration error, TimePoint now) {
    wall_inbound_.reset_value(error + offset, now);
    wall_outbound_.reset_value(error - offset, now);
  }
  void clear_wall_clock_offset() { wall_inbound_ = wall_outbound_ = DriftingMinimum(kMaxClockDrift); }

  [[nodiscard]] bool has_wall_clock_offset() const { return wall_inbound_.has_value(); }
  // True if, by the wall clocks, a frame arrived before it was sent. They are then ignored.
  [[nodiscard]] bool is_wall_clock_contradicted(TimePoint now) const {
    return has_wall_clock_offset() && has_samples() &&
           (inbound_.get_value(now) + wall_outbound_.get_value(now) < 0us ||
            outbound_.get_value(now) + wall_inbound_.get_value(now) < 0us);
  }

  // Each returns nothing until both directions have a sample.
  [[nodiscard]] std::optional<OffsetBounds> get_inbound_bounds(TimePoint now) const {
    if (!has_samples()) return std::nullopt;
    const OffsetBounds causal{inbound_.get_value(now), outbound_.get_value(now)};
    if (!has_wall_clock_offset() || is_wall_clock_contradicted(now)) return causal;
    return OffsetBounds{std::min(causal.delay, wall_inbound_.get_value(now)),
                        std::min(causal.opposite_delay, wall_outbound_.get_value(now))};
  }
  [[nodiscard]] std::optional<OffsetBounds> get_outbound_bounds(TimePoint now) const {
    const std::optional<OffsetBounds> inbound = get_inbound_bounds(now);
    if (!inbound) return std::nullopt;
    return OffsetBounds{inbound->opposite_delay, inbound->delay};
  }

 private:
  // Several times the rounding of the timestamps and of an acknowledgement's delay.
  static constexpr Duration kMaxSampleError = 10ms;

  [[nodiscard]] bool has_samples() const { return inbound_.has_value() && outbound_.has_value(); }

  DriftingMinimum inbound_{kMaxClockDrift};
  DriftingMinimum outbound_{kMaxClockDrift};
  // By the wall clocks, the highest possible raw delay of a frame that takes no time.
  DriftingMinimum wall_inbound_{kMaxClockDrift};
  DriftingMinimum wall_outbound_{kMaxClockDrift};
};

}  // namespace kestrel
