#include "link/medium_load_limit.hpp"

#include <gtest/gtest.h>

#include <functional>
#include <random>

namespace kestrel {
namespace {

class MediumLoadLimitTest : public testing::Test {
 protected:
  // Offers a frame of 1,000 bytes each millisecond, while each sender broadcasts at 50 Hz. Returns how many frames were
  // sent in the last second.
  int offer_frames(TrafficClass traffic_class, int second_count, const std::function<Duration()>& get_excess) {
    int sent_count = 0;
    for (int index = 0; index < 1000 * second_count; ++index) {
      now_ += 1ms;
      if (index % 1000 == 0) sent_count = 0;
      if (has_routed_commands_) limit_.mark_routed_command(now_);
      for (std::size_t sender = 0; sender < sender_count_ && index % 20 == 0; ++sender) {
        limit_.add_broadcast(senders_[sender], get_excess(), is_urgent_, now_);
      }
      if (SenderQueue sparse_sender; index % 100 == 0) limit_.add_broadcast(sparse_sender, access_delay_, false, now_);
      if (limit_.get_ready_time(traffic_class, now_) > now_) continue;
      limit_.add_frame(traffic_class, 1000, now_);
      ++sent_count;
    }
    return sent_count;
  }
  int offer_frames(TrafficClass traffic_class, int second_count, Duration excess) {
    return offer_frames(traffic_class, second_count, [excess] { return excess; });
  }
  std::function<Duration()> make_jitter(Duration max_excess) {
    return [this, max_excess] { return Duration(random_() % max_excess.count()); };
  }

  MediumLoadLimit limit_;
  std::array<SenderQueue, 3> senders_;
  std::size_t sender_count_ = 1;
  Duration access_delay_ = 3ms;  // Of the other neighbors, which rarely send.
  bool is_urgent_ = true;
  bool has_routed_commands_ = false;
  std::mt19937 random_{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  TimePoint now_{1h};
};

TEST_F(MediumLoadLimitTest, ElasticTrafficYieldsToAShortQueueAndReturns) {
  EXPECT_EQ(offer_frames(TrafficClass::kBulk, 8, 0ms), 1000);
  EXPECT_LT(offer_frames(TrafficClass::kBulk, 1, 8ms), 150);
  EXPECT_EQ(offer_frames(TrafficClass::kBulk, 8, 0ms), 1000);
}

TEST_F(MediumLoadLimitTest, VideoYieldsToAShortQueueOnlyBesideRoutedCommands) {
  offer_frames(TrafficClass::kVideo, 8, 0ms);
  EXPECT_EQ(offer_frames(TrafficClass::kVideo, 1, 15ms), 1000);
  EXPECT_FALSE(limit_.is_contended(now_));
  has_routed_commands_ = true;
  EXPECT_EQ(offer_frames(TrafficClass::kVideo, 8, 0ms), 1000);
  EXPECT_LT(offer_frames(TrafficClass::kVideo, 1, 15ms), 400);
}

TEST_F(MediumLoadLimitTest, VideoYieldsToALongQueueOnlyOfCommandsOrVoice) {
  is_urgent_ = false;
  offer_frames(TrafficClass::kVideo, 8, 0ms);
  EXPECT_EQ(offer_frames(TrafficClass::kVideo, 1, 80ms), 1000);
  is_urgent_ = true;
  offer_frames(TrafficClass::kVideo, 8, 0ms);
  EXPECT_LT(offer_frames(TrafficClass::kVideo, 1, 80ms), 400);
  EXPECT_TRUE(limit_.is_contended(now_));
}

TEST_F(MediumLoadLimitTest, UrgentClassesNeverWait) {
  has_routed_commands_ = true;
  EXPECT_EQ(offer_frames(TrafficClass::kPosition, 1, make_jitter(500ms)), 1000);
}

TEST_F(MediumLoadLimitTest, ARiseOfTheDelayIsNoLastingQueue) {
  has_routed_commands_ = true;
  sender_count_ = 3;
  offer_frames(TrafficClass::kBulk, 8, 0ms);
  EXPECT_EQ(offer_frames(TrafficClass::kBulk, 12, 60ms), 1000);
}

TEST_F(MediumLoadLimitTest, TheJitterOfOneSenderIsNoLastingQueue) {
  has_routed_commands_ = true;
  EXPECT_GT(offer_frames(TrafficClass::kBulk, 12, make_jitter(20ms)), 500);
}

TEST_F(MediumLoadLimitTest, TheWaitsOfSeveralSendersKeepTheMediumForRoutedCommands) {
  has_routed_commands_ = true;
  sender_count_ = 3;
  EXPECT_NEAR(offer_frames(TrafficClass::kBulk, 12, make_jitter(20ms)), 2, 1);
}

TEST_F(MediumLoadLimitTest, OnACalmMediumNoJitterIsALastingQueue) {
  has_routed_commands_ = true;
  sender_count_ = 3;
  access_delay_ = 0ms;
  EXPECT_GT(offer_frames(TrafficClass::kVideo, 16, make_jitter(20ms)), 500);
  EXPECT_GT(offer_frames(TrafficClass::kVideo, 16, make_jitter(100ms)), 500);
}

TEST_F(MediumLoadLimitTest, TheLimitEndsWithTheBroadcasts) {
  offer_frames(TrafficClass::kBulk, 1, 0ms);
  offer_frames(TrafficClass::kBulk, 1, 50ms);
  sender_count_ = 0;
  EXPECT_EQ(offer_frames(TrafficClass::kBulk, 4, 0ms), 1000);
}

}  // namespace
}  // namespace kestrel
