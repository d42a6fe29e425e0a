#include "compare/comparison.hpp"

#include <gmock/gmock.h>

namespace kestrel::lab {
namespace {

using testing::HasSubstr;

std::vector<RunResult> make_runs(const std::string& metric, const std::vector<double>& values) {
  std::vector<RunResult> runs;
  runs.reserve(values.size());
  for (const double value : values) runs.push_back({{{metric, value}}});
  return runs;
}

TEST(Comparison, GivesTheMeanTheWorstRunAndStudentsInterval) {
  for (const auto& [metric, worst_seed] : {std::pair("video.decodable_ratio", 12), {"command.max_gap_ms", 14}}) {
    const SampleSummary summary = compare_metric({"case", 11, make_runs(metric, {2, 1, 3, 5, 4})}, metric).candidate;
    EXPECT_DOUBLE_EQ(summary.mean, 3);
    EXPECT_NEAR(summary.half_width, 2.776 * std::sqrt(2.5 / 5), 1e-3);
    EXPECT_EQ(summary.worst_seed, worst_seed);
  }
}

TEST(Comparison, PairingFindsAChangeThatIsSmallerThanTheSpread) {
  const auto compare = [](const std::string& metric, const std::vector<double>& values) {
    return compare_metric({"case", 1, make_runs(metric, values), make_runs(metric, {100, 900, 300, 700})}, metric);
  };
  EXPECT_EQ(compare("bulk.goodput_kbit", {102, 903, 302, 703}).change, Change::kBetter);
  EXPECT_EQ(compare("command.p99_ms", {102, 903, 302, 703}).change, Change::kWorse);
  EXPECT_EQ(compare("bulk.goodput_kbit", {102, 897, 302, 703}).change, Change::kSame);
  EXPECT_EQ(compare("bulk.goodput_kbit", {100, 900, 300, 700}).change, Change::kSame);
  EXPECT_EQ(compare("bulk.goodput_kbit", {102, 897, 302, 703}).difference.worst_seed, 2);
}

TEST(Comparison, AToleranceFailsTheRunsThatExceedIt) {
  for (const auto& [metric, failed_seed] : {std::pair("command.on_time_ratio", 1), {"command.max_gap_ms", 3}}) {
    CaseResults results{"case", 1, make_runs(metric, {0.25, 0.375, 0.75}), make_runs(metric, {0.5, 0.5, 0.5})};
    check_regression(metric, 0.125, results);
    EXPECT_THAT(format_comparison(results, {}),
                HasSubstr(fmt::format("change of {} in 1 of 3, seeds {}", metric, failed_seed)));
  }
}

TEST(Comparison, OneSeedGivesNoVerdict) {
  const std::string metric = "bulk.goodput_kbit";
  EXPECT_EQ(compare_metric({"case", 1, make_runs(metric, {9}), make_runs(metric, {1})}, metric).change, Change::kSame);
}

TEST(Comparison, ACrashedRunIsLeftOutOfMeansAndListedAsFailed) {
  const std::string metric = "video.decodable_ratio";
  CaseResults results{"case", 7, make_runs(metric, {0.5, 0.5, 0.5}), make_runs(metric, {0.75, 0, 0.75})};
  results.candidate[1] = {{{kSimulatorCrashMetric, 1}}, {}, {kSimulatorCrashMetric}};
  EXPECT_DOUBLE_EQ(compare_metric(results, metric).difference.mean, -0.25);
  EXPECT_THAT(format_comparison(results, {}), HasSubstr("FAIL lab.crash_count in 1 of 3, seeds 8"));
  EXPECT_THAT(format_verdict(results), HasSubstr("1 of 3 runs failed, baseline 0; WORSE: video"));
}

}  // namespace
}  // namespace kestrel::lab
