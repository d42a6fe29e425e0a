// The range of a path's forward delay, measured again when elastic traffic yields to it in vain.
//
// DelayEstimator measures the jitter when a path starts. If it later rises, rate control takes it for a queue and stops
// elastic traffic. Pairs of pings tell the two apart: a queue delays both alike, and jitter does not. See
// journal/bugs/loss20-jitter-rise.md.
#pragma once

#include <bitset>
#include <optional>
#include <vector>

#include "base/time.hpp"

namespace kestrel {

class DelayEnvelope {
 public:
  // All delays are raw, so they contain the clock offset.
  struct Range {
    Duration min{};
    Duration max{};
  };

  struct Sample {
    TimePoint send_time;
    Duration delay{};
    Duration transfer_time{};  // Of the frame itself.
    Range expected;            // By the path's base delay and jitter.
    bool is_ping_sized = false;
    bool is_starved = false;  // Elastic traffic is waiting, and may use only a small share of the path.
  };

  // Returns true if `sample` is of a probe.
  bool add_sample(const Sample& sample, TimePoint now);
  // Returns when to send two pings together, or kNever.
  [[nodiscard]] TimePoint get_probe_time() const { return probe_time_; }
  void start_probe(TimePoint now);
  // Returns when video and elastic traffic may send. Frames keep their order, so pings behind them would show no
  // jitter.
  [[nodiscard]] TimePoint get_load_ready_time(TimePoint now) const;

  [[nodiscard]] std::optional<Range> get_range(TimePoint now) const {
    return now < expiry_time_ ? std::optional(range_) : std::nullopt;
  }

 private:
  struct Probe {
    TimePoint send_time;
    std::optional<Range> delays;  // Of its pings.
    Duration gap{};               // Between their arrivals, less the second one's transfer time.
  };

  void finish_measurement(Duration known_jitter, TimePoint now);

  std::bitset<16> unexpected_samples_;  // The newest ones, while elastic traffic is starved.
  std::vector<Probe> probes_;
  TimePoint starvation_start_ = kNever;
  TimePoint probe_time_ = kNever;
  TimePoint retry_time_ = kDistantPast;
  Duration retry_interval_{};
  Duration pause_duration_{};  // Of the load before each probe, and after it.
  Range range_;
  TimePoint expiry_time_ = kDistantPast;
};

}  // namespace kestrel
