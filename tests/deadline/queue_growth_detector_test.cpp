#include "deadline/queue_growth_detector.hpp"

#include <gtest/gtest.h>

namespace kestrel {
namespace {

// Returns true if any of 50 samples, 20 ms apart, shows a growing queue.
bool detects_growth(const auto& get_delay) {
  QueueGrowthDetector detector;
  bool has_detected = false;
  for (int index = 0; index < 50; ++index) {
    has_detected |= detector.add_sample(get_delay(index), TimePoint{1h} + index * 20ms, 5ms);
  }
  return has_detected;
}

TEST(QueueGrowthDetectorTest, DetectsAnOverloadOfAnySize) {
  for (const Duration rise : {6ms, 20ms, 200ms}) EXPECT_TRUE(detects_growth([&](int index) { return index * rise; }));
}

TEST(QueueGrowthDetectorTest, IgnoresAStepAndASlowRise) {
  EXPECT_FALSE(detects_growth([](int index) { return index < 10 ? 0ms : 500ms; }));
  EXPECT_FALSE(detects_growth([](int index) { return index * 4ms; }));
}

}  // namespace
}  // namespace kestrel
