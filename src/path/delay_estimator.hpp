// Splits a path's delay into its base, its jitter and its queue, and bounds the peer's clock.
//
// A forward delay is the peer's receive time less the local send time, and a reverse delay is the local receive time
// less the peer's send time. Each contains the clock offset, which cancels in their sum. See journal/clock-bound.md and
// journal/congestion-control.md.
#pragma once

#include <cstdint>
#include <optional>

#include "base/time.hpp"

namespace kestrel {

// Toward the peer, or from it.
enum class PathDirection : std::uint8_t { kForward, kReverse };

// The lowest recent value of a delay that contains a drifting clock offset.
class DriftingMinimum {
 public:
  explicit DriftingMinimum(double drift) : drift_(drift) {}

  [[nodiscard]] bool has_value() const { return time_ != kNever; }
  [[nodiscard]] Duration get_value(TimePoint now) const {
    return value_ + scale_duration(std::chrono::abs(now - time_), drift_);
  }

  void add_sample(Duration sample, TimePoint time) {
    if (!has_value() || sample <= get_value(time)) reset_value(sample, time);
  }

  void reset_value(Duration sample, TimePoint time) {
    value_ = sample;
    time_ = time;
  }

 private:
  double drift_;
  Duration value_{};
  TimePoint time_ = kNever;
};

class DelayEstimator {
 public:
  // `serialization` is the part of `delay` that the frame and its own burst explain. `is_drained` says that the frame
  // was sent while every node paused.
  void add_forward_sample(Duration delay, Duration serialization, bool is_drained, TimePoint send_time, TimePoint now);
  void add_reverse_sample(Duration delay, TimePoint now);

  [[nodiscard]] bool has_forward_delay() const { return forward_.has_value(); }
  [[nodiscard]] bool has_reverse_delay() const { return reverse_.has_value(); }
  [[nodiscard]] bool has_reverse_sample_since(TimePoint time) const { return reverse_time_ > time; }
  // True until the first probes have measured the jitter.
  [[nodiscard]] bool needs_samples() const;

  // Each requires a sample in its direction.
  [[nodiscard]] Duration get_forward_base(TimePoint now) const;
  [[nodiscard]] Duration get_reverse_base(TimePoint now) const { return reverse_.get_value(now); }

  // Returns nothing without a sample.
  [[nodiscard]] std::optional<Duration> get_base(PathDirection direction, TimePoint now) const;
  // Returns the base delay without the clock offset, assuming that `reference` takes as long in each direction.
  [[nodiscard]] std::optional<Duration> estimate_one_way_delay(const DelayEstimator& reference, PathDirection direction,
                                                               TimePoint now) const;

  [[nodiscard]] std::optional<Duration> get_min_round_trip() const { return min_round_trip_; }
  [[nodiscard]] std::optional<Duration> get_lowest_round_trip() const { return lowest_round_trip_; }
  // True while the minimum round trip may still include a queue: it is new or has just risen, or the path has been
  // congested ever since.
  [[nodiscard]] bool is_provisional(TimePoint now) const;
  [[nodiscard]] bool is_minimum_unconfirmed() const { return is_minimum_unconfirmed_; }
  // Call when a queue may be full, or held by traffic that no drain pauses. Its delay is then constant, like that of a
  // long route.
  void mark_saturated(TimePoint now);
  [[nodiscard]] Duration get_jitter() const { return from_seconds(jitter_); }
  [[nodiscard]] Duration get_latest_queue_delay() const { return from_seconds(latest_queue_); }
  [[nodiscard]] Duration get_average_queue_delay() const { return from_seconds(average_queue_); }

  // Returns the queue delay that has never drained since the path was created, as far as the samples show it.
  [[nodiscard]] Duration get_standing_queue() const;
  // Returns the queue on the way from the peer that a new path may have been created behind, or 0 once its lowest round
  // trip is confirmed.
  [[nodiscard]] Duration get_suspected_queue() const { return suspected_queue_; }

  // Grows for as long as no sample has found the queues empty.
  [[nodiscard]] Duration get_base_uncertainty(TimePoint now) const;

  // Returns the delay that each direction is assumed to take at least. It is lower, down to 0, while the round
  // trip has never stayed near its minimum, because that minimum probably includes a queue.
  [[nodiscard]] Duration get_assumed_delay(double fraction, Duration hidden_queue, Duration limit) const;

  // Returns an upper bound on the peer's clock less the local one. It holds because no frame arrives before it was
  // sent. Requires has_forward_delay().
  [[nodiscard]] Duration get_offset_bound(TimePoint now) const { return offset_bound_.get_value(now); }

 private:
  // Each clock may be wrong by 200 ppm, and the elapsed time is read from one of them.
  static constexpr double kMaxDrift = 401e-6;
  static constexpr double kTypicalDrift = 250e-6;

  struct Period {
    TimePoint start = kDistantPast;
    Duration min_forward = Duration::max();
    Duration min_reverse = Duration::max();
    double forward_excess_sum = 0;  // Over first_forward, in seconds.
    Duration first_forward{};
    int forward_count = 0;
    std::optional<Duration> earlier_round_trip;  // The minimum before this period.
    bool is_saturated = false;
  };

  // Consecutive samples of both directions. The sum of the two means is a mean round trip.
  struct SampleWindow {
    struct Direction {
      void add_sample(Duration delay);
      [[nodiscard]] Duration get_mean() const {
        return first + Duration{static_cast<Duration::rep>(excess_sum / static_cast<double>(count))};
      }

      Duration first{};
      double excess_sum = 0;  // Over `first`, in microseconds. A jump of the peer's clock could overflow an integer.
      std::int64_t count = 0;
    };

    TimePoint start = kNever;
    Direction forward;
    Direction reverse;
  };

  void update_window(TimePoint now);
  void update_period(TimePoint now);
  void update_round_trip();
  void update_suspected_queue(Duration reverse_queue, TimePoint now);
  void review_minimum(const Period& period, TimePoint now);

  DriftingMinimum offset_bound_{kMaxDrift};
  DriftingMinimum forward_{kTypicalDrift};
  DriftingMinimum reverse_{kTypicalDrift};
  Period period_;
  std::optional<Duration> min_round_trip_;     // Rises after a route change.
  std::optional<Duration> lowest_round_trip_;  // Never rises.
  SampleWindow window_;
  std::optional<Duration> lowest_mean_round_trip_;  // Over all windows.
  Duration suspected_queue_{};
  bool is_lowest_confirmed_ = false;
  TimePoint provisional_start_ = kNever;
  bool is_minimum_unconfirmed_ = false;
  int forward_count_ = 0;
  TimePoint forward_time_ = kDistantPast;
  TimePoint reverse_time_ = kDistantPast;
  Duration first_forward_{};
  double initial_excess_sum_ = 0;
  double jitter_ = 0;
  double latest_queue_ = 0;
  double average_queue_ = 0;
};

}  // namespace kestrel
