#include "deadline/keyframe_allowance.hpp"

#include <gtest/gtest.h>

namespace kestrel {
namespace {

// Offers one keyframe and 29 frames of 10 kB in each second.
Duration offer_video(KeyframeAllowance& allowance, std::size_t keyframe_size, double capacity, TimePoint start_time,
                     Duration delay = 40ms) {
  const KeyframeAllowance::Conditions conditions{
      capacity, 1, static_cast<double>(keyframe_size + 290'000), delay, 200ms - 2 * delay, 200ms};
  for (int index = 0; index < 15 * 30; ++index) {
    allowance.add_packet(index % 30 == 0 ? keyframe_size : 10'000, conditions, start_time + index * 33'333us);
  }
  return allowance.get_value();
}

TEST(KeyframeAllowanceTest, CoversEveryKeyframeAndKeepsTheDeadlineIfItFits) {
  for (const Duration delay : {10ms, 40ms, 75ms}) {
    for (std::size_t size = 16'000; size < 500'000; size += 10'000) {
      KeyframeAllowance allowance;
      const Duration burst_duration(size);
      const Duration window = 200ms - 2 * delay + offer_video(allowance, size, 1e6, TimePoint(1s), delay);
      // On a long round trip, a burst just above the limit may be an error of the estimate.
      const bool is_doubtful = delay > 50ms && burst_duration > 195ms - delay && burst_duration < 225ms - delay;
      EXPECT_GE(window, is_doubtful ? 195ms - delay : burst_duration - 2ms) << size;
      EXPECT_LE(window, 200ms - 2 * delay + burst_duration + 50ms) << size;
      if (burst_duration * 11 / 10 + delay <= 200ms) {
        EXPECT_LE(window + delay, 200ms) << size;
      }
    }
  }
}

TEST(KeyframeAllowanceTest, AddsNoMarginOnALongRoundTrip) {
  KeyframeAllowance allowance;
  EXPECT_EQ(50ms + offer_video(allowance, 151'000, 1e6, TimePoint(1s), 75ms), 150ms);
}

TEST(KeyframeAllowanceTest, IsZeroIfTheMeanRateDoesNotFit) {
  KeyframeAllowance allowance;
  EXPECT_EQ(offer_video(allowance, 180'000, 450'000, TimePoint(1s)), 0us);
}

TEST(KeyframeAllowanceTest, EndsAtOnceWhenAnotherPathReturns) {
  KeyframeAllowance allowance;
  EXPECT_GT(offer_video(allowance, 200'000, 1e6, TimePoint(1s)), 0us);
  allowance.add_packet(1000, {5e6, 1, 500'000}, TimePoint(16s));
  EXPECT_EQ(allowance.get_value(), 0us);
}

TEST(KeyframeAllowanceTest, EndsAfterKeyframesShrink) {
  KeyframeAllowance allowance;
  EXPECT_GT(offer_video(allowance, 200'000, 1e6, TimePoint(1s)), 0us);
  EXPECT_EQ(offer_video(allowance, 50'000, 1e6, TimePoint(16s)), 0us);
}

}  // namespace
}  // namespace kestrel
