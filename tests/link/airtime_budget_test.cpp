#include "link/airtime_budget.hpp"

#include <gtest/gtest.h>

#include <functional>

namespace kestrel {
namespace {

const FrameLabel kCommand{FrameKind::kOriginal, TrafficClass::kCommand};
const FrameLabel kCommandCopy{FrameKind::kCopy, TrafficClass::kCommand};
const FrameLabel kVoice{FrameKind::kOriginal, TrafficClass::kVoice};
const FrameLabel kVoiceCopy{FrameKind::kCopy, TrafficClass::kVoice};
const FrameLabel kPosition{FrameKind::kOriginal, TrafficClass::kPosition};
const FrameLabel kPing{FrameKind::kProbe, TrafficClass::kVideo};

// One of 12 nodes offers a frame of voice every 5 ms, and gets a delay sample every 10 ms.
class AirtimeBudgetTest : public testing::Test {
 protected:
  static constexpr std::size_t kFrameSize = 300;
  static constexpr double kOfferedRate = 200 * (kFrameSize + kFrameCost);

  AirtimeBudgetTest() {
    budget_.get_load().set_node_count(12);
    run_for(1s, [] { return 0ms; });
  }

  // Returns the share of the offered frames that the budget admits.
  double run_for(Duration duration, const std::function<Duration()>& get_queue_delay) {
    int sent_count = 0;
    int step = 0;
    for (const TimePoint end = now_ + duration; now_ < end; now_ += 5ms, ++step) {
      queue_bytes_ = std::max(0.0, queue_bytes_ - capacity_ * 0.005);
      budget_.get_load().add_urgent_frame(sender_count_ * 5ms, now_);
      if (budget_.get_ready_time(label_, now_) <= now_) {
        budget_.add_sent_frame(label_, kFrameSize, now_);
        queue_bytes_ += kFrameSize + kFrameCost;
        ++sent_count;
      }
      if (step % 2 == 0) budget_.add_queue_sample({.queue = {get_queue_delay(), has_delay_risen_}}, now_);
    }
    return static_cast<double>(sent_count) / step;
  }
  [[nodiscard]] Duration get_own_queue_delay() const { return from_seconds(queue_bytes_ / capacity_); }
  double run_with_capacity(Duration duration, double capacity) {
    capacity_ = capacity;
    max_queue_delay_ = 0us;
    return run_for(duration, [this] {
      max_queue_delay_ = std::max(max_queue_delay_, get_own_queue_delay());
      return get_own_queue_delay();
    });
  }

