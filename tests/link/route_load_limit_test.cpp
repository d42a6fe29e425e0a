#include "link/route_load_limit.hpp"

#include <gtest/gtest.h>

namespace kestrel {
namespace {

class RouteLoadLimitTest : public testing::Test {
 protected:
  // Offers a frame of 1,000 bytes each millisecond, and returns how many were sent in the last second.
  int offer_frames(int second_count, bool has_met_queue) {
    int sent_count = 0;
    for (int index = 0; index < 1000 * second_count; ++index) {
      now_ += 1ms;
      if (index % 1000 == 0) sent_count = 0;
      if (limit_.get_ready_time() > now_) continue;
      limit_.add_frame(1000, now_);
      limit_.handle_report(has_met_queue, now_ - 50ms, now_);
      ++sent_count;
    }
    return sent_count;
  }

  RouteLoadLimit limit_;
  TimePoint now_{1h};
};

TEST_F(RouteLoadLimitTest, MarksReduceTheRateWithoutStoppingIt) {
  EXPECT_EQ(offer_frames(1, false), 1000);
  EXPECT_LT(offer_frames(1, true), 300);
  EXPECT_NEAR(offer_frames(10, true), 4, 1);
}

TEST_F(RouteLoadLimitTest, TheLimitEndsWithinSecondsOfTheQueue) {
  offer_frames(10, true);
  EXPECT_LT(offer_frames(1, false), 20);
  EXPECT_EQ(offer_frames(7, false), 1000);
}

}  // namespace
}  // namespace kestrel
