#include "lab/report.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>
#include <utility>

namespace kestrel::lab {
namespace {

constexpr std::size_t kLineWidth = 120;
constexpr std::array<std::string_view, 8> kSafetyCountNames = {
    ".late_count", ".duplicate_count", ".corrupt_count",        ".reordered_count",
    ".lost_count", ".crash_count",     ".checksum_error_count", ".api_error_count"};

CheckResult check_expectation(const Expectation& expectation, const Report& report) {
  const auto metric = report.metrics.find(expectation.metric);
  if (metric == report.metrics.end()) {
    const auto is_prefix = [&](const std::string& prefix) { return expectation.metric.starts_with(prefix); };
    return {
        expectation, {}, std::ranges::any_of(report.unmeasured_prefixes, is_prefix) ? Verdict::kSkip : Verdict::kFail};
  }
  const double value = metric->second;
  const bool is_within_bounds = value >= expectation.min.value_or(value) && value <= expectation.max.value_or(value);
  return {expectation, value, is_within_bounds ? Verdict::kPass : Verdict::kFail};
}

// Classes by priority, then named flows, then media, then the rest.
std::vector<std::string> list_scopes(const Scenario& scenario, const Metrics& metrics) {
  std::vector<std::string> scopes(kClassNames.begin(), kClassNames.end());
  const auto add_scope = [&](const std::string& scope) {
    if (std::ranges::count(scopes, scope) == 0) scopes.push_back(scope);
  };
  for (const FlowSpec& flow : scenario.flows) add_scope(flow.get_label());
  for (const MediumSpec& medium : scenario.media) add_scope(medium.name);
  for (const auto& [name, value] : metrics) add_scope(name.substr(0, name.find('.')));
  return scopes;
}

// Ratios come first and counts last. A count of 0 is left out.
std::string format_scope(const std::string& scope, const Metrics& metrics) {
  const std::string prefix = scope + '.';
  std::vector<std::pair<std::string, double>> entries;
  for (auto metric = metrics.lower_bound(prefix); metric != metrics.end() && metric->first.starts_with(prefix);
       ++metric) {
    if (metric->second != 0 || !metric->first.ends_with("_count")) {
      entries.emplace_back(metric->first.substr(prefix.size()), metric->second);
    }
  }
  if (entries.empty()) return {};
  std::ranges::sort(entries, {}, [](const auto& entry) {
    const std::string& name = entry.first;
    return std::tuple(!name.ends_with("_ratio") && !name.ends_with("_bound"), !name.ends_with("_kbit"),
                      !name.ends_with("_ms"), name.ends_with("_count"), name);
  });
  std::string text;
  std::string line = fmt::format("{:<10}", scope);
  for (const auto& [name, value] : entries) {
    const std::string item = fmt::format("  {} {}", name, format_metric(name, value));
    if (line.size() + item.size() > kLineWidth) text += std::exchange(line, std::string(10, ' ')) + '\n';
    line += item;
  }
  return text + line + '\n';
}

}  // namespace

std::string format_metric(std::string_view name, double value) {
  if (name.ends_with("_count") || std::abs(value) >= 1000) return fmt::format("{:.0f}", value);
  if (name.ends_with("_ratio")) return fmt::format("{:.5f}", value);
  if (name.ends_with("_ms") || name.ends_with("kbit") || name.ends_with("_hz")) return fmt::format("{:.1f}", value);
  return fmt::format("{:.3f}", value);
}

std::string format_bounds(const Expectation& expectation) {
  if (expectation.min && expectation.max) return fmt::format("from {} to {}", *expectation.min, *expectation.max);
  return expectation.min ? fmt::format("at least {}", *expectation.min) : fmt::format("at most {}", *expectation.max);
}

bool is_safety_count(std::string_view metric) {
  return std::ranges::any_of(kSafetyCountNames, [&](std::string_view name) { return metric.ends_with(name); });
}

std::vector<CheckResult> evaluate_report(const Scenario& scenario, const Report& report) {
  std::vector<CheckResult> results;
  results.reserve(scenario.expectations.size());
  for (const Expectation& expectation : scenario.expectations) {
    results.push_back(check_expectation(expectation, report));
  }
  for (const auto& [name, value] : report.metrics) {
    if (value > 0 && (is_safety_count(name) || name.starts_with("status.false_"))) {
      results.push_back({{name, {}, 0}, value, Verdict::kFail});
    }
  }
  return results;
}

bool has_passed(const std::vector<CheckResult>& results) {
  return std::ranges::count(results, Verdict::kFail, &CheckResult::verdict) == 0;
}

std::string format_text_report(const Scenario& scenario, const Report& report) {
  std::string text = fmt::format("{}\n{} nodes, {} s, seed {}. Counts of 0 are not shown.\n\n", scenario.description,
                                 scenario.nodes.size(), to_milliseconds(scenario.duration) / 1000, scenario.seed);
  for (const std::string& scope : list_scopes(scenario, report.metrics)) text += format_scope(scope, report.metrics);
  if (!report.worst_cases.empty()) text += "\nWorst cases:\n";
  for (const auto& [metric, nodes] : report.worst_cases) text += fmt::format("  {}: {}\n", metric, nodes);
  if (!report.incidents.empty()) text += "\nFirst incidents of each kind:\n";
  for (const std::string& incident : report.incidents) text += fmt::format("  {}\n", incident);
  text += '\n';
  const std::vector<CheckResult> results = evaluate_report(scenario, report);
  for (const auto& [expectation, value, verdict] : results) {
    text += fmt::format("{}  {:<34} {:>12}  {}\n", kVerdictNames[to_index(verdict)], expectation.metric,
                        value ? format_metric(expectation.metric, *value) : "not measured", format_bounds(expectation));
  }
  return text + (has_passed(results) ? "PASSED: every bound holds and every safety count is 0\n" : "FAILED\n");
}

std::string format_json_report(const Scenario& scenario, const Report& report) {
  const auto to_json = [](std::optional<double> value) { return value ? nlohmann::json(*value) : nlohmann::json(); };
  const std::vector<CheckResult> results = evaluate_report(scenario, report);
  nlohmann::json checks = nlohmann::json::array();
  for (const auto& [expectation, value, verdict] : results) {
    checks.push_back(
        {{"metric", expectation.metric},
         {"value", to_json(value)},
         {"min", to_json(expectation.min)},
         {"max", to_json(expectation.max)},
         {"passed", verdict == Verdict::kSkip ? nlohmann::json() : nlohmann::json(verdict == Verdict::kPass)}});
  }
  nlohmann::json events = nlohmann::json::array();
  for (const EventCost& cost : report.events) {
    nlohmann::json event = {{"time_s", to_seconds(cost.time)}, {"descriptions", cost.descriptions}};
    for (std::size_t index = 0; index < kRealTimeClassCount; ++index) {
      event[std::string(kClassNames[index])] = {{"sent_count", cost.sent_counts[index]},
                                                {"missed_count", cost.missed_counts[index]}};
    }
    events.push_back(std::move(event));
  }
  nlohmann::json series = nlohmann::json::object();
  for (const Series& entry : report.series) series[entry.name] = entry.values;
  const nlohmann::json document = {{"description", scenario.description},
                                   {"seed", scenario.seed},
                                   {"passed", has_passed(results)},
                                   {"metrics", report.metrics},
                                   {"checks", checks},
                                   {"incidents", report.incidents},
                                   {"worst_cases", report.worst_cases},
                                   {"events", events},
                                   {"series_interval_s", to_seconds(report.series_interval)},
                                   {"series", series}};
  return document.dump(1, ' ', false, nlohmann::json::error_handler_t::replace) + '\n';
}

// Each column has two header lines: the scope and the name.
std::string format_timeline(const Report& report) {
  std::vector<const Series*> columns;
  for (const Series& series : report.series) {
    const bool is_always_up = series.name.ends_with(".up") && std::ranges::min(series.values) == 1;
    if (!is_always_up) columns.push_back(&series);
  }
  std::ranges::sort(columns, {}, &Series::name);
  std::vector<std::string> lines = {"      ", "time_s"};
  for (std::size_t row = 0; !columns.empty() && row < columns[0]->values.size(); ++row) {
    lines.push_back(fmt::format("{:>6.0f}", to_seconds(report.series_interval) * static_cast<double>(row)));
  }
  for (const Series* series : columns) {
    const std::size_t dot = series->name.find('.');
    const std::size_t width = std::max<std::size_t>({dot, series->name.size() - dot - 1, 6}) + 1;
    lines[0] += fmt::format("{:>{}}", series->name.substr(0, dot), width);
    lines[1] += fmt::format("{:>{}}", series->name.substr(dot + 1), width);
    const int precision = series->name.ends_with("kbit") || series->name.ends_with("_ms") ? 0 : 3;
    for (std::size_t row = 0; row < series->values.size(); ++row) {
      const double value = series->values[row];
      lines[row + 2] +=
          fmt::format("{:>{}}", std::isnan(value) ? "-" : fmt::format("{:.{}f}", value, precision), width);
    }
  }
  std::string text;
  for (const std::string& line : lines) text += line + '\n';
  return text;
}

}  // namespace kestrel::lab
