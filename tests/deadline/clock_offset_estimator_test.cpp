#include "deadline/clock_offset_estimator.hpp"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "base/random.hpp"

namespace kestrel {
namespace {

TEST(ClockOffsetEstimatorTest, NeedsBothDirections) {
  ClockOffsetEstimator estimator;
  const TimePoint now{1h};
  estimator.add_inbound_sample(5s + 10ms, now);
  EXPECT_FALSE(estimator.get_inbound_bounds(now));
  estimator.add_outbound_sample(-5s + 60ms, now);
  EXPECT_EQ(estimator.get_inbound_bounds(now)->get_round_trip(), 70ms);
  EXPECT_EQ(estimator.get_outbound_bounds(now)->delay, -5s + 60ms);
}

RC_GTEST_PROP(ClockOffsetEstimatorTest, BoundsTheOffsetUnderDriftAndAnyAsymmetry,
              (std::uint64_t seed, std::int32_t offset_ms)) {
  const double local_drift = *rc::gen::element(-200e-6, 0.0, 200e-6);
  const double peer_drift = *rc::gen::element(-200e-6, 0.0, 200e-6);
  const Duration outbound = *rc::gen::element(1ms, 10ms, 35ms, 1200ms);
  const Duration inbound = *rc::gen::element(1ms, 10ms, 35ms, 1200ms);
  const Duration max_queue = *rc::gen::element(0ms, 10ms, 500ms);
  const auto get_local_time = [&](Duration time) { return TimePoint{time + scale_duration(time, local_drift)}; };
  const auto get_peer_time = [&](Duration time) {
    return TimePoint{1000h + 1ms * offset_ms + time + scale_duration(time, peer_drift)};
  };
  SeededRandom random(seed);
  ClockOffsetEstimator estimator;
  Duration time{};
  for (int count = 0; count < 1000; ++count) {
    const Duration arrival_time = time + outbound + scale_duration(max_queue, random.draw_uniform());
    const Duration reply_time = arrival_time + inbound + scale_duration(max_queue, random.draw_uniform());
    const TimePoint now = get_local_time(reply_time);
    estimator.add_inbound_sample(now - get_peer_time(arrival_time), now);
    estimator.add_outbound_sample(get_peer_time(arrival_time) - get_local_time(time), get_local_time(time));
    RC_ASSERT(estimator.get_inbound_bounds(now)->get_round_trip() < reply_time - time + 3ms);

    time = reply_time + scale_duration(random.draw_uniform() < 0.01 ? 24h : Duration{100ms}, random.draw_uniform());
    const OffsetBounds bounds = *estimator.get_inbound_bounds(get_local_time(time));
    const Duration offset = get_local_time(time) - get_peer_time(time);
    RC_ASSERT(-bounds.opposite_delay < offset && offset < bounds.delay);
  }
}

TEST(ClockOffsetEstimatorTest, UsesWallClocksUnlessAFrameContradictsThem) {
  constexpr TimePoint kNow(10s);
  ClockOffsetEstimator clock;
  clock.add_inbound_sample(5s + 60ms, kNow);
  clock.add_outbound_sample(-5s + 30ms, kNow);
  clock.set_wall_clock_offset(5s, 2ms, kNow);
  EXPECT_FALSE(clock.is_wall_clock_contradicted(kNow));
  EXPECT_EQ(clock.get_inbound_bounds(kNow).value().opposite_delay, -5s + 2ms);
  for (const Duration error : {-33ms, 63ms}) {
    clock.set_wall_clock_offset(5s + error, 2ms, kNow);
    EXPECT_TRUE(clock.is_wall_clock_contradicted(kNow));
    EXPECT_EQ(clock.get_inbound_bounds(kNow).value().get_round_trip(), 90ms);
  }
}

}  // namespace
}  // namespace kestrel
