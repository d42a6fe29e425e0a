// Stores whose quota or disk is small.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "transfer_fixture.hpp"

namespace kestrel {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr std::uint64_t kMebibyte = 1 << 20;

std::size_t consume_messages(TestNetwork& network, std::size_t node, std::size_t peer) {
  const StreamAddress address{network.get_node(peer).name, "log"};
  BulkCore& core = network.get_core(node);
  std::size_t count = 0;
  while (const auto message = core.read_inbox(address, network.get_time(node)).value_or(std::nullopt)) {
    if (!core.acknowledge_message(address, message->id, network.get_time(node))) break;
    ++count;
  }
  return count;
}

// Posts until the store refuses, and returns the number of messages confirmed.
std::size_t fill_outbox(TestNetwork& network, std::size_t node, std::size_t peer, std::size_t size) {
  const Bytes payload(size);
  BulkCore& core = network.get_core(node);
  std::size_t count = 0;
  for (std::size_t batch_count = 1; batch_count > 0; count += batch_count, network.run_for(1s, 1s)) {
    batch_count = 0;
    const auto post_batch = [&] {
      while (batch_count * (size + 100) < 200'000 &&
             core.post_message({network.get_node(peer).name, "log"}, payload, {}, network.get_time(node))) {
        ++batch_count;
      }
    };
    EXPECT_TRUE(core.run_batch(post_batch, network.get_time(node)));
  }
  return count;
}

class BulkSpaceTest : public BulkTransferTest {
 protected:
  // Runs a retry or a purge to its end, and repeats a page once after a full disk, as BulkService does.
  std::uint64_t run_scan(decltype(&BulkCore::retry_messages) method, std::size_t node,
                         const MessageFilter& filter = {}) {
    std::uint64_t count = 0;
    for (std::optional<ScanCursor> cursor = ScanCursor{}; cursor;) {
      auto progress = std::invoke(method, network_.get_core(node), filter, *cursor, network_.get_time(node));
      if (!progress) progress = std::invoke(method, network_.get_core(node), filter, *cursor, network_.get_time(node));
      if (!progress) break;
      count += progress->message_count;
      cursor = progress->next;
    }
    return count;
  }

