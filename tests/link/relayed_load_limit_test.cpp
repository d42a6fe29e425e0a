#include "link/relayed_load_limit.hpp"

#include <gtest/gtest.h>

namespace kestrel {
namespace {

class RelayedLoadLimitTest : public testing::Test {
 protected:
  // Offers 250 frames of 1,200 bytes in one second, and returns how many were admitted.
  int offer_frames(Duration queue_delay) {
    int admitted_count = 0;
    for (int index = 0; index < 250; ++index) {
      now_ += 4ms;
      admitted_count += limit_.admit_frame(1200, queue_delay, now_) ? 1 : 0;
    }
    return admitted_count;
  }

  RelayedLoadLimit limit_;
  TimePoint now_{1h};
};

TEST_F(RelayedLoadLimitTest, AQueueReducesTheRateWithoutStoppingIt) {
  EXPECT_EQ(offer_frames(0ms), 250);
  EXPECT_LT(offer_frames(20ms), 125);
  for (int second = 0; second < 5; ++second) offer_frames(20ms);
  EXPECT_NEAR(offer_frames(20ms), 3, 1);
}

TEST_F(RelayedLoadLimitTest, TheRateReturnsAfterTheQueue) {
  for (int second = 0; second < 5; ++second) offer_frames(20ms);
  EXPECT_LT(offer_frames(0ms), 25);
  for (int second = 0; second < 10; ++second) offer_frames(0ms);
  EXPECT_EQ(offer_frames(0ms), 250);
}

}  // namespace
}  // namespace kestrel
