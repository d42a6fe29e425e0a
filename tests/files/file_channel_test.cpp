#include "files/file_channel.hpp"

#include <gmock/gmock.h>

#include <atomic>

#include "../support/wait_until.hpp"
#include "base/random.hpp"
#include "files/channel_multiplexer.hpp"

namespace kestrel {
namespace {

using testing::ElementsAre;

constexpr PeerId kPeerId{1};

// Sends `output`, and collects `input`.
struct StreamHandler final : ChannelHandler {
  void handle_channel_open(PeerId, TimePoint) override {}
  std::size_t read_channel_bytes(PeerId, MutableByteView buffer, TimePoint) override {
    const std::size_t size = std::min(buffer.size(), output.size() - offset);
    copy_bytes(ByteView(output).subspan(std::exchange(offset, offset + size), size), buffer);
    return size;
  }
  void write_channel_bytes(PeerId, ByteView bytes, TimePoint, TimePoint) override {
    input.insert(input.end(), bytes.begin(), bytes.end());
  }
  void handle_channel_state(PeerId, const ChannelState& state, TimePoint) override { rate = state.backlogged_rate; }

  Bytes output;
  std::size_t offset = 0;
  Bytes input;
  double rate = 0;
};

// Returns false if `source` had no bytes.
bool move_packet(ChannelHandler& source, ChannelHandler& destination, std::size_t max_size) {
  Bytes packet(max_size);
  packet.resize(source.read_channel_bytes(kPeerId, packet, {}));
  destination.write_channel_bytes(kPeerId, packet, {}, {});
  return !packet.empty();
}

TEST(ChannelMultiplexerTest, KeepsBothStreamsIntactAndSharesTheRate) {
  for (const std::size_t max_size : {1, 3, 100, 1400, 9000}) {
    SeededRandom random(max_size);
    std::array<StreamHandler, 2> sources;
    std::array<StreamHandler, 2> destinations;
    for (StreamHandler& source : sources) {
      source.output.resize(max_size * 1000);
      random.fill_bytes(source.output);
    }
    ChannelMultiplexer sender(sources[0], sources[1]);
    ChannelMultiplexer receiver(destinations[0], destinations[1]);
    for (int count = 0; count < 1000; ++count) move_packet(sender, receiver, max_size);
    EXPECT_NEAR(destinations[0].input.size(), destinations[1].input.size(), 8 * max_size);
    sender.handle_channel_state(kPeerId, {true, 100}, {});
    EXPECT_EQ(sources[0].rate, 50);
    while (move_packet(sender, receiver, 1 + random.draw_integer() % max_size)) {
    }
    EXPECT_TRUE(destinations[0].input == sources[0].output && destinations[1].input == sources[1].output);
    sender.handle_channel_state(kPeerId, {true, 100}, {});
    EXPECT_EQ(sources[0].rate, 100);
  }
}

// Each side is read only after its notification, as by the engine.
class FileChannelTest : public testing::Test {
 protected:
  FileChannelTest() {
    sender_.set_peers({{kPeerId, "post"}});
    receiver_.set_peers({{kPeerId, "drone"}});
    open_channel();
  }

  void open_channel() {
    for (FileChannel* side : {&sender_, &receiver_}) side->handle_channel_open(kPeerId, {});
  }

  void exchange_bytes() {
    while (is_sender_readable_ || is_receiver_readable_) {
      is_sender_readable_ = is_sender_readable_ && move_packet(sender_, receiver_, 1399);
      is_receiver_readable_ = is_receiver_readable_ && move_packet(receiver_, sender_, 3);
    }
  }

  // Answers each request with its first byte, and returns those bytes.
  Bytes answer_requests() {
    Bytes first_bytes;
    exchange_bytes();
    while (const auto requester = receiver_.select_requester()) {
      Bytes request = receiver_.take_request(*requester).value();
      request.resize(std::min<std::size_t>(request.size(), 1));
      first_bytes.insert(first_bytes.end(), request.begin(), request.end());
      receiver_.post_reply(*requester, request);
    }
    exchange_bytes();
    return first_bytes;
  }

