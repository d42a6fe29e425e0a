#include "deadline/verified_delay.hpp"

#include <gtest/gtest.h>

namespace kestrel {
namespace {

constexpr Duration kTolerance = 20ms;
constexpr Duration kDuration = get_probe_duration(kTolerance);

class VerifiedDelayTest : public testing::Test {
 protected:
  VerifiedDelayTest() { add_frame(0ms, 30ms); }

  void add_frame(Duration send_time, Duration delay) { verified_.add_sample(delay, kStart + send_time + delay); }
  void add_probe_frame(std::uint64_t probe_id, bool is_end, Duration send_time, Duration delay) {
    verified_.add_probe_frame(probe_id, is_end, kTolerance, delay, kStart + send_time + delay);
    add_frame(send_time, delay);
  }
  [[nodiscard]] double get_base_ms() const { return to_milliseconds(verified_.get_base(kStart + 2s)); }

 private:
  static constexpr TimePoint kStart{1h};

  VerifiedDelay verified_;
};

TEST_F(VerifiedDelayTest, DoesNotRiseWithoutAProbe) {
  for (Duration time = 10ms; time < 2s; time += 10ms) add_frame(time, 200ms);
  EXPECT_NEAR(get_base_ms(), 30, 1);
}

TEST_F(VerifiedDelayTest, RisesToADelayThatOutlastsASilenceAndFallsAtOnce) {
  add_probe_frame(1, false, 1s, 200ms);
  add_probe_frame(1, true, 1s + kDuration, 205ms);
  EXPECT_NEAR(get_base_ms(), 200, 1);
  add_frame(1500ms, 40ms);
  EXPECT_NEAR(get_base_ms(), 40, 1);
}

TEST_F(VerifiedDelayTest, IgnoresAQueueThatDrainsInASilence) {
  add_probe_frame(1, false, 1s, 200ms);
  add_probe_frame(1, true, 1s + kDuration, 150ms);
  add_frame(1200ms, 150ms);
  EXPECT_NEAR(get_base_ms(), 30, 1);
}

TEST_F(VerifiedDelayTest, IgnoresAQueueThatPaddingLengthens) {
  add_probe_frame(1, false, 1s, 200ms);
  add_probe_frame(1, true, 1s, 200ms + kDuration);
  add_frame(1200ms, 200ms);
  EXPECT_NEAR(get_base_ms(), 30, 1);
}

TEST_F(VerifiedDelayTest, IgnoresAQueueThatDrainsBehindPadding) {
  add_probe_frame(1, false, 1s, 200ms);
  add_probe_frame(1, true, 1s, 205ms);
  add_frame(1s + kDuration, 150ms);
  add_frame(1200ms, 200ms);
  EXPECT_NEAR(get_base_ms(), 30, 1);
}

TEST_F(VerifiedDelayTest, AcceptsPaddingThatOvertakesItsStart) {
  add_probe_frame(1, true, 1s, 200ms);
  add_probe_frame(1, false, 1s, 205ms);
  add_frame(1s + kDuration, 203ms);
  EXPECT_NEAR(get_base_ms(), 200, 1);
}

TEST_F(VerifiedDelayTest, DoesNotPairFramesOfDifferentProbes) {
  add_probe_frame(1, false, 1s, 200ms);
  add_probe_frame(2, true, 1200ms, 200ms);
  add_probe_frame(1, false, 1s, 410ms);
  add_frame(1500ms, 200ms);
  EXPECT_NEAR(get_base_ms(), 30, 1);
}

}  // namespace
}  // namespace kestrel
