// Which certificates make a peer, and what an unknown sender can cost.
#include "certified_network.hpp"
#include "engine/discovery/discovery_message.hpp"
#include "wire/serial_framing.hpp"

namespace kestrel {
namespace {

using enum TrafficClass;
using Kind = DiscoveryFrame::Kind;
using testing::Contains;
using testing::HasSubstr;

constexpr std::chrono::sys_seconds kStartTime{1'800'000'000s};  // On the hosts' wall clocks.

class AdmissionTest : public testing::Test {
 protected:
  void revoke_node(std::size_t host, std::size_t revoked_host) {
    MembershipPolicy policy{.version = 1};
    policy.revoked_keys.insert(compute_key_id(get_certificate(revoked_host).member.public_key));
    TrustStore trust_store = *network.get_settings(host).trust_store;
    ASSERT_TRUE(trust_store.add_policy(sign_policy(policy, network.signing_key)->bytes));
    network.get_settings(host).trust_store = std::make_shared<const TrustStore>(trust_store);
    network.get_host(host).reload_settings();
  }

  const Certificate& get_certificate(std::size_t host) { return *network.get_settings(host).certificate; }

  DiscoveryFrame make_frame(Kind kind, std::size_t sender) {
    return {.kind = kind,
            .authority_tag = make_authority_tag(get_certificate(0).authority_id),
            .sender = make_node_tag(get_certificate(sender).member.public_key),
            .receiver = make_node_tag(get_certificate(0).member.public_key)};
  }

  // Sends a query to node 0 from the endpoint of `source`, and returns the cookie of its request.
  std::uint64_t fetch_cookie(std::size_t sender, std::size_t source) {
    std::uint64_t cookie = 0;
    const auto previous_filter = std::exchange(network.filter_frame, [&](const WireFrame& frame) {
      if (const auto request = decode_discovery_frame(frame.bytes); request && request->kind == Kind::kRequest) {
        cookie = request->cookie;
      }
      return false;
    });
    network.inject_frame({0, source, 0, encode_discovery_frame(make_frame(Kind::kQuery, sender))});
    network.get_host(0).process_timeouts();
    network.filter_frame = previous_filter;
    return cookie;
  }

  void inject_certificate(std::size_t sender, std::size_t source, std::uint64_t cookie, Bytes bytes) {
    DiscoveryFrame piece = make_frame(Kind::kPiece, sender);
    piece.cookie = cookie;
    piece.certificate_size = bytes.size();
    piece.piece = std::move(bytes);
    network.inject_frame({0, source, 0, encode_discovery_frame(piece)});
  }

  void expect_refusal(std::string_view reason) {
    network.start_engines();
    EXPECT_EQ(network.measure_first_delivery({2, 0}, 3s), 3s);
    EXPECT_EQ(network.get_host(0).get_engine().list_peer_entries().size(), 1);
    EXPECT_TRUE(network.is_connected(0, 1));
    EXPECT_THAT(network.get_host(0).log_messages, Contains(HasSubstr(reason)));
  }

  CertifiedNetwork network{3, {make_mesh()}};
};

TEST_F(AdmissionTest, ForgedSignatureIsRefused) {
  network.get_settings(2).certificate->bytes.back() ^= 1;
  expect_refusal("invalid signature");
}

TEST_F(AdmissionTest, ExpiredCertificateIsRefused) {
  Certificate fields = network.make_fields(2);
  fields.expiry_time = kStartTime - 1s;
  network.set_certificate(2, fields);
  expect_refusal("expired");
}

TEST_F(AdmissionTest, PeerPatternsAreEnforced) {
  for (const std::size_t host : {0, 2}) {
    Certificate fields = network.make_fields(host);
    fields.peer_patterns = {"node-1"};
    network.set_certificate(host, fields);
  }
  expect_refusal("lists the other");
  network.run_for(60s);
  EXPECT_THAT(network.get_host(0).log_messages, Contains(HasSubstr("lists the other")).Times(1));
}

TEST_F(AdmissionTest, NarrowedPeerPatternsSeparateAConnectedPair) {
  network.start_engines();
  ASSERT_LT(network.measure_first_delivery({2, 0}, 3s), 3s);
  for (const std::size_t host : {0, 2}) {
    Certificate fields = network.make_fields(host);
    fields.peer_patterns = {"node-1"};
    fields.serial = 2;
    network.set_certificate(host, fields);
    network.get_host(host).reload_settings();
  }
  network.run_for(3s);
  EXPECT_EQ(network.measure_first_delivery({2, 0}, 15s), 15s);
  EXPECT_EQ(network.measure_first_delivery({0, 2}, 15s), 15s);
  EXPECT_TRUE(network.is_connected(0, 1) && network.is_connected(2, 1));
}

TEST_F(AdmissionTest, OtherAuthorityCannotTakeTheNameOfTheRole) {
  const SigningKey other_key = make_signing_key(2);
  const auto trust_store = std::make_shared<const TrustStore>(
      std::vector<Authority>{{network.signing_key.get_public_key()}, {other_key.get_public_key()}});
  for (const std::size_t host : {0, 1, 2}) network.get_settings(host).trust_store = trust_store;
  Certificate fields = network.make_fields(2, Role::kGuest);
  fields.member.name = "post";
  network.set_certificate(2, fields, other_key);
  expect_refusal("uploads");
}

TEST_F(AdmissionTest, LaterAuthorityCannotTakeAName) {
  const SigningKey other_key = make_signing_key(2);
  const auto trust_store = std::make_shared<const TrustStore>(
      std::vector<Authority>{{network.signing_key.get_public_key()}, {other_key.get_public_key()}});
  for (const std::size_t host : {0, 1, 2}) network.get_settings(host).trust_store = trust_store;
  Certificate fields = network.make_fields(2);
  fields.member.name = "node-1";
  fields.serial = 100;
  network.set_certificate(2, fields, other_key);
  network.get_host(0).start_engine();
  network.get_host(2).start_engine();
  network.run_for(3s);
  network.get_host(1).start_engine();
  network.run_for(15s);
  const std::vector<PeerEntry> peers = network.get_host(0).get_engine().list_peer_entries();
  ASSERT_EQ(peers.size(), 1);
  EXPECT_EQ(peers[0].public_key, get_certificate(1).member.public_key);
}

TEST_F(AdmissionTest, StolenCertificateWithoutItsKeyCarriesNothing) {
  network.get_settings(2).private_key = generate_private_key(network.random);
  network.start_engines();
  EXPECT_EQ(network.measure_first_delivery({2, 0}, 3s), 3s);
  EXPECT_EQ(network.measure_first_delivery({0, 2}, 3s), 3s);
}

TEST_F(AdmissionTest, PeerIsRemovedWhenItsCertificateExpires) {
  Certificate fields = network.make_fields(2);
  fields.expiry_time = kStartTime + 5s;
  network.set_certificate(2, fields);
  network.start_engines();
  EXPECT_TRUE(network.is_connected(0, 2));
  network.run_for(15s);
  EXPECT_FALSE(network.has_peer(0, 2));
}

TEST_F(AdmissionTest, WrongClockStrandsNoNode) {
  for (const std::size_t host : {0, 1, 2}) {
    Certificate fields = network.make_fields(host);
    fields.expiry_time = kStartTime + 1h;
    network.set_certificate(host, fields);
  }
  network.get_host(1).wall_clock_error = -kStartTime.time_since_epoch();
  network.get_host(2).wall_clock_error = 1000h;
  network.start_engines(15s);
  EXPECT_TRUE(network.is_connected(1, 0) && network.is_connected(2, 0));
}

TEST_F(AdmissionTest, RevocationCutsOffOnePeerAndNoOther) {
  network.start_engines();
  network.schedule_action(1s, [this] { revoke_node(0, 2); });
  network.run_traffic({{1, 0}, {0, 1}}, 20, 20ms, 2s);
  network.run_for(1s);
  expect_delivery(network, 1);
  EXPECT_EQ(network.measure_first_delivery({2, 0}, 12s), 12s);
  EXPECT_FALSE(network.has_peer(0, 2));
}

TEST_F(AdmissionTest, JoinCostsNoCommand) {
  network.get_host(0).start_engine();
  network.get_host(1).start_engine();
  network.run_for(3s);
  network.schedule_action(500ms, [this] { network.get_host(2).start_engine(); });
  network.run_traffic({{1, 0}, {0, 1}}, 20, 20ms, 3s);
  network.run_for(1s);
  expect_delivery(network, 1);
  EXPECT_TRUE(network.is_connected(0, 2));
}

TEST_F(AdmissionTest, ConfiguredPeerWorksBesideCertificates) {
  EngineSettings& settings = network.get_settings(2);
  settings.certificate.reset();
  settings.trust_store.reset();
  settings.peers = {network.configured_peers[2][0]};
  network.get_settings(0).peers = {network.configured_peers[0][1]};
  network.start_engines();
  network.get_host(0).reload_settings();
  network.run_traffic({{0, 1}, {0, 2}, {2, 0}}, 20, 20ms, 1s);
  network.run_for(1s);
  expect_delivery(network, 1);
  EXPECT_EQ(network.get_host(2).get_rejected_count(FrameError::kMalformed), 0);
}

TEST_F(AdmissionTest, RenewedCertificateReplacesTheOldOne) {
  network.start_engines();
  Certificate fields = network.make_fields(2, Role::kPilot);
  fields.serial = 2;
  const Bytes old_bytes = get_certificate(2).bytes;
  network.set_certificate(2, fields);
  network.get_host(2).reload_settings();
  network.run_for(3s);
  network.get_host(2).stop_engine();
  inject_certificate(2, 2, 0, old_bytes);
  network.run_for(1s);
  for (const PeerEntry& peer : network.get_host(0).get_engine().list_peer_entries()) {
    EXPECT_EQ(peer.certificate->member.role, peer.name == "node-2" ? Role::kPilot : Role::kCrew);
  }
}

TEST_F(AdmissionTest, TwoCertifiedPeersMayServeOnePrefix) {
  for (const std::size_t host : {1, 2}) {
    Certificate fields = network.make_fields(host);
    fields.member.prefixes.push_back({get_node_address(9, false), 32});
    network.set_certificate(host, fields);
  }
  network.start_engines();
  EXPECT_TRUE(network.is_connected(1, 2));
  EXPECT_LT(network.measure_first_delivery({0, 9, kDefault}), 200ms);
  network.get_host(1).stop_engine();
  EXPECT_LT(network.measure_first_delivery({0, 9, kDefault}), 5s);
}

TEST_F(AdmissionTest, FullRegistryRefusesANodeUntilAnotherHasLeft) {
  network.get_settings(0).max_certified_peer_count = 1;
  network.get_host(0).start_engine();
  network.get_host(1).start_engine();
  network.run_for(3s);
  network.get_host(2).start_engine();
  network.run_for(3s);
  EXPECT_THAT(network.get_host(0).log_messages, Contains(HasSubstr("limit of 1 certified peers")));
  network.get_host(1).stop_engine();
  network.run_for(90s);
  EXPECT_TRUE(network.is_connected(0, 2));
  EXPECT_FALSE(network.has_peer(0, 1));
}

TEST_F(AdmissionTest, CertificateNeedsTheCookieOfItsSource) {
  network.get_host(0).start_engine();
  const std::uint64_t cookie = fetch_cookie(2, 2);
  inject_certificate(2, 2, cookie + 1, get_certificate(2).bytes);
  inject_certificate(2, 1, cookie, get_certificate(2).bytes);
  network.run_for(100ms);
  EXPECT_FALSE(network.has_peer(0, 2));
  inject_certificate(2, 2, cookie, get_certificate(2).bytes);
  network.run_for(100ms);
  EXPECT_TRUE(network.has_peer(0, 2));
}

TEST_F(AdmissionTest, FrameOfAnotherAuthorityGetsNoAnswer) {
  network.get_host(0).start_engine();
  network.filter_frame = [](const WireFrame& frame) {
    EXPECT_EQ(decode_discovery_frame(frame.bytes)->kind, Kind::kAnnouncement);
    return false;
  };
  DiscoveryFrame query = make_frame(Kind::kQuery, 2);
  ++query.authority_tag;
  network.inject_frame({0, 2, 0, encode_discovery_frame(query)});
  network.run_for(2s);
}

TEST_F(AdmissionTest, ForgedAnnouncementMovesNoLivePath) {
  network.start_engines();
  network.get_host(2).stop_engine();
  for (int count = 0; count < 100; ++count) {
    network.inject_frame({0, 2, 0, encode_discovery_frame(make_frame(Kind::kAnnouncement, 1))});
    network.run_traffic({{0, 1}}, 20, 20ms, 20ms);
  }
  network.run_for(1s);
  expect_delivery(network, 1);
}

TEST_F(AdmissionTest, FloodFromOneSourceIsThrottledAndAnotherNodeJoins) {
  network.get_host(0).start_engine();
  const std::uint64_t cookie = fetch_cookie(2, 2);
  network.get_host(1).start_engine();
  constexpr std::uint64_t kFloodCount = 3000;
  for (std::uint64_t index = 0; index < kFloodCount; ++index) {
    Bytes bytes = get_certificate(2).bytes;
    ByteWriter(MutableByteView(bytes).last(16)).write_integer(index, 8);
    inject_certificate(2, 2, cookie, bytes);
    network.run_for(1ms);
  }
  EXPECT_GT(network.get_host(0).get_rejected_count(FrameError::kRateLimited), kFloodCount - 30);
  EXPECT_TRUE(network.is_connected(0, 1));
}

TEST(RadioAdmissionTest, FloodOfRequestsDelaysNoCommand) {
  CertifiedNetwork network(2, {make_radio()});
  network.start_engines(5s);
  const Certificate& certificate = *network.get_settings(0).certificate;
  for (std::uint32_t index = 0; index < 1000; ++index) {
    const Bytes request = encode_discovery_frame({.kind = Kind::kRequest,
                                                  .authority_tag = make_authority_tag(certificate.authority_id),
                                                  .sender = NodeTag{index},
                                                  .receiver = make_node_tag(certificate.member.public_key)});
    Bytes encoded(get_serial_frame_size(request.size()));
    encode_serial_frame(request, encoded);
    network.inject_frame({0, 1, 0, encoded});
    if (index % 4 == 0) network.send_udp_packet({0, 1}, 23);
    network.run_for(5ms);
  }
  network.run_for(1s);
  expect_delivery(network, 1);
}

}  // namespace
}  // namespace kestrel
