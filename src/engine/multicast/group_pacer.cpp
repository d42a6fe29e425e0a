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
// A queue of group packets drains or grows. A longer delay stays within the range of its jitter.
constexpr Duration kSteadyRange = 30ms;

// The pings of all senders together must not sustain a queue, so these intervals grow with their number.
constexpr Duration kMinProbeInterval = 30ms;
constexpr Duration kEpisodeProbeIntervalPerSender = 12ms;
constexpr Duration kPingPairIntervalPerSender = 20ms;
constexpr Duration kMinPingDelay = 30ms;
// A longer delay is neither jitter nor a run of losses.
constexpr Duration kMaxSearchDelay = 130ms;
constexpr Duration kJitterSearchDuration = 1s;
constexpr Duration kJitterRenewalInterval = 500ms;

constexpr Duration kLongQueueDelay = 45ms;
constexpr Duration kMaxReturnInterval = 3s;
constexpr double kReturnDecreaseFactor = 0.3;
// For each of a few senders.
constexpr double kMaxNegligibleRate = 3000;
// For all senders together: a rate, or a share of one sender's rate before the first episode.
constexpr double kNegligibleRate = 5000;
constexpr double kNegligibleShare = 1.0 / 16;
// Of that earlier rate, once the queue counts as other traffic's.
constexpr double kRestoredShare = 0.25;
constexpr Duration kMemberSampleLifetime = 400ms;
constexpr Duration kMaxSampleGap = 2s;
constexpr Duration kMaxPromptForeignDelay = 120ms;
// Voice could meet its deadline at a shorter delay, so it waits for only this many senders to yield.
constexpr double kMaxPromptSenderCount = 4;
constexpr double kForeignHeadroom = 1.5;
// Several cycles of a TCP sender.
constexpr Duration kForeignQueueMemory = 15s;

constexpr Duration kPacerCredit = 10ms;
constexpr Duration kRampMemory = 300ms;
// A rate that limits a new load grows to it within this time.
constexpr Duration kRampDuration = 2s;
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
      medium_(load_detector.get_medium(link)),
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
  if (node_.now - send_time_ > kQueueMemory) first_send_time_ = node_.now;
  if (node_.now - std::exchange(send_time_, node_.now) > 2 * kSendRatePeriod) send_start_ = node_.now;
  sent_bytes_.add_value(static_cast<double>(byte_count), node_.now);
}

void GroupPacer::add_probe(PeerId member, bool is_ping) {
  medium_.jitter.add_probe(member, is_ping, node_.now);
  if (probes_.size() < kMaxProbeCount) probes_.push_back({member, node_.now, get_send_rate()});
}

void GroupPacer::add_inbound_sample(PeerId source, Duration queue_delay) {
  inbound_delays_ = {queue_delay - get_delay_rise(source) - get_jitter(), inbound_delays_[0]};
  inbound_time_ = node_.now;
}

void GroupPacer::mark_limited() {
  if (state_.rate > max_rate_) {
    ramp_time_ = node_.now;
    return;
  }
  limit_time_ = node_.now;
  if (!has_recent_queue() && node_.now - first_send_time_ < kRampDuration) ramp_time_ = node_.now;
  const PeerPath* path = is_regulating() ? find_path(sampled_probe_.member) : nullptr;
  if (path != nullptr) path->link.get_overhead_budget().suspend_group_resends(node_.now + kSaturationHangover);
}

void GroupPacer::update_rate() {
  update_jitter();
  read_acknowledgements();
  review_overdue_probes();
  if ((has_recent_queue() || mean_delay_ > to_seconds(kBusyDelay)) && pause_end_ <= node_.now &&
      find_path(sampled_probe_.member) != nullptr) {
    load_detector_.send_query(link_, sampled_probe_.member);
  }
  // Only a queue that outlasts every sender's pause can be another's.
  if (episode_ && is_regulating() && latest_delay_ > kDefaultThresholds.probe_delay + get_tolerance() &&
      has_many_senders()) {
    pause_sending(kPollInterval);
  }
  send_due_ping_pair();
  send_due_ping();
}

