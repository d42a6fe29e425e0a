#include "lab/status_checker.hpp"

#include <span>

namespace kestrel::lab {
namespace {

constexpr std::size_t kIntervalsPerSecond = 1s / kStatusSampleInterval;
// Status has 2 s to follow delivery, and may also be the first to know of a change. So "holding" is false only if
// commands fail in each of the three seconds before it, and in the one after.
constexpr std::size_t kMinSecondCount = 4;
// A verdict of steady loss is deliberately kept for 10 s after the last miss.
constexpr std::size_t kMinRecoverySecondCount = 10 + 1;
// An alarm is false once it has lasted this long while every command arrives.
constexpr std::size_t kMaxAlarmSampleCount = 2 * kIntervalsPerSecond;
constexpr double kFailingMissRatio = 0.1;

}  // namespace

// The interval at index i ends at i sample intervals.
StatusChecker::Interval& StatusChecker::get_interval(NodePair pair, LabTime time) {
  const std::size_t index = (time + kStatusSampleInterval - 1us) / kStatusSampleInterval;
  std::vector<Interval>& intervals = intervals_[pair];
  if (index >= intervals.size()) intervals.resize(index + 1);
  return intervals[index];
}

void StatusChecker::record_outcome(NodePair pair, LabTime send_time, CommandOutcome outcome) {
  ++get_interval(pair, send_time).counts[to_index(outcome)];
}

void StatusChecker::record_status(NodePair pair, LabTime time, CommandStatus status) {
  get_interval(pair, time).status = status;
}

void StatusChecker::check_pair(NodePair pair, const std::vector<Interval>& intervals, Metrics& metrics) {
  // For how many consecutive seconds each condition has held, by the phase of the second.
  std::array<std::size_t, kIntervalsPerSecond> failing_counts{};
  std::array<std::size_t, kIntervalsPerSecond> perfect_counts{};
  std::size_t alarm_sample_count = 0;
  for (std::size_t index = 0; index + kIntervalsPerSecond < intervals.size(); ++index) {
    const auto count_outcomes = [&](CommandOutcome outcome) {
      double count = 0;
      for (const Interval& next : std::span(intervals).subspan(index + 1, kIntervalsPerSecond)) {
        count += next.counts[to_index(outcome)];
      }
      return count;
    };
    const double missed_count = count_outcomes(CommandOutcome::kMissed);
    const double fast_count = count_outcomes(CommandOutcome::kDeliveredFast);
    const double total_count = missed_count + fast_count + count_outcomes(CommandOutcome::kDelivered);
    std::size_t& failing_count = failing_counts[index % kIntervalsPerSecond];
    std::size_t& perfect_count = perfect_counts[index % kIntervalsPerSecond];
    failing_count = missed_count > 0 && missed_count >= kFailingMissRatio * total_count ? failing_count + 1 : 0;
    perfect_count = fast_count > 0 && fast_count == total_count ? perfect_count + 1 : 0;

    const std::optional<CommandStatus> status = intervals[index].status;
    if (!status) continue;
    const bool is_unfounded = (status == CommandStatus::kDisconnected && perfect_count > 0) ||
                              (status == CommandStatus::kFailing && perfect_count >= kMinRecoverySecondCount);
    alarm_sample_count = is_unfounded ? alarm_sample_count + 1 : 0;
    const bool is_false_alarm = alarm_sample_count > kMaxAlarmSampleCount;
    const bool is_false_holding = status == CommandStatus::kHolding && failing_count >= kMinSecondCount;
    metrics["status.sample_count"] += 1;
    metrics["status.false_holding_count"] += is_false_holding ? 1 : 0;
    metrics["status.false_alarm_count"] += is_false_alarm ? 1 : 0;
    if (!is_false_holding && !is_false_alarm) continue;
    recorder_.add_incident(is_false_alarm ? "status false alarm" : "status holding despite misses",
                           kStatusSampleInterval * static_cast<std::int64_t>(index),
                           topology_.format_pair(pair.first, pair.second));
  }
}

void StatusChecker::add_metrics(Metrics& metrics) {
  for (const auto& [pair, intervals] : intervals_) check_pair(pair, intervals, metrics);
}

}  // namespace kestrel::lab
