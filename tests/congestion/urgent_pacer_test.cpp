#include "congestion/urgent_pacer.hpp"

#include <gtest/gtest.h>

namespace kestrel {
namespace {

class UrgentPacerTest : public testing::Test {
 protected:
  // Offers a frame each millisecond for a second without a queue, and returns the bytes that left.
  double offer_frames(std::size_t size) {
    double sent_bytes = 0;
    for (int count = 0; count < 1000; ++count, now_ += 1ms) {
      pacer_.raise_rate(1ms, now_);
      if (pacer_.get_ready_time() > now_) continue;
      pacer_.add_frame(size, now_);
      sent_bytes += static_cast<double>(size);
    }
    return sent_bytes;
  }

  UrgentPacer pacer_;
  TimePoint now_{1s};
};

TEST_F(UrgentPacerTest, IgnoresAQueueThatASmallShareCannotHaveMade) {
  offer_frames(50);
  pacer_.reduce_rate(1e6, now_, now_);
  EXPECT_EQ(offer_frames(50), 50'000);
}

TEST_F(UrgentPacerTest, FallsOnceInARoundTripAndRecovers) {
  offer_frames(1000);
  for (int count = 0; count < 10; ++count) pacer_.reduce_rate(1e6, now_ - 50ms, now_);
  EXPECT_NEAR(offer_frames(1000), 860'000, 30'000);
  for (int count = 0; count < 3; ++count) offer_frames(1000);
  EXPECT_EQ(offer_frames(1000), 1e6);
}

}  // namespace
}  // namespace kestrel
