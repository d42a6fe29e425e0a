#include "deadline/shared_queue_detector.hpp"

#include <gtest/gtest.h>

namespace kestrel {
namespace {

class SharedQueueDetectorTest : public testing::Test {
 protected:
  // Each of `peer_count` peers sends a frame every 10 ms for a second. The first `late_count` of them are late.
  void add_load(std::uint32_t peer_count, std::uint32_t late_count) {
    for (const TimePoint end = now_ + 1s; now_ < end; now_ += 10ms) {
      for (std::uint32_t peer = 0; peer < peer_count; ++peer) {
        detector_.add_load(PeerId{peer}, peer < late_count ? 40ms : 1ms, now_);
      }
    }
  }

  SharedQueueDetector detector_;
  TimePoint now_{1h};
};

TEST_F(SharedQueueDetectorTest, NeedsMostOfTheLoadToBeLate) {
  add_load(12, 3);
  EXPECT_FALSE(detector_.is_filled_by_others(PeerId{20}, now_));
  add_load(12, 9);
  EXPECT_TRUE(detector_.is_filled_by_others(PeerId{20}, now_));
  EXPECT_TRUE(detector_.is_filled_by_others(PeerId{8}, now_));
}

TEST_F(SharedQueueDetectorTest, LeavesALonePeersLoadToItsPath) {
  add_load(1, 1);
  EXPECT_FALSE(detector_.is_filled_by_others(PeerId{0}, now_));
  EXPECT_TRUE(detector_.is_filled_by_others(PeerId{1}, now_));
}

TEST_F(SharedQueueDetectorTest, EndsSoonAfterTheLoad) {
  add_load(12, 12);
  EXPECT_FALSE(detector_.is_filled_by_others(PeerId{20}, now_ + 100ms));
}

}  // namespace
}  // namespace kestrel
