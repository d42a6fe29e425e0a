// The operator gives the outbox of a peer that is no longer configured to another.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "transfer_fixture.hpp"

namespace kestrel {
namespace {

using testing::ElementsAre;
using testing::ElementsAreArray;
using testing::IsEmpty;

class BulkRedirectTest : public BulkTransferTest {
 protected:
  // Node 0 then takes node 1 for a new peer, named "renamed".
  void change_name_and_key() {
    network_.get_node(1).name = "renamed";
    network_.get_node(1).public_key = {99};
    network_.restart_node(0);
    network_.set_connected(0, 1, true);
    network_.run_for(2s, 100ms);
  }

  BulkResult<std::uint64_t> redirect_messages(const std::string& source = "node-1",
                                              const std::string& target = "renamed") {
    return network_.get_core(0).redirect_messages(source, target, network_.get_time(0));
  }

  PostReceipt post_to_new_name(std::size_t size, std::string_view key = {}, const std::string& stream = "log") {
    return network_.get_core(0)
        .post_message({"renamed", stream}, make_payload(size, size), key, network_.get_time(0))
        .value();
  }

  MessageInfo get_redirected_info(MessageId id) {
    return network_.get_core(0).get_message_info({"renamed", "log"}, id, network_.get_time(0)).value();
  }

