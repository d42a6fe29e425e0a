// No post, wider prefix or outdated certificate hides a node from another.
#include "discovery_network.hpp"
#include "engine/discovery/discovery_message.hpp"

namespace kestrel {
namespace {

using enum TrafficClass;

constexpr IpAddress kTabletAddress{{192, 168, 7, 20}};
constexpr std::string_view kLanPrefix = "192.168.7.0/24";

UdpTemplate make_tablet_voice() { return make_flow(kTabletAddress, get_group_address(), kVoice); }

void join_group(DiscoveryNetwork& network) {
  for (std::size_t host = 0; host < network.get_host_count(); ++host) {
    network.get_settings(host).groups = {{get_group_address()}};
  }
}

std::optional<Role> find_role(DiscoveryNetwork& network, std::size_t host, std::size_t peer) {
  return network.get_host(host).get_peer_status(peer).role;
}

TEST(HiddenPeerTest, PostAndItsNeighborReachANodeFiveHopsAway) {
  for (const std::size_t sender : {0, 1}) {
    DiscoveryNetwork network(7, {make_mesh()});
    network.arrange_chain();
    network.set_certificate(0, network.make_fields(0, Role::kPost));
    network.start_engines(10s);
    EXPECT_LT(network.measure_first_delivery({sender, sender + 5, kDefault}), 6s) << sender;
  }
}

TEST(HiddenPeerTest, PostReachesADivisionBehindAMeteredGateway) {
  DiscoveryNetwork network(5, {make_mesh(), make_lte()});
  network.add_post(1);
  network.set_metered(1);
  network.filter_frame = [](const WireFrame& frame) {
    return is_chain_hop(frame) && (frame.source + frame.destination == 1) == (frame.medium == 1);
  };
  network.start_engines(20s);
  ASSERT_FALSE(network.has_peer(0, 4));
  EXPECT_LT(network.measure_first_delivery({0, 4, kDefault}), 6s);
}

TEST(HiddenPeerTest, PostHearsADistantTalkerOnAChannelThatTheRelaysDoNotList) {
  DiscoveryNetwork network(6, {make_mesh()});
  network.filter_frame = is_chain_hop;
  network.set_certificate(0, network.make_fields(0, Role::kPost));
  join_group(network);
  const IpAddress channel{{239, 1, 1, 2}};
  for (const std::size_t host : {0, 5}) network.get_settings(host).groups.push_back({channel});
  network.start_engines(20s);
  EXPECT_LT(network.measure_arrival(5, make_group_voice(5, channel), 0, 15s), 15s);
}

TEST(HiddenPeerTest, TrafficFindsASpareWithTheOldAddress) {
  for (const bool has_new_name : {false, true}) {
    DiscoveryNetwork network(4, {make_lte()});
    network.arrange_star();
    for (const std::size_t host : {0, 1, 2}) network.get_host(host).start_engine();
    network.run_for(5s);
    ASSERT_LT(network.measure_first_delivery({1, 2, kDefault}), 5s);
    network.get_host(2).stop_engine();
    network.replace_key(2);
    if (has_new_name) network.renew_certificate(2, [](Certificate& fields) { fields.member.name = get_node_name(3); });
    network.get_host(2).start_engine();
    EXPECT_LT(network.measure_arrival(1, TestFlow{1, 2, kDefault}.make_template(), 2, 15s), 15s) << has_new_name;
  }
}

TEST(HiddenPeerTest, TrafficFindsAStandbyThatJoinedLater) {
  DiscoveryNetwork network(4, {make_lte()});
  network.arrange_star();
  for (const std::size_t host : {2, 3}) network.add_prefix(host, kLanPrefix);
  for (const std::size_t host : {0, 1, 2}) network.get_host(host).start_engine();
  const UdpTemplate flow = make_flow(get_node_address(1, false), kTabletAddress, kDefault);
  ASSERT_LT(network.measure_arrival(1, flow, 2, 10s), 10s);
  network.get_host(3).start_engine();
  network.run_for(10s);
  network.get_host(2).stop_engine();
  EXPECT_LT(network.measure_arrival(1, flow, 3, 10s), 10s);
}

TEST(HiddenPeerTest, WiderPrefixOfThePostDoesNotHideAGateway) {
  for (const bool is_chain : {false, true}) {
    for (const std::string_view prefix : {"0.0.0.0/0", "192.168.0.0/16"}) {
      DiscoveryNetwork network(7, {make_mesh()});
      is_chain ? network.arrange_chain() : network.arrange_star();
      network.set_certificate(0, network.make_fields(0, Role::kPost));
      network.add_prefix(0, prefix);
      network.add_prefix(6, kLanPrefix);
      network.start_engines(10s);
      ASSERT_FALSE(network.has_peer(1, 6));
      const UdpTemplate flow = make_flow(get_node_address(1, false), kTabletAddress, kDefault);
      EXPECT_LT(network.measure_arrival(1, flow, 6, 10s), is_chain ? 8s : 2s) << is_chain << ' ' << prefix;
    }
  }
}

TEST(HiddenPeerTest, AddressThatAnswersThroughAWidePrefixIsNotLookedUp) {
  DiscoveryNetwork network(2, {make_mesh()});
  network.add_prefix(0, "0.0.0.0/0");
  network.start_engines(10s);
  std::size_t query_count = 0;
  network.filter_frame = [&](const WireFrame& frame) {
    const std::optional<DiscoveryFrame> decoded = decode_discovery_frame(frame.bytes);
    query_count += decoded && decoded->query == PeerQuery(kTabletAddress) ? 1 : 0;
    return true;
  };
  const auto run_flow = [&](bool is_answered) {
    const IpAddress address = get_node_address(1, false);
    for (int count = 0; count < 600; ++count, network.run_for(100ms)) {
      network.send_packet(1, make_udp_packet(make_flow(address, kTabletAddress, kDefault), network.make_payload(20)));
      if (!is_answered) continue;
      network.send_packet(0, make_udp_packet(make_flow(kTabletAddress, address, kDefault), network.make_payload(20)));
    }
  };
  run_flow(true);
  EXPECT_EQ(query_count, 0);
  run_flow(false);
  EXPECT_THAT(query_count, testing::AllOf(testing::Gt(0), testing::Lt(10)));
}

TEST(HiddenPeerTest, WiderPrefixOfThePostDoesNotSilenceADistantLan) {
  DiscoveryNetwork network(5, {make_mesh()});
  network.filter_frame = is_chain_hop;
  network.set_certificate(0, network.make_fields(0, Role::kPost));
  network.add_prefix(0, "0.0.0.0/0");
  network.add_prefix(4, kLanPrefix);
  join_group(network);
  network.start_engines(20s);
  EXPECT_LT(network.measure_arrival(4, make_tablet_voice(), 1, 10s), 10s);
}

TEST(HiddenPeerTest, MemberHearsTheSecondGatewayOfALan) {
  DiscoveryNetwork network(6, {make_mesh()});
  network.filter_frame = [](const WireFrame& frame) {
    return is_chain_hop(frame) || (frame.source >= 3 && frame.destination >= 3);
  };
  for (const std::size_t host : {4, 5}) network.add_prefix(host, kLanPrefix);
  join_group(network);
  network.start_engines(20s);
  ASSERT_LT(network.measure_first_delivery({0, 4, kDefault}), 10s);
  network.get_host(4).stop_engine();
  EXPECT_LT(network.measure_arrival(5, make_tablet_voice(), 0, 10s), 10s);
}

TEST(HiddenPeerTest, MemberWithoutASessionLearnsOfANewPrefix) {
  DiscoveryNetwork network(3, {make_mesh()});
  network.filter_frame = is_chain_hop;
  join_group(network);
  network.start_engines(20s);
  ASSERT_TRUE(network.has_peer(0, 2));
  network.add_prefix(2, kLanPrefix);
  network.get_host(2).reload_settings();
  network.run_for(5s);
  EXPECT_LT(network.measure_arrival(2, make_tablet_voice(), 0, 5s), 5s);
}

TEST(HiddenPeerTest, DistantMemberLearnsOfTheNewPrefixOfItsTreesRoot) {
  DiscoveryNetwork network(5, {make_mesh()});
  network.filter_frame = is_chain_hop;
  network.set_certificate(0, network.make_fields(0, Role::kPost));
  join_group(network);
  network.start_engines(20s);
  network.get_host(4).get_engine().look_up_peer(get_node_name(0), [] {}, network.get_host(4).get_time());
  network.run_for(5s);
  ASSERT_TRUE(network.has_peer(4, 0));
  ASSERT_FALSE(network.is_connected(4, 0));
  network.add_prefix(0, kLanPrefix);
  network.get_host(0).reload_settings();
  network.run_for(5s);
  EXPECT_LT(network.measure_arrival(0, make_tablet_voice(), 4, 10s), 10s);
}

TEST(HiddenPeerTest, DivisionsThatMeetMergeTheirLinkKeys) {
  constexpr std::size_t kDivisionSize = 12;
  DiscoveryNetwork network(2 * kDivisionSize, {make_mesh()});
  network.set_idle_peer_count(8);
  join_group(network);
  network.filter_frame = [](const WireFrame& frame) {
    return frame.source / kDivisionSize == frame.destination / kDivisionSize;
  };
  network.start_engines(20s);
  network.filter_frame = [](const WireFrame&) { return true; };
  EXPECT_LT(network.measure_arrival(0, make_group_voice(0), kDivisionSize, 30s), 30s);
}

TEST(HiddenPeerTest, IdleNodeLearnsFromThePostThatTwoOthersHaveSwappedNames) {
  for (const auto& [is_away, has_tables] : {std::pair{false, false}, {true, false}, {false, true}}) {
    DiscoveryNetwork network(5, {make_lte()});
    network.arrange_star();
    std::vector<PeerSettings>& tables = network.get_settings(0).peers;
    if (has_tables) tables = network.configured_peers[0];
    for (PeerSettings& table : tables) table.role = Role::kCrew;
    network.start_engines(5s);
    ASSERT_LT(network.measure_first_delivery({1, 2, kDefault}), 5s);
    network.restart_without_endpoints(1);
    network.filter_frame = [](const WireFrame& frame) { return frame.source == 0 || frame.destination == 0; };
    network.run_for(5s);
    ASSERT_TRUE(network.get_host(1).get_peer_status(2).is_idle);
    if (is_away) network.get_host(1).pause_engine();
    network.run_for(10s);
    if (has_tables) {
      std::swap(tables[1].name, tables[2].name);
      network.get_host(0).reload_settings();
    }
    for (const std::size_t host : {2, 3}) {
      network.renew_certificate(host, [&](Certificate& fields) {
        fields.member.name = network.get_settings(host).name = get_node_name(5 - host);
        fields.serial = 10 + host;
      });
      network.get_host(host).reload_settings();
    }
    network.run_for(10s);
    network.get_host(1).resume_engine();
    network.run_for(10s);
    for (const PeerEntry& peer : network.get_host(1).get_engine().list_peer_entries()) {
      const Member& member = network.get_settings(2).certificate->member;
      EXPECT_EQ(peer.public_key == member.public_key, peer.name == member.name) << is_away << has_tables;
    }
    EXPECT_EQ(network.get_host(4).get_engine().list_peer_entries().size(), 1);
  }
}

TEST(HiddenPeerTest, IdleNodeLearnsOfASwapDuringAShortFailureOfItsLink) {
  DiscoveryNetwork network(5, {make_lte()});
  network.arrange_star();
  network.start_engines(5s);
  ASSERT_LT(network.measure_first_delivery({1, 2, kDefault}), 5s);
  network.restart_without_endpoints(1);
  bool is_cut = false;
  network.filter_frame = [&](const WireFrame& frame) {
    return (frame.source == 0 || frame.destination == 0) && !(is_cut && frame.source + frame.destination == 1);
  };
  network.run_for(15s);
  ASSERT_TRUE(network.get_host(1).get_peer_status(2).is_idle);
  is_cut = true;
  for (const std::size_t host : {2, 3}) {
    network.renew_certificate(host, [&](Certificate& fields) {
      fields.member.name = network.get_settings(host).name = get_node_name(5 - host);
      fields.serial = 10 + host;
    });
    network.get_host(host).reload_settings();
  }
  network.run_for(9s);
  is_cut = false;
  network.run_for(20s);
  const Member& member = network.get_settings(2).certificate->member;
  for (const PeerEntry& peer : network.get_host(1).get_engine().list_peer_entries()) {
    EXPECT_EQ(peer.public_key == member.public_key, peer.name == member.name);
  }
}

// An open bug; see tests/cases/swap-without-post-keeps-former-key.sh.
TEST(HiddenPeerTest, DISABLED_IdleNodeWithoutAPostLearnsThatTwoOthersHaveSwappedNames) {
  DiscoveryNetwork network(4, {make_mesh()});
  network.set_idle_peer_count(0);
  network.start_engines(5s);
  ASSERT_LT(network.measure_first_delivery({1, 2, kDefault}), 5s);
  network.filter_frame = [](const WireFrame& frame) { return frame.source + frame.destination != 3; };
  network.restart_without_endpoints(1);
  for (const std::size_t host : {2, 3}) {
    network.renew_certificate(host, [&](Certificate& fields) {
      fields.member.name = network.get_settings(host).name = get_node_name(5 - host);
      fields.serial = 10 + host;
    });
    network.get_host(host).reload_settings();
  }
  network.run_for(60s);
  for (const PeerEntry& peer : network.get_host(1).get_engine().list_peer_entries()) {
    const Member& member = network.get_settings(2).certificate->member;
    EXPECT_EQ(peer.public_key == member.public_key, peer.name == member.name);
  }
}

TEST(HiddenPeerTest, RenewalDuringAnOutageReachesThePeer) {
  DiscoveryNetwork network(2, {make_mesh()});
  network.start_engines(5s);
  network.media[0].is_up = {false, false};
  network.renew_certificate(1, [](Certificate& fields) { fields.member.role = Role::kPilot; });
  network.get_host(1).reload_settings();
  network.run_for(10s);
  network.media[0].is_up = {true, true};
  network.run_for(5s);
  EXPECT_EQ(find_role(network, 0, 1), Role::kPilot);
}

TEST(HiddenPeerTest, CertificateOfTheFirstAuthorityReplacesOneWithAHigherSerial) {
  DiscoveryNetwork network(2, {make_mesh()});
  const SigningKey other_key = make_signing_key(2);
  const auto trust_store = std::make_shared<const TrustStore>(
      std::vector<Authority>{{network.signing_key.get_public_key()}, {other_key.get_public_key()}});
  for (const std::size_t host : {0, 1}) network.get_settings(host).trust_store = trust_store;
  Certificate fields = network.make_fields(1, Role::kGuest);
  fields.serial = 100;
  network.set_certificate(1, fields, other_key);
  network.start_engines(5s);
  ASSERT_EQ(find_role(network, 0, 1), Role::kGuest);
  network.set_certificate(1, network.make_fields(1, Role::kPilot));
  network.get_host(1).restart_engine();
  network.run_for(5s);
  EXPECT_EQ(find_role(network, 0, 1), Role::kPilot);
}

}  // namespace
}  // namespace kestrel
