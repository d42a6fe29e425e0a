// The metrics of the real-time classes.
#include <fmt/core.h>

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

// Pools the multicast streams of each receiver, and reports the receiver with the lowest ratio.
void add_worst_receiver(const std::string& name, const std::vector<const PacketChecker*>& checkers,
                        const Scenario& scenario, Report& report) {
  const bool is_video = checkers[0]->get_stream().traffic_class == TrafficClass::kVideo;
  const Counter numerator = is_video ? &PacketTotals::decodable_frame_count : &PacketTotals::on_time_count;
  const Counter denominator = is_video ? &PacketTotals::frame_count : &PacketTotals::counted_count;
  std::map<NodeIndex, std::vector<const PacketChecker*>> receivers;
  for (const PacketChecker* checker : checkers) {
    if (scenario.flows[checker->get_stream().flow_index].addressing != Addressing::kMulticast) continue;
    if (checker->get_totals().*denominator > 0) receivers[checker->get_pair().second].push_back(checker);
  }
  if (receivers.empty()) return;
  const auto compute_ratio = [&](const auto& entry) {
    return sum_counter(entry.second, numerator) / sum_counter(entry.second, denominator);
  };
  const auto& worst = *std::ranges::min_element(receivers, {}, compute_ratio);
  const std::string metric = name + (is_video ? ".worst_viewer_decodable_ratio" : ".worst_listener_on_time_ratio");
  report.metrics[metric] = compute_ratio(worst);
  report.worst_cases[metric] = scenario.nodes[worst.first].name;
}

void add_position_ages(const std::string& name, const PacketScope& scope, const Topology& topology, Report& report) {
  Histogram pair_ages;
  const auto update_maximum = [&](const std::string& metric, Duration age, NodeIndex source, NodeIndex listener) {
    double& max_age_ms = report.metrics.try_emplace(metric, -1).first->second;
    if (to_milliseconds(age) <= max_age_ms) return;
    max_age_ms = to_milliseconds(age);
    report.worst_cases[metric] = topology.format_pair(source, listener);
  };
  const std::string metric = name + ".max_position_age_ms";
  const std::string local_metric = name + ".max_local_position_age_ms";
  for (const auto& [stream, ages] : scope.position_ages) {
    const FlowSpec& flow = topology.scenario.flows[stream->flow_index];
    for (std::size_t index = 0; index < flow.count_listeners(stream->destinations); ++index) {
      const NodeIndex listener = stream->destinations[index];
      const Duration age = ages->get_max_age(index);
      pair_ages.add_sample(age);
      update_maximum(metric, age, stream->source, listener);
      if (!std::ranges::binary_search(flow.local_listeners, listener)) continue;
      update_maximum(local_metric, age, stream->source, listener);
    }
  }
  if (pair_ages.is_empty()) return;
  report.metrics[name + ".p50_position_age_ms"] = pair_ages.get_quantile_ms(0.5);
  report.metrics[name + ".p99_position_age_ms"] = pair_ages.get_quantile_ms(0.99);
}

}  // namespace

void PacketScope::add_results(const std::string& name, const Topology& topology, Report& report) const {
  const Scenario& scenario = topology.scenario;
  Metrics& metrics = report.metrics;
  const auto set_metric = [&](const char* key, double value) { metrics[name + '.' + key] = value; };
  const auto sum_all = [&](Counter counter) {
    double sum = sum_counter(checkers, counter);
    for (const PacketTotals* totals : unsampled_totals) sum += static_cast<double>(totals->*counter);
    return sum;
  };
  add_position_ages(name, *this, topology, report);
  add_worst_receiver(name, checkers, scenario, report);
  const double left_out_count = sum_all(&PacketTotals::left_out_count);
  set_metric("left_out_ratio", left_out_count / std::max(left_out_count + sum_all(&PacketTotals::counted_count), 1.0));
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
  Duration max_connected_freeze{};
  std::map<std::pair<NodeIndex, NodeIndex>, std::size_t> pair_indexes;
  std::vector<std::vector<const PacketChecker*>> pairs(gaps.size());
  std::vector<std::vector<const PacketChecker*>> streams;
  for (const PacketChecker* checker : checkers) {
    max_blackout = std::max(max_blackout, checker->get_totals().max_blackout);
    max_recovery = std::max(max_recovery, checker->get_totals().max_recovery);
    max_freeze = std::max(max_freeze, checker->get_max_freeze());
    max_connected_freeze = std::max(max_connected_freeze, checker->get_totals().max_connected_freeze);
    pairs[pair_indexes.try_emplace(checker->get_pair(), pair_indexes.size()).first->second].push_back(checker);
    streams.push_back({checker});
  }
  set_metric("max_blackout_ms", to_milliseconds(max_blackout));
  set_metric("recovery_ms", to_milliseconds(max_recovery));

  if (checkers[0]->get_stream().traffic_class == TrafficClass::kVideo) {
    set_metric("max_freeze_ms", to_milliseconds(max_freeze));
    set_metric("max_connected_freeze_ms", to_milliseconds(max_connected_freeze));
  }

  const auto pair_ratios = compute_ratios(pairs, &PacketTotals::on_time_count, &PacketTotals::counted_count);
  if (pair_ratios.empty()) return;
  set_metric("on_time_ratio", sum_all(&PacketTotals::on_time_count) / sum_all(&PacketTotals::counted_count));
  set_metric("worst_on_time_ratio", std::ranges::min(pair_ratios));
  set_metric("jain_index", compute_jain_index(pair_ratios));
  if (checkers[0]->get_stream().traffic_class == TrafficClass::kCommand) {
    set_metric("worst_route_on_time_ratio", std::ranges::min(compute_ratios(pairs, &PacketTotals::route_on_time_count,
                                                                            &PacketTotals::counted_count)));
  }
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
