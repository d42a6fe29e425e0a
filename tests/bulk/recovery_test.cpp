// Nodes that return with an old or empty disk or a wrong clock, and the retries and repeated keys that follow.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "transfer_fixture.hpp"

namespace kestrel {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

class BulkRecoveryTest : public BulkTransferTest {
 protected:
  // Returns a copy of the receiver's disk that holds a message which the sender knows to be acknowledged.
  MemoryVolume::Snapshot take_outdated_snapshot() {
    post_message(10);
    network_.run_for(2s);
    MemoryVolume::Snapshot snapshot = get_volume(1).take_snapshot();
    EXPECT_THAT(consume_inbox(), SizeIs(1));
    network_.run_for(1s);
    return snapshot;
  }

  // Ends the outage once the lifetime has passed.
  void expire_messages() {
    network_.run_for(602s, 1s);
    network_.set_connected(0, 1, true);
    network_.run_for(2s, 100ms);
  }

  bool is_inbox_closed() { return std::ranges::any_of(get_status(1).peers, &BulkPeerStatus::is_inbox_closed); }
};

TEST_F(BulkRecoveryTest, RefusesARepeatedKeyWithAnotherBody) {
  const MessageId id = try_post(10, "log", "key")->id;
  EXPECT_EQ(get_error_code(try_post(11, "log", "key")), BulkErrorCode::kKeyConflict);
  EXPECT_EQ(
      get_error_code(network_.get_core(0).post_message({"node-1", "log"}, Bytes(10), "key", network_.get_time(0))),
      BulkErrorCode::kKeyConflict);
  EXPECT_EQ(try_post(10, "log", "key")->id, id);
}

TEST_F(BulkRecoveryTest, KeysOutlastAnyJumpOfTheWallClock) {
  const MessageId id = try_post(10, "log", "key")->id;
  for (const Duration jump : {25h, -1000h, 100'000h}) {
    network_.get_node(0).wall_offset += jump;
    reboot_node(0);
    network_.run_for(2min, 1s);
    EXPECT_EQ(try_post(10, "log", "key")->id, id);
  }
}

TEST_F(BulkRecoveryTest, ReceiverDiscardsAKeyThatAWipedSenderGetsAgain) {
  for (const bool is_read_first : {true, false}) {
    const std::string key = fmt::format("key-{}", is_read_first);
    const MessageId id = try_post(10, "log", key)->id;
    network_.run_for(2s);
    std::vector<MessageId> ids = is_read_first ? consume_inbox() : std::vector<MessageId>{};
    network_.restart_node(0, {});
    const MessageId second_id = try_post(10, "log", key)->id;
    const MessageId next_id = post_message(20);
    network_.run_for(2s);
    std::ranges::copy(consume_inbox(), std::back_inserter(ids));
    EXPECT_THAT(ids, ElementsAre(id, next_id));
    network_.run_for(1s);
    EXPECT_TRUE(get_info(second_id).is_acknowledged);
  }
}

TEST_F(BulkRecoveryTest, KeyTakesAnotherBodyAfterADayAlthoughTheReceiverRemembersIt) {
  ASSERT_TRUE(try_post(10, "log", "key"));
  network_.run_for(1s);
  consume_inbox();
  network_.cut_power(1);
  network_.run_for(25h, 1min);
  network_.start_node(1);
  const MessageId id = try_post(11, "log", "key")->id;
  network_.run_for(2s);
  EXPECT_THAT(consume_inbox(), ElementsAre(id));
}

TEST_F(BulkRecoveryTest, RetryBeforeOrAfterARollbackOfTheSenderMakesNoCopy) {
  for (const bool is_retry_in_snapshot : {true, false}) {
    network_.set_connected(0, 1, false);
    const std::vector ids = {post_message(10), post_message(20)};
    network_.run_for(602s, 1s);
    MemoryVolume::Snapshot snapshot = get_volume(0).take_snapshot();
    EXPECT_EQ(retry_messages(), 2);
    if (is_retry_in_snapshot) snapshot = get_volume(0).take_snapshot();
    network_.set_connected(0, 1, true);
    network_.run_for(2s, 100ms);
    EXPECT_EQ(consume_inbox(), ids);
    network_.restart_node(0, snapshot);
    network_.run_for(2s);
    EXPECT_EQ(retry_messages(), is_retry_in_snapshot ? 0 : 2);
    network_.run_for(2s);
    EXPECT_THAT(consume_inbox(), IsEmpty());
    EXPECT_EQ(get_status(0).used_bytes, 0);
  }
}

TEST_F(BulkRecoveryTest, RetryKeepsThePostingOrderAcrossRunsEarlierRetriesAndPages) {
  network_.set_connected(0, 1, false);
  std::vector<MessageId> ids;
  for (int run = 0; run < 6; ++run) {
    network_.restart_node(0);
    ASSERT_TRUE(network_.get_core(0).run_batch(
        [&] { std::generate_n(std::back_inserter(ids), 400, [&] { return post_message(1); }); }, network_.get_time(0)));
  }
  expire_messages();
  network_.set_connected(0, 1, false);
  for (const std::size_t index : {1500, 3, 700}) {
    EXPECT_EQ(network_.get_core(0).retry_messages({.id = ids[index]}, {}, network_.get_time(0))->message_count, 1);
  }
  ids.push_back(post_message(2));
  network_.run_for(600s, 1s);
  for (std::optional<ScanCursor> cursor = ScanCursor{}; cursor;) {
    cursor = network_.get_core(0).retry_messages({}, *cursor, network_.get_time(0))->next;
  }
  network_.set_connected(0, 1, true);
  network_.run_for(3s);
  EXPECT_TRUE(consume_inbox() == ids);
}

TEST_F(BulkRecoveryTest, RetryWorksAtTheStreamLimitAfterARestart) {
  network_.set_connected(0, 1, false);
  std::size_t stream_count = 0;
  while (try_post(1, std::to_string(stream_count))) ++stream_count;
  network_.restart_node(0);
  network_.run_for(602s, 1s);
  EXPECT_EQ(retry_messages(), stream_count);
  network_.set_connected(0, 1, true);
  network_.run_for(3s);
  for (std::size_t index = 0; index < stream_count; ++index) {
    ASSERT_THAT(consume_inbox(std::to_string(index)), SizeIs(1)) << "stream " << index;
  }
}

TEST_F(BulkRecoveryTest, MessageWhoseFateIsForgottenIsNotReportedAsDelivered) {
  network_.set_connected(0, 1, false);
  const MessageId id = post_message(10);
  const MemoryVolume::Snapshot snapshot = get_volume(0).take_snapshot();
  for (int outage = 0; outage < 80; ++outage) {
    network_.set_connected(0, 1, false);
    post_message(20);
    expire_messages();
    post_message(30);
    network_.run_for(1s, 100ms);
    ASSERT_THAT(consume_inbox(), SizeIs(1));
  }
  network_.restart_node(0, snapshot);
  network_.run_for(2s);
  EXPECT_EQ(get_info(id).state, MessageState::kExpired);
  EXPECT_TRUE(get_info(id).may_have_arrived);
  EXPECT_EQ(retry_messages(), 1);
  network_.run_for(1s);
  EXPECT_TRUE(read_inbox().value().is_possible_repeat);
  EXPECT_THAT(consume_inbox(), ElementsAre(id));
}

TEST_F(BulkRecoveryTest, OldRecordOfADeliveryIsNoEvidenceOnceTheReceiverHasForgotten) {
  const MessageId id = post_message(10);
  network_.run_for(602s, 1s);
  const MemoryVolume::Snapshot snapshot = get_volume(0).take_snapshot();
  // The first wipe expires the message. The second leaves the receiver only the sender's watermark.
  for (int count = 0; count < 2; ++count) {
    network_.restart_node(1, {});
    post_message(20);
    network_.run_for(2s);
  }
  network_.restart_node(0, snapshot);
  network_.run_for(2s);
  EXPECT_EQ(get_info(id).state, MessageState::kExpired);
  EXPECT_EQ(retry_messages(), 1);
  network_.run_for(1s);
  EXPECT_THAT(consume_inbox(), testing::Contains(id));
}

TEST_F(BulkRecoveryTest, WipedReceiverGetsOnlyMessagesWithinTheirLifetime) {
  const MessageId old_id = post_message(10);
  network_.run_for(500s, 1s);
  const MessageId recent_id = post_message(20);
  network_.run_for(200s, 1s);
  network_.restart_node(1, {});
  network_.run_for(2s);
  EXPECT_EQ(read_inbox().value().expired_count, 1);
  EXPECT_TRUE(read_inbox().value().is_possible_repeat);
  EXPECT_THAT(consume_inbox(), ElementsAre(recent_id));
  EXPECT_EQ(get_info(old_id).state, MessageState::kExpired);
  EXPECT_TRUE(get_info(old_id).may_have_arrived);
  EXPECT_EQ(retry_messages(), 1);
  network_.run_for(1s);
  EXPECT_THAT(consume_inbox(), ElementsAre(old_id));
  post_message(30);
  network_.run_for(1s);
  EXPECT_FALSE(read_inbox().value().is_possible_repeat);
}

TEST_F(BulkRecoveryTest, AcknowledgementToAWipedReceiverCoversTheMessageThatArrivesAgain) {
  const MessageId id = post_message(10);
  network_.run_for(1s);
  network_.restart_node(1, {});
  ASSERT_TRUE(network_.get_core(1).acknowledge_message({"node-0", "log"}, id, network_.get_time(1)));
  network_.run_for(3s);
  EXPECT_THAT(consume_inbox(), IsEmpty());
  network_.run_for(1s);
  EXPECT_TRUE(get_info(id).is_acknowledged);
}

// The receiver's disk is wiped after a delivery.
class WipedReceiverPair : public BulkTransferTest {
 public:
  // `report_time` is how long the link works after the read. Returns whether the sender has recorded the read.
  bool run_history(bool is_read, Duration report_time) {
    const MessageId id = post_message(10);
    network_.run_for(1s);
    network_.get_channel(1, 0).delay = kReportDelay;
    if (is_read) consume_inbox();
    network_.run_for(report_time);
    network_.restart_node(1, {});
    return get_info(id).is_acknowledged;
  }

  std::optional<InboxMessage> read_after_catch_up() {
    network_.run_for(5s);
    return read_inbox();
  }

  static constexpr Duration kReportDelay = 300ms;

 private:
  void TestBody() override {}
};

TEST(BulkLostAcknowledgementTest, RepeatsOnlyWithinOneTripAndTheCommitDelay) {
  for (const Duration report_time : {0ms, 100ms, 290ms, 550ms, 1000ms}) {
    for (const bool is_read : {false, true}) {
      SCOPED_TRACE(fmt::format("report_time={} s, is_read={}", to_seconds(report_time), is_read));
      WipedReceiverPair pair;
      const bool is_recorded = pair.run_history(is_read, report_time);
      EXPECT_EQ(is_recorded, is_read && report_time > WipedReceiverPair::kReportDelay);
      const std::optional<InboxMessage> message = pair.read_after_catch_up();
      EXPECT_EQ(message.has_value(), !is_recorded);
      EXPECT_TRUE(!message || message->is_possible_repeat);
    }
  }
}

TEST_F(BulkRecoveryTest, RestartedReceiverServesItsInboxAtOnce) {
  const MessageId id = post_message(10);
  network_.run_for(1s);
  network_.kill_node(0);
  network_.restart_node(1);
  EXPECT_FALSE(read_inbox().value().is_possible_repeat);
  EXPECT_THAT(consume_inbox(), ElementsAre(id));
}

TEST_F(BulkRecoveryTest, RolledBackReceiverWaitsForThePeerHoweverLongThatTakes) {
  for (const bool is_reboot : {false, true}) {
    const MemoryVolume::Snapshot snapshot = take_outdated_snapshot();
    network_.kill_node(0);
    if (is_reboot) network_.cut_power(1);
    network_.restart_node(1, snapshot);
    for (int restart = 0; restart < 3; ++restart, network_.restart_node(1)) {
      network_.run_for(24h, 10min);
      EXPECT_FALSE(read_inbox());
      EXPECT_TRUE(is_inbox_closed());
    }
    const auto early = network_.get_core(1).read_inbox({"node-0", "log"}, network_.get_time(1), kMaxMessageBytes,
                                                       InboxAccess::kAllowRepeats);
    EXPECT_TRUE(early.value().value().is_possible_repeat);
    network_.start_node(0);
    network_.run_for(2s);
    EXPECT_FALSE(is_inbox_closed());
    EXPECT_EQ(get_status(1).used_bytes, 0);
  }
}

TEST_F(BulkRecoveryTest, SenderWhoseDiskFailsStillLetsTheReceiverCatchUp) {
  for (const bool fails_reads : {false, true}) {
    post_message(10);
    const MessageId unread_id = post_message(20, "unread");
    network_.run_for(2s);
    const MemoryVolume::Snapshot snapshot = get_volume(1).take_snapshot();
    EXPECT_THAT(consume_inbox(), SizeIs(1));
    network_.run_for(1s);
    get_volume(0).set_fault_injector([&](DiskOperation operation) {
      return fails_reads || operation == DiskOperation::kWrite ? DiskOutcome::kFail : DiskOutcome::kSucceed;
    });
    EXPECT_FALSE(try_post(30, "other"));
    for (TestChannel* channel : {&network_.get_channel(0, 1), &network_.get_channel(1, 0)}) channel->delay = 700ms;
    network_.restart_node(1, snapshot);
    network_.run_for(15s);
    EXPECT_THAT(consume_inbox(), IsEmpty());
    EXPECT_THAT(consume_inbox("unread"), ElementsAre(unread_id));
    get_volume(0).set_fault_injector({});
    for (TestChannel* channel : {&network_.get_channel(0, 1), &network_.get_channel(1, 0)}) channel->delay = 10ms;
    network_.run_for(10s);
  }
}

TEST_F(BulkRecoveryTest, OldDiskOfEitherSideRepeatsNothingAfterManyLaterEpochs) {
  for (const std::size_t node : {0, 1}) {
    const MessageId id = post_message(10);
    if (node == 1) network_.run_for(2s);
    const MemoryVolume::Snapshot snapshot = get_volume(node).take_snapshot();
    network_.run_for(2s);
    ASSERT_THAT(consume_inbox(), ElementsAre(id));
    for (int index = 0; index < 300; ++index) {
      const std::string stream = fmt::format("stream-{}-{}", node, index);
      post_message(1, stream);
      network_.run_for(600ms, 100ms);
      ASSERT_THAT(consume_inbox(stream), SizeIs(1));
    }
    EXPECT_TRUE(get_info(id).is_acknowledged);
    network_.restart_node(node, snapshot);
    network_.run_for(3s);
    EXPECT_THAT(consume_inbox(), IsEmpty()) << "node " << node;
  }
}

}  // namespace
}  // namespace kestrel
