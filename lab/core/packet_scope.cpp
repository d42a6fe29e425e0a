// The metrics of the real-time classes.
#include <algorithm>

#include "lab/packet_checker.hpp"

namespace kestrel::lab {
namespace {

using Counter = std::uint64_t PacketTotals::*;

double sum_counter(const std::vector<const PacketChecker*>& checkers, Counter counter) {
  std::uint64_t sum = 0;
  for (const PacketChecker* checker : checkers) sum += checker->get_totals().*counter;
  return static_cast<double>(sum);
}

// Returns the ratio of each group whose denominator is above 0.
std::vector<double> compute_ratios(const std::vector<std::vector<const PacketChecker*>>& groups, Counter numerator,
                                   Counter denominator) {
  std::vector<double> ratios;
  for (const auto& group : groups) {
    const double count = sum_counter(group, denominator);
    if (count > 0) ratios.push_back(sum_counter(group, numerator) / count);
  }
  return ratios;
}

// The time from the last delivery to the last send is a gap too, so that a pair that stops for good is seen.
Duration get_max_gap(const GapTracker& gaps, LabTime warmup) {
  if (!gaps.first_send_time) return {};
  const LabTime last_time = std::max(gaps.last_arrival_time.value_or(*gaps.first_send_time), warmup);
  return std::max(gaps.max_gap, gaps.last_send_time - last_time);
}

}  // namespace

void PacketScope::add_metrics(const std::string& name, const Scenario& scenario, Metrics& metrics) const {
  const auto set_metric = [&](const char* key, double value) { metrics[name + '.' + key] = value; };
  const auto sum_all = [&](Counter counter) { return sum_counter(checkers, counter); };
  set_metric("counted_count", sum_all(&PacketTotals::counted_count));
  set_metric("missed_count", sum_all(&PacketTotals::counted_count) - sum_all(&PacketTotals::on_time_count));
  set_metric("late_count", sum_all(&PacketTotals::late_count));
  set_metric("duplicate_count", sum_all(&PacketTotals::duplicate_count));
  set_metric("corrupt_count", sum_all(&PacketTotals::corrupt_count));
  set_metric("reordered_count", sum_all(&PacketTotals::reordered_count));
  if (!ages.is_empty()) {
    for (const auto& [key, quantile] :
         {std::pair("p50_ms", 0.5), {"p99_ms", 0.99}, {"p999_ms", 0.999}, {"max_ms", 1}}) {
      set_metric(key, ages.get_quantile_ms(quantile));
    }
  }

  Duration max_gap{};
  for (const auto& [pair, tracker] : gaps) max_gap = std::max(max_gap, get_max_gap(tracker, scenario.warmup));
  set_metric("max_gap_ms", to_milliseconds(max_gap));

  Duration max_recovery{};
  Duration max_blackout{};
  Duration max_freeze{};
  std::map<std::pair<NodeIndex, NodeIndex>, std::size_t> pair_indexes;
  std::vector<std::vector<const PacketChecker*>> pairs(gaps.size());
  std::vector<std::vector<const PacketChecker*>> streams;
  for (const PacketChecker* checker : checkers) {
    max_blackout = std::max(max_blackout, checker->get_totals().max_blackout);
    max_recovery = std::max(max_recovery, checker->get_totals().max_recovery);
    max_freeze = std::max(max_freeze, checker->get_max_freeze());
    pairs[pair_indexes.try_emplace(checker->get_pair(), pair_indexes.size()).first->second].push_back(checker);
    streams.push_back({checker});
  }
  set_metric("max_blackout_ms", to_milliseconds(max_blackout));
  set_metric("recovery_ms", to_milliseconds(max_recovery));

  if (checkers[0]->get_stream().traffic_class == TrafficClass::kVideo) {
    set_metric("max_freeze_ms", to_milliseconds(max_freeze));
  }

  const auto pair_ratios = compute_ratios(pairs, &PacketTotals::on_time_count, &PacketTotals::counted_count);
  if (pair_ratios.empty()) return;
  set_metric("on_time_ratio", sum_all(&PacketTotals::on_time_count) / sum_all(&PacketTotals::counted_count));
  set_metric("worst_on_time_ratio", std::ranges::min(pair_ratios));
  set_metric("jain_index", compute_jain_index(pair_ratios));
  const auto useful_bytes = static_cast<std::uint64_t>(sum_all(&PacketTotals::useful_bytes));
  set_metric("useful_kbit", compute_rate_kbit(useful_bytes, scenario.duration));

  const auto stream_ratios = compute_ratios(streams, &PacketTotals::decodable_frame_count, &PacketTotals::frame_count);
  if (stream_ratios.empty()) return;
  const double frame_count = sum_all(&PacketTotals::frame_count);
  set_metric("complete_ratio", sum_all(&PacketTotals::complete_frame_count) / frame_count);
  set_metric("decodable_ratio", sum_all(&PacketTotals::decodable_frame_count) / frame_count);
  set_metric("worst_decodable_ratio", std::ranges::min(stream_ratios));
  set_metric("jain_index", compute_jain_index(stream_ratios));
  std::vector<double> stream_rates_kbit;
  for (const PacketChecker* checker : checkers) {
    const PacketTotals& totals = checker->get_totals();
    const double fps = scenario.flows[checker->get_stream().flow_index].fps;
    if (totals.frame_count == 0) continue;
    stream_rates_kbit.push_back(
        compute_rate_kbit(totals.decodable_bytes, from_seconds(static_cast<double>(totals.frame_count) / fps)));
  }
  set_metric("worst_useful_kbit", std::ranges::min(stream_rates_kbit));
  set_metric("best_useful_kbit", std::ranges::max(stream_rates_kbit));
  if (!frame_ages.is_empty()) set_metric("frame_p95_ms", frame_ages.get_quantile_ms(0.95));
}

}  // namespace kestrel::lab
