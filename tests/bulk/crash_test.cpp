// Stops a node at each write and sync of a transfer, and drops the writes that were not synced. Also fails each
// read, write and sync once while the node keeps running.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "delivery_checker.hpp"

namespace kestrel {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

constexpr std::size_t kSender = 0;
constexpr std::size_t kReceiver = 1;

enum class CrashKind : std::uint8_t {
  kDropAll,
  kDropHalf,
  kKillThenDropAll,  // The restarted daemon sees the unsynced writes, and loses power after its first operations.
};

struct CrashPlan {
  std::size_t node = 0;
  std::size_t operation_number = 0;  // The first write or sync that does not happen.
  CrashKind kind{};
  std::size_t removed_sync_number = 0;  // The sync that reports success and does nothing, or 0.
};

struct CrashResult {
  bool has_crashed = false;
  std::vector<std::size_t> sync_operation_numbers;
  std::vector<std::string> violations;
};

// The transfer covers creating the store, small and large messages, a checkpoint, and shrinking the idle store.
CrashResult run_transfer(const CrashPlan& plan) {
  TestNetwork network(2, plan.operation_number);
  network.get_channel(kSender, kReceiver).rate = 500'000;
  DeliveryChecker checker(network);
  checker.add_stream(kSender, kReceiver, "log");

  CrashResult result;
  std::size_t operation_count = 0;
  MemoryVolume& volume = network.get_node(plan.node).volume;
  volume.set_fault_injector([&](DiskOperation operation) {
    if (operation == DiskOperation::kRead) return DiskOutcome::kSucceed;
    if (++operation_count >= plan.operation_number) return DiskOutcome::kFail;
    if (operation != DiskOperation::kSync) return DiskOutcome::kSucceed;
    result.sync_operation_numbers.push_back(operation_count);
    return result.sync_operation_numbers.size() == plan.removed_sync_number ? DiskOutcome::kIgnore
                                                                            : DiskOutcome::kSucceed;
  });
  const auto crash_if_due = [&] {
    if (operation_count < plan.operation_number || std::exchange(result.has_crashed, true)) return;
    volume.set_fault_injector({});
    if (plan.kind == CrashKind::kKillThenDropAll) {
      network.restart_node(plan.node);
      plan.node == kSender ? checker.post_message(0, 10) : void(checker.read_message(0));
    }
    network.cut_power(plan.node, plan.kind == CrashKind::kDropHalf ? 0.5 : 0);
    network.start_node(plan.node);
  };

  constexpr std::array<std::size_t, 10> kSizes = {100, 0, 300'000, 5000, 40'000, 1, 200'000, 10, 10, 10};
  for (std::size_t step = 0; step < 40; ++step) {
    if (step < kSizes.size()) checker.post_message(0, kSizes[step]);
    crash_if_due();
    network.advance_time(step < 30 ? 100ms : 2s);
    crash_if_due();
    checker.read_message(0);
    crash_if_due();
  }
  volume.set_fault_injector({});
  checker.drain_streams();
  result.violations = checker.get_violations();
  if (network.get_core(plan.node).get_status().counters.corrupt_store_count > 0) {
    result.violations.emplace_back("the store became corrupt");
  }
  return result;
}

class BulkCrashTest : public testing::TestWithParam<std::tuple<std::size_t, CrashKind>> {};

TEST_P(BulkCrashTest, LosesAndRepeatsNothingAtAnyWriteOrSync) {
  CrashPlan plan{.node = std::get<0>(GetParam()), .kind = std::get<1>(GetParam())};
  for (bool has_crashed = true; has_crashed;) {
    ++plan.operation_number;
    const CrashResult result = run_transfer(plan);
    ASSERT_THAT(result.violations, IsEmpty()) << "crash at operation " << plan.operation_number;
    has_crashed = result.has_crashed;
  }
  RecordProperty("crash_point_count", std::to_string(plan.operation_number - 1));
  EXPECT_GT(plan.operation_number, 100);
}

INSTANTIATE_TEST_SUITE_P(Nodes, BulkCrashTest,
                         testing::Combine(testing::Values(kSender, kReceiver),
                                          testing::Values(CrashKind::kDropAll, CrashKind::kDropHalf,
                                                          CrashKind::kKillThenDropAll)));

// Fails `failure_count` operations of one kind, from number `operation_number` on. Returns whether any failed.
bool run_transfer_with_errors(std::size_t node, DiskOperation kind, std::size_t operation_number,
                              std::size_t failure_count) {
  TestNetwork network(2, operation_number);
  DeliveryChecker checker(network);
  checker.add_stream(kSender, kReceiver, "log");
  std::size_t operation_count = 0;
  network.get_node(node).volume.set_fault_injector([&](DiskOperation operation) {
    if (operation != kind) return DiskOutcome::kSucceed;
    ++operation_count;
    const bool is_failing = operation_count >= operation_number && operation_count < operation_number + failure_count;
    return is_failing ? DiskOutcome::kFailAndMarkClean : DiskOutcome::kSucceed;
  });
  // Each restart empties SQLite's cache, so that every table is read.
  for (const std::size_t size : {100, 100'000, 20'000}) {
    checker.post_message(0, size);
    checker.post_message(0, 10);
    network.restart_node(node);
    network.run_for(2s, 100ms);
    network.restart_node(node);
    checker.read_message(0);
  }
  checker.drain_streams();
  EXPECT_THAT(checker.get_violations(), IsEmpty()) << "operation " << operation_number;
  EXPECT_THAT(network.get_node(node).log, Not(Contains(HasSubstr("moved to")))) << "operation " << operation_number;
  return operation_count >= operation_number;
}

class BulkIoErrorTest : public testing::TestWithParam<std::tuple<std::size_t, DiskOperation, std::size_t>> {};

TEST_P(BulkIoErrorTest, LosesAndRepeatsNothingAndKeepsTheStore) {
  const auto [node, kind, failure_count] = GetParam();
  std::size_t operation_number = 1;
  while (run_transfer_with_errors(node, kind, operation_number, failure_count) && !HasFailure()) ++operation_number;
  RecordProperty("error_point_count", std::to_string(operation_number - 1));
  EXPECT_GT(operation_number, 20);
}

INSTANTIATE_TEST_SUITE_P(Reads, BulkIoErrorTest,
                         testing::Combine(testing::Values(kSender, kReceiver), testing::Values(DiskOperation::kRead),
                                          testing::Values(1, 12)));
INSTANTIATE_TEST_SUITE_P(Writes, BulkIoErrorTest,
                         testing::Combine(testing::Values(kSender, kReceiver),
                                          testing::Values(DiskOperation::kWrite, DiskOperation::kSync),
                                          testing::Values(1)));

TEST(BulkIoErrorSettingsTest, AddingAPeerSurvivesReadErrors) {
  TestNetwork network;
  DeliveryChecker checker(network);
  checker.add_stream(kSender, kReceiver, "log");
  network.advance_time(10ms);
  // These evict the pages that a new peer needs from the cache.
  for (int index = 0; index < 300; ++index) checker.post_message(0, 20'000);
  TestNode& node = network.get_node(kSender);
  ASSERT_TRUE(node.core->get_status().is_available);
  node.volume.set_fault_injector([](DiskOperation operation) {
    return operation == DiskOperation::kRead ? DiskOutcome::kFail : DiskOutcome::kSucceed;
  });
  std::vector<BulkPeer> peers = network.list_peers(kSender);
  peers.push_back({PeerId{9}, "guest", Key{9}});
  node.core->update_settings(node.settings, peers, network.get_time(kSender));
  EXPECT_FALSE(node.core->get_status().is_available);

  node.volume.set_fault_injector({});
  network.run_for(30s);
  checker.drain_streams();
  EXPECT_THAT(checker.get_violations(), IsEmpty());
}

// Removes each sync in turn, and crashes at the operation after it.
std::vector<std::string> collect_violations_without_one_sync(std::size_t node) {
  std::vector<std::string> violations;
  std::size_t sync_number = 0;
  for (const std::size_t operation_number : run_transfer({node, SIZE_MAX}).sync_operation_numbers) {
    const CrashResult result = run_transfer({node, operation_number + 1, CrashKind::kDropAll, ++sync_number});
    violations.insert(violations.end(), result.violations.begin(), result.violations.end());
  }
  return violations;
}

TEST(BulkCrashMutationTest, DetectsOneRemovedSyncOnTheSender) {
  EXPECT_THAT(collect_violations_without_one_sync(kSender), Contains(HasSubstr("a confirmed message was lost")));
}

TEST(BulkCrashMutationTest, DetectsOneRemovedSyncOnTheReceiver) {
  EXPECT_THAT(collect_violations_without_one_sync(kReceiver), Contains(HasSubstr("the message arrived twice")));
}

}  // namespace
}  // namespace kestrel
