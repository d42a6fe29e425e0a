// Finds the true rate of a serial radio that is slower than configured, or shared. See journal/commands.md.
//
// A queue alone does not show that, because a stall of either host or of the radio leaves one too. The rate at which
// the radio serves the queue does.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "base/averages.hpp"
#include "base/identifiers.hpp"
#include "congestion/pacer.hpp"

namespace kestrel {

// From the acknowledgement by `peer` of the frame that left at `send_time`.
struct RadioQueueSample {
  PeerId peer{};
  TimePoint send_time;
  Duration queue_delay{};
  std::optional<Duration> net_delay;  // On a point-to-point radio, the raw delay less the airtime at the usual rate.
};

class RadioRateController {
 public:
  // Undoes what was done against a queue that has proved to be a `rise` of the delay.
  void handle_delay_rise(Duration rise, Pacer& pacer);
  void add_frame(std::size_t wire_size, TimePoint now);
  [[nodiscard]] double get_send_rate(TimePoint now) const { return sent_bytes_.get_rate(now); }
  // Adjusts `pacer`, up to `max_rate`. A radio with a `turn_wait` merges frames at any rate, so it keeps no idle time.
  void add_queue_sample(const RadioQueueSample& sample, double max_rate, Duration turn_wait, Pacer& pacer,
                        TimePoint now);

 private:
  struct SentFrame {
    TimePoint send_time;
    double cumulative_bytes = 0;  // With this frame.
  };
  struct Sample {
    SentFrame frame;
    Duration queue_delay{};
  };

  [[nodiscard]] bool has_idle_gap(const Sample& first, const Sample& last, double rate) const;
  [[nodiscard]] double measure_service_rate(Duration turn_wait) const;
  void detect_recovery(Duration net_delay, double frame_size, TimePoint now);
  void handle_backlog(double max_rate, Duration turn_wait, Pacer& pacer, TimePoint now);

  DecayingSum sent_bytes_{250ms};
  std::deque<SentFrame> frames_;
  std::vector<Sample> backlog_;                    // Consecutive samples that met a queue.
  TimePoint sample_time_ = kDistantPast;           // Frames that left earlier say nothing new.
  std::map<PeerId, TimePoint> empty_queue_times_;  // Of the peers whose newest sample met no queue.
  TimePoint queue_time_ = kDistantPast;            // When a sample last met a queue.
  // The highest rate that the radio has carried without a queue, and the net delay at that rate.
  double clear_rate_ = 0;
  Duration clear_delay_{};
  // The rate that has been carried without a queue since `candidate_time_`, and the last that was for long enough.
  double candidate_rate_ = 0;
  TimePoint candidate_time_;
  double sustained_rate_ = 0;
  TimePoint next_recovery_time_ = kDistantPast;
  int recovery_count_ = 0;            // Since the radio last carried that rate.
  double service_rate_ = 0;           // As last measured, or 0.
  double unqueued_service_rate_ = 0;  // The same when a sample last met no queue.
  Duration backlog_delay_{};          // The queue at the last measurement since then, or 0.
  TimePoint growth_time_;             // When the pacer's rate starts to rise again.
};

}  // namespace kestrel
