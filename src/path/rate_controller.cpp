#include "path/rate_controller.hpp"

#include <cmath>
#include <utility>

namespace kestrel {
namespace {

constexpr double kFrameBytes = 1400;
constexpr double kKbit = 125;
constexpr double kMbit = 125'000;
constexpr double kMaxRate = 100'000 * kMbit;
constexpr double kAssumedCapacity = 400 * kKbit;

// Delays here are in seconds. Growth is the change of the logarithm of the rate in one control loop.
constexpr double kCalmGrowth = 0.05;
constexpr double kFairGrowthRate = 175 * kKbit;
constexpr double kRampGrowth = 0.25;
constexpr double kStartGrowth = 0.4;
constexpr double kIdleStartGrowth = 0.7;
constexpr double kGrowthAboveCapacity = 0.06;
constexpr double kCutMargin = 0.02;

// A queue this far above the elastic target belongs to video. Elastic traffic then slows at once by a factor of e for
// each kYieldScale, and its rate falls in steps that are larger for a sender that hears of the queue rarely.
constexpr double kYieldMargin = 0.004;
constexpr double kYieldScale = 0.01;
constexpr double kYieldStep = 0.6;
constexpr double kOwnYieldReduction = 0.7;

// Elastic traffic restarts on an idle link at this share of its recent peak. Many senders may restart at once, unless
// this one has recently filled the link alone.
constexpr double kRestartShare = 0.15;
constexpr double kSoleRestartShare = 0.6;

// Video is paced at its mean rate when the queue is kDemandQueue, and e times faster for each kDemandQueueScale below.
constexpr double kDemandQueue = 0.03;
constexpr double kDemandQueueScale = 0.05;
constexpr double kMinDemandExponent = 0.2;
constexpr double kMaxDemandFactor = 4;
// Beyond this queue other nodes' commands are at risk, and video slows even below its mean rate.
constexpr double kCommandQueue = 0.035;
constexpr double kCommandQueueScale = 0.03;

// Bursts from several nodes add up before any of them hears of it. So on a busy link, a keyframe waits in the daemon.
double compute_demand_factor(const CongestionSample& sample) {
  const double queue = to_seconds(sample.queue_delay) / sample.delay_scale;
  const double idle_factor = 1 + 0.8 * std::exp(-to_seconds(sample.contention) / 0.0015);
  const double danger = std::clamp((queue - kCommandQueue) / kCommandQueueScale, 0.0, 2.0) * (1 - sample.own_share);
  return idle_factor * std::exp(std::max(kMinDemandExponent, (kDemandQueue - queue) / kDemandQueueScale) - danger);
}

struct TierProfile {
  double initial_rate;
  double min_rate;
  double target;        // Queue delay in seconds at 1 Mbit/s.
  double target_slope;  // Added for each factor of e by which the rate is lower.
};

// Commands need about 20 ms of their 80 ms for repeats, which bounds the two upper targets.
constexpr std::array<TierProfile, kTierCount> kProfiles = {{
    {1000 * kKbit, 64 * kKbit, 0.040, 0.002},
    {2000 * kKbit, 64 * kKbit, 0.032, 0.001},
    {128 * kKbit, 8 * kKbit, 0.003, 0.001},
}};

}  // namespace

RateController::RateController(Tier tier)
    : tier_(tier),
      rate_(kProfiles[to_index(tier)].initial_rate),
      ceiling_(kMaxRate),
      pacer_(rate_, tier == Tier::kUrgent ? 30ms : 1ms) {}

double RateController::compute_target(double delay_scale) const {
  const TierProfile& profile = kProfiles[to_index(tier_)];
  return delay_scale * (profile.target + profile.target_slope * std::clamp(std::log(kMbit / rate_), -0.8, 4.0));
}

Duration RateController::get_burst_interval() const { return from_seconds(2 * kFrameBytes / rate_); }

bool RateController::is_active(TimePoint now) const {
  return now - std::max(burst_time_, backlog_time_) < 1s + get_burst_interval();
}

void RateController::handle_sample(const CongestionSample& sample, TimePoint now) {
  const double queue = to_seconds(sample.queue_delay);
  // A node that fills a path alone can keep its video waiting locally, where it can still choose another path.
  const double target = compute_target(sample.delay_scale) * (tier_ == Tier::kVideo ? 1 - sample.own_share / 2 : 1);
  if (is_active(now)) {
    const double loop = to_seconds(sample.round_trip) + queue + 0.015 + kFrameBytes / rate_;
    const double surplus = (queue - target) / sample.delay_scale;
    const double predicted_surplus = (to_seconds(sample.predicted_queue_delay) - target) / sample.delay_scale;
    if (sample.service_rate && *sample.service_rate < rate_ && predicted_surplus > kCutMargin) {
      cut_rate(sample, now);
    } else if (sample.send_time >= cut_time_) {
      // Lowering a rate that the traffic does not use would not lower the load.
      if (tier_ == Tier::kElastic && surplus > kYieldMargin &&
          (now - backlog_time_ > get_burst_interval() || rate_ > kFairGrowthRate)) {
        rate_ = std::clamp(2 * get_send_rate(now), rate_ / 2, rate_);
      }
      rate_ *= std::exp(compute_step(sample, target, loop, now));
    }
    double exponent = std::clamp(0.8 * (target - queue) / loop, tier_ == Tier::kElastic ? -1.0 : -0.15, 0.1);
    if (tier_ == Tier::kElastic) {
      exponent -=
          std::clamp((surplus - kYieldMargin) / kYieldScale, 0.0, 2.5) * (1 - kOwnYieldReduction * sample.own_share);
    }
    proportional_factor_ = std::exp(exponent);
    peak_rate_ = std::max(get_send_rate(now),
                          peak_rate_ * (1 - std::clamp(to_seconds(sample.send_time - sample_time_), 0.0, 1.0) / 20));
  } else {
    proportional_factor_ = 1;
    ramp_seconds_ = 0;
  }
  if (queue < 0.3 * target) rate_ = std::max(rate_, get_idle_rate(sample, target));
  reserved_rate_ = sample.reserved_rate;
  if (demand_ > 0) demand_factor_ = compute_demand_factor(sample);
  sample_time_ = sample.send_time;
  apply_rate(now);
}

// On a shared link the service rate is only this sender's share at one moment. Video sheds frames for that instead.
void RateController::cut_rate(const CongestionSample& sample, TimePoint now) {
  rate_ = std::max(*sample.service_rate, tier_ == Tier::kElastic ? 0 : std::min(rate_, 0.3 * sample.capacity));
  cut_time_ = now;
  is_starting_ = false;
  ramp_seconds_ = 0;
}

// Returns the rate that an empty queue allows without a ramp. Real-time traffic cannot wait for one, and uses what
// packet trains have measured. Elastic traffic assumes that a link which is idle again is about as good as it was.
double RateController::get_idle_rate(const CongestionSample& sample, double target) const {
  if (tier_ != Tier::kElastic) {
    return std::min(0.8 * (sample.capacity > 0 ? sample.capacity : kAssumedCapacity),
                    tier_ == Tier::kUrgent ? kMbit : kMaxRate);
  }
  if (to_seconds(sample.contention) >= 0.3 * target) return 0;
  if (is_self_limited_ && is_starting_) return 0.8 * sample.capacity;
  if (sample.capacity == 0) return kRestartShare * peak_rate_;
  const double sole_use = std::clamp((peak_rate_ / sample.capacity - 0.3) / 0.3, 0.0, 1.0);
  return std::lerp(kRestartShare, kSoleRestartShare, sole_use) * std::min(peak_rate_, sample.capacity);
}

// Returns the change of the logarithm of the rate.
double RateController::compute_step(const CongestionSample& sample, double target, double loop, TimePoint now) {
  const double queue = to_seconds(sample.queue_delay);
  const double error = target - queue;
  const double interval = std::clamp(to_seconds(sample.send_time - sample_time_), 0.0, 2 * loop);
  const double slowness = kFrameBytes / rate_ / loop;
  double step = std::max(0.25 * error / loop, -0.3) * interval / loop;

  if (tier_ == Tier::kElastic && error < -kYieldMargin * sample.delay_scale) {
    step = std::min(step, -(0.15 + kYieldStep * slowness) * interval / loop);
  }
  // Bursts of a higher tier come and go. They must not end a ramp for as long as the link is mostly idle.
  const double level =
      std::max(to_seconds(sample.average_queue_delay), queue - kYieldMargin * sample.delay_scale) / target;
  if (level > 1) is_starting_ = false;

  // The queue is empty after a drain whatever the load, so those samples do not justify growth.
  if (error > 0 && sample.send_time < pause_end_ + sample.round_trip) return 0;
  const bool is_backlogged = now - backlog_time_ < std::max<Duration>(100ms, get_burst_interval());
  // Above kFairGrowthRate, a sender with competitors grows nearly additively, so that unequal rates converge.
  const double weight =
      (1 + 2 * slowness) * std::lerp(std::pow(std::min(1.0, kFairGrowthRate / rate_), 0.8), 1, sample.own_share);
  if (level < 1 && error > 0) {
    step = std::max(step, kCalmGrowth * weight * (1 - level) * interval / (loop * sample.delay_scale));
  }
  if (!is_backlogged || level > (tier_ == Tier::kElastic ? 0.5 : 0.7)) {
    ramp_seconds_ = 0;
    return is_backlogged ? step : std::min(step, 0.0);
  }
  // The longer the queue stays empty, the faster the rate grows.
  ramp_seconds_ += interval;
  const double round = to_seconds(sample.round_trip) + 0.015;
  const double ramp = 7 * (ramp_seconds_ - 2 * loop) * std::pow(std::min(1.0, kMbit / rate_), 0.2);
  const double growth = is_starting_ ? (sample.contention < 500us ? kIdleStartGrowth : kStartGrowth) / round
                                     : std::min(ramp, kRampGrowth / round);
  const double distrust = sample.has_jitter && level < 0.25 ? std::min(3.0, 1 + ramp_seconds_ / 0.25) : 1;
  // The ramp overshoots by one round trip of growth, so it stops at the measured capacity.
  const double limit = sample.capacity > 0
                           ? std::max(std::log(0.9 * sample.capacity / rate_),
                                      distrust * kGrowthAboveCapacity * interval / (loop * sample.delay_scale))
                           : 1;
  return std::max(step, std::min({0.5, growth * interval, limit}));
}

void RateController::mark_self_limited(TimePoint now) {
  if (std::exchange(is_self_limited_, true) || !is_starting_) return;
  rate_ = std::max(rate_, kMbit);
  apply_rate(now);
}

void RateController::set_demand(double demand, double limit, TimePoint now) {
  demand_ = demand;
  ceiling_ = std::min(limit, kMaxDemandFactor * demand);
  if (is_starting_) rate_ = ceiling_;
  apply_rate(now);
}

void RateController::set_rate_limit(double limit, TimePoint now) {
  ceiling_ = std::min(limit, kMaxRate);
  if (rate_ > ceiling_) apply_rate(now);
}

void RateController::apply_rate(TimePoint now) {
  const double min_rate = std::max(kProfiles[to_index(tier_)].min_rate, std::min(reserved_rate_, ceiling_));
  rate_ = std::max(min_rate, std::min(rate_, ceiling_));
  const double rate = rate_ * proportional_factor_;
  pacer_.set_rate(std::max(min_rate, demand_ > 0 ? std::min(rate, demand_ * demand_factor_) : rate), now);
}

TimePoint RateController::get_ready_time(Duration window_duration, std::size_t burst_bytes, TimePoint now) const {
  if (static_cast<double>(in_flight_bytes_) >
      get_rate() * to_seconds(window_duration) + (tier_ == Tier::kElastic ? 3 : 6) * kFrameBytes) {
    return kNever;
  }
  if (burst_time_ == now && burst_bytes_ < burst_bytes) return now;
  return std::max(pacer_.get_ready_time(), pause_end_);
}

void RateController::add_sent_bytes(std::size_t byte_count, TimePoint now) {
  if (burst_time_ != now) {
    burst_time_ = now;
    burst_bytes_ = 0;
    ++burst_count_;
  }
  burst_bytes_ += byte_count;
  sent_bytes_.add_value(static_cast<double>(byte_count), now);
  in_flight_bytes_ += byte_count;
  pacer_.add_bytes(static_cast<double>(byte_count), now);
}

}  // namespace kestrel
