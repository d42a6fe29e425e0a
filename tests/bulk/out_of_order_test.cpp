// A reader that acknowledges messages before earlier ones of their stream.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "transfer_fixture.hpp"

namespace kestrel {
namespace {

using testing::ElementsAre;

class BulkOutOfOrderTest : public BulkTransferTest {
 protected:
  std::vector<MessageId> deliver_messages(std::size_t count) {
    std::vector<MessageId> ids;
    EXPECT_TRUE(network_.get_core(0).run_batch(
        [&] { std::generate_n(std::back_inserter(ids), count, [&] { return post_message(10); }); },
        network_.get_time(0)));
    network_.run_for(3s, 100ms);
    return ids;
  }

  void acknowledge_message(MessageId id) {
    ASSERT_TRUE(network_.get_core(1).acknowledge_message({"node-0", "log"}, id, network_.get_time(1)));
  }
};

TEST_F(BulkOutOfOrderTest, SenderReportsTheAcknowledgementAndFreesThePayload) {
  const std::vector<MessageId> ids = deliver_messages(3);
  acknowledge_message(ids[1]);
  network_.run_for(1s, 100ms);
  network_.restart_node(0);
  EXPECT_FALSE(get_info(ids[0]).is_acknowledged);
  EXPECT_TRUE(get_info(ids[1]).is_acknowledged);
  EXPECT_FALSE(get_info(ids[2]).is_acknowledged);
  EXPECT_EQ(get_status(0).usage.delivered.count, 2);
}

TEST_F(BulkOutOfOrderTest, ThousandsOfSeparateAcknowledgementsAreReportedAfterARestart) {
  const std::vector<MessageId> ids = deliver_messages(4000);
  network_.set_connected(0, 1, false);
  ASSERT_TRUE(network_.get_core(1).run_batch(
      [&] {
        for (std::size_t index = 1; index < ids.size(); index += 2) acknowledge_message(ids[index]);
      },
      network_.get_time(1)));
  network_.restart_node(1);
  network_.set_connected(0, 1, true);
  network_.run_for(3s, 100ms);
  for (std::size_t index = 0; index < ids.size(); ++index) {
    ASSERT_EQ(get_info(ids[index]).is_acknowledged, index % 2 == 1) << "index " << index;
  }
}

TEST_F(BulkOutOfOrderTest, MessageNeitherReturnsNorCountsAsExpiredAfterTheReceiverLosesItsDisk) {
  for (const bool is_wiped : {false, true}) {
    const std::vector<MessageId> ids = deliver_messages(3);
    const MemoryVolume::Snapshot backup = is_wiped ? MemoryVolume::Snapshot{} : get_volume(1).take_snapshot();
    acknowledge_message(ids[1]);
    network_.run_for(1s, 100ms);
    network_.restart_node(1, backup);
    network_.run_for(3s, 100ms);
    acknowledge_message(ids[0]);
    network_.run_for(1s, 100ms);
    EXPECT_EQ(read_inbox().value().expired_count, 0);
    network_.restart_node(1, {});
    network_.run_for(3s, 100ms);
    EXPECT_EQ(read_inbox().value().expired_count, 0);
    EXPECT_THAT(consume_inbox(), ElementsAre(ids[2]));
  }
}

TEST_F(BulkOutOfOrderTest, MarksOfAnUnreadMessagePassToTheNext) {
  const std::vector<MessageId> ids = deliver_messages(4);
  ASSERT_TRUE(
      network_.get_core(1).purge_messages({.mailbox = Mailbox::kInbox, .id = ids[1]}, {}, network_.get_time(1)));
  acknowledge_message(ids[2]);
  acknowledge_message(ids[0]);
  EXPECT_EQ(read_inbox().value().expired_count, 1);
  network_.run_for(1s, 100ms);
  EXPECT_EQ(get_info(ids[1]).state, MessageState::kExpired);
}

TEST_F(BulkOutOfOrderTest, RetriedMessageIsReportedWhicheverCopiesHaveArrived) {
  for (const bool has_second_copy_arrived : {false, true}) {
    deliver_messages(1);
    // The first copy arrives, and its Ack does not.
    network_.get_channel(1, 0).is_up = false;
    const MessageId id = post_message(20);
    network_.run_for(602s, 1s);
    ASSERT_EQ(retry_messages(), 1);
    if (has_second_copy_arrived) network_.run_for(1s, 100ms);
    acknowledge_message(id);
    network_.get_channel(1, 0).is_up = true;
    network_.run_for(3s, 100ms);
    EXPECT_TRUE(get_info(id).is_acknowledged);
    EXPECT_EQ(consume_inbox().size(), 1);
  }
}

}  // namespace
}  // namespace kestrel
