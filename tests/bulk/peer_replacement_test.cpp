// A node that takes the name of a removed peer, and the status during a rename.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "transfer_fixture.hpp"

namespace kestrel {
namespace {

// The parameter is whether the spare's message is purged.
class BulkOfflineSpareTest : public BulkTransferTest, public testing::WithParamInterface<bool> {};

TEST_P(BulkOfflineSpareTest, NameKeepsItsMessagesAlthoughOneWasPostedToTheSpare) {
  BulkCore& core = network_.get_core(0);
  network_.set_connected(0, 1, false);
  const MessageId spare_id = try_post(1, "log", "key")->id;
  ASSERT_TRUE(!GetParam() || core.purge_messages({}, {}, network_.get_time(0)));
  const auto inbound_receipt = network_.get_core(2).post_message({"node-0", "log"}, Bytes(2), {}, network_.get_time(2));
  network_.run_for(1s);
  network_.set_connected(0, 2, false);
  const auto receipt = core.post_message({"node-2", "log"}, make_payload(3, 3), {}, network_.get_time(0));

  core.update_settings({}, {{PeerId{1}, "node-2", network_.get_node(1).public_key}}, network_.get_time(0));
  network_.set_connected(0, 1, true);
  network_.run_for(3s);
  std::vector ids = {receipt.value().id};
  if (!GetParam()) {
    ids.insert(ids.begin(), spare_id);
    EXPECT_EQ(core.post_message({"node-2", "log"}, make_payload(1, 1), "key", network_.get_time(0))->id, spare_id);
  }
  for (const MessageId id : ids) {
    EXPECT_EQ(read_inbox().value().id, id);
    EXPECT_FALSE(read_inbox().value().follows_gap);
    ASSERT_TRUE(network_.get_core(1).acknowledge_message({"node-0", "log"}, id, network_.get_time(1)));
  }
  EXPECT_FALSE(read_inbox());
  const auto message = core.read_inbox({"node-2", "log"}, network_.get_time(0)).value();
  EXPECT_TRUE(message && message->id == inbound_receipt.value().id);
  network_.run_for(1s);
  network_.get_node(2).name = "retired";
  network_.get_node(2).public_key = {9};
  network_.get_node(1).name = "node-2";
  network_.restart_node(0);
  EXPECT_TRUE(
      network_.get_core(0).get_message_info({"node-2", "log"}, ids.front(), network_.get_time(0))->is_acknowledged);
  EXPECT_EQ(get_status(0).counters.corrupt_store_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Purges, BulkOfflineSpareTest, testing::Bool());

TEST_F(BulkTransferTest, AvailableStoreListsItsBacklogThroughoutARename) {
  network_.set_connected(0, 1, false);
  post_message(10);
  int operation_count = 0;
  get_volume(0).set_fault_injector([&](DiskOperation) {
    const BulkStatus status = get_status(0);
    EXPECT_TRUE(!status.is_available || status.peers.size() == 1);
    ++operation_count;
    return DiskOutcome::kSucceed;
  });
  network_.get_node(2).name = "renamed";
  network_.update_settings(0, {});
  get_volume(0).set_fault_injector({});
  EXPECT_GT(operation_count, 0);
  EXPECT_TRUE(get_status(0).is_available);
}

}  // namespace
}  // namespace kestrel
