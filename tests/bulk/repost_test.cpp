// Repeated idempotency keys whose messages the outbox no longer holds.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "bulk/store.hpp"
#include "transfer_fixture.hpp"

namespace kestrel {
namespace {

class BulkRepostTest : public BulkTransferTest {
 protected:
  MessageId post_keyed_message(std::size_t index) {
    return try_post(get_size(index), "log", std::to_string(index))->id;
  }
  static std::size_t get_size(std::size_t index) { return 300 + index; }
};

TEST_F(BulkRepostTest, StoresExactlyThePurgedMessagesAgainAfterAnyNumberOfPurges) {
  constexpr std::size_t kCount = 900;
  network_.set_connected(0, 1, false);
  std::vector<MessageId> ids;
  ids.reserve(kCount);
  for (std::size_t index = 0; index < kCount; ++index) ids.push_back(post_keyed_message(index));
  // Fewer runs than the receiver's limit of skipped ranges, in an order that extends, joins and separates them.
  std::set<std::size_t> purged_indexes;
  for (const std::size_t remainder : {2, 0, 1}) {
    for (std::size_t index = remainder; index < kCount; index += 4) {
      ASSERT_TRUE(network_.get_core(0).purge_messages({.id = ids[index]}, {}, network_.get_time(0)));
      purged_indexes.insert(index);
    }
  }
  network_.set_connected(0, 1, true);
  network_.run_for(3s);
  EXPECT_EQ(consume_inbox().size(), kCount / 4);
  network_.run_for(1s);
  network_.restart_node(0);

  std::vector<MessageId> expected_ids;
  for (std::size_t index = 0; index < kCount; ++index) {
    EXPECT_EQ(post_keyed_message(index), ids[index]);
    if (purged_indexes.contains(index)) expected_ids.push_back(ids[index]);
  }
  EXPECT_EQ(get_status(0).usage.stored.count, expected_ids.size());
  network_.run_for(3s);
  EXPECT_TRUE(consume_inbox() == expected_ids);
  network_.run_for(1s);
  for (const MessageId id : ids) ASSERT_TRUE(get_info(id).is_acknowledged);
}

TEST_F(BulkRepostTest, StoresAMessageThatDamageDestroyedAgain) {
  const MessageId read_id = post_keyed_message(0);
  network_.run_for(1s);
  consume_inbox();
  network_.run_for(1s);
  network_.set_connected(0, 1, false);
  const std::vector ids = {post_keyed_message(1), post_keyed_message(2)};
  network_.kill_node(0);
  Database(kDatabaseName, get_volume(0).get_vfs_name(StoreAccess::kReadWrite))
      .execute_script(
          "PRAGMA locking_mode = EXCLUSIVE; UPDATE messages SET checksum = checksum + 1 WHERE sequence = 2");
  network_.start_node(0);
  network_.set_connected(0, 1, true);
  network_.run_for(5s);
  ASSERT_EQ(get_status(0).lost_count, 1);

  EXPECT_EQ(post_keyed_message(0), read_id);
  EXPECT_EQ(get_status(0).usage.stored.count, 0);
  for (const std::size_t index : {1, 2, 1}) EXPECT_EQ(post_keyed_message(index), ids[index - 1]);
  network_.run_for(2s);
  EXPECT_THAT(consume_inbox(), testing::ElementsAre(ids[1], ids[0]));
  network_.run_for(1s);
  EXPECT_EQ(get_status(0).used_bytes, 0);
}

// Messages 0 to 5 expire, and 6 is acknowledged. Then 0 and 1 are retried and acknowledged, 2 is purged, 3 is retried,
// and 7 is posted. The parameter is the number of restarts before the retries.
class BulkRepostAfterDamageTest : public BulkRepostTest, public testing::WithParamInterface<int> {
 protected:
  void SetUp() override {
    network_.set_connected(0, 1, false);
    for (std::size_t index = 0; index < 6; ++index) ids_.push_back(post_keyed_message(index));
    network_.run_for(602s, 1s);
    ids_.push_back(post_keyed_message(6));
    ASSERT_THAT(deliver_messages(), testing::ElementsAre(ids_[6]));
    for (int count = 0; count < GetParam(); ++count) network_.restart_node(0);
    for (const std::size_t index : {0, 1}) retry_message(index);
    ASSERT_THAT(deliver_messages(), testing::ElementsAre(ids_[0], ids_[1]));
    ASSERT_TRUE(network_.get_core(0).purge_messages({.id = ids_[2]}, {}, network_.get_time(0)));
    retry_message(3);
    ids_.push_back(post_keyed_message(7));
  }

