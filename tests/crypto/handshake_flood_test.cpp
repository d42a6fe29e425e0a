// What floods of recorded initiations can cost a node and its peers.
#include <gtest/gtest.h>

#include "crypto/source_throttle.hpp"
#include "test_node.hpp"

namespace kestrel {
namespace {

using Kind = HandshakeResult::Kind;

class HandshakeFloodTest : public testing::Test {
 protected:
  Kind send_message(ByteView message, bool is_known_source, std::uint32_t host, std::uint16_t port) {
    Endpoint source{*parse_address("10.0.0.0"), port};
    source.address.bytes[2] = host >> 8;
    source.address.bytes[3] = host;
    return server_.table->handle_message(message, is_known_source, server_.now, source).kind;
  }

  // Returns an authentic initiation of an earlier incarnation of the client.
  Bytes record_superseded_initiation() {
    Bytes recorded;
    for (int count = 0; count < 2; ++count) {
      const Bytes initiation = client_.get_initiation();
      if (count == 0) recorded = initiation;
      EXPECT_EQ(client_.handle_message(server_.handle_message(initiation).reply).kind, Kind::kEstablished);
      EXPECT_TRUE(server_.receive_frame(client_.seal_frame()));
      client_.restart();
    }
    return recorded;
  }

  TestNode client_{1, 2};
  TestNode server_{2, 1};
};

TEST_F(HandshakeFloodTest, ReplaysFromAFewSourcesLeaveTheBudgetToOthers) {
  const Bytes recorded = record_superseded_initiation();
  for (const bool is_known_source : {false, true}) {
    for (std::uint32_t count = 0; count < 20'000; ++count, server_.now += 100us) {
      send_message(recorded, is_known_source, count % 4, is_known_source ? 1 : 1 + count);
    }
    client_.restart();
    EXPECT_EQ(send_message(client_.get_initiation(), is_known_source, 9, 1), Kind::kReply) << is_known_source;
  }
}

TEST_F(HandshakeFloodTest, AllPeersOfALargeGatewayConnectAtOnceFromUnknownSources) {
  constexpr std::uint32_t kPeerCount = 1500;
  for (std::uint32_t index = 0; index < kPeerCount; ++index) {
    server_.table->add_peer(PeerId{100 + index}, derive_public_key(make_private_key(100 + index)));
  }
  for (std::uint32_t index = 0; index < kPeerCount; ++index) {
    ASSERT_EQ(send_message(TestNode(100 + index, 2).get_initiation(), false, index, 1), Kind::kReply) << index;
  }
}

// The data plane reads no frame during these key agreements.
TEST_F(HandshakeFloodTest, ABurstFromManySourcesCausesFewKeyAgreements) {
  for (const Bytes& recorded : {TestNode(3, 2).get_initiation(), record_superseded_initiation()}) {
    for (const bool is_known_source : {false, true}) {
      server_.now += 10s;
      int admitted_count = 0;
      for (std::uint32_t host = 0; host < 10'000; ++host) {
        admitted_count += send_message(recorded, is_known_source, host, 1) == Kind::kRateLimited ? 0 : 1;
      }
      EXPECT_LE(admitted_count, 300);
    }
  }
}

}  // namespace
}  // namespace kestrel
