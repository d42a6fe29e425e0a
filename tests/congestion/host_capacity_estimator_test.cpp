#include "congestion/host_capacity_estimator.hpp"

#include <gtest/gtest.h>

#include "base/averages.hpp"

namespace kestrel {
namespace {

// The parameter is the busy percentage that commands and timers take at any rate.
class HostCapacityEstimatorTest : public testing::TestWithParam<int> {
 protected:
  static constexpr Duration kStep = 50ms;
  static constexpr double kMaxRate = 1e7;  // Makes the host busy all the time.

  // The senders offer `offered_rate`, and obey the capacity. Returns the share of the time with a backlog.
  double run_host(double offered_rate, Duration duration) {
    const double weight = to_seconds(kStep) / to_seconds(HostLoad::kTimeConstant);
    const double fixed_share = GetParam() / 100.0;
    double backlog_share = 0;
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += kStep) {
      const double capacity = estimator_.get_capacity();
      const double sent_rate = capacity > 0 ? std::min(offered_rate, 0.95 * capacity) : offered_rate;
      const bool has_backlog = sent_rate > kMaxRate;
      update_average(rate_, std::min(sent_rate, kMaxRate), weight);
      update_average(load_.backlog_share, has_backlog ? 1 : 0, weight);
      load_.busy_share = fixed_share + (1 - fixed_share) * rate_ / kMaxRate;
      estimator_.add_sample(load_, rate_, sent_rate < offered_rate, now_);
      backlog_share += has_backlog ? to_seconds(kStep) / to_seconds(duration) : 0;
    }
    return backlog_share;
  }

  HostCapacityEstimator estimator_;
  HostLoad load_;
  double rate_ = 0;
  TimePoint now_{100s};
};

TEST_P(HostCapacityEstimatorTest, SetsNoLimitWithoutABacklog) {
  run_host(0.99 * kMaxRate, 10s);
  EXPECT_EQ(estimator_.get_capacity(), 0);
}

TEST_P(HostCapacityEstimatorTest, EndsAnOverloadAndRemovesTheLimitAfterIt) {
  for (const double factor : {1.1, 2.0, 10.0}) {
    run_host(factor * kMaxRate, 1s);
    EXPECT_EQ(run_host(factor * kMaxRate, 30s), 0) << factor;
    EXPECT_GT(rate_, 0.5 * kMaxRate) << factor;
    run_host(0.2 * kMaxRate, 3s);
    EXPECT_EQ(estimator_.get_capacity(), 0) << factor;
  }
}

INSTANTIATE_TEST_SUITE_P(FixedShares, HostCapacityEstimatorTest, testing::Values(0, 20, 50));

}  // namespace
}  // namespace kestrel
