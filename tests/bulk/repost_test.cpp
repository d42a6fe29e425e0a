// Repeated idempotency keys whose messages the outbox no longer holds.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "bulk/database.hpp"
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

}  // namespace
}  // namespace kestrel
