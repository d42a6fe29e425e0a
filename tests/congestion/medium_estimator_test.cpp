#include "congestion/medium_estimator.hpp"

#include <gtest/gtest.h>

namespace kestrel {
namespace {

// The parameters are the rate in Mbit/s and the jitter in ms.
class MediumEstimatorTest : public testing::TestWithParam<std::tuple<int, int>> {
 protected:
  // The frames of `pattern` arrive in turn for 3 s, at the link's rate.
  std::vector<MediumEstimator::Saturation> receive_frames(const std::vector<ArrivedFrame>& pattern) const {
    MediumEstimator estimator;
    std::vector<MediumEstimator::Saturation> saturations;
    for (std::size_t index = 0; static_cast<double>(index) < 3 * rate_ / kLargeFrameBytes; ++index) {
      ArrivedFrame frame = pattern[index % pattern.size()];
      frame.byte_count = kLargeFrameBytes;
      frame.jitter = 1ms * std::get<1>(GetParam());
      const TimePoint now{from_seconds(static_cast<double>(index) * kLargeFrameBytes / rate_)};
      if (const auto saturation = estimator.add_frame(frame, now)) saturations.push_back(*saturation);
    }
    return saturations;
  }

  double rate_ = 125e3 * std::get<0>(GetParam());
};

constexpr ArrivedFrame kQueuedVideo{.peer = PeerId{1}, .tier = Tier::kVideo, .queue_delay = 30ms};
constexpr ArrivedFrame kOtherQueuedVideo{.peer = PeerId{2}, .tier = Tier::kVideo, .queue_delay = 30ms};
constexpr ArrivedFrame kUnqueuedVideo{.peer = PeerId{3}, .tier = Tier::kVideo};
constexpr ArrivedFrame kQueuedBulk{.peer = PeerId{4}, .tier = Tier::kElastic, .queue_delay = 30ms};

TEST_P(MediumEstimatorTest, MeasuresAllSendersAndTiersWhileVideoWaits) {
  const auto saturations = receive_frames({kQueuedVideo, kOtherQueuedVideo, kQueuedBulk});
  EXPECT_GE(saturations.size(), 5);
  for (const auto& saturation : saturations) {
    EXPECT_NEAR(saturation.rate / rate_, 1, 0.05);
    EXPECT_TRUE(saturation.has_several_senders && saturation.is_general);
  }
}

TEST_P(MediumEstimatorTest, OnWifiTheFirstFramesOfAnAggregateNeedNotWait) {
  for (const bool is_local : {false, true}) {
    std::vector<ArrivedFrame> pattern = {kQueuedVideo, kUnqueuedVideo, kOtherQueuedVideo, kUnqueuedVideo};
    for (ArrivedFrame& frame : pattern) frame.is_local = is_local;
    const auto saturations = receive_frames(pattern);
    EXPECT_FALSE(saturations.empty());
    for (const auto& saturation : saturations) EXPECT_EQ(saturation.is_general, is_local);
  }
}

TEST_P(MediumEstimatorTest, OneSendersQueueIsNotGeneral) {
  const auto saturations = receive_frames({kQueuedVideo, kUnqueuedVideo, kUnqueuedVideo});
  EXPECT_FALSE(saturations.empty());
  for (const auto& saturation : saturations) {
    EXPECT_EQ(saturation.sender, kQueuedVideo.peer);
    EXPECT_FALSE(saturation.has_several_senders || saturation.is_general);
  }
}

TEST_P(MediumEstimatorTest, OnlyEqualWaitsOfSeveralSendersShowACommonQueue) {
  ArrivedFrame slower_video = kOtherQueuedVideo;
  slower_video.queue_delay += 10ms;
  EXPECT_TRUE(receive_frames({kQueuedVideo, kOtherQueuedVideo}).at(1).has_common_queue);
  EXPECT_FALSE(receive_frames({kQueuedVideo, slower_video}).at(1).has_common_queue);
  EXPECT_FALSE(receive_frames({kQueuedVideo}).at(1).has_common_queue);
}

TEST_P(MediumEstimatorTest, MeasuresNothingUnlessVideoWaitsContinuously) {
  EXPECT_TRUE(receive_frames({kUnqueuedVideo, kQueuedBulk}).empty());
  std::vector pattern(static_cast<std::size_t>(0.05 * rate_ / kLargeFrameBytes), kUnqueuedVideo);
  pattern.push_back(kQueuedVideo);
  EXPECT_TRUE(receive_frames(pattern).empty());
}

INSTANTIATE_TEST_SUITE_P(Links, MediumEstimatorTest,
                         testing::Combine(testing::Values(2, 20, 200), testing::Values(0, 5, 20)));

}  // namespace
}  // namespace kestrel
