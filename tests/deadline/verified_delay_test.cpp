#include "deadline/verified_delay.hpp"

#include <gtest/gtest.h>

#include "base/random.hpp"

namespace kestrel {
namespace {

constexpr std::size_t kFrameSize = 60;
constexpr Duration kFrameBusyTime = 8ms;

// The parameter is the path's jitter in milliseconds.
class VerifiedDelayTest : public testing::TestWithParam<int> {
 protected:
  VerifiedDelayTest() { send_frames(4s, 0); }

  void send_frame(bool is_probe) {
    const Duration raw_delay = delay_ + scale_duration(GetParam() * 1ms, random_.draw_uniform());
    now_ = std::max(now_, send_time_ + raw_delay);
    busy_time_ += kFrameBusyTime + other_busy_time_;
    packet_number_ += 1 + lost_count_;
    verified_.add_frame({packet_number_, now_ - send_time_, kFrameSize, false, is_behind_other_nodes_,
                         is_probe ? std::optional(static_cast<std::uint32_t>(busy_time_ / 1ms)) : std::nullopt},
                        reference_, now_);
    reference_.add_sample(now_ - send_time_, false, now_, kFrameSize);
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

  void send_probe(Duration duration, double slope) { send_frames(duration, slope, true); }

  void send_bursts(int count, bool is_probe) {
    for (int burst_index = 0; burst_index < count; ++burst_index) {
      delay_ = 226ms;
      send_frames(216ms, -0.98, is_probe);
    }
  }

  [[nodiscard]] double get_verified_ms() const { return to_milliseconds(verified_.get_base(now_)); }
  [[nodiscard]] double get_value_ms() const { return to_milliseconds(verified_.get_value(reference_, now_)); }
  [[nodiscard]] double get_reference_ms() const { return to_milliseconds(reference_.get_base(now_)); }

  ReferenceDelay reference_;
  VerifiedDelay verified_;
  SeededRandom random_{1};
  Duration delay_ = 10ms;
  TimePoint send_time_{1h};
  TimePoint now_{1h};
  std::uint64_t packet_number_ = 0;
  Duration busy_time_ = UINT32_MAX * 1ms - 2s;  // Wraps around during most probes.
  // Between two frames that arrive.
  Duration other_busy_time_{};
  std::uint64_t lost_count_ = 0;
  bool is_behind_other_nodes_ = false;
};

TEST_P(VerifiedDelayTest, FollowsAStepAsSoonAsTheReferenceDoes) {
  delay_ = 300ms;
  while (get_reference_ms() < 100) {
    send_frames(20ms, 0);
    EXPECT_FALSE(verified_.get_doubted_delay());
  }
  EXPECT_NEAR(get_verified_ms(), get_reference_ms(), 1);
}

TEST_P(VerifiedDelayTest, TakesNoQueueOfTheSendersGroupFramesForAStep) {
  // The path is idle while those frames fill the link's buffer, and keep arriving.
  for (Duration time = 30ms; time < 1300ms; time += 30ms) verified_.add_group_frame(200, now_ + time);
  send_time_ += 1s;
  delay_ = 300ms;
  send_frames(2s, 0);
  ASSERT_GT(get_reference_ms(), 250);
  EXPECT_LT(get_verified_ms(), 50);
}

TEST_P(VerifiedDelayTest, DoesNotFollowAStepThatLostFramesExplain) {
  delay_ = 100ms;
  lost_count_ = 20;
  send_frames(1s, 0);
  EXPECT_GT(get_reference_ms(), 90);
  EXPECT_LT(get_verified_ms(), 15);
}

TEST_P(VerifiedDelayTest, DoesNotFollowAStepAfterABufferHasOverflowed) {
  delay_ = 1400ms;
  packet_number_ += 20;
  send_frames(2s, 0);
  EXPECT_GT(get_reference_ms(), 1000);
  EXPECT_LT(get_verified_ms(), 50);
}

TEST_P(VerifiedDelayTest, FollowsADelayThatHasJustFallenOnlyOnceEarlierFramesHaveArrived) {
  send_frames(1s, 1);
  send_frames(200ms, -0.9);
  send_probe(500ms, 0);
  EXPECT_LT(get_verified_ms(), 50);
  send_probe(1s, 0);
  EXPECT_GT(get_verified_ms(), 750);
}

TEST_P(VerifiedDelayTest, KeepsThePeakOfBurstsThatAreASecondApart) {
  send_bursts(12, true);
  const double verified_ms = get_value_ms();
  ASSERT_GT(verified_ms, 150);
  delay_ = 1200ms;
  send_frames(1s, -0.98);
  EXPECT_NEAR(get_value_ms(), verified_ms, 20);
}

TEST_P(VerifiedDelayTest, ANewPathHasNoIdleGapWhileItsSenderCanKeepTheLinkBusy) {
  other_busy_time_ = 100ms;
  send_probe(1s, 0);
  EXPECT_FALSE(verified_.has_idle_gap());
  other_busy_time_ = 0ms;
  send_probe(200ms, 0);
  EXPECT_TRUE(verified_.has_idle_gap());
}

TEST_P(VerifiedDelayTest, DoesNotFollowAGrowingQueue) {
  for (const double slope : {0.3, 1.0, 3.0}) send_frames(600ms, slope);
  EXPECT_GT(get_reference_ms(), 2000);
  EXPECT_LT(get_verified_ms(), 15);
}

TEST_P(VerifiedDelayTest, ReportsThePeakOfBurstsUntilTheyEnd) {
  send_bursts(10, false);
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

// A full buffer is level too.
TEST_P(VerifiedDelayTest, FollowsALevelDelayAfterAGradualRiseOnlyInAProbe) {
  send_frames(200ms, 1);
  send_frames(2s, 0);
  EXPECT_LT(get_value_ms(), 30);
  send_probe(get_min_probe_span(GetParam() * 1ms) + 72ms, 0);
  EXPECT_GT(get_verified_ms(), 200);
}

TEST_P(VerifiedDelayTest, DoesNotFollowAProbeBesideOtherFramesOfTheSender) {
  send_frames(200ms, 1);
  other_busy_time_ = 36ms - kFrameBusyTime;
  send_probe(2s, 0);
  EXPECT_LT(get_value_ms(), 30);
}

TEST_P(VerifiedDelayTest, DoesNotFollowAStepOrAProbeBehindOtherNodes) {
  is_behind_other_nodes_ = true;
  delay_ = 200ms;
  send_frames(1s, 0);
  send_probe(1s, 0);
  EXPECT_LT(get_value_ms(), 30);
}

TEST_P(VerifiedDelayTest, DoesNotFollowAStallInAProbe) {
  send_probe(200ms, 0);
  delay_ += 600ms;
  send_probe(36ms, 0);
  // The sender's queue replaces the stall.
  send_frames(2s, 0.3);
  EXPECT_LT(get_value_ms(), 30);
}

TEST_P(VerifiedDelayTest, DoesNotFollowTheReferenceAfterStalls) {
  for (int stall_index = 0; stall_index < 3; ++stall_index) {
    delay_ += 400ms;
    send_frames(500ms, -0.8);
  }
  send_frames(1s, 0.3);
  EXPECT_GT(get_reference_ms(), 200);
  EXPECT_LT(get_value_ms(), 30);
}

TEST_P(VerifiedDelayTest, DoesNotFollowAQueueThatShrinksDuringAProbe) {
  send_frames(1s, 1);
  send_probe(1s, -0.78);
  EXPECT_LT(get_verified_ms(), 15);
}

// The link is far below kMinLinkRate.
TEST_P(VerifiedDelayTest, DoesNotFollowAQueueThatAProbeBuildsUp) {
  send_probe(108ms, 2);
  EXPECT_LT(get_value_ms(), 30);
}

TEST_P(VerifiedDelayTest, FollowsBurstsThatRecurInAProbeUntilTheyEnd) {
  send_bursts(10, false);
  EXPECT_LT(get_value_ms(), 30);
  send_bursts(4, true);
  EXPECT_GT(get_value_ms(), 150);
  send_bursts(60, false);
  EXPECT_GT(get_value_ms(), 150);
  send_frames(1100ms, 0);
  EXPECT_LT(get_value_ms(), 30);
}

TEST_P(VerifiedDelayTest, FollowsBurstsLaterIfEarlierOnesHaveEndedByThemselves) {
  send_bursts(2, false);
  send_frames(2s, 0);
  send_bursts(10, true);
  EXPECT_LT(get_value_ms(), 30);
  send_bursts(5, true);
  EXPECT_GT(get_value_ms(), 150);
}

TEST_P(VerifiedDelayTest, LargeJitterIsIdleOnlyIfAProbeShowsIt) {
  const auto send_jitter = [&](bool is_probe) {
    for (int index = 0; index < 250; ++index) {
      delay_ = 10ms + scale_duration(70ms, random_.draw_uniform());
      send_frames(1ms, 0, is_probe);
    }
  };
  send_jitter(false);
  EXPECT_FALSE(verified_.has_large_idle_jitter());
  send_jitter(true);
  EXPECT_TRUE(verified_.has_large_idle_jitter());
  delay_ = 10ms;
  send_frames(2s, 0);
  EXPECT_FALSE(verified_.has_large_idle_jitter());
}

TEST_P(VerifiedDelayTest, DoesNotFollowAStepSoonAfterAProbeHasDrainedAQueue) {
  send_frames(200ms, 1);
  send_probe(252ms, -0.78);
  send_frames(1s, 0);
  EXPECT_TRUE(verified_.was_overloaded(now_));
  delay_ = 200ms;
  send_frames(10s, 0);
  EXPECT_GT(get_reference_ms(), 190);
  EXPECT_LT(get_value_ms(), 40);
  EXPECT_FALSE(verified_.was_overloaded(now_));
}

TEST_P(VerifiedDelayTest, KeepsTheResultOfAProbeThroughADipButNotOnceTheLinkIsFast) {
  send_frames(200ms, 1);
  send_probe(300ms, 0);
  send_frames(200ms, -0.5);
  send_frames(5s, 0);
  EXPECT_GT(get_value_ms(), 200);
  delay_ = 10ms;
  send_frames(1200ms, 0);
  EXPECT_LT(get_value_ms(), 30);
}

TEST_P(VerifiedDelayTest, ARiseExpiresBehindAQueueUnlessAProbeRenewsIt) {
  delay_ = 200ms;
  send_frames(20s, 0);
  EXPECT_FALSE(verified_.needs_renewal(now_));
  send_frames(200ms, 1);
  send_frames(1100ms, 0);
  EXPECT_TRUE(verified_.needs_renewal(now_));
  EXPECT_GT(get_verified_ms(), 190);
  send_frames(2s, 0);
  EXPECT_LT(get_verified_ms(), 30);
  send_probe(300ms, 0);
  EXPECT_FALSE(verified_.needs_renewal(now_));
  EXPECT_GT(get_verified_ms(), 390);
}

INSTANTIATE_TEST_SUITE_P(Jitters, VerifiedDelayTest, testing::Values(0, 3, 10), testing::PrintToStringParamName());

}  // namespace
}  // namespace kestrel