  void retry_message(std::size_t index) {
    ASSERT_EQ(network_.get_core(0).retry_messages({.id = ids_[index]}, {}, network_.get_time(0))->message_count, 1);
  }

  std::vector<MessageId> deliver_messages() {
    network_.set_connected(0, 1, true);
    network_.run_for(3s, 100ms);
    std::vector<MessageId> ids = consume_inbox();
    network_.run_for(1s, 100ms);
    network_.set_connected(0, 1, false);
    return ids;
  }

  void edit_store(const std::string& sql) {
    network_.kill_node(0);
    Database(kDatabaseName, get_volume(0).get_vfs_name(StoreAccess::kReadWrite))
        .execute_script("PRAGMA locking_mode = EXCLUSIVE; " + sql);
    network_.start_node(0);
    std::ignore = network_.get_core(0).list_messages({}, {}, network_.get_time(0));
    network_.run_for(3s, 100ms);
    ASSERT_EQ(get_status(0).counters.corrupt_store_count, 1);
  }

  void check_reposts() {
    for (std::size_t index = 0; index < ids_.size(); ++index) EXPECT_EQ(post_keyed_message(index), ids_[index]);
    EXPECT_EQ(count_messages(get_status(0).usage), 5);
    std::vector<MessageId> ids = deliver_messages();
    retry_messages();
    std::ranges::copy(deliver_messages(), std::back_inserter(ids));
    EXPECT_THAT(ids, testing::UnorderedElementsAre(ids_[2], ids_[3], ids_[4], ids_[5], ids_[7]));
    for (std::size_t index = 0; index < ids_.size(); ++index) post_keyed_message(index);
    EXPECT_EQ(get_status(0).used_bytes, 0);
  }