void GroupPacer::send_due_ping() {
  const TimePoint now = node_.now;
  if (probes_.empty()) {
    if (!episode_ && !foreign_detector_) return;
    // A low rate leaves too few probes to show how the queue changes.
    const Duration interval = scale_duration(episode_ ? kEpisodeProbeIntervalPerSender : kMinProbeInterval,
                                             medium_.get_weighted_sender_count());
    if (now - sample_time_ >= std::max(kMinProbeInterval, interval)) {
      send_ping(sampled_probe_.member);
    }
    return;
  }
  // The probes may all be lost, and nothing follows them during a pause. Their resends wait for an answer too.
  const bool may_be_lost = !has_recent_queue() && latest_delay_ <= kMinConfirmingDelay &&
                           get_overdue_duration(1) > 0us && get_overdue_duration(0) < kMaxSearchDelay &&
                           now - probes_.back().send_time >= kMinProbeInterval;
  if (may_be_lost || get_overdue_duration(probes_.size() - 1) > (now - probes_.front().send_time) / 4 + kMinPingDelay) {
    send_ping(probes_.back().member);
  }
}

void GroupPacer::send_due_ping_pair() {
  const TimePoint now = node_.now;
  const bool is_searching = now - first_episode_time_ < kJitterSearchDuration ||
                            (has_recent_queue() && medium_.jitter.is_jitter_suspected(now)) ||
                            (foreign_detector_ && foreign_detector_->has_queue());
  const Duration interval = is_searching
                                ? scale_duration(kPingPairIntervalPerSender, std::max(2.0, medium_.get_sender_count()))
                                : kJitterRenewalInterval;
  const auto pair = medium_.jitter.get_probe_pair();
  if (!pair || (!is_searching && jitter_ == 0us) || now - ping_pair_time_ < interval ||
      now - std::max(send_time_, limit_time_) > kJitterSearchDuration || latest_delay_ > kMaxSearchDelay ||
      get_overdue_duration(0) > kMaxSearchDelay) {
    return;
  }
  ping_pair_time_ = now;
  for (const PeerId member : *pair) send_ping(member);
}

void GroupPacer::send_ping(PeerId member) {
  const PeerPath* path = find_path(member);
  if (path == nullptr) return;
  peers_[to_index(member)]->get_connection()->request_ping(*path);
  peers_[to_index(member)]->schedule_pass();
  if (probes_.size() == kMaxProbeCount) probes_.pop_back();
  add_probe(member, true);
}

void GroupPacer::update_jitter() {
  const auto find_sample = [&](PeerId member) -> std::optional<JitterDetector::Sample> {
    const PeerPath* path = find_path(member);
    if (path == nullptr) return std::nullopt;
    return {{path->model.get_acknowledged_send_time(),
             std::max(0us, path->model.delay.get_latest_queue_delay() - get_delay_rise(member))}};
  };
  medium_.jitter.read_samples(find_sample, node_.now);
  if (std::exchange(jitter_, get_jitter()) >= get_jitter() || !has_recent_queue()) return;
  // The recent episodes took this jitter for a queue.
  state_ = uncongested_state_;
  set_rate(state_.rate);
  episode_.reset();
  latest_delay_ = 0us;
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
  if (min_delay) add_sample(std::max(0us, *min_delay - jitter_), send_time);
}

std::optional<Duration> GroupPacer::get_overdue_duration(std::size_t index) const {
  const PeerPath* path = index < probes_.size() ? find_path(probes_[index].member) : nullptr;
  if (path == nullptr) return std::nullopt;
  const DelayEstimator& delay = path->model.delay;
  const Duration rise = get_delay_rise(probes_[index].member) + jitter_;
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
    decrease_rate(inbound_delay, now - inbound_delay - kMinProbeInterval);
  }
  if (probes_.empty()) return;
  const PeerPath& path = *find_path(probes_.front().member);
  if (!is_regulating() && now - path.link.receive_time > kMaxQueuedSilence) return;
  const auto loss_count = static_cast<std::size_t>(kOverdueIndexPerLoss * path.model.loss.get_loss());
  // So many copies in a row are probably queued, and their resends would multiply the queue before the pause starts.
  if (get_overdue_duration(1 + loss_count) > 0us) {
    path.link.get_overhead_budget().suspend_group_resends(now + kPollInterval);
  }
  if (get_overdue_duration(thresholds.overdue_index + loss_count) > thresholds.overdue_duration + 2 * get_tolerance()) {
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
  if (node_.now - sample_time_ > kMaxSampleGap) foreign_detector_.reset();
  const Duration interval = std::min(kMaxSampleInterval, node_.now - std::exchange(sample_time_, node_.now));
  update_average(mean_delay_, to_seconds(delay), kErrorWeight);
  // One sample may have met a burst.
  Duration lasting_delay = std::min(delay, std::exchange(latest_delay_, delay));
  // Successive samples of one member may show only its own delay.
  if (sampled_probe_.member != member_samples_[0].member) member_samples_[1] = member_samples_[0];
  member_samples_[0] = {sampled_probe_.member, delay, node_.now};
  if (!episode_ && node_.now - member_samples_[1].time < kMemberSampleLifetime) {
    lasting_delay = std::min(lasting_delay, member_samples_[1].delay);
  }
  if (accept_foreign_queue(delay, send_time)) return;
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
  if (!has_recent_queue()) {
    uncongested_state_ = state_;
    uncongested_send_rate_ = send_rate;
    if (now - first_episode_time_ > kMaxReturnInterval) first_episode_time_ = now;
  }
  if (!episode_) {
    episode_ = {state_, now, send_time, latest_delay_, latest_delay_, delay};
    state_.congested_rate = send_rate;
  }
  const double factor = std::max(kMinDecreaseFactor, 1 - to_seconds(delay) / to_seconds(kDrainDuration));
  set_rate(std::max(factor * send_rate, std::min(state_.rate, kMinEpisodeShare * state_.congested_rate)));
  state_.queue_time = state_.busy_time = decrease_time_ = now;
}