  TimePoint now_{1h};
  AirtimeBudget budget_;
  FrameLabel label_ = kVoice;
  int sender_count_ = 0;  // Of the peers whose commands or voice arrive.
  double capacity_ = 10 * kOfferedRate;
  double queue_bytes_ = 0;
  Duration max_queue_delay_{};
  bool has_delay_risen_ = false;
};

TEST_F(AirtimeBudgetTest, KeepsTheQueueShortUnderOverloadAndEndsAfterIt) {
  run_with_capacity(2s, kOfferedRate / 2);
  EXPECT_GT(run_with_capacity(20s, kOfferedRate / 2), 0.35);
  EXPECT_LT(max_queue_delay_, 40ms);
  capacity_ = 10 * kOfferedRate;
  run_with_capacity(10s, capacity_);
  EXPECT_EQ(run_with_capacity(1s, capacity_), 1);
}

TEST_F(AirtimeBudgetTest, CopiesWaitForOriginalsAndCommandsWaitForNothing) {
  run_with_capacity(5s, kOfferedRate / 2);
  EXPECT_LE(budget_.get_ready_time(kCommand, now_), now_);
  EXPECT_EQ(budget_.get_ready_time({FrameKind::kFeedback, TrafficClass::kVideo}, now_), kDistantPast);
  EXPECT_LE(budget_.get_ready_time(kCommandCopy, now_), now_);
  EXPECT_GT(budget_.get_ready_time(kVoiceCopy, now_), std::max(now_, budget_.get_ready_time(kVoice, now_)));
}

TEST_F(AirtimeBudgetTest, PositionsAndPingsKeepASmallShareBesideExcessVoice) {
  run_with_capacity(5s, kOfferedRate / 4);
  for (const FrameLabel label : {kPosition, kPing}) {
    EXPECT_LE(budget_.get_ready_time(label, now_), now_);
    budget_.add_sent_frame(label, 1000, now_);
    EXPECT_GT(budget_.get_ready_time(label, now_), now_);
  }
}

TEST_F(AirtimeBudgetTest, LimitsCommandsThatAloneExceedALinkOfSeveralSenders) {
  label_ = kCommand;
  sender_count_ = 3;
  run_with_capacity(3s, kOfferedRate * 0.8);
  EXPECT_GT(run_with_capacity(20s, kOfferedRate * 0.8), 0.5);
  EXPECT_LT(max_queue_delay_, 200ms);
}

TEST_F(AirtimeBudgetTest, GrowingQueueIsContendedOnlyAmongSeveralSenders) {
  for (const int sender_count : {1, 3}) {
    sender_count_ = sender_count;
    run_with_capacity(20s, 10 * kOfferedRate);
    run_with_capacity(300ms, kOfferedRate / 4);
    EXPECT_EQ(budget_.is_contended(now_), sender_count > 1);
  }
}

TEST_F(AirtimeBudgetTest, StepOfTheDelayIsNotContendedAndLimitsNoCommand) {
  label_ = kCommand;
  sender_count_ = 3;
  run_for(1s, [] { return 0ms; });
  EXPECT_EQ(run_for(2s, [] { return 90ms; }), 1);
  EXPECT_FALSE(budget_.is_contended(now_));
}

TEST_F(AirtimeBudgetTest, ToleratesADelayThatDoesNotAnswerItsReductions) {
  EXPECT_LT(run_for(1500ms, [] { return 40ms; }), 1);
  EXPECT_EQ(run_for(20s, [] { return 40ms; }), 1);
  // A queue on top of that delay is the node's own again.
  capacity_ = kOfferedRate / 2;
  queue_bytes_ = 0;
  EXPECT_LT(run_for(500ms, [this] { return 40ms + get_own_queue_delay(); }), 0.8);
}

TEST_F(AirtimeBudgetTest, AVerifiedDelayRestoresTheRateAtOnce) {
  run_for(400ms, [] { return 90ms; });
  ASSERT_TRUE(budget_.is_limited(now_));
  has_delay_risen_ = true;
  run_for(60ms, [] { return 0ms; });
  EXPECT_FALSE(budget_.is_limited(now_));
}

TEST_F(AirtimeBudgetTest, ABurstThatEndsBeforeAReductionCanActLeavesNoLimit) {
  run_for(50ms, [] { return 50ms; });
  ASSERT_TRUE(budget_.is_limited(now_));
  run_for(60ms, [] { return 0ms; });
  EXPECT_FALSE(budget_.is_limited(now_));
}

TEST_F(AirtimeBudgetTest, LeavesAQueueToLowerClassesThatHaveMoreToGiveUp) {
  const auto get_delay_beside_video = [this] {
    budget_.get_load().add_frame(10'000, TrafficClass::kVideo, now_);
    return 50ms;
  };
  run_for(200ms, get_delay_beside_video);
  EXPECT_EQ(run_for(2s, get_delay_beside_video), 1);
}

TEST_F(AirtimeBudgetTest, SilenceLowersTheRateUntilAnUndelayedFrameArrives) {
  for (int count = 0; count < 10; ++count, now_ += 100ms) budget_.handle_silence(now_);
  ASSERT_TRUE(budget_.is_limited(now_));
  EXPECT_LT(budget_.get_rate(), kStreamRate / 2);
  budget_.add_queue_sample({.is_inbound = true}, now_);
  EXPECT_FALSE(budget_.is_limited(now_));
}

TEST(QueueDelayFilterTest, IgnoresOneDelayedPeerAmongSeveral) {
  QueueDelayFilter filter;
  TimePoint now{1h};
  for (int index = 0; index < 100; ++index, now += 4ms) {
    filter.add_sample(index % 4 == 0 ? 300ms : 1ms, false, now);
    EXPECT_LE(filter.get_median(now), 1ms);
  }
}

}  // namespace
}  // namespace kestrel
