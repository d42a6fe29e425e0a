// Limits elastic traffic on a private path by the queue that the sender's own bytes make.
//
// The delay of a real link wanders and spikes, and on a private path nobody gains if the sender yields to that. So the
// sender keeps a short queue, and lets it drain about once a second, for as long as if all of the excess delay were
// that queue. What the next frame still meets is the ambient delay. Rates are in bytes per second. See
// journal/private-paths.md.
#pragma once

#include <deque>

#include "base/time.hpp"

namespace kestrel {

class ElasticWindow {
 public:
  struct Sample {
    TimePoint send_time;
    std::uint64_t cumulative_bytes = 0;  // With this frame.
    Duration excess_delay{};             // Above the path's base delay, without the frame's transfer time.
    Duration round{};                    // From a change of the rate to the samples that reflect it.
    Duration budget{};                   // The queue that the sender may keep.
    bool may_extend_budget = false;      // No real-time traffic waits in that queue.
  };

  // Starts with `rate` and an empty queue, after `cumulative_bytes` of the path.
  ElasticWindow(double rate, std::uint64_t cumulative_bytes, TimePoint now);

  // Call for the frames of every class.
  void add_frame(std::size_t wire_size, bool is_elastic, TimePoint now);
  void add_sample(const Sample& sample, TimePoint now);
  // Elastic data is waiting. Only then does the rate grow beyond what was delivered.
  void mark_backlogged(TimePoint now) { backlog_time_ = now; }
  // Starts a drain, unless one is under way.
  void request_drain(TimePoint now);

  [[nodiscard]] TimePoint get_ready_time() const { return drain_time_ - (phase_ == Phase::kDraining ? 0us : budget_); }
  [[nodiscard]] bool is_draining() const { return phase_ == Phase::kDraining; }
  [[nodiscard]] double get_rate() const { return rate_; }
  // Returns the excess delay that the newest drain left, or any lower one since.
  [[nodiscard]] Duration get_ambient_delay() const { return ambient_delay_; }
  // Returns the top of the ambient delay's usual range. It needs most of the recent drains, because one of them may
  // have met a fall of the rate.
  [[nodiscard]] Duration get_typical_delay() const {
    return std::min(median_delay_, ambient_delay_ + spread_) + spread_;
  }

 private:
  enum class Phase : std::uint8_t { kFilling, kDraining, kMeasuring };

  // The bytes after `cumulative_bytes` could not leave the queue before `time`.
  struct Point {
    TimePoint time;
    std::uint64_t cumulative_bytes = 0;
  };
  struct Delivery {
    TimePoint send_time;
    Point departure;
  };

  [[nodiscard]] Duration get_frame_time() const;
  [[nodiscard]] TimePoint predict_departure(const Point& start, std::uint64_t cumulative_bytes) const;
  void measure_ambient_delay(const Sample& sample);
  void update_rate(const Sample& sample, TimePoint now);

  std::deque<Point> bursts_;  // That are in flight.
  std::deque<Delivery> deliveries_;
  std::deque<Duration> drained_delays_;
  std::uint64_t cumulative_bytes_;
  double rate_;
  double rate_deviation_ = 0;     // Of the delivered rate from rate_, as a share of the higher one.
  double clear_round_count_ = 0;  // Since the queue was last long.
  Duration budget_{};
  Duration ambient_delay_{};
  Duration median_delay_{};
  Duration spread_{};
  Duration remaining_queue_{};  // That frames from before the drain may have left at its end.
  TimePoint drain_time_;        // When the bytes sent so far will have left the queue.
  TimePoint sample_time_;
  TimePoint backlog_time_ = kDistantPast;
  TimePoint drain_start_ = kDistantPast;
  Point drain_end_;
  Phase phase_ = Phase::kFilling;
};

}  // namespace kestrel
