#include "link/airtime_budget.hpp"

#include <cmath>
#include <utility>

namespace kestrel {
namespace {

// Rates are in bytes per second.
constexpr double kMaxRate = 1e9;
constexpr double kMinRate = 700;
constexpr double kIdleRate = 2 * kStreamRate;  // Lets a node that was not the cause start a stream.
constexpr double kMinCommandRate = kStreamRate / 2;
// All nodes together keep this much while they hear nothing, because a silence may be a fade.
constexpr double kSilentMediumRate = 30'000;
constexpr double kPositionShare = 0.25;
constexpr double kControlShare = 0.1;
constexpr Duration kMaxCredit = 100ms;
// Copies and control frames leave this much credit to first transmissions.
constexpr Duration kOriginalReserve = 60ms;
constexpr Duration kMaxDebt = 500ms;

constexpr Duration kLongQueueDelay = 30ms;
// Without commands on the link, voice yields only to a queue that threatens its own deadline.
constexpr Duration kMaxVoiceQueueDelay = 60ms;
// First transmissions of commands are reduced only behind a queue that they miss their deadline in, and only if they
// are this share of the load.
constexpr Duration kMaxCommandQueueDelay = 50ms;
constexpr double kMinCommandLoadShare = 0.2;
constexpr double kCommandReduction = 0.3;
constexpr double kReductionAtTarget = 0.2;
constexpr double kMaxReduction = 0.5;
constexpr int kPausePerQueueDelay = 4;
constexpr double kDrainedShare = 0.8;
constexpr Duration kReductionInterval = 100ms;
constexpr Duration kMaxDrainWait = 500ms;
// A queue that ends sooner has not ended because of a reduction.
constexpr Duration kMinAnswerDuration = 80ms;
constexpr Duration kMaxEpisodeGap = 400ms;
constexpr Duration kQueueMemory = 1s;
constexpr Duration kHubReportLifetime = 400ms;
constexpr Duration kMinLimitDuration = 5s;
constexpr Duration kMaxLimitDuration = 60s;

// A rate grows by `min_share` of itself and of `offset` each second. That share doubles with each `doubling_time` since
// the last queue, up to `max_share`, so that the limit ends soon after the overload.
struct Growth {
  [[nodiscard]] double apply(double rate, Duration interval, Duration queue_age) const {
    const double doublings =
        std::min(to_seconds(queue_age) / to_seconds(doubling_time), std::log2(max_share / min_share));
    return std::min(kMaxRate, rate + min_share * std::exp2(doublings) * (rate + offset) * to_seconds(interval));
  }

