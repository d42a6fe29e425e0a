// Admission and urgency where other senders share the link, or a path dies.
#include <gtest/gtest.h>

#include "transfer_fixture.hpp"

namespace kestrel {
namespace {

class BulkContentionTest : public BulkTransferTest {
 protected:
  static constexpr double kRate = 20'000;
  static inline const Duration kLifetime = BulkSettings{}.lifetime;

  BulkContentionTest() { network_.run_for(2s, 100ms); }

  ChannelHandler& get_handler() { return network_.get_core(0).get_channel_handler(); }

  void run_at_rate(double rate, bool is_contended, Duration duration) {
    network_.get_channel(0, 1).rate = rate;
    for (Duration time{}; time < duration; time += 1s) {
      network_.run_for(1s, 250ms);
      get_handler().handle_channel_state(PeerId{1}, {true, rate, is_contended}, network_.get_time(0));
    }
  }

  // Posts until a refusal, and returns how many seconds the backlog needs at kRate.
  double fill_backlog(int stream_count = 1) {
    for (int index = 0; try_post(10'000, std::to_string(index % stream_count)); ++index) {
    }
    return static_cast<double>(get_status(0).usage.stored.bytes) / kRate;
  }
};

TEST_F(BulkContentionTest, AdmittedMessagesArriveWhenTheShareFallsToATenth) {
  for (const int stream_count : {1, 30}) {
    run_at_rate(kRate, true, 10s);
    fill_backlog(stream_count);
    EXPECT_TRUE(try_post(10'000, "orders"));
    run_at_rate(kRate / 10, true, kLifetime + 1s);
    EXPECT_EQ(get_status(0).counters.outbox_expired_count, 0) << stream_count << " streams";
  }
}

TEST_F(BulkContentionTest, LargeMessageIsAdmittedIfItFitsTheLifetime) {
  run_at_rate(kRate, true, 10s);
  EXPECT_TRUE(try_post(kMaxMessageBytes));
}

TEST_F(BulkContentionTest, ContendedStartDoesNotLimitALoneSender) {
  network_.get_channel(0, 1).rate = kRate;
  run_at_rate(kRate / 4, true, 3s);
  run_at_rate(kRate, false, 3s);
  EXPECT_GT(fill_backlog(), 0.45 * to_seconds(kLifetime));
}

TEST_F(BulkContentionTest, LastingContentionIsRememberedForTenMinutes) {
  run_at_rate(kRate, true, 10s);
  run_at_rate(kRate, false, 5min);
  EXPECT_LT(fill_backlog(), 0.1 * to_seconds(kLifetime));
  run_at_rate(kRate, false, 6min);
  EXPECT_GT(fill_backlog(), 0.45 * to_seconds(kLifetime));
}

TEST_F(BulkContentionTest, RateOfADeadPathAdmitsNothing) {
  for (const double factor : {3, 50}) {
    run_at_rate(factor * kRate, false, 20s);
    get_handler().handle_channel_state(PeerId{1}, {.is_reachable = true, .remaining_capacity = 1.2 * kRate},
                                       network_.get_time(0));
    run_at_rate(kRate, false, 1s);
    EXPECT_LT(fill_backlog(), 0.55 * to_seconds(kLifetime)) << factor;
  }
}

TEST_F(BulkContentionTest, SlowGreetingIsNoMeasurement) {
  for (const double rate : {1, 16, 100}) {
    get_handler().handle_channel_state(PeerId{1}, {true, rate}, network_.get_time(0));
  }
  EXPECT_TRUE(try_post(100'000));
}

TEST_F(BulkContentionTest, BacklogIsUrgentOnlyWhileItsOldestMessageIsAtRisk) {
  for (Duration time{}; time < kLifetime + 1min; time += 10s) {
    run_at_rate(kRate, true, 10s);
    fill_backlog();
    consume_inbox("0");
    ASSERT_EQ(get_handler().get_urgent_rate(PeerId{1}), 0) << time / 1s << " s";
  }
  run_at_rate(kRate / 20, true, 1min);
  EXPECT_GT(get_handler().get_urgent_rate(PeerId{1}), kRate / 20);
}

}  // namespace
}  // namespace kestrel
