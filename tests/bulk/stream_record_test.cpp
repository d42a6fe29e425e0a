// What both sides remember about a stream: through renames, purges, restores and thousands of other streams.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "transfer_fixture.hpp"

namespace kestrel {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class BulkStreamRecordTest : public BulkTransferTest {
 protected:
  void rename_node(std::size_t node, const std::string& name) { network_.get_node(node).name = name; }
  void reload_node(std::size_t node) { network_.update_settings(node, network_.get_node(node).settings); }

  BulkResult<PostReceipt> post_to_peer(const std::string& peer, std::size_t size, std::string_view key = {}) {
    return network_.get_core(0).post_message({peer, "log"}, make_payload(size, size), key, network_.get_time(0));
  }

  std::vector<std::size_t> consume_sizes(std::size_t node, const std::string& peer) {
    std::vector<std::size_t> sizes;
    BulkCore& core = network_.get_core(node);
    while (const auto message = core.read_inbox({peer, "log"}, network_.get_time(node)).value_or(std::nullopt)) {
      sizes.push_back(message->payload.size());
      EXPECT_TRUE(core.acknowledge_message({peer, "log"}, message->id, network_.get_time(node)));
    }
    return sizes;
  }

  void post_to_streams(int first_index, int count) {
    ASSERT_TRUE(network_.get_core(0).run_batch(
        [&] {
          for (int index = first_index; index < first_index + count; ++index) post_message(1, std::to_string(index));
        },
        network_.get_time(0)));
  }

  void end_outage_after_lifetime() {
    network_.run_for(602s, 2s);
    network_.set_connected(0, 1, true);
    network_.run_for(3s, 100ms);
  }

  void expire_new_messages(int count) {
    network_.set_connected(0, 1, false);
    for (int index = 0; index < count; ++index) post_message(1);
    end_outage_after_lifetime();
  }

