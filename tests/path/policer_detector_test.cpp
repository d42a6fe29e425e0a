#include "path/policer_detector.hpp"

#include <gtest/gtest.h>

namespace kestrel {
namespace {

// Returns the excess loss after 5 s of bursts whose first frames all arrive, and whose later frames are lost once in
// `loss_interval`.
double measure_excess_loss(int loss_interval) {
  PolicerDetector detector;
  int later_frame_count = 0;
  for (TimePoint now{1h}; now < TimePoint{1h + 5s}; now += 2ms) {
    detector.add_outcome(true, false);
    for (int index = 0; index < 2; ++index) detector.add_outcome(false, ++later_frame_count % loss_interval == 0);
    detector.advance_time(now);
  }
  return detector.get_excess_loss();
}

TEST(PolicerDetector, DetectsHeavyLossOfLaterFrames) { EXPECT_NEAR(measure_excess_loss(5), 0.2, 0.02); }

TEST(PolicerDetector, LeavesALossOfAFewPercentToTheRadio) { EXPECT_EQ(measure_excess_loss(33), 0); }

}  // namespace
}  // namespace kestrel
