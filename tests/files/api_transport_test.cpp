#include "files/api_transport.hpp"

#include <gtest/gtest.h>

#include "../support/temporary_directory.hpp"

namespace kestrel {
namespace {

constexpr PeerId kPeerId{1};

// The channel's output is its own input.
class ApiTransportTest : public testing::Test {
 protected:
  ApiTransportTest() {
    channel_.set_peers({{kPeerId, "post"}});
    start_server();
  }

  void start_server() {
    server_.reset();
    router_ = {};
    server_ = HttpServer::create(directory_.get_path());
    add_file_routes(channel_, router_, server_->get_task_queue());
    ASSERT_TRUE(server_->listen_on_unix_socket(directory_.get_path("socket"),
                                               {std::bind_front(&Router::route_request, &router_), 1U << 20, 10}));
    server_->start_thread();
  }

  void move_bytes() {
    Bytes buffer(30'000);
    while (const std::size_t size = channel_.read_channel_bytes(kPeerId, buffer, {})) {
      channel_.write_channel_bytes(kPeerId, ByteView(buffer).first(size), {}, {});
    }
  }

  TemporaryDirectory directory_;
  FileChannel channel_{[](PeerId) {}};
  Router router_;
  std::unique_ptr<HttpServer> server_;
  ApiClient client_{directory_.get_path("socket")};
  ApiTransport transport_{client_, "post"};
};

TEST_F(ApiTransportTest, AReplyEndsTheWait) {
  for (const std::uint8_t byte : {1, 2, 3}) ASSERT_TRUE(transport_.post_request(Bytes(kMaxRequestBytes, byte)));
  EXPECT_EQ(transport_.take_state(), (TransportState{{}, 3, 3 * kMaxRequestBytes}));
  const std::jthread peer([this] {
    move_bytes();
    while (const auto requester = channel_.select_requester()) {
      channel_.post_reply(*requester, {channel_.take_request(*requester)->back()});
    }
    move_bytes();
  });
  std::vector<Bytes> replies;
  while (replies.size() < 3) {
    transport_.wait_for_change(1h);
    std::ranges::move(transport_.take_state().value().replies, std::back_inserter(replies));
  }
  EXPECT_EQ(replies, (std::vector<Bytes>{{1}, {2}, {3}}));
}

TEST_F(ApiTransportTest, SendsNothingToAnotherKeyThatTakesTheName) {
  for (const bool is_restarted : {false, true}) {
    channel_.set_peers({{kPeerId, "post", Key{0xfb, 0xff}}});
    ApiClient client(directory_.get_path("socket"));
    ApiTransport transport(client, "post");
    ASSERT_TRUE(transport.take_state());
    start_server();
    ASSERT_TRUE(transport.take_state());
    channel_.set_peers({{kPeerId, "post", Key{2}}});
    if (is_restarted) start_server();
    const bool is_posted = transport.post_request({1}).has_value();
    EXPECT_EQ(transport.take_state().error().code, BulkErrorCode::kInvalidArgument) << is_posted;
    move_bytes();
    EXPECT_FALSE(channel_.select_requester());
  }
}

TEST_F(ApiTransportTest, RequestsEndWithTheirConnection) {
  ASSERT_TRUE(transport_.post_request({1}));
  EXPECT_EQ(transport_.take_state()->pending_count, 1U);
  start_server();
  EXPECT_EQ(transport_.take_state()->pending_count, 0U);
  move_bytes();
  EXPECT_FALSE(channel_.select_requester());
}

TEST_F(ApiTransportTest, TheNextStateReportsARefusedPost) {
  ASSERT_TRUE(transport_.post_request(Bytes(kMaxPayloadBytes + 1)));
  transport_.wait_for_change(1h);
  EXPECT_EQ(transport_.take_state().error().code, BulkErrorCode::kInvalidArgument);
  EXPECT_TRUE(transport_.take_state());
}

}  // namespace
}  // namespace kestrel
