#include "deadline/deadline_policy.hpp"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

namespace kestrel {
namespace {

constexpr Duration kOffset = 7h;

// Returns the limit with `raw_age` as a true age. `delays` are the live paths' true delays, the quickest one first.
AgeLimit compute_true_limit(TrafficClass traffic_class, Duration deadline, Duration max_deadline,
                            const std::vector<Duration>& delays, Duration return_delay) {
  std::vector<PathDelay> paths;
  paths.reserve(delays.size());
  for (const Duration delay : delays) paths.push_back({delay + kOffset, true});
  AgeLimit limit = DeadlinePolicy(traffic_class, deadline, max_deadline, {delays[0] + kOffset, return_delay - kOffset})
                       .compute_limit(paths);
  limit.raw_age -= kOffset;
  return limit;
}

AgeLimit compute_command_limit(const std::vector<Duration>& delays, Duration return_delay) {
  return compute_true_limit(TrafficClass::kCommand, 80ms, 1500ms, delays, return_delay);
}

RC_GTEST_PROP(DeadlinePolicyTest, FastPathKeepsTheDeadlineUnderAnyAsymmetry, ()) {
  const Duration delay = 1ms * *rc::gen::inRange(0, 61);
  const Duration return_delay = 1ms * *rc::gen::inRange(0, 1200);
  std::vector<Duration> delays{delay};
  if (delay + return_delay > 450ms) delays.emplace_back(delay + 1ms * *rc::gen::inRange(1, 1000));
  const AgeLimit limit = compute_command_limit(delays, return_delay);
  RC_ASSERT(limit.raw_age <= 80ms - kDeliveryMargin);
  RC_ASSERT(!limit.is_extended);
}

// Returns the true age up to which commands are delivered on a route that takes `delay` in each direction.
Duration compute_route_limit(Duration delay, Duration max_error, std::size_t relay_count) {
  const DeadlinePolicy policy(TrafficClass::kCommand, 80ms, 1500ms, {delay + kOffset, delay - kOffset});
  const Duration reference =
      policy.adjust_route_reference(delay + kOffset, {delay + kOffset, delay, max_error, relay_count});
  return policy.compute_limit(std::array{PathDelay{reference, true}}).raw_age - kOffset + kDeliveryMargin;
}

TEST(DeadlinePolicyTest, ARouteKeepsOnlyTheErrorOfItsHopsInReserve) {
  EXPECT_EQ(compute_route_limit(24ms, 8ms, 4), 72ms);
  EXPECT_EQ(compute_route_limit(24ms, kUnknownDelayError, 4), 56ms);
}

TEST(DeadlinePolicyTest, ALongRouteThatIsBarelySlowKeepsTheDeadline) {
  EXPECT_EQ(compute_route_limit(70ms, 30ms, 5), 80ms);
  EXPECT_EQ(compute_route_limit(70ms, 58ms, 2), 80ms);
  EXPECT_EQ(compute_route_limit(70ms, 70ms, 1), 90ms);
  EXPECT_EQ(compute_route_limit(90ms, 30ms, 5), 110ms);
}

RC_GTEST_PROP(DeadlinePolicyTest, CommandsFlowAfterAnyRiseWhileHalfTheRoundTripFits, ()) {
  const Duration delay = 1ms * *rc::gen::inRange(0, 1400);
  const Duration risen_delay = std::max<Duration>(delay, 1ms * *rc::gen::inRange(0, 1400));
  const Duration return_delay = 1ms * *rc::gen::inRange(0, 1400);
  const std::array<PathDelay, 1> paths{{{risen_delay + kOffset, true}}};
  const DeadlinePolicy policy(TrafficClass::kCommand, 80ms, 1500ms, {delay + kOffset, return_delay - kOffset});
  RC_ASSERT(policy.compute_limit(paths).raw_age > paths[0].reference);
}

RC_GTEST_PROP(DeadlinePolicyTest, EveryPathHasTimeForRepairsAndKeepsTheGuaranteedAge, ()) {
  const Duration delay = 1ms * *rc::gen::inRange(0, 1400);
  const Duration return_delay = 1ms * *rc::gen::inRange(0, 1400);
  const AgeLimit limit = compute_command_limit({delay}, return_delay);
  RC_ASSERT(limit.raw_age >= delay + 20ms - kDeliveryMargin);
  RC_ASSERT(limit.raw_age <= limit.guaranteed_age);
  RC_ASSERT(limit.deadline <= 1500ms);
}

TEST(DeadlinePolicyTest, ShortRoundTripGivesNearlyTheWholeDeadline) {
  EXPECT_EQ(compute_command_limit({5ms}, 5ms).raw_age, 72ms);
}

TEST(DeadlinePolicyTest, SatelliteHasTimeForAKeyframe) {
  const AgeLimit limit = compute_true_limit(TrafficClass::kVideo, 200ms, 800ms, {300ms}, 300ms);
  EXPECT_TRUE(limit.is_extended);
  EXPECT_EQ(limit.raw_age, 697ms);
}

TEST(DeadlinePolicyTest, NothingArrivesBeyondMaxDeadline) {
  EXPECT_LT(compute_command_limit({1600ms}, 1600ms).raw_age, 1500ms);
}

RC_GTEST_PROP(DeadlinePolicyTest, FailedFastPathDoesNotLiftMaxDeadline, ()) {
  const Duration fast_delay = 1ms * *rc::gen::inRange(1, 50);
  const Duration max_deadline = 1ms * *rc::gen::inRange(200, 1500);
  const Duration slow_delay = max_deadline + fast_delay + 1ms * *rc::gen::inRange(0, 1500);
  const DeadlinePolicy policy(TrafficClass::kCommand, 80ms, max_deadline, {fast_delay, fast_delay});
  RC_ASSERT(policy.compute_limit({{{slow_delay, true}}}).raw_age < max_deadline);
}

TEST(DeadlinePolicyTest, PathIsCertainlySlowOnlyByItsDistanceFromTheLowestDelay) {
  const DeadlinePolicy policy(TrafficClass::kCommand, 80ms, 1500ms, {20ms, 20ms});
  EXPECT_FALSE(policy.compute_limit({{{80ms, true}}}).is_extended);
  EXPECT_TRUE(policy.compute_limit({{{81ms, true}}}).is_extended);
}

TEST(DeadlinePolicyTest, UnconfirmedPathGetsOnlyTheCausalBound) {
  const DeadlinePolicy policy(TrafficClass::kCommand, 80ms, 1500ms, {200ms, 20ms});
  EXPECT_EQ(policy.compute_limit({{{200ms, false}}}).raw_age, 57ms);
}

TEST(DeadlinePolicyTest, NewPathKeepsTheWindowOnlyOfASimilarConfirmedOne) {
  const DeadlinePolicy policy(TrafficClass::kCommand, 80ms, 1500ms, {40ms, 40ms});
  EXPECT_EQ(policy.compute_limit({{{40ms, false}, {41ms, true}}}).raw_age, 57ms);
  EXPECT_EQ(policy.compute_limit({{{40ms, false}, {300ms, true}}}).raw_age, 37ms);
}

TEST(DeadlinePolicyTest, RadioSetsTheReferenceOnlyForCommands) {
  const std::vector<PathDelay> paths{{15ms, true, true}, {300ms, true}};
  EXPECT_FALSE(DeadlinePolicy(TrafficClass::kCommand, 80ms, 1500ms, {15ms, 15ms}).compute_limit(paths).is_extended);
  EXPECT_TRUE(DeadlinePolicy(TrafficClass::kVoice, 150ms, 800ms, {15ms, 15ms}).compute_limit(paths).is_extended);
}

}  // namespace
}  // namespace kestrel