  bool is_sender_readable_ = false;
  bool is_receiver_readable_ = false;
  FileChannel sender_{[this](PeerId) { is_sender_readable_ = true; }};
  FileChannel receiver_{[this](PeerId) { is_receiver_readable_ = true; }};
  std::atomic<int> notification_count_ = 0;
  std::unique_ptr<FileTransport> transport_ = sender_.open_transport("post", [this] { ++notification_count_; });
};

TEST_F(FileChannelTest, TransportsTakeTurnsAndGetTheirOwnReplies) {
  const auto other = sender_.open_transport("post", {});
  auto closed = sender_.open_transport("post", {});
  for (const std::uint8_t byte : {1, 2}) ASSERT_TRUE(transport_->post_request(Bytes(5000, byte)));
  ASSERT_TRUE(other->post_request({3}));
  ASSERT_TRUE(closed->post_request({4}));
  exchange_bytes();
  ASSERT_TRUE(closed->post_request({5}));
  closed.reset();
  EXPECT_THAT(answer_requests(), ElementsAre(1, 3, 4, 2));
  EXPECT_EQ(transport_->take_state(), (TransportState{{{1}, {2}}, 0, 0, true, 10018}));
  EXPECT_EQ(other->take_state(), (TransportState{{{3}}, 0, 0, true, 10018}));
  EXPECT_TRUE(wait_until([&] { return notification_count_ > 0; }));
}

TEST_F(FileChannelTest, ANewChannelLosesOnlyTheRequestsOfATransportThatHadBegunOne) {
  for (const std::uint8_t byte : {1, 2, 3}) ASSERT_TRUE(transport_->post_request(Bytes(5000, byte)));
  move_packet(sender_, receiver_, 7000);
  const std::unique_ptr<FileTransport> other = sender_.open_transport("post", [] {});
  ASSERT_TRUE(other->post_request(Bytes(5000, 4)));
  const FileChannel::Requester stale = receiver_.select_requester().value();
  open_channel();
  receiver_.post_reply(stale, {1});
  EXPECT_EQ(transport_->take_state(), (TransportState{{}, 0, 0, true}));
  EXPECT_EQ(other->take_state(), (TransportState{{}, 1, 5000, true}));
  ASSERT_TRUE(transport_->post_request({5}));
  EXPECT_THAT(answer_requests(), testing::UnorderedElementsAre(4, 5));
  EXPECT_THAT(transport_->take_state()->replies, ElementsAre(Bytes{5}));
  EXPECT_THAT(other->take_state()->replies, ElementsAre(Bytes{4}));
}

TEST_F(FileChannelTest, DropsRequestsBeyondTheMemoryLimitAndRecovers) {
  const std::size_t held_count = FileChannel::kMaxHeldBytes / kMaxRequestBytes;
  for (std::size_t index = 0; index < held_count + 5; ++index) {
    ASSERT_TRUE(transport_->post_request(Bytes(kMaxRequestBytes, 1)));
    exchange_bytes();
  }
  EXPECT_EQ(receiver_.get_receive_window(), kMinPeerWindowBytes);
  EXPECT_EQ(answer_requests().size(), held_count);
  const TransportState state = transport_->take_state().value();
  EXPECT_EQ(state.replies.size(), held_count);
  EXPECT_EQ(state.pending_count, 0U);
  EXPECT_EQ(receiver_.get_receive_window(), FileChannel::kMaxHeldBytes / 2);
}

TEST_F(FileChannelTest, ContinuesAfterTheLimitsOfUnansweredRequestsAndSenders) {
  std::vector<std::unique_ptr<FileTransport>> transports;
  for (std::size_t index = 0; index < FileChannel::kMaxUnansweredCount + 10; ++index) {
    if (index < kMaxSenderCount) transports.push_back(sender_.open_transport("post", {}));
    ASSERT_TRUE(transports[index % kMaxSenderCount]->post_request({1}));
  }
  EXPECT_EQ(answer_requests().size(), FileChannel::kMaxUnansweredCount);
  EXPECT_EQ(answer_requests().size(), 10U);
  EXPECT_EQ(transport_->take_state().error().code, BulkErrorCode::kBacklogFull);
  transports.pop_back();
  EXPECT_TRUE(transport_->take_state());
}

TEST_F(FileChannelTest, RefusesInvalidRequestsAFullQueueAndARemovedPeer) {
  EXPECT_EQ(transport_->post_request(Bytes(kMaxPayloadBytes + 1)).error().code, BulkErrorCode::kInvalidArgument);
  for (std::size_t size = 0; size < kMaxQueuedBytes; size += kMaxRequestBytes) {
    ASSERT_TRUE(transport_->post_request(Bytes(kMaxRequestBytes)));
  }
  EXPECT_EQ(transport_->post_request({1}).error().code, BulkErrorCode::kBacklogFull);
  sender_.handle_channel_state(kPeerId, {.is_reachable = false}, {});
  EXPECT_FALSE(transport_->take_state()->is_reachable);
  sender_.set_peers({});
  EXPECT_EQ(transport_->take_state().error().code, BulkErrorCode::kUnknownPeer);
}

TEST(FileChannelRoleTest, CommandWithoutACarrierCountsAsWaiting) {
  TimePoint now{1h};
  FileChannel channel([](PeerId) {}, [&] { return now; });
  channel.set_peers({}, /*expects_posts=*/true);
  EXPECT_FALSE(channel.get_role_status()->has_waiting_sender);
  EXPECT_FALSE(channel.open_transport("post", [] {}, /*is_command=*/true)->post_request({1}));
  EXPECT_TRUE(channel.get_role_status()->has_waiting_sender);
  now += 10s;
  EXPECT_FALSE(channel.get_role_status()->has_waiting_sender);
}

TEST_F(FileChannelTest, IgnoresAPeerAfterAnInvalidHeaderUntilItsNextChannel) {
  for (const Bytes& header : {Bytes{1, 0, 0, 0}, Bytes{2, 0, 0, 0}, Bytes{0, 255, 255, 255}}) {
    receiver_.write_channel_bytes(kPeerId, header, {}, {});
    ASSERT_TRUE(transport_->post_request({1}));
    EXPECT_THAT(answer_requests(), ElementsAre());
    open_channel();
    ASSERT_TRUE(transport_->post_request({2}));
    EXPECT_THAT(answer_requests(), ElementsAre(2));
  }
}

}  // namespace
}  // namespace kestrel
