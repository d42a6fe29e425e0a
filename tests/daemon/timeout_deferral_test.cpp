#include "daemon/timeout_deferral.hpp"

#include <gtest/gtest.h>

namespace kestrel {
namespace {

constexpr TimePoint kStart{100s};

TEST(TimeoutDeferral, DoesNotDeferAfterALongWaitThatEndedOnTime) {
  EXPECT_FALSE(TimeoutDeferral().should_defer(kStart, kStart + 1s, kStart + 1s + 100us));
}

TEST(TimeoutDeferral, DefersForOnePassAfterAPause) {
  TimeoutDeferral deferral;
  const TimePoint now = kStart + 2s;
  EXPECT_TRUE(deferral.should_defer(kStart, kStart + 5ms, now));
  EXPECT_FALSE(deferral.should_defer(now, now, now + 1ms));
}

TEST(TimeoutDeferral, RunsTheTimersEvenIfEveryPassIsSlow) {
  TimeoutDeferral deferral;
  int run_count = 0;
  for (TimePoint now = kStart; now < kStart + 300ms; now += 10ms) {
    run_count += !deferral.should_defer(now, now, now + 10ms);
  }
  EXPECT_EQ(run_count, 15);
}

}  // namespace
}  // namespace kestrel
