// The contracts of a path's estimators, whatever their tuning.
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "base/random.hpp"
#include "path/path.hpp"

namespace kestrel {
namespace {

TEST(LivenessTest, FailsOnlyAfterSeveralOverdueFramesAndRecoversOnProgress) {
  Liveness liveness;
  TimePoint now{1h};
  liveness.handle_progress(1, now);
  liveness.add_eliciting_frame(2, now + 40ms, now);
  EXPECT_EQ(liveness.get_failure_time(0, false), kNever);
  for (std::uint64_t number = 3; number < 100; ++number) {
    now += 20ms;
    liveness.add_eliciting_frame(number, now + 40ms, now);
  }
  EXPECT_LT(liveness.get_failure_time(0, false), liveness.get_failure_time(0.3, false));
  EXPECT_LT(liveness.get_failure_time(0.3, false), now);
  liveness.excuse_silence(now);
  EXPECT_GT(liveness.get_failure_time(0, false), now);
  liveness.mark_failed(now);
  EXPECT_FALSE(liveness.is_alive());
  liveness.handle_progress(99, now);
  EXPECT_TRUE(liveness.is_alive());
  EXPECT_EQ(liveness.get_overdue_time(), kNever);
}

TEST(MtuProberTest, FindsABlackHoleAndItsEndDespiteLoss) {
  SeededRandom random(1);
  MtuProber prober;
  prober.set_link_mtu(1500);
  TimePoint now;
  for (const std::size_t path_mtu : {1500, 1280, 600, 1400, 1500}) {
    const auto send_frame = [&](std::size_t size) {
      prober.add_outcome(size, size > path_mtu || random.draw_uniform() < 0.1);
    };
    for (const TimePoint end = now + 100s; now < end; now += 20ms) {
      send_frame(prober.get_mtu());
      if (prober.get_probe_time() <= now) send_frame(prober.start_probe(40ms, now));
      prober.finish_report(now);
    }
    EXPECT_LE(prober.get_mtu(), path_mtu);
    EXPECT_GE(prober.get_mtu(), path_mtu - 32);
  }
}

TEST(DelayEstimatorTest, ClockDriftDuringASilenceIsNotAQueue) {
  for (const Duration drift : {-900ms, -200ms, 200ms, 900ms}) {
    DelayEstimator estimator;
    TimePoint now{1h};
    const auto exchange_frames = [&](Duration offset, Duration queue_delay) {
      estimator.add_reverse_sample(20ms - offset, now += 50ms);
      estimator.add_forward_sample(20ms + offset + queue_delay, 0us, now);
    };
    for (int index = 0; index < 20; ++index) exchange_frames(0ms, 0ms);
    now += 10min;
    exchange_frames(drift, 0ms);
    EXPECT_LT(estimator.get_latest_queue_delay(), 2ms) << drift.count();
    exchange_frames(drift, 30ms);
    EXPECT_GT(estimator.get_latest_queue_delay(), 25ms) << drift.count();
  }
}

TEST(DelayEstimatorTest, OnlyUnqueuedFramesShowALongerRoute) {
  for (const bool is_queued : {false, true}) {
    DelayEstimator estimator;
    TimePoint now{1h};
    for (int index = 0; index < 300; ++index) estimator.add_forward_sample(20ms, 0us, now += 10ms);
    for (int index = 0; index < 250; ++index) estimator.add_forward_sample(40ms, 0us, now += 10ms, is_queued);
    EXPECT_NEAR(to_milliseconds(estimator.get_forward_base(now)), is_queued ? 20 : 40, 2);
  }
}

TEST(DelayEstimatorTest, TheTransferTimeOfLargeFramesIsNotALongerRoute) {
  DelayEstimator estimator;
  TimePoint now{1h};
  for (int index = 0; index < 20; ++index) estimator.add_forward_sample(20ms, 0us, now += 100ms);
  for (int index = 0; index < 60; ++index) estimator.add_forward_sample(80ms, 60ms, now += 100ms);
  EXPECT_LT(estimator.get_forward_base(now), 23ms);
}

TEST(PacerTest, GrantsItsRateAndAtMostItsCreditAfterIdling) {
  Pacer pacer(1000, 100ms);
  int byte_count = 0;
  for (TimePoint now{1h}; now < TimePoint{1h + 10s}; now += 1ms) {
    while (pacer.try_add_bytes(10, now)) byte_count += 10;
  }
  EXPECT_NEAR(byte_count, 10'100, 10);
}

TEST(InitialJitterTest, OverstatedTransferTimeDoesNotHideIt) {
  for (int wrong_index = 1; wrong_index < 10; ++wrong_index) {
    DelayEstimator delay;
    for (int index = 0; index < 10; ++index) {
      delay.add_forward_sample(30ms + index * 3 % 7 * 1ms, index == wrong_index ? 25ms : 0ms,
                               TimePoint(1h) + index * 20ms);
    }
    EXPECT_GT(delay.get_jitter(), 4ms) << wrong_index;
  }
}

}  // namespace
}  // namespace kestrel
