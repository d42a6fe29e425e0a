#include "fleet/command_monitor.hpp"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "base/random.hpp"

namespace kestrel {
namespace {

class CommandMonitorTest : public testing::Test {
 protected:
  // Returns one letter for each sample: h(olding), w(arning) or f(ailing).
  std::string run_traffic(Duration duration, int rate_hz, double miss_ratio) {
    std::string states;
    ClassCounters& counters = peer.classes[to_index(TrafficClass::kCommand)];
    for (const TimePoint end_time = now + duration; now < end_time;) {
      now += 500ms;
      for (int index = 0; index < rate_hz / 2; ++index) {
        ++(random.draw_uniform() < miss_ratio ? counters.dropped_packets[to_index(DropReason::kExpired)]
                                              : counters.acknowledged_packets);
      }
      const CommandVerdict& verdict = monitor.add_sample(peer, 80ms, now);
      states += !verdict.failure.empty() ? 'f' : verdict.is_suspect ? 'w' : 'h';
    }
    return states;
  }

  static std::size_t count_changes(std::string states) {
    return std::ranges::unique(states).begin() - states.begin() - 1;
  }

  CommandMonitor monitor;
  PeerStatus peer{.is_connected = true, .deadlines = {80ms}};
  SeededRandom random{1};
  TimePoint now;
};

TEST_F(CommandMonitorTest, FollowsDeliveryWithinTwoSeconds) {
  for (const double miss_ratio : {0.15, 0.5, 1.0}) {
    for (int trial = 0; trial < 20; ++trial) {
      EXPECT_EQ(run_traffic(30s, 50, 0).substr(3), std::string(57, 'h'));
      EXPECT_EQ(run_traffic(5s, 50, miss_ratio).substr(3), "fffffff") << miss_ratio;
    }
  }
}

TEST_F(CommandMonitorTest, SteadyLossDoesNotFlicker) {
  for (const int rate_hz : {2, 10, 50}) {
    for (const double miss_ratio : {0.0005, 0.002, 0.01, 0.03, 0.05, 0.1, 0.3}) {
      run_traffic(60s, rate_hz, 0);
      const std::string states = run_traffic(600s, rate_hz, miss_ratio);
      fmt::print("{} Hz, {}: {} changes, {} holding, {} failing of 1200\n", rate_hz, miss_ratio, count_changes(states),
                 std::ranges::count(states, 'h'), std::ranges::count(states, 'f'));
      EXPECT_LE(count_changes(states), 60) << rate_hz << " Hz, " << miss_ratio;
      if (rate_hz * miss_ratio < 0.5) continue;
      EXPECT_LT(std::ranges::count(states, 'h'), 120) << rate_hz << " Hz, " << miss_ratio;
    }
  }
}

TEST_F(CommandMonitorTest, PredictionCountsOnlyWithoutTrafficOrWithLongerDeadline) {
  peer.command_warning = "too slow";
  EXPECT_EQ(run_traffic(2s, 0, 0), "hhff");
  EXPECT_EQ(run_traffic(2s, 50, 0), "hhhh");
  peer.deadlines[0] = 400ms;
  EXPECT_EQ(run_traffic(2s, 50, 0), "hhff");
}

}  // namespace
}  // namespace kestrel
