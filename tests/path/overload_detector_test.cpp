#include "path/overload_detector.hpp"

#include <gmock/gmock.h>

#include "base/random.hpp"

namespace kestrel {
namespace {

// The parameters are the frames per second and the radio's loss.
class OverloadDetectorTest : public testing::TestWithParam<std::tuple<int, double>> {
 protected:
  static constexpr std::size_t kFrameSize = 1300;

  void SetUp() override { send_frames(5s, 1); }

  // Returns the reported rates as shares of the send rate.
  std::vector<double> send_frames(Duration duration, double passed_share) {
    const auto [frame_rate, radio_loss] = GetParam();
    std::vector<double> shares;
    double token_count = 0;
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += from_seconds(1.0 / frame_rate)) {
      token_count += passed_share;
      const bool is_lost = token_count < 1 || random_.draw_uniform() < radio_loss;
      token_count -= std::floor(token_count);
      if (const auto rate = detector_.add_outcome(kFrameSize, is_lost, has_fades_, now_, now_ + 40ms)) {
        shares.push_back(*rate / kFrameSize / frame_rate);
      }
    }
    return shares;
  }

  OverloadDetector detector_;
  SeededRandom random_{1};
  TimePoint now_{1h};
  bool has_fades_ = false;
};

TEST_P(OverloadDetectorTest, RarelyReportsSteadyLoss) { EXPECT_LE(send_frames(60s, 1).size(), 2); }

TEST_P(OverloadDetectorTest, ReportsTheRateOfAPolicer) {
  const std::vector<double> shares = send_frames(1500ms, 0.4);
  ASSERT_FALSE(shares.empty());
  EXPECT_NEAR(shares.back(), 0.4, 0.15);
}

TEST_P(OverloadDetectorTest, AcceptsALastingRiseOfLoss) {
  send_frames(10s, 0.6);
  EXPECT_LE(send_frames(20s, 0.6).size(), 1);
}

TEST_P(OverloadDetectorTest, IgnoresLossOnAPathWithFades) {
  has_fades_ = true;
  send_frames(1s, 1);
  EXPECT_THAT(send_frames(1s, 0.4), testing::IsEmpty());
}

TEST_P(OverloadDetectorTest, DoesNotReportARateOfZeroInAnOutage) {
  EXPECT_THAT(send_frames(3s, 0), testing::Each(testing::Gt(0)));
}

TEST_P(OverloadDetectorTest, DoesNotAverageOverIdleTime) {
  now_ += 20s;
  EXPECT_THAT(send_frames(1s, 0.4), testing::Each(testing::Gt(0.2)));
}

TEST(OverloadDetectorStartTest, FirstIntervalWithoutALossDoesNotMakeTheRadiosLossAnOverload) {
  OverloadDetector detector;
  TimePoint now{1h};
  for (int index = 0; index < 1000; ++index, now += 10ms) {
    ASSERT_FALSE(detector.add_outcome(1300, index >= 24 && index % 8 == 0, false, now, now + 40ms)) << index;
  }
}

INSTANTIATE_TEST_SUITE_P(Links, OverloadDetectorTest,
                         testing::Combine(testing::Values(80, 500, 5000), testing::Values(0.0, 0.05, 0.2)));

}  // namespace
}  // namespace kestrel
