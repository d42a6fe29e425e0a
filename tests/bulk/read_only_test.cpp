// A node whose file system stays full, because another program takes all the space that the store releases.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "transfer_fixture.hpp"

namespace kestrel {
namespace {

using testing::ElementsAre;
using testing::ElementsAreArray;
using testing::IsEmpty;
using testing::SizeIs;

constexpr std::uint64_t kAmpleBytes = 1'000'000'000;

// The parameter says whether the volumes are copy-on-write.
class BulkReadOnlyTest : public BulkTransferTest, public testing::WithParamInterface<bool> {
 protected:
  BulkReadOnlyTest() {
    if (!GetParam()) return;
    for (const std::size_t node : {0, 1}) get_volume(node).enable_copy_on_write();
  }

  // The restart makes the store write.
  void restart_on_full_disk(std::size_t node) {
    get_volume(node).set_capacity(0);
    network_.restart_node(node);
  }

  // Returns a copy of the receiver's disk that holds a message which the sender knows to be acknowledged.
  MemoryVolume::Snapshot take_outdated_snapshot() {
    const MessageId id = post_message(10);
    network_.run_for(1s);
    MemoryVolume::Snapshot snapshot = get_volume(1).take_snapshot();
    consume_inbox();
    network_.run_for(1s);
    EXPECT_TRUE(get_info(id).is_acknowledged);
    return snapshot;
  }

