#include "congestion/stream_scheduler.hpp"

#include <gtest/gtest.h>

#include <cmath>

#include "base/random.hpp"
#include "wire/frame_header.hpp"

namespace kestrel {
namespace {

// The parameters are a stream's rate in kbit/s, the duration of a group in ms, and the seed of the keyframe times.
class StreamSchedulerTest : public testing::TestWithParam<std::tuple<int, int, int>> {
 protected:
  // A sender that obeys its grants.
  struct Sender {
    DemandRecord demand;
    TimePoint group_time;
    std::optional<Duration> false_time_to_group;
    bool ignores_grants = false;
    double running_share = 0;
  };

  void add_senders(std::size_t count, int priority = 0, double weight = 1) {
    const Duration group_duration = 1ms * std::get<1>(GetParam());
    for (std::size_t index = 0; index < count; ++index) {
      senders_.push_back({{.rate = rate_, .group_duration = group_duration, .priority = priority, .weight = weight},
                          now_ + scale_duration(group_duration, random_.draw_uniform())});
    }
  }

  // Returns the rate of the running streams.
  double run_step(double budget) {
    now_ += kStep;
    double load = 0;
    for (std::size_t index = 0; index < senders_.size(); ++index) {
      Sender& sender = senders_[index];
      const std::vector<GrantRecord> grants = scheduler_.list_grants(static_cast<PeerId>(index));
      const GrantRecord grant = grants.empty() ? GrantRecord{} : grants[0];
      if (sender.group_time <= now_) {
        sender.group_time += sender.demand.group_duration;
        sender.demand.is_running = grant.is_admitted;
      }
      sender.demand.is_running = (sender.demand.is_running && !grant.must_stop) || sender.ignores_grants;
      sender.demand.time_to_group = sender.false_time_to_group.value_or(sender.group_time - now_);
      scheduler_.handle_demand(static_cast<PeerId>(index), sender.demand, now_);
      load += sender.demand.is_running ? sender.demand.rate : 0;
    }
    scheduler_.update_grants(budget, now_);
    return load;
  }

  // Measures each sender's running share with a budget for `stream_count` streams, and checks the load against it.
  void run_senders(double stream_count) {
    constexpr int kStepCount = 10'000;
    for (int step = 0; step < 500; ++step) run_step(stream_count * rate_);
    for (Sender& sender : senders_) sender.running_share = 0;
    int overload_count = 0;
    for (int step = 0; step < kStepCount; ++step) {
      overload_count += run_step(stream_count * rate_) > 1.1 * stream_count * rate_ ? 1 : 0;
      for (Sender& sender : senders_) sender.running_share += sender.demand.is_running ? 1.0 / kStepCount : 0;
    }
    overload_share_ = static_cast<double>(overload_count) / kStepCount;
  }

  [[nodiscard]] double sum_shares(std::size_t begin, std::size_t end) const {
    double sum = 0;
    for (std::size_t index = begin; index < end; ++index) sum += senders_[index].running_share;
    return sum;
  }

  static constexpr Duration kStep = 20ms;
  // Turns overlap briefly.
  static constexpr double kMaxOverloadShare = 0.15;

