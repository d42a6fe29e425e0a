// Opens the two stores in format_1, which commit 9ef4fe4 wrote in a TestNetwork. Node 0 has posted these messages to
// stream "log" of node 1, which are named by their sizes:
//
//   101    acknowledged, with the key "acknowledged"
//   102    expired
//   103    expired, retried and delivered
//   40000  delivered
//   105    in a later run: expired in an outage that still lasts, and retried
//   106    expired in that outage
//   107    stored, with the key "stored"; only the sender's log holds it
//
// Commit ba2e32f wrote the two stores in format_3 in the same way:
//
//   101    acknowledged, with the key "acknowledged"
//   102    expired
//   103    expired, retried and delivered
//   104    expired and purged, with the key "purged"
//   40000  delivered, partly in the payload files
//   105    acknowledged out of order, which only the receiver records
//   107    after a power loss: stored, with the key "stored"; only the sender's log holds it
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "bulk/schema.hpp"
#include "released_store.hpp"
#include "transfer_fixture.hpp"

namespace kestrel {
namespace {

using testing::ElementsAre;

class UpgradedPair : public BulkTransferTest {
 public:
  explicit UpgradedPair(int format = 1) {
    for (const std::size_t node : {0, 1}) {
      network_.cut_power(node);
      // A minute after the last commit.
      network_.get_node(node).wall_offset = format == 1 ? 1300s : 500'000h + 700s;
      network_.restart_node(node, load_released_store(format, node == 0 ? "sender-" : "receiver-"));
    }
    network_.set_connected(0, 1, false);
  }

  // Fails every write and sync from `operation_number` on, cuts the power, and returns whether any failed.
  bool crash_during_first_start(std::size_t node, std::size_t operation_number) {
    std::size_t operation_count = 0;
    get_volume(node).set_fault_injector([&](DiskOperation operation) {
      const bool is_failing = operation != DiskOperation::kRead && ++operation_count >= operation_number;
      return is_failing ? DiskOutcome::kFail : DiskOutcome::kSucceed;
    });
    network_.advance_time(10ms);
    get_volume(node).set_fault_injector({});
    network_.cut_power(node, 0.5 * static_cast<double>(operation_number % 3));
    network_.start_node(node);
    return operation_count >= operation_number;
  }

