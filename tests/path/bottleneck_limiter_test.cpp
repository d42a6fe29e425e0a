#include "path/bottleneck_limiter.hpp"

#include <gtest/gtest.h>

#include <cmath>

namespace kestrel {
namespace {

class BottleneckLimiterTest : public testing::Test {
 protected:
  static constexpr double kRate = 1e6;

  // The peer receives at `rate`, and reports every 10 ms.
  void run_for(Duration duration, double rate, Duration queue_delay) {
    for (const TimePoint end = now_ + duration; now_ < end; now_ += 10ms) {
      cumulative_bytes_ += static_cast<std::uint64_t>(rate / 100);
      limiter_.add_sample({now_ + 5h, cumulative_bytes_, queue_delay, 0ms, capacity_}, now_);
    }
  }

  [[nodiscard]] double get_share() const { return limiter_.get_limit(now_) / kRate; }

  TimePoint now_{1h};
  std::uint64_t cumulative_bytes_ = 0;
  double capacity_ = 1.2 * kRate;
  BottleneckLimiter limiter_;
};

TEST_F(BottleneckLimiterTest, ShortQueuesGiveNoLimit) {
  for (int count = 0; count < 100; ++count) {
    run_for(30ms, kRate / 4, 10ms);
    run_for(10ms, kRate / 4, 0ms);
  }
  EXPECT_TRUE(std::isinf(get_share()));
}

TEST_F(BottleneckLimiterTest, ApproachesTheMeasuredRateSlowlyAndThenExpires) {
  run_for(100ms, kRate, 5ms);
  EXPECT_NEAR(get_share(), 0.91, 0.001);
  run_for(10s, kRate, 0ms);
  EXPECT_NEAR(get_share(), 1.01, 0.001);
  run_for(15s, kRate, 0ms);
  EXPECT_GT(get_share(), 5);
  run_for(10s, kRate, 0ms);
  EXPECT_TRUE(std::isinf(get_share()));
}

TEST_F(BottleneckLimiterTest, FollowsAFallWithinOneQueue) {
  run_for(1s, kRate, 5ms);
  run_for(250ms, kRate / 10, 50ms);
  EXPECT_NEAR(get_share(), 0.091, 0.001);
}

TEST_F(BottleneckLimiterTest, FollowsALargeRiseOfTheCapacityButNotItsNoise) {
  run_for(1s, kRate, 5ms);
  capacity_ *= 1.3;
  run_for(2s, kRate, 0ms);
  EXPECT_LT(get_share(), 0.95);
  capacity_ *= 5;
  run_for(2s, kRate, 0ms);
  EXPECT_GT(get_share(), 4);
}

}  // namespace
}  // namespace kestrel
