#include "daemon/load_monitor.hpp"

#include <gtest/gtest.h>

namespace kestrel {
namespace {

TEST(LoadMonitor, FollowsTheLoadWithHysteresis) {
  struct Step {
    double core_count;
    bool batches_wakeups;
    bool uses_write_threads;
  };
  LoadMonitor monitor;
  TimePoint now;
  Duration cpu_time = 5s;
  for (const Step& step : {Step{0, false, false}, Step{0.2, false, false}, Step{0.7, true, false}, Step{1, true, true},
                           Step{0.7, true, true}, Step{0.2, true, false}, Step{0.1, false, false}}) {
    now += LoadMonitor::kSampleInterval;
    cpu_time += scale_duration(LoadMonitor::kSampleInterval, step.core_count);
    ASSERT_TRUE(monitor.needs_sample(now));
    monitor.add_sample(cpu_time, {.count = 10, .size = 12'000}, now);
    EXPECT_FALSE(monitor.needs_sample(now));
    EXPECT_EQ(monitor.get_min_pass_interval() > 0us, step.batches_wakeups) << step.core_count;
    EXPECT_EQ(monitor.uses_write_threads(), step.uses_write_threads) << step.core_count;
  }
}

TEST(LoadMonitor, KeepsLargeWritesOnTheDataPlane) {
  LoadMonitor monitor;
  monitor.add_sample(0s, {}, TimePoint{});
  monitor.add_sample(1s, {.count = 10, .size = 400'000}, TimePoint{1s});
  EXPECT_FALSE(monitor.uses_write_threads());
  EXPECT_EQ(monitor.get_min_pass_interval(), 250us);
}

LoadMonitor make_busy_monitor(ShardId shard, std::size_t peer_count) {
  LoadMonitor monitor(shard);
  monitor.set_peer_count(peer_count);
  monitor.add_sample(0s, {}, TimePoint{});
  EXPECT_EQ(monitor.get_min_pass_interval(), 0us);
  monitor.add_sample(500ms, {.count = 10, .size = 12'000}, TimePoint{1s});
  return monitor;
}

TEST(LoadMonitor, LengthensThePassIntervalWithThePeerCount) {
  EXPECT_EQ(make_busy_monitor({}, 52).get_min_pass_interval(), 1ms);
  EXPECT_EQ(make_busy_monitor({}, 52).get_long_pass_interval(), 0us);
  EXPECT_EQ(make_busy_monitor({}, 200).get_long_pass_interval(), 2ms);
  EXPECT_EQ(make_busy_monitor({}, 4000).get_long_pass_interval(), 4ms);
}

TEST(LoadMonitor, StartsOtherShardsLongPassesJustAfterThePrimaryOne) {
  for (const Duration lateness : {400us, 1000us, 3000us}) {
    const auto get_next_pass_time = [now = TimePoint{1s} + lateness](std::size_t shard_index) {
      return make_busy_monitor({shard_index, 3}, 1000).get_next_pass_time(now, now, now + 100us, /*has_backlog=*/false);
    };
    EXPECT_EQ(get_next_pass_time(kPrimaryShard), TimePoint{1004ms});
    EXPECT_EQ(get_next_pass_time(2), TimePoint{1004ms} + 400us);
  }
}

TEST(LoadMonitor, CountsPassesThatOverrunTheirIntervalAsABacklog) {
  for (const Duration pass_duration : {3ms, 5ms}) {
    LoadMonitor monitor = make_busy_monitor({}, 1000);
    TimePoint now{1s};
    while (now < TimePoint{2s}) now = monitor.get_next_pass_time(now, now, now + pass_duration, /*has_backlog=*/false);
    EXPECT_NEAR(monitor.get_host_load(now).backlog_share, pass_duration > 4ms ? 0.9 : 0, 0.05);
  }
}

TEST(LoadMonitor, KeepsASaturatedThreadBelowTheRealTimeLimitWithShortPauses) {
  for (const Duration pass_duration : {50us, 1000us, 4000us}) {
    LoadMonitor monitor;
    Duration idle_time{};
    TimePoint now{1s};
    while (now < TimePoint{2s}) {
      const TimePoint end_time = now + pass_duration;
      now = std::max(end_time, monitor.get_next_pass_time(now, now, end_time, /*has_backlog=*/true));
      EXPECT_LE(now - end_time, 600us);
      idle_time += now - end_time;
    }
    EXPECT_GT(idle_time, 55ms);
    EXPECT_LT(idle_time, 70ms);
  }
}

}  // namespace
}  // namespace kestrel
