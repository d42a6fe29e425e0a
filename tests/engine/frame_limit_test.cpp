// A connection whose session has reached the frame limit of its key.
#include <gtest/gtest.h>

#include "crypto/kdf.hpp"
#include "engine/connection/frame_writer.hpp"
#include "lone_connection.hpp"

namespace kestrel {
namespace {

struct NullListener final : FrameWriter::Piggyback, ItemListener {
  void extend_frame(PeerPath& /*path*/) override {}
  void handle_item_outcome(PeerPath& /*path*/, const SentItem& /*item*/, bool /*has_arrived*/) override {}
};

TEST(FrameLimitTest, NothingIsSentUnderAnExhaustedKey) {
  LoneConnection connection;
  NullListener listener;
  Link link(LinkId{}, {.name = "mesh"}, connection.node, [](PeerId) {});
  link.set_state(true, 1500);
  PeerPath path(0, 1, link, listener);
  path.endpoint.emplace();
  FrameWriter writer(connection.state, listener);
  for (const std::size_t expected_count : {3, 6}) {
    Session session({.max_frames_per_key = 3}, SecretKey{{1}}, SecretKey{{2}});
    connection.state.session = &session;
    for (int count = 0; count < 10; ++count) writer.send_padding(path, 100, std::nullopt);
    EXPECT_EQ(connection.datagram_count, expected_count);
  }
}

}  // namespace
}  // namespace kestrel
