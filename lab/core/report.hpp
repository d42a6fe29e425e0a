// The results of a run, and their evaluation against the scenario's bounds.
#pragma once

#include <map>

#include "lab/scenario.hpp"

namespace kestrel::lab {

// Keyed by "SCOPE.NAME", such as "command.p99_ms".
using Metrics = std::map<std::string, double>;

// One value for each interval of Report::series_interval, from time 0. NaN marks an interval without data.
struct Series {
  std::string chart;  // Series with one unit share a chart.
  std::string name;
  std::vector<double> values;
  std::vector<std::pair<LabTime, double>> changes;  // Of a value that stays constant between them. Otherwise empty.
};

// The events of one instant, with the packets, or for video the frames, that were sent from then to the next event.
struct EventCost {
  LabTime time{};
  std::vector<std::string> descriptions;
  std::array<std::uint64_t, kRealTimeClassCount> sent_counts{};
  std::array<std::uint64_t, kRealTimeClassCount> missed_counts{};
};

struct Report {
  Metrics metrics;
  std::vector<std::string> incidents;              // The first missed commands, broken GOPs and broken promises.
  std::map<std::string, std::string> worst_cases;  // By metric: the node or pair that decided it.
  std::vector<EventCost> events;
  Duration series_interval = 1s;
  std::vector<Series> series;
  // A bound on a metric with one of these prefixes is skipped if the metric is absent. Otherwise it fails.
  std::vector<std::string> unmeasured_prefixes;
};

enum class Verdict : std::uint8_t { kPass, kFail, kSkip };
inline constexpr std::array<std::string_view, 3> kVerdictNames = {"pass", "FAIL", "skip"};

struct CheckResult {
  Expectation expectation;
  std::optional<double> value;
  Verdict verdict = Verdict::kFail;
};

// Whether the metric must be 0 in every scenario, as late_count must.
bool is_safety_count(std::string_view metric);

// Returns one result for each bound, and a failed one for each safety count or count of false status above 0.
std::vector<CheckResult> evaluate_report(const Scenario& scenario, const Report& report);
bool has_passed(const std::vector<CheckResult>& results);

// Formats a value with the precision that the suffix of its name calls for.
std::string format_metric(std::string_view name, double value);
// "at least 0.999"
std::string format_bounds(const Expectation& expectation);

std::string format_text_report(const Scenario& scenario, const Report& report);
std::string format_json_report(const Scenario& scenario, const Report& report);
std::string format_html_report(const Scenario& scenario, const Report& report);
std::string format_timeline(const Report& report);

}  // namespace kestrel::lab
