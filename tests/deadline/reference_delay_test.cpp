#include "deadline/reference_delay.hpp"

#include <gtest/gtest.h>

#include "base/random.hpp"

namespace kestrel {
namespace {

class ReferenceDelayTest : public testing::Test {
 protected:
  // Returns the reference in milliseconds after one sample every 10 ms for `duration`.
  double add_samples(Duration delay, Duration jitter, bool is_backlogged, Duration duration) {
    for (const TimePoint end = now_ + duration; now_ < end; now_ += 10ms) {
      reference_.add_sample(delay + scale_duration(jitter, random_.draw_uniform()), is_backlogged, now_);
    }
    return to_milliseconds(reference_.get_value(now_));
  }

  ReferenceDelay reference_;
  SeededRandom random_{1};
  TimePoint now_{1h};
};

TEST_F(ReferenceDelayTest, IsConfirmedAfterItHasLasted) {
  add_samples(30ms, 0ms, false, 300ms);
  EXPECT_FALSE(reference_.is_confirmed());
  add_samples(30ms, 0ms, false, 50ms);
  EXPECT_TRUE(reference_.is_confirmed());
}

TEST_F(ReferenceDelayTest, CoversMostOfTheJitterAndNoMore) {
  const double value = add_samples(30ms, 30ms, false, 10s);
  EXPECT_GT(value, 54);
  EXPECT_LT(value, 61);
}

TEST_F(ReferenceDelayTest, OnlyTheCallerRaisesAValueWhoseJitterItSets) {
  reference_.set_jitter(10ms);
  EXPECT_NEAR(add_samples(30ms, 0ms, false, 4s), 40, 1);
  EXPECT_NEAR(add_samples(200ms, 30ms, false, 2s), 40, 1);
  reference_.raise_base(200ms, now_);
  EXPECT_EQ(reference_.get_value(now_), 210ms);
  EXPECT_NEAR(to_milliseconds(reference_.get_value(now_, 1s)), 40, 1);
  EXPECT_NEAR(add_samples(20ms, 0ms, false, 10ms), 30, 1);
}

TEST_F(ReferenceDelayTest, RisesOnlyAfterTheConfirmationTimeAndFallsAtOnce) {
  add_samples(30ms, 0ms, false, 4s);
  EXPECT_NEAR(add_samples(200ms, 0ms, false, 370ms), 30, 1);
  EXPECT_NEAR(add_samples(200ms, 0ms, false, 50ms), 200, 1);
  EXPECT_NEAR(add_samples(20ms, 0ms, false, 10ms), 20, 1);
}

TEST_F(ReferenceDelayTest, IgnoresTheBacklogOfAStallDuringARise) {
  add_samples(30ms, 0ms, false, 4s);
  add_samples(50ms, 0ms, false, 300ms);
  now_ += 2s;
  for (Duration delay = 2050ms; delay > 50ms; delay -= 10ms) {
    reference_.add_sample(delay, false, now_);
    ASSERT_LT(reference_.get_value(now_), 55ms);
  }
}

TEST_F(ReferenceDelayTest, IgnoresTheSendersOwnQueue) {
  add_samples(30ms, 0ms, false, 4s);
  EXPECT_NEAR(add_samples(100ms, 50ms, true, 4s), 30, 2);
}

TEST_F(ReferenceDelayTest, IgnoresBriefQueues) {
  for (int count = 0; count < 10; ++count) {
    add_samples(30ms, 0ms, false, 1s);
    EXPECT_NEAR(add_samples(90ms, 0ms, false, 200ms), 30, 1);
  }
}

TEST_F(ReferenceDelayTest, KeepsUpWithAGrowingQueueOfOtherTraffic) {
  add_samples(30ms, 0ms, false, 4s);
  for (int delay_ms = 30; delay_ms < 400; ++delay_ms) {
    EXPECT_GT(add_samples(1ms * delay_ms, 0ms, false, 10ms), delay_ms - 45);
  }
}

TEST_F(ReferenceDelayTest, IgnoresAQueueThatDrainsBehindClearFrames) {
  add_samples(30ms, 0ms, false, 4s);
  add_samples(430ms, 0ms, true, 500ms);
  for (int delay_ms = 430; delay_ms > 30; delay_ms -= 5) EXPECT_LT(add_samples(1ms * delay_ms, 0ms, false, 10ms), 32);
}

TEST_F(ReferenceDelayTest, RisesDespiteOccasionalBackloggedFrames) {
  add_samples(30ms, 0ms, false, 4s);
  for (int count = 0; count < 14; ++count) {
    add_samples(200ms, 0ms, true, 10ms);
    add_samples(200ms, 0ms, false, 20ms);
  }
  EXPECT_NEAR(to_milliseconds(reference_.get_value(now_)), 200, 1);
}

TEST_F(ReferenceDelayTest, IgnoresTheTransmissionTimeOfLargeFrames) {
  add_samples(30ms, 0ms, false, 4s);
  for (int index = 0; index < 400; ++index, now_ += 10ms) reference_.add_sample(60ms, false, now_, 1400);
  EXPECT_NEAR(to_milliseconds(reference_.get_value(now_)), 30, 2);
}

TEST_F(ReferenceDelayTest, WithholdsARiseFromAClassWithALongerConfirmationTime) {
  add_samples(30ms, 0ms, false, 4s);
  EXPECT_NEAR(add_samples(600ms, 0ms, false, 900ms), 600, 1);
  EXPECT_NEAR(to_milliseconds(reference_.get_value(now_, 1s)), 30, 1);
  add_samples(600ms, 0ms, false, 200ms);
  EXPECT_NEAR(to_milliseconds(reference_.get_value(now_, 1s)), 600, 1);
}

}  // namespace
}  // namespace kestrel
