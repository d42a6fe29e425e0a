// The log of a store without a reserve, on a disk whose free space another program takes.
#include <gtest/gtest.h>

#include "bulk/schema.hpp"
#include "transfer_fixture.hpp"

namespace kestrel {
namespace {

class BulkLogSpaceTest : public BulkTransferTest {
 protected:
  static constexpr std::size_t kMessageCount = 50;

  void fill_inbox() {
    for (std::size_t index = 0; index < kMessageCount; ++index) {
      ASSERT_TRUE(try_post(1000, "log", std::to_string(index)));
    }
    network_.run_for(20s, 100ms);
  }

  std::size_t drain_inbox(const std::string& stream = "log") {
    std::size_t count = 0;
    BulkCore& core = network_.get_core(1);
    for (int second = 0; second < 5; ++second, network_.run_for(1s, 100ms)) {
      while (const auto message = core.read_inbox({"node-0", stream}, network_.get_time(1)).value_or(std::nullopt)) {
        if (!core.acknowledge_message({"node-0", stream}, message->id, network_.get_time(1))) break;
        ++count;
      }
    }
    return count;
  }
};

TEST_F(BulkLogSpaceTest, BackupWithoutTheReserveDrainsOnAFullDisk) {
  fill_inbox();
  network_.stop_node(1);
  get_volume(1).release_reserve();
  get_volume(1).set_capacity(0);
  network_.start_node(1);
  EXPECT_EQ(drain_inbox(), kMessageCount);
}

TEST_F(BulkLogSpaceTest, InboxOfSmallKeyedMessagesDrainsOnAFullDisk) {
  constexpr std::size_t kCount = 1500;
  for (const std::size_t name_size : {std::size_t{3}, kMaxStreamNameBytes}) {
    const std::string stream(name_size, 's');
    get_volume(1).set_capacity(1'000'000'000);
    network_.set_connected(0, 1, false);
    for (std::size_t index = 0; index < kCount; ++index) ASSERT_TRUE(try_post(0, stream, std::to_string(index)));
    // A retried message adds its id too.
    network_.run_for(602s, 1s);
    while (retry_messages() > 0) {
    }
    network_.set_connected(0, 1, true);
    network_.run_for(30s, 100ms);
    get_volume(1).set_capacity(0);
    EXPECT_EQ(drain_inbox(stream), kCount) << "name size " << name_size;
  }
}

// The other program takes the space after the store has seen it as free, at each operation of the start in turn.
TEST_F(BulkLogSpaceTest, LogKeepsItsSpaceUntilTheReserveIsAllocated) {
  fill_inbox();
  network_.kill_node(1);
  MemoryVolume::Snapshot disk = get_volume(1).take_snapshot();
  disk.at(kLogName) = Bytes(kCheckpointBytes);
  network_.set_connected(0, 1, false);
  for (int operation_number = 1; operation_number < 30; ++operation_number) {
    MemoryVolume& volume = get_volume(1);
    network_.get_node(1).commit_number = 0;
    network_.restart_node(1, disk);
    volume.release_reserve();
    volume.set_capacity(volume.get_used_bytes() + kMinReserveBytes + kCheckpointBytes / 2);
    volume.set_fault_injector([&volume, remaining_count = operation_number](DiskOperation operation) mutable {
      if (operation != DiskOperation::kRead && --remaining_count == 0) volume.set_capacity(0);
      return DiskOutcome::kSucceed;
    });
    ASSERT_EQ(drain_inbox(), kMessageCount) << "operation " << operation_number;
  }
}

TEST_F(BulkLogSpaceTest, DamageInACheckpointedLogReplaysNoOldPage) {
  fill_inbox();
  get_volume(1).set_capacity(0);
  ASSERT_EQ(drain_inbox(), kMessageCount);
  network_.set_connected(0, 1, false);
  // Several commits, so that the last ones change pages which the earlier ones hold.
  network_.kill_node(1);
  get_volume(1).set_capacity(get_volume(1).get_used_bytes() + kCheckpointBytes);
  {
    Database database = open_database(get_volume(1), kDatabaseName, StoreAccess::kReadWrite);
    for (int count = 1; count <= 3; ++count) {
      database.execute_script(fmt::format("REPLACE INTO pending_marks VALUES (1, 'peer', 'stream', {}, 0)", count));
    }
    flush_log(database, get_volume(1));
  }
  const MemoryVolume::Snapshot snapshot = get_volume(1).take_snapshot();
  for (std::size_t offset = 0; offset < 10 * kPageBytes; offset += 1000) {
    MemoryVolume::Snapshot disk = snapshot;
    disk.at(kLogName).at(offset) ^= 1;
    get_volume(1).restore_snapshot(disk);
    ASSERT_EQ(open_database(get_volume(1), kDatabaseName, StoreAccess::kReadOnly)
                  .query_integer("SELECT expired_count FROM pending_marks"),
              3)
        << "offset " << offset;
  }
}

}  // namespace
}  // namespace kestrel
