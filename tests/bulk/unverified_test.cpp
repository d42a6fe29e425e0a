// Pairs of histories that the nodes cannot tell apart. Both get the same answer, which says what is not known, and a
// history that the nodes can verify gets no such mark.
#include <gtest/gtest.h>

#include "transfer_fixture.hpp"

namespace kestrel {
namespace {

class BulkUnverifiedTest : public BulkTransferTest {
 protected:
  BulkUnverifiedTest() {
    network_.get_node(0).wall_offset = 500'000h;
    post_message(1);
    end_outage();
    consume_inbox();
  }

  MessageId post_during_outage() {
    network_.run_for(2s, 100ms);
    network_.set_connected(0, 1, false);
    return post_message(10);
  }

  void reboot_sender(Duration downtime, Duration clock_step) {
    network_.cut_power(0);
    network_.advance_time(downtime);
    network_.get_node(0).wall_offset += clock_step;
    network_.start_node(0);
    network_.run_for(1s, 100ms);
  }

  void end_outage() {
    network_.set_connected(0, 1, true);
    network_.run_for(3s, 100ms);
  }

  InboxMessage consume_message() {
    const InboxMessage message = read_inbox().value();
    EXPECT_TRUE(network_.get_core(1).acknowledge_message({"node-0", "log"}, message.id, network_.get_time(1)));
    return message;
  }
};

TEST_F(BulkUnverifiedTest, RestartsOfEitherDaemonAndARebootOfTheReceiverMarkNothing) {
  const MessageId id = post_during_outage();
  network_.restart_node(0);
  network_.restart_node(1);
  reboot_node(1);
  post_message(20);
  EXPECT_FALSE(get_info(id).is_lifetime_unverified);
  end_outage();
  for (int count = 0; count < 2; ++count) {
    const InboxMessage message = consume_message();
    EXPECT_FALSE(message.is_age_unverified || message.is_gap_unverified || message.is_stream_start);
  }
}

TEST_F(BulkUnverifiedTest, StoredMessageIsUnverifiedUntilThePeerHasMeasuredTheDowntime) {
  for (const auto& [downtime, step] : {std::pair(300s, 0s), {0s, 300s}, {300s, -300s}}) {
    network_.update_settings(1, {.max_bytes = 0});
    const MessageId id = post_during_outage();
    reboot_sender(downtime, step);
    EXPECT_TRUE(get_info(id).is_lifetime_unverified);
    end_outage();
    network_.restart_node(0);
    EXPECT_FALSE(get_info(id).is_lifetime_unverified);
    network_.update_settings(1, {});
    end_outage();
    EXPECT_FALSE(consume_message().is_age_unverified);
  }
}

TEST_F(BulkUnverifiedTest, ExpiryByAWallClockAloneStaysMarkedUntilTheRetry) {
  for (const auto& [downtime, step] : {std::pair(5s, 3600s), {3605s, 0s}}) {
    const MessageId id = post_during_outage();
    reboot_sender(downtime, step);
    reboot_node(1);
    end_outage();
    network_.run_for(700s, 10s);
    network_.restart_node(0);
    EXPECT_EQ(get_info(id).state, MessageState::kExpired);
    EXPECT_TRUE(get_info(id).is_lifetime_unverified);
    ASSERT_EQ(retry_messages(), 1);
    EXPECT_FALSE(get_info(id).is_lifetime_unverified);
    end_outage();
    EXPECT_FALSE(consume_message().is_age_unverified);
  }
}

TEST_F(BulkUnverifiedTest, DeliveredMessageThatAReadOnlyStoreSkipsIsMarkedToo) {
  for (const bool is_clock_set_back : {false, true}) {
    const MessageId id = post_message(10);
    network_.run_for(2s, 100ms);
    network_.set_connected(0, 1, false);
    get_volume(0).set_fault_injector([](DiskOperation operation) {
      return operation == DiskOperation::kWrite ? DiskOutcome::kFail : DiskOutcome::kSucceed;
    });
    reboot_sender(5s, 1h);
    network_.cut_power(1);
    network_.restart_node(1, {});
    network_.set_connected(0, 1, true);
    network_.run_for(15s, 100ms);
    get_volume(0).set_fault_injector({});
    if (is_clock_set_back) reboot_sender(0s, -1h);
    network_.run_for(15s, 100ms);
    EXPECT_EQ(get_info(id).state, MessageState::kExpired);
    EXPECT_TRUE(get_info(id).is_lifetime_unverified);
  }
}

TEST_F(BulkUnverifiedTest, ExpiryThatThePeerOrTheUptimeProvesIsNotMarked) {
  for (const bool is_peer_away : {false, true}) {
    const MessageId id = post_during_outage();
    reboot_sender(1h, 0s);
    is_peer_away ? network_.run_for(602s, 2s) : end_outage();
    EXPECT_EQ(get_info(id).state, MessageState::kExpired);
    EXPECT_FALSE(get_info(id).is_lifetime_unverified);
    end_outage();
  }
}

TEST_F(BulkUnverifiedTest, AgeIsUnverifiedIfBothNodesHaveRebooted) {
  for (const auto& [downtime, step] : {std::pair(5s, 0s), {3605s, -3600s}}) {
    post_during_outage();
    reboot_sender(downtime, step);
    reboot_node(1);
    post_message(20);
    end_outage();
    network_.restart_node(1);
    EXPECT_TRUE(consume_message().is_age_unverified);
    EXPECT_FALSE(consume_message().is_age_unverified);
  }
}

// The peer measures only the sum of the two downtimes.
TEST_F(BulkUnverifiedTest, AgeOfAPostBetweenTwoRebootsIsUnverifiedOnlyIfTheirSumExceedsTheLifetime) {
  for (const auto& [first, second] : {std::pair(100s, 100s), {3600s, 5s}, {5s, 3600s}}) {
    network_.run_for(2s, 100ms);
    network_.set_connected(0, 1, false);
    reboot_sender(first, -first);
    post_message(10);
    reboot_sender(second, -second);
    end_outage();
    EXPECT_EQ(consume_message().is_age_unverified, first + second > 600s);
  }
}

// An image keeps the record of a clean stop, so that record proves nothing.
TEST_F(BulkUnverifiedTest, GapIsUnverifiedOnceAfterARebootOrARestoredImage) {
  for (const auto& [is_restored, is_clean] : {std::pair(false, false), {true, false}, {false, true}, {true, true}}) {
    const MessageId held_id = post_during_outage();
    if (is_clean) network_.stop_node(0);
    const MemoryVolume::Image image = get_volume(0).take_image();
    if (is_clean && is_restored) reboot_node(0);
    if (is_restored) post_message(20);
    network_.cut_power(0);
    get_volume(0).restore_image(image);
    network_.start_node(0);
    post_message(30);
    network_.restart_node(0);
    post_message(40);
    end_outage();
    network_.restart_node(1);
    EXPECT_EQ(read_inbox().value().id, held_id);
    for (const bool is_expected : {false, true, false}) {
      const InboxMessage message = consume_message();
      EXPECT_EQ(message.is_gap_unverified, is_expected);
      EXPECT_FALSE(message.follows_gap);
    }
  }
}

TEST_F(BulkUnverifiedTest, MarkOfAMessageThatExpiredWhileTheReceiverHadAnotherDiskIsNotLost) {
  reboot_node(0);
  post_message(10);
  end_outage();
  const MemoryVolume::Snapshot backup = get_volume(1).take_snapshot();
  network_.run_for(602s, 2s);
  network_.restart_node(1, {});
  end_outage();
  network_.restart_node(1, backup);
  post_message(20);
  end_outage();
  const InboxMessage message = consume_message();
  EXPECT_EQ(message.payload.size(), 20);
  EXPECT_TRUE(message.is_gap_unverified);
}

TEST_F(BulkUnverifiedTest, StreamStartsAnewOnlyIfBothNodesHaveLostIt) {
  for (const bool is_sender_wiped : {false, true}) {
    network_.run_for(1s, 100ms);
    for (const std::size_t node : {0, 1}) network_.cut_power(node);
    network_.restart_node(1, {});
    is_sender_wiped ? network_.restart_node(0, {}) : network_.start_node(0);
    post_message(10);
    post_message(20);
    end_outage();
    const InboxMessage message = consume_message();
    EXPECT_EQ(message.is_stream_start, is_sender_wiped);
    EXPECT_FALSE(is_sender_wiped && (message.is_gap_unverified || message.is_possible_repeat));
    EXPECT_FALSE(consume_message().is_stream_start);
  }
}

}  // namespace
}  // namespace kestrel
