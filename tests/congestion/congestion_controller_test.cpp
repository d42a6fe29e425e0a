#include "base/averages.hpp"
#include "fluid_link.hpp"

namespace kestrel {
namespace {

using enum TrafficClass;

class CongestionControllerTest : public FluidLinkTest {
 protected:
  struct Result {
    double utilization = 0;
    Duration mean_queue_delay{};
    Duration max_queue_delay{};
    int inversion_count = 0;  // Of the steps in which a class had to wait while a lower one could send.
  };

  [[nodiscard]] bool is_ready(TrafficClass traffic_class) const {
    return controller_.get_ready_time(traffic_class, now_) <= now_;
  }

  // `traffic_class` always has data waiting.
  Result run_sender(TrafficClass traffic_class, Duration duration) {
    Result result;
    for (const TimePoint end_time = now_ + duration; now_ < end_time;) {
      if (command_slack_) controller_.protect_commands(*command_slack_, now_);
      const std::array readiness = {is_ready(kBulk), is_ready(kVideo), is_ready(kVoice), is_ready(kCommand)};
      result.inversion_count += std::ranges::is_sorted(readiness) ? 0 : 1;
      while (is_ready(traffic_class)) {
        enqueue_frame(controller_.add_frame(kFrameSize, get_tier(traffic_class), now_));
        send_rate_.add_value(kFrameSize, now_);
        result.utilization += kFrameSize / rate_ / to_seconds(duration);
      }
      if (!is_real_time(traffic_class)) controller_.mark_backlogged(now_);
      busy_time_ = std::max(busy_time_, now_) + scale_duration(kTimeStep, cross_load_);
      advance_time([&](CongestionSample sample) {
        sample.send_rate = send_rate_.get_rate(now_);
        controller_.add_sample(sample, now_);
      });
      result.mean_queue_delay += get_queue_delay();
      result.max_queue_delay = std::max(result.max_queue_delay, get_queue_delay());
    }
    result.mean_queue_delay /= duration / kTimeStep;
    return result;
  }

  Result measure_steady_state(TrafficClass traffic_class) {
    run_sender(traffic_class, 5s + 50 * round_trip_);
    const Result result = run_sender(traffic_class, 10s);
    EXPECT_EQ(result.inversion_count, 0);
    return result;
  }

  // Jitter hides a queue of its own length, and frames leave in short bursts.
  [[nodiscard]] Duration get_queue_tolerance() const { return jitter_ + 3 * get_frame_time(); }

  CongestionController controller_;
  DecayingSum send_rate_{500ms};
  std::optional<Duration> command_slack_;
  double cross_load_ = 0;
};

TEST_P(CongestionControllerTest, VideoFillsTheLinkWithinItsQueueLimit) {
  const Result result = measure_steady_state(kVideo);
  EXPECT_GT(result.utilization, 0.85);
  EXPECT_LT(result.mean_queue_delay, controller_.get_queue_limit(now_) + get_queue_tolerance());
  EXPECT_LT(result.max_queue_delay, 2 * (controller_.get_queue_limit(now_) + get_queue_tolerance()));
}

TEST_P(CongestionControllerTest, VideoLeavesCommandsTheirSlack) {
  command_slack_ = 20ms;
  const Result result = measure_steady_state(kVideo);
  EXPECT_GT(result.utilization, 0.5);
  EXPECT_LT(result.mean_queue_delay, *command_slack_);
}

TEST_P(CongestionControllerTest, ElasticTrafficFollowsTheRateWithAShortQueue) {
  for (const double factor : {1.0, 0.5, 2.0}) {
    rate_ *= factor;
    const Result result = measure_steady_state(kBulk);
    EXPECT_GT(result.utilization, 0.6) << "factor " << factor;
    EXPECT_LT(result.mean_queue_delay, 10ms + get_queue_tolerance()) << "factor " << factor;
  }
}

TEST_P(CongestionControllerTest, ElasticTrafficYieldsToAnotherSender) {
  measure_steady_state(kBulk);
  cross_load_ = 0.7;
  const Result result = measure_steady_state(kBulk);
  EXPECT_GT(result.utilization, 0.1);
  EXPECT_LT(result.utilization, 0.31);
  EXPECT_LT(result.mean_queue_delay, 10ms + get_queue_tolerance());
}

TEST_P(CongestionControllerTest, ElasticTrafficStaysBelowAPolicedRate) {
  measure_steady_state(kBulk);
  controller_.handle_overload(rate_ / 4, true, now_);
  const Result result = run_sender(kBulk, 5s);
  EXPECT_GT(result.utilization, 0.15);
  EXPECT_LT(result.utilization, 0.26);
}

TEST_P(CongestionControllerTest, ElasticTrafficDoesNotStarveAfterALargeFallOfTheRate) {
  measure_steady_state(kBulk);
  rate_ /= 10;
  run_sender(kBulk, 5s);
  EXPECT_GT(measure_steady_state(kBulk).utilization, 0.3);
}

TEST_P(CongestionControllerTest, ElasticTrafficDoesNotStarveBesideCommandsWithoutSlack) {
  command_slack_ = 5ms;
  const Result result = measure_steady_state(kBulk);
  EXPECT_GT(result.utilization, 0.3);
  EXPECT_LT(result.mean_queue_delay, 2ms + get_queue_tolerance());
}

INSTANTIATE_TEST_SUITE_P(Links, CongestionControllerTest, list_fluid_links());

}  // namespace
}  // namespace kestrel
