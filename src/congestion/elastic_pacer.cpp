#include "congestion/elastic_pacer.hpp"

#include <utility>

#include "congestion/tuning.hpp"

namespace kestrel {
namespace {

constexpr double kMinRate = 500;
constexpr double kMaxContestedRate = 20'000;
constexpr double kPairBytes = 2 * kLargeFrameBytes;
// Shares of the bandwidth.
constexpr double kMaxRealTimeShare = 0.8;
constexpr double kWarmStartShare = 0.8;
constexpr double kRecoveryShare = 0.6;
constexpr double kMaxStarvedShare = 0.25;
constexpr double kContestedShare = 0.03;
constexpr double kUrgentShare = 0.01;
constexpr double kMaxShare = 1.5;
// A thin link that is never idle hides a frame's wait in its base delay.
constexpr double kMaxThinShare = 0.85;
// With less contention than this, the sender is alone on the path.
constexpr Duration kMaxIdleContention = 500us;
constexpr Duration kPolicerLifetime = 60s;
// The time after an overload in which the ceiling doubles, along a cubic curve.
constexpr double kPolicerDoublingSeconds = 35;
// Each burst of radio loss that passes for a policer lowers its rate by more than this factor. Until another overload
// confirms such a fall, the ceiling returns to the earlier rate with a shorter doubling time.
constexpr double kMaxPolicedRateRatio = 1.4;
constexpr double kUnconfirmedDoublingSeconds = 3;
// For this long, the loss estimate still reflects an overload.
constexpr Duration kOverloadLossLifetime = 1500ms;
// Outlasts the pauses of a sender at the minimum rate.
constexpr Duration kUrgencyLifetime = 8s;
constexpr int kBacklogLifetimeInRounds = 4;
constexpr double kMaxUnusedFactor = 3;

}  // namespace

bool ElasticPacer::add_frame(std::size_t wire_size, Tier tier, Duration max_debt, TimePoint now) {
  const auto byte_count = static_cast<double>(wire_size);
  const bool is_elastic = tier == Tier::kElastic;
  const TimePoint ready_time = pacer_.get_ready_time();
  // A burst that the assured rate starts replaces the debt, which would otherwise outlast that rate.
  if (is_elastic && assured_rate_ > kMinRate && send_time_ != now && ready_time > now) {
    pacer_.add_bytes(-get_rate() * to_seconds(ready_time - now), now);
  }
  if (is_elastic || ready_time < now + max_debt) pacer_.add_bytes(byte_count, now);
  if (is_elastic) {
    burst_bytes_ = byte_count + (std::exchange(send_time_, now) == now ? burst_bytes_ : 0);
  } else {
    real_time_bytes_.add_value(byte_count, now);
  }
  return is_elastic || ready_time <= now;
}

// Elastic traffic keeps kMinRate even where real-time traffic alone exceeds the rate.
TimePoint ElasticPacer::get_ready_time() const {
  return std::min({pacer_.get_ready_time(), send_time_ + from_seconds(kPairBytes / kMinRate), get_assured_time()});
}

TimePoint ElasticPacer::get_assured_time() const {
  return assured_rate_ > kMinRate ? send_time_ + from_seconds(burst_bytes_ / assured_rate_) : kNever;
}

bool ElasticPacer::is_active(TimePoint now) const {
  return now - std::max(backlog_time_, send_time_) <= 1s + from_seconds(kPairBytes / get_rate());
}

bool ElasticPacer::has_urgent_backlog(TimePoint now) const { return now - urgent_backlog_time_ <= kUrgencyLifetime; }

bool ElasticPacer::is_starved(double link_rate, TimePoint now) const {
  const double real_time_rate = real_time_bytes_.get_rate(now);
  return now - backlog_time_ <= 200ms + from_seconds(kPairBytes / std::max(kMinRate, get_rate() - real_time_rate)) &&
         real_time_rate < kMaxRealTimeShare * link_rate &&
         get_rate() - real_time_rate < kMaxStarvedShare * (link_rate - real_time_rate);
}

bool ElasticPacer::is_displaced(double link_rate, TimePoint now) const {
  return now - backlog_time_ <= 200ms && real_time_bytes_.get_rate(now) >= kMaxRealTimeShare * link_rate;
}

double ElasticPacer::get_policed_rate(TimePoint now) const {
  return now - policed_time_ < kPolicerLifetime ? policed_rate_ : 0;
}

// The rate counts every class, so below the real-time load it would only take longer to recover.
double ElasticPacer::get_min_rate(const Conditions& conditions, TimePoint now) const {
  // Traffic outside the tunnel takes whatever this sender yields. A short queue may be jitter that pings do not show.
  const double share = conditions.has_foreign_queue ? kContestedShare : kUrgentShare * get_urgency(conditions, now);
  const double contested_rate = std::min(kMaxContestedRate, share * conditions.peak_bandwidth);
  return kMinRate + contested_rate + std::min(real_time_bytes_.get_rate(now), kMaxRealTimeShare * conditions.bandwidth);
}

double ElasticPacer::get_max_rate(const Conditions& conditions, TimePoint now) const {
  if (conditions.is_thin) return kMaxThinShare * conditions.bandwidth;
  if (get_policed_rate(now) == 0) return kMaxShare * conditions.bandwidth;
  const auto get_ceiling = [&](double doubling_seconds) {
    return policed_rate_ * (1 + std::pow(to_seconds(now - policed_time_) / doubling_seconds, 3));
  };
  return tuning.policed_rate_share *
         std::max(get_ceiling(kPolicerDoublingSeconds),
                  std::min(earlier_policed_rate_, get_ceiling(kUnconfirmedDoublingSeconds)));
}

// The largest sender takes the queue for its own and so keeps growing, while the others hold back for contention.
// Returns from 0 to 1 how far a sender whose messages would expire that way is exempt.
double ElasticPacer::get_urgency(const Conditions& conditions, TimePoint now) const {
  if (!has_urgent_backlog(now)) return 0;
  return std::clamp(2 - to_seconds(conditions.contention) / (tuning.urgent_contention_seconds * conditions.delay_scale),
                    0.0, 1.0);
}

// Returns the logarithm of the growth in one round.
double ElasticPacer::compute_growth(const Conditions& conditions, double rate, Duration round) const {
  const bool is_alone = conditions.contention < kMaxIdleContention;
  const bool is_slow_start = is_starting() && is_alone;
  const bool is_recovering = rate < kRecoveryShare * conditions.bandwidth;
  // Growth overshoots for one round, and that queue must stay within the limit.
  double max_growth = tuning.overshoot_share * to_seconds(conditions.queue_limit) / to_seconds(round);
  if (is_recovering) {
    const double growth = is_slow_start ? tuning.start_growth : tuning.recovery_growth;
    max_growth = std::max(max_growth, growth * (is_alone ? conditions.delay_scale : 1));
  }
  // Each of several senders would take the others' pause for an idle path, and their overshoots add up.
  if (conditions.is_yielding) {
    max_growth = std::min(max_growth, is_starting() ? tuning.yield_start_growth : tuning.yield_growth);
  }
  if (is_slow_start || (is_recovering && is_alone && clear_round_count_ > 1)) return max_growth;
  // A sender with a small share grows faster, so that unequal rates converge.
  const double share = std::clamp(rate / conditions.peak_bandwidth, tuning.min_growth_share, 1.0);
  return std::min(max_growth, tuning.min_growth / std::pow(share, tuning.growth_share_exponent) +
                                  tuning.growth_ramp * clear_round_count_ * clear_round_count_);
}

void ElasticPacer::raise_rate(const Conditions& conditions, Duration interval, TimePoint now) {
  // A long path starts higher, because each round of growth takes longer.
  const double start_rate = is_starting() ? kInitialRate * std::pow(conditions.delay_scale, 1.5) : 0;
  const double rate = std::max(get_rate(), start_rate + get_min_rate(conditions, now));
  const double warm_rate = kWarmStartShare * conditions.bandwidth;
  if (skips_slow_start_ && is_starting() && conditions.contention < kMaxIdleContention && rate < warm_rate) {
    return pacer_.set_rate(warm_rate, now);
  }
  const Duration round =
      get_control_delay(conditions.round_trip) + from_seconds(tuning.round_frame_count * conditions.burst_bytes / rate);
  if (now - backlog_time_ > kBacklogLifetimeInRounds * round) return;
  // The unused rates of many senders add up to an overload when their uploads start together.
  if (conditions.contention >= kMaxIdleContention && rate > kInitialRate + kMaxUnusedFactor * conditions.send_rate) {
    return;
  }
  // Other senders' queue can come and go between two samples.
  const double round_count = std::min(1.0, to_seconds(interval) / to_seconds(round));
  clear_round_count_ += round_count;
  const double max_contention_seconds = tuning.growth_contention_seconds * conditions.delay_scale;
  const double idle_share =
      conditions.has_foreign_queue
          ? 1
          : std::max(get_urgency(conditions, now), 1 - to_seconds(conditions.contention) / max_contention_seconds);
  const double factor = std::exp(compute_growth(conditions, rate, round) * round_count * idle_share);
  pacer_.set_rate(std::max(rate, std::min(rate * factor, get_max_rate(conditions, now))), now);
}

// The reduction empties the queue, so that every sender sees the base delay.
void ElasticPacer::reduce_rate(const Conditions& conditions, Duration queue_delay, Duration cross_delay,
                               TimePoint now) {
  const double drain_share = to_seconds(cross_delay) / to_seconds(get_control_delay(conditions.round_trip));
  const double min_reduction =
      tuning.min_reduction * std::lerp(1.0, tuning.urgent_reduction_factor, get_urgency(conditions, now));
  const double reduction = std::min(min_reduction + tuning.reduction_gain * drain_share, tuning.max_reduction);
  // A rate that was not used says nothing about the path, and the unused rates of many senders add up to an overload.
  const double min_used_rate = get_rate() / (cross_delay > 0us ? 16 : 2);
  const double used_rate = std::clamp(2 * conditions.send_rate, min_used_rate, get_rate());
  const double rate = std::min(used_rate, conditions.bandwidth) * (1 - reduction);
  pacer_.set_rate(std::max(get_min_rate(conditions, now), rate), now);
  // A pause empties the queue once, where a lower rate would go on wasting capacity.
  const Duration pause = std::min(queue_delay, conditions.round_trip);
  pacer_.add_bytes(get_rate() * to_seconds(pause), now);
  reduction_time_ = now + pause;
  clear_round_count_ = 0;
}

// A fade can pass for an overload before the path's fades are known. A policer's drops end once the rate has fallen.
void ElasticPacer::handle_fade(TimePoint now) {
  if (now - policed_time_ > kOverloadLossLifetime) policed_rate_ = 0;
}

void ElasticPacer::handle_overload(double rate, bool is_policed, TimePoint now) {
  // The detector needs more losses than one overload gives to recognize the same policer again. Without it, a much
  // lower rate is no evidence, because each burst of radio loss gives one.
  const double known_rate = get_policed_rate(now);
  is_policed |= known_rate > 0 && kMaxPolicedRateRatio * rate > known_rate;
  if (now - std::exchange(overload_time_, now) > kOverloadLossLifetime) first_overload_rate_ = rate;
  if (is_policed) {
    const double previous_rate = known_rate > 0 ? known_rate : first_overload_rate_;
    const bool is_confirmed = std::max(rate, previous_rate) < kMaxPolicedRateRatio * std::min(rate, previous_rate);
    earlier_policed_rate_ = is_confirmed ? 0 : std::max(known_rate > 0 ? earlier_policed_rate_ : 0, previous_rate);
    policed_rate_ = rate;
    policed_time_ = now;
  }
  if (now - send_time_ > 1s) return;
  const double min_rate = get_rate() / (is_policed ? 8 : 2);
  pacer_.set_rate(std::clamp(tuning.overload_rate_share * rate, min_rate, get_rate()), now);
  reduction_time_ = now;
  clear_round_count_ = 0;
}

}  // namespace kestrel
