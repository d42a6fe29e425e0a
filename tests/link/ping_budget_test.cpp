#include "link/ping_budget.hpp"

#include <gtest/gtest.h>

#include <vector>

namespace kestrel {
namespace {

// Every path pings as often as the budget allows. Returns each path's pings in the last 10 of 20 s.
std::vector<int> count_pings(const std::vector<int>& hop_counts) {
  PingBudget budget;
  const TimePoint start_time{1h};
  std::vector<TimePoint> ping_times;
  ping_times.reserve(hop_counts.size());
  for (std::size_t index = 0; index < hop_counts.size(); ++index) ping_times.push_back(start_time + 37ms * index);
  std::vector<int> counts(hop_counts.size());
  for (TimePoint now = start_time; now < start_time + 20s; now += 1ms) {
    for (std::size_t index = 0; index < hop_counts.size(); ++index) {
      if (now < ping_times[index] + budget.get_interval(hop_counts[index], now)) continue;
      ping_times[index] = now;
      budget.add_ping(hop_counts[index], now);
      counts[index] += now >= start_time + 10s ? 1 : 0;
    }
  }
  return counts;
}

TEST(PingBudgetTest, ARoutePaysForEachOfItsHops) { EXPECT_EQ(count_pings({1, 4}), (std::vector{40, 10})); }

TEST(PingBudgetTest, ManyPathsShareTheRateOfTheLinkEqually) {
  for (const int count : count_pings(std::vector(20, 1))) EXPECT_NEAR(count, 10, 3);
}

TEST(PingBudgetTest, NoPathStarves) {
  for (const int count : count_pings(std::vector(200, 1))) EXPECT_GE(count, 4);
}

}  // namespace
}  // namespace kestrel
