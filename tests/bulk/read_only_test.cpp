// A node whose file system stays full, because another program takes all the space that the store releases.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "transfer_fixture.hpp"

namespace kestrel {
namespace {

using testing::ElementsAre;
using testing::ElementsAreArray;
using testing::IsEmpty;

constexpr std::uint64_t kAmpleBytes = 1'000'000'000;

class BulkReadOnlyTest : public BulkTransferTest {
 protected:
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

  void stop_sender() {
    network_.kill_node(0);
    network_.set_connected(0, 1, false);
  }
};

TEST_F(BulkReadOnlyTest, SenderTellsARolledBackReceiverWhatWasAcknowledged) {
  const auto snapshot = take_outdated_snapshot();
  restart_on_full_disk(0);
  network_.run_for(1s);
  network_.restart_node(1, snapshot);
  network_.run_for(3s);
  stop_sender();
  network_.run_for(40s);
  EXPECT_THAT(consume_inbox(), IsEmpty());
}

TEST_F(BulkReadOnlyTest, RolledBackReceiverKeepsWatermarksUntilItCanCommitThem) {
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

TEST_F(BulkReadOnlyTest, SenderDeliversItsConfirmedMessagesOnASlowChannel) {
  network_.set_connected(0, 1, false);
  const std::vector ids = {post_message(100'000), post_message(20), post_message(150'000)};
  restart_on_full_disk(0);
  for (TestChannel* channel : {&network_.get_channel(0, 1), &network_.get_channel(1, 0)}) {
    channel->rate = 8000;
    channel->delay = 300ms;
  }
  network_.set_connected(0, 1, true);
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
TEST_F(BulkReadOnlyTest, SenderWithholdsACommitThatMayNotBeDurable) {
  network_.run_for(2s);
  post_message(10);
  network_.run_for(1s);
  consume_inbox();
  network_.run_for(1s);
  get_volume(0).set_fault_injector([](DiskOperation operation) {
    return operation == DiskOperation::kSync ? DiskOutcome::kFail : DiskOutcome::kSucceed;
  });
  EXPECT_EQ(get_error_code(try_post(100'000)), BulkErrorCode::kUnavailable);
  get_volume(0).set_fault_injector({});
  get_volume(0).set_capacity(0);
  network_.run_for(20s);
  EXPECT_THAT(consume_inbox(), IsEmpty());
}

// The free space of both nodes changes at random, so that their stores fail at every stage of the synchronization.
TEST_F(BulkReadOnlyTest, AcknowledgedMessageDoesNotRepeatUnderAnyFreeSpace) {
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

}  // namespace
}  // namespace kestrel
