// An elastic sender with a small share of a medium that a larger sender keeps full.
#include <gtest/gtest.h>

#include "congestion/elastic_pacer.hpp"

namespace kestrel {
namespace {

constexpr double kBandwidth = 1e6;

// Returns the share of the bandwidth after a minute in which every second round meets a short queue.
double simulate_share(Duration contention, bool is_urgent) {
  ElasticPacer::Conditions conditions{.bandwidth = kBandwidth,
                                      .peak_bandwidth = kBandwidth,
                                      .round_trip = 40ms,
                                      .queue_limit = 25ms,
                                      .contention = contention};
  ElasticPacer pacer;
  TimePoint now{1h};
  for (int round = 0; round < 1000; ++round, now += 60ms) {
    pacer.mark_backlogged(now);
    if (is_urgent) pacer.mark_urgent_backlog(now);
    conditions.send_rate = pacer.get_rate();
    round % 2 == 0 ? pacer.reduce_rate(conditions, 4ms, 1ms, now) : pacer.raise_rate(conditions, 60ms, now);
  }
  return pacer.get_rate() / kBandwidth;
}

TEST(UrgentBacklogTest, GrowsAtAContentionThatStopsOtherSenders) {
  for (const Duration contention : {3500us, 3800us, 4000us, 4200us}) {
    EXPECT_LT(simulate_share(contention, false), 0.003);
    EXPECT_GT(simulate_share(contention, true), 0.02);
  }
}

TEST(UrgentBacklogTest, LosesItsAdvantageGraduallyAsTheContentionGrows) {
  EXPECT_GT(simulate_share(4500us, true), 0.014);
  for (Duration contention = 4500us; contention < 8ms; contention += 500us) {
    const double share = simulate_share(contention, true);
    EXPECT_LT(share, simulate_share(contention - 500us, true));
    EXPECT_GT(share, 2 * simulate_share(contention, false));
  }
  EXPECT_DOUBLE_EQ(simulate_share(8ms, true), simulate_share(8ms, false));
}

TEST(UrgentBacklogTest, KeepsAMinimumShareIfEverySampleShowsAShortQueue) {
  const ElasticPacer::Conditions conditions{
      .bandwidth = kBandwidth, .peak_bandwidth = kBandwidth, .round_trip = 40ms, .contention = 3ms};
  ElasticPacer pacer;
  for (TimePoint now{1h}; now < TimePoint(1h) + 10s; now += 60ms) {
    pacer.mark_urgent_backlog(now);
    pacer.reduce_rate(conditions, 3ms, 1ms, now);
  }
  EXPECT_GE(pacer.get_rate() / kBandwidth, 0.01);
}

TEST(UrgentBacklogTest, YieldsToALongQueue) { EXPECT_LT(simulate_share(10ms, true), 0.003); }

}  // namespace
}  // namespace kestrel