  void post_with_failed_sync() {
    post_message(10, "other");
    get_volume(0).set_fault_injector([](DiskOperation operation) {
      return operation == DiskOperation::kSync ? DiskOutcome::kFailAndMarkClean : DiskOutcome::kSucceed;
    });
    EXPECT_EQ(get_error_code(try_post(100'000, "log", "key")), BulkErrorCode::kUnavailable);
    get_volume(0).set_fault_injector({});
  }

  // Posts one message to each of `stream_count` streams, and returns their names.
  std::vector<std::string> post_to_streams(int stream_count) {
    std::vector<std::string> streams;
    for (int index = 0; index < stream_count; ++index) {
      post_message(10, streams.emplace_back(fmt::format("sensor-readings-{}", index)));
    }
    return streams;
  }

  void connect_nodes(double rate, Duration delay) {
    for (TestChannel* channel : {&network_.get_channel(0, 1), &network_.get_channel(1, 0)}) {
      channel->rate = rate;
      channel->delay = delay;
    }
    network_.set_connected(0, 1, true);
  }

  void stop_sender() {
    network_.kill_node(0);
    network_.set_connected(0, 1, false);
  }
};

// For the tests that need the store to stay read-only, which a volume that overwrites in place prevents.
using BulkCopyOnWriteTest = BulkReadOnlyTest;

TEST_P(BulkReadOnlyTest, SenderTellsARolledBackReceiverWhatWasAcknowledged) {
  const auto snapshot = take_outdated_snapshot();
  restart_on_full_disk(0);
  network_.run_for(1s);
  network_.restart_node(1, snapshot);
  network_.run_for(3s);
  stop_sender();
  network_.run_for(40s);
  EXPECT_THAT(consume_inbox(), IsEmpty());
}

TEST_P(BulkCopyOnWriteTest, RolledBackReceiverKeepsWatermarksUntilItCanCommitThem) {
  const auto snapshot = take_outdated_snapshot();
  get_volume(1).set_capacity(0);
  network_.restart_node(1, snapshot);
  network_.run_for(3s);
  stop_sender();
  network_.run_for(40s);
  EXPECT_EQ(get_error_code(network_.get_core(1).read_inbox({"node-0", "log"}, network_.get_time(1))),
            BulkErrorCode::kStorageFull);
  get_volume(1).set_capacity(kAmpleBytes);
  network_.run_for(40s);
  EXPECT_THAT(consume_inbox(), IsEmpty());
}

TEST_P(BulkCopyOnWriteTest, SenderDeliversItsConfirmedMessagesOnASlowChannel) {
  network_.set_connected(0, 1, false);
  const std::vector ids = {post_message(100'000), post_message(20), post_message(150'000)};
  restart_on_full_disk(0);
  connect_nodes(8000, 300ms);
  network_.run_for(45s);
  EXPECT_THAT(consume_inbox(), ElementsAreArray(ids));
  EXPECT_EQ(get_error_code(try_post(10)), BulkErrorCode::kStorageFull);
  EXPECT_TRUE(get_status(0).is_disk_full);

  get_volume(0).set_capacity(kAmpleBytes);
  network_.run_for(1100ms);
  const MessageId id = post_message(30);
  network_.run_for(5s);
  EXPECT_THAT(consume_inbox(), ElementsAre(id));
  EXPECT_TRUE(get_info(ids.back()).is_acknowledged);
}

// After a failed sync, the log can hold a commit that a power loss would remove, together with its idempotency key.
TEST_P(BulkReadOnlyTest, SenderWithholdsACommitThatIsNotDurable) {
  post_with_failed_sync();
  get_volume(0).set_capacity(0);
  network_.run_for(20s);
  EXPECT_THAT(consume_inbox(), IsEmpty());
}

TEST_P(BulkReadOnlyTest, RepeatedPostArrivesOnceAfterAFailedSyncAKillAndAPowerLoss) {
  post_with_failed_sync();
  restart_on_full_disk(0);
  network_.run_for(5s);
  network_.cut_power(0);
  get_volume(0).set_capacity(kAmpleBytes);
  network_.start_node(0);
  const MessageId id = try_post(100'000, "log", "key").value().id;
  network_.run_for(5s);
  EXPECT_THAT(consume_inbox(), ElementsAre(id));
}

TEST_P(BulkReadOnlyTest, IncompleteCheckpointAfterAFailedSyncDoesNotCorruptTheStore) {
  network_.set_connected(0, 1, false);
  const MessageId id = post_message(1000);
  post_with_failed_sync();
  get_volume(0).release_reserve();
  get_volume(0).set_capacity(get_volume(0).get_used_bytes() + 50'000);
  network_.run_for(3s);
  network_.cut_power(0, 1);
  get_volume(0).set_capacity(kAmpleBytes);
  network_.start_node(0);
  network_.set_connected(0, 1, true);
  network_.run_for(5s);
  EXPECT_EQ(get_status(0).counters.corrupt_store_count, 0);
  EXPECT_THAT(consume_inbox(), ElementsAre(id));
}

TEST_P(BulkReadOnlyTest, SenderDeliversAfterAnIoErrorThatAFullDiskFollows) {
  network_.set_connected(0, 1, false);
  const MessageId id = post_message(100'000);
  post_with_failed_sync();
  get_volume(0).set_capacity(0);
  network_.set_connected(0, 1, true);
  network_.run_for(20s);
  EXPECT_THAT(consume_inbox(), ElementsAre(id));
}

// At 2 kbit/s, announcing the epochs takes longer than the interval between two attempts to write.
TEST_P(BulkReadOnlyTest, SenderDeliversAfterALongSynchronization) {
  network_.set_connected(0, 1, false);
  const auto streams = post_to_streams(100);
  restart_on_full_disk(0);
  connect_nodes(250, 100ms);
  network_.run_for(120s, 50ms);
  for (const std::string& stream : streams) ASSERT_THAT(consume_inbox(stream), SizeIs(1)) << stream;
}

TEST_P(BulkReadOnlyTest, SenderDeliversWhileFreedSpaceIsTakenAgain) {
  network_.set_connected(0, 1, false);
  const auto streams = post_to_streams(20);
  restart_on_full_disk(0);
  connect_nodes(250, 300ms);
  // The announcement of this message makes node 0 write in each session.
  ASSERT_TRUE(network_.get_core(1).post_message({"node-0", "log"}, {}, {}, network_.get_time(1)));
  // Each attempt to write finds free space, and the next commit does not.
  MemoryVolume& volume = get_volume(0);
  for (Duration time{}; time < 120s; time += 10ms) {
    volume.set_capacity(get_status(0).is_available ? 0 : volume.get_used_bytes() + 1'000'000);
    network_.advance_time(10ms);
  }
  for (const std::string& stream : streams) ASSERT_THAT(consume_inbox(stream), SizeIs(1)) << stream;
}

TEST_P(BulkCopyOnWriteTest, SenderWritesAgainWithoutNewFreeSpaceAlthoughItsSessionIsBusy) {
  network_.set_connected(0, 1, false);
  post_message(1'000'000);
  restart_on_full_disk(0);
  connect_nodes(250, 100ms);
  network_.run_for(5s);
  get_volume(0).set_capacity(get_volume(0).get_used_bytes() + 100'000);
  EXPECT_FALSE(get_status(0).is_available);
  network_.run_for(300s, 100ms);
  EXPECT_TRUE(get_status(0).is_available);
}

TEST_P(BulkReadOnlyTest, UnreadStreamLeavesCreditForTheOtherStreams) {
  network_.set_connected(0, 1, false);
  network_.update_settings(1, {.max_bytes = 300'000});
  for (int index = 0; index < 100; ++index) post_message(2000, "unread");
  std::vector<MessageId> expected_ids(100);
  for (MessageId& id : expected_ids) id = post_message(20'000);
  restart_on_full_disk(0);
  network_.set_connected(0, 1, true);
  std::vector<MessageId> ids;
  for (int round = 0; round < 400; ++round) {
    network_.run_for(1s, 50ms);
    std::ranges::copy(consume_inbox(), std::back_inserter(ids));
  }
  EXPECT_EQ(ids.size(), expected_ids.size());
  EXPECT_TRUE(ids == expected_ids);
}

TEST_P(BulkReadOnlyTest, WallClockStepAfterARebootDoesNotExpireMessages) {
  network_.set_connected(0, 1, false);
  const MessageId id = post_message(100'000);
  network_.cut_power(0);
  restart_on_full_disk(0);
  network_.run_for(5s);
  network_.get_node(0).wall_offset += 24h;
  network_.run_for(20s);
  network_.set_connected(0, 1, true);
  network_.run_for(5s);
  EXPECT_THAT(consume_inbox(), ElementsAre(id));
}

TEST_P(BulkCopyOnWriteTest, StatusReportsTheStoredMessages) {
  network_.set_connected(0, 1, false);
  post_message(100'000);
  const BulkStatus expected_status = get_status(0);
  restart_on_full_disk(0);
  network_.run_for(15s);
  const BulkStatus status = get_status(0);
  EXPECT_FALSE(status.is_available);
  EXPECT_TRUE(status.is_disk_full);
  EXPECT_EQ(status.used_bytes, expected_status.used_bytes);
  EXPECT_EQ(status.usage, expected_status.usage);
  EXPECT_THAT(status.peers, SizeIs(1));
}

// At 2 kbit/s, the watermarks of all epochs take longer than the timeout for a peer that does not answer.
TEST_P(BulkReadOnlyTest, RolledBackReceiverWaitsWhileWatermarksArrive) {
  const auto streams = post_to_streams(250);
  network_.run_for(2s);
  const MemoryVolume::Snapshot snapshot = get_volume(1).take_snapshot();
  for (const std::string& stream : streams) ASSERT_THAT(consume_inbox(stream), SizeIs(1));
  network_.run_for(2s);
  connect_nodes(250, 100ms);
  network_.restart_node(1, snapshot);
  for (int round = 0; round < 60; ++round) {
    network_.run_for(2s, 50ms);
    for (const std::string& stream : streams) ASSERT_THAT(consume_inbox(stream), IsEmpty()) << "round " << round;
  }
  const MessageId id = post_message(10);
  network_.run_for(5s);
  EXPECT_THAT(consume_inbox(), ElementsAre(id));
}

// The free space of both nodes changes at random, so that their stores fail at every stage of the synchronization.
TEST_P(BulkReadOnlyTest, AcknowledgedMessageDoesNotRepeatUnderAnyFreeSpace) {
  SeededRandom random(1);
  const auto run_with_random_space = [&](Duration duration) {
    for (Duration time{}; time < duration; time += 100ms) {
      for (const std::size_t node : {0, 1}) {
        if (random.draw_uniform() > 0.2) continue;
        MemoryVolume& volume = get_volume(node);
        volume.release_reserve();
        const std::uint64_t free_bytes = random.draw_integer() % 24'000;
        volume.set_capacity(random.draw_uniform() < 0.5 ? 0 : volume.get_used_bytes() + free_bytes);
      }
      // A third node gives both something to commit.
      std::ignore = network_.get_core(2).post_message({"node-0", "log"}, {}, {}, network_.get_time(2));
      std::ignore = network_.get_core(2).post_message({"node-1", "log"}, {}, {}, network_.get_time(2));
      network_.run_for(100ms);
    }
  };
  for (int round = 0; round < 100; ++round) {
    const auto snapshot = take_outdated_snapshot();
    run_with_random_space(from_seconds(3 * random.draw_uniform()));
    network_.restart_node(1, snapshot);
    run_with_random_space(5s);
    stop_sender();
    for (const std::size_t node : {0, 1}) get_volume(node).set_capacity(kAmpleBytes);
    network_.run_for(12s, 100ms);
    ASSERT_THAT(consume_inbox(), IsEmpty()) << "round " << round;
    network_.start_node(0);
    network_.set_connected(0, 1, true);
    network_.run_for(2s);
  }
}

INSTANTIATE_TEST_SUITE_P(Volumes, BulkReadOnlyTest, testing::Bool());
INSTANTIATE_TEST_SUITE_P(Volumes, BulkCopyOnWriteTest, testing::Values(true));

}  // namespace
}  // namespace kestrel
