#include "compare/floors.hpp"

#include <sstream>

namespace kestrel::lab {
namespace {

// Any change to the engine redraws a run, so a floor must lie beyond the runs that it was taken from.
constexpr double kMarginDeviations = 2;
constexpr double kMinRelativeMargin = 0.002;
constexpr double kMaxRelativeMargin = 0.5;

}  // namespace

Result<Floors> parse_floors(const std::string& text) {
  Floors floors;
  std::istringstream lines(text);
  std::size_t line_number = 0;
  for (std::string line; std::getline(lines, line);) {
    ++line_number;
    std::istringstream words(line.substr(0, line.find('#')));
    std::string scenario;
    std::string metric;
    double value = 0;
    if (!(words >> scenario)) continue;
    if (!(words >> metric >> value) || !(words >> std::ws).eof()) {
      return make_error("line {}: expected SCENARIO METRIC VALUE", line_number);
    }
    if (is_safety_count(metric)) return make_error("line {}: {} is a safety count, and must be 0", line_number, metric);
    floors[{scenario, metric}] = value;
  }
  return floors;
}

std::string format_floors(const Floors& floors) {
  std::string text = "# The worst accepted value of each metric that misses its scenario's bound. See lab/README.md.\n";
  for (const auto& [key, value] : floors) text += fmt::format("{} {} {:.6g}\n", key.first, key.second, value);
  return text;
}

void apply_floors(const Floors& floors, CaseResults& results) {
  for (RunResult& run : results.candidate) {
    std::erase_if(run.failed_metrics, [&](const std::string& name) {
      const auto floor = floors.find({results.name, name});
      const auto metric = run.metrics.find(name);
      if (floor == floors.end() || metric == run.metrics.end()) return false;
      return is_benefit_metric(name) ? metric->second >= floor->second : metric->second <= floor->second;
    });
  }
}

void update_floors(const CaseResults& results, Floors& floors) {
  std::erase_if(floors, [&](const auto& floor) { return floor.first.first == results.name; });
  for (const RunResult& run : results.candidate) {
    for (const std::string& name : run.failed_metrics) {
      if (is_safety_count(name) || !run.metrics.contains(name)) continue;
      const SampleSummary summary = compare_metric(results, name).candidate;
      const double margin =
          std::fmin(std::fmax(kMarginDeviations * summary.deviation, kMinRelativeMargin * summary.worst),
                    kMaxRelativeMargin * summary.worst);
      floors[{results.name, name}] = summary.worst + (is_benefit_metric(name) ? -margin : margin);
    }
  }
}

}  // namespace kestrel::lab
