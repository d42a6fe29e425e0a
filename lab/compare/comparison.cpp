#include "compare/comparison.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <boost/math/distributions/students_t.hpp>

namespace kestrel::lab {
namespace {

constexpr std::size_t kMaxListedSeedCount = 8;

// The metric that stands for each class in a verdict, by priority.
constexpr std::array<const char*, 6> kVerdictMetrics = {"command.worst_on_time_ratio", "voice.on_time_ratio",
                                                        "position.on_time_ratio",      "video.decodable_ratio",
                                                        "default.goodput_kbit",        "bulk.goodput_kbit"};
constexpr std::array<const char*, 6> kDetailMetrics = {"command.max_gap_ms",    "command.p99_ms",
                                                       "video.decodable_bound", "video.max_freeze_ms",
                                                       "video.useful_kbit",     "total.wire_efficiency"};

using Samples = std::vector<std::pair<std::uint64_t, double>>;  // With their seeds.

SampleSummary summarize_samples(const Samples& samples, bool is_benefit) {
  if (samples.empty()) return {};
  const auto count = static_cast<double>(samples.size());
  const auto [min, max] = std::ranges::minmax(samples, {}, &Samples::value_type::second);
  SampleSummary summary{.count = samples.size(), .mean = 0};
  std::tie(summary.worst_seed, summary.worst) = is_benefit ? min : max;
  for (const auto& [seed, value] : samples) summary.mean += value / count;
  if (samples.size() < 2) return summary;
  double variance = 0;
  for (const auto& [seed, value] : samples) variance += (value - summary.mean) * (value - summary.mean) / (count - 1);
  summary.deviation = std::sqrt(variance);
  summary.half_width = boost::math::quantile(boost::math::students_t(count - 1), 0.975) * std::sqrt(variance / count);
  return summary;
}

std::optional<double> find_metric(const std::vector<RunResult>& runs, std::size_t index, const std::string& name) {
  if (index >= runs.size()) return std::nullopt;
  const auto metric = runs[index].metrics.find(name);
  return metric != runs[index].metrics.end() ? std::optional(metric->second) : std::nullopt;
}

std::vector<std::string> list_default_metrics(const CaseResults& results) {
  std::vector<std::string> names(kVerdictMetrics.begin(), kVerdictMetrics.end());
  names.insert(names.end(), kDetailMetrics.begin(), kDetailMetrics.end());
  for (const auto* runs : {&results.candidate, &results.baseline}) {
    for (const RunResult& run : *runs) {
      for (const std::string& name : run.bounded_metrics) {
        if (std::ranges::count(names, name) == 0) names.push_back(name);
      }
    }
  }
  std::ranges::stable_sort(names, {}, [](const std::string& name) {
    return std::ranges::find(kClassNames, name.substr(0, name.find('.'))) - kClassNames.begin();
  });
  return names;
}

std::string format_value(const std::string& name, double value) {
  if (std::isnan(value)) return "-";
  return name.ends_with("_count") && value != std::round(value) ? fmt::format("{:.2f}", value)
                                                                : format_metric(name, value);
}

std::string format_summary(const std::string& name, const SampleSummary& summary) {
  return fmt::format(" | {:>8} {:>8} {:>8} {:>7}", format_value(name, summary.mean),
                     format_value(name, summary.half_width), format_value(name, summary.worst),
                     summary.count > 0 ? std::to_string(summary.worst_seed) : "");
}

std::size_t count_failed_runs(const std::vector<RunResult>& runs) {
  return std::ranges::count_if(runs, [](const RunResult& run) { return !run.failed_metrics.empty(); });
}

std::string format_failures(const CaseResults& results) {
  std::map<std::string, std::vector<std::uint64_t>> seeds_by_metric;
  for (std::size_t index = 0; index < results.candidate.size(); ++index) {
    for (const std::string& name : results.candidate[index].failed_metrics) {
      seeds_by_metric[name].push_back(results.first_seed + index);
    }
  }
  std::string text;
  for (const auto& [name, seeds] : seeds_by_metric) {
    const std::size_t listed_count = std::min(seeds.size(), kMaxListedSeedCount);
    text +=
        fmt::format("  FAIL {} in {} of {}, seeds {}{}\n", name, seeds.size(), results.candidate.size(),
                    fmt::join(std::span(seeds).first(listed_count), " "), listed_count < seeds.size() ? " ..." : "");
  }
  return text;
}

}  // namespace

bool is_benefit_metric(std::string_view name) {
  constexpr std::array<std::string_view, 10> kSuffixes = {
      "picture_ratio", "on_time_ratio", "decodable_ratio", "complete_ratio", "_bound",
      "goodput_kbit",  "useful_kbit",   "efficiency",      "jain_index",     "confirmed_count"};
  return std::ranges::any_of(kSuffixes, [&](std::string_view suffix) { return name.ends_with(suffix); });
}

MetricComparison compare_metric(const CaseResults& results, const std::string& name) {
  Samples candidate;
  Samples baseline;
  Samples difference;
  for (std::size_t index = 0; index < results.candidate.size(); ++index) {
    const std::uint64_t seed = results.first_seed + index;
    const std::optional<double> candidate_value = find_metric(results.candidate, index, name);
    const std::optional<double> baseline_value = find_metric(results.baseline, index, name);
    if (candidate_value) candidate.emplace_back(seed, *candidate_value);
    if (baseline_value) baseline.emplace_back(seed, *baseline_value);
    if (candidate_value && baseline_value) difference.emplace_back(seed, *candidate_value - *baseline_value);
  }
  const bool is_benefit = is_benefit_metric(name);
  MetricComparison comparison{name, summarize_samples(candidate, is_benefit), summarize_samples(baseline, is_benefit),
                              summarize_samples(difference, is_benefit)};
  if (std::abs(comparison.difference.mean) > comparison.difference.half_width) {
    comparison.change = (comparison.difference.mean > 0) == is_benefit ? Change::kBetter : Change::kWorse;
  }
  return comparison;
}

void check_regression(const std::string& name, double tolerance, CaseResults& results) {
  for (std::size_t index = 0; index < results.candidate.size(); ++index) {
    const std::optional<double> candidate = find_metric(results.candidate, index, name);
    const std::optional<double> baseline = find_metric(results.baseline, index, name);
    if (!candidate || !baseline || (is_benefit_metric(name) ? 1 : -1) * (*baseline - *candidate) > tolerance) {
      results.candidate[index].failed_metrics.push_back("change of " + name);
    }
  }
}

std::string format_comparison(const CaseResults& results, const std::vector<std::string>& metrics) {
  const bool has_baseline = !results.baseline.empty();
  const auto format_header = [](const char* title) {
    return fmt::format(" |{:>9} {:>8} {:>8} {:>7}", title, "+-95%", "worst", "seed");
  };
  std::string text = fmt::format("{:<32}", results.name);
  text += has_baseline ? format_header("baseline") + format_header("candidate") + format_header("change")
                       : format_header("mean");
  text += '\n';
  for (const std::string& name : metrics.empty() ? list_default_metrics(results) : metrics) {
    const MetricComparison comparison = compare_metric(results, name);
    if (comparison.candidate.count == 0) continue;
    text += fmt::format("  {:<30}", name);
    if (has_baseline) text += format_summary(name, comparison.baseline);
    text += format_summary(name, comparison.candidate);
    if (has_baseline) text += format_summary(name, comparison.difference);
    if (comparison.change != Change::kSame) text += fmt::format("  {}", kChangeNames[to_index(comparison.change)]);
    text += '\n';
  }
  return text + format_failures(results);
}

std::string format_verdict(const CaseResults& results) {
  std::string text = fmt::format("{:<24} {} of {} runs failed", results.name, count_failed_runs(results.candidate),
                                 results.candidate.size());
  if (results.baseline.empty()) return text + '\n';
  text += fmt::format(", baseline {}", count_failed_runs(results.baseline));
  std::map<Change, std::vector<std::string>> classes_by_change;
  for (const std::string name : kVerdictMetrics) {
    const MetricComparison comparison = compare_metric(results, name);
    if (comparison.difference.count > 0) classes_by_change[comparison.change].push_back(name.substr(0, name.find('.')));
  }
  for (const auto& [change, classes] : classes_by_change) {
    text += fmt::format("; {}: {}", kChangeNames[to_index(change)], fmt::join(classes, " "));
  }
  return text + '\n';
}

}  // namespace kestrel::lab
