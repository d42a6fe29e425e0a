// The statistics of one scenario or family over many seeds, for one build or for a pair.
#pragma once

#include <cmath>

#include "compare/simulation_runner.hpp"

namespace kestrel::lab {

struct SampleSummary {
  std::size_t count = 0;
  double mean = NAN;
  double deviation = NAN;   // The sample standard deviation.
  double half_width = NAN;  // Of the mean's 95% confidence interval, by Student's t. NaN below two samples.
  double worst = NAN;
  std::uint64_t worst_seed = 0;
};

enum class Change : std::uint8_t { kSame, kBetter, kWorse };
inline constexpr std::array<std::string_view, 3> kChangeNames = {"same", "better", "WORSE"};

struct MetricComparison {
  std::string name;
  SampleSummary candidate;
  SampleSummary baseline;
  SampleSummary difference;       // Candidate minus baseline, seed by seed.
  Change change = Change::kSame;  // kSame unless the difference's interval excludes 0.
};

// The runs of one scenario or family. The element at index i has the seed `first_seed` + i.
struct CaseResults {
  std::string name;
  std::uint64_t first_seed = 0;
  std::vector<RunResult> candidate;
  std::vector<RunResult> baseline;  // Empty if there is no baseline.
};

// Whether a higher value of the metric is better.
bool is_benefit_metric(std::string_view name);

// Runs that lack the metric are left out.
MetricComparison compare_metric(const CaseResults& results, const std::string& name);

// Fails each run of the candidate in which the metric is worse than the baseline's by more than `tolerance`, or
// is absent on either side.
void check_regression(const std::string& name, double tolerance, CaseResults& results);

// The table of `metrics`, or if that is empty, of the main metrics and every one that is bounded or failed.
std::string format_comparison(const CaseResults& results, const std::vector<std::string>& metrics);
// One line with the number of failed runs and the classes that changed.
std::string format_verdict(const CaseResults& results);

}  // namespace kestrel::lab
