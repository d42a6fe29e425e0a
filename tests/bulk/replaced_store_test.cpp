// A store that another replaces under a running daemon, and damage to the names of the peers.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "bulk/database.hpp"
#include "transfer_fixture.hpp"

namespace kestrel {
namespace {

// The parameter is the number of messages that are confirmed before the mount.
class BulkLateMountTest : public BulkTransferTest, public testing::WithParamInterface<std::size_t> {
 protected:
  void mount_disk(const MemoryVolume::Image& disk) {
    // The errors close the store, as the change of its files does.
    get_volume(0).set_fault_injector([](DiskOperation) { return DiskOutcome::kFail; });
    ASSERT_FALSE(try_post(1));
    network_.run_for(3s);
    get_volume(0).restore_image(disk);
    get_volume(0).set_fault_injector({});
  }
};

TEST_P(BulkLateMountTest, CountsTheHiddenMessagesAndMarksTheirGap) {
  network_.set_connected(0, 1, false);
  for (int index = 0; index < 5; ++index) post_message(10);
  network_.stop_node(0);
  const MemoryVolume::Image disk = get_volume(0).take_image();
  network_.cut_power(0);
  network_.restart_node(0, {});
  network_.run_for(1s);
  for (std::size_t index = 0; index < GetParam(); ++index) post_message(20);

  mount_disk(disk);
  network_.set_connected(0, 1, true);
  network_.run_for(5s);
  EXPECT_EQ(get_status(0).lost_count, GetParam());
  EXPECT_EQ(consume_inbox().size(), 5);
  post_message(30);
  network_.run_for(1s);
  EXPECT_EQ(read_inbox().value().follows_gap, GetParam() > 0);
}

TEST_P(BulkLateMountTest, MessagesThatAnUnmountUncoversAreNotLost) {
  network_.set_connected(0, 1, false);
  for (int index = 0; index < 5; ++index) post_message(10);
  const MemoryVolume::Image disk = get_volume(0).take_image();
  mount_disk({});
  network_.run_for(5s);
  ASSERT_EQ(get_status(0).lost_count, 5);
  for (std::size_t index = 0; index < GetParam(); ++index) post_message(20);

  mount_disk(disk);
  network_.set_connected(0, 1, true);
  network_.run_for(5s);
  EXPECT_EQ(get_status(0).lost_count, GetParam());
  EXPECT_EQ(consume_inbox().size(), 5);
  post_message(30);
  network_.run_for(1s);
  EXPECT_EQ(read_inbox().value().follows_gap, GetParam() > 0);
}

INSTANTIATE_TEST_SUITE_P(Counts, BulkLateMountTest, testing::Values(0, 3, 8));

TEST_F(BulkTransferTest, DamagedNameOfARenamedPeerCostsNothing) {
  for (const char* column : {"storage_name", "name", "public_key", "checksum"}) {
    SCOPED_TRACE(column);
    network_.set_connected(0, 1, false);
    const auto receipt = network_.get_core(0).post_message({network_.get_node(1).name, "log"}, make_payload(1, 1), {},
                                                           network_.get_time(0));
    network_.get_node(1).name = column;
    network_.update_settings(0, {});
    network_.kill_node(0);
    Database(kDatabaseName, get_volume(0).get_vfs_name(StoreAccess::kReadWrite))
        .execute_script(fmt::format("PRAGMA locking_mode = EXCLUSIVE; UPDATE peer_names SET {} = 1", column));
    network_.start_node(0);
    network_.set_connected(0, 1, true);
    network_.run_for(5s);
    EXPECT_EQ(get_status(0).counters.corrupt_store_count, 1);
    EXPECT_THAT(consume_inbox(), testing::ElementsAre(receipt.value().id));
  }
}

}  // namespace
}  // namespace kestrel