  std::vector<MessageId> deliver_messages() {
    network_.run_for(4s, 100ms);
    return consume_inbox();
  }
};

TEST_F(BulkRedirectTest, RestoredBacklogArrivesInOrderAndWhatWasReadDoesNotRepeat) {
  network_.set_connected(0, 1, false);
  const MessageId read_id = try_post(1, "log", "read")->id;
  const MessageId held_id = post_message(2);
  network_.restart_node(0);
  const MessageId unsent_id = try_post(100'000, "log", "unsent")->id;
  const MemoryVolume::Snapshot backup = get_volume(0).take_snapshot();
  network_.get_channel(0, 1).rate = 10'000;
  network_.set_connected(0, 1, true);
  network_.run_for(2s, 100ms);
  ASSERT_TRUE(network_.get_core(1).acknowledge_message({"node-0", "log"}, read_id, network_.get_time(1)));
  network_.kill_node(0);
  network_.get_channel(0, 1).rate = 1e7;
  get_volume(0).restore_snapshot(backup);
  change_name_and_key();

  EXPECT_EQ(redirect_messages(), 3);
  EXPECT_EQ(post_to_new_name(100'000, "unsent").id, unsent_id);
  const MessageId new_id = post_to_new_name(4).id;
  EXPECT_THAT(deliver_messages(), ElementsAre(held_id, unsent_id, new_id));
  EXPECT_THAT(deliver_messages(), IsEmpty());
  EXPECT_TRUE(get_redirected_info(read_id).is_acknowledged);
  EXPECT_EQ(get_status(0).used_bytes, 0);
  EXPECT_THAT(get_status(0).peers, IsEmpty());
}

TEST_F(BulkRedirectTest, BacklogPrecedesLaterPostsAndMarksNoGap) {
  network_.set_connected(0, 1, false);
  const MessageId first_id = post_message(1);
  network_.get_node(1).name = "renamed";
  network_.get_node(1).public_key = {99};
  network_.update_settings(0, {});
  const MessageId second_id = post_to_new_name(2).id;
  ASSERT_EQ(redirect_messages(), 1);
  const MessageId third_id = post_to_new_name(3).id;
  network_.set_connected(0, 1, true);
  network_.run_for(3s, 100ms);
  for (const MessageId id : {first_id, second_id, third_id}) {
    const InboxMessage message = read_inbox().value();
    EXPECT_EQ(message.id, id);
    EXPECT_FALSE(message.follows_gap || message.is_possible_repeat);
    ASSERT_TRUE(network_.get_core(1).acknowledge_message({"node-0", "log"}, id, network_.get_time(1)));
  }
}

TEST_F(BulkRedirectTest, MessageThatThePreviousPeerMayHaveReadIsMarked) {
  const MessageId id = post_message(1);
  network_.run_for(1s, 100ms);
  network_.set_connected(0, 1, false);
  ASSERT_THAT(consume_inbox(), ElementsAre(id));
  network_.restart_node(1, {});
  change_name_and_key();
  ASSERT_EQ(redirect_messages(), 1);
  network_.run_for(3s, 100ms);
  EXPECT_TRUE(read_inbox().value().is_possible_repeat);
}

TEST_F(BulkRedirectTest, ExpiredMessagesWaitForARetryAndKeepTheirDoubt) {
  network_.run_for(1s, 100ms);
  network_.get_channel(1, 0).is_up = false;
  const MessageId id = post_message(1);
  network_.run_for(602s, 1s);
  network_.restart_node(1, {});
  change_name_and_key();
  ASSERT_EQ(redirect_messages(), 1);
  EXPECT_THAT(deliver_messages(), IsEmpty());
  EXPECT_TRUE(get_redirected_info(id).may_have_arrived);
  ASSERT_EQ(retry_messages(), 1);
  network_.run_for(3s, 100ms);
  EXPECT_TRUE(read_inbox().value().is_possible_repeat);
}

TEST_F(BulkRedirectTest, DowntimeThatOnlyTheWallClockMeasuredStaysUnverified) {
  network_.run_for(1s, 100ms);
  network_.set_connected(0, 1, false);
  const MessageId id = post_message(1);
  network_.cut_power(0);
  network_.advance_time(100s);
  change_name_and_key();
  ASSERT_EQ(redirect_messages(), 1);
  EXPECT_NEAR(to_seconds(get_redirected_info(id).remaining_lifetime), 498, 1);
  network_.run_for(3s, 100ms);
  EXPECT_TRUE(read_inbox().value().is_age_unverified);
}

TEST_F(BulkRedirectTest, RefusesOtherPeersAndTooManyStreams) {
  network_.set_connected(0, 1, false);
  const auto post_to_streams = [&](const auto& post) {
    const auto post_all = [&] {
      for (int index = 0; index < 700; ++index) post(std::to_string(index));
    };
    ASSERT_TRUE(network_.get_core(0).run_batch(post_all, network_.get_time(0)));
  };
  post_to_streams([&](const std::string& stream) { post_message(1, stream); });
  EXPECT_EQ(get_error_code(redirect_messages("node-1", "node-2")), BulkErrorCode::kInvalidArgument);
  change_name_and_key();
  EXPECT_EQ(get_error_code(redirect_messages("absent")), BulkErrorCode::kUnknownPeer);
  EXPECT_EQ(get_error_code(redirect_messages("node-1", "node-1")), BulkErrorCode::kUnknownPeer);
  post_to_streams([&](const std::string& stream) { post_to_new_name(1, {}, stream); });
  EXPECT_EQ(get_error_code(redirect_messages()), BulkErrorCode::kStorageFull);
  EXPECT_EQ(get_status(0).peers.at(0).usage.stored.count, 700);
}

class CrashingRedirect : public BulkRedirectTest {
 public:
  // Fails every write and sync from `operation_number` on, cuts the power, and returns whether any failed.
  bool check_crash(std::size_t operation_number) {
    const MessageId finished_id = try_post(1, "log", "key")->id;
    deliver_messages();
    network_.run_for(1s, 100ms);
    network_.set_connected(0, 1, false);
    network_.restart_node(0);
    const std::vector ids = {post_message(2), post_message(50'000)};
    change_name_and_key();
    std::size_t operation_count = 0;
    get_volume(0).set_fault_injector([&](DiskOperation operation) {
      const bool is_failing = operation != DiskOperation::kRead && ++operation_count >= operation_number;
      return is_failing ? DiskOutcome::kFail : DiskOutcome::kSucceed;
    });
    const bool is_confirmed = redirect_messages().has_value();
    get_volume(0).set_fault_injector({});
    network_.cut_power(0, 0.5 * static_cast<double>(operation_number % 3));
    network_.start_node(0);
    const std::uint64_t repeated_count = redirect_messages().value_or(0);
    EXPECT_TRUE(repeated_count == 0 || (repeated_count == ids.size() && !is_confirmed));
    EXPECT_THAT(deliver_messages(), ElementsAreArray(ids));
    EXPECT_EQ(post_to_new_name(1, "key").id, finished_id);
    EXPECT_TRUE(get_redirected_info(finished_id).is_acknowledged);
    EXPECT_EQ(get_status(0).counters.corrupt_store_count, 0);
    return operation_count >= operation_number;
  }

 private:
  void TestBody() override {}
};

TEST(BulkRedirectCrashTest, MovesAllOrNothingAfterAPowerLossAtAnyWrite) {
  std::size_t operation_number = 1;
  while (!HasFailure() && CrashingRedirect().check_crash(operation_number)) ++operation_number;
  EXPECT_GT(operation_number, 5);
}

}  // namespace
}  // namespace kestrel
