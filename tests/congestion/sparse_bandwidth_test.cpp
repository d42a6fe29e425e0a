// The bandwidth estimate of a path that carries only commands, whose repeats use half of that estimate.
#include <gtest/gtest.h>

#include "base/random.hpp"
#include "congestion/bandwidth_estimator.hpp"

namespace kestrel {
namespace {

constexpr std::size_t kFrameBytes = 80;
constexpr double kOfferedRate = 40'000;
constexpr Duration kKnownJitter = 7ms;

// Returns the estimate after 20 s on a link of `link_rate` bytes per second, whose delay varies by `jitter` after 5 s.
double estimate_bandwidth(double link_rate, Duration jitter, std::uint64_t seed) {
  SeededRandom random(seed);
  BandwidthEstimator estimator;
  std::uint64_t cumulative_bytes = 0;
  const TimePoint start_time{1h};
  TimePoint departure_time = start_time;
  TimePoint arrival_time = start_time;
  for (TimePoint now = start_time; now < start_time + 20s;) {
    const double rate =
        estimator.get_capacity() > 0 ? std::min(kOfferedRate, estimator.get_capacity() / 2) : kOfferedRate;
    estimator.add_frame(kFrameBytes, now);
    cumulative_bytes += kFrameBytes;
    departure_time = std::max(departure_time, now) + from_seconds(kFrameBytes / link_rate);
    arrival_time = std::max(arrival_time, departure_time + scale_duration(now < start_time + 5s ? kKnownJitter : jitter,
                                                                          random.draw_uniform()));
    estimator.add_sample({.send_time = now,
                          .cumulative_bytes = cumulative_bytes,
                          .excess_delay = arrival_time - now,
                          .jitter = kKnownJitter,
                          .is_limited = true,
                          .sparse_rate = rate});
    now += from_seconds(kFrameBytes / rate);
  }
  return estimator.get_bandwidth();
}

TEST(SparseBandwidthTest, HigherJitterDoesNotLowerItBelowTheRateThatThePathHasCarried) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    for (const Duration jitter : {15ms, 20ms, 25ms}) EXPECT_GE(estimate_bandwidth(1e6, jitter, seed), kOfferedRate);
  }
}

TEST(SparseBandwidthTest, AQueueLowersIt) {
  for (const double link_rate : {8'000, 15'000}) {
    EXPECT_LT(estimate_bandwidth(link_rate, kKnownJitter, 1), 2 * link_rate);
  }
}

}  // namespace
}  // namespace kestrel
