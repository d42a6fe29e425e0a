// The rate at which a path serves this sender, and from it the queue of the sender's own bytes.
//
// The model is one queue with a constant rate. Each acknowledgement says when a frame left that queue, to within the
// jitter, which bounds the rate from below and sometimes from above. The estimate moves only to stay within the bounds.
// See journal/queue-model.md.
#pragma once

#include <algorithm>
#include <deque>
#include <vector>

#include "base/time.hpp"
#include "congestion/tier.hpp"

namespace kestrel {

class BandwidthEstimator {
 public:
  // From the acknowledgement of one frame.
  struct Sample {
    TimePoint send_time;
    std::uint64_t cumulative_bytes = 0;  // With this frame. Lost frames count too, because they used airtime.
    Duration excess_delay{};             // Above the path's base delay.
    Duration jitter{};
    bool is_limited = false;              // The sender kept its own queue near the limit.
    bool is_behind_other_load = false;    // Other peers' load may explain its delay.
    bool is_overestimate_costly = false;  // Video would then queue ahead of commands.
    // The send rate if the path has only small urgent frames, which cannot raise a low estimate, and otherwise 0.
    double sparse_rate = 0;
    double min_bandwidth = 0;  // Known from other evidence.
    // Already taken off excess_delay. It may have been transfer time, so the lower bounds count it.
    Duration ambient_delay{};
  };

  void add_frame(std::size_t wire_size, TimePoint now);
  void add_sample(const Sample& sample);
  // Jitter can hide a higher rate from the lower bound, so a sender that is limited and meets no queue tries one. An
  // overshoot lasts for `round`, and should make a queue no longer than `queue_limit`.
  void probe_bandwidth(Duration queue_limit, Duration round, TimePoint now);
  // The frame sent at `send_time` met a queue. Lowers the estimate at most once in a round trip.
  void retract_probe(TimePoint send_time, TimePoint now);
  // Raises the initial guess to `bandwidth`, unless a sample has tested the estimate.
  void assume_bandwidth(double bandwidth) {
    if (capacity_ == 0) bandwidth_ = std::max(bandwidth_, bandwidth);
  }

  // Rates are in bytes per second.
  [[nodiscard]] double get_bandwidth() const { return bandwidth_; }
  // The same without dips of less than a second, or 0 until a burst has been measured.
  [[nodiscard]] double get_capacity() const { return capacity_; }
  // The highest of about the last minute. On a shared medium, that is the rate of the whole medium.
  [[nodiscard]] double get_peak_bandwidth() const { return peak_bandwidth_; }
  // The same, unless the delays of bursts have since shown that their bytes leave more slowly.
  [[nodiscard]] double get_transmission_rate() const { return transmission_rate_; }
  // Returns when the bytes sent so far will have left the bottleneck.
  [[nodiscard]] TimePoint get_drain_time() const { return drain_time_; }
  // The same for the first `cumulative_bytes`, if they keep the bottleneck busy from the last acknowledged frame on.
  [[nodiscard]] TimePoint predict_departure(std::uint64_t cumulative_bytes) const;
  [[nodiscard]] std::uint64_t get_cumulative_bytes() const { return cumulative_bytes_; }
  [[nodiscard]] double get_bytes_in_flight() const;
  // Returns when the newest frame left that bounded the rate from above.
  [[nodiscard]] TimePoint get_backlog_time() const { return backlog_time_; }
  // Returns when a burst last left that was large enough to test the estimate.
  [[nodiscard]] TimePoint get_burst_time() const { return burst_time_; }

 private:
  // The size of a ping or a command, which usually sets the base delay.
  static constexpr double kSmallFrameBytes = 100;

  struct Point {
    TimePoint time;
    std::uint64_t cumulative_bytes = 0;
    Duration ambient_delay{};
  };

  // The delay of a frame, and the bytes that were sent with it, up to its end.
  struct BurstDelay {
    double byte_count = 0;
    Duration excess_delay{};
  };

  // The lowest excess delay of the newest samples.
  class RecentMinimum {
   public:
    // Returns that minimum, at most the delay of `sample`, or 0 without samples. `sample` joins them if `is_counted`.
    Duration update_minimum(const Sample& sample, bool is_counted);

   private:
    std::deque<std::pair<TimePoint, Duration>> delays_;  // Rising, so the first is the minimum.
  };

  [[nodiscard]] double get_min_measured_bytes() const;
  [[nodiscard]] double get_burst_bytes(const Sample& sample) const;
  void lower_bandwidth(double upper);
  void update_base_bytes(const BurstDelay& burst, Duration jitter);
  void apply_bounds(const Sample& sample, Duration delay_floor, Duration delay_growth);
  void apply_serialization_bound(const BurstDelay& burst, Duration jitter);

  std::deque<Point> bursts_;      // The send time, and the bytes before it.
  std::deque<Point> departures_;  // The latest time at which an acknowledged frame left the queue.
  std::vector<BurstDelay> burst_delays_;
  RecentMinimum unlimited_delays_;
  RecentMinimum delays_;
  // Their transfer time is part of the path's base delay.
  double base_bytes_ = kSmallFrameBytes;
  std::uint64_t cumulative_bytes_ = 0;
  std::uint64_t first_burst_end_ = UINT64_MAX;
  double bandwidth_ = 50'000;
  double capacity_ = 0;
  double peak_sparse_rate_ = 0;  // At most the bandwidth.
  double peak_bandwidth_ = bandwidth_;
  double transmission_rate_ = bandwidth_;
  double probe_round_count_ = 100;         // Since the estimate last fell. The first estimate is only a guess.
  TimePoint backlog_time_ = kDistantPast;  // Of the last frame that bounded the rate from above.
  TimePoint probe_time_ = kDistantPast;
  TimePoint retraction_time_ = kDistantPast;
  TimePoint drain_time_ = kDistantPast;
  TimePoint burst_time_ = kDistantPast;
};

}  // namespace kestrel
