#include "engine/link/radio_delay_estimator.hpp"

#include <algorithm>
#include <cmath>
#include <functional>
#include <utility>

#include "deadline/reference_delay.hpp"

namespace kestrel {
namespace {

constexpr std::size_t kHistorySize = 128;
// On each side of a burst, for the comparison of their delays.
constexpr std::size_t kNeighborCount = 12;
constexpr int kMinWindowBurstCount = 8;
// A radio passes an air packet to its port at least this much faster than its configured rate.
constexpr double kMinPortRateFactor = 3;
constexpr std::size_t kMinBusyRateCount = 4;
constexpr Duration kMinHalfDuplexWait = 4ms;
// Covers the tick of a frame's timestamp.
constexpr Duration kTimingError = 1500us;
constexpr std::size_t kMinProofBurstCount = 3;
// A queue that changes by less than kTimingError in this time needs a send rate within 1% of the radio's.
constexpr Duration kMinProofDuration = 120ms;
constexpr double kMaxSteadyRateShare = 0.75;
constexpr double kMaxDrainedRateShare = 0.5;
// Of the air rate. A half-duplex radio carries this much even after its rate has fallen to an eighth.
constexpr double kMaxUnloadedRateShare = 1.0 / 16;

// Of the first `count` values. This leaves out the few that a stall raises, and the many that are far below the bound.
auto find_upper_quartile(auto values, std::size_t count, auto projection) {
  std::ranges::sort(values, std::greater{}, projection);
  return std::invoke(projection, values[std::max<std::size_t>(1, std::min(count, values.size()) / 4)]);
}

double estimate_lost_bytes(const RadioArrival& previous, const RadioArrival& next) {
  return static_cast<double>(next.packet_number - previous.packet_number - 1) *
         static_cast<double>(std::max(next.wire_size, previous.wire_size));
}

}  // namespace

void RadioDelayEstimator::add_frame(const RadioArrival& frame) {
  // The sender has restarted, and has another clock.
  if (!bursts_.empty() && frame.packet_number <= bursts_.back().last.packet_number) bursts_.clear();
  std::optional<Duration> gap;
  if (!bursts_.empty() && frame.packet_number == bursts_.back().last.packet_number + 1) {
    gap = frame.receive_time - bursts_.back().last.receive_time;
  }
  if (gap && *gap <= from_seconds(static_cast<double>(frame.wire_size) / (kMinPortRateFactor * configured_rate_))) {
    bursts_.back().last = frame;
    bursts_.back().byte_count += frame.wire_size;
    return;
  }
  if (bursts_.size() > kNeighborCount) measure_burst(bursts_.size() - 1 - kNeighborCount);
  if (bursts_.size() == 2 * kHistorySize) bursts_.erase(bursts_.begin(), bursts_.begin() + kHistorySize);
  bursts_.push_back({frame, frame, frame.wire_size, gap});
}

Duration RadioDelayEstimator::get_airtime(std::size_t byte_count) const {
  return from_seconds(static_cast<double>(byte_count) / air_rate_);
}

Duration RadioDelayEstimator::get_net_delay(const Burst& burst) const {
  return burst.get_min_delay() - get_airtime(burst.last.wire_size);
}

// Returns the lowest `get_delay` that occurs on both sides of the burst, so that a step of the delay is no wait.
Duration RadioDelayEstimator::find_local_minimum(std::size_t index, const auto& get_delay) const {
  const auto find_minimum = [&](Bursts bursts) { return get_delay(*std::ranges::min_element(bursts, {}, get_delay)); };
  return std::max(find_minimum(Bursts(bursts_).first(index + 1).last(std::min(index, kNeighborCount) + 1)),
                  find_minimum(Bursts(bursts_).subspan(index)));
}

const RadioDelayEstimator::Burst& RadioDelayEstimator::find_quickest_neighbor(std::size_t index) const {
  return *std::ranges::min_element(Bursts(bursts_).subspan(index - std::min(index, kNeighborCount)), {},
                                   &Burst::get_min_delay);
}

// Returns true if the burst's first frame was in the buffer when the previous burst ended.
bool RadioDelayEstimator::is_backlogged(std::size_t index) const {
  const Burst& burst = bursts_[index];
  const Duration min_delay = find_quickest_neighbor(index).get_min_delay();
  return burst.arrival_gap && burst.last.receive_time - burst.first.send_time - min_delay >= *burst.arrival_gap;
}

// Returns a lower bound of the air rate that also holds for sparse frames: the bytes by which the burst exceeds its
// quickest neighbor took no longer than the difference of their delays.
double RadioDelayEstimator::measure_incremental_rate(std::size_t index) const {
  const Burst& burst = bursts_[index];
  const Burst& quickest = find_quickest_neighbor(index);
  const std::size_t size = std::max(burst.last.wire_size, burst.byte_count - burst.first.wire_size);
  return static_cast<double>(size - std::min(size, quickest.byte_count)) /
         to_seconds(burst.get_min_delay() - quickest.get_min_delay() + kTimingError);
}

// Returns a lower bound of the air rate, which is close for a backlogged burst that did not wait for a turn.
double RadioDelayEstimator::measure_arrival_rate(std::size_t index) const {
  const Burst& burst = bursts_[index];
  if (!burst.arrival_gap || index == 0) return 0;
  // A full air packet may have carried most of the first frame.
  const bool may_be_split = !bursts_[index - 1].is_single_frame();
  return static_cast<double>(burst.byte_count - (may_be_split ? burst.first.wire_size : 0)) /
         to_seconds(*burst.arrival_gap);
}

// Returns a lower bound of the time from when the burst's first frame reached the head of the radio's buffer until it
// arrived, less all airtime.
Duration RadioDelayEstimator::measure_idle_wait(std::size_t index) const {
  const Burst& burst = bursts_[index];
  const Burst& next = bursts_[index + 1];
  if (!burst.arrival_gap || !next.arrival_gap) return 0us;
  // A frame that is longer than a turn always waits, which a shorter one would not show.
  const std::size_t min_size = get_airtime(burst.first.wire_size) < idle_wait_ / 2 ? 0 : burst.first.wire_size;
  const Duration base_delay = find_local_minimum(
      index, [&](const Burst& other) { return other.byte_count < min_size ? Duration::max() : get_net_delay(other); });
  TimePoint start_time = burst.last.receive_time - base_delay - get_airtime(burst.byte_count);
  // A full air packet also carried a part of the next frame.
  if (next.first.send_time + kTimingError < start_time) {
    start_time = std::max(next.first.send_time, start_time - get_airtime(next.first.wire_size));
  }
  const TimePoint idle_time = burst.first.receive_time - *burst.arrival_gap - base_delay;
  // Until a backlog has shown the air rate, it may be as low as that of the densest arrivals.
  double min_rate = 1;
  for (std::size_t other = index - std::min(index, 4 * kNeighborCount); other < bursts_.size(); ++other) {
    min_rate = std::max(min_rate, measure_arrival_rate(other));
  }
  Duration wait = start_time - std::max(burst.first.send_time, idle_time);
  const Duration max_airtime = from_seconds(static_cast<double>(burst.first.wire_size) / min_rate);
  if (wait < max_airtime) wait = std::min(wait, *burst.arrival_gap - max_airtime);
  // A frame that is longer than a turn waits twice.
  return wait < 2 * get_airtime(burst.first.wire_size) ? wait / 2 : wait;
}

void RadioDelayEstimator::measure_burst(std::size_t index) {
  const Burst& burst = bursts_[index];
  window_.air_rate = std::max(window_.air_rate, measure_arrival_rate(index));
  if (is_backlogged(index)) {
    if (const double rate = measure_arrival_rate(index); rate > 0) {
      busy_rates_[busy_rate_count_++ % busy_rates_.size()] = rate;
      update_estimates();
    }
    return;
  }
  window_.air_rate = std::max(window_.air_rate, measure_incremental_rate(index));
  if (!burst.arrival_gap || !bursts_[index + 1].arrival_gap) return;
  if (const Duration wait = measure_idle_wait(index); wait > window_.idle_wait) {
    window_ = {wait, window_.air_rate, burst.byte_count, get_airtime(burst.byte_count)};
  }
  window_start_ = std::min(window_start_, burst.last.receive_time);
  if (++window_burst_count_ < kMinWindowBurstCount || burst.last.receive_time - window_start_ < kConfirmationTime) {
    return;
  }
  windows_[window_count_++ % windows_.size()] = std::exchange(window_, {});
  window_start_ = burst.last.receive_time;
  window_burst_count_ = 0;
  update_estimates();
}

// Returns a lower bound of the air rate from the arrivals alone. It is close only after a backlog.
double RadioDelayEstimator::find_min_air_rate() const {
  return std::max(find_upper_quartile(windows_, window_count_, &Window::air_rate),
                  find_upper_quartile(busy_rates_, busy_rate_count_, std::identity{}));
}

void RadioDelayEstimator::update_estimates() {
  const double measured_rate = busy_rate_count_ >= kMinBusyRateCount ? find_min_air_rate() : HUGE_VAL;
  const auto get_wait = [&](const Window& window) {
    const Duration airtime = from_seconds(static_cast<double>(window.byte_count) / measured_rate);
    return std::clamp(window.idle_wait + window.airtime - airtime, 0us, window.idle_wait);
  };
  // Sparse frames seldom meet the worst phase, so the wait falls only when no window supports it.
  idle_wait_ = std::clamp(idle_wait_, find_upper_quartile(windows_, window_count_, get_wait),
                          get_wait(std::ranges::max(windows_, {}, get_wait)));
  // A half-duplex radio transmits for at most half of the time.
  air_rate_ = std::min(measured_rate, (idle_wait_ < kMinHalfDuplexWait ? 1 : 2) * configured_rate_);
}

std::optional<Duration> RadioDelayEstimator::find_raised_delay(Duration base_delay) const {
  std::size_t start = bursts_.size();
  while (start > 0 && get_net_delay(bursts_[start - 1]) > base_delay + kTimingError) --start;
  const Bursts raised = Bursts(bursts_).subspan(start);
  if (raised.empty() || raised.back().last.send_time - raised.front().first.send_time < kConfirmationTime) {
    return std::nullopt;
  }
  // The newest burst may be incomplete.
  const Bursts complete = raised.first(raised.size() - 1);
  if (const auto delay = find_steady_delay(complete)) return delay;
  if (const auto delay = find_drained_delay(complete)) return delay;
  return find_unloaded_delay(complete);
}

// A radio with a backlog sends full air packets back to back, and their delay drifts. So single frames that each follow
// a longer gap than their size needs, and all have the same lowest delay, met no queue.
std::optional<Duration> RadioDelayEstimator::find_steady_delay(Bursts bursts) const {
  const auto get_rate = [&](std::size_t index) {
    const Burst& burst = bursts[index];
    const bool is_measurable = burst.arrival_gap && burst.is_single_frame() && bursts[index - 1].is_single_frame();
    return is_measurable ? static_cast<double>(burst.byte_count) / to_seconds(*burst.arrival_gap) : 0;
  };
  double max_rate = 0;
  for (std::size_t index = 1; index < bursts.size(); ++index) max_rate = std::max(max_rate, get_rate(index));
  max_rate = kMaxSteadyRateShare * std::min(max_rate, air_rate_);
  Duration min_delay = Duration::max();
  const Burst* newest = nullptr;
  std::size_t steady_count = 0;
  for (std::size_t index = bursts.size(); index-- > 1;) {
    const Burst& burst = bursts[index];
    min_delay = std::min(min_delay, get_net_delay(burst));
    const Duration idle_duration = burst.arrival_gap.value_or(0us) - get_airtime(burst.byte_count);
    // A turn that holds only a frame or two gives single frames under a backlog too.
    const bool fills_turn = idle_wait_ >= kMinHalfDuplexWait && get_airtime(burst.byte_count) > idle_wait_ / 2;
    const bool may_follow_turn = fills_turn || std::chrono::abs(idle_duration - idle_wait_) < idle_wait_ / 4;
    if (get_rate(index) == 0 || get_rate(index) > max_rate || may_follow_turn ||
        get_net_delay(burst) > min_delay + kTimingError) {
      continue;
    }
    if (newest == nullptr || get_net_delay(*newest) > min_delay + kTimingError) {
      newest = &burst;
      steady_count = 0;
    }
    if (++steady_count >= kMinProofBurstCount && newest->last.send_time - burst.last.send_time >= kMinProofDuration) {
      return compute_base_delay(bursts.subspan(index));
    }
  }
  return std::nullopt;
}

// Frames that are few, or locked to the radio's cycle, may all have waited for a turn.
Duration RadioDelayEstimator::compute_base_delay(Bursts bursts) const {
  Duration min_delay = Duration::max();
  Duration max_delay = Duration::min();
  for (const Burst& burst : bursts) {
    min_delay = std::min(min_delay, get_net_delay(burst));
    max_delay = std::max(max_delay, burst.last.receive_time - burst.first.send_time - get_airtime(burst.byte_count));
  }
  return std::min(min_delay, max_delay - idle_wait_);
}

// A radio that has carried twice its present load since the delay rose is idle at times.
std::optional<Duration> RadioDelayEstimator::find_drained_delay(Bursts bursts) const {
  const Duration min_duration = std::max(kMinProofDuration, 3 * idle_wait_);
  std::optional<double> recent_rate;
  Duration base_delay{};
  Duration min_delay = Duration::max();
  double byte_count = 0;
  for (std::size_t end = bursts.size(), index = end; index-- > 1;) {
    const Burst& burst = bursts[index];
    const RadioArrival& previous = bursts[index - 1].last;
    byte_count += static_cast<double>(burst.byte_count);
    if (!recent_rate) {
      min_delay = std::min(min_delay, get_net_delay(burst));
      byte_count += estimate_lost_bytes(previous, burst.first);
    }
    const RadioArrival& last = bursts[end - 1].last;
    const auto [shorter, longer] =
        std::minmax({last.send_time - previous.send_time, last.receive_time - previous.receive_time});
    if ((recent_rate ? longer : shorter) < min_duration || end - index < kMinProofBurstCount) continue;
    if (recent_rate && *recent_rate < kMaxDrainedRateShare * byte_count / to_seconds(longer)) return base_delay;
    if (!recent_rate) {
      // The last of a queue is still draining.
      if (get_net_delay(burst) > min_delay + idle_wait_ + 2 * kTimingError) return std::nullopt;
      base_delay = compute_base_delay(bursts.subspan(index));
      recent_rate = byte_count / to_seconds(shorter);
    }
    byte_count = 0;
    end = index;
  }
  return std::nullopt;
}

// Returns the index of the last burst that is followed by kConfirmationTime of a load far below the radio's rate.
std::optional<std::size_t> RadioDelayEstimator::find_unloaded_start(Bursts bursts) const {
  const double max_rate = kMaxUnloadedRateShare * std::min(air_rate_, find_min_air_rate());
  double byte_count = 0;
  for (std::size_t index = bursts.size(); index-- > 1;) {
    const RadioArrival& previous = bursts[index - 1].last;
    const RadioArrival& last = bursts.back().last;
    byte_count += static_cast<double>(bursts[index].byte_count) + estimate_lost_bytes(previous, bursts[index].first);
    const Duration duration = std::min(last.send_time - previous.send_time, last.receive_time - previous.receive_time);
    if (byte_count > max_rate * to_seconds(std::max(duration, kConfirmationTime))) break;
    if (duration >= kConfirmationTime && bursts.size() - index >= kMinProofBurstCount) return index - 1;
  }
  return std::nullopt;
}

// A load far below the radio's rate keeps no queue, unless that rate has fallen. A queue would then grow or drain, so
// the lowest delay must also be the same in two consecutive intervals.
std::optional<Duration> RadioDelayEstimator::find_unloaded_delay(Bursts bursts) const {
  const std::optional<std::size_t> middle = find_unloaded_start(bursts);
  if (!middle) return std::nullopt;
  const std::optional<std::size_t> start = find_unloaded_start(bursts.first(*middle + 1));
  if (!start) return std::nullopt;
  const auto find_min_delay = [&](Bursts interval) {
    return get_net_delay(std::ranges::min(interval, {}, [&](const Burst& burst) { return get_net_delay(burst); }));
  };
  const Duration drift =
      find_min_delay(bursts.subspan(*middle + 1)) - find_min_delay(bursts.subspan(*start, *middle + 1 - *start));
  if (std::chrono::abs(drift) > idle_wait_ / 4 + kTimingError) return std::nullopt;
  return compute_base_delay(bursts.subspan(*start));
}

}  // namespace kestrel
