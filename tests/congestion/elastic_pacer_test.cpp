#include "congestion/elastic_pacer.hpp"

#include <gtest/gtest.h>

namespace kestrel {
namespace {

class ElasticPacerTest : public testing::Test {
 protected:
  void raise_rate_for(Duration duration) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += 20ms) {
      pacer_.mark_backlogged(now_);
      pacer_.add_frame(1200, Tier::kElastic, 0us, now_);
      pacer_.raise_rate(conditions_, 20ms, now_);
    }
  }

  static constexpr double kBandwidth = 5e6;

  ElasticPacer::Conditions conditions_{
      .bandwidth = kBandwidth, .peak_bandwidth = kBandwidth, .round_trip = 40ms, .queue_limit = 25ms};
  ElasticPacer pacer_;
  TimePoint now_{1h};
};

TEST_F(ElasticPacerTest, OnlyFadesThatOutlastAnOverloadEndItsCeiling) {
  raise_rate_for(100ms);
  pacer_.handle_overload(kBandwidth / 4, true, now_);
  raise_rate_for(500ms);
  pacer_.handle_fade(now_);
  raise_rate_for(5s);
  EXPECT_LT(pacer_.get_rate(), kBandwidth / 4);
  pacer_.handle_fade(now_);
  raise_rate_for(2s);
  EXPECT_GT(pacer_.get_rate(), kBandwidth);
}

// Each burst of radio loss passes a share of whatever is sent, and the policer detector errs once the rate has fallen.
TEST_F(ElasticPacerTest, OneFalsePolicerAmongBurstsOfLossLeavesNoCeiling) {
  for (int false_index = 2; false_index < 6; ++false_index) {
    pacer_ = {};
    raise_rate_for(3s);
    for (int index = 0; index < 8; ++index) {
      pacer_.handle_overload(0.4 * std::min(kBandwidth, pacer_.get_rate()), index == false_index, now_);
      raise_rate_for(100ms);
    }
    raise_rate_for(10s);
    EXPECT_GT(pacer_.get_rate(), kBandwidth / 3) << false_index;
  }
}

TEST_F(ElasticPacerTest, OtherSendersQueueRemovesAnUnusedRate) {
  raise_rate_for(2s);
  ASSERT_GT(pacer_.get_rate(), kBandwidth);
  conditions_.send_rate = kBandwidth / 20;
  pacer_.reduce_rate(conditions_, 5ms, 1ms, now_);
  EXPECT_LT(pacer_.get_rate(), 2 * conditions_.send_rate);
}

}  // namespace
}  // namespace kestrel
