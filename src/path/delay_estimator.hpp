// Splits a path's delay into its base, its jitter and its queue.
//
// A forward delay is the peer's receive time less the local send time, and a reverse delay is the local receive time
// less the peer's send time. Each contains the clock offset, which cancels in their sum. See
// journal/congestion-control.md.
#pragma once

#include <cstdint>
#include <optional>

#include "base/drifting_minimum.hpp"

namespace kestrel {

// Toward the peer, or from it.
enum class PathDirection : std::uint8_t { kForward, kReverse };

class DelayEstimator {
 public:
  // `serialization` is the part of `delay` that the frame's size explains. `is_queued` says that the frame waited
  // behind the sender's own bytes, so that it cannot show a longer route.
  void add_forward_sample(Duration delay, Duration serialization, TimePoint now, bool is_queued = false);
  void add_reverse_sample(Duration delay, TimePoint now);

  [[nodiscard]] bool has_forward_delay() const { return forward_.has_value(); }
  [[nodiscard]] bool has_reverse_delay() const { return reverse_.has_value(); }
  [[nodiscard]] int get_sample_count() const { return forward_count_; }
  // True if the newest sample changed the jitter.
  [[nodiscard]] bool is_measuring_jitter() const { return jitter_time_ == forward_time_; }
  // The first samples give the jitter only within about half, so a longer measurement may correct it that far.
  void raise_jitter(Duration jitter);
  void limit_jitter(Duration limit) { jitter_ = std::min(jitter_, to_seconds(limit)); }
  // True until the first probes have measured the jitter.
  [[nodiscard]] bool needs_samples() const;

  // True if further samples, without a pause, would measure a large jitter more precisely.
  [[nodiscard]] bool can_refine_jitter(TimePoint now) const;
  // Each requires a sample in its direction.
  [[nodiscard]] Duration get_forward_base(TimePoint now) const;
  [[nodiscard]] Duration get_reverse_base(TimePoint now) const { return reverse_.get_value(now); }

  // Returns nothing without a sample.
  [[nodiscard]] std::optional<Duration> get_base(PathDirection direction, TimePoint now) const;
  // Returns the base delay without the clock offset, assuming that `reference` takes as long in each direction.
  [[nodiscard]] std::optional<Duration> estimate_one_way_delay(const DelayEstimator& reference, PathDirection direction,
                                                               TimePoint now) const;

  [[nodiscard]] std::optional<Duration> get_min_round_trip() const { return min_round_trip_; }
  [[nodiscard]] Duration get_jitter() const { return from_seconds(jitter_); }
  [[nodiscard]] Duration get_latest_queue_delay() const { return from_seconds(latest_queue_); }
  [[nodiscard]] Duration get_average_queue_delay() const { return from_seconds(average_queue_); }

  // Grows for as long as no sample has found the queues empty.
  [[nodiscard]] Duration get_base_uncertainty(TimePoint now) const;

 private:
  struct Period {
    TimePoint start = kDistantPast;
    Duration min_forward = Duration::max();
    Duration min_serialization{};  // Of the frame with that delay.
    Duration min_reverse = Duration::max();
    double forward_excess_sum = 0;  // Over first_forward, in seconds.
    Duration first_forward{};
    int forward_count = 0;
  };

  void update_period(TimePoint now);
  void update_round_trip(TimePoint now);

  DriftingMinimum forward_{kTypicalClockDrift};
  DriftingMinimum reverse_{kTypicalClockDrift};
  Period period_;
  std::optional<Duration> min_round_trip_;  // Rises after a route change.
  int forward_count_ = 0;
  bool was_at_base_ = false;  // In the previous period.
  TimePoint forward_time_ = kDistantPast;
  TimePoint jitter_time_ = kDistantPast;
  TimePoint reverse_time_ = kDistantPast;
  Duration first_forward_{};
  double initial_excess_sum_ = 0;
  double raised_jitter_limit_ = 0;
  double jitter_ = 0;
  double latest_queue_ = 0;
  double average_queue_ = 0;
};

}  // namespace kestrel