  std::uint64_t purge_messages(std::size_t node, const MessageFilter& filter) {
    return network_.get_core(node).purge_messages(filter, {}, network_.get_time(node)).value().message_count;
  }
};

TEST_F(BulkStreamRecordTest, BacklogAndKeysFollowARenameAtTheSender) {
  for (const bool restarts : {false, true}) {
    network_.set_connected(0, 1, false);
    const std::string new_name = fmt::format("post-{}", restarts);
    const MessageId id = post_to_peer(network_.get_node(1).name, 10, new_name)->id;
    rename_node(1, new_name);
    restarts ? network_.restart_node(0) : reload_node(0);
    EXPECT_EQ(post_to_peer(new_name, 10, new_name).value().id, id);
    ASSERT_TRUE(post_to_peer(new_name, 20));
    EXPECT_EQ(get_status(0).peers.at(0).name, new_name);
    network_.set_connected(0, 1, true);
    network_.run_for(3s);
    EXPECT_THAT(consume_sizes(1, "node-0"), ElementsAre(10, 20));
  }
}

TEST_F(BulkStreamRecordTest, RenameAtTheReceiverRepeatsNothing) {
  post_message(10);
  network_.run_for(2s);
  rename_node(0, "engine");
  reload_node(1);
  post_message(20);
  network_.run_for(3s);
  EXPECT_THAT(consume_sizes(1, "node-0"), IsEmpty());
  EXPECT_THAT(consume_sizes(1, "engine"), ElementsAre(10, 20));
}

TEST_F(BulkStreamRecordTest, MessagesFollowSwappedNamesAndStayWithANameWhoseKeyChanges) {
  for (const std::size_t node : {1, 2}) network_.set_connected(0, node, false);
  ASSERT_TRUE(post_to_peer("node-1", 1) && post_to_peer("node-2", 2));
  std::swap(network_.get_node(1).name, network_.get_node(2).name);
  reload_node(0);
  network_.get_node(1).public_key = {9};
  network_.restart_node(0);
  ASSERT_TRUE(post_to_peer("node-2", 10) && post_to_peer("node-1", 20));
  for (const std::size_t node : {1, 2}) network_.set_connected(0, node, true);
  network_.run_for(3s);
  EXPECT_THAT(consume_sizes(1, "node-0"), ElementsAre(1, 10));
  EXPECT_THAT(consume_sizes(2, "node-0"), ElementsAre(2, 20));
}

TEST_F(BulkStreamRecordTest, SpareThatTakesAnotherNodesNameGetsItsMessages) {
  for (const std::size_t node : {1, 2}) network_.set_connected(0, node, false);
  ASSERT_TRUE(post_to_peer("node-2", 2));
  const std::vector<BulkPeer> peers = {{PeerId{1}, "node-2", network_.get_node(1).public_key}};
  network_.get_core(0).update_settings({}, peers, network_.get_time(0));
  ASSERT_TRUE(post_to_peer("node-2", 3));
  network_.set_connected(0, 1, true);
  network_.run_for(3s);
  EXPECT_THAT(consume_sizes(1, "node-0"), ElementsAre(2, 3));
}

TEST_F(BulkStreamRecordTest, NodeWithMessagesKeepsThemWhenItTakesARemovedPeersName) {
  for (const std::size_t node : {1, 2}) network_.set_connected(0, node, false);
  ASSERT_TRUE(post_to_peer("node-1", 1));
  ASSERT_TRUE(post_to_peer("node-2", 2));
  const std::vector<BulkPeer> peers = {{PeerId{1}, "node-2", network_.get_node(1).public_key}};
  network_.get_core(0).update_settings({}, peers, network_.get_time(0));
  ASSERT_TRUE(post_to_peer("node-2", 3));
  network_.set_connected(0, 1, true);
  network_.run_for(3s);
  EXPECT_THAT(consume_sizes(1, "node-0"), ElementsAre(1, 3));
  EXPECT_EQ(purge_messages(0, {.peer = "node-2~1"}), 1);
}

TEST_F(BulkStreamRecordTest, GapIsMarkedOnlyAfterALossHoweverManyStreamsThereAre) {
  constexpr int kStreamCount = 900;
  for (const bool is_wiped : {false, false, true}) {
    network_.set_connected(0, 1, false);
    is_wiped ? network_.restart_node(0, {}) : network_.restart_node(0);
    post_to_streams(0, kStreamCount);
    network_.restart_node(0);
    network_.set_connected(0, 1, true);
    network_.run_for(3s, 100ms);
    for (int index = 0; index < kStreamCount; ++index) {
      ASSERT_EQ(read_inbox(std::to_string(index)).value().follows_gap, is_wiped) << "stream " << index;
      consume_inbox(std::to_string(index));
    }
    network_.run_for(1s, 100ms);
  }
}

TEST_F(BulkStreamRecordTest, GapSurvivesTheEvictionOfItsEpochAtTheLimit) {
  post_message(10);
  network_.run_for(1s, 100ms);
  consume_inbox();
  network_.run_for(1s, 100ms);
  network_.set_connected(0, 1, false);
  const MemoryVolume::Snapshot backup = get_volume(0).take_snapshot();
  post_message(20);
  network_.restart_node(0, backup);
  ASSERT_EQ(purge_messages(0, {.id = post_message(30)}), 1);
  post_to_streams(0, 1023);
  post_message(40);
  network_.set_connected(0, 1, true);
  network_.run_for(3s, 100ms);
  const InboxMessage message = read_inbox().value();
  EXPECT_TRUE(message.follows_gap);
  EXPECT_EQ(message.expired_count, 1);
  consume_inbox();
  network_.run_for(1s, 100ms);
  network_.restart_node(0);
  post_message(50);
  network_.run_for(3s, 100ms);
  EXPECT_FALSE(read_inbox().value().follows_gap);
}

TEST_F(BulkStreamRecordTest, WipedReceiverReportsEachEpochsMarksAtItsOwnPosition) {
  network_.restart_node(0, {});
  network_.run_for(1s, 100ms);
  network_.restart_node(0, {});
  post_message(10);
  network_.run_for(2s, 100ms);
  ASSERT_TRUE(read_inbox().value().follows_gap);
  network_.set_connected(0, 1, false);
  network_.restart_node(0);
  ASSERT_EQ(purge_messages(0, {.id = post_message(20)}), 1);
  post_message(30);
  network_.set_connected(0, 1, true);
  network_.run_for(3s, 100ms);

  network_.restart_node(1, {});
  network_.run_for(3s, 100ms);
  const InboxMessage first = read_inbox().value();
  EXPECT_TRUE(first.follows_gap);
  EXPECT_EQ(first.expired_count, 0);
  ASSERT_TRUE(network_.get_core(1).acknowledge_message({"node-0", "log"}, first.id, network_.get_time(1)));
  EXPECT_FALSE(read_inbox().value().follows_gap);
  EXPECT_EQ(read_inbox().value().expired_count, 1);
}

TEST_F(BulkStreamRecordTest, ThousandsOfExpiredStreamsBlockNothingAndKeepTheirCounts) {
  constexpr int kStreamsPerRound = 900;
  for (int round = 0; round < 3; ++round) {
    network_.set_connected(0, 1, false);
    post_to_streams(round * kStreamsPerRound, kStreamsPerRound);
    end_outage_after_lifetime();
    EXPECT_EQ(purge_messages(0, {}), kStreamsPerRound);
  }
  for (const std::size_t node : {0, 1}) network_.restart_node(node);
  for (int first_index = 0; first_index < 3 * kStreamsPerRound; first_index += kStreamsPerRound) {
    post_to_streams(first_index, kStreamsPerRound);
    network_.run_for(3s, 100ms);
    for (int index = first_index; index < first_index + kStreamsPerRound; ++index) {
      const InboxMessage message = read_inbox(std::to_string(index)).value();
      ASSERT_EQ(message.expired_count, 1) << "stream " << index;
      ASSERT_FALSE(message.follows_gap) << "stream " << index;
      consume_inbox(std::to_string(index));
    }
    network_.run_for(1s, 100ms);
  }
  EXPECT_THAT(network_.get_node(1).log, IsEmpty());
}

TEST_F(BulkStreamRecordTest, UnreadStreamsOfAWipedSenderBlockNothing) {
  for (int round = 0; round < 3; ++round) {
    post_to_streams(round * 1000, 1000);
    network_.run_for(3s, 100ms);
    network_.restart_node(0, {});
  }
  const MessageId id = post_message(10);
  network_.run_for(3s, 100ms);
  EXPECT_THAT(consume_inbox(), ElementsAre(id));
}

TEST_F(BulkStreamRecordTest, ExpiredCountSurvivesARestoreOrAWipeOfTheReceiver) {
  for (const bool is_wiped : {false, true}) {
    for (const bool restarts_sender : {false, true}) {
      expire_new_messages(7);
      const MemoryVolume::Snapshot snapshot = get_volume(1).take_snapshot();
      post_message(10);
      network_.run_for(1s);
      consume_inbox();
      expire_new_messages(2);
      if (restarts_sender) network_.restart_node(0);
      expire_new_messages(1);
      if (restarts_sender) network_.restart_node(0);
      const MessageId id = post_message(20);
      network_.run_for(2s);
      network_.restart_node(1, is_wiped ? MemoryVolume::Snapshot{} : snapshot);
      network_.run_for(3s);
      EXPECT_EQ(read_inbox().value().expired_count, 3) << "wiped " << is_wiped << ", restarts " << restarts_sender;
      EXPECT_THAT(consume_inbox(), ElementsAre(id));
      network_.run_for(1s);
    }
  }
}

TEST_F(BulkStreamRecordTest, InboxPurgeCountsForTheReaderAndExpiresAtTheSender) {
  for (const bool is_connected : {true, false}) {
    expire_new_messages(2);
    purge_messages(0, {});
    const std::vector ids = {post_message(1), post_message(2), post_message(3), post_message(4), post_message(5)};
    network_.run_for(1s);
    network_.set_connected(0, 1, is_connected);
    for (const std::size_t index : {3, 0, 4}) purge_messages(1, {.mailbox = Mailbox::kInbox, .id = ids[index]});
    EXPECT_EQ(read_inbox().value().expired_count, 3);
    EXPECT_THAT(consume_inbox(), ElementsAre(ids[1], ids[2]));
    if (!is_connected) network_.restart_node(1);
    network_.set_connected(0, 1, true);
    network_.run_for(2s);
    for (const std::size_t index : {3, 0, 4}) EXPECT_EQ(get_info(ids[index]).state, MessageState::kExpired);
    for (const std::size_t index : {1, 2}) EXPECT_TRUE(get_info(ids[index]).is_acknowledged);
    EXPECT_EQ(retry_messages(), 3);
    network_.run_for(1s);
    EXPECT_EQ(read_inbox().value().expired_count, 2);
    EXPECT_THAT(consume_inbox(), ElementsAre(ids[0], ids[3], ids[4]));
    network_.run_for(1s);
  }
}

TEST_F(BulkStreamRecordTest, MessageThatIsAcknowledgedAfterItsPurgeDoesNotReturn) {
  network_.run_for(2s);
  network_.get_channel(1, 0).delay = 1s;
  const MessageId id = post_message(10);
  network_.run_for(100ms);
  ASSERT_TRUE(read_inbox());
  EXPECT_EQ(purge_messages(1, {.mailbox = Mailbox::kInbox}), 1);
  ASSERT_TRUE(network_.get_core(1).acknowledge_message({"node-0", "log"}, id, network_.get_time(1)));
  network_.run_for(2s);
  EXPECT_TRUE(get_info(id).may_have_arrived);
  EXPECT_EQ(retry_messages(), 1);
  network_.run_for(3s);
  EXPECT_THAT(consume_inbox(), IsEmpty());
  EXPECT_TRUE(get_info(id).is_acknowledged);
}

TEST_F(BulkStreamRecordTest, RestoredReceiverMarksNoGapForAnEpochThatItMissed) {
  MemoryVolume::Snapshot snapshot;
  for (int run = 0; run < 3; ++run) {
    if (run == 2) network_.restart_node(1, snapshot);
    network_.restart_node(0);
    post_message(10);
    network_.run_for(3s);
    EXPECT_FALSE(read_inbox().value().follows_gap);
    consume_inbox();
    network_.run_for(1s);
    if (run == 0) snapshot = get_volume(1).take_snapshot();
  }
}

TEST_F(BulkStreamRecordTest, RestoredSenderCannotRuleOutARetryThatItHasForgotten) {
  for (const bool is_expired_in_snapshot : {false, true}) {
    network_.set_connected(0, 1, false);
    const MessageId id = post_message(10);
    MemoryVolume::Snapshot snapshot = get_volume(0).take_snapshot();
    end_outage_after_lifetime();
    ASSERT_FALSE(get_info(id).may_have_arrived);
    if (is_expired_in_snapshot) snapshot = get_volume(0).take_snapshot();
    retry_messages();
    network_.run_for(1s);
    EXPECT_THAT(consume_inbox(), ElementsAre(id));
    network_.restart_node(0, snapshot);
    network_.run_for(2s);
    EXPECT_TRUE(get_info(id).may_have_arrived);
    purge_messages(0, {});
  }
}

TEST_F(BulkStreamRecordTest, RepeatedKeyStoresAPurgedMessageAgainAndArrivesOnce) {
  for (const bool has_arrived : {false, true}) {
    const MessageId earlier_id = post_message(5);
    network_.run_for(1s);
    consume_inbox();
    network_.run_for(1s);
    network_.set_connected(0, 1, has_arrived);
    const std::string key = fmt::format("key-{}", has_arrived);
    const MessageId id = try_post(10, "log", key)->id;
    has_arrived ? network_.run_for(1s) : end_outage_after_lifetime();
    EXPECT_EQ(purge_messages(0, {}), 1);
    EXPECT_TRUE(get_info(earlier_id).is_acknowledged);
    for (int count = 0; count < 2; ++count) EXPECT_EQ(try_post(10, "log", key)->id, id);
    EXPECT_EQ(get_status(0).usage.stored.count, 1);
    network_.run_for(1s);
    EXPECT_THAT(consume_inbox(), ElementsAre(id));
    network_.run_for(1s);
    EXPECT_TRUE(get_info(id).is_acknowledged);
  }
}

TEST_F(BulkStreamRecordTest, DeliveredMessageStaysDeliveredHoweverManyLaterOnesExpire) {
  network_.update_settings(0, {.lifetime = 3s});
  const MessageId id = post_message(10);
  for (int outage = 0; outage < 140; ++outage) {
    network_.run_for(1s, 100ms);
    network_.set_connected(0, 1, false);
    post_message(20);
    network_.run_for(4s, 1s);
    network_.set_connected(0, 1, true);
    post_message(30);
  }
  network_.run_for(1s, 100ms);
  network_.kill_node(0);
  consume_inbox();
  network_.start_node(0);
  network_.run_for(2s);
  EXPECT_TRUE(get_info(id).is_acknowledged);
}

}  // namespace
}  // namespace kestrel