// A queue that the other senders share delays the acknowledgements too.
bool GroupPacer::is_queue_shared(Duration delay) const {
  const PeerPath* path = find_path(sampled_probe_.member);
  if (path == nullptr) return true;
  const DelayEstimator& estimator = path->model.delay;
  const Duration reverse_delay = path->model.get_feedback_delay() - estimator.get_min_round_trip().value_or(0us) -
                                 estimator.get_latest_queue_delay();
  return reverse_delay > delay / 3;
}

bool GroupPacer::accept_steady_delay(Duration delay, TimePoint send_time) {
  Episode& episode = *episode_;
  if (std::chrono::abs(delay - episode.steady_delay) > kSteadyRange) {
    episode.steady_time = send_time;
    episode.steady_delay = episode.min_delay = delay;
  }
  episode.min_delay = std::min(episode.min_delay, delay);
  double sender_count = is_queue_shared(delay) ? medium_.get_weighted_sender_count() : 1;
  if (delay < kMaxPromptForeignDelay) sender_count = std::min(sender_count, kMaxPromptSenderCount);
  // The longer a queue of group packets, the longer its peak.
  if (send_time - episode.steady_time < std::max(get_yield_duration(sender_count), delay)) return false;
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

// A queue of group packets returns only after seconds of growth. One that returns at once lowers the rate sharply.
// With few senders, one that returns at the minimum rate is other traffic's.
void GroupPacer::finish_episode() {
  const Episode episode = *std::exchange(episode_, std::nullopt);
  foreign_time_ = kDistantPast;
  if (episode.max_delay <= kLongQueueDelay && episode.previous_state.rate > kNearMinRate) return;
  if (node_.now - std::exchange(overload_time_, node_.now) > kMaxReturnInterval) return;
  if (episode.previous_state.rate <= kMaxNegligibleRate && !has_many_senders()) {
    return tolerate_queue(std::max(episode.max_delay, kLongQueueDelay));
  }
  if (load_detector_.has_load(link_)) return;
  set_rate(kReturnDecreaseFactor * state_.rate);
  state_.congested_rate = state_.rate;
}

bool GroupPacer::accept_foreign_queue(Duration delay, TimePoint send_time) {
  const double sender_count = medium_.get_weighted_sender_count();
  const double negligible_rate =
      std::max(kNearMinRate, std::max(kNegligibleRate, kNegligibleShare * uncongested_send_rate_) / sender_count);
  const bool is_paused = episode_ && pause_end_ > node_.now - kPollInterval;
  if (!has_recent_queue() || (state_.rate > negligible_rate && !is_paused)) {
    foreign_detector_.reset();
    return false;
  }
  if (!foreign_detector_) foreign_detector_.emplace(node_.now);
  const std::optional<Duration> peak_delay = foreign_detector_->add_sample(
      {send_time, delay, sender_count, medium_.get_inbound_bytes(), negligible_rate}, node_.now);
  if (!peak_delay) return false;
  foreign_detector_.reset();
  episode_.reset();
  tolerate_queue(*peak_delay);
  set_rate(std::max(state_.rate, kRestoredShare * uncongested_send_rate_));
  return true;
}

void GroupPacer::tolerate_queue(Duration delay) {
  foreign_delay_ = std::max(get_tolerance(), scale_duration(delay, kForeignHeadroom));
  foreign_time_ = node_.now;
  state_ = {state_.rate};
}

}  // namespace kestrel
