// Trains of pings tell a path's jitter from a queue.
#include "path/delay_envelope.hpp"

#include <gtest/gtest.h>

#include "base/random.hpp"
#include "path/train_span_meter.hpp"

namespace kestrel {
namespace {

constexpr std::size_t kPingBytes = 60;

// A link that keeps the order of its frames.
struct TrainLink {
  Duration rise{};
  Duration jitter{};
  Duration max_queue_delay{};
  Duration ping_transfer_time = 50us;
  double loss = 0;
};

constexpr TimePoint kStartTime{1h};
constexpr TimePoint kEndTime = kStartTime + 8s;

// Returns the envelope of a sender whose state is always that of `sample`.
DelayEnvelope run_sender(const TrainLink& link, DelayEnvelope::Sample sample, std::uint64_t seed) {
  SeededRandom random(seed);
  DelayEnvelope envelope;
  TrainSpanMeter meter;
  std::uint64_t packet_number = 0;
  TimePoint departure_time = kDistantPast;
  TimePoint arrival_time = kDistantPast;
  for (TimePoint now = kStartTime; now < kEndTime; now += 10ms) {
    const bool is_probe = envelope.get_probe_time() <= now;
    if (is_probe) envelope.start_probe(now);
    if (!is_probe && envelope.get_load_ready_time(now) > now) continue;
    departure_time = std::max(departure_time, now + scale_duration(link.max_queue_delay, random.draw_uniform()));
    std::optional<Duration> first_delay;
    for (int count = 0; count < (is_probe ? DelayEnvelope::kPingsPerProbe : 1); ++count) {
      ++packet_number;
      departure_time += link.ping_transfer_time;
      if (random.draw_uniform() < link.loss) continue;
      arrival_time =
          std::max(arrival_time, departure_time + link.rise + scale_duration(link.jitter, random.draw_uniform()));
      first_delay = first_delay.value_or(arrival_time - now - link.ping_transfer_time);
      if (is_probe) meter.add_ping({packet_number, now, arrival_time, kPingBytes});
    }
    if (!first_delay) continue;
    if (const auto spread = meter.get_spread(arrival_time)) envelope.handle_span_spread(*spread);
    sample.send_time = now;
    sample.delay = *first_delay;
    sample.is_ping_sized = is_probe;
    envelope.add_sample(sample, now);
  }
  return envelope;
}

// Returns the range that a starved sender accepts, whose own estimate of the jitter is 1 ms.
std::optional<DelayEnvelope::Range> measure_range(const TrainLink& link, std::uint64_t seed) {
  return run_sender(link, {.expected = {0ms, 1ms}, .is_starved = true}, seed).get_range(kEndTime);
}

class DelayEnvelopeTest : public testing::TestWithParam<std::uint64_t> {};

TEST_P(DelayEnvelopeTest, MeasuresAHigherJitter) {
  for (const Duration jitter : {5ms, 12ms, 25ms}) {
    const auto range = measure_range({.jitter = jitter, .loss = 0.1}, GetParam()).value_or(DelayEnvelope::Range{});
    EXPECT_GT(range.max, jitter / 3);
    EXPECT_LT(range.max, jitter + 1ms);
  }
}

TEST_P(DelayEnvelopeTest, AcceptsASmallConstantRise) {
  const auto range = measure_range({.rise = 3ms, .jitter = 1ms}, GetParam()).value_or(DelayEnvelope::Range{});
  EXPECT_NEAR(to_milliseconds(range.max), 4, 0.5);
}

TEST_P(DelayEnvelopeTest, DoesNotAcceptAQueue) {
  for (const Duration max_queue_delay : {6ms, 15ms, 40ms}) {
    for (const Duration transfer_time : {50us, 2000us}) {
      const TrainLink link{
          .jitter = 500us, .max_queue_delay = max_queue_delay, .ping_transfer_time = transfer_time, .loss = 0.2};
      EXPECT_EQ(measure_range(link, GetParam()).value_or(DelayEnvelope::Range{}).max, 0us);
    }
  }
}

TEST_P(DelayEnvelopeTest, LimitsTheJitterOfAYieldingSenderThatTookAQueueForIt) {
  const DelayEnvelope envelope =
      run_sender({.jitter = 8ms, .max_queue_delay = 10ms}, {.expected = {0ms, 30ms}, .is_yielding = true}, GetParam());
  EXPECT_GT(envelope.get_jitter_limit(kEndTime), 3ms);
  EXPECT_LT(envelope.get_jitter_limit(kEndTime), 10ms);
}

INSTANTIATE_TEST_SUITE_P(Seeds, DelayEnvelopeTest, testing::Range<std::uint64_t>(1, 21));

}  // namespace
}  // namespace kestrel
