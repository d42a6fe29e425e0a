// Stores whose files are damaged.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "bulk/schema.hpp"
#include "transfer_fixture.hpp"

namespace kestrel {
namespace {

// Holds messages in rows and in slots, which have not been sent (node 0) or not been read (node 1).
class DamagedPair : public BulkTransferTest {
 public:
  static constexpr std::size_t kMessageCount = 120;

  explicit DamagedPair(std::size_t node) : node_(node) {
    network_.set_connected(0, 1, node == 1);
    for (std::size_t index = 0; index < kMessageCount; ++index) {
      ids_.push_back(try_post(get_size(index), "log", std::to_string(index))->id);
    }
    network_.run_for(3s, 100ms);
    network_.restart_node(node);
    network_.run_for(1s, 100ms);
    disk_ = get_volume(node).take_snapshot();
  }

  static std::size_t get_size(std::size_t index) { return (index % 40 == 20 ? 64'000 : 500) + index; }
  Bytes& get_file(const std::string& name) { return disk_.at(name); }
  MemoryVolume& get_damaged_volume() { return get_volume(node_); }
  BulkStatus get_damaged_status() { return get_status(node_); }

  void damage_payload(std::size_t index) {
    for (auto& [name, bytes] : disk_) {
      // A page split can leave a second copy.
      const Bytes prefix = make_payload(get_size(index), 16);
      while (const auto match = std::ranges::search(bytes, prefix)) match.front() ^= 1;
    }
  }

  // `step` runs between two ticks. Returns the indexes of the messages that arrive, also after one retry if `retries`.
  std::vector<std::size_t> deliver_messages(bool retries, const std::function<void(TestNetwork&)>& step = {}) {
    network_.restart_node(node_, disk_);
    network_.set_connected(0, 1, true);
    std::vector<std::size_t> indexes;
    for (int tick = 0; tick < 400; ++tick, network_.advance_time(200ms)) {
      if (step) step(network_);
      if (retries && tick == 350) retry_messages();
      BulkCore& core = network_.get_core(1);
      while (const auto message = core.read_inbox({"node-0", "log"}, network_.get_time(1)).value_or(std::nullopt)) {
        const std::size_t index = std::ranges::find(ids_, message->id) - ids_.begin();
        EXPECT_EQ(message->payload, make_payload(get_size(index), get_size(index)));
        if (indexes.empty() || indexes.back() != index) indexes.push_back(index);
        if (!core.acknowledge_message({"node-0", "log"}, message->id, network_.get_time(1))) break;
      }
    }
    return indexes;
  }

  BulkResult<MessageInfo> find_info(std::size_t index) {
    return network_.get_core(0).get_message_info({"node-1", "log"}, ids_[index], network_.get_time(0));
  }

 private:
  void TestBody() override {}

  std::size_t node_;
  std::vector<MessageId> ids_;
  MemoryVolume::Snapshot disk_;
};

std::vector<std::size_t> list_indexes_except(const std::set<std::size_t>& excluded_indexes) {
  std::vector<std::size_t> indexes;
  for (std::size_t index = 0; index < DamagedPair::kMessageCount; ++index) {
    if (!excluded_indexes.contains(index)) indexes.push_back(index);
  }
  return indexes;
}

TEST(BulkRepairTest, SenderDeliversTheReadableMessagesAndReportsTheOthers) {
  DamagedPair pair(0);
  for (const std::size_t index : {7, 60}) pair.damage_payload(index);
  EXPECT_EQ(pair.deliver_messages(true), list_indexes_except({7, 60}));
  for (const std::size_t index : {7, 60}) {
    EXPECT_EQ(pair.find_info(index)->state, MessageState::kExpired);
    EXPECT_TRUE(pair.find_info(index)->is_damaged);
  }
  EXPECT_EQ(pair.get_damaged_status().counters.corrupt_store_count, 1);
  EXPECT_NE(pair.get_damaged_volume().find_file_id("corrupt-1.db"), 0);
}

TEST(BulkRepairTest, ReceiverKeepsTheReadableMessagesAndGetsTheOthersByARetry) {
  DamagedPair pair(1);
  for (const std::size_t index : {7, 60}) pair.damage_payload(index);
  std::vector<std::size_t> expected_indexes = list_indexes_except({7, 60});
  expected_indexes.insert(expected_indexes.end(), {7, 60});
  EXPECT_EQ(pair.deliver_messages(true), expected_indexes);
}

TEST(BulkRepairTest, SectorThatNeverReadsCostsOnlyItsMessage) {
  for (const std::size_t index : {7, 60}) {
    DamagedPair pair(0);
    const std::string name = index == 60 ? kPayloadFileName : kDatabaseName;
    const Bytes& bytes = pair.get_file(name);
    const Bytes prefix = make_payload(DamagedPair::get_size(index), 400);
    const std::size_t offset = std::ranges::find_end(bytes, prefix).begin() - bytes.begin();
    bool is_damaged = false;
    const auto indexes = pair.deliver_messages(false, [&](TestNetwork&) {
      if (!std::exchange(is_damaged, true)) pair.get_damaged_volume().make_block_unreadable(name, offset);
    });
    // A page of the database holds up to eight of these payloads.
    EXPECT_GE(indexes.size(), DamagedPair::kMessageCount - (index == 60 ? 1 : 8));
    EXPECT_TRUE(pair.find_info(index)->is_damaged);
  }
}

TEST(BulkRepairTest, ReadErrorsOfAnyFrequencyAndDurationCostNothing) {
  for (const double error_ratio : {0.02, 0.2, 0.5, 0.9, 1.0}) {
    DamagedPair pair(0);
    SeededRandom random(1);
    pair.get_damaged_volume().set_fault_injector([&](DiskOperation operation) {
      const bool is_failing = operation == DiskOperation::kRead && random.draw_uniform() < error_ratio;
      return is_failing ? DiskOutcome::kFail : DiskOutcome::kSucceed;
    });
    int tick_count = 0;
    const auto indexes = pair.deliver_messages(false, [&](TestNetwork&) {
      if (++tick_count == 350) pair.get_damaged_volume().set_fault_injector({});
    });
    EXPECT_EQ(indexes, list_indexes_except({})) << error_ratio;
    EXPECT_EQ(pair.get_damaged_status().counters.corrupt_store_count, 0) << error_ratio;
  }
}

TEST_F(BulkTransferTest, ReportsALogWhoseDatabaseIsEmptyUntilAPurge) {
  network_.set_connected(0, 1, false);
  post_message(500);
  MemoryVolume::Snapshot disk = get_volume(0).take_snapshot();
  disk.at(kDatabaseName).clear();
  network_.cut_power(0);
  network_.restart_node(0, disk);
  network_.run_for(2s);
  EXPECT_EQ(get_volume(0).take_snapshot().at("corrupt-1.db-wal"), disk.at(kLogName));
  EXPECT_GT(get_status(0).lost_count, 0);
  ASSERT_TRUE(network_.get_core(0).purge_messages({.state = MessageState::kExpired}, {}, network_.get_time(0)));
  reboot_node(0);
  network_.run_for(1s);
  EXPECT_EQ(get_status(0).lost_count, 0);
}

class BulkPageDamageTest : public testing::TestWithParam<std::size_t> {};

TEST_P(BulkPageDamageTest, NoDestroyedPageLosesAMessageUnreported) {
  const std::size_t page_count = DamagedPair(GetParam()).get_file(kDatabaseName).size() / kPageBytes;
  std::size_t total_loss_count = 0;
  // The last round truncates the file instead.
  for (std::size_t page = 0; page <= page_count; ++page) {
    SCOPED_TRACE(fmt::format("page {}", page));
    DamagedPair pair(GetParam());
    Bytes& database = pair.get_file(kDatabaseName);
    if (page == page_count) database.resize(database.size() - 2 * kPageBytes);
    if (page < page_count) std::ranges::fill(std::span(database).subspan(page * kPageBytes, kPageBytes), 0);
    const std::vector<std::size_t> indexes = pair.deliver_messages(true);
    const std::set<std::size_t> received_indexes(indexes.begin(), indexes.end());
    EXPECT_EQ(received_indexes.size(), indexes.size());
    total_loss_count += indexes.empty() ? 1 : 0;
    EXPECT_TRUE(pair.get_damaged_status().is_available);
    for (const std::size_t index : list_indexes_except(received_indexes)) {
      ASSERT_EQ(GetParam(), 0) << "the sender still had message " << index;
      const auto info = pair.find_info(index);
      ASSERT_TRUE(info ? info->is_damaged : pair.get_damaged_status().lost_count > 0) << "message " << index;
    }
  }
  // The roots of the schema, the epochs, the messages and the chunks.
  EXPECT_LE(total_loss_count, 4);
}

INSTANTIATE_TEST_SUITE_P(Nodes, BulkPageDamageTest, testing::Values(0, 1));

TEST(BulkRepairTest, ErrorOrPowerLossAtAnyStepOfARepairCostsNoReadableMessage) {
  bool has_failed = true;
  for (std::size_t failure_number = 1; has_failed; ++failure_number) {
    DamagedPair pair(0);
    pair.damage_payload(0);
    SeededRandom random(failure_number);
    std::size_t operation_count = 0;
    bool is_failing = has_failed = false;
    MemoryVolume& volume = pair.get_damaged_volume();
    volume.set_fault_injector([&](DiskOperation operation) {
      const bool is_copying = volume.find_file_id("repairing.db") != 0;
      const bool is_replacing = volume.find_file_id("repaired.db") != 0;
      // Most operations of the copy are reads and writes of pages, of which a sample suffices.
      const bool is_counted =
          is_replacing || (is_copying && (operation == DiskOperation::kSync || random.draw_uniform() < 0.1));
      if (is_counted && ++operation_count == failure_number) is_failing = has_failed = true;
      return is_failing ? DiskOutcome::kFail : DiskOutcome::kSucceed;
    });
    const auto indexes = pair.deliver_messages(false, [&](TestNetwork& network) {
      if (!std::exchange(is_failing, false) || failure_number % 3 == 0) return;
      network.cut_power(0, 0.5);
      network.start_node(0);
    });
    ASSERT_EQ(indexes, list_indexes_except({0})) << "failure " << failure_number;
    ASSERT_TRUE(has_failed || failure_number > 20);
  }
}

}  // namespace
}  // namespace kestrel
