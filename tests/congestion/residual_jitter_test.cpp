#include "congestion/residual_jitter.hpp"

#include <gtest/gtest.h>

#include "base/random.hpp"

namespace kestrel {
namespace {

class ResidualJitterTest : public testing::Test {
 protected:
  // Each delay is `queue_delay` plus a uniform draw of `jitter`.
  Duration add_samples(Duration duration, Duration queue_delay, Duration jitter, bool is_withdrawn) {
    for (const TimePoint end = now_ + duration; now_ < end; now_ += 20ms) {
      residual_.add_sample(queue_delay + scale_duration(jitter, random_.draw_uniform()), is_withdrawn, now_);
    }
    return residual_.get_value();
  }

  ResidualJitter residual_;
  TimePoint now_{1h};
  SeededRandom random_{1};
};

TEST_F(ResidualJitterTest, MeasuresOnlyWhileTheTrafficIsWithdrawn) {
  EXPECT_EQ(add_samples(10s, 0ms, 40ms, false), 0us);
  EXPECT_EQ(add_samples(1s, 0ms, 40ms, true), 0us);
  EXPECT_NEAR(to_seconds(add_samples(1s, 0ms, 40ms, true)), 0.038, 0.004);
}

TEST_F(ResidualJitterTest, DoesNotGrowWithAStandingQueue) {
  EXPECT_LT(add_samples(5s, 20ms, 2ms, true), 5ms);
  EXPECT_LT(add_samples(5s, 200ms, 2ms, true), 5ms);
}

TEST_F(ResidualJitterTest, FallsWithTheDelays) {
  add_samples(2s, 0ms, 40ms, true);
  EXPECT_GT(add_samples(10s, 0ms, 40ms, false), 30ms);
  EXPECT_LT(add_samples(4s, 0ms, 2ms, false), 5ms);
}

TEST_F(ResidualJitterTest, ExpiresBehindAQueue) {
  add_samples(2s, 0ms, 40ms, true);
  EXPECT_EQ(add_samples(61s, 40ms, 0ms, false), 0us);
  EXPECT_GT(residual_.get_timing_error(), 30ms);
}

}  // namespace
}  // namespace kestrel
