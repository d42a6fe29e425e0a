#include "deadline/verified_delay.hpp"

#include <gtest/gtest.h>

#include "base/random.hpp"

namespace kestrel {
namespace {

// The parameter is the path's jitter in milliseconds.
class VerifiedDelayTest : public testing::TestWithParam<int> {
 protected:
  VerifiedDelayTest() { send_frames(4s, 0); }

  void send_frame(bool is_probe) {
    const Duration raw_delay = delay_ + scale_duration(GetParam() * 1ms, random_.draw_uniform());
    now_ = std::max(now_, send_time_ + raw_delay);
    verified_.add_frame({++packet_number_, now_ - send_time_, 60, false, false, false,
                         is_probe ? std::optional(probe_id_) : std::nullopt},
                        reference_, now_);
    reference_.add_sample(now_ - send_time_, false, now_, 60);
    verified_.review_rise(reference_, now_);
  }

  // The delay changes by `slope` seconds in each second.
  void send_frames(Duration duration, double slope, bool is_probe = false) {
    const Duration interval = is_probe ? 36ms : 20ms;
    for (const TimePoint end = send_time_ + duration; send_time_ < end;) {
      send_time_ += interval;
      delay_ += scale_duration(interval, slope);
      send_frame(is_probe);
    }
  }

  [[nodiscard]] double get_verified_ms() const { return to_milliseconds(verified_.get_base(now_)); }
  [[nodiscard]] double get_reference_ms() const { return to_milliseconds(reference_.get_base(now_)); }

  ReferenceDelay reference_;
  VerifiedDelay verified_;
  SeededRandom random_{1};
  Duration delay_ = 10ms;
  TimePoint send_time_{1h};
  TimePoint now_{1h};
  std::uint64_t packet_number_ = 0;
  std::uint8_t probe_id_ = 0;
};

TEST_P(VerifiedDelayTest, FollowsAStepAsSoonAsTheReferenceDoes) {
  delay_ = 300ms;
  while (get_reference_ms() < 100) {
    send_frames(20ms, 0);
    EXPECT_FALSE(verified_.get_doubted_delay());
  }
  EXPECT_NEAR(get_verified_ms(), get_reference_ms(), 1);
}

TEST_P(VerifiedDelayTest, DoesNotFollowAGrowingQueue) {
  for (const double slope : {0.3, 1.0, 3.0}) send_frames(600ms, slope);
  EXPECT_GT(get_reference_ms(), 2000);
  EXPECT_LT(get_verified_ms(), 15);
}

TEST_P(VerifiedDelayTest, ReportsThePeakOfBurstsUntilTheyEnd) {
  for (int burst_index = 0; burst_index < 10; ++burst_index) {
    delay_ = 210ms;
    send_frames(200ms, -1);
  }
  EXPECT_GT(verified_.get_recurring_peak(now_).value_or(0us), 180ms);
  send_frames(700ms, 0);
  EXPECT_FALSE(verified_.get_recurring_peak(now_));
}

TEST_P(VerifiedDelayTest, ReportsNoPeakOfAGrowingQueue) {
  send_frames(2s, 1);
  EXPECT_FALSE(verified_.get_recurring_peak(now_));
}

TEST_P(VerifiedDelayTest, DoubtsAGradualRiseBeforeTheReferenceFollowsIt) {
  send_frames(260ms, 0.5);
  EXPECT_LT(get_reference_ms(), 15);
  EXPECT_TRUE(verified_.get_doubted_delay());
}

TEST_P(VerifiedDelayTest, FollowsAPlateauAfterAGradualRise) {
  send_frames(200ms, 1);
  send_frames(1s, 0);
  EXPECT_GT(get_verified_ms(), 200);
}

TEST_P(VerifiedDelayTest, FollowsAHighPlateauAfterADrainedQueueOnlyInAProbe) {
  send_frames(200ms, 1);
  send_frames(250ms, -0.8, true);
  send_frames(200ms, 1);
  send_frames(1s, 0);
  EXPECT_LT(get_verified_ms(), 30);
  ++probe_id_;
  send_frames(200ms, 0, true);
  EXPECT_GT(get_verified_ms(), 200);
}

TEST_P(VerifiedDelayTest, SoonForgetsAProbeThatAStallHasPassed) {
  send_frames(200ms, 1);
  send_frames(36ms, 0, true);
  delay_ += 180ms;
  send_frames(360ms, -1, true);
  send_frames(1500ms, 0);
  EXPECT_LT(verified_.get_value(reference_, now_), 60ms);
}

TEST_P(VerifiedDelayTest, DoesNotFollowTheReferenceAfterStallsThatAreSecondsApart) {
  for (int stall_index = 0; stall_index < 2; ++stall_index) {
    send_frames(4s, 0);
    delay_ += 400ms;
    send_frames(500ms, -0.8);
  }
  send_frames(1s, 0.3);
  EXPECT_GT(get_reference_ms(), 200);
  EXPECT_LT(get_verified_ms(), 30);
}

TEST_P(VerifiedDelayTest, DoesNotFollowAQueueThatShrinksDuringAProbe) {
  send_frames(1s, 1);
  send_frames(1s, -0.5, true);
  EXPECT_LT(get_verified_ms(), 15);
}

TEST_P(VerifiedDelayTest, DoesNotCompareTheFramesOfTwoProbes) {
  for (; probe_id_ < 3; ++probe_id_) {
    send_frames(500ms, 1);
    send_frames(300ms, -0.5, true);
  }
  EXPECT_LT(get_verified_ms(), 15);
}

TEST_P(VerifiedDelayTest, FollowsAQueueThatGrowsDuringAProbeAndItsNextCycle) {
  send_frames(400ms, 0.5);
  send_frames(400ms, 0.5, true);
  EXPECT_GT(get_verified_ms(), 200);
  send_frames(2s, -0.2);
  send_frames(1s, 0.3);
  EXPECT_NEAR(get_verified_ms(), get_reference_ms(), 1);
}

TEST_P(VerifiedDelayTest, KeepsTheResultOfAProbeThroughADipForTenSeconds) {
  send_frames(200ms, 0.5);
  send_frames(200ms, 0, true);
  send_frames(200ms, -0.5);
  EXPECT_GT(verified_.get_value(reference_, now_), 100ms);
  send_frames(11s, 0);
  EXPECT_LT(verified_.get_value(reference_, now_), 30ms);
}

TEST_P(VerifiedDelayTest, FollowsTheReferenceAfterTwoStallsButNotAfterOne) {
  for (const bool is_second : {false, true}) {
    delay_ += 400ms;
    send_frames(500ms, -0.8);
    send_frames(1s, 0.3);
    EXPECT_GT(get_reference_ms(), 200);
    EXPECT_EQ(get_verified_ms() > 200, is_second);
    send_frames(500ms, -0.6);
  }
}

INSTANTIATE_TEST_SUITE_P(Jitters, VerifiedDelayTest, testing::Values(0, 3, 10), testing::PrintToStringParamName());

}  // namespace
}  // namespace kestrel
