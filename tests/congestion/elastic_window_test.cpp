#include "congestion/elastic_window.hpp"

#include <gtest/gtest.h>

#include <algorithm>

namespace kestrel {
namespace {

constexpr std::size_t kFrameSize = 1300;
constexpr Duration kTimeStep = 200us;
constexpr Duration kRoundTrip = 50ms;
constexpr Duration kBudget = 12ms;

// A saturated sender on one queue, which is followed by `ambient_delay_`.
class ElasticWindowTest : public testing::Test {
 protected:
  struct Result {
    double utilization = 0;
    Duration max_queue_delay{};
  };

  Result run_sender(Duration duration) {
    Result result;
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += kTimeStep) {
      while (window_.get_ready_time() <= now_) {
        window_.add_frame(kFrameSize, true, now_);
        const Duration queue_delay = std::max(busy_time_, now_) - now_;
        busy_time_ = now_ + queue_delay + from_seconds(kFrameSize / rate_);
        in_flight_.push_back({now_, sent_bytes_ += kFrameSize, queue_delay + ambient_delay_, kRoundTrip, kBudget});
        result.utilization += kFrameSize / rate_ / to_seconds(duration);
        result.max_queue_delay = std::max(result.max_queue_delay, queue_delay);
      }
      window_.mark_backlogged(now_);
      while (!in_flight_.empty() && in_flight_[0].send_time + in_flight_[0].excess_delay + kRoundTrip <= now_) {
        window_.add_sample(in_flight_[0], now_);
        in_flight_.pop_front();
      }
    }
    return result;
  }

  void expect_full_link_with_short_queue() {
    run_sender(4s);
    const Result result = run_sender(10s);
    EXPECT_GT(result.utilization, 0.9);
    EXPECT_LT(result.max_queue_delay, 2 * kBudget);
    EXPECT_LT(std::chrono::abs(window_.get_ambient_delay() - ambient_delay_), 2ms);
  }

  TimePoint now_{1h};
  ElasticWindow window_{50'000, 0, now_};
  double rate_ = 1.25e6;
  Duration ambient_delay_{};

 private:
  TimePoint busy_time_;
  std::uint64_t sent_bytes_ = 0;
  std::deque<ElasticWindow::Sample> in_flight_;
};

TEST_F(ElasticWindowTest, FollowsEachLevelOfTheDelay) {
  for (const Duration delay : {0ms, 4ms, 25ms, 60ms, 10ms, 0ms}) {
    SCOPED_TRACE(delay.count());
    ambient_delay_ = delay;
    expect_full_link_with_short_queue();
  }
}

TEST_F(ElasticWindowTest, DoesNotTakeTheQueueOfASlowerLinkForAmbientDelay) {
  for (const double rate : {5e6, 1e6, 2e5, 3e6}) {
    SCOPED_TRACE(rate);
    rate_ = rate;
    expect_full_link_with_short_queue();
  }
}

}  // namespace
}  // namespace kestrel
