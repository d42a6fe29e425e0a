#include "path/path.hpp"

#include "path/receive_log.hpp"

namespace kestrel {
namespace {

constexpr double kFrameBytes = 1200;
constexpr double kContentionTimeConstant = 1;
constexpr double kOwnShareMemory = 1;
constexpr double kSharedLinkContention = 0.0005;
constexpr double kFailoverBurstBytes = 28 * kFrameBytes;
constexpr double kMaxContentionSample = 0.025;
// While video at the receiver is short of capacity, elastic traffic overrates the queue, and so keeps out of its way.
constexpr int kVideoShortageQueueWeight = 5;
// The jitter estimate comes from few probes, and may be too low by this share. The rest would look like a queue.
constexpr double kJitterUncertainty = 0.5;
constexpr Duration kServiceRateLifetime = 500ms;
// On a shared medium, reports wait behind the path's own frames. So the window widens by at most this for each second.
constexpr double kFeedbackGrowth = 0.25;

// Losses behind a queue this long are taken for overflow, and do not count as radio loss.
constexpr Duration kOverflowQueueDelay = 100ms;
// One point of excess loss at a policer counts as this much queue delay.
constexpr Duration kDelayPerExcessLossPoint = 800us;
// A path that starts behind a full buffer takes that queue for its base delay, and only its loss shows the overload.
constexpr double kMaxPlausibleLoss = 0.8;
constexpr Duration kDelayPerImplausibleLossPoint = 8ms;
// The share of all frames that a policer drops, for each point by which it drops more of a burst's later frames.
constexpr double kLossPerExcessLoss = 1.2;
// Elastic traffic fills a policed path only to this share, so that the bucket is full when a keyframe comes.
constexpr double kPolicedRateShare = 0.97;

}  // namespace

Path::Path(std::uint64_t first_packet_number, PolicerDetector& policer, SendListener& listener,
           double fixed_seconds_per_byte)
    : log(first_packet_number),
      policer_(policer),
      listener_(listener),
      has_fixed_rate_(fixed_seconds_per_byte > 0),
      seconds_per_byte_(fixed_seconds_per_byte) {}

void Path::add_frame(const SentFrame& frame, std::optional<Duration> ack_allowance) {
  if (ack_allowance) {
    liveness.add_eliciting_frame(log.get_next_packet_number(), frame.send_time + *ack_allowance, frame.send_time);
  }
  sent_bytes_.add_value(frame.wire_size, frame.send_time);
  log.add_frame(frame);
}

double Path::get_own_share(TimePoint now) const {
  return std::clamp((get_send_rate(now) * seconds_per_byte_ - 0.2) / 0.25, 0.0, 1.0);
}

double Path::get_bottleneck_limit(TimePoint now) const {
  return avoids_queue(now) ? bottleneck_.get_limit(now) : HUGE_VAL;
}

// Returns the bytes per second that elastic traffic may fill the path to, or infinity.
double Path::get_elastic_path_limit(TimePoint now) const {
  const double policed_rate = policed_rate_.get_rate(now);
  return std::min(policed_rate > 0 ? kPolicedRateShare * policed_rate : HUGE_VAL, get_bottleneck_limit(now));
}

// A higher tier's burst displaces elastic traffic at once, to the degree that the two together would fill the path.
void Path::charge_bytes(Tier tier, std::size_t byte_count, TimePoint now) {
  get_controller(tier).add_sent_bytes(byte_count, now);
  if (tier == Tier::kElastic) return;
  RateController& elastic = get_controller(Tier::kElastic);
  const double share = elastic.get_rate() * std::max(seconds_per_byte_, 1 / get_elastic_path_limit(now));
  elastic.add_displaced_bytes(static_cast<double>(byte_count) * std::min(1.0, share), now);
}

bool Path::handle_ack(const AckRecord& ack, TimePoint ack_timestamp, TimePoint receive_time, TimePoint now) {
  if (ack.largest >= log.get_next_packet_number() || ack.largest < log.get_largest_acknowledged()) return false;
  if (!has_fixed_rate_ && ack.seconds_per_byte > 0) seconds_per_byte_ = ack.seconds_per_byte;
  has_video_shortage_ = ack.has_video_shortage;
  has_elastic_limit_ = ack.elastic_limit > 0;
  get_controller(Tier::kElastic)
      .set_rate_limit(std::min(has_elastic_limit_ ? ack.elastic_limit : HUGE_VAL, get_elastic_path_limit(now)), now);
  // Acknowledgements may come back on any path. The estimate follows the slower ones.
  const double ack_delay = to_seconds(receive_time - ack_timestamp);
  if (!ack_path_delay_) ack_path_delay_ = ack_delay;
  update_average(*ack_path_delay_, ack_delay, std::abs(ack_delay - *ack_path_delay_) > 0.015 ? 0.5 : 0.25);

  const SentFrame* frame = ack.largest > log.get_largest_acknowledged() ? log.find_frame(ack.largest) : nullptr;
  const bool has_sample = frame != nullptr;
  if (has_sample) {
    add_delay_sample(*frame, ack_timestamp - ack.delay, now);
    liveness.handle_progress(ack.largest, now);
    liveness.set_feedback_delay(get_feedback_delay());
  }
  if (delay.has_forward_delay()) {
    report_horizon_ = std::max(report_horizon_, ack_timestamp - latest_delay_ - delay.get_jitter() - 10ms -
                                                    from_seconds(4 * kFrameBytes * seconds_per_byte_));
  }
  log.handle_ack(ack, *this, now);
  mtu.finish_report(now);
  return has_sample;
}

void Path::add_delay_sample(const SentFrame& frame, TimePoint peer_receive_time, TimePoint now) {
  policer_.advance_time(now);
  latest_delay_ = peer_receive_time - frame.send_time;
  acknowledged_send_time_ = frame.send_time;
  const double sample_interval = to_seconds(now - std::exchange(sample_time_, now));
  const double own_bytes = frame.burst_bytes;
  const Duration previous_queue = delay.get_average_queue_delay();
  const Duration drain_duration = get_drain_duration();
  delay.add_forward_sample(latest_delay_, from_seconds(own_bytes * seconds_per_byte_), frame.is_drain_probe,
                           frame.send_time, now);
  if (frame.is_drain_probe) {
    foreign_queue.handle_drain_probe(delay.get_latest_queue_delay(), previous_queue, drain_duration, now);
  }
  foreign_queue.handle_sample(delay.get_average_queue_delay(), get_capacity(), from_seconds(sample_interval), now);
  // A queue that outlasts this path's own traffic, after a drop in capacity or a stall, is still its own.
  recent_own_share_ =
      std::max(get_own_share(now), frame.is_abandoned ? 1 : recent_own_share_ - sample_interval / kOwnShareMemory);
  const Duration certain_queue =
      delay.get_latest_queue_delay() - scale_duration(delay.get_jitter(), kJitterUncertainty);
  const double others_queue =
      std::clamp(to_seconds(certain_queue) / get_delay_scale(), 0.0, kMaxContentionSample) * (1 - recent_own_share_);
  update_average(contention_, others_queue * get_delay_scale(),
                 std::min(0.3, sample_interval / kContentionTimeConstant));
  base_feedback_delay_ = std::max(0us, delay.get_forward_base(now) + from_seconds(*ack_path_delay_)) +
                         delay.get_jitter() + from_seconds((has_fixed_rate_ ? 50 : kFrameBytes) * seconds_per_byte_);
  // The reports for a slow path usually return on it.
  if (get_delay_scale() > 1) base_feedback_delay_ = std::max(base_feedback_delay_, *delay.get_min_round_trip());
  steady_feedback_delay_ =
      std::min(base_feedback_delay_, steady_feedback_delay_ + from_seconds(kFeedbackGrowth * sample_interval));
  const std::optional<double> service_rate =
      measure_service_rate({frame.send_time, peer_receive_time, frame.cumulative_bytes});
  if (service_rate) {
    service_rate_ = *service_rate;
    service_time_ = now;
  }
  const bool is_own_queue = recent_own_share_ > 0.5 && !foreign_queue.is_present(now);
  bottleneck_.add_sample({peer_receive_time, frame.cumulative_bytes,
                          is_own_queue ? delay.get_latest_queue_delay() : 0us, delay.get_jitter(), get_capacity()},
                         now);
  predicted_queue_delay_ = predict_queue_delay(frame, now);
  const CongestionSample sample{.send_time = frame.send_time,
                                .queue_delay = delay.get_latest_queue_delay() + get_policer_delay(),
                                .predicted_queue_delay = predicted_queue_delay_ + get_policer_delay(),
                                .round_trip = base_feedback_delay_,
                                .delay_scale = get_delay_scale(),
                                .own_share = get_own_share(now),
                                .has_jitter = has_jitter(),
                                .reserved_rate = foreign_queue.get_reserved_rate(now),
                                .average_queue_delay = get_congestion_level(),
                                .contention = get_contention(),
                                .capacity = get_capacity(),
                                .service_rate = service_rate};
  controllers_[to_index(Tier::kUrgent)].handle_sample(sample, now);
  controllers_[to_index(Tier::kVideo)].handle_sample(sample, now);
  controllers_[to_index(Tier::kElastic)].handle_sample(make_elastic_sample(sample), now);
}

// A sample is one round trip old. When the path has just slowed down, the bytes sent since `frame` tell what waits now.
Duration Path::predict_queue_delay(const SentFrame& frame, TimePoint now) const {
  const Duration sampled_delay = delay.get_latest_queue_delay();
  if (now - service_time_ > kServiceRateLifetime || recent_own_share_ <= 0.5) return sampled_delay;
  const Duration service_delay =
      from_seconds(static_cast<double>(log.get_cumulative_bytes() - frame.cumulative_bytes) / service_rate_);
  const Duration grown_delay =
      service_time_ == now ? std::min(service_delay - base_feedback_delay_, 3 * sampled_delay) : 0us;
  const Duration drained_delay = std::max(0us, sampled_delay + service_delay - (now - frame.send_time));
  return std::min(std::max(sampled_delay, grown_delay), drained_delay);
}

// The error of the jitter can exceed the elastic target and stall that tier. Near the capacity there is no allowance
// for it, because a real queue of that length would delay commands.
CongestionSample Path::make_elastic_sample(CongestionSample sample) const {
  const double unused_share = std::max(0.0, 1 - get_controller(Tier::kElastic).get_nominal_rate() * seconds_per_byte_);
  const Duration allowance = scale_duration(delay.get_jitter(), kJitterUncertainty * unused_share);
  const int weight = has_video_shortage_ ? kVideoShortageQueueWeight : 1;
  sample.queue_delay = weight * std::max(0us, sample.queue_delay - allowance);
  sample.average_queue_delay = weight * std::max(0us, sample.average_queue_delay - allowance);
  sample.contention *= weight;
  return sample;
}

// Lost frames count too, because they used airtime.
std::optional<double> Path::measure_service_rate(const ServicePoint& point) {
  constexpr Duration kMinSpan = 30ms;
  if (service_points_[1].send_time == kDistantPast) service_points_ = {point, point};
  if (point.peer_receive_time - service_points_[1].peer_receive_time >= kMinSpan) {
    service_points_ = {service_points_[1], point};
  }
  const ServicePoint& start = service_points_[0];
  const double receive_span = to_seconds(point.peer_receive_time - start.peer_receive_time);
  if (receive_span < to_seconds(kMinSpan) || point.cumulative_bytes - start.cumulative_bytes < 3 * kFrameBytes ||
      to_seconds(point.send_time - start.send_time) > 0.7 * receive_span) {
    return std::nullopt;
  }
  return static_cast<double>(point.cumulative_bytes - start.cumulative_bytes) / receive_span;
}

void Path::handle_item_outcome(const SentItem& item, std::uint64_t packet_number, bool has_arrived) {
  listener_.handle_item_outcome(item, packet_number, has_arrived);
}

void Path::handle_frame_outcome(const SentFrame& frame, std::optional<bool> is_lost) {
  for (std::size_t tier = 0; tier < kTierCount; ++tier) {
    controllers_[tier].remove_in_flight_bytes(frame.tier_bytes[tier]);
  }
  // Abandoned frames count too, because a black hole that takes most frames also fails the path.
  mtu.add_outcome(frame.wire_size, !frame.is_acknowledged);
  if (!is_lost || frame.wire_size > mtu.get_mtu()) return;
  const bool is_congested = delay.get_latest_queue_delay() > scale_duration(kOverflowQueueDelay, get_delay_scale());
  loss.add_outcome(*is_lost, is_congested, frame.send_time);
  if (frame.wire_size >= kMinTrainFrameSize && !is_congested) {
    policer_.add_outcome(frame.is_first_on_link, *is_lost);
    policed_rate_.set_has_fades(loss.has_fades());
    if (policed_rate_.add_outcome(frame.wire_size, *is_lost, policer_.get_excess_loss() > 0, frame.send_time)) {
      // The limit deals with that overload, so its losses must not hold video back as well.
      policer_ = {};
    }
  }
}

TimePoint Path::check_liveness(TimePoint now) {
  log.discard_old_frames(*this, now);
  if (const TimePoint overdue_time = liveness.get_overdue_time(); overdue_time > now) return overdue_time;
  const TimePoint failure_time = liveness.get_failure_time(loss.get_loss(), loss.has_fades());
  if (failure_time > now) return failure_time;
  mark_failed(now);
  return kNever;
}

void Path::mark_failed(TimePoint now) {
  if (liveness.is_alive()) liveness.mark_failed(now);
  log.abandon_frames(listener_);
}

Duration Path::get_pause_duration(Tier tier, const DrainSchedule::Drain& drain, TimePoint now) const {
  if (tier == Tier::kUrgent || (tier == Tier::kVideo && !drain.includes_video)) return 0us;
  const Duration tolerance = tier == Tier::kVideo ? 3ms + delay.get_jitter() : 600us + delay.get_jitter() / 2;
  if (delay.get_base_uncertainty(now) < tolerance) return 0us;
  return get_drain_duration();
}

Duration Path::get_drain_duration() const {
  return std::min(15ms + scale_duration(delay.get_average_queue_delay(), 1.5), scale_duration(50ms, get_delay_scale()));
}

TimePoint Path::get_ready_time(Tier tier, const DrainSchedule& schedule, TimePoint now) {
  RateController& controller = get_controller(tier);
  // Bursts save wake-ups and feed the packet trains and the policer detector, but must not delay a command for long.
  const double frame_count = seconds_per_byte_ > 0 ? 0.004 / (kFrameBytes * seconds_per_byte_) : 2;
  const double max_frame_count = controller.get_rate() < 100 * kFrameBytes && tier == Tier::kElastic ? 1.5 : 2.5;
  const double min_frame_count = controller.get_burst_count() % (avoids_queue(now) ? 64 : 8) == 0 ? 1.5 : 0.5;
  const double burst_bytes = std::max(kFrameBytes * std::clamp(frame_count, min_frame_count, max_frame_count),
                                      std::min(controller.get_rate() * 0.001, 48 * kFrameBytes));
  Duration window = get_window_duration();
  // When many nodes fail over to one shared link at once, each may add only a little before it hears of the others.
  if (tier == Tier::kVideo && contention_ > kSharedLinkContention) {
    const double allowed_bytes = kFailoverBurstBytes + controller.get_send_rate(now) * to_seconds(window);
    window = std::min(window, from_seconds(allowed_bytes / controller.get_rate()));
  }
  if (tier == Tier::kVideo && seconds_per_byte_ == 0) window = 0us;  // Its initial rate is only a guess.
  const TimePoint ready_time = controller.get_ready_time(window, static_cast<std::size_t>(burst_bytes), now);
  if (ready_time > now || tier == Tier::kUrgent) return ready_time;

  const DrainSchedule::Drain drain = schedule.get_next_drain(now);
  if (drain.end - now > 200ms) return ready_time;
  const Duration pause = get_pause_duration(tier, drain, now);
  if (now + pause <= drain.end) return ready_time;
  // Elastic senders keep their spacing, so that they do not all resume at once.
  const TimePoint pause_end = tier == Tier::kElastic ? now + pause : drain.end;
  controller.pause_until(pause_end);
  return pause_end;
}

Duration Path::get_window_duration() const {
  return steady_feedback_delay_ + scale_duration(20ms, get_delay_scale()) + get_ack_loss_allowance();
}

bool Path::is_window_overdue(TimePoint now) const {
  return !loss.has_fades() && liveness.get_unacknowledged_age(now) > get_window_duration();
}

Duration Path::get_ack_loss_allowance() const { return 15ms + scale_duration(50ms, loss.get_loss()); }

Duration Path::estimate_queue_delay(TimePoint now) const {
  return now - sample_time_ < 100ms ? predicted_queue_delay_
                                    : std::min(delay.get_latest_queue_delay(), delay.get_average_queue_delay());
}

Duration Path::estimate_stall_delay(TimePoint now) const {
  return std::max(0us, liveness.get_stall_duration(now) - scale_duration(40ms, loss.get_loss()));
}

Duration Path::get_contention() const { return from_seconds(contention_) + get_policer_delay(); }

TimePoint Path::get_presumed_loss_time(TimePoint send_time) const {
  if (send_time <= report_horizon_ || !liveness.is_alive()) return kDistantPast;
  // While acknowledgements of earlier frames keep coming, this one is behind them in a queue.
  return std::max(send_time + get_feedback_delay(), liveness.get_progress_time()) + get_ack_loss_allowance();
}

Duration Path::get_policer_delay() const {
  return scale_duration(kDelayPerExcessLossPoint, 100 * policer_.get_excess_loss()) +
         scale_duration(kDelayPerImplausibleLossPoint, 100 * std::max(0.0, loss.get_loss() - kMaxPlausibleLoss));
}

Duration Path::get_congestion_level() const { return delay.get_average_queue_delay() + get_policer_delay(); }

double Path::get_congestion_loss() const { return loss.get_overflow_loss() + loss.get_loss() - get_radio_loss(); }

double Path::get_radio_loss() const {
  return std::max(0.0, loss.get_loss() - kLossPerExcessLoss * policer_.get_excess_loss());
}

double Path::get_delay_scale() const {
  return std::clamp(to_seconds(delay.get_min_round_trip().value_or(0us)) / 0.15, 1.0, 4.0);
}

}  // namespace kestrel
