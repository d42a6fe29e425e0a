#include "engine/link/link_probe.hpp"

#include <gtest/gtest.h>

namespace kestrel {
namespace {

constexpr std::size_t kFrameSize = 100;

class LinkProbeTest : public testing::Test {
 protected:
  // Returns the bytes of voice that leave during a probe of 1 s.
  double measure_voice_bytes(double min_rate) {
    probe_.set_min_rate(min_rate);
    probe_.extend_until(now_ + 1s, now_);
    double byte_count = 0;
    for (; probe_.is_active(now_); now_ += 1ms) {
      for (; probe_.get_voice_ready_time() <= now_; byte_count += kFrameSize) probe_.add_sent_frame(kFrameSize, now_);
    }
    return byte_count;
  }

  void add_sample(bool is_delayed) {
    now_ += kProbeFrameInterval;
    probe_.add_sample(now_ - 20ms, is_delayed, now_);
  }

  LinkProbe probe_;
  TimePoint now_{1h};
};

TEST_F(LinkProbeTest, HoldsVoiceOnALinkThatMayBeThin) { EXPECT_EQ(measure_voice_bytes(kMinLinkRate), 0); }

TEST_F(LinkProbeTest, LeavesHalfOfAWiderLinkToVoice) { EXPECT_NEAR(measure_voice_bytes(40'000), 20'000, 1000); }

TEST_F(LinkProbeTest, ManyPathsTakeTurnsAndLeaveTheLinkIdle) {
  probe_.extend_until(now_ + 10s, now_);
  std::vector<TimePoint> frame_times(20, now_);
  std::vector<int> frame_counts(frame_times.size());
  for (; probe_.is_active(now_); now_ += 1ms) {
    for (std::size_t index = 0; index < frame_times.size(); ++index) {
      if (probe_.get_ready_time(frame_times[index] + kProbeFrameInterval) > now_) continue;
      probe_.add_sent_frame(kFrameSize, frame_times[index] = now_);
      ++frame_counts[index];
    }
  }
  EXPECT_LT(probe_.get_busy_time(), 5500ms);
  EXPECT_GE(std::ranges::min(frame_counts), 18);
}

TEST_F(LinkProbeTest, EndsOnceTheQueueHasDrainedAndIsThenSuspended) {
  probe_.extend_until(now_ + 10s, now_);
  for (int count = 0; count < 30; ++count) add_sample(count % 4 == 0);
  EXPECT_TRUE(probe_.is_active(now_));
  for (int count = 0; count < 10; ++count) add_sample(false);
  EXPECT_FALSE(probe_.is_active(now_));
  EXPECT_TRUE(probe_.is_suspended(now_));
  EXPECT_FALSE(probe_.is_suspended(now_ + 5s));
}

}  // namespace
}  // namespace kestrel
