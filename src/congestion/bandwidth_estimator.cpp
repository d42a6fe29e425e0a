#include "congestion/bandwidth_estimator.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "congestion/tuning.hpp"

namespace kestrel {
namespace {

constexpr double kMinBandwidth = 4000;
// Covers the resolution of timestamps, and a receiver that reads several frames at once.
constexpr Duration kTimingError = 500us;
// A few bytes that wait say more about other senders than about the rate.
constexpr double kMinMeasuredBytes = 2 * kLargeFrameBytes;
// On a thin link, so many bytes are never queued.
constexpr double kMinThinMeasuredBytes = 400;
constexpr Duration kDelayFloorDuration = 150ms;
// Beyond the jitter, the growth of the delay in that time, or the queue, that shows an overload by sparse traffic.
constexpr Duration kMinSparseGrowth = 20ms;
constexpr Duration kMinSparseQueue = 40ms;
constexpr Duration kFullPathMemory = 1s;
constexpr Duration kMinSpan = 15ms;
constexpr Duration kHistoryDuration = 200ms;
constexpr std::size_t kMaxPointCount = 2048;
constexpr std::size_t kComparedBurstCount = 16;
// Large bursts are rare while a wrong estimate holds elastic traffic back.
constexpr std::size_t kMaxComparedBurstCount = 6 * kComparedBurstCount;
constexpr std::ptrdiff_t kMinGroupSize = 3;
// Of the largest burst, above which a burst counts as large.
constexpr double kLargeBurstShare = 0.7;
constexpr double kPeakTimeConstant = 60;
constexpr double kCapacityTimeConstant = 1;

double compute_rate(double byte_count, Duration span) { return byte_count / to_seconds(std::max(span, 1us)); }

}  // namespace

void BandwidthEstimator::add_frame(std::size_t wire_size, TimePoint now) {
  if (bursts_.empty() || now - bursts_.back().time >= kTimingError) bursts_.push_back({now, cumulative_bytes_});
  if (bursts_.size() > kMaxPointCount) bursts_.pop_front();
  cumulative_bytes_ += wire_size;
  drain_time_ = std::max(drain_time_, now) + from_seconds(static_cast<double>(wire_size) / bandwidth_);
  const double queued_bytes = to_seconds(drain_time_ - now) * bandwidth_;
  // The pairs of elastic traffic test too little to replace a train.
  if (queued_bytes >= kLargeFrameBytes * 2.5) burst_time_ = now;
  if (queued_bytes < kLargeFrameBytes * 1.5) return;
  first_burst_end_ = std::min(first_burst_end_, cumulative_bytes_);
}

void BandwidthEstimator::add_sample(const Sample& sample) {
  const Point departure{sample.send_time + sample.excess_delay, sample.cumulative_bytes, sample.ambient_delay};
  // Frames leave a queue in order, so the base delay has risen, and the earlier departures are not comparable.
  if (!departures_.empty() && departure.time < departures_.back().time - 2 * (sample.jitter + kTimingError)) {
    departures_.clear();
  }
  const auto is_distant = [&](const Point& point) {
    return departure.time - point.time >=
               kMinSpan + scale_duration(sample.jitter, tuning.measurement_span_in_jitters) &&
           static_cast<double>(departure.cumulative_bytes - point.cumulative_bytes) >= get_min_measured_bytes();
  };
  while (departures_.size() > kMaxPointCount || (departures_.size() > 1 && is_distant(departures_[1]))) {
    departures_.pop_front();
  }
  peak_sparse_rate_ = std::min(bandwidth_, std::max(peak_sparse_rate_, sample.sparse_rate));
  const BurstDelay burst_delay{get_burst_bytes(sample), sample.excess_delay};
  update_base_bytes(burst_delay, sample.jitter);
  apply_serialization_bound(burst_delay, sample.jitter);
  // A delay that stood while the sender had room, such as a longer route, is no proof of a backlog.
  const Duration delay_floor = unlimited_delays_.update_minimum(sample, !sample.is_limited);
  const Duration delay_growth = sample.excess_delay - delays_.update_minimum(sample, true);
  if (!departures_.empty()) apply_bounds(sample, delay_floor, delay_growth);
  bandwidth_ = std::max(bandwidth_, sample.min_bandwidth);
  departures_.push_back(departure);
  while (bursts_.size() > 1 && bursts_[1].cumulative_bytes <= departures_.front().cumulative_bytes &&
         sample.send_time - bursts_.front().time > kHistoryDuration) {
    bursts_.pop_front();
  }

  const double seconds_per_byte = 1 / bandwidth_;
  const auto get_end_time = [&](const Point& start) {
    return start.time +
           from_seconds(static_cast<double>(cumulative_bytes_ - start.cumulative_bytes) * seconds_per_byte);
  };
  const Duration base_transfer_time = from_seconds(std::min(base_bytes_, kSmallFrameBytes) * seconds_per_byte);
  const TimePoint anchor_time =
      departure.time + base_transfer_time - scale_duration(sample.jitter, tuning.anchor_jitter_share);
  drain_time_ = get_end_time({std::max(sample.send_time, anchor_time), sample.cumulative_bytes});
  for (auto burst = bursts_.rbegin(); burst != bursts_.rend() && burst->cumulative_bytes >= sample.cumulative_bytes;
       ++burst) {
    drain_time_ = std::max(drain_time_, get_end_time(*burst));
  }
}

void BandwidthEstimator::probe_bandwidth(Duration queue_limit, Duration round, TimePoint now) {
  const double round_count = std::min(1.0, to_seconds(now - std::exchange(probe_time_, now)) / to_seconds(round));
  probe_round_count_ += round_count;
  const double growth = std::max(tuning.probe_queue_share * to_seconds(queue_limit) / to_seconds(round),
                                 tuning.probe_ramp * probe_round_count_);
  bandwidth_ *= 1 + std::min(growth, tuning.max_bandwidth_probe) * round_count;
}

void BandwidthEstimator::retract_probe(TimePoint send_time, TimePoint now) {
  if (send_time <= retraction_time_) return;
  retraction_time_ = now;
  lower_bandwidth(bandwidth_ * (1 - tuning.probe_retraction));
}

void BandwidthEstimator::lower_bandwidth(double upper) {
  if (upper >= bandwidth_) return;
  bandwidth_ = std::max(kMinBandwidth, upper);
  probe_round_count_ = 0;
  first_burst_end_ = 0;
}

double BandwidthEstimator::get_min_measured_bytes() const {
  return std::clamp(peak_bandwidth_ * to_seconds(kMinSpan) / 2, kMinThinMeasuredBytes, kMinMeasuredBytes);
}

double BandwidthEstimator::get_burst_bytes(const Sample& sample) const {
  const auto next = std::ranges::lower_bound(bursts_, sample.cumulative_bytes, {}, &Point::cumulative_bytes);
  return next == bursts_.begin() ? 0 : static_cast<double>(sample.cumulative_bytes - std::prev(next)->cumulative_bytes);
}

void BandwidthEstimator::update_base_bytes(const BurstDelay& burst, Duration jitter) {
  if (burst.excess_delay == 0us) base_bytes_ = burst.byte_count;
  if (burst.excess_delay <= jitter + kTimingError) base_bytes_ = std::min(base_bytes_, burst.byte_count);
}

Duration BandwidthEstimator::RecentMinimum::update_minimum(const Sample& sample, bool is_counted) {
  if (is_counted) {
    while (!delays_.empty() && delays_.back().second >= sample.excess_delay) delays_.pop_back();
    delays_.emplace_back(sample.send_time, sample.excess_delay);
  }
  while (!delays_.empty() && sample.send_time - delays_.front().first > kDelayFloorDuration) delays_.pop_front();
  return delays_.empty() ? 0us : std::min(sample.excess_delay, delays_.front().second);
}

// Without a backlog, only the sizes of bursts bound the rate. Other senders' queue delays all sizes alike, so if every
// large burst takes longer than the median small one, the difference is the transfer time of the additional bytes.
void BandwidthEstimator::apply_serialization_bound(const BurstDelay& burst, Duration jitter) {
  burst_delays_.push_back(burst);
  if (burst_delays_.size() % kComparedBurstCount != 0) return;
  const double large_bytes = kLargeBurstShare * std::ranges::max(burst_delays_, {}, &BurstDelay::byte_count).byte_count;
  const auto large =
      std::ranges::partition(burst_delays_, [&](const BurstDelay& delay) { return delay.byte_count < large_bytes; });
  const std::ranges::subrange small(burst_delays_.begin(), large.begin());
  if (std::min(std::ssize(small), std::ssize(large)) >= kMinGroupSize) {
    const auto median = small.begin() + std::ssize(small) / 2;
    std::ranges::nth_element(small, median, {}, &BurstDelay::excess_delay);
    double upper = 0;
    for (const BurstDelay& delay : large) {
      upper = std::max(upper, compute_rate(delay.byte_count - median->byte_count,
                                           delay.excess_delay - median->excess_delay -
                                               (capacity_ > 0 ? 1 : 2) * jitter - kTimingError));
    }
    lower_bandwidth(upper);
    transmission_rate_ = std::max(bandwidth_, std::min(transmission_rate_, upper));
  } else if (burst_delays_.size() < kMaxComparedBurstCount) {
    return;
  }
  burst_delays_.clear();
}

// The bytes since any earlier burst or departure took no longer than until this frame left. They took no less than that
// only if the queue was never empty, which a few frames behind other senders' queue do not show.
void BandwidthEstimator::apply_bounds(const Sample& sample, Duration delay_floor, Duration delay_growth) {
  const TimePoint latest = sample.send_time + sample.excess_delay + kTimingError;
  const TimePoint earliest = latest - std::max(sample.jitter, delay_floor) - 2 * kTimingError;
  const Point& anchor = departures_.front();
  const auto anchor_bytes = static_cast<double>(sample.cumulative_bytes - anchor.cumulative_bytes);
  const Duration uncertainty = scale_duration(sample.jitter, tuning.uncertain_jitter_share) + kTimingError;
  const double upper = compute_rate(anchor_bytes, latest - kTimingError - anchor.time - uncertainty);
  double lower = compute_rate(anchor_bytes, latest - kTimingError - anchor.time + uncertainty +
                                                std::max(0us, sample.ambient_delay - anchor.ambient_delay));
  bool is_backlogged = anchor_bytes >= get_min_measured_bytes();
  // On a full path no frame has the lowest delay, so the base is too high, and a quick frame would overstate the rate.
  const bool is_full = sample.send_time - backlog_time_ < kFullPathMemory;
  const Duration base_error =
      sample.is_overestimate_costly && is_full ? scale_duration(sample.jitter, tuning.base_error_jitter_share) : 0us;
  for (const Point& burst : bursts_) {
    if (burst.cumulative_bytes >= sample.cumulative_bytes) break;
    const auto byte_count = static_cast<double>(sample.cumulative_bytes - burst.cumulative_bytes);
    lower = std::max(lower, compute_rate(byte_count - std::max(base_bytes_, kSmallFrameBytes),
                                         latest - burst.time + base_error + sample.ambient_delay));
    is_backlogged &=
        burst.cumulative_bytes < anchor.cumulative_bytes || compute_rate(byte_count, earliest - burst.time) <= upper;
  }
  const double previous_bandwidth = std::exchange(bandwidth_, std::max(bandwidth_, lower));
  // The jitter is known only within about half, and a delay within that must not make an untested path a thin one.
  is_backlogged &= capacity_ > 0 || sample.excess_delay > 2 * sample.jitter;
  if (is_backlogged && !sample.is_behind_other_load) {
    backlog_time_ = sample.send_time;
    // One stall delays many bytes at once, so the estimate falls only as further bytes confirm it.
    const auto new_bytes = static_cast<double>(sample.cumulative_bytes - departures_.back().cumulative_bytes);
    // Each fall lowers the rate of repeats, which a delay that only stands or varies would turn into the next fall.
    const bool is_certain = sample.sparse_rate == 0 || delay_growth > sample.jitter + kMinSparseGrowth ||
                            sample.excess_delay > sample.jitter + kMinSparseQueue;
    lower_bandwidth(std::max({upper, previous_bandwidth * std::exp(-std::min(1.0, new_bytes / kMinMeasuredBytes)),
                              is_certain ? 0 : peak_sparse_rate_}));
  }
  const double seconds = std::max(0.0, to_seconds(latest - kTimingError - departures_.back().time));
  const auto follow_peak = [&](double peak, double time_constant) {
    return std::max(bandwidth_, std::lerp(bandwidth_, peak, std::exp(-seconds / time_constant)));
  };
  peak_bandwidth_ = follow_peak(peak_bandwidth_, kPeakTimeConstant);
  transmission_rate_ = follow_peak(transmission_rate_, kPeakTimeConstant);
  if (sample.cumulative_bytes >= first_burst_end_) capacity_ = follow_peak(capacity_, kCapacityTimeConstant);
}

TimePoint BandwidthEstimator::predict_departure(std::uint64_t cumulative_bytes) const {
  if (departures_.empty() || cumulative_bytes <= departures_.back().cumulative_bytes) return kDistantPast;
  return departures_.back().time +
         from_seconds(static_cast<double>(cumulative_bytes - departures_.back().cumulative_bytes) / bandwidth_);
}

double BandwidthEstimator::get_bytes_in_flight() const {
  return static_cast<double>(cumulative_bytes_ - (departures_.empty() ? 0 : departures_.back().cumulative_bytes));
}

}  // namespace kestrel