  void take_free_space(std::size_t node) { get_volume(node).set_capacity(get_volume(node).get_used_bytes()); }
};

TEST(BulkSmallDiskTest, ManyPeersBeginNoMoreThanTheDiskCanFinish) {
  constexpr std::size_t kSenderCount = 8;
  TestNetwork network(kSenderCount + 1);
  network.get_node(0).volume.set_capacity(12 * kMebibyte);
  network.run_for(2s, 100ms);
  for (std::size_t node = 1; node <= kSenderCount; ++node) {
    network.get_channel(node, 0).rate = 2e6;
    ASSERT_TRUE(
        network.get_core(node).post_message({"node-0", "log"}, Bytes(2 * kMebibyte), {}, network.get_time(node)));
  }
  std::size_t count = 0;
  for (int second = 0; second < 60 && count < kSenderCount; ++second, network.run_for(1s, 50ms)) {
    for (std::size_t node = 1; node <= kSenderCount; ++node) count += consume_messages(network, 0, node);
  }
  EXPECT_EQ(count, kSenderCount);
  EXPECT_EQ(network.get_core(0).get_status().counters.store_error_count, 0);
}

TEST_F(BulkSpaceTest, OutboxLeavesTheSpaceOfAMessageThatIsArriving) {
  get_volume(1).set_capacity(20 * kMebibyte);
  network_.get_channel(0, 1).rate = 10'000;
  network_.set_connected(1, 2, false);
  const MessageId id = post_message(kMaxMessageBytes);
  network_.run_for(2s, 100ms);
  fill_outbox(network_, 1, 2, 30'000);
  network_.get_channel(0, 1).rate = 1e7;
  network_.run_for(5s, 50ms);
  EXPECT_THAT(consume_inbox(), ElementsAre(id));
  EXPECT_EQ(get_status(1).counters.store_error_count, 0);
}

TEST(BulkSmallDiskTest, TwoNodesWhoseOutboxesFilledTheirDisksDrain) {
  for (const auto& sizes :
       {std::array<std::size_t, 2>{kMebibyte, kMebibyte}, {3000, 2 * kMebibyte}, {50'000, 50'000}}) {
    TestNetwork network;
    network.set_connected(0, 1, false);
    std::size_t remaining_count = 0;
    for (const std::size_t node : {0, 1}) {
      network.get_node(node).volume.set_capacity(16 * kMebibyte);
      remaining_count += fill_outbox(network, node, 1 - node, sizes.at(node));
    }
    network.set_connected(0, 1, true);
    for (int step = 0; step < 400 && remaining_count > 0; ++step, network.run_for(500ms, 50ms)) {
      remaining_count -= consume_messages(network, 0, 1) + consume_messages(network, 1, 0);
    }
    EXPECT_EQ(remaining_count, 0) << sizes[0] << " and " << sizes[1] << " bytes";
  }
}

TEST_F(BulkSpaceTest, OutboxThatFilledTheDiskCanExpireBeRetriedAndBePurged) {
  get_volume(0).set_capacity(12 * kMebibyte);
  network_.set_connected(0, 1, false);
  const std::size_t count = fill_outbox(network_, 0, 1, 16);
  network_.run_for(602s, 2s);
  EXPECT_EQ(run_scan(&BulkCore::retry_messages, 0), count);
  network_.restart_node(0);
  EXPECT_EQ(run_scan(&BulkCore::purge_messages, 0), count);
}

TEST_F(BulkSpaceTest, PurgeWorksAfterAnotherProgramTakesTheFreeSpaceDuringALargeCommit) {
  network_.set_connected(0, 1, false);
  for (const std::size_t size : {3000, 20'000, 1'000'000}) {
    for (int sync_number = 1; sync_number <= 4; ++sync_number) {
      get_volume(0).set_capacity(100 * kMebibyte);
      network_.run_for(20s, 1s);
      post_message(10);
      get_volume(0).set_fault_injector([&, sync_count = 0](DiskOperation operation) mutable {
        if (operation == DiskOperation::kSync && ++sync_count == sync_number) take_free_space(0);
        return DiskOutcome::kSucceed;
      });
      const std::size_t count = 6'000'000 / size;
      const auto post_messages = [&] {
        for (std::size_t index = 0; index < count; ++index) post_message(size);
      };
      const bool is_committed = network_.get_core(0).run_batch(post_messages, network_.get_time(0)).has_value();
      get_volume(0).set_fault_injector({});
      network_.restart_node(0);
      network_.run_for(15s, 1s);
      ASSERT_EQ(run_scan(&BulkCore::purge_messages, 0), 1 + (is_committed ? count : 0))
          << size << " bytes, sync " << sync_number;
    }
  }
}

TEST_F(BulkSpaceTest, InboxDrainsAndOutboxIsPurgedWhileAnotherProgramTakesAllFreedSpace) {
  for (const bool restarts : {false, true}) {
    get_volume(1).set_capacity(100 * kMebibyte);
    network_.set_connected(1, 2, false);
    constexpr std::size_t kCount = 300;
    for (std::size_t index = 0; index < kCount; ++index) {
      const std::size_t size = index % 10 == 0 ? 50'000 : 10 * index;
      ASSERT_TRUE(try_post(size, "log", fmt::format("{}-{}", restarts, index)));
      network_.run_for(index == 0 ? 20s : 0s, 100ms);
      ASSERT_TRUE(network_.get_core(1).post_message({"node-2", "log"}, Bytes(size), {}, network_.get_time(1)));
    }
    network_.run_for(20s, 100ms);
    get_volume(1).set_capacity(0);
    std::size_t count = 0;
    for (int second = 0; second < 5; ++second, network_.run_for(1s, 100ms)) {
      if (restarts && second < 3) network_.restart_node(1);
      count += consume_messages(network_, 1, 0);
    }
    EXPECT_EQ(count, kCount);
    EXPECT_EQ(run_scan(&BulkCore::purge_messages, 1), kCount);
  }
}

TEST_F(BulkSpaceTest, StoreReopensOnceItsDiskRecoversAlthoughItsSessionIsBusy) {
  for (const Duration failure_time : {5s, 35s, 200s}) {
    get_volume(1).set_fault_injector([](DiskOperation operation) {
      return operation == DiskOperation::kWrite ? DiskOutcome::kFail : DiskOutcome::kSucceed;
    });
    int stream_index = 0;
    const auto post_for = [&](Duration duration) {
      for (Duration time{}; time < duration; time += 1s, network_.run_for(1s, 100ms)) {
        post_message(10, fmt::format("{}-{}", failure_time / 1s, ++stream_index));
      }
    };
    post_for(failure_time);
    ASSERT_FALSE(get_status(1).is_available);
    get_volume(1).set_fault_injector({});
    post_for(2s);
    EXPECT_TRUE(get_status(1).is_available) << "after " << failure_time / 1s << " s";
  }
}

TEST_F(BulkSpaceTest, UnreadStreamsOfAllPeersLeaveRoomForAStreamThatIsRead) {
  TestNetwork network(5);
  network.update_settings(0, {.max_bytes = 6'000'000});
  for (std::size_t node = 1; node < network.get_node_count(); ++node) {
    for (int count = 0; count < 150; ++count) {
      ASSERT_TRUE(network.get_core(node).post_message({"node-0", "unread"}, Bytes(20'000), {}, network.get_time(node)));
    }
    network.run_for(3s, 50ms);
  }
  for (int round = 0; round < 3; ++round) {
    for (std::size_t node = 1; node < network.get_node_count(); ++node) {
      ASSERT_TRUE(network.get_core(node).post_message({"node-0", "log"}, Bytes(10'000), {}, network.get_time(node)));
      network.run_for(2s, 50ms);
      EXPECT_EQ(consume_messages(network, 0, node), 1) << "node " << node;
    }
  }
}

TEST_F(BulkSpaceTest, StatusShowsAFullOutboxWhateverLimitsIt) {
  network_.set_connected(0, 1, false);
  for (const std::uint64_t max_bytes : {1'000'000, 8'000'000, 40'000'000}) {
    network_.update_settings(0, {.max_bytes = max_bytes});
    EXPECT_LT(get_status(0).outbox_fill_ratio, 0.5);
    fill_outbox(network_, 0, 1, 30'000);
    EXPECT_GT(get_status(0).outbox_fill_ratio, 0.9);
  }
  network_.update_settings(0, {});
  get_volume(0).set_capacity(60 * kMebibyte);
  fill_outbox(network_, 0, 1, 1'000'000);
  EXPECT_TRUE(get_status(0).is_disk_full);
}

TEST_F(BulkSpaceTest, RaisedQuotaResumesAnUnreadStream) {
  network_.update_settings(1, {.max_bytes = 200'000'000});
  network_.get_channel(0, 1).rate = 5e7;
  const Bytes payload(kMebibyte);
  for (int count = 0; count < 70; ++count) {
    ASSERT_TRUE(network_.get_core(0).post_message({"node-1", "log"}, payload, {}, network_.get_time(0)));
  }
  network_.run_for(6s, 50ms);
  ASSERT_LT(get_status(1).usage.inbox.count, 70);
  network_.update_settings(1, {});
  network_.run_for(3s, 50ms);
  EXPECT_EQ(get_status(1).usage.inbox.count, 70);
}

TEST_F(BulkSpaceTest, ShortMessageDoesNotWaitForWhatAFasterLinkLeftInTheQueue) {
  network_.get_channel(0, 1).rate = 6e6;
  const std::vector ids = {post_message(4'000'000), post_message(4'000'000), post_message(4'000'000)};
  network_.run_for(1200ms);
  network_.get_channel(0, 1).rate = 8000;
  network_.run_for(2s);
  const MessageId id = post_message(100, "orders");
  network_.run_for(10s);
  EXPECT_THAT(consume_inbox("orders"), ElementsAre(id));
  network_.get_channel(0, 1).rate = 6e6;
  network_.run_for(5s);
  EXPECT_EQ(consume_inbox(), ids);
}

TEST_F(BulkSpaceTest, OnlyAStreamThatHasStartedSinceCountsAsWaiting) {
  network_.get_channel(0, 1).rate = 100'000;
  post_message(1'000'000);
  network_.run_for(3s);
  const TimePoint time = network_.get_time(0);
  for (const char* stream : {"log", "orders"}) {
    EXPECT_FALSE(network_.get_core(0).get_channel_handler().has_waiting_data(PeerId{1}, time));
    network_.run_for(1s);
    post_message(100, stream);
    network_.run_for(1s);
  }
  EXPECT_TRUE(network_.get_core(0).get_channel_handler().has_waiting_data(PeerId{1}, time));
}

TEST_F(BulkSpaceTest, PartialMessageOfALostPeerEndsWithItsLifetimeOrAPurge) {
  network_.get_channel(0, 1).rate = 100'000;
  for (const int ending : {0, 1, 2}) {
    network_.set_connected(0, 1, true);
    post_message(1'000'000);
    network_.run_for(4s, 100ms);
    network_.set_connected(0, 1, false);
    if (ending == 1) network_.restart_node(1);
    network_.run_for(590s, 1s);
    ASSERT_GT(get_status(1).used_bytes, 1'000'000);
    if (ending == 2) {
      run_scan(&BulkCore::purge_messages, 1, {.mailbox = Mailbox::kInbox});
    } else {
      network_.run_for(20s, 1s);
    }
    EXPECT_EQ(get_status(1).used_bytes, 0) << "ending " << ending;
  }
  EXPECT_THAT(network_.get_node(1).log, IsEmpty());
}

}  // namespace
}  // namespace kestrel
