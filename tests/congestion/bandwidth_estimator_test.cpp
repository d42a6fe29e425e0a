#include "fluid_link.hpp"

namespace kestrel {
namespace {

class BandwidthEstimatorTest : public FluidLinkTest {
 protected:
  // Sends while the predicted queue is below 25 ms, with `min_gap` between frames. Returns the mean estimate.
  double run_sender(Duration duration, Duration min_gap = {}) {
    double mean_bandwidth = 0;
    TimePoint ready_time = now_;
    for (const TimePoint end_time = now_ + duration; now_ < end_time;) {
      for (; ready_time <= now_ && estimator_.get_drain_time() < now_ + 25ms; ready_time = now_ + min_gap) {
        estimator_.add_frame(kFrameSize, now_);
        enqueue_frame();
      }
      advance_time([&](const CongestionSample& sample) { estimator_.add_sample(sample.frame); });
      mean_bandwidth += estimator_.get_bandwidth() * to_seconds(kTimeStep) / to_seconds(duration);
    }
    return mean_bandwidth;
  }

  void expect_convergence(Duration timeout) {
    run_sender(timeout);
    EXPECT_NEAR(run_sender(1s) / rate_, 1, 0.25);
  }

  void SetUp() override { expect_convergence(1s + 20 * round_trip_); }

  BandwidthEstimator estimator_;
};

TEST_P(BandwidthEstimatorTest, ConvergesAfterARise) {
  rate_ *= 4;
  expect_convergence(1s + 10 * round_trip_);
}

TEST_P(BandwidthEstimatorTest, ConvergesAndDrainsTheQueueAfterAFall) {
  rate_ /= 4;
  expect_convergence(1s + 10 * round_trip_);
  EXPECT_LT(get_queue_delay(), 60ms + round_trip_ / 4 + get_frame_time());
  EXPECT_GT(estimator_.get_peak_bandwidth(), 2 * rate_);
}

TEST_P(BandwidthEstimatorTest, SparseTrafficDoesNotLowerTheEstimate) {
  run_sender(5s, 10 * get_frame_time());
  EXPECT_GT(estimator_.get_bandwidth(), 0.7 * rate_);
}

TEST_P(BandwidthEstimatorTest, BurstSizesBoundTheRateWithoutABacklog) {
  rate_ = 20'000;
  for (int index = 0; index < 128; ++index) {
    for (int count = 0; count <= index % 2; ++count) {
      estimator_.add_frame(kFrameSize, now_);
      enqueue_frame();
    }
    for (const TimePoint end_time = now_ + 500ms; now_ < end_time;) {
      advance_time([&](const CongestionSample& sample) {
        if (sample.frame.cumulative_bytes == sent_bytes_) estimator_.add_sample(sample.frame);
      });
    }
  }
  EXPECT_NEAR(estimator_.get_transmission_rate() / rate_, 1.1, 0.3);
}

TEST_P(BandwidthEstimatorTest, RecoversFromAStall) {
  busy_time_ += 300ms;
  expect_convergence(1s + 10 * round_trip_);
}

// The base delay of a full path is too high by a part of the jitter, which a frame without jitter then gains.
TEST(BandwidthBoundTest, QuickFrameOnAFullPathDoesNotOverstateTheRate) {
  constexpr std::size_t kFrameBytes = 1300;
  constexpr std::size_t kBurstCount = 40;
  for (const double rate : {150e3, 350e3}) {
    for (const Duration jitter : {5ms, 10ms, 14ms}) {
      BandwidthEstimator estimator;
      const auto add_sample = [&](TimePoint send_time, std::size_t frame_count, Duration delay) {
        estimator.add_sample({send_time, frame_count * kFrameBytes, delay, jitter, true, false, true});
      };
      const TimePoint start_time{1h};
      const Duration transfer_time = from_seconds(kFrameBytes / rate);
      for (std::size_t count = 0; count < kBurstCount; ++count) estimator.add_frame(kFrameBytes, start_time);
      for (std::size_t count = 1; count <= kBurstCount; ++count) add_sample(start_time, count, transfer_time * count);
      estimator.add_frame(kFrameBytes, start_time + 500ms);
      add_sample(start_time + 500ms, kBurstCount + 1, transfer_time - jitter / 4);
      EXPECT_NEAR(estimator.get_bandwidth() / rate, 1, 0.05) << rate << " " << jitter.count();
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Links, BandwidthEstimatorTest, list_fluid_links());

}  // namespace
}  // namespace kestrel
