// The contracts of a path's estimators, whatever their tuning.
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "base/random.hpp"
#include "path/path.hpp"

namespace kestrel {
namespace {

RC_GTEST_PROP(ClockBoundTest, NeverUnderstatesThePeersClockUnderDriftAndAsymmetry,
              (std::uint64_t seed, std::int32_t offset_ms)) {
  const double local_drift = *rc::gen::element(-200e-6, 0.0, 200e-6);
  const double peer_drift = *rc::gen::element(-200e-6, 0.0, 200e-6);
  const Duration forward = *rc::gen::element(1ms, 10ms, 35ms, 300ms);
  const Duration reverse = scale_duration(forward, *rc::gen::element(0.5, 1.0, 2.0));
  const Duration max_queue = *rc::gen::element(0ms, 10ms, 500ms);
  const auto get_local_time = [&](Duration time) { return TimePoint{time + scale_duration(time, local_drift)}; };
  const auto get_peer_time = [&](Duration time) {
    return TimePoint{1000h + 1ms * offset_ms + time + scale_duration(time, peer_drift)};
  };
  SeededRandom random(seed);
  DelayEstimator estimator;
  Duration time{};
  for (int count = 0; count < 1000; ++count) {
    // The assumed delay requires that the first round trip meets no queue.
    const auto draw_queue = [&] { return count == 0 ? 0us : scale_duration(max_queue, random.draw_uniform()); };
    const Duration arrival_time = time + forward + draw_queue();
    const Duration reply_time = arrival_time + reverse + draw_queue();
    const TimePoint now = get_local_time(reply_time);
    estimator.add_reverse_sample(now - get_peer_time(arrival_time), now);
    estimator.add_forward_sample(get_peer_time(arrival_time) - get_local_time(time), 0us, false, get_local_time(time),
                                 now);
    if (max_queue == 0us) RC_ASSERT(estimator.get_offset_bound(now) < get_peer_time(reply_time) - now + forward + 2ms);

    time = reply_time + scale_duration(random.draw_uniform() < 0.01 ? 24h : Duration{100ms}, random.draw_uniform());
    const Duration slack =
        estimator.get_offset_bound(get_local_time(time)) - (get_peer_time(time) - get_local_time(time));
    RC_ASSERT(slack > 0us && slack + 1ms > estimator.get_assumed_delay(1.0 / 3, 0us, 1h));
  }
}

// Adds a round trip every 20 ms for 1 s. The reverse delay alternates between `min_reverse` and `max_reverse`.
void add_round_trips(DelayEstimator& estimator, TimePoint& now, Duration forward, Duration min_reverse,
                     Duration max_reverse) {
  for (int count = 0; count < 50; ++count, now += 20ms) {
    estimator.add_reverse_sample(count % 2 == 0 ? min_reverse : max_reverse, now);
    estimator.add_forward_sample(forward, 0us, false, now, now);
  }
}

TEST(DelayEstimatorTest, AssumesNoDelayUntilAStandingQueueHasDrained) {
  DelayEstimator estimator;
  TimePoint now{1h};
  add_round_trips(estimator, now, 20ms, 80ms, 220ms);
  EXPECT_GT(estimator.get_standing_queue(), 25ms);
  EXPECT_EQ(estimator.get_assumed_delay(0.25, 0us, 25ms), 0us);

  add_round_trips(estimator, now, 20ms, 20ms, 30ms);
  EXPECT_EQ(estimator.get_assumed_delay(0.25, 0us, 25ms), 10ms);

  // A later queue cannot be part of the lowest round trip.
  add_round_trips(estimator, now, 20ms, 80ms, 220ms);
  EXPECT_EQ(estimator.get_standing_queue(), 0us);
  EXPECT_EQ(estimator.get_assumed_delay(0.25, 0us, 25ms), 10ms);
}

TEST(DelayEstimatorTest, AveragesDelaysAfterAClockJumpWithoutOverflow) {
  constexpr Duration kClockJump{std::int64_t{1} << 57};
  DelayEstimator estimator;
  const TimePoint now{1h};
  estimator.add_reverse_sample(0us, now);
  for (int count = 0; count < 100; ++count) estimator.add_reverse_sample(kClockJump, now);
  for (int count = 0; count < 4; ++count) estimator.add_forward_sample(20ms, 0us, false, now, now + 100ms);
  EXPECT_NEAR(to_seconds(estimator.get_standing_queue()), to_seconds(kClockJump) * 100 / 101, 1);
}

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

TEST(PacerTest, GrantsItsRateAndAtMostItsCreditAfterIdling) {
  Pacer pacer(1000, 100ms);
  int byte_count = 0;
  for (TimePoint now{1h}; now < TimePoint{1h + 10s}; now += 1ms) {
    while (pacer.try_add_bytes(10, now)) byte_count += 10;
  }
  EXPECT_NEAR(byte_count, 10'100, 10);
}

TEST(DrainScheduleTest, FollowsTheLowestIdentifierAcrossClockOffsets) {
  DrainSchedule leader(1);
  DrainSchedule follower(2);
  const TimePoint leader_time{12'345ms};
  const TimePoint follower_time{777'777ms};
  const TimePoint drain_end = leader.get_next_drain(leader_time).end;
  leader.handle_record(follower.build_record(follower_time), leader_time, leader_time);
  follower.handle_record(leader.build_record(leader_time), follower_time, follower_time);
  EXPECT_EQ(leader.get_next_drain(leader_time).end, drain_end);
  EXPECT_EQ(follower.get_next_drain(follower_time).end - follower_time, drain_end - leader_time);
  EXPECT_EQ(follower.build_record(follower_time + 1min).leader, 2);
}

}  // namespace
}  // namespace kestrel
