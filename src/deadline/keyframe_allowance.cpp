#include "deadline/keyframe_allowance.hpp"

#include <algorithm>

#include "deadline/deadline_policy.hpp"

namespace kestrel {
namespace {

constexpr Duration kInterval = 1s;
// Each change must be announced to the receiver.
constexpr Duration kGranularity = 2ms;
constexpr Duration kCoarseGranularity = 50ms;
// Above this share of the capacity, a keyframe's backlog lasts for most of its GOP.
constexpr double kMaxMeanRateShare = 0.8;
// A sender that keeps its queue short leaves the link idle at times, and the highest measured capacity is overstated.
constexpr double kPacingFactor = 1.2;
constexpr double kMaxCapacityError = 1.1;
constexpr double kMaxCapacityRise = 1.25;

// A window of one burst_duration cannot make a packet late on any link on which the keyframe could be on time, whatever
// its asymmetry. A short round trip leaves little room for asymmetry, so it also gets time for pacing and repairs.
Duration compute_allowance(Duration burst_duration, const KeyframeAllowance::Conditions& conditions) {
  const bool is_short = conditions.one_way_delay <= conditions.deadline / 4;
  const Duration paced_duration = is_short ? scale_duration(burst_duration, kPacingFactor) : burst_duration;
  if (paced_duration <= conditions.accepted_window) return 0us;
  const Duration send_window = conditions.deadline - (is_short ? conditions.one_way_delay : 0us);
  if ((burst_duration + paced_duration) / 2 > send_window) {
    return (burst_duration / kCoarseGranularity + 1) * kCoarseGranularity;
  }
  if (!is_short && conditions.capacity_error > kMaxCapacityError) return 0us;
  // An estimate near the limit of a symmetric link may be too high.
  const Duration symmetric_window = conditions.deadline - conditions.one_way_delay - kDeliveryMargin;
  const bool is_near_limit = burst_duration < scale_duration(symmetric_window, kPacingFactor);
  const Duration certain_duration = scale_duration(paced_duration, 1 / conditions.capacity_error);
  const Duration window = is_near_limit ? std::min(certain_duration, symmetric_window) : certain_duration;
  return std::max(0us, window - conditions.accepted_window) / kGranularity * kGranularity;
}

}  // namespace

void KeyframeAllowance::add_packet(std::size_t size, const Conditions& conditions, TimePoint now) {
  const double capacity = conditions.idle_capacity;
  if (capacity <= 0) return;
  // A backlog that built up at a lower capacity, as in an outage of one path, says nothing about this one.
  if (capacity > kMaxCapacityRise * min_capacity_) *this = {};
  min_capacity_ = std::min(min_capacity_, capacity);
  const double drained_bytes = capacity * to_seconds(now - std::min(packet_time_, now));
  backlog_bytes_ = std::max(0.0, backlog_bytes_ - drained_bytes) + static_cast<double>(size);
  packet_time_ = now;
  peak_bytes_[0] = std::max(peak_bytes_[0], backlog_bytes_);
  interval_start_ = std::min(interval_start_, now);
  if (now - interval_start_ < kInterval) return;
  if (conditions.mean_rate > kMaxMeanRateShare * capacity) {
    *this = {};
    return;
  }
  // Keyframes recur, so the highest peak alone does not count.
  auto sorted_peaks = peak_bytes_;
  std::ranges::sort(sorted_peaks, std::greater());
  const Duration burst_duration = from_seconds(sorted_peaks[1] / capacity);
  value_ = compute_allowance(burst_duration, conditions);
  std::shift_right(peak_bytes_.begin(), peak_bytes_.end(), 1);
  peak_bytes_[0] = 0;
  interval_start_ = now;
}

}  // namespace kestrel
