#include "congestion/assured_rate.hpp"

#include <gtest/gtest.h>

#include "base/random.hpp"

namespace kestrel {
namespace {

constexpr double kAvailableRate = 1e6;

class AssuredRateTest : public testing::TestWithParam<bool> {
 protected:
  // The delay is `queue_delay` plus a uniform draw of `true_jitter`, and the path has measured `known_jitter`.
  double add_samples(Duration duration, Duration queue_delay, Duration true_jitter, Duration known_jitter) {
    constexpr Duration kInterval = 10ms;
    for (Duration time{}; time < duration; time += kInterval) {
      const Duration delay = queue_delay + scale_duration(true_jitter, random_.draw_uniform());
      assured_.add_sample({.interval = kInterval,
                           .queue_delay = std::max(0us, delay - known_jitter),
                           .jitter = known_jitter,
                           .available_rate = available_rate_,
                           .required_rate = required_rate_,
                           .may_miss_senders = GetParam()});
    }
    return assured_.get_rate();
  }

  AssuredRate assured_;
  double available_rate_ = kAvailableRate;
  double required_rate_ = 0;
  SeededRandom random_{1};
};

TEST_P(AssuredRateTest, SurvivesTwiceTheMeasuredJitter) {
  const double rate = add_samples(10s, 0ms, 20ms, 10ms);
  EXPECT_GT(rate, 0.15 * kAvailableRate);
  EXPECT_LT(rate, 0.25 * kAvailableRate);
}

TEST_P(AssuredRateTest, YieldsToALastingQueueAndReturns) {
  const double rate = add_samples(5s, 0ms, 10ms, 10ms);
  EXPECT_LT(add_samples(1500ms, 30ms, 10ms, 10ms), rate / 10);
  EXPECT_LT(assured_.get_min_bandwidth(kAvailableRate), kAvailableRate / 5);
  EXPECT_DOUBLE_EQ(add_samples(4s, 0ms, 10ms, 10ms), rate);
}

TEST_P(AssuredRateTest, KeepsTheRequiredRateBehindALastingQueue) {
  required_rate_ = kAvailableRate / 2;
  EXPECT_EQ(add_samples(5s, 200ms, 10ms, 10ms), required_rate_);
  EXPECT_LT(assured_.get_min_bandwidth(0), kAvailableRate / 100);
}

TEST_P(AssuredRateTest, YieldsToAShortQueueOnlyBesideUnreportedSenders) {
  const double rate = add_samples(5s, 0ms, 0ms, 0ms);
  EXPECT_EQ(add_samples(5s, 3ms, 0ms, 0ms) < rate / 10, GetParam());
}

TEST_P(AssuredRateTest, BoundsNoBandwidthWithoutAnAvailableRate) {
  available_rate_ = 0;
  EXPECT_EQ(add_samples(5s, 0ms, 0ms, 0ms), 0);
  EXPECT_EQ(assured_.get_min_bandwidth(kAvailableRate), 0);
}

INSTANTIATE_TEST_SUITE_P(UnreportedSenders, AssuredRateTest, testing::Bool());

}  // namespace
}  // namespace kestrel
