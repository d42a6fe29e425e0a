#include "congestion/elastic_window.hpp"

#include <algorithm>
#include <cmath>
#include <utility>
#include <vector>

#include "base/averages.hpp"
#include "congestion/tier.hpp"
#include "congestion/tuning.hpp"

namespace kestrel {
namespace {

constexpr double kMinRate = 4000;
constexpr std::size_t kMaxPointCount = 2048;
constexpr Duration kMinRateSpan = 60ms;
// One sample after a stall must not replace the rate.
constexpr double kMaxSampleWeight = 0.3;
constexpr double kMaxGrowth = 0.4;
constexpr Duration kDrainInterval = 1s;
// A drain idles the path for the ambient delay, so this bounds the share of the time that drains waste.
constexpr int kMinIntervalPerAmbientDelay = 10;
constexpr std::size_t kDrainedDelayCount = 9;
// Drains and the ambient delay alone make the delivered rate deviate by this share.
constexpr double kSteadyRateDeviation = 0.15;
constexpr double kDeviationTimeConstant = 3;
constexpr double kRoundsPerDeviation = 4;
constexpr Duration kMaxBudget = 60ms;

}  // namespace

ElasticWindow::ElasticWindow(double rate, std::uint64_t cumulative_bytes, TimePoint now)
    : cumulative_bytes_(cumulative_bytes),
      rate_(rate),
      drain_time_(now),
      sample_time_(now),
      drain_end_{now, cumulative_bytes} {}

void ElasticWindow::add_frame(std::size_t wire_size, bool is_elastic, TimePoint now) {
  if (phase_ == Phase::kDraining && (is_elastic || now >= drain_time_)) {
    phase_ = Phase::kMeasuring;
    drain_end_ = {now, cumulative_bytes_};
    remaining_queue_ = 0us;
  }
  if (bursts_.empty() || bursts_.back().time != now) bursts_.push_back({now, cumulative_bytes_});
  if (bursts_.size() > kMaxPointCount) bursts_.pop_front();
  cumulative_bytes_ += wire_size;
  drain_time_ = std::max(drain_time_, now) + from_seconds(static_cast<double>(wire_size) / rate_);
}

void ElasticWindow::request_drain(TimePoint now) {
  if (phase_ != Phase::kFilling) return;
  phase_ = Phase::kDraining;
  drain_start_ = now;
  drain_time_ += ambient_delay_ + get_frame_time();
}

Duration ElasticWindow::get_frame_time() const { return from_seconds(kLargeFrameBytes / rate_); }

TimePoint ElasticWindow::predict_departure(const Point& start, std::uint64_t cumulative_bytes) const {
  return start.time + from_seconds(static_cast<double>(cumulative_bytes - start.cumulative_bytes) / rate_);
}

void ElasticWindow::add_sample(const Sample& sample, TimePoint now) {
  // A rate that changes within a round can be used only by frames that are already in the queue.
  const Duration extended_budget = std::min(
      kMaxBudget, scale_duration(sample.round, kRoundsPerDeviation * (rate_deviation_ - kSteadyRateDeviation)));
  budget_ = std::max({sample.budget, get_frame_time(), sample.may_extend_budget ? extended_budget : 0us});
  ambient_delay_ = std::min(ambient_delay_, sample.excess_delay);
  if (phase_ == Phase::kMeasuring) measure_ambient_delay(sample);
  update_rate(sample, now);
  sample_time_ = now;
  if (now - drain_end_.time > std::max(kDrainInterval, kMinIntervalPerAmbientDelay * ambient_delay_)) {
    request_drain(now);
  }
  while (!bursts_.empty() && bursts_.front().cumulative_bytes < sample.cumulative_bytes) bursts_.pop_front();
  const bool is_draining = phase_ == Phase::kDraining;
  // The ambient delay of other classes' frames would extend the drain without end.
  if (is_draining && sample.send_time > drain_start_) return;
  const Duration queue_delay = sample.excess_delay + (is_draining ? get_frame_time() : -ambient_delay_);
  drain_time_ = predict_departure({sample.send_time + queue_delay, sample.cumulative_bytes}, cumulative_bytes_);
  for (const Point& burst : bursts_) drain_time_ = std::max(drain_time_, predict_departure(burst, cumulative_bytes_));
}

void ElasticWindow::measure_ambient_delay(const Sample& sample) {
  if (sample.cumulative_bytes <= drain_end_.cumulative_bytes) {
    if (sample.send_time > drain_start_) return;
    const Point departure{sample.send_time + sample.excess_delay + get_frame_time(), sample.cumulative_bytes};
    remaining_queue_ = std::max(0us, predict_departure(departure, drain_end_.cumulative_bytes) - drain_end_.time);
    return;
  }
  phase_ = Phase::kFilling;
  const Duration own_queue =
      std::max(0us, predict_departure(drain_end_, sample.cumulative_bytes) - sample.send_time - get_frame_time());
  ambient_delay_ = std::max(0us, sample.excess_delay - own_queue - remaining_queue_);

  drained_delays_.push_back(ambient_delay_);
  if (drained_delays_.size() > kDrainedDelayCount) drained_delays_.pop_front();
  std::vector<Duration> delays(drained_delays_.begin(), drained_delays_.end());
  std::ranges::sort(delays);
  median_delay_ = delays[(delays.size() - 1) / 2];
  spread_ = std::min(2 * (median_delay_ - delays.front()), from_seconds(tuning.max_ambient_spread_seconds));
}

// The rate falls only behind a queue above the budget, so a sender that leaves the path idle never lowers it.
void ElasticWindow::update_rate(const Sample& sample, TimePoint now) {
  const Point departure{sample.send_time + sample.excess_delay, sample.cumulative_bytes};
  while (deliveries_.size() > kMaxPointCount ||
         (deliveries_.size() > 1 && departure.time - deliveries_[1].departure.time >= kMinRateSpan)) {
    deliveries_.pop_front();
  }
  deliveries_.push_back({sample.send_time, departure});
  const Delivery& first = deliveries_.front();
  // A fall of the delay brings arrivals closer together than the link's rate would.
  const Duration span = std::max(departure.time - first.departure.time, sample.send_time - first.send_time);
  if (span < kMinRateSpan) return;
  const double delivered_rate =
      static_cast<double>(sample.cumulative_bytes - first.departure.cumulative_bytes) / to_seconds(span);
  const Duration queue_delay = sample.excess_delay - ambient_delay_;
  const double seconds = to_seconds(now - sample_time_);
  update_average(rate_deviation_, std::abs(delivered_rate - rate_) / std::max(delivered_rate, rate_),
                 std::min(kMaxSampleWeight, seconds / kDeviationTimeConstant));
  if (delivered_rate > rate_) {
    rate_ = delivered_rate;
  } else if (queue_delay > budget_) {
    const double weight = std::min(kMaxSampleWeight, seconds / tuning.window_fall_seconds);
    rate_ = std::max(kMinRate, std::lerp(rate_, delivered_rate, weight));
  }
  const bool has_filled_queue = phase_ != Phase::kDraining && sample.send_time - drain_end_.time > budget_;
  if (queue_delay > budget_ / 2) {
    clear_round_count_ = 0;
  } else if (has_filled_queue && now - backlog_time_ < sample.round && rate_ < 2 * delivered_rate) {
    const double round_count = std::min(1.0, seconds / to_seconds(sample.round));
    clear_round_count_ += round_count;
    rate_ *= 1 + std::min(kMaxGrowth, tuning.window_growth_ramp * clear_round_count_) * round_count;
  }
}

}  // namespace kestrel
