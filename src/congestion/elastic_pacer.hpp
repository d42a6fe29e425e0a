// The rate up to which elastic traffic fills one path. See journal/queue-model.md.
//
// The rate counts the bytes of every class and holds back only elastic ones. It falls by a share at each queue or
// overload, and grows in between. Rates are in bytes per second.
#pragma once

#include "base/averages.hpp"
#include "congestion/pacer.hpp"
#include "congestion/tier.hpp"

namespace kestrel {

class ElasticPacer {
 public:
  // What the controller knows about the path.
  struct Conditions {
    double bandwidth = 0;
    double peak_bandwidth = 0;
    double send_rate = 0;
    Duration round_trip{};
    Duration queue_limit{};
    double delay_scale = 1;
    Duration contention{};
    double burst_bytes = 0;  // That leave together, and so give one sample.
    bool has_foreign_queue = false;
    bool is_thin = false;      // One small frame is a large part of the commands' slack.
    bool is_yielding = false;  // Other senders share the queue, and so do commands.
  };

  // Returns true if the path's load was within the rate. Real-time bytes add at most `max_debt` of waiting.
  bool add_frame(std::size_t wire_size, Tier tier, Duration max_debt, TimePoint now);
  // `interval` is the time since the previous sample.
  void raise_rate(const Conditions& conditions, Duration interval, TimePoint now);
  // Also pauses for `queue_delay`, of which other senders caused `cross_delay`.
  void reduce_rate(const Conditions& conditions, Duration queue_delay, Duration cross_delay, TimePoint now);
  // Losses show that the path carries only `rate`.
  void handle_overload(double rate, bool is_policed, TimePoint now);
  // The path loses runs of frames, with no sign of a policer.
  void handle_fade(TimePoint now);
  void mark_backlogged(TimePoint now) { backlog_time_ = now; }
  void mark_urgent_backlog(TimePoint now) { urgent_backlog_time_ = now; }
  // Elastic traffic may send at `rate` whatever the delay and the other classes.
  void set_assured_rate(double rate) { assured_rate_ = rate; }
  void skip_slow_start() { skips_slow_start_ = true; }

  [[nodiscard]] double get_rate() const { return pacer_.get_rate(); }
  [[nodiscard]] double get_min_rate(const Conditions& conditions, TimePoint now) const;
  [[nodiscard]] TimePoint get_ready_time() const;
  // Returns when the assured rate allows the next frame, or kNever.
  [[nodiscard]] TimePoint get_assured_time() const;
  // Returns when the last elastic frame left.
  [[nodiscard]] TimePoint get_send_time() const { return send_time_; }
  // Returns the end of the last reduction's pause. A frame sent earlier does not reflect the reduction.
  [[nodiscard]] TimePoint get_reduction_time() const { return reduction_time_; }
  [[nodiscard]] bool is_starting() const { return reduction_time_ == kDistantPast; }
  [[nodiscard]] bool has_urgent_backlog(TimePoint now) const;
  // True if elastic data has waited since the last elastic frame left.
  [[nodiscard]] bool has_waiting_data() const { return backlog_time_ >= send_time_; }
  // True if elastic data has waited or left recently.
  [[nodiscard]] bool is_active(TimePoint now) const;
  // True if elastic data has waited recently, at a small share of what real-time traffic leaves of `link_rate`.
  [[nodiscard]] bool is_starved(double link_rate, TimePoint now) const;
  // True if elastic data has waited recently, and real-time traffic leaves little of `link_rate`.
  [[nodiscard]] bool is_displaced(double link_rate, TimePoint now) const;
  // Returns the rate of a policer that has dropped frames recently, or 0.
  [[nodiscard]] double get_policed_rate(TimePoint now) const;

 private:
  static constexpr double kInitialRate = 8000;

  [[nodiscard]] double get_urgency(const Conditions& conditions, TimePoint now) const;
  [[nodiscard]] double get_max_rate(const Conditions& conditions, TimePoint now) const;
  [[nodiscard]] double compute_growth(const Conditions& conditions, double rate, Duration round) const;

  Pacer pacer_{kInitialRate, 2ms};
  DecayingSum real_time_bytes_{1s};
  double assured_rate_ = 0;
  double burst_bytes_ = 0;  // Of the elastic frames that left at send_time_.
  double policed_rate_ = 0;
  double earlier_policed_rate_ = 0;  // Before the falls that are not confirmed.
  double first_overload_rate_ = 0;   // Of the overloads that follow each other closely.
  double clear_round_count_ = 0;     // Of growth since the last reduction.
  TimePoint overload_time_ = kDistantPast;
  TimePoint policed_time_ = kDistantPast;
  TimePoint backlog_time_ = kDistantPast;
  TimePoint urgent_backlog_time_ = kDistantPast;
  TimePoint send_time_ = kDistantPast;
  TimePoint reduction_time_ = kDistantPast;
  bool skips_slow_start_ = false;
};

// Returns the time from a change of the send rate to the acknowledgements that reflect it.
constexpr Duration get_control_delay(Duration round_trip) { return round_trip + 20ms; }

}  // namespace kestrel