  double min_share;
  double max_share;
  Duration doubling_time;
  double offset;
};

constexpr Growth kGrowthNearCapacity{0.045, 0.7, 2s, 2000};
constexpr Growth kGrowthBelowCapacity{0.3, 1.2, 700ms, 2000};
constexpr Growth kCommandGrowth{0.15, 2.4, 700ms, 13'000};
constexpr Duration kMaxGrowthInterval = 1500ms;
// Over the mean of the last half second, this lets positions grow by a fifth in a second.
constexpr double kMaxPositionGrowth = 1.1;

// The precautionary copies of more talkers than this can fill a narrowband medium before any of them learns of it.
constexpr double kMaxTalkerCount = 4.5;
// Nodes leave the economy at random times within about this long, so that the load rises in small steps.
constexpr Duration kEconomyDuration = 3s;
constexpr Duration kMinEconomyDuration = kEconomyDuration / 4;
constexpr double kLimitedMissTarget = 0.005;
constexpr double kEconomyMissTarget = 0.0008;
constexpr double kMaxLoss = 0.9;

void charge_pacer(Pacer& pacer, double cost, TimePoint now) {
  if (pacer.get_ready_time() < now + kMaxDebt) pacer.add_bytes(cost, now);
}

}  // namespace

AirtimeBudget::Priority AirtimeBudget::get_priority(FrameLabel label, TimePoint now) const {
  if (label.kind == FrameKind::kFeedback) return Priority::kExempt;
  if (!label.has_data()) return Priority::kControl;
  if (load_.has_own_controller(label.traffic_class, now)) return Priority::kExempt;
  const bool is_copy = label.kind == FrameKind::kCopy;
  if (label.traffic_class == TrafficClass::kCommand) {
    // The origin of a route limits its commands.
    if (label.kind == FrameKind::kRelayed) return Priority::kExempt;
    return is_copy ? Priority::kCommandCopy : Priority::kCommand;
  }
  if (is_copy) return Priority::kCopy;
  return label.traffic_class == TrafficClass::kVoice ? Priority::kVoice : Priority::kPosition;
}

TimePoint AirtimeBudget::get_ready_time(FrameLabel label, TimePoint now) const {
  const bool is_ramped = now < ramp_end_ && label.traffic_class == TrafficClass::kPosition && label.has_data() &&
                         get_priority(label, now) != Priority::kExempt;
  return std::max(is_limited(now) ? get_limit_time(label, now) : kDistantPast,
                  is_ramped ? position_ramp_.get_ready_time() : kDistantPast);
}

TimePoint AirtimeBudget::get_limit_time(FrameLabel label, TimePoint now) const {
  const TimePoint spare_time = pacer_.get_ready_time() + kOriginalReserve;
  switch (get_priority(label, now)) {
    case Priority::kExempt:
      return kDistantPast;
    case Priority::kCommand:
      return command_pacer_.get_ready_time();
    case Priority::kCommandCopy:
      return command_copy_pacer_.get_ready_time();
    case Priority::kVoice:
      return pacer_.get_ready_time();
    case Priority::kPosition:
      return std::min(spare_time - kOriginalReserve / 2, position_pacer_.get_ready_time());
    case Priority::kCopy:
      return spare_time;
    case Priority::kControl:
      break;
  }
  return std::min(spare_time, control_pacer_.get_ready_time());
}

void AirtimeBudget::add_sent_frame(FrameLabel label, std::size_t wire_size, TimePoint now) {
  load_.add_frame(wire_size, label.has_data() ? label.traffic_class : TrafficClass::kCommand, now);
  if (label.has_data() && label.traffic_class == TrafficClass::kCommand) load_.mark_command(now);
  const Priority priority = get_priority(label, now);
  if (priority == Priority::kExempt) return;
  // A probe and a handshake message each cause an answer.
  const double cost = (static_cast<double>(wire_size) + kFrameCost) *
                      (label.kind == FrameKind::kProbe || label.kind == FrameKind::kHandshake ? 2 : 1);
  const bool is_command = priority == Priority::kCommand;
  DecayingSum& command_cost = is_command ? command_cost_ : command_copy_cost_;
  (priority <= Priority::kCommandCopy ? command_cost : sent_cost_).add_value(cost, now);
  if (label.has_data() && label.traffic_class == TrafficClass::kPosition && load_.has_group_load(now)) {
    charge_position_ramp(cost, now);
  }
  if (!is_limited(now)) return;
  bool is_exhausted = pacer_.get_ready_time() + kOriginalReserve > now;
  if (priority <= Priority::kCommandCopy) {
    Pacer& pacer = is_command ? command_pacer_ : command_copy_pacer_;
    charge_pacer(pacer, cost, now);
    is_exhausted = pacer.get_ready_time() > now;
  } else {
    charge_pacer(is_exhausted && priority == Priority::kControl ? control_pacer_ : pacer_, cost, now);
    if (priority == Priority::kPosition) charge_pacer(position_pacer_, cost, now);
  }
  if (is_exhausted) limit_end_ = std::max(limit_end_, now + limit_duration_);
}

void AirtimeBudget::charge_position_ramp(double cost, TimePoint now) {
  position_cost_.add_value(cost, now);
  const double growth = get_queue_delay(now) > kTargetQueueDelay ? 1 : kMaxPositionGrowth;
  position_ramp_.set_rate(std::max(kStreamRate, growth * position_cost_.get_rate(now)), now);
  if (now < ramp_end_) charge_pacer(position_ramp_, cost, now);
  if (position_ramp_.get_ready_time() > now || (has_queue(now) && pacer_.get_ready_time() + kOriginalReserve > now)) {
    ramp_end_ = now + kMinLimitDuration;
  }
}

// The congestion controller of positions needs prompt acknowledgements.
bool AirtimeBudget::is_deferring(TimePoint now) const {
  return now < crowded_end_ || (is_limited(now) && (load_.has_many_nodes() || load_.get_talker_count(now) > 0.5));
}

bool AirtimeBudget::has_queue(TimePoint now) const { return is_limited(now) && now - queue_time_ < kQueueMemory; }

bool AirtimeBudget::is_contended(TimePoint now) const {
  return has_queue(now) && load_.has_several_senders(now) &&
         attribution_.may_be_overloaded(load_.get_cost_rate(now), now);
}

bool AirtimeBudget::has_long_queue(TimePoint now) const {
  return has_queue(now) && get_queue_delay(now) > kLongQueueDelay;
}

Duration AirtimeBudget::get_queue_delay(TimePoint now) const {
  return std::max(filters_[0].get_median(now), filters_[1].get_median(now));
}

LinkReport AirtimeBudget::make_report(TimePoint now) const {
  return {.is_deferring = is_deferring(now),
          .has_queue = has_queue(now),
          .is_near_capacity = is_limited(now) && attribution_.is_near_capacity(load_.get_cost_rate(now), now)};
}

int AirtimeBudget::count_transmissions(double loss, TimePoint now) const {
  const double miss_target = is_limited(now) ? kLimitedMissTarget : kEconomyMissTarget;
  return loss <= miss_target ? 1
                             : static_cast<int>(std::ceil(std::log(miss_target) / std::log(std::min(loss, kMaxLoss))));
}

double AirtimeBudget::get_own_rate(TimePoint now) const {
  const double send_rate = std::max(kStreamRate / 2, sent_cost_.get_rate(now));
  return is_limited(now) ? std::min(get_rate(), send_rate) : send_rate;
}

void AirtimeBudget::add_queue_sample(const QueueSample& sample, TimePoint now) {
  if (sample.queue.has_delay_risen) {
    delay_rise_time_ = now;
    if (!is_contended(now)) command_pacer_.set_rate(kMaxRate, now);
  }
  if (sample.is_from_hub && sample.peer_link) {
    hub_report_time_ = now;
    hub_report_ = *sample.peer_link;
  }
  QueueDelayFilter& filter = filters_[sample.is_inbound ? 1 : 0];
  // After a rise of the link's delay, a peer whose path is sparse reports a queue until it has verified the rise too.
  const bool is_corroborated =
      (sample.peer_link && sample.peer_link->has_queue && now - delay_rise_time_ > kQueueMemory) ||
      now - silence_time_ < kReductionInterval;
  if (!filter.add_sample(sample.queue.delay, is_corroborated, now)) return;
  const Duration queue_delay = get_queue_delay(now);
  long_queue_start_ = queue_delay > kLongQueueDelay ? std::min(long_queue_start_, now) : kNever;
  const bool is_hub_loaded = hub_report_.is_near_capacity && now - hub_report_time_ < kHubReportLifetime;
  const bool has_group_backlog = load_.has_group_load(now) && (load_.has_known_commands(now) || now < ramp_end_);
  attribution_.add_sample({queue_delay, load_.get_cost_rate(now), get_own_rate(now), is_hub_loaded, has_group_backlog},
                          now);
  // Each turn that voice and its acknowledgements save goes to video, whatever the rate of the medium.
  if (sample.has_costly_turns) crowded_end_ = now + kQueueMemory;
  if (has_yielding_load(now) || (attribution_.is_tolerated() && !is_hub_loaded)) {
    limit_end_ = std::min(limit_end_, now);
    economy_end_ = kDistantPast;
    return;
  }
  track_economy(sample, now);
  if (filter.get_median(now) > kTargetQueueDelay) {
    start_limit(now);
    queue_time_ = now;
    checkpoint_->first_sample_time = std::min(checkpoint_->first_sample_time, now);
    if (attribution_.needs_reduction() && (load_.may_delay_higher_class(now) || queue_delay > kMaxVoiceQueueDelay)) {
      reduce_rates(queue_delay, now);
    }
  } else if (is_limited(now) && queue_delay <= kTargetQueueDelay && !undo_reductions(sample, now)) {
    raise_rates(now);
  }
}

// A sparse sender with its own queue is not delayed even on a full medium, so it cannot show that a queue has ended.
void AirtimeBudget::add_broadcast_sample(const QueueReport& queue, bool has_voice, TimePoint now) {
  if (has_voice || queue.delay > kTargetQueueDelay || !has_queue(now)) {
    add_queue_sample({.is_inbound = true, .queue = queue}, now);
  }
}

void AirtimeBudget::track_economy(const QueueSample& sample, TimePoint now) {
  if (load_.get_talker_count(now) > kMaxTalkerCount) crowded_end_ = now + kQueueMemory;
  // A sender whose acknowledgements are deferred would repeat every packet.
  if (!sample.peer_link || !sample.peer_link->is_deferring) return;
  const Duration random_delay = load_.has_many_nodes() ? scale_duration(kEconomyDuration, stream_phase_) : 0us;
  economy_end_ = std::max(economy_end_, now + kMinEconomyDuration + random_delay);
}

void AirtimeBudget::handle_stream_start(double phase, TimePoint now) {
  stream_phase_ = phase;
  // An idle node has too few samples to have regained its rate.
  if (is_limited(now) && !has_queue(now)) set_rate(std::max(get_rate(), kIdleRate), now);
  if (!load_.has_many_nodes() || has_yielding_load(now) || attribution_.is_tolerated()) return;
  economy_end_ = std::max(economy_end_, now + kMinEconomyDuration + scale_duration(kEconomyDuration, phase));
}

// A hub that gets only its share of a full medium cannot answer, so its spokes would never learn of the queue.
void AirtimeBudget::handle_silence(TimePoint now) {
  if (!load_.has_many_nodes() || has_yielding_load(now)) return;
  start_limit(now);
  silence_time_ = now;
  if (now - reduction_time_ < kReductionInterval) return;
  const double min_rate = std::min(get_rate(), kSilentMediumRate / static_cast<double>(load_.get_node_count()));
  apply_reduction(std::max(min_rate, (1 - kMaxReduction) * get_own_rate(now)), 0us, now);
}

// Starts the limit, or prolongs it.
void AirtimeBudget::start_limit(TimePoint now) {
  if (!is_limited(now)) {
    checkpoint_ = {now, kMaxRate, kMaxRate, kMaxRate, limit_end_, limit_duration_};
    // The end of the limit raises the load in one step, so the limit lasts longer each time that a queue soon follows.
    limit_duration_ =
        now - limit_end_ < 4 * limit_duration_ ? std::min(kMaxLimitDuration, 3 * limit_duration_) : kMinLimitDuration;
    reduction_time_ = kDistantPast;
    pacer_ = Pacer(1, kMaxCredit);
    command_pacer_ = command_copy_pacer_ = Pacer(kMaxRate, kMaxCredit / 2);
    set_rate(std::max(kIdleRate, sent_cost_.get_rate(now)), now);
  } else if (!checkpoint_ || now - std::max(queue_time_, silence_time_) > kMaxEpisodeGap) {
    checkpoint_ = {now,        get_rate(),     command_pacer_.get_rate(), command_copy_pacer_.get_rate(),
                   limit_end_, limit_duration_};
  }
  growth_time_ = now;
  limit_end_ = now + limit_duration_;
}

void AirtimeBudget::reduce_rates(Duration queue_delay, TimePoint now) {
  // The last reduction needs a round trip to take effect, and was enough if the queue is draining.
  const Duration age = now - reduction_time_;
  if (age < kReductionInterval + std::min(queue_delay, kReductionInterval / 2) ||
      (age < kMaxDrainWait && queue_delay < scale_duration(reduction_delay_, kDrainedShare))) {
    return;
  }
  reduce_command_rates(queue_delay, now);
  const double send_rate = sent_cost_.get_rate(now);
  if (send_rate < kStreamRate / 4 && get_rate() >= kIdleRate) return set_rate(kIdleRate, now);
  const double rate = get_own_rate(now);
  const double reduction =
      std::min(kMaxReduction, kReductionAtTarget * to_seconds(queue_delay) / to_seconds(kTargetQueueDelay));
  apply_reduction(send_rate < rate / 3 ? rate : (1 - reduction) * rate, queue_delay, now);
  // Among several talkers, the queue grows while the last of them learns of it. A pause drains it sooner than the rate.
  const bool is_hub_deferring = hub_report_.is_deferring && now - hub_report_time_ < kHubReportLifetime;
  if (!load_.has_several_talkers(now) && !(load_.has_many_nodes() && is_hub_deferring)) return;
  charge_pacer(pacer_, get_rate() * to_seconds(std::min(kPausePerQueueDelay * queue_delay, kMaxCredit)), now);
}

void AirtimeBudget::reduce_command_rates(Duration queue_delay, TimePoint now) {
  if (queue_delay > kLongQueueDelay && now - command_copy_reduction_time_ > kReductionInterval * 3 / 2) {
    command_copy_reduction_time_ = now;
    const double rate =
        std::min(command_copy_pacer_.get_rate(), std::max(kStreamRate, command_copy_cost_.get_rate(now)));
    command_copy_pacer_.set_rate(std::max(kMinCommandRate, (1 - kMaxReduction) * rate), now);
  }
  // Without contention, a delay probe drains the queue. With it, the other rates have had kMaxEpisodeGap to do so.
  const double send_rate = command_cost_.get_rate(now);
  if (is_contended(now) && queue_delay > kMaxCommandQueueDelay && long_queue_start_ < now - kMaxEpisodeGap &&
      now - command_reduction_time_ > kReductionInterval + queue_delay &&
      send_rate > kMinCommandLoadShare * load_.get_cost_rate(now)) {
    command_reduction_time_ = now;
    const double rate = std::min(command_pacer_.get_rate(), send_rate);
    command_pacer_.set_rate(std::max(kMinCommandRate, (1 - kCommandReduction) * rate), now);
  }
}

void AirtimeBudget::apply_reduction(double rate, Duration queue_delay, TimePoint now) {
  // Lower classes must yield first.
  set_rate(std::max({rate, kMinRate, load_.get_controlled_rate(now)}), now);
  // The credit of a higher rate would delay the effect.
  if (pacer_.get_ready_time() < now) pacer_.add_bytes(get_rate() * to_seconds(now - pacer_.get_ready_time()), now);
  reduction_time_ = now;
  reduction_delay_ = queue_delay;
}

// Call when the queue has ended. The reductions did not end it if it is now verified as the link's own delay, or if it
// was a stall or a burst that ended before they could act. Returns true in those cases.
bool AirtimeBudget::undo_reductions(const QueueSample& sample, TimePoint now) {
  const std::optional<Checkpoint> checkpoint = std::exchange(checkpoint_, std::nullopt);
  if (!checkpoint) return false;
  // This node's frames are too few to time the queue of a hub.
  const bool is_confirmed = load_.has_many_nodes() && sample.peer_link && sample.peer_link->has_queue;
  const bool is_brief = !is_confirmed && checkpoint->first_sample_time > now - kMinAnswerDuration;
  if (!is_brief && delay_rise_time_ <= checkpoint->time) return false;
  set_rate(checkpoint->rate, now);
  command_pacer_.set_rate(checkpoint->command_rate, now);
  command_copy_pacer_.set_rate(checkpoint->command_copy_rate, now);
  limit_end_ = checkpoint->limit_end;
  limit_duration_ = checkpoint->limit_duration;
  return true;
}

void AirtimeBudget::raise_rates(TimePoint now) {
  const Duration interval = std::min(now - std::exchange(growth_time_, now), kMaxGrowthInterval);
  const bool is_near_capacity = now - hub_report_time_ < kHubReportLifetime
                                    ? hub_report_.is_near_capacity
                                    : attribution_.is_near_capacity(load_.get_cost_rate(now), now);
  const Growth& growth = is_near_capacity ? kGrowthNearCapacity : kGrowthBelowCapacity;
  set_rate(growth.apply(get_rate(), interval, now - std::max(queue_time_, silence_time_)), now);
  command_pacer_.set_rate(kCommandGrowth.apply(command_pacer_.get_rate(), interval, now - command_reduction_time_),
                          now);
  command_copy_pacer_.set_rate(
      kCommandGrowth.apply(command_copy_pacer_.get_rate(), interval, now - command_copy_reduction_time_), now);
}

void AirtimeBudget::set_rate(double rate, TimePoint now) {
  pacer_.set_rate(rate, now);
  position_pacer_.set_rate(kPositionShare * rate, now);
  control_pacer_.set_rate(kControlShare * rate, now);
}

}  // namespace kestrel
