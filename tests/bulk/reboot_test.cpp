// What a node concludes when it starts after a clean stop, a restore or a wipe.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "bulk/disk_volume.hpp"
#include "bulk/run_marker.hpp"
#include "bulk/stop_record.hpp"
#include "transfer_fixture.hpp"

namespace kestrel {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class BulkRebootTest : public BulkTransferTest {
 protected:
  MessageId deliver_message(const std::string& stream = "log") {
    const MessageId id = post_message(10, stream);
    network_.run_for(2s, 100ms);
    return id;
  }

  void reboot_cleanly(std::size_t node) {
    network_.stop_node(node);
    reboot_node(node);
  }

  bool consume_gap_mark(const std::string& stream) {
    deliver_message(stream);
    const bool follows_gap = read_inbox(stream).value().follows_gap;
    consume_inbox(stream);
    return follows_gap;
  }
};

TEST_F(BulkRebootTest, InboxOpensWithoutItsPeerAfterAnyNumberOfCleanReboots) {
  const std::vector ids = {deliver_message(), deliver_message(), deliver_message()};
  network_.kill_node(0);
  for (const MessageId id : ids) {
    reboot_cleanly(1);
    network_.run_for(1s, 100ms);
    reboot_cleanly(1);
    network_.run_for(6s, 100ms);
    EXPECT_FALSE(get_status(1).peers.at(0).is_inbox_closed);
    EXPECT_EQ(read_inbox().value().id, id);
    ASSERT_TRUE(network_.get_core(1).acknowledge_message({"node-0", "log"}, id, network_.get_time(1)));
  }
}

TEST_F(BulkRebootTest, RestoredBackupOfACleanStopStaysClosedThroughCleanReboots) {
  for (const bool is_reboot : {false, true}) {
    deliver_message();
    network_.stop_node(1);
    const MemoryVolume::Snapshot backup = get_volume(1).take_snapshot();
    network_.start_node(1);
    EXPECT_EQ(consume_inbox().size(), 1);
    network_.run_for(3s, 100ms);
    network_.kill_node(0);
    network_.stop_node(1);
    if (is_reboot) network_.cut_power(1);
    network_.restart_node(1, backup);
    for (int count = 0; count < 3; ++count, reboot_cleanly(1)) {
      network_.run_for(1h, 1min);
      EXPECT_FALSE(read_inbox());
    }
    network_.start_node(0);
    network_.run_for(3s, 100ms);
    EXPECT_THAT(consume_inbox(), IsEmpty());
  }
}

TEST_F(BulkRebootTest, InboxOpensAfterACleanRebootOnAFullDisk) {
  const MessageId id = deliver_message();
  network_.kill_node(0);
  get_volume(1).set_capacity(0);
  reboot_cleanly(1);
  network_.run_for(7s, 100ms);
  EXPECT_THAT(consume_inbox(), ElementsAre(id));
}

TEST_F(BulkRebootTest, RestoredSenderThatStartsReadOnlyStillMarksTheGap) {
  EXPECT_FALSE(consume_gap_mark("log"));
  const MemoryVolume::Snapshot backup = get_volume(0).take_snapshot();
  network_.set_connected(0, 1, false);
  post_message(20);
  network_.restart_node(0, backup);
  get_volume(0).set_fault_injector([](DiskOperation operation) {
    return operation == DiskOperation::kWrite ? DiskOutcome::kFail : DiskOutcome::kSucceed;
  });
  network_.run_for(2s);
  get_volume(0).set_fault_injector({});
  network_.set_connected(0, 1, true);
  network_.run_for(5s);
  EXPECT_TRUE(consume_gap_mark("log"));
}

TEST_F(BulkRebootTest, StopRecordDoesNotVouchForLaterCommits) {
  deliver_message();
  network_.kill_node(0);
  network_.stop_node(1);
  network_.start_node(1);
  network_.run_for(1s);
  reboot_node(1);
  network_.run_for(1h, 1min);
  EXPECT_FALSE(read_inbox());
}

TEST(BulkStopRecordTest, IsValidForTheOriginalFilesAndNotForACopy) {
  const std::filesystem::path root = fmt::format("{}/stop-record-{}", testing::TempDir(), getpid());
  const StoreHeader header{.boot_id = "boot", .commit_number = 7};
  const auto is_valid = [&](const char* directory) {
    DiskVolume volume(root / directory / "bulk");
    volume.prepare_directory();
    return load_stop_record(volume) == get_commit_hash(header);
  };
  {
    DiskVolume volume(root / "original/bulk");
    volume.prepare_directory();
    volume.open_file(kDatabaseName, StoreAccess::kReadWrite)->write_bytes(0, Bytes(100));
    save_stop_record(volume, header);
  }
  std::filesystem::copy(root / "original", root / "copy", std::filesystem::copy_options::recursive);
  EXPECT_TRUE(is_valid("original"));
  EXPECT_FALSE(is_valid("copy"));
  std::filesystem::create_directory(root / "other");
  std::filesystem::rename(root / "original/bulk", root / "other/bulk");
  EXPECT_FALSE(is_valid("other"));
  std::filesystem::remove_all(root);
}

TEST_F(BulkRebootTest, ReachablePeerGetsTimeToAnswerAfterACleanReboot) {
  const MessageId id = deliver_message();
  network_.get_channel(0, 1).delay = 1h;
  reboot_cleanly(1);
  network_.run_for(30s, 100ms);
  EXPECT_FALSE(read_inbox());
  network_.run_for(31s, 100ms);
  EXPECT_THAT(consume_inbox(), ElementsAre(id));
}

TEST_F(BulkRebootTest, StreamThatThePeerNeverSawFollowsAGapAfterAWipeOrARestore) {
  network_.run_for(1s);
  for (const bool is_wiped : {true, false}) {
    const std::string stream = fmt::format("stream-{}", is_wiped);
    EXPECT_FALSE(consume_gap_mark(stream + "-known"));
    const MemoryVolume::Snapshot backup = get_volume(0).take_snapshot();
    network_.set_connected(0, 1, false);
    for (const char* suffix : {"", "-known"}) post_message(20, stream + suffix);
    network_.restart_node(0, is_wiped ? MemoryVolume::Snapshot{} : backup);
    network_.set_connected(0, 1, true);
    network_.run_for(2s, 100ms);
    for (const bool is_first : {true, false}) {
      for (const std::size_t node : {0, 1}) reboot_cleanly(node);
      for (const char* suffix : {"", "-known"}) EXPECT_EQ(consume_gap_mark(stream + suffix), is_first);
    }
    network_.run_for(25h, 1min);
  }
}

TEST_F(BulkRebootTest, BackupThatIsRestoredAcrossARebootMarksTheGap) {
  EXPECT_FALSE(consume_gap_mark("log"));
  network_.stop_node(0);
  const MemoryVolume::Snapshot backup = get_volume(0).take_snapshot();
  network_.set_connected(0, 1, false);
  network_.start_node(0);
  for (const char* stream : {"log", "other"}) post_message(20, stream);
  network_.cut_power(0);
  network_.restart_node(0, backup);
  network_.set_connected(0, 1, true);
  for (const bool is_first : {true, false}) {
    for (const char* stream : {"log", "other"}) EXPECT_EQ(consume_gap_mark(stream), is_first);
    reboot_node(0);
  }
}

TEST_F(BulkRebootTest, WipeBeforeTheFirstContactMarksTheGapWithinOneBoot) {
  network_.set_connected(0, 1, false);
  post_message(20);
  network_.restart_node(0, {});
  network_.set_connected(0, 1, true);
  EXPECT_TRUE(consume_gap_mark("log"));
  EXPECT_FALSE(consume_gap_mark("log"));
}

TEST(BulkRunMarkerTest, DetectsADatabaseThatIsOverwrittenInPlaceOrCopied) {
  const std::filesystem::path root = fmt::format("{}/run-marker-{}", testing::TempDir(), getpid());
  // Returns whether the store was restored.
  const auto run_store = [&](const char* directory) {
    DiskVolume volume(root / directory);
    volume.prepare_directory();
    Store store(volume, StoreAccess::kReadWrite);
    RunMarker marker(volume, store);
    const bool is_restored = marker.is_restored();
    marker.create_file(false);
    marker.record_commit();
    store.flush_log();
    return is_restored;
  };
  const auto copy_database = [&](const char* source, const char* destination) {
    std::filesystem::create_directory(root / destination);
    std::filesystem::copy_file(root / source / kDatabaseName, root / destination / kDatabaseName,
                               std::filesystem::copy_options::overwrite_existing);
  };
  for (int count = 0; count < 3; ++count) EXPECT_FALSE(run_store("store"));
  copy_database("store", "backup");
  EXPECT_FALSE(run_store("store"));
  copy_database("backup", "store");
  EXPECT_TRUE(run_store("store"));
  EXPECT_FALSE(run_store("store"));
  EXPECT_TRUE(run_store("backup"));
  std::filesystem::remove_all(root);
}

TEST_F(BulkRebootTest, RepeatKeepsItsMarkWhenItsSenderIsWiped) {
  network_.run_for(1s);
  const MemoryVolume::Snapshot backup = get_volume(1).take_snapshot();
  deliver_message();
  network_.restart_node(1, backup);
  network_.run_for(2s);
  network_.restart_node(0, {});
  for (int count = 0; count < 2; ++count, network_.restart_node(1)) {
    network_.run_for(2s);
    EXPECT_TRUE(read_inbox().value().is_possible_repeat);
  }
  deliver_message("other");
  EXPECT_FALSE(read_inbox("other").value().is_possible_repeat);
}

TEST_F(BulkRebootTest, RestoredSenderRulesOutNoArrivalUntilItsPeerAnswers) {
  network_.set_connected(0, 1, false);
  const MessageId id = post_message(10);
  network_.run_for(602s, 1s);
  network_.set_connected(0, 1, true);
  network_.run_for(2s);
  network_.set_connected(0, 1, false);
  reboot_cleanly(0);
  EXPECT_FALSE(get_info(id).may_have_arrived);
  const MemoryVolume::Snapshot backup = get_volume(0).take_snapshot();
  network_.cut_power(0);
  network_.restart_node(0, backup);
  EXPECT_TRUE(get_info(id).may_have_arrived);
  network_.set_connected(0, 1, true);
  network_.run_for(2s);
  EXPECT_FALSE(get_info(id).may_have_arrived);
}

TEST_F(BulkRebootTest, NewStreamFollowsNoGapAfterAKillOrAReboot) {
  network_.run_for(1s);
  network_.restart_node(0);
  EXPECT_FALSE(consume_gap_mark("kill"));
  reboot_node(0);
  EXPECT_FALSE(consume_gap_mark("power-loss"));
  reboot_cleanly(0);
  EXPECT_FALSE(consume_gap_mark("reboot"));
  network_.restart_node(1, {});
  EXPECT_FALSE(consume_gap_mark("wiped-receiver"));
}

}  // namespace
}  // namespace kestrel
