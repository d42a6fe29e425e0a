// The range of a path's forward delay, measured again when traffic yields to it in vain.
//
// DelayEstimator measures the jitter when a path starts. If that was too low or it later rises, rate control takes it
// for a queue and stops elastic traffic. Trains of pings tell the two apart: a queue delays all pings of a train alike,
// and jitter does not. See journal/bugs/loss20-jitter-rise.md.
#pragma once

#include <bitset>
#include <optional>
#include <vector>

#include "base/time.hpp"

namespace kestrel {

class DelayEnvelope {
 public:
  static constexpr int kPingsPerProbe = 6;

  // All delays are relative to the path's base delay, which follows the drift of the clocks.
  struct Range {
    Duration min{};
    Duration max{};
  };

  struct Sample {
    TimePoint send_time;
    Duration delay{};
    Duration base_delay{};     // Raw, so it contains the clock offset.
    Duration transfer_time{};  // Of the frame itself.
    Range expected;            // By the path's jitter and any confirmed rise.
    bool is_ping_sized = false;
    bool is_starved = false;   // Elastic traffic is waiting, and may use only a small share of the path.
    bool is_yielding = false;  // Commands wait in a queue that this path's elastic traffic shares with other senders.
    bool has_urgent_backlog = false;  // Stored messages will expire at the present rate.
  };

  // Returns true if `sample` is of a probe.
  bool add_sample(const Sample& sample, TimePoint now);
  // Returns when to send kPingsPerProbe pings together, or kNever.
  [[nodiscard]] TimePoint get_probe_time() const { return probe_time_; }
  // The next probe follows no sooner than `min_interval`.
  void start_probe(TimePoint now, Duration min_interval = {});
  // `spread` is what the peer's TrainSpanMeter has measured.
  void handle_span_spread(Duration spread) { span_spread_ = spread; }
  // Returns when video and elastic traffic may send. Frames keep their order, so pings behind them would show no
  // jitter.
  [[nodiscard]] TimePoint get_load_ready_time(TimePoint now) const;

  [[nodiscard]] std::optional<Range> get_range(TimePoint now) const {
    return now < expiry_time_ ? std::optional(range_) : std::nullopt;
  }
  // Returns the highest jitter that the trains allow. A path that starts under load takes the queue for jitter.
  [[nodiscard]] Duration get_jitter_limit(TimePoint now) const {
    return now < limit_expiry_time_ ? jitter_limit_ : Duration::max();
  }

 private:
  struct Probe {
    TimePoint send_time;
    bool is_answered = false;
  };

  void follow_base_delay(Duration base_delay);
  [[nodiscard]] bool needs_limit(const Sample& sample, TimePoint now) const;
  void review_suspicion(const Sample& sample, TimePoint now);
  void finish_measurement(const Sample& sample, TimePoint now);

  std::bitset<16> unexpected_samples_;  // The newest ones, while elastic traffic is starved.
  std::vector<Probe> probes_;
  std::optional<Range> probe_range_;  // Of the delays of the pings in `probes_`.
  Duration span_spread_{};
  Duration base_delay_{};
  TimePoint suspicion_start_ = kNever;
  TimePoint probe_time_ = kNever;
  TimePoint retry_time_ = kDistantPast;
  Duration retry_interval_{};
  Duration pause_duration_{};  // Of the load before each probe, and after it.
  Duration jitter_limit_{};
  TimePoint limit_expiry_time_ = kDistantPast;
  Range range_;
  TimePoint expiry_time_ = kDistantPast;
};

}  // namespace kestrel
