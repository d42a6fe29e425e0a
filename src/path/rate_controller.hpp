// Delay-based congestion control for one tier of traffic on one path. See journal/congestion-control.md.
//
// Each tier yields at a lower queue delay than the tier above it, which gives priority across nodes. Within a tier the
// target rises as the rate falls, which gives fairness. Source data, parity and resends all pass through the same
// pacer.
#pragma once

#include <optional>

#include "base/averages.hpp"
#include "base/identifiers.hpp"
#include "path/pacer.hpp"

namespace kestrel {

enum class Tier : std::uint8_t { kUrgent, kVideo, kElastic };
inline constexpr std::size_t kTierCount = 3;

constexpr Tier get_tier(TrafficClass traffic_class) {
  if (traffic_class < TrafficClass::kVideo) return Tier::kUrgent;
  return traffic_class == TrafficClass::kVideo ? Tier::kVideo : Tier::kElastic;
}

// Rates are in bytes per second.
struct CongestionSample {
  TimePoint send_time;
  Duration queue_delay{};
  Duration predicted_queue_delay{};  // Of a frame that is sent now.
  Duration round_trip{};             // Without the queue.
  double delay_scale = 1;
  double own_share = 0;
  bool has_jitter = false;   // The capacity is then only a rough estimate.
  double reserved_rate = 0;  // Above 0 while traffic outside the tunnel holds the queue.
  Duration average_queue_delay{};
  Duration contention{};
  double capacity = 0;                 // Of the bottleneck, from packet trains; 0 if unknown.
  std::optional<double> service_rate;  // Set if frames arrived much more slowly than they were sent.
};

class RateController {
 public:
  explicit RateController(Tier tier);

  void handle_sample(const CongestionSample& sample, TimePoint now);

  // Video is paced at a multiple of `demand`, its mean rate on the wire, but never above `limit`.
  void set_demand(double demand, double limit, TimePoint now);

  // Elastic traffic stays below `limit`, which may be infinity.
  void set_rate_limit(double limit, TimePoint now);

  // Returns kNever while the window is full. Frames leave in bursts of `burst_bytes`.
  [[nodiscard]] TimePoint get_ready_time(Duration window_duration, std::size_t burst_bytes, TimePoint now) const;
  [[nodiscard]] double get_rate() const { return pacer_.get_rate(); }
  // The rate without the response to the latest queue delay.
  [[nodiscard]] double get_nominal_rate() const { return rate_; }

  [[nodiscard]] double get_send_rate(TimePoint now) const { return sent_bytes_.get_rate(now); }
  [[nodiscard]] bool is_active(TimePoint now) const;
  [[nodiscard]] std::uint64_t get_burst_count() const { return burst_count_; }

  // Data is waiting for the pacer. Only then may the rate grow.
  void mark_backlogged(TimePoint now) { backlog_time_ = now; }
  // The traffic has a slow start of its own, and a second one here would end it early.
  void mark_self_limited(TimePoint now);
  void pause_until(TimePoint time) { pause_end_ = time; }

  void add_sent_bytes(std::size_t byte_count, TimePoint now);
  // Delays this tier by the time that `byte_count` takes at its rate.
  void add_displaced_bytes(double byte_count, TimePoint now) {
    if (pacer_.get_ready_time() < now + 100ms) pacer_.add_bytes(byte_count, now);
  }
  void remove_in_flight_bytes(std::size_t byte_count) { in_flight_bytes_ -= byte_count; }

 private:
  [[nodiscard]] double compute_target(double delay_scale) const;
  [[nodiscard]] double compute_step(const CongestionSample& sample, double target, double loop, TimePoint now);
  [[nodiscard]] Duration get_burst_interval() const;
  [[nodiscard]] double get_idle_rate(const CongestionSample& sample, double target) const;
  void cut_rate(const CongestionSample& sample, TimePoint now);
  void apply_rate(TimePoint now);

  Tier tier_;
  double rate_;
  double proportional_factor_ = 1;
  double ceiling_;
  double peak_rate_ = 0;  // The highest recent rate that was really sent.
  double reserved_rate_ = 0;
  double demand_ = 0;
  double demand_factor_ = 4;
  DecayingSum sent_bytes_{500ms};
  Pacer pacer_;
  bool is_starting_ = true;
  bool is_self_limited_ = false;
  std::size_t in_flight_bytes_ = 0;
  std::size_t burst_bytes_ = 0;
  std::uint64_t burst_count_ = 0;
  TimePoint burst_time_ = kDistantPast;
  TimePoint backlog_time_ = kDistantPast;
  TimePoint pause_end_ = kDistantPast;
  TimePoint sample_time_ = kDistantPast;
  TimePoint cut_time_ = kDistantPast;
  double ramp_seconds_ = 0;
};

}  // namespace kestrel
