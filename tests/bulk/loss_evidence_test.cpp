// What the two nodes conclude from the records that a restart, a wipe or a restore leaves.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "bulk/store.hpp"
#include "released_store.hpp"
#include "transfer_fixture.hpp"

namespace kestrel {
namespace {

// Copies the three files of a backup over the node's, and keeps the rest of its directory.
void restore_store_files(TestNetwork& network, std::size_t node, const MemoryVolume::Snapshot& backup) {
  MemoryVolume::Snapshot files = network.get_node(node).volume.take_snapshot();
  for (const char* name : {kDatabaseName, kLogName, kPayloadFileName}) files.erase(name);
  files.insert(backup.begin(), backup.end());
  network.restart_node(node, files);
}

// The parameter selects the variant that each test names.
class BulkLossEvidenceTest : public BulkTransferTest, public testing::WithParamInterface<bool> {
 protected:
  void deliver_message(std::string_view key) {
    ASSERT_TRUE(try_post(10, "log", key));
    network_.run_for(2s, 100ms);
    ASSERT_EQ(consume_inbox().size(), 1);
    network_.run_for(1s, 100ms);
  }

  // Returns whether the first message of the stream has a gap mark, after one more post and a contact.
  bool has_gap_before_next_post(const std::string& stream) {
    network_.set_connected(0, 1, true);
    post_message(20, stream);
    network_.run_for(3s, 100ms);
    return read_inbox(stream).value().follows_gap;
  }
};

TEST_P(BulkLossEvidenceTest, RepeatIsMarkedIfTheRestoredReceiverKnowsTheStoreOfAWipedSender) {
  const bool has_contact_in_between = GetParam();
  deliver_message("first");
  const MemoryVolume::Snapshot backup = get_volume(1).take_snapshot();
  deliver_message("key");
  network_.cut_power(0);
  network_.restart_node(0, {});
  if (has_contact_in_between) network_.run_for(2s, 100ms);
  network_.restart_node(1, backup);
  ASSERT_TRUE(try_post(10, "log", "key"));
  network_.run_for(3s, 100ms);
  EXPECT_TRUE(read_inbox().value().is_possible_repeat);
}

TEST_P(BulkLossEvidenceTest, RepeatIsMarkedIfTheSenderKnowsOfItsLossAndTheReceiverIsWiped) {
  const bool is_sender_wiped = GetParam();
  network_.run_for(1s, 100ms);
  const MemoryVolume::Snapshot backup = get_volume(0).take_snapshot();
  deliver_message("key");
  network_.restart_node(0, is_sender_wiped ? MemoryVolume::Snapshot{} : backup);
  network_.cut_power(1);
  network_.restart_node(1, {});
  ASSERT_TRUE(try_post(10, "log", "key"));
  network_.run_for(3s, 100ms);
  EXPECT_TRUE(read_inbox().value().is_possible_repeat);
}

TEST_P(BulkLossEvidenceTest, NewKeyIsNotMarkedIfOnlyOneNodeHasLostItsDisk) {
  const std::size_t wiped_node = GetParam() ? 1 : 0;
  deliver_message("first");
  network_.restart_node(wiped_node, {});
  network_.run_for(2s, 100ms);
  ASSERT_TRUE(try_post(10, "log", "key"));
  network_.run_for(2s, 100ms);
  EXPECT_FALSE(read_inbox().value().is_possible_repeat);
}

TEST_P(BulkLossEvidenceTest, BackupFromBeforeTheUpgradeMarksTheGap) {
  const bool is_rebooted = GetParam();
  for (const std::size_t node : {0, 1}) {
    network_.cut_power(node);
    network_.get_node(node).wall_offset = 1300s;
    network_.restart_node(node, load_released_store(1, node == 0 ? "sender-" : "receiver-"));
  }
  EXPECT_FALSE(has_gap_before_next_post("first"));
  network_.set_connected(0, 1, false);
  post_message(10, "lost");
  if (is_rebooted) network_.cut_power(0);
  // A receiver that has seen the upgraded store would notice its new id.
  network_.restart_node(1, load_released_store(1, "receiver-"));
  restore_store_files(network_, 0, load_released_store(1, "sender-"));
  EXPECT_TRUE(has_gap_before_next_post("lost"));
}

TEST_P(BulkLossEvidenceTest, DeletedDatabaseMarksTheGapBeforeTheFirstContact) {
  const bool is_rebooted = GetParam();
  network_.set_connected(0, 1, false);
  post_message(10);
  if (is_rebooted) network_.cut_power(0);
  restore_store_files(network_, 0, {});
  EXPECT_TRUE(has_gap_before_next_post("log"));
}

TEST_P(BulkLossEvidenceTest, RepairKeepsTheEvidenceOfASendersWipe) {
  const bool has_contact_before_repair = GetParam();
  post_message(10, "damaged");
  deliver_message("first");
  network_.cut_power(0);
  network_.restart_node(0, {});
  if (has_contact_before_repair) network_.run_for(2s, 100ms);
  network_.set_connected(0, 1, false);
  network_.kill_node(1);
  Database(kDatabaseName, get_volume(1).get_vfs_name(StoreAccess::kReadWrite))
      .execute_script("PRAGMA locking_mode = EXCLUSIVE; UPDATE epochs SET checksum = checksum + 1");
  network_.start_node(1);
  network_.run_for(3s, 100ms);
  ASSERT_EQ(get_status(1).counters.corrupt_store_count, 1);
  EXPECT_TRUE(has_gap_before_next_post("new"));
}

// The open session has no link, so its output queue takes only the first of the messages.
TEST_P(BulkLossEvidenceTest, RestartKeepsTheKnowledgeOfWhichMessagesWereSent) {
  const bool is_killed = GetParam();
  deliver_message("first");
  network_.run_for(1min, 1s);
  network_.set_connected(0, 1, false);
  const std::vector ids = {post_message(100'000), post_message(100'000)};
  for (int count = 0; count < 2; ++count) {
    is_killed ? network_.kill_node(0) : network_.stop_node(0);
    network_.start_node(0);
    network_.run_for(301s, 1s);
  }
  reboot_node(1);
  for (const bool is_connected : {false, true}) {
    network_.set_connected(0, 1, is_connected);
    network_.run_for(3s, 100ms);
    for (const MessageId id : ids) EXPECT_EQ(get_info(id).state, MessageState::kExpired);
    EXPECT_TRUE(get_info(ids[0]).may_have_arrived) << "is_connected " << is_connected;
    EXPECT_FALSE(get_info(ids[1]).may_have_arrived) << "is_connected " << is_connected;
  }
}

TEST_P(BulkLossEvidenceTest, MessageThatAReadOnlyStoreSentMayHaveArrived) {
  const bool is_rebooted = GetParam();
  network_.set_connected(0, 1, false);
  const MessageId id = post_message(10);
  get_volume(0).set_fault_injector([](DiskOperation operation) {
    return operation == DiskOperation::kWrite ? DiskOutcome::kFail : DiskOutcome::kSucceed;
  });
  network_.restart_node(0);
  network_.set_connected(0, 1, true);
  network_.run_for(5s, 100ms);
  ASSERT_THAT(consume_inbox(), testing::ElementsAre(id));
  network_.set_connected(0, 1, false);
  if (is_rebooted) network_.cut_power(0);
  get_volume(0).set_fault_injector({});
  network_.restart_node(0);
  network_.run_for(602s, 1s);
  EXPECT_TRUE(get_info(id).may_have_arrived);
}

INSTANTIATE_TEST_SUITE_P(Variants, BulkLossEvidenceTest, testing::Bool());

}  // namespace
}  // namespace kestrel