  void check_format_1_contents() {
    network_.run_for(1s, 100ms);
    EXPECT_EQ(get_status(0).usage, (BulkUsage{.stored = {2, 212}, .delivered = {2, 40'103}, .expired = {2, 208}}));
    EXPECT_EQ(get_status(1).usage, (BulkUsage{.inbox = {2, 40'103}}));
    EXPECT_TRUE(try_post(107, "log", "stored")->is_duplicate);
    const PostReceipt first_receipt = try_post(101, "log", "acknowledged").value();
    EXPECT_TRUE(first_receipt.is_duplicate);
    EXPECT_TRUE(get_info(first_receipt.id).is_acknowledged);

    network_.set_connected(0, 1, true);
    EXPECT_THAT(consume_sizes(), ElementsAre(103, 40'000, 105, 107));
    EXPECT_EQ(retry_messages(), 2);
    post_message(70'000);
    EXPECT_THAT(consume_sizes(), ElementsAre(102, 106, 70'000));
    check_empty_stores();
  }

  void check_format_3_contents() {
    network_.run_for(1s, 100ms);
    EXPECT_EQ(get_status(0).usage, (BulkUsage{.stored = {1, 107}, .delivered = {3, 40'208}, .expired = {1, 102}}));
    EXPECT_EQ(get_status(1).usage, (BulkUsage{.inbox = {2, 40'103}}));
    const PostReceipt stored_receipt = try_post(107, "log", "stored").value();
    EXPECT_TRUE(stored_receipt.is_duplicate);
    EXPECT_NEAR(to_seconds(get_info(stored_receipt.id).remaining_lifetime), 538, 2);
    EXPECT_TRUE(get_info(try_post(101, "log", "acknowledged").value().id).is_acknowledged);

    network_.set_connected(0, 1, true);
    network_.run_for(3s, 100ms);
    EXPECT_EQ(get_status(0).usage.delivered, (MessageTotals{3, 40'210}));
    EXPECT_EQ(read_inbox().value().expired_count, 3);
    EXPECT_THAT(consume_sizes(), ElementsAre(103, 40'000, 107));
    EXPECT_EQ(retry_messages(), 1);
    EXPECT_TRUE(try_post(104, "log", "purged")->is_duplicate);
    EXPECT_THAT(consume_sizes(), ElementsAre(102, 104));
    check_empty_stores();
  }

  void check_empty_stores() {
    network_.run_for(1s, 100ms);
    for (const std::size_t node : {0, 1}) {
      EXPECT_EQ(get_status(node).used_bytes, 0);
      EXPECT_EQ(get_status(node).counters.corrupt_store_count, 0);
    }
  }

  std::vector<std::size_t> consume_sizes() {
    network_.run_for(3s, 100ms);
    std::vector<std::size_t> sizes;
    while (const auto message = read_inbox()) {
      sizes.push_back(message->payload.size());
      EXPECT_EQ(message->payload, make_payload(sizes.back(), sizes.back()));
      EXPECT_TRUE(network_.get_core(1).acknowledge_message({"node-0", "log"}, message->id, network_.get_time(1)));
    }
    return sizes;
  }

  // The receiver acknowledges a message, and its Ack reaches the sender before the sender's watermarks reach it.
  void check_early_acknowledgement() {
    BulkCore& receiver = network_.get_core(1);
    const auto read_message = [&] {
      return receiver.read_inbox({"node-0", "log"}, network_.get_time(1), kMaxMessageBytes, InboxAccess::kAllowRepeats);
    };
    while (const auto message = read_message().value()) {
      ASSERT_TRUE(receiver.acknowledge_message({"node-0", "log"}, message->id, network_.get_time(1)));
    }
    network_.set_connected(0, 1, true);
    network_.advance_time(10ms);
    network_.get_channel(0, 1).is_up = false;
    network_.run_for(2s);
    // Its first Epoch frame must still show the watermark that format 1 stored.
    EXPECT_EQ(get_status(0).usage.delivered.count, 2);
    network_.get_channel(0, 1).is_up = true;
    EXPECT_THAT(consume_sizes(), ElementsAre(105, 107));
    network_.run_for(1s);
    EXPECT_EQ(get_status(0).usage.delivered.count, 0);
  }

  void fill_sender_disk() {
    get_volume(0).set_capacity(0);
    network_.set_connected(0, 1, true);
  }

 private:
  void TestBody() override {}
};

TEST(BulkMigrationTest, KeepsEveryMessageAndKeyAfterACrashAtAnyStep) {
  for (const auto& [format, node] : {std::pair(1, 0U), {1, 1}, {3, 0}, {3, 1}}) {
    std::size_t operation_number = 0;
    for (bool has_crashed = true; has_crashed && !HasFailure();) {
      SCOPED_TRACE(fmt::format("format {}, node {}, operation {}", format, node, ++operation_number));
      UpgradedPair pair(format);
      has_crashed = pair.crash_during_first_start(node, operation_number);
      format == 1 ? pair.check_format_1_contents() : pair.check_format_3_contents();
    }
    EXPECT_GT(operation_number, 20);
  }
}

TEST(BulkMigrationTest, ConsumedWatermarkWaitsUntilTheReceiverHasSeenIt) {
  UpgradedPair().check_early_acknowledgement();
}

TEST(BulkMigrationTest, NeedsNoSpaceForEachMessage) {
  MemoryVolume volume;
  volume.restore_snapshot(load_released_store(1, "sender-"));
  Database(kDatabaseName, volume.get_vfs_name(StoreAccess::kReadWrite))
      .execute_script(
          "PRAGMA locking_mode = EXCLUSIVE;"
          "WITH RECURSIVE numbers(n) AS (VALUES (1000) UNION ALL SELECT n + 1 FROM numbers WHERE n < 100000)"
          "INSERT INTO messages SELECT 999, n, 0, 0, n, 0, n % 6, 0, 0, 0, 0 FROM numbers;"
          "PRAGMA wal_checkpoint(TRUNCATE)");
  volume.set_capacity(volume.get_used_bytes() + 250'000);
  EXPECT_NO_THROW(open_database(volume, kDatabaseName, StoreAccess::kReadWrite));
}

TEST(BulkMigrationTest, SenderWithoutSpaceToMigrateStillDelivers) {
  UpgradedPair pair;
  pair.fill_sender_disk();
  EXPECT_THAT(pair.consume_sizes(), ElementsAre(103, 40'000, 105, 107));
  UpgradedPair format_3_pair(3);
  format_3_pair.fill_sender_disk();
  EXPECT_THAT(format_3_pair.consume_sizes(), ElementsAre(103, 40'000, 107));
}

}  // namespace
}  // namespace kestrel
