#include "engine/multicast/group_pacer.hpp"

namespace kestrel {
namespace {

// The signs of an overload: the queue delay of two probes or of two inbound frames, or a probe that is overdue.
struct Thresholds {
  Duration probe_delay;
  Duration inbound_delay;
  Duration overdue_duration;
  std::size_t overdue_index;  // Of that probe among the unacknowledged ones, without loss.
};

// Jitter, a small rise of the delay and the queue of the lower classes stay below these.
constexpr Thresholds kDefaultThresholds{55ms, 50ms, 40ms, 1};
// Beyond these, the repeats of commands and the probes of all paths fill a slow link.
constexpr Thresholds kRegulatingThresholds{25ms, 18ms, 5ms, 0};
constexpr double kOverdueIndexPerLoss = 7;
// An inbound delay counts only beside this outbound one, because an access point may hold broadcasts back.
constexpr Duration kMinConfirmingDelay = 10ms;
constexpr Duration kInboundSampleLifetime = 50ms;
// A link that delivers nothing for longer has failed, perhaps only in that direction.
constexpr Duration kMaxQueuedSilence = 250ms;

// The mean queue delay at a regulated rate. A shared medium shows little more until it is full.
constexpr Duration kTargetDelay = 5ms;
constexpr double kMinError = -4;
constexpr double kErrorWeight = 0.15;
// A mean delay above that which the lower classes keep by themselves.
constexpr Duration kBusyDelay = 12ms;
constexpr double kBusyError = 0.6;
// Of the congested rate. A delay above the target lowers the rate only to this share, and a lower rate recovers to it.
constexpr double kRecoveredShare = 0.5;
constexpr double kRecoveryGain = 1;
// Otherwise the relative growth in a second starts at kMinGain, and doubles in each kGainPeriod without a queue.
constexpr double kMinGain = 0.03;
constexpr double kMaxGain = 8;
constexpr double kMaxTolerantGain = 2;  // The tolerance hides the start of a new queue.
constexpr Duration kGainPeriod = 1500ms;
// In bytes per second squared, for all nodes together.
constexpr double kAdditiveIncrease = 2000;
constexpr Duration kQueueMemory = 10s;

constexpr double kMinRate = 1000;
constexpr double kNearMinRate = 1.5 * kMinRate;
// A decrease removes the queue in about this time.
constexpr Duration kDrainDuration = 150ms;
constexpr double kMinDecreaseFactor = 0.6;
constexpr Duration kMinDecreaseInterval = 100ms;
constexpr double kMinEpisodeShare = 0.1;  // Of the congested rate.
constexpr Duration kDrainedDelay = 20ms;
constexpr Duration kMaxPause = 100ms;
// A queue of group packets drains or grows in this time. A longer delay stays within the range of its jitter.
constexpr Duration kSteadyDuration = 300ms;
constexpr Duration kSteadyRange = 30ms;
constexpr Duration kEpisodeProbeInterval = 30ms;
constexpr Duration kMinPingDelay = 30ms;

constexpr Duration kLongQueueDelay = 45ms;
constexpr Duration kMaxReturnInterval = 3s;
constexpr double kReturnDecreaseFactor = 0.3;
constexpr double kMaxNegligibleRate = 3000;
constexpr Duration kMaxPromptForeignDelay = 120ms;
constexpr double kForeignHeadroom = 1.5;
// Several cycles of a TCP sender.
constexpr Duration kForeignQueueMemory = 15s;

constexpr Duration kPacerCredit = 10ms;
constexpr Duration kRampMemory = 300ms;
constexpr Duration kRecentLimit = 100ms;
constexpr Duration kMaxSampleInterval = 200ms;
constexpr Duration kOverloadHangover = 50ms;
constexpr Duration kSaturationHangover = 300ms;
constexpr std::size_t kMaxProbeCount = 64;

const Thresholds& get_thresholds(bool is_own_queue) {
  return is_own_queue ? kRegulatingThresholds : kDefaultThresholds;
}

}  // namespace

GroupPacer::GroupPacer(NodeContext& node, const PeerList& peers, LoadDetector& load_detector, LinkId link,
                       double initial_rate)
    : node_(node),
      peers_(peers),
      load_detector_(load_detector),
      link_(link),
      initial_rate_(initial_rate),
      state_{initial_rate},
      pacer_(initial_rate, kPacerCredit) {}

const PeerPath* GroupPacer::find_path(PeerId member) const {
  const Peer* peer = to_index(member) < peers_.size() ? peers_[to_index(member)].get() : nullptr;
  if (peer == nullptr || peer->get_connection() == nullptr) return nullptr;
  for (const auto& path : peer->get_connection()->get_state().paths) {
    if (path->link.get_id() != link_) continue;
    // A long queue makes every path suspect.
    const bool may_be_queued = path->get_state(node_.now) == PathState::kSuspect && !peer->is_reachable();
    if (path->is_alive() || may_be_queued) return path.get();
  }
  return nullptr;
}

Duration GroupPacer::get_delay_rise(PeerId member) const {
  const auto entry = delay_rises_.find(member);
  return entry != delay_rises_.end() ? entry->second : default_delay_rise_;
}

bool GroupPacer::has_recent_queue() const { return node_.now - state_.queue_time < kQueueMemory; }

bool GroupPacer::is_ramping() const {
  return node_.now - ramp_time_ < kRampMemory && !load_detector_.has_load(link_) && get_tolerance() == 0us;
}

Duration GroupPacer::get_tolerance() const {
  return node_.now - foreign_time_ < kForeignQueueMemory ? foreign_delay_ : 0us;
}

bool GroupPacer::is_link_busy() const { return mean_delay_ > to_seconds(kBusyDelay) && load_detector_.has_load(link_); }

bool GroupPacer::is_link_clear() const {
  return !has_recent_queue() && latest_delay_ <= kDefaultThresholds.probe_delay + get_tolerance() &&
         get_overdue_duration(1).value_or(0us) <= 0us;
}

// A decaying sum understates a load that has just started.
double GroupPacer::get_send_rate() const {
  const Duration duration = std::clamp<Duration>(node_.now - send_start_, kSendRatePeriod / 2, 10 * kSendRatePeriod);
  return sent_bytes_.get_rate(node_.now) / (1 - std::exp(-to_seconds(duration) / to_seconds(kSendRatePeriod)));
}

void GroupPacer::set_rate(double rate) {
  state_.rate = std::max(kMinRate, rate);
  pacer_.set_rate(std::min(state_.rate, max_rate_), node_.now);
}

void GroupPacer::set_initial_rate(double rate) {
  if (state_.rate == std::exchange(initial_rate_, rate)) set_rate(rate);
}

void GroupPacer::set_max_rate(double rate) {
  max_rate_ = rate;
  set_rate(state_.rate);
}

void GroupPacer::add_bytes(std::size_t byte_count) {
  // A packet that passes a rate which no queue has confirmed must not hold back the next ones.
  if (has_recent_queue() || pacer_.get_ready_time() <= node_.now) {
    pacer_.add_bytes(static_cast<double>(byte_count), node_.now);
  }
  if (node_.now - std::exchange(send_time_, node_.now) > 2 * kSendRatePeriod) send_start_ = node_.now;
  sent_bytes_.add_value(static_cast<double>(byte_count), node_.now);
}

void GroupPacer::add_probe(PeerId member) {
  if (probes_.size() < kMaxProbeCount) probes_.push_back({member, node_.now, get_send_rate()});
}

void GroupPacer::add_inbound_sample(PeerId source, Duration queue_delay) {
  inbound_delays_ = {queue_delay - get_delay_rise(source), inbound_delays_[0]};
  inbound_time_ = node_.now;
}

void GroupPacer::mark_limited() {
  if (state_.rate > max_rate_) {
    ramp_time_ = node_.now;
    return;
  }
  limit_time_ = node_.now;
  const PeerPath* path = is_regulating() ? find_path(sampled_probe_.member) : nullptr;
  if (path != nullptr) path->link.get_overhead_budget().suspend_group_resends(node_.now + kSaturationHangover);
}

void GroupPacer::update_rate() {
  read_acknowledgements();
  review_overdue_probes();
  if ((has_recent_queue() || mean_delay_ > to_seconds(kBusyDelay)) && pause_end_ <= node_.now &&
      find_path(sampled_probe_.member) != nullptr) {
    load_detector_.send_query(link_, sampled_probe_.member);
  }
  if (probes_.empty()) {
    // A low rate leaves too few probes to show how the episode ends.
    if (episode_ && node_.now - sample_time_ >= kEpisodeProbeInterval) send_ping(sampled_probe_.member);
  } else if (get_overdue_duration(probes_.size() - 1) > (node_.now - probes_.front().send_time) / 4 + kMinPingDelay) {
    // The probes may all be lost, and nothing follows them during a pause.
    send_ping(probes_.back().member);
  }
}

void GroupPacer::send_ping(PeerId member) {
  const PeerPath* path = find_path(member);
  if (path == nullptr) return;
  peers_[to_index(member)]->get_connection()->request_ping(*path);
  peers_[to_index(member)]->schedule_pass();
  if (probes_.size() == kMaxProbeCount) probes_.pop_back();
  add_probe(member);
}

// The lowest delay counts, so that one member's own queue slows no other.
void GroupPacer::read_acknowledgements() {
  std::erase_if(probes_, [&](const Probe& probe) { return find_path(probe.member) == nullptr; });
  std::optional<Duration> min_delay;
  TimePoint send_time = kDistantPast;
  auto end = probes_.begin();
  for (auto probe = probes_.begin(); probe != probes_.end(); ++probe) {
    const PeerPath& path = *find_path(probe->member);
    if (path.model.get_acknowledged_send_time() < probe->send_time) continue;
    const Duration delay = path.model.delay.get_latest_queue_delay();
    const Duration rise = std::min(delay, get_delay_rise(probe->member));
    if (default_delay_rise_ > 0us) delay_rises_[probe->member] = rise;
    keep_minimum(min_delay, delay - rise);
    send_time = std::max(send_time, path.model.get_acknowledged_send_time());
    sampled_probe_ = *probe;
    end = std::next(probe);
  }
  probes_.erase(probes_.begin(), end);
  if (min_delay) add_sample(*min_delay, send_time);
}

std::optional<Duration> GroupPacer::get_overdue_duration(std::size_t index) const {
  const PeerPath* path = index < probes_.size() ? find_path(probes_[index].member) : nullptr;
  if (path == nullptr) return std::nullopt;
  const DelayEstimator& delay = path->model.delay;
  const Duration rise = get_delay_rise(probes_[index].member);
  // Acknowledgements may return on a slower link. On a shared medium they wait in the same queue as the probes.
  const Duration round_trip =
      std::max(delay.get_min_round_trip().value_or(0us) + 2 * (delay.get_jitter() + rise),
               path->model.get_feedback_delay() - 2 * std::max(0us, delay.get_latest_queue_delay() - rise));
  return node_.now - probes_[index].send_time - round_trip - kMaxAckDelays[to_index(Tier::kUrgent)];
}

// A growing queue delays its own samples, so the sender must stop before they arrive.
void GroupPacer::review_overdue_probes() {
  const TimePoint now = node_.now;
  const Thresholds& thresholds = get_thresholds(is_regulating() || is_ramping());
  const Duration inbound_delay = now - inbound_time_ < kInboundSampleLifetime ? std::ranges::min(inbound_delays_) : 0us;
  if (inbound_delay > thresholds.inbound_delay + get_tolerance() &&
      (latest_delay_ > kMinConfirmingDelay || get_overdue_duration(0) > 0us)) {
    pause_sending(kPollInterval);
    decrease_rate(inbound_delay, now - inbound_delay - kEpisodeProbeInterval);
  }
  if (probes_.empty()) return;
  const PeerPath& path = *find_path(probes_.front().member);
  if (!is_regulating() && now - path.link.receive_time > kMaxQueuedSilence) return;
  const double loss = path.model.loss.get_loss();
  const std::size_t index = thresholds.overdue_index + static_cast<std::size_t>(kOverdueIndexPerLoss * loss);
  if (get_overdue_duration(index) > thresholds.overdue_duration + 2 * get_tolerance()) {
    pause_sending(kPollInterval);
  }
}

void GroupPacer::pause_sending(Duration duration) {
  pause_end_ = std::max(pause_end_, node_.now + duration);
  if (const PeerPath* path = find_path((probes_.empty() ? sampled_probe_ : probes_.front()).member)) {
    path->link.get_overhead_budget().mark_overloaded(pause_end_ + kOverloadHangover);
  }
}

void GroupPacer::add_sample(Duration delay, TimePoint send_time) {
  const Thresholds& thresholds = get_thresholds(is_regulating() || is_ramping());
  const Duration interval = std::min(kMaxSampleInterval, node_.now - std::exchange(sample_time_, node_.now));
  update_average(mean_delay_, to_seconds(delay), kErrorWeight);
  // One sample may have met a burst.
  const Duration lasting_delay = std::min(delay, std::exchange(latest_delay_, delay));
  if (episode_ && delay <= kDrainedDelay && send_time > episode_->start_time) {
    finish_episode();
  }
  if (episode_) episode_->max_delay = std::max(episode_->max_delay, delay);
  if (get_tolerance() > 0us && lasting_delay > kDrainedDelay) foreign_time_ = node_.now;
  if (lasting_delay <= (episode_ ? kDrainedDelay : thresholds.probe_delay + get_tolerance())) {
    return adjust_rate(delay, interval);
  }
  if (episode_ && accept_steady_delay(delay, send_time)) return;
  decrease_rate(delay, send_time);
  if (decrease_time_ == node_.now) pause_sending(std::min(kMaxPause, delay - kDrainedDelay));
}

void GroupPacer::adjust_rate(Duration delay, Duration interval) {
  const bool is_limited = node_.now - limit_time_ < kRecentLimit;
  // A rate that is not in use is not tested.
  if (!is_limited && state_.rate >= state_.congested_rate) return;
  const double period_count =
      to_seconds(std::min<Duration>(node_.now - state_.busy_time, 1min)) / to_seconds(kGainPeriod);
  double gain = std::min(get_tolerance() > 0us ? kMaxTolerantGain : kMaxGain, kMinGain * std::exp2(period_count));
  if (state_.rate < kRecoveredShare * state_.congested_rate || load_detector_.has_load(link_)) {
    gain = std::max(gain, kRecoveryGain);
  }
  const bool may_fall =
      is_limited && is_regulating() && state_.rate > std::max(kNearMinRate, kRecoveredShare * state_.congested_rate);
  const Duration target_delay = is_regulating() ? kTargetDelay : kDefaultThresholds.probe_delay + get_tolerance();
  const double error = std::max(may_fall ? kMinError : 0, 1 - to_seconds(delay) / to_seconds(target_delay));
  if (error < 0) state_.queue_time = node_.now;
  update_average(mean_error_, error, kErrorWeight);
  if (is_regulating() && mean_error_ < kBusyError) state_.busy_time = node_.now;
  const double increase = kAdditiveIncrease / static_cast<double>(peers_.size()) + gain * state_.rate;
  set_rate(state_.rate + increase * error * to_seconds(interval));
}

// A frame that was sent before the last decrease does not show its effect.
void GroupPacer::decrease_rate(Duration delay, TimePoint send_time) {
  const TimePoint now = node_.now;
  if (send_time < decrease_time_ || now - decrease_time_ < kMinDecreaseInterval) return;
  const double send_rate = std::min(get_rate(), std::max(sampled_probe_.send_rate, get_send_rate()));
  if (!episode_) {
    episode_ = {state_, now, send_time, latest_delay_, latest_delay_, delay};
    state_.congested_rate = send_rate;
  }
  const double factor = std::max(kMinDecreaseFactor, 1 - to_seconds(delay) / to_seconds(kDrainDuration));
  set_rate(std::max(factor * send_rate, std::min(state_.rate, kMinEpisodeShare * state_.congested_rate)));
  state_.queue_time = state_.busy_time = decrease_time_ = now;
}

bool GroupPacer::accept_steady_delay(Duration delay, TimePoint send_time) {
  Episode& episode = *episode_;
  if (std::chrono::abs(delay - episode.steady_delay) > kSteadyRange) {
    episode.steady_time = send_time;
    episode.steady_delay = episode.min_delay = delay;
  }
  episode.min_delay = std::min(episode.min_delay, delay);
  if (send_time - episode.steady_time < kSteadyDuration) return false;
  default_delay_rise_ += episode.min_delay;
  for (auto& [member, rise] : delay_rises_) rise += episode.min_delay;
  latest_delay_ -= episode.min_delay;
  state_ = episode.previous_state;
  set_rate(state_.rate);
  // The peak of a long queue of group packets is steady too.
  const Duration rise = get_delay_rise(sampled_probe_.member);
  if (rise < kMaxPromptForeignDelay) tolerate_queue(rise);
  episode_.reset();
  return true;
}

// A queue of group packets returns only after seconds of growth. One that returns at once lowers the rate sharply, and
// one that returns at the minimum rate is other traffic's.
void GroupPacer::finish_episode() {
  const Episode episode = *std::exchange(episode_, std::nullopt);
  foreign_time_ = kDistantPast;
  if (episode.max_delay <= kLongQueueDelay && episode.previous_state.rate > kNearMinRate) return;
  if (node_.now - std::exchange(overload_time_, node_.now) > kMaxReturnInterval) return;
  if (episode.previous_state.rate <= kMaxNegligibleRate) {
    return tolerate_queue(std::max(episode.max_delay, kLongQueueDelay));
  }
  if (load_detector_.has_load(link_)) return;
  set_rate(kReturnDecreaseFactor * state_.rate);
  state_.congested_rate = state_.rate;
}

void GroupPacer::tolerate_queue(Duration delay) {
  foreign_delay_ = scale_duration(delay, kForeignHeadroom);
  foreign_time_ = node_.now;
  state_ = {state_.rate};
}

}  // namespace kestrel