  std::vector<MessageId> ids_;
};

TEST_P(BulkRepostAfterDamageTest, StoresExactlyTheUnacknowledgedMessagesIfAllRowsAreLost) {
  edit_store("UPDATE messages SET checksum = checksum + 1");
  EXPECT_EQ(get_status(0).lost_count, 4);
  check_reposts();
}

TEST_P(BulkRepostAfterDamageTest, StoresExactlyTheUnacknowledgedMessagesIfOneExpiredRowIsLost) {
  edit_store(fmt::format("UPDATE messages SET checksum = checksum + 1 WHERE size = {}", get_size(4)));
  EXPECT_EQ(get_status(0).lost_count, 1);
  check_reposts();
}

TEST_P(BulkRepostAfterDamageTest, StoresExactlyTheUnacknowledgedMessagesIfTheEpochsAreRebuilt) {
  edit_store("UPDATE epochs SET checksum = checksum + 1");
  EXPECT_EQ(get_status(0).lost_count, 0);
  check_reposts();
}

TEST_P(BulkRepostAfterDamageTest, CompletesTheRangesThatAnEarlierVersionWrote) {
  network_.kill_node(0);
  {
    Store store(get_volume(0), StoreAccess::kReadWrite);
    for (auto stored = store.find_next_epoch(0); stored; stored = store.find_next_epoch(stored->position + 1)) {
      OutboundProgress& progress = stored->epoch.outbound;
      progress.has_complete_ranges = false;
      if (stored->epoch.id == ids_[2].epoch) progress.unacknowledged_ranges = {{ids_[2].sequence, ids_[2].sequence}};
      store.save_epoch(stored->peer, stored->mailbox, stored->epoch);
    }
  }
  network_.start_node(0);
  network_.run_for(1s, 100ms);
  edit_store("UPDATE messages SET checksum = checksum + 1");
  check_reposts();
}

INSTANTIATE_TEST_SUITE_P(RestartCounts, BulkRepostAfterDamageTest, testing::Values(0, 1));

TEST_F(BulkRepostTest, ReceiverDecidesIfTheEpochOfAKeyIsLost) {
  const MessageId read_id = post_keyed_message(0);
  network_.run_for(1s);
  consume_inbox();
  network_.run_for(1s);
  network_.set_connected(0, 1, false);
  const MessageId purged_id = post_keyed_message(1);
  ASSERT_TRUE(network_.get_core(0).purge_messages({}, {}, network_.get_time(0)));
  network_.kill_node(0);
  Database(kDatabaseName, get_volume(0).get_vfs_name(StoreAccess::kReadWrite))
      .execute_script("PRAGMA locking_mode = EXCLUSIVE; DELETE FROM epochs; DELETE FROM epoch_copies");
  network_.start_node(0);
  network_.set_connected(0, 1, true);
  EXPECT_EQ(post_keyed_message(0), read_id);
  EXPECT_EQ(post_keyed_message(1), purged_id);
  network_.run_for(3s);
  EXPECT_THAT(consume_inbox(), testing::ElementsAre(purged_id));
}

TEST_F(BulkRepostTest, RepeatIsMarkedIfBothNodesHaveLostItsKey) {
  std::size_t index = 0;
  for (const bool is_wiped : {false, true}) {
    network_.run_for(25h, 1min);
    const MemoryVolume::Snapshot sender_backup = get_volume(0).take_snapshot();
    const MemoryVolume::Snapshot receiver_backup = get_volume(1).take_snapshot();
    post_keyed_message(++index);
    network_.run_for(1s);
    ASSERT_EQ(consume_inbox().size(), 1);
    network_.run_for(1s);
    network_.restart_node(1, receiver_backup);
    network_.run_for(2s);
    network_.cut_power(0);
    network_.restart_node(0, is_wiped ? MemoryVolume::Snapshot{} : sender_backup);
    post_keyed_message(index);
    network_.run_for(2s);
    EXPECT_TRUE(read_inbox().value().is_possible_repeat) << "is_wiped " << is_wiped;
    consume_inbox();
  }
}

TEST_F(BulkRepostTest, RepeatIsMarkedIfItsSenderIsWipedAndThenRestored) {
  network_.set_connected(0, 1, false);
  post_message(10);
  const MemoryVolume::Snapshot backup = get_volume(0).take_snapshot();
  network_.set_connected(0, 1, true);
  network_.run_for(2s);
  ASSERT_EQ(consume_inbox().size(), 1);
  for (const std::size_t node : {0, 1}) network_.restart_node(node, {});
  network_.run_for(2s);
  network_.restart_node(0, backup);
  network_.run_for(2s);
  EXPECT_TRUE(read_inbox().value().is_possible_repeat);
}

TEST_F(BulkRepostTest, MessageCountsAsExpiredOnceHoweverOftenItIsRetried) {
  for (int retry_count = 0; retry_count < 4; ++retry_count) {
    network_.set_connected(0, 1, false);
    for (int count = 0; count < 3; ++count) post_message(10);
    network_.run_for(602s, 1s);
    for (int count = 0; count < retry_count; ++count) {
      if (count == 1) network_.restart_node(0);
      ASSERT_EQ(retry_messages(), 3);
      network_.run_for(602s, 1s);
    }
    ASSERT_TRUE(retry_count != 2 || network_.get_core(0).purge_messages({}, {}, network_.get_time(0)));
    network_.set_connected(0, 1, true);
    post_message(20);
    network_.run_for(3s);
    EXPECT_EQ(read_inbox().value().expired_count, 3) << "retry_count " << retry_count;
    consume_inbox();
    network_.run_for(1s);
    ASSERT_TRUE(network_.get_core(0).purge_messages({}, {}, network_.get_time(0)));
  }
}

TEST_F(BulkRepostTest, RepeatIsMarkedAlthoughTheSenderPurgedTheMessageAndRestarted) {
  network_.run_for(1s);
  network_.get_channel(1, 0).is_up = false;
  const MessageId id = post_keyed_message(0);
  network_.run_for(1s);
  ASSERT_THAT(consume_inbox(), testing::ElementsAre(id));
  ASSERT_TRUE(network_.get_core(0).purge_messages({}, {}, network_.get_time(0)));
  network_.restart_node(1, {});
  network_.restart_node(0);
  network_.set_connected(0, 1, true);
  network_.run_for(2s);
  post_keyed_message(0);
  network_.run_for(1s);
  EXPECT_TRUE(read_inbox().value().is_possible_repeat);
}

}  // namespace
}  // namespace kestrel
