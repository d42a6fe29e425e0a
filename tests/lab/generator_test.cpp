// Generated traces and incidents.
#include <gmock/gmock.h>

#include <set>

#include "lab/incident.hpp"
#include "lab/scenario_parser.hpp"
#include "lab/statistics.hpp"
#include "lab/trace_generator.hpp"

namespace kestrel::lab {
namespace {

// Of a trace with a mean rate of 10,000 kbit/s.
struct TraceStatistics {
  double mean_kbit = 0;
  std::vector<double> second_means_kbit = std::vector<double>(600);
  std::vector<double> stall_lengths_ms;
};

TraceStatistics measure_trace(TraceModel model, std::uint64_t seed) {
  TraceStatistics statistics;
  Duration time{};
  bool is_stalled = false;
  for (const LinkTrace::Step& step : generate_rate_trace(model, 10'000, Random(seed)).steps) {
    statistics.mean_kbit += step.rate_kbit * to_seconds(step.length) / 600;
    statistics.second_means_kbit.at(time / 1s) += step.rate_kbit * to_seconds(step.length);
    if (step.rate_kbit == 0 && !is_stalled) statistics.stall_lengths_ms.push_back(0);
    is_stalled = step.rate_kbit == 0;
    if (is_stalled) statistics.stall_lengths_ms.back() += to_milliseconds(step.length);
    time += step.length;
  }
  return statistics;
}

TEST(TraceGenerator, LteSwingsTenfoldAndStallsSeveralTimesAMinute) {
  std::vector<double> rates_kbit;
  std::vector<double> stall_lengths_ms;
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    const TraceStatistics statistics = measure_trace(TraceModel::kLte, seed);
    EXPECT_NEAR(statistics.mean_kbit, 10'000, 1);
    std::ranges::copy(statistics.second_means_kbit, std::back_inserter(rates_kbit));
    std::ranges::copy(statistics.stall_lengths_ms, std::back_inserter(stall_lengths_ms));
  }
  EXPECT_NEAR(compute_quantile(rates_kbit, 0.95) / compute_quantile(rates_kbit, 0.05), 10, 2);
  EXPECT_NEAR(stall_lengths_ms.size() / 200.0, 9, 1);
  EXPECT_NEAR(std::ranges::count_if(stall_lengths_ms, [](double length) { return length >= 200; }) / 200.0, 1.2, 0.3);
}

TEST(TraceGenerator, StarlinkStallsOnceInEachCycle) {
  const TraceStatistics statistics = measure_trace(TraceModel::kStarlink, 1);
  EXPECT_NEAR(statistics.mean_kbit, 10'000, 1);
  EXPECT_THAT(statistics.stall_lengths_ms,
              testing::AllOf(testing::SizeIs(40), testing::Each(testing::AllOf(testing::Ge(59), testing::Le(135)))));
  EXPECT_NEAR(
      compute_quantile(statistics.second_means_kbit, 0.95) / compute_quantile(statistics.second_means_kbit, 0.05), 1.8,
      0.3);
}

TEST(TraceGenerator, ItsFileIsAValidTrace) {
  const LinkTrace trace = generate_rate_trace(TraceModel::kStarlink, 5000, Random(1));
  const Result<LinkTrace> copy = parse_link_trace(format_link_trace(trace));
  ASSERT_TRUE(copy) << copy.error().message;
  ASSERT_EQ(copy->steps.size(), trace.steps.size());
  EXPECT_EQ(copy->steps[0].length, trace.steps[0].length);
  EXPECT_EQ(copy->steps[1].rate_kbit, trace.steps[1].rate_kbit);
}

TEST(TraceGenerator, DelaysWanderByMillisecondsAndSpike) {
  for (const DelayModel model : {DelayModel::kCellular, DelayModel::kStarlink}) {
    const Result<LinkTrace> trace = parse_link_trace(format_link_trace(generate_delay_trace(model, 20, Random(1))));
    ASSERT_TRUE(trace) << trace.error().message;
    std::vector<double> delays_ms;
    std::vector<double> changes_ms;
    for (const LinkTrace::Step& step : trace->steps) {
      if (!delays_ms.empty()) changes_ms.push_back(std::abs(step.delay_ms - delays_ms.back()));
      delays_ms.push_back(step.delay_ms);
    }
    EXPECT_FALSE(trace->has_rate);
    EXPECT_GE(std::ranges::min(delays_ms), 20);
    EXPECT_NEAR(compute_quantile(changes_ms, 0.5), 2, 0.7);
    EXPECT_LT(compute_quantile(delays_ms, 0.5), 35);
    EXPECT_GT(compute_quantile(delays_ms, 0.995), 50);
  }
}

TEST(Incidents, AreValidReproducibleAndDistinct) {
  for (const IncidentFamily& family : list_incident_families()) {
    std::set<std::string> bodies;
    for (std::uint64_t seed = 0; seed < 100; ++seed) {
      const std::string text = draw_incident(family, seed);
      EXPECT_EQ(text, draw_incident(family, seed));
      const Result<Scenario> scenario = parse_scenario(text, "incident.toml");
      ASSERT_TRUE(scenario) << scenario.error().message << '\n' << text;
      EXPECT_EQ(scenario->seed, seed);
      bodies.insert(text.substr(text.find("group = ")));
    }
    EXPECT_EQ(bodies.size(), 100) << family.name;
  }
}

}  // namespace
}  // namespace kestrel::lab
