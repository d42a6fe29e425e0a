// The behavior of the bulk operations, one rule in each test.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "bulk/frames.hpp"
#include "transfer_fixture.hpp"

namespace kestrel {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

TEST_F(BulkTransferTest, StateFollowsTheMessage) {
  const MessageId id = post_message(1000);
  EXPECT_EQ(get_info(id).state, MessageState::kStored);
  EXPECT_EQ(get_info(id).remaining_lifetime, 600s);
  network_.run_for(1s);
  EXPECT_EQ(get_info(id).state, MessageState::kDelivered);
  EXPECT_FALSE(get_info(id).is_acknowledged);
  EXPECT_EQ(read_inbox()->id, id);
  EXPECT_THAT(consume_inbox(), ElementsAre(id));
  EXPECT_TRUE(network_.get_core(1).acknowledge_message({"node-0", "log"}, id, network_.get_time(1)));
  network_.run_for(1s);
  EXPECT_TRUE(get_info(id).is_acknowledged);
  EXPECT_EQ(get_status(0).used_bytes, 0);
  EXPECT_EQ(get_status(0).counters.delivered, (MessageTotals{1, 1000}));
}

TEST(BulkFleetTest, OnlyPairsWithMessagesExchangeBytes) {
  TestNetwork network(30);
  network.run_for(2s);
  const MessageId id =
      network.get_core(0).post_message({"node-1", "log"}, make_payload(1, 100), {}, network.get_time(0)).value().id;
  network.run_for(1s);
  for (const bool has_rebooted : {false, true}) {
    const auto message = network.get_core(1).read_inbox({"node-0", "log"}, network.get_time(1)).value();
    ASSERT_TRUE(message);
    EXPECT_EQ(message->id, id);
    if (!has_rebooted) {
      EXPECT_FALSE(message->is_possible_repeat);
    }
    network.cut_power(1);
    network.start_node(1);
    network.run_for(2s);
  }
  EXPECT_EQ(network.get_channel(1, 2).sent_bytes + network.get_channel(2, 1).sent_bytes, 0);
}

TEST_F(BulkTransferTest, CarriesEmptyAndLargestMessages) {
  const std::vector ids = {post_message(0), post_message(kMaxMessageBytes), post_message(0)};
  network_.run_for(2s);
  EXPECT_EQ(consume_inbox(), ids);
}

TEST_F(BulkTransferTest, RefusesInvalidArguments) {
  BulkCore& core = network_.get_core(0);
  EXPECT_EQ(get_error_code(try_post(kMaxMessageBytes + 1)), BulkErrorCode::kTooLarge);
  for (const std::string& stream : {std::string(), std::string("a/b"), std::string("a\n"), std::string(129, 'a')}) {
    EXPECT_EQ(get_error_code(try_post(1, stream)), BulkErrorCode::kInvalidArgument);
  }
  EXPECT_EQ(get_error_code(try_post(1, "log", std::string(257, 'k'))), BulkErrorCode::kInvalidArgument);
  EXPECT_EQ(get_error_code(core.post_message({"other", "log"}, {}, {}, {})), BulkErrorCode::kUnknownPeer);
  const MessageId id = post_message(1, "';--");
  EXPECT_TRUE(core.get_message_info({"node-1", "';--"}, id, {}));
  EXPECT_EQ(get_error_code(core.get_message_info({"node-1", "log"}, id, {})), BulkErrorCode::kNotFound);
  EXPECT_EQ(get_error_code(core.get_message_info({"node-1", "';--"}, {id.epoch, 2}, {})), BulkErrorCode::kNotFound);
}

TEST_F(BulkTransferTest, KeepsIdempotencyKeysAcrossRestartsAndFreesThemForOtherBodiesAfterADay) {
  const MessageId id = try_post(10, "log", "key")->id;
  EXPECT_FALSE(try_post(10, "other", "key")->is_duplicate);
  network_.run_for(1s);
  consume_inbox();
  network_.restart_node(0);
  network_.run_for(24h, 1min);
  EXPECT_EQ(try_post(10, "log", "key")->id, id);
  EXPECT_EQ(get_error_code(try_post(11, "log", "key")), BulkErrorCode::kKeyConflict);
  network_.run_for(1000h, 1h);
  EXPECT_EQ(try_post(10, "log", "key")->id, id);
  const PostReceipt receipt = try_post(11, "log", "key").value();
  EXPECT_FALSE(receipt.is_duplicate);
  EXPECT_EQ(try_post(11, "log", "key")->id, receipt.id);
}

TEST_F(BulkTransferTest, ResumesInsideALargeMessage) {
  network_.get_channel(0, 1).rate = 500'000;
  const MessageId id = post_message(4'000'000);
  for (const std::size_t node : {0, 1}) {
    network_.run_for(3s);
    network_.cut_power(node);
    network_.start_node(node);
  }
  network_.run_for(4s);
  EXPECT_THAT(consume_inbox(), ElementsAre(id));
  EXPECT_LT(network_.get_channel(0, 1).sent_bytes, 4'600'000);
}

TEST_F(BulkTransferTest, ShortMessageDoesNotWaitBehindAnotherStream) {
  for (const double rate : {100.0, 1e6}) {
    network_.get_channel(0, 1).rate = rate;
    post_message(kMaxMessageBytes, "large");
    network_.run_for(1s);
    const MessageId id = post_message(20);
    network_.run_for(rate < 1000 ? 15s : 1s);
    EXPECT_THAT(consume_inbox(), ElementsAre(id)) << "rate " << rate;
    EXPECT_FALSE(read_inbox("large"));
  }
}

TEST_F(BulkTransferTest, FillsAChannelWithALongRoundTrip) {
  network_.get_channel(0, 1).rate = 5e6;
  network_.get_channel(0, 1).delay = network_.get_channel(1, 0).delay = 1s;
  for (int count = 0; count < 200; ++count) post_message(250'000);
  network_.run_for(13s);
  EXPECT_EQ(consume_inbox().size(), 200);
}

TEST_F(BulkTransferTest, AcknowledgementOvertakesAnUploadWhoseRateHasFallen) {
  for (int index = 0; index < 4; ++index) {
    ASSERT_TRUE(network_.get_core(1).post_message({"node-0", "upload"}, make_payload(4'000'000, index), {},
                                                  network_.get_time(1)));
  }
  network_.get_channel(1, 0).rate = 2e6;
  network_.run_for(4s);
  network_.get_channel(1, 0).rate = 10'000;
  const MessageId id = post_message(100);
  network_.run_for(5s);
  EXPECT_EQ(get_info(id).state, MessageState::kDelivered);
}

TEST_F(BulkTransferTest, ReportsExpiryAtBothEndsAndRetriesWithTheSameId) {
  network_.set_connected(0, 1, false);
  const std::vector expired_ids = {post_message(10), post_message(20)};
  network_.run_for(599s, 1s);
  EXPECT_EQ(get_info(expired_ids[0]).state, MessageState::kStored);
  network_.run_for(2s, 1s);
  EXPECT_EQ(get_info(expired_ids[0]).state, MessageState::kExpired);
  EXPECT_FALSE(get_info(expired_ids[0]).may_have_arrived);
  EXPECT_EQ(get_status(0).usage.expired, (MessageTotals{2, 30}));

  const MessageId fresh_id = post_message(30);
  network_.set_connected(0, 1, true);
  network_.run_for(1s);
  EXPECT_EQ(read_inbox()->expired_count, 2);
  EXPECT_THAT(consume_inbox(), ElementsAre(fresh_id));
  EXPECT_EQ(retry_messages(), 2);
  network_.run_for(1s);
  EXPECT_EQ(consume_inbox(), expired_ids);
  EXPECT_EQ(get_info(expired_ids[1]).state, MessageState::kDelivered);
}

TEST_F(BulkTransferTest, DoesNotDeliverBytesThatAStalledChannelHeldPastTheLifetime) {
  network_.get_channel(0, 1).delay = 1s;
  network_.run_for(3s);
  const MessageId id = post_message(10);
  network_.run_for(100ms);
  network_.set_connected(0, 1, false);
  network_.run_for(601s, 1s);
  EXPECT_TRUE(get_info(id).may_have_arrived);
  network_.set_connected(0, 1, true);
  network_.run_for(1s);
  EXPECT_FALSE(read_inbox());
  EXPECT_EQ(get_info(id).state, MessageState::kExpired);
  EXPECT_FALSE(get_info(id).may_have_arrived);
  EXPECT_EQ(get_status(1).counters.inbox_expired_count, 1);
}

TEST_F(BulkTransferTest, RetryAfterALostAcknowledgementSendsNoSecondCopy) {
  network_.run_for(1s);
  network_.get_channel(1, 0).is_up = false;
  const MessageId id = post_message(10);
  network_.run_for(601s, 1s);
  EXPECT_TRUE(get_info(id).may_have_arrived);
  EXPECT_EQ(retry_messages(), 1);
  network_.get_channel(1, 0).is_up = true;
  network_.run_for(1s);
  EXPECT_THAT(consume_inbox(), ElementsAre(id));
}

TEST_F(BulkTransferTest, LifetimeContinuesAcrossRestartsRebootsAndClockSteps) {
  network_.set_connected(0, 1, false);
  const MessageId id = post_message(10);
  const auto stop_sender = [&](bool is_reboot, Duration clock_step) {
    is_reboot ? network_.cut_power(0) : network_.kill_node(0);
    network_.get_node(0).wall_offset += clock_step;
    network_.run_for(100s, 1s);
    network_.start_node(0);
    return get_info(id).remaining_lifetime;
  };
  EXPECT_EQ(stop_sender(false, 1000h), 500s);
  EXPECT_EQ(stop_sender(true, {}), 400s);
  network_.get_node(0).wall_offset += 1000h;
  network_.run_for(100s, 1s);
  EXPECT_EQ(stop_sender(true, {}), 200s);
  // A wall clock that restarts in the past hides the time without power, but not the running time.
  network_.run_for(100s, 1s);
  EXPECT_EQ(stop_sender(true, -5000h), 100s);
}

TEST_F(BulkTransferTest, ReportsAGapOnlyAfterTheSenderLosesItsStore) {
  const auto send_and_get_gap = [&] {
    const MessageId id = post_message(10);
    network_.run_for(2s);
    const bool follows_gap = read_inbox().value().follows_gap;
    EXPECT_THAT(consume_inbox(), ElementsAre(id));
    return follows_gap;
  };
  EXPECT_FALSE(send_and_get_gap());
  network_.restart_node(0);
  EXPECT_FALSE(send_and_get_gap());
  const auto snapshot = get_volume(0).take_snapshot();
  EXPECT_FALSE(send_and_get_gap());
  network_.restart_node(0, snapshot);
  EXPECT_TRUE(send_and_get_gap());
  network_.restart_node(0, {});
  EXPECT_TRUE(send_and_get_gap());
  EXPECT_FALSE(send_and_get_gap());
}

TEST_F(BulkTransferTest, FullOutboxRefusesAndStillReceives) {
  network_.update_settings(0, {.max_bytes = 1'000'000});
  network_.set_connected(0, 1, false);
  std::size_t count = 0;
  while (try_post(10'000)) ++count;
  EXPECT_EQ(count, 74);
  EXPECT_EQ(get_error_code(try_post(10'000)), BulkErrorCode::kStorageFull);

  ASSERT_TRUE(network_.get_core(2).post_message({"node-0", "log"}, Bytes(100'000), {}, network_.get_time(2)));
  network_.set_connected(0, 1, true);
  network_.run_for(1s);
  EXPECT_EQ(get_status(0).usage.inbox.count, 1);
  EXPECT_EQ(consume_inbox().size(), count);
  network_.run_for(1s);
  EXPECT_TRUE(try_post(10'000));
}

TEST_F(BulkTransferTest, UnreadStreamLeavesSpaceForOtherStreamsAndPeers) {
  network_.update_settings(1, {.max_bytes = 10'000'000});
  for (int count = 0; count < 200; ++count) post_message(100'000, "unread");
  network_.run_for(5s);
  EXPECT_LE(get_status(1).used_bytes, 5'000'000);

  const MessageId id = post_message(500'000);
  ASSERT_TRUE(try_post(3'000'000, "log", {}, 2));
  network_.run_for(2s);
  EXPECT_THAT(consume_inbox(), ElementsAre(id));
  EXPECT_TRUE(read_inbox("log", "node-2"));

  std::size_t count = 0;
  for (int step = 0; step < 30; ++step, network_.run_for(1s)) count += consume_inbox("unread").size();
  EXPECT_EQ(count, 200);
}

TEST_F(BulkTransferTest, RefusesABacklogThatCannotArriveOnlyWhileTheRateIsKnown) {
  network_.get_channel(0, 1).rate = 1;
  network_.run_for(1s);
  const auto report_state = [&](ChannelState state) {
    network_.get_core(0).get_channel_handler().handle_channel_state(PeerId{1}, state, network_.get_time(0));
  };
  report_state({true, 1000});
  report_state({true, 10});
  EXPECT_TRUE(try_post(300'000));
  EXPECT_EQ(get_error_code(try_post(1000)), BulkErrorCode::kBacklogFull);
  EXPECT_TRUE(try_post(1000, "short"));
  network_.run_for(31s, 1s);
  EXPECT_TRUE(try_post(1000));
  report_state({true, 1000});
  EXPECT_EQ(get_error_code(try_post(1000)), BulkErrorCode::kBacklogFull);
  report_state({false});
  EXPECT_TRUE(try_post(1000));
}

TEST_F(BulkTransferTest, ListsAndPurgesInPages) {
  BulkCore& core = network_.get_core(0);
  network_.set_connected(0, 1, false);
  std::vector<MessageId> ids;
  ASSERT_TRUE(
      core.run_batch([&] { std::generate_n(std::back_inserter(ids), 2500, [&] { return post_message(1); }); }, {}));
  network_.run_for(601s, 1s);
  ids.push_back(post_message(2));

  std::vector<MessageId> listed_ids;
  for (std::optional<ScanCursor> cursor = ScanCursor{}; cursor;) {
    const MessagePage page = core.list_messages({}, *cursor, network_.get_time(0)).value();
    for (const MessageInfo& info : page.messages) listed_ids.push_back(info.id);
    cursor = page.next;
  }
  EXPECT_EQ(listed_ids, ids);
  for (std::optional<ScanCursor> cursor = ScanCursor{}; cursor;) {
    cursor = core.purge_messages({.state = MessageState::kExpired}, *cursor, network_.get_time(0))->next;
  }
  EXPECT_EQ(core.list_streams({}, network_.get_time(0))->at(0).usage, (BulkUsage{.stored = {1, 2}}));
  EXPECT_EQ(get_error_code(core.get_message_info({"node-1", "log"}, ids[0], network_.get_time(0))),
            BulkErrorCode::kNotFound);

  network_.set_connected(0, 1, true);
  network_.run_for(1s);
  EXPECT_EQ(read_inbox()->expired_count, 2500);
  EXPECT_THAT(consume_inbox(), ElementsAre(ids.back()));
}

TEST_F(BulkTransferTest, LimitsUnfinishedStreamsButNotFinishedOnes) {
  std::size_t stream_count = 0;
  for (int round = 0; round < 4; ++round) {
    const std::size_t first_index = stream_count;
    while (try_post(1, std::to_string(stream_count))) ++stream_count;
    ASSERT_EQ(stream_count - first_index, 1024);
    EXPECT_TRUE(get_status(0).peers.at(0).is_at_stream_limit);
    network_.run_for(1s);
    for (std::size_t index = first_index; index < stream_count; ++index) {
      ASSERT_EQ(consume_inbox(std::to_string(index)).size(), 1) << "stream " << index;
    }
    network_.run_for(1s);
  }
  EXPECT_THAT(network_.get_node(1).log, IsEmpty());
}

TEST_F(BulkTransferTest, KeepsTheMessagesOfARemovedPeerUntilItReturns) {
  const MessageId id = post_message(10);
  network_.get_core(0).update_settings({}, {}, network_.get_time(0));
  network_.run_for(1s);
  EXPECT_EQ(get_error_code(try_post(10)), BulkErrorCode::kUnknownPeer);
  EXPECT_EQ(get_info(id).state, MessageState::kStored);
  network_.update_settings(0, {});
  network_.run_for(1s);
  EXPECT_THAT(consume_inbox(), ElementsAre(id));
}

TEST_F(BulkTransferTest, IdleStoreShrinksAndStopsItsTimers) {
  network_.run_for(20s, 1s);
  const std::uint64_t initial_bytes = get_volume(0).get_used_bytes();
  for (int count = 0; count < 30; ++count) post_message(1'000'000);
  network_.run_for(5s);
  EXPECT_EQ(consume_inbox().size(), 30);
  network_.run_for(20s, 1s);
  for (const std::size_t node : {0, 1}) EXPECT_EQ(get_volume(node).get_used_bytes(), initial_bytes);
  network_.run_for(600s, 1s);
  for (const std::size_t node : {0, 1}) EXPECT_EQ(network_.get_core(node).get_next_timeout(), kNever);
}

TEST_F(BulkTransferTest, WritesALargePayloadOnceOnEachSideAlsoFromSmallFragments) {
  network_.get_channel(0, 1).rate = 30'000;
  const MessageId id = post_message(960'000);
  network_.run_for(40s, 50ms);
  for (const std::size_t node : {0, 1}) {
    EXPECT_GE(get_volume(node).take_snapshot().at(kPayloadFileName).size(), 900'000) << "node " << node;
    EXPECT_LE(get_volume(node).take_snapshot().at(kDatabaseName).size(), 200'000) << "node " << node;
  }
  EXPECT_THAT(consume_inbox(), ElementsAre(id));
}

TEST_F(BulkTransferTest, ReturnsTheSpaceAroundAMessageThatStays) {
  for (int count = 0; count < 10; ++count) post_message(1'000'000);
  const MessageId id = post_message(64'000, "unread");
  network_.run_for(3s);
  EXPECT_EQ(consume_inbox().size(), 10);
  network_.run_for(20s, 1s);
  for (const std::size_t node : {0, 1}) EXPECT_LT(get_volume(node).get_used_bytes(), 2'500'000);
  EXPECT_THAT(consume_inbox("unread"), ElementsAre(id));
}

TEST_F(BulkTransferTest, RefusesDuringIoErrorsAndRecovers) {
  const MessageId first_id = post_message(10);
  get_volume(0).set_fault_injector([](DiskOperation) { return DiskOutcome::kFail; });
  EXPECT_EQ(get_error_code(try_post(20)), BulkErrorCode::kUnavailable);
  network_.run_for(10s);
  EXPECT_FALSE(get_status(0).is_available);
  EXPECT_THAT(network_.get_node(0).log, ElementsAre(HasSubstr("disk I/O error"), HasSubstr("cannot sync")));
  get_volume(0).set_fault_injector({});
  network_.run_for(2s);
  const MessageId second_id = post_message(30);
  network_.run_for(1s);
  EXPECT_THAT(consume_inbox(), ElementsAre(first_id, second_id));
}

TEST_F(BulkTransferTest, LeavesAStoreOfANewerFormatInPlace) {
  network_.run_for(20s, 1s);
  auto snapshot = get_volume(0).take_snapshot();
  constexpr std::size_t kUserVersionOffset = 63;
  // Version 2 was never released.
  for (const std::uint8_t version : {2, 5}) {
    snapshot.at("store.db").at(kUserVersionOffset) = version;
    network_.restart_node(0, snapshot);
    EXPECT_THAT(try_post(10).error().message, HasSubstr(fmt::format("format version {}", version)));
    EXPECT_EQ(get_volume(0).take_snapshot(), snapshot);
  }
}

// Node 1 receives frames that the test makes, in the name of node 2.
class BulkFaultyPeerTest : public BulkTransferTest {
 protected:
  BulkFaultyPeerTest() { network_.kill_node(2); }

  void open_session() {
    network_.run_for(2s, 100ms);
    network_.get_core(1).get_channel_handler().handle_channel_open(PeerId{2}, network_.get_time(1));
    write_frames({HelloFrame{1}, EpochFrame{.epoch = 7, .stream = "log"}, SelectFrame{7}});
    network_.run_for(100ms);
  }

  void write_frames(const std::vector<BulkFrame>& frames) {
    Bytes bytes;
    for (const BulkFrame& frame : frames) append_bulk_frame(bytes, frame);
    write_bytes(bytes);
  }

  void write_bytes(ByteView bytes) {
    network_.get_core(1).get_channel_handler().write_channel_bytes(PeerId{2}, bytes, {}, network_.get_time(1));
  }
};

TEST_F(BulkFaultyPeerTest, EachViolationEndsTheSessionAndStoresNoMessage) {
  const Bytes bytes(300);
  const std::vector<std::vector<BulkFrame>> violations = {
      {BeginFrame{.sequence = 2}},
      {BeginFrame{.sequence = 1, .size = kMaxMessageBytes + 1}},
      {BeginFrame{.sequence = 1, .size = 300, .offset = 100}},
      {DataFrame{true, {}}},
      {BeginFrame{.sequence = 1, .size = 299}, DataFrame{true, bytes}},
      {BeginFrame{.sequence = 1, .size = 301}, DataFrame{true, bytes}},
      {BeginFrame{.sequence = 1, .size = 300}, DataFrame{false, ByteView(bytes).first(1)}},
      {SkipFrame{0}},
      {SelectFrame{8}, SkipFrame{1}},
      {ForgetFrame{7}, SkipFrame{1}},
      {EpochFrame{.epoch = 7, .stream = "other"}},
      {EpochFrame{.epoch = 9, .stream = "../log"}},
      {EpochFrame{.epoch = 9, .consumed_sequence = 1, .stream = "log"}},
  };
  std::uint64_t expected_count = 0;
  for (const auto& frames : violations) {
    open_session();
    write_frames(frames);
    network_.run_for(2s);
    EXPECT_EQ(get_status(1).counters.session_reset_count, ++expected_count);
  }
  EXPECT_EQ(get_status(1).usage.inbox.count, 0);
}

TEST_F(BulkFaultyPeerTest, CannotExceedItsShareOrTheEpochLimit) {
  network_.update_settings(1, {.max_bytes = 20'000'000});
  const Bytes bytes(30'000);
  for (int round = 0; round < 5; ++round) {
    open_session();
    for (std::uint64_t sequence = get_status(1).usage.inbox.count + 1; sequence < 600; ++sequence) {
      write_frames({BeginFrame{.sequence = sequence, .size = bytes.size()}, DataFrame{true, bytes}});
    }
    network_.run_for(1s);
  }
  EXPECT_LE(get_status(1).used_bytes, 10'000'000);
  EXPECT_THAT(network_.get_node(1).log, Contains(HasSubstr("exceeds the space credit")));

  network_.run_for(1min, 1s);
  open_session();
  for (std::uint64_t epoch = 10; epoch < 5000; ++epoch) write_frames({EpochFrame{.epoch = epoch, .stream = "log"}});
  const MessageId id = post_message(1'000'000);
  network_.run_for(1s);
  EXPECT_THAT(network_.get_node(1).log, Contains(HasSubstr("too many epochs")));
  EXPECT_THAT(consume_inbox(), ElementsAre(id));
}

TEST_F(BulkFaultyPeerTest, MutatedFramesDoNotHarmAnotherPeer) {
  SeededRandom random(1);
  const Bytes payload(300);
  for (int round = 0; round < 500; ++round) {
    open_session();
    const MessageId id = network_.get_core(1).post_message({"node-2", "log"}, payload, {}, network_.get_time(1))->id;
    const auto draw_small = [&] { return random.draw_integer() % 4; };
    const std::uint64_t epoch = 10 + draw_small() + round / 10;
    const std::vector<BulkFrame> frames = {
        EpochFrame{epoch, 5, 3, draw_small(), {}, "log"},
        SelectFrame{epoch},
        BeginFrame{draw_small() + 1, 600},
        DataFrame{false, payload},
        DataFrame{true, payload},
        SkipFrame{draw_small() + 2},
        ForgetFrame{epoch},
        AckFrame{id.epoch, id.sequence + draw_small(), draw_small(), draw_small(), {{1, 1 + draw_small()}}},
        CreditFrame{random.draw_integer(), random.draw_integer()},
        SyncEndFrame{},
        SyncReplyFrame{}};
    Bytes bytes;
    for (std::size_t index = 0; index < 2 * frames.size(); ++index) {
      if (random.draw_uniform() < 0.8) append_bulk_frame(bytes, frames[index % frames.size()]);
    }
    bytes[random.draw_integer() % bytes.size()] = static_cast<std::uint8_t>(random.draw_integer());
    write_bytes(bytes);
  }
  const MessageId id = post_message(1000);
  network_.run_for(1s);
  EXPECT_THAT(consume_inbox(), ElementsAre(id));
  EXPECT_GT(get_status(1).counters.received.count, 1);
  EXPECT_EQ(get_status(1).counters.store_error_count, 0);
}

}  // namespace
}  // namespace kestrel
