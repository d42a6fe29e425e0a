// Which messages expire, and what the sender reports about them.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "transfer_fixture.hpp"

namespace kestrel {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class BulkLifetimeTest : public BulkTransferTest {
 protected:
  static constexpr Duration kLifetime = 30s;

  BulkLifetimeTest() {
    network_.update_settings(0, {.lifetime = kLifetime});
    network_.get_channel(0, 1).reports_rate = true;
    network_.run_for(2s, 100ms);
  }

  void measure_rate(double rate) {
    network_.get_channel(0, 1).rate = rate;
    post_message(static_cast<std::size_t>(4 * rate));
    network_.run_for(3s, 50ms);
  }

  std::uint64_t count_stored_messages(const std::string& stream) {
    return network_.get_core(0)
        .list_messages({.stream = stream, .state = MessageState::kStored}, {}, network_.get_time(0))
        ->messages.size();
  }

  // Posts for one lifetime of an outage at `load` times the rate of the link. Returns the fraction of the link's
  // capacity during the next lifetime that arrives.
  double deliver_outage_backlog(double load, std::size_t size, int stream_count) {
    constexpr double kRate = 100'000;
    network_.get_channel(0, 1).rate = kRate;
    network_.get_channel(0, 1).delay = 300ms;
    network_.set_connected(0, 1, false);
    const std::uint64_t previous_bytes = get_status(1).counters.received.bytes;
    std::size_t credit = 0;
    for (int tick = 0, index = 0; tick < kLifetime / 100ms; ++tick, network_.advance_time(100ms)) {
      for (credit += static_cast<std::size_t>(load * kRate / 10); credit >= size; credit -= size) {
        post_message(size, std::to_string(index++ % stream_count));
      }
    }
    network_.set_connected(0, 1, true);
    network_.run_for(kLifetime + 2s, 50ms);
    return static_cast<double>(get_status(1).counters.received.bytes - previous_bytes) /
           (kRate * to_seconds(kLifetime));
  }
};

TEST_F(BulkLifetimeTest, AdmittedMessagesArriveHoweverManyStreamsShareTheLink) {
  for (const int stream_count : {1, 4, 20}) {
    measure_rate(100'000);
    for (int tick = 0; tick < 450; ++tick, network_.advance_time(100ms)) {
      for (int index = 0; index < stream_count; ++index) {
        const std::string stream = std::to_string(index);
        if (count_stored_messages(stream) < 2) std::ignore = try_post(10'000, stream);
      }
      while (try_post(20'000)) {
      }
    }
    network_.run_for(kLifetime, 100ms);
    EXPECT_EQ(get_status(0).counters.outbox_expired_count, 0) << stream_count << " other streams";
  }
}

TEST_F(BulkLifetimeTest, AdmittedMessagesArriveWhateverTheirSize) {
  for (const std::size_t size : {0, 4, 40, 400}) {
    measure_rate(2000);
    for (int count = 0; count < 20'000 && try_post(size, "log", fmt::format("{}-{}", size, count)); ++count) {
    }
    network_.run_for(kLifetime + 5s, 100ms);
    EXPECT_EQ(get_status(0).counters.outbox_expired_count, 0) << size << " bytes";
  }
}

TEST_F(BulkLifetimeTest, AdmittedMessagesArriveOnALinkWhoseRateSwings) {
  measure_rate(30'000);
  for (int second = 0; second < 100; ++second, network_.run_for(1s, 100ms)) {
    network_.get_channel(0, 1).rate = second % 4 == 3 ? 100'000 : 10'000;
    // The backlog is short until the rate has been measured.
    while ((second > 15 || count_stored_messages("log") < 40) && second < 65 && try_post(5000)) {
    }
  }
  EXPECT_EQ(get_status(0).counters.outbox_expired_count, 0);
}

TEST_F(BulkLifetimeTest, BurstThatWaitsForTheRateIsRefusedBeforeItExpires) {
  network_.get_channel(0, 1).rate = 200'000;
  BulkCore& core = network_.get_core(0);
  for (int count = 0; count < 200 && try_post(100'000); ++count) {
    while (core.is_measuring_rate("node-1", network_.get_time(0)).value()) network_.advance_time(10ms);
  }
  network_.run_for(kLifetime + 2s, 100ms);
  EXPECT_EQ(get_status(0).counters.backlog_refusal_count, 1);
  EXPECT_EQ(get_status(0).counters.outbox_expired_count, 0);
}

// A client whose posts take time cannot refill the channel at once, so the backlog must outlast a measurement.
TEST_F(BulkLifetimeTest, WaitingPostsLetAFastChannelBeMeasured) {
  constexpr double kRate = 8e6;
  constexpr std::size_t kMessageBytes = 262'144;
  network_.run_for(1s);
  TestChannel& channel = network_.get_channel(0, 1);
  channel.rate = kRate;
  channel.delay = 100ms;
  const std::uint64_t initial_bytes = channel.sent_bytes;
  for (int tick = 0; tick < 250; ++tick) {
    const bool is_deferred = network_.get_core(0).must_defer_post("node-1", network_.get_time(0)).value();
    network_.run_for(20ms);
    ASSERT_TRUE(is_deferred || try_post(kMessageBytes));
  }
  EXPECT_GT(static_cast<double>(channel.sent_bytes - initial_bytes), 0.95 * 5 * kRate);
}

TEST_F(BulkLifetimeTest, LowFirstRateDoesNotLimitAFastChannel) {
  constexpr std::size_t kMessageBytes = 100'000;
  measure_rate(10'000);
  network_.get_channel(0, 1).rate = 10e6;
  ASSERT_TRUE(try_post(kMessageBytes / 2));
  network_.run_for(200ms);
  for (int tick = 0; tick < 20; ++tick) {
    std::ignore = try_post(kMessageBytes);
    network_.run_for(100ms);
  }
  for (int index = 0; index < 20; ++index) ASSERT_TRUE(try_post(kMessageBytes)) << index;
}

TEST_F(BulkLifetimeTest, PostsStopWaitingForARateThatIsNeverMeasured) {
  network_.run_for(1s);
  network_.get_channel(0, 1).rate = 0;
  ASSERT_TRUE(try_post(1'000'000));
  network_.run_for(100ms);
  EXPECT_TRUE(try_post(3'000'000)->is_measuring_rate);
  network_.run_for(3s);
  EXPECT_FALSE(try_post(3'000'000)->is_measuring_rate);
}

TEST_F(BulkLifetimeTest, LaterBurstWaitsForTheRateAgain) {
  network_.get_channel(0, 1).reports_rate = false;
  ASSERT_TRUE(try_post(3'000'000));
  network_.run_for(10s);
  ASSERT_EQ(count_stored_messages("log"), 0);
  network_.get_channel(0, 1).rate = 0;
  ASSERT_TRUE(try_post(100'000));
  network_.run_for(100ms);
  EXPECT_TRUE(try_post(3'000'000)->is_measuring_rate);
}

TEST_F(BulkLifetimeTest, PostsDoNotWaitForABacklogThatIsAllInFlight) {
  network_.run_for(1s);
  network_.get_channel(0, 1).rate = 1e8;
  network_.get_channel(0, 1).delay = 2s;
  for (int count = 0; count < 30; ++count) {
    ASSERT_TRUE(try_post(100'000));
    network_.run_for(50ms);
    EXPECT_FALSE(network_.get_core(0).is_measuring_rate("node-1", network_.get_time(0)).value()) << count;
  }
}

TEST_F(BulkLifetimeTest, OverloadedLinkCarriesMessagesThatStillArriveAfterAnOutage) {
  for (const double load : {1.2, 3.0}) {
    for (const std::size_t size : {5000, 120'000, 300'000}) {
      for (const int stream_count : {1, 5, 100}) {
        EXPECT_GT(deliver_outage_backlog(load, size, stream_count), 0.6)
            << "load " << load << ", " << size << " bytes, " << stream_count << " streams";
      }
    }
  }
}

TEST_F(BulkLifetimeTest, LinkThatGainsOnTheBacklogLosesOnlyItsOldestMessages) {
  EXPECT_GT(deliver_outage_backlog(0.5, 5000, 1), 0.5 * 0.95);
}

TEST_F(BulkLifetimeTest, DipOfTheRateSkipsNoMessageThatHasAQuarterOfItsLifetimeLeft) {
  for (const std::size_t size : {10, 3000, 8000, 15'000}) {
    network_.run_for(1min, 1s);
    network_.get_channel(0, 1).rate = 1000;
    const std::vector ids = {post_message(1'000'000), post_message(1'000'000), post_message(size)};
    network_.run_for(22s, 100ms);
    network_.get_channel(0, 1).rate = 1e7;
    network_.run_for(2s);
    EXPECT_EQ(consume_inbox(), ids) << size << " bytes";
  }
}

TEST_F(BulkLifetimeTest, MessageThatMakesWayReadsAsStoredUntilItsLifetimeEnds) {
  network_.get_channel(0, 1).rate = 1000;
  const std::vector ids = {post_message(1'000'000), post_message(1000)};
  network_.run_for(kLifetime - 1s, 100ms);
  EXPECT_THAT(consume_inbox(), ElementsAre(ids[1]));
  EXPECT_EQ(get_info(ids[0]).state, MessageState::kStored);
  network_.run_for(1s, 100ms);
  EXPECT_EQ(get_info(ids[0]).state, MessageState::kExpired);
  EXPECT_EQ(retry_messages(), 1);
}

TEST_F(BulkLifetimeTest, RetriedMessageExpiresDuringTheSameOutage) {
  network_.set_connected(0, 1, false);
  const MessageId id = post_message(10);
  network_.run_for(kLifetime + 1s, 1s);
  EXPECT_EQ(retry_messages(), 1);
  network_.run_for(10s, 1s);
  EXPECT_EQ(get_info(id).remaining_lifetime, kLifetime - 10s);
  network_.run_for(kLifetime, 1s);
  EXPECT_EQ(get_info(id).state, MessageState::kExpired);
  network_.set_connected(0, 1, true);
  network_.run_for(2s);
  EXPECT_THAT(consume_inbox(), IsEmpty());
  EXPECT_FALSE(get_info(id).may_have_arrived);
}

TEST_F(BulkLifetimeTest, ExpiredRetryBecomesDeliveredIfItsFirstCopyArrived) {
  for (const bool restarts : {false, true}) {
    network_.get_channel(1, 0).is_up = false;
    const MessageId id = post_message(10);
    network_.run_for(kLifetime + 1s, 1s);
    network_.set_connected(0, 1, false);
    if (restarts) network_.restart_node(0);
    EXPECT_EQ(retry_messages(), 1);
    network_.run_for(kLifetime + 2s, 1s);
    EXPECT_TRUE(get_info(id).may_have_arrived);
    network_.set_connected(0, 1, true);
    network_.run_for(2s);
    EXPECT_EQ(get_info(id).state, MessageState::kDelivered);
    EXPECT_THAT(consume_inbox(), ElementsAre(id));
    network_.run_for(1s);
    EXPECT_TRUE(get_info(id).is_acknowledged);
    EXPECT_EQ(get_status(1).counters.inbox_expired_count, 0);
  }
}

TEST_F(BulkLifetimeTest, WipedReceiverCannotRuleOutAnArrival) {
  for (const bool retries : {false, true}) {
    network_.get_channel(1, 0).is_up = false;
    const MessageId id = post_message(10);
    network_.run_for(1s);
    EXPECT_THAT(consume_inbox(), ElementsAre(id));
    network_.kill_node(1);
    network_.run_for(kLifetime, 1s);
    if (retries) retry_messages();
    network_.run_for(kLifetime + 1s, 1s);
    network_.restart_node(1, {});
    network_.set_connected(0, 1, true);
    network_.run_for(3s);
    EXPECT_EQ(get_info(id).state, MessageState::kExpired);
    EXPECT_TRUE(get_info(id).may_have_arrived);
    ASSERT_TRUE(network_.get_core(0).purge_messages({}, {}, network_.get_time(0)));
  }
}

TEST_F(BulkLifetimeTest, ShorterLifetimeCountsExpiriesBehindAnOlderMessage) {
  network_.set_connected(0, 1, false);
  const MessageId id = post_message(10);
  network_.update_settings(0, {.lifetime = 2s});
  for (int count = 0; count < 10; ++count) post_message(20);
  network_.run_for(4s, 100ms);
  EXPECT_EQ(get_status(0).usage, (BulkUsage{.stored = {1, 10}, .expired = {10, 200}}));
  network_.set_connected(0, 1, true);
  network_.run_for(1s);
  EXPECT_THAT(consume_inbox(), ElementsAre(id));
}

TEST_F(BulkLifetimeTest, ReportedExpirySurvivesAPowerLoss) {
  network_.kill_node(1);
  post_message(10);
  network_.run_for(200ms);
  const MessageId id = post_message(20);
  network_.run_for(kLifetime, 100ms);
  ASSERT_EQ(get_info(id).state, MessageState::kExpired);
  network_.get_node(0).wall_offset -= 1h;
  reboot_node(0);
  EXPECT_EQ(get_info(id).state, MessageState::kExpired);
}

}  // namespace
}  // namespace kestrel