  double rate_ = 125.0 * std::get<0>(GetParam());
  SeededRandom random_{static_cast<std::uint64_t>(std::get<2>(GetParam()))};
  StreamScheduler scheduler_;
  std::vector<Sender> senders_;
  TimePoint now_{1h};
  double overload_share_ = 0;
};

TEST_P(StreamSchedulerTest, AdmitsEveryStreamThatFits) {
  add_senders(6);
  run_senders(6.1);
  EXPECT_NEAR(sum_shares(0, 6), 6, 1e-6);
  EXPECT_FALSE(scheduler_.get_totals().has_waiting_stream);
}

TEST_P(StreamSchedulerTest, RotatesEqualStreamsWithinAChangingBudget) {
  add_senders(8);
  for (const double stream_count : {5, 2, 3}) {
    SCOPED_TRACE(stream_count);
    run_senders(stream_count + 0.2);
    EXPECT_LT(overload_share_, kMaxOverloadShare);
    EXPECT_GT(sum_shares(0, 8), 0.8 * stream_count);
    for (const Sender& sender : senders_) EXPECT_NEAR(sender.running_share * 8 / stream_count, 1, 0.4);
  }
}

TEST_P(StreamSchedulerTest, SmallDipOfTheBudgetRemovesNoStream) {
  add_senders(6);
  run_senders(6.1);
  run_senders(5.9);
  EXPECT_NEAR(sum_shares(0, 6), 6, 1e-6);
}

TEST_P(StreamSchedulerTest, BrokenGroupReleasesItsGrant) {
  DemandRecord running{.rate = rate_, .time_to_group = 900ms, .group_duration = 1s, .is_running = true};
  const DemandRecord waiting{.rate = rate_, .time_to_group = 100ms, .group_duration = 1s};
  scheduler_.update_grants(rate_, now_);
  scheduler_.handle_demand(PeerId{0}, running, now_);
  scheduler_.handle_demand(PeerId{1}, waiting, now_);
  scheduler_.update_grants(rate_, now_);
  EXPECT_FALSE(scheduler_.list_grants(PeerId{1}).at(0).is_admitted);
  running.is_running = false;
  scheduler_.handle_demand(PeerId{0}, running, now_);
  scheduler_.update_grants(rate_, now_);
  EXPECT_TRUE(scheduler_.list_grants(PeerId{1}).at(0).is_admitted);
}

TEST_P(StreamSchedulerTest, OneStreamRunsWithAnyBudget) {
  add_senders(3);
  run_senders(0.1);
  EXPECT_NEAR(sum_shares(0, 3), 0.85, 0.25);
}

TEST_P(StreamSchedulerTest, HigherPriorityDisplacesRunningStreams) {
  add_senders(5);
  run_senders(3.2);
  add_senders(2, 1);
  run_senders(3.2);
  EXPECT_GT(sum_shares(5, 7), 1.98);
  EXPECT_NEAR(sum_shares(0, 5), 0.85, 0.25);
}

TEST_P(StreamSchedulerTest, OneLargeStreamOfHigherPriorityDisplacesSeveral) {
  add_senders(5);
  run_senders(4.2);
  add_senders(1, 1);
  senders_[5].demand.rate *= 3;
  run_senders(4.2);
  EXPECT_GT(senders_[5].running_share, 0.98);
  EXPECT_LT(overload_share_, kMaxOverloadShare);
}

TEST_P(StreamSchedulerTest, TurnsAndFairRatesFollowTheWeights) {
  add_senders(4);
  add_senders(4, 0, 2);
  run_senders(3.2);
  EXPECT_NEAR(sum_shares(4, 8) / sum_shares(0, 4), 2, 0.6);
  EXPECT_NEAR(scheduler_.list_grants(PeerId{0}).at(0).fair_rate / rate_, 3.2 / 12, 0.03);
  EXPECT_NEAR(scheduler_.list_grants(PeerId{4}).at(0).fair_rate / rate_, 3.2 / 6, 0.06);
}

TEST_P(StreamSchedulerTest, OverstatedRateGainsNoTurns) {
  add_senders(1, 1);
  add_senders(6);
  for (const double factor : {2.0, 10.0, 1e6}) {
    SCOPED_TRACE(factor);
    senders_[1].demand.rate = factor * rate_;
    run_senders(4.2);
    EXPECT_GT(senders_[0].running_share, 0.98);
    EXPECT_LT(senders_[1].running_share, 0.5);
    for (std::size_t index = 2; index < 7; ++index) EXPECT_GT(senders_[index].running_share, 0.25) << index;
  }
}

TEST_P(StreamSchedulerTest, FalseKeyframeTimeGainsNoTurns) {
  add_senders(1, 1);
  add_senders(6);
  for (const Duration time_to_group : {0ms, 100ms, 400ms, 60'000ms}) {
    SCOPED_TRACE(time_to_group.count());
    senders_[1].false_time_to_group.reset();
    run_senders(8);
    senders_[1].false_time_to_group = time_to_group;
    run_senders(4.2);
    EXPECT_GT(senders_[0].running_share, 0.98);
    EXPECT_LT(senders_[1].running_share, 0.75);
    for (std::size_t index = 2; index < 7; ++index) EXPECT_GT(senders_[index].running_share, 0.25) << index;
  }
}

TEST_P(StreamSchedulerTest, FalseKeyframeTimeDoesNotBlockAHigherPriority) {
  for (const Duration time_to_group : {0ms, 100ms, 400ms, 60'000ms}) {
    scheduler_ = {};
    senders_.clear();
    add_senders(1);
    run_senders(1.2);
    senders_[0].false_time_to_group = time_to_group;
    add_senders(1, 1);
    run_senders(1.2);
    EXPECT_GT(senders_[1].running_share, 0.95) << time_to_group.count();
  }
}

TEST_P(StreamSchedulerTest, SenderThatIgnoresGrantsDoesNotBlockTheOthers) {
  add_senders(5);
  senders_[0].ignores_grants = true;
  senders_[0].demand.rate *= 1000;
  run_senders(2.2);
  EXPECT_GT(sum_shares(1, 5), 1.9);
}

TEST_P(StreamSchedulerTest, PreemptionLeavesLittleIdleTime) {
  add_senders(12);
  run_senders(6.2);
  EXPECT_GT(sum_shares(0, 12), 0.93 * 6);
}

TEST_P(StreamSchedulerTest, SilentStreamsReleaseTheirShare) {
  add_senders(2);
  add_senders(2, 1);
  run_senders(2.2);
  senders_.resize(2);
  run_senders(2.2);
  EXPECT_GT(sum_shares(0, 2), 1.98);
  EXPECT_TRUE(scheduler_.list_grants(PeerId{2}).empty());
}

TEST_P(StreamSchedulerTest, ExtremeDemandsGiveBoundedGrants) {
  const auto draw_value = [&]<typename Value>(std::initializer_list<Value> values) {
    return values.begin()[random_.draw_integer() % values.size()];
  };
  const auto draw_rate = [&] { return draw_value({0.0, 0.003, rate_, 0x1p40}); };
  const auto draw_duration = [&] { return kCoarseTick * draw_value({0, 1, 100, 65535}); };
  for (int step = 0; step < 3000; ++step, now_ += draw_value({0ms, 1ms, 20ms})) {
    const PeerId peer = draw_value({PeerId{0}, PeerId{1}});
    scheduler_.handle_demand(peer,
                             {make_flow_id(TrafficClass::kVideo, random_.draw_integer() % 100), 0, draw_rate(),
                              draw_rate(), draw_rate(), draw_duration(), draw_duration(), draw_value({-3, 0, 4}),
                              draw_value({0x1p-8, 1.0, 0x1p8}), draw_value({false, true}), draw_value({false, true})},
                             now_);
    const double budget = draw_value({-rate_, 0.0, rate_, 0x1p40});
    scheduler_.update_grants(budget, now_);
    ASSERT_TRUE(std::isfinite(scheduler_.get_totals().load));
    ASSERT_LE(scheduler_.list_grants(peer).size(), 64);
    for (const GrantRecord& grant : scheduler_.list_grants(peer)) {
      ASSERT_TRUE(grant.fair_rate >= 0 && grant.fair_rate <= std::max(0.0, 1.001 * budget)) << grant.fair_rate;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Streams, StreamSchedulerTest,
                         testing::Combine(testing::Values(300, 8000), testing::Values(500, 1000, 2000),
                                          testing::Values(1, 2)));

}  // namespace
}  // namespace kestrel
