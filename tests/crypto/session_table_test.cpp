#include <gtest/gtest.h>

#include "crypto/noise.hpp"
#include "test_node.hpp"

namespace kestrel {
namespace {

using Kind = HandshakeResult::Kind;

void complete_handshake(TestNode& initiator, TestNode& responder) {
  ASSERT_EQ(initiator.handle_message(responder.handle_message(initiator.get_initiation()).reply).kind,
            Kind::kEstablished);
  ASSERT_TRUE(responder.receive_frame(initiator.seal_frame()));
  ASSERT_TRUE(initiator.receive_frame(responder.seal_frame()));
}

class SessionTableTest : public testing::Test {
 protected:
  TestNode client_{1, 2};
  TestNode server_{2, 1};
  const Key server_key_ = derive_public_key(make_private_key(2));
};

TEST_F(SessionTableTest, ResponderSendsOnlyAfterKeyConfirmation) {
  server_.now += 30s;
  const Bytes initiation = client_.get_initiation();
  const HandshakeResult reply = server_.handle_message(initiation);
  ASSERT_EQ(reply.kind, Kind::kReply);
  EXPECT_EQ(reply.peer, kPeer);
  EXPECT_EQ(initiation.size(), 119U);
  EXPECT_EQ(reply.reply.size(), 74U);
  EXPECT_EQ(server_.get_send_session(), nullptr);

  const HandshakeResult result = client_.handle_message(reply.reply);
  ASSERT_EQ(result.kind, Kind::kEstablished);
  EXPECT_EQ(result.session, client_.get_send_session());
  EXPECT_EQ(result.session->get_clock_offset_hint(), 30s);
  EXPECT_FALSE(client_.table->is_initiating(kPeer));
  EXPECT_EQ(client_.handle_message(reply.reply).kind, Kind::kIgnored);

  Session* session = server_.open_frame(client_.seal_frame());
  ASSERT_NE(session, nullptr);
  EXPECT_EQ(session->get_clock_offset_hint(), -30s);
  EXPECT_TRUE(server_.table->confirm_session(*session));
  EXPECT_FALSE(server_.table->confirm_session(*session));
  EXPECT_EQ(server_.get_send_session(), session);
  EXPECT_EQ(result.session->get_sealed_count(), 1U);
}

TEST_F(SessionTableTest, FramesAreBoundToDirectionAndNonce) {
  complete_handshake(client_, server_);
  for (const CipherKind kind : {CipherKind::kDatagram, CipherKind::kSerial}) {
    Bytes frame(get_tag_size(kind));
    client_.get_send_session()->seal(kind, {1, 5}, {}, frame);
    Session& receiver = *server_.get_send_session();
    EXPECT_FALSE(client_.get_send_session()->open(kind, {1, 5}, {}, frame, {}));
    EXPECT_FALSE(receiver.open(kind, {2, 5}, {}, frame, {}));
    EXPECT_FALSE(receiver.open(kind, {1, 5 + (1ULL << 63)}, {}, frame, {}));
    EXPECT_TRUE(receiver.open(kind, {1, 5}, {}, frame, {}));
  }
}

TEST_F(SessionTableTest, ResponseToPreviousInitiationWorksUntilItExpires) {
  const Bytes initiation = client_.get_initiation();
  const Bytes response = server_.handle_message(initiation).reply;
  client_.now += 4s;
  EXPECT_EQ(client_.get_initiation(), initiation);
  EXPECT_EQ(server_.handle_message(initiation).reply, response);
  client_.now += 2s;
  EXPECT_NE(client_.get_initiation(), initiation);
  EXPECT_EQ(client_.handle_message(response).kind, Kind::kEstablished);

  const Bytes late_response = server_.handle_message(client_.get_initiation()).reply;
  client_.now += SessionTable::kInitiationLifetime + 1s;
  EXPECT_EQ(client_.handle_message(late_response).kind, Kind::kIgnored);
}

TEST_F(SessionTableTest, RekeyRetainsOnlyThePreviousSession) {
  const Bytes first_initiation = client_.get_initiation();
  complete_handshake(client_, server_);
  const TestFrame delayed_frame = client_.seal_frame();
  complete_handshake(server_, client_);
  const Session* current = server_.get_send_session();
  EXPECT_TRUE(server_.receive_frame(delayed_frame));
  EXPECT_EQ(server_.get_send_session(), current);

  complete_handshake(client_, server_);
  EXPECT_FALSE(server_.receive_frame(delayed_frame));
  EXPECT_EQ(server_.handle_message(first_initiation).kind, Kind::kIgnored);
  const auto sessions = server_.table->list_receive_sessions(kPeer);
  ASSERT_EQ(sessions.size(), 2U);
  EXPECT_EQ(sessions[0], server_.get_send_session());
}

TEST_F(SessionTableTest, SessionSurvivesUnconfirmedRekeysWithBoundedState) {
  complete_handshake(client_, server_);
  for (int count = 0; count < 20; ++count) {
    client_.now += 24h;
    server_.now += 24h;
    ASSERT_EQ(client_.handle_message(server_.handle_message(client_.get_initiation()).reply).kind, Kind::kEstablished);
    ASSERT_TRUE(client_.receive_frame(server_.seal_frame()));
    ASSERT_NE(server_.open_frame(client_.seal_frame()), nullptr);
  }
  EXPECT_EQ(client_.table->list_receive_sessions(kPeer).size(), 5U);
  EXPECT_EQ(server_.table->list_receive_sessions(kPeer).size(), 5U);
}

TEST_F(SessionTableTest, SimultaneousOpenSelectsTheLowerKey) {
  const Bytes client_initiation = client_.get_initiation();
  const Bytes server_initiation = server_.get_initiation();
  const Bytes server_response = server_.handle_message(client_initiation).reply;
  ASSERT_EQ(server_.handle_message(client_.handle_message(server_initiation).reply).kind, Kind::kEstablished);
  ASSERT_EQ(client_.handle_message(server_response).kind, Kind::kEstablished);
  const TestFrame client_frame = client_.seal_frame();
  const TestFrame server_frame = server_.seal_frame();
  // The frames under the losing session arrive both before and after those under the winning one.
  for (int round = 0; round < 2; ++round) {
    EXPECT_TRUE(server_.receive_frame(client_frame));
    EXPECT_TRUE(client_.receive_frame(server_.seal_frame()));
    EXPECT_TRUE(client_.receive_frame(server_frame));
    EXPECT_TRUE(server_.receive_frame(client_.seal_frame()));
  }
  const bool is_client_lower = derive_public_key(make_private_key(1)) < server_key_;
  EXPECT_EQ(client_.get_send_session()->is_initiator(), is_client_lower);
  EXPECT_NE(server_.get_send_session()->is_initiator(), is_client_lower);
}

TEST_F(SessionTableTest, PeerRestartDestroysTheOldIncarnation) {
  complete_handshake(client_, server_);
  const TestFrame old_frame = client_.seal_frame();
  const Bytes old_response = client_.handle_message(server_.get_initiation()).reply;
  const std::uint64_t old_incarnation = server_.get_send_session()->get_peer_incarnation();
  client_.restart();
  complete_handshake(client_, server_);
  EXPECT_NE(server_.get_send_session()->get_peer_incarnation(), old_incarnation);
  EXPECT_EQ(server_.table->list_receive_sessions(kPeer).size(), 1U);
  EXPECT_FALSE(server_.receive_frame(old_frame));
  EXPECT_EQ(server_.handle_message(old_response).kind, Kind::kIgnored);
}

TEST_F(SessionTableTest, ReplayedInitiationsCannotBlockTheNextInitiation) {
  std::vector<Bytes> recorded;
  for (int count = 0; count < 60; ++count) {
    recorded.push_back(client_.get_initiation());
    client_.now += 5s;
    if (count % 3 == 2) client_.restart();
  }
  const auto replay_initiations = [&] {
    for (const Bytes& initiation : recorded) ASSERT_NE(server_.handle_message(initiation).kind, Kind::kRateLimited);
  };
  replay_initiations();
  const Bytes response = server_.handle_message(client_.get_initiation()).reply;
  replay_initiations();
  EXPECT_EQ(server_.table->list_receive_sessions(kPeer).size(), 4U);
  ASSERT_EQ(client_.handle_message(response).kind, Kind::kEstablished);
  EXPECT_TRUE(server_.receive_frame(client_.seal_frame()));
}

TEST_F(SessionTableTest, DiscardAndRemovalDestroyState) {
  complete_handshake(client_, server_);
  const std::uint64_t incarnation = client_.get_send_session()->get_peer_incarnation();
  server_.table->discard_sessions(kPeer);
  EXPECT_EQ(server_.get_send_session(), nullptr);
  EXPECT_FALSE(server_.receive_frame(client_.seal_frame()));
  complete_handshake(server_, client_);
  EXPECT_EQ(client_.get_send_session()->get_peer_incarnation(), incarnation);

  const Bytes response = client_.handle_message(server_.get_initiation()).reply;
  server_.table->remove_peer(kPeer);
  EXPECT_FALSE(server_.receive_frame(client_.seal_frame()));
  EXPECT_EQ(server_.handle_message(response).kind, Kind::kIgnored);
  EXPECT_EQ(server_.handle_message(client_.get_initiation()).kind, Kind::kForged);
}

TEST_F(SessionTableTest, RejectsCorruptedMessagesWithOrWithoutAValidMac) {
  const auto expect_rejection = [](TestNode& receiver, const Key& receiver_key, const Bytes& message) {
    const auto is_rejected = [&](ByteView bytes) {
      const Kind kind = receiver.handle_message(bytes).kind;
      return kind == Kind::kMalformed || kind == Kind::kForged || kind == Kind::kIgnored;
    };
    for (std::size_t offset = 0; offset < message.size(); ++offset) {
      EXPECT_TRUE(is_rejected(ByteView(message).first(offset))) << offset;
      Bytes corrupted = message;
      corrupted[offset] ^= 3;
      EXPECT_TRUE(is_rejected(corrupted)) << offset;
      const auto decoded = decode_handshake_message(corrupted);
      if (!decoded || offset >= message.size() - sizeof(HandshakeMac::Tag)) continue;
      EXPECT_TRUE(is_rejected(encode_handshake_message(*decoded, receiver_key))) << offset;
    }
  };
  const Bytes initiation = client_.get_initiation();
  expect_rejection(server_, server_key_, initiation);
  const Bytes response = server_.handle_message(initiation).reply;
  expect_rejection(client_, derive_public_key(make_private_key(1)), response);
  EXPECT_EQ(client_.handle_message(response).kind, Kind::kEstablished);
}

TEST_F(SessionTableTest, RejectsOtherVersionsAndOutOfRangeClocks) {
  const auto send_payload = [&](const Bytes& payload) {
    NoiseInitiator noise(to_bytes("kestrel"), KeyPair(make_private_key(1)), KeyPair(make_private_key(3)), server_key_);
    const Bytes message = noise.write_initiation(payload).value();
    return server_.handle_message(encode_handshake_message({kInitiationType, 0, message}, server_key_));
  };
  Bytes payload = encode_handshake_payload({});
  EXPECT_EQ(send_payload(payload).kind, Kind::kReply);
  EXPECT_EQ(payload[0], 4);
  for (const std::uint8_t version : {1, 2, 3, 5}) {
    payload[0] = version;
    const HandshakeResult result = send_payload(payload);
    EXPECT_EQ(result.kind, Kind::kOtherVersion);
    EXPECT_EQ(result.protocol_version, version);
    EXPECT_TRUE(result.reply.empty());
  }
  EXPECT_EQ(send_payload(encode_handshake_payload({.clock = TimePoint::max()})).kind, Kind::kMalformed);
}

TEST_F(SessionTableTest, AnswersALaterReleaseWhoseRangeIncludesItsVersion) {
  const auto send_range = [&](VersionRange versions) {
    Bytes payload = encode_handshake_payload({.versions = versions, .features = {UINT64_MAX}});
    ExtensionList unknown_extensions;
    unknown_extensions.add_extension({ExtensionType{UINT16_MAX}, Bytes(600, 1)});
    std::ranges::copy(unknown_extensions.get_bytes(), std::back_inserter(payload));
    NoiseInitiator noise(to_bytes("kestrel"), KeyPair(make_private_key(1)), KeyPair(make_private_key(3)), server_key_);
    const Bytes message = noise.write_initiation(payload).value();
    return server_.handle_message(encode_handshake_message({kInitiationType, 0, message}, server_key_));
  };
  EXPECT_EQ(send_range({kProtocolVersion, kProtocolVersion + 2}).kind, Kind::kReply);
  const HandshakeResult result = send_range({kProtocolVersion + 1, kProtocolVersion + 2});
  EXPECT_EQ(result.kind, Kind::kOtherVersion);
  EXPECT_EQ(result.protocol_version, kProtocolVersion + 1);
  EXPECT_EQ(send_range({kProtocolVersion, kProtocolVersion - 1}).kind, Kind::kMalformed);
}

TEST_F(SessionTableTest, SessionHasOnlyTheFeaturesOfBothEnds) {
  client_.table->set_features(kPeer, make_feature_set({Feature{7}, Feature{63}}));
  server_.table->set_features(kPeer, make_feature_set({Feature{8}, Feature{63}}));
  ASSERT_EQ(client_.handle_message(server_.handle_message(client_.get_initiation()).reply).kind, Kind::kEstablished);
  ASSERT_TRUE(server_.receive_frame(client_.seal_frame()));
  for (const Session* session : {client_.get_send_session(), server_.get_send_session()}) {
    EXPECT_TRUE(session->has_feature(Feature{63}));
    EXPECT_FALSE(session->has_feature(Feature{7}));
    EXPECT_FALSE(session->has_feature(Feature{8}));
  }
}

TEST_F(SessionTableTest, LowOrderPeerKeyYieldsNoInitiation) {
  client_.table->add_peer(PeerId{8}, Key{});
  EXPECT_TRUE(client_.table->get_initiation(PeerId{8}, client_.now).empty());
}

TEST_F(SessionTableTest, UnknownSourcesHaveASeparateBudget) {
  const Bytes unauthorized = TestNode(3, 2).get_initiation();
  const auto send_from_unknown_source = [&](ByteView message) {
    return server_.table->handle_message(message, /*is_known_source=*/false, server_.now).kind;
  };
  const auto count_key_agreements = [&] {
    int count = 0;
    while (count < 10000 && send_from_unknown_source(unauthorized) == Kind::kForged) ++count;
    return count;
  };
  // A message with the wrong MAC is not charged.
  EXPECT_EQ(send_from_unknown_source(TestNode(3, 4).get_initiation()), Kind::kForged);
  EXPECT_EQ(count_key_agreements(), 300);
  server_.now += 125ms;
  EXPECT_EQ(count_key_agreements(), 150);

  const Bytes initiation = client_.get_initiation();
  EXPECT_EQ(send_from_unknown_source(initiation), Kind::kRateLimited);
  EXPECT_EQ(server_.handle_message(initiation).kind, Kind::kReply);
  EXPECT_EQ(send_from_unknown_source(initiation), Kind::kReply);  // From the cache.
}

TEST_F(SessionTableTest, AFloodFromOneSourceLeavesTheBudgetToOthers) {
  const Bytes unauthorized = TestNode(3, 2).get_initiation();
  const auto send_message = [&](ByteView message, const char* address, std::uint16_t port) {
    const Endpoint source{*parse_address(address), port};
    return server_.table->handle_message(message, /*is_known_source=*/false, server_.now, source).kind;
  };
  int fixed_port_count = 0;
  int varied_port_count = 0;
  for (std::uint16_t port = 1; port <= 10'000; ++port) {
    fixed_port_count += send_message(unauthorized, "192.0.2.1", 1) == Kind::kForged ? 1 : 0;
    varied_port_count += send_message(unauthorized, "192.0.2.2", port) == Kind::kForged ? 1 : 0;
  }
  EXPECT_EQ(fixed_port_count, 20);
  EXPECT_EQ(varied_port_count, 200);
  EXPECT_EQ(send_message(client_.get_initiation(), "192.0.2.1", 2), Kind::kReply);
  server_.now += 50ms;
  EXPECT_EQ(send_message(client_.get_initiation(), "192.0.2.1", 1), Kind::kReply);
}

TEST_F(SessionTableTest, ThousandRoamingPeersConnectAtOnce) {
  for (std::uint32_t number = 100; number < 1100; ++number) {
    TestNode node(number, 2);
    server_.table->add_peer(PeerId{number}, derive_public_key(make_private_key(number)));
    const auto result = server_.table->handle_message(node.get_initiation(), /*is_known_source=*/false, server_.now);
    ASSERT_EQ(node.handle_message(result.reply).kind, Kind::kEstablished);
    ASSERT_TRUE(server_.receive_frame(node.seal_frame()));
    ASSERT_NE(server_.table->get_send_session(PeerId{number}), nullptr);
  }
}

}  // namespace
}  // namespace kestrel
