// Everything that the sender measures and controls on one path.
#pragma once

#include "path/bottleneck_limiter.hpp"
#include "path/delay_estimator.hpp"
#include "path/drain_schedule.hpp"
#include "path/foreign_queue.hpp"
#include "path/liveness.hpp"
#include "path/loss_estimator.hpp"
#include "path/mtu_prober.hpp"
#include "path/policed_rate_estimator.hpp"
#include "path/policer_detector.hpp"
#include "path/send_log.hpp"

namespace kestrel {

class Path : private SendLog::Observer {
 public:
  // `policer` is shared by the paths of one link. `fixed_seconds_per_byte` is above 0 if the link's rate is configured.
  Path(std::uint64_t first_packet_number, PolicerDetector& policer, SendListener& listener,
       double fixed_seconds_per_byte);

  // `ack_allowance` is how long the peer may take to acknowledge the frame, or unset if it need not.
  void add_frame(const SentFrame& frame, std::optional<Duration> ack_allowance);

  // `ack_timestamp` is that of the frame that carried `ack`. Returns true if it gave a new delay sample.
  bool handle_ack(const AckRecord& ack, TimePoint ack_timestamp, TimePoint receive_time, TimePoint now);

  // Declares the path failed if its acknowledgements are overdue. Returns when to call again.
  TimePoint check_liveness(TimePoint now);
  void mark_failed(TimePoint now);

  // Returns when the congestion controller lets `tier` send, or kNever if it waits for an acknowledgement.
  TimePoint get_ready_time(Tier tier, const DrainSchedule& schedule, TimePoint now);
  // Returns for how long `tier` pauses before the end of `drain`; 0 if the base delay is known without a pause.
  [[nodiscard]] Duration get_pause_duration(Tier tier, const DrainSchedule::Drain& drain, TimePoint now) const;

  // True if frames have been in flight for longer than the congestion window provides for, and no fade explains it.
  [[nodiscard]] bool is_window_overdue(TimePoint now) const;

  // Returns the queue delay that a frame sent now is expected to meet.
  [[nodiscard]] Duration estimate_queue_delay(TimePoint now) const;
  // Missing acknowledgements mean a queue, a fade or a failure, and all three call for another path.
  [[nodiscard]] Duration estimate_stall_delay(TimePoint now) const;
  // Returns how busy other senders have kept the path over the last second, as a queue delay.
  [[nodiscard]] Duration get_contention() const;
  // Returns the recent queue delay, with congestion loss converted to an equivalent delay.
  [[nodiscard]] Duration get_congestion_level() const;
  // Returns the time from sending a frame to its immediate acknowledgement.
  [[nodiscard]] Duration get_feedback_delay() const { return base_feedback_delay_ + delay.get_latest_queue_delay(); }
  // Returns when an unacknowledged frame that was sent at `send_time` should be treated as lost.
  [[nodiscard]] TimePoint get_presumed_loss_time(TimePoint send_time) const;

  // Returns when the newest acknowledged frame was sent.
  [[nodiscard]] TimePoint get_acknowledged_send_time() const { return acknowledged_send_time_; }

  [[nodiscard]] double get_radio_loss() const;
  [[nodiscard]] double get_congestion_loss() const;
  // Returns the bottleneck's rate in bytes per second as packet trains measure it, or 0 if unknown.
  [[nodiscard]] double get_capacity() const { return seconds_per_byte_ > 0 ? 1 / seconds_per_byte_ : 0; }
  [[nodiscard]] bool has_jitter() const { return delay.get_jitter() > 2ms; }
  [[nodiscard]] bool has_elastic_limit() const { return has_elastic_limit_; }
  // Delay targets are longer on a long path, whose control loop is slower.
  [[nodiscard]] double get_delay_scale() const;
  [[nodiscard]] RateController& get_controller(Tier tier) { return controllers_[to_index(tier)]; }
  [[nodiscard]] const RateController& get_controller(Tier tier) const { return controllers_[to_index(tier)]; }

  // Call while commands depend on this path.
  void avoid_queue_until(TimePoint time) { queue_avoidance_time_ = time; }
  // Yielding would not shorten a queue that traffic outside the tunnel holds.
  [[nodiscard]] bool avoids_queue(TimePoint now) const {
    return now < queue_avoidance_time_ && !foreign_queue.is_present(now);
  }
  // Returns the bytes per second that video and elastic traffic must then stay below, or infinity.
  [[nodiscard]] double get_bottleneck_limit(TimePoint now) const;

  void set_fixed_rate(double rate) { seconds_per_byte_ = 1 / rate; }
  [[nodiscard]] double get_send_rate(TimePoint now) const { return sent_bytes_.get_rate(now); }
  // Returns 1 if this path's own traffic is enough to explain a queue, and 0 if it is negligible.
  [[nodiscard]] double get_own_share(TimePoint now) const;
  // Counts bytes that `tier` sends against the congestion controllers.
  void charge_bytes(Tier tier, std::size_t byte_count, TimePoint now);

  SendLog log;
  DelayEstimator delay;
  LossEstimator loss;
  Liveness liveness;
  MtuProber mtu;
  ForeignQueue foreign_queue;

 private:
  struct ServicePoint {
    TimePoint send_time = kDistantPast;
    TimePoint peer_receive_time;
    std::uint64_t cumulative_bytes = 0;
  };

  void handle_item_outcome(const SentItem& item, std::uint64_t packet_number, bool has_arrived) override;
  void handle_frame_outcome(const SentFrame& frame, std::optional<bool> is_lost) override;
  void add_delay_sample(const SentFrame& frame, TimePoint peer_receive_time, TimePoint now);
  std::optional<double> measure_service_rate(const ServicePoint& point);
  [[nodiscard]] Duration get_window_duration() const;
  [[nodiscard]] Duration predict_queue_delay(const SentFrame& frame, TimePoint now) const;
  [[nodiscard]] CongestionSample make_elastic_sample(CongestionSample sample) const;
  [[nodiscard]] double get_elastic_path_limit(TimePoint now) const;
  [[nodiscard]] Duration get_policer_delay() const;
  [[nodiscard]] Duration get_drain_duration() const;
  [[nodiscard]] Duration get_ack_loss_allowance() const;

  PolicerDetector& policer_;
  PolicedRateEstimator policed_rate_;
  BottleneckLimiter bottleneck_;
  TimePoint queue_avoidance_time_ = kDistantPast;
  SendListener& listener_;
  std::array<RateController, kTierCount> controllers_{RateController(Tier::kUrgent), RateController(Tier::kVideo),
                                                      RateController(Tier::kElastic)};
  const bool has_fixed_rate_;
  double seconds_per_byte_;
  bool has_video_shortage_ = false;
  bool has_elastic_limit_ = false;
  Duration base_feedback_delay_ = 200ms;
  Duration steady_feedback_delay_ = base_feedback_delay_;
  DecayingSum sent_bytes_{500ms};
  double contention_ = 0;
  double service_rate_ = 0;  // As last measured, at service_time_.
  TimePoint service_time_ = kDistantPast;
  double recent_own_share_ = 0;
  Duration predicted_queue_delay_{};
  Duration latest_delay_{};
  std::optional<double> ack_path_delay_;
  // Every frame sent before this time should have arrived before the newest report was written.
  TimePoint report_horizon_ = kDistantPast;
  TimePoint acknowledged_send_time_ = kDistantPast;
  TimePoint sample_time_ = kDistantPast;
  std::array<ServicePoint, 2> service_points_;
};

}  // namespace kestrel
