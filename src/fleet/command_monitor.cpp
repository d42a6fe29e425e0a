#include "fleet/command_monitor.hpp"

#include <fmt/core.h>

#include <algorithm>

// journal/command-verdict.md has the measurements behind these values.
namespace kestrel {
namespace {

constexpr double kPromisedMissRatio = 0.001;
// The verdict must follow delivery within 2 s, and the short window holds only tens of commands.
constexpr Duration kShortWindow = 1s;
constexpr double kFailingMissRatio = 0.05;
// The long window holds a few hundred, so fewer misses than kMinSuspectCount are consistent with the promise.
constexpr Duration kLongWindow = 10s;
constexpr std::uint64_t kMinSuspectCount = 3;
constexpr Duration kPredictionDelay = 1s;

}  // namespace

CommandMonitor::Sample CommandMonitor::count_outcomes(Duration window) const {
  const Sample& last = totals_.back();
  // The tolerance keeps the jitter of the sample times from adding a whole interval.
  const auto first = std::find_if(totals_.rbegin(), totals_.rend() - 1, [&](const Sample& sample) {
    return last.time - sample.time >= scale_duration(window, 0.9);
  });
  return {last.time, last.delivered_count - first->delivered_count, last.missed_count - first->missed_count};
}

std::string CommandMonitor::find_failure(const PeerStatus& peer, Duration deadline, TimePoint now) {
  const Sample recent = count_outcomes(kShortWindow);
  const double max_miss_ratio = verdict_.failure.empty() ? kFailingMissRatio : kPromisedMissRatio;
  // One miss among deliveries is no evidence: a post with many peers has one every few seconds while P1 holds.
  const bool is_isolated =
      verdict_.failure.empty() && recent.delivered_count > 0 && count_outcomes(2 * kShortWindow).missed_count < 2;
  if (!is_isolated &&
      static_cast<double>(recent.missed_count) > max_miss_ratio * static_cast<double>(recent.get_total_count())) {
    return fmt::format("{} of the last {} commands were not delivered in time", recent.missed_count,
                       recent.get_total_count());
  }
  // A count of deliveries outranks the prediction, unless the deadline that they met is a longer one.
  const bool is_measured = count_outcomes(kLongWindow).get_total_count() > 0;
  const bool is_predicted =
      !peer.command_warning.empty() && (!is_measured || peer.deadlines[to_index(TrafficClass::kCommand)] > deadline);
  prediction_time_ = is_predicted ? std::min(prediction_time_, now) : kNever;
  return is_predicted && (now - prediction_time_ >= kPredictionDelay || !verdict_.failure.empty())
             ? peer.command_warning
             : "";
}

// An outage is over when its misses leave the short window. A failure that follows a warning or another failure is
// steady loss, which would raise it again, so it lasts until the long window has no miss.
void CommandMonitor::update_failure(std::string failure, TimePoint now) {
  if (!failure.empty()) {
    if (verdict_.failure.empty()) is_steady_ = has_many_misses_ || now - failure_time_ < kLongWindow;
    verdict_.failure = std::move(failure);
    failure_time_ = now;
  } else if (!verdict_.failure.empty() && (!is_steady_ || now - failure_time_ >= kLongWindow - kShortWindow)) {
    verdict_.failure.clear();
    failure_time_ = now;
    // The misses of a failure that is over must not raise a warning.
    while (totals_.front().missed_count != totals_.back().missed_count) totals_.pop_front();
  }
}

const CommandVerdict& CommandMonitor::add_sample(const PeerStatus& peer, Duration deadline, TimePoint now) {
  const ClassCounters& counters = peer.classes[to_index(TrafficClass::kCommand)];
  const std::uint64_t discarded_count = counters.dropped_packets[to_index(DropReason::kDiscardedByPeer)];
  Sample sample{now, counters.acknowledged_packets - std::min(counters.acknowledged_packets, discarded_count)};
  for (const DropReason reason :
       {DropReason::kNoSession, DropReason::kExpired, DropReason::kPoliced, DropReason::kDiscardedByPeer}) {
    sample.missed_count += counters.dropped_packets[to_index(reason)];
  }
  // The counters start again if reloads remove the peer and add it back.
  const bool is_reset = !totals_.empty() && (counters.acknowledged_packets < totals_.back().delivered_count ||
                                             sample.missed_count < totals_.back().missed_count);
  auto miss_times = miss_times_;
  if (!totals_.empty() && sample.missed_count > totals_.back().missed_count) miss_times = {now, miss_times[0]};
  if (is_reset || !peer.is_connected) *this = {};
  miss_times_ = miss_times;
  if (!peer.is_connected) {
    // Without this sample, the first verdict after each failure of a flapping path would have no outcomes.
    totals_.push_back(sample);
    return verdict_;
  }
  // A discard is reported after the acknowledgement of its packet.
  if (!totals_.empty()) sample.delivered_count = std::max(sample.delivered_count, totals_.back().delivered_count);
  totals_.push_back(sample);
  while (totals_.size() > 2 && now - totals_[1].time >= kLongWindow) totals_.pop_front();

  update_failure(find_failure(peer, deadline, now), now);
  const Sample outcomes = count_outcomes(verdict_.failure.empty() ? kLongWindow : 2 * kShortWindow);
  const auto total_count = static_cast<double>(outcomes.get_total_count());
  has_many_misses_ = verdict_.failure.empty() && outcomes.missed_count >= (has_many_misses_ ? 1 : kMinSuspectCount) &&
                     static_cast<double>(outcomes.missed_count) > kPromisedMissRatio * total_count;
  // The end of a failure or an outage erases its misses, and may be only a pause between them.
  const bool has_recurring_misses = now - miss_times_[0] < 2 * kShortWindow && now - miss_times_[1] < 3 * kShortWindow;
  verdict_.is_suspect = has_many_misses_ || (verdict_.failure.empty() && has_recurring_misses);
  verdict_.delivered_ratio.reset();
  if (total_count > 0) verdict_.delivered_ratio = static_cast<double>(outcomes.delivered_count) / total_count;
  return verdict_;
}

}  // namespace kestrel
