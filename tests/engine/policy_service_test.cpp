#include <gmock/gmock.h>

#include "../identity/test_authority.hpp"
#include "../traffic/packet_builder.hpp"
#include "engine_network.hpp"
#include "traffic/mavlink.hpp"

namespace kestrel {
namespace {

constexpr std::array<std::uint8_t, 9> kQuadrotorHeartbeat = {0, 0, 0, 0, 2, 3, 0, 4, 3};
constexpr std::array<std::uint8_t, 9> kGroundStationHeartbeat = {0, 0, 0, 0, 6, 8, 0, 4, 3};

class MembershipTest : public testing::Test {
 protected:
  // Each node has a certificate, and a [[peer]] entry for each other one.
  void create_network(const std::vector<Role>& roles, std::vector<TestMedium> media = {make_mesh()},
                      std::uint64_t seed = 1) {
    network = std::make_unique<EngineNetwork>(roles.size(), std::move(media), seed);
    for (std::size_t index = 0; index < roles.size(); ++index) {
      EngineSettings& settings = get_host(index).settings;
      settings.role = roles[index];
      settings.certificate =
          home.sign_member({settings.name, get_key(index), {{get_node_address(index, false), 32}}, roles[index]});
      settings.trust_store = std::make_shared<TrustStore>(std::vector{home.authority});
      for (std::size_t peer = 0; peer < settings.peers.size(); ++peer) {
        settings.peers[peer].role = roles[peer + (peer >= index ? 1 : 0)];
      }
    }
  }

  TestHost& get_host(std::size_t index) { return network->get_host(index); }
  Key get_key(std::size_t index) { return derive_public_key(get_host(index).settings.private_key); }
  bool is_revoked_at(std::size_t index, const Key& key) {
    return get_host(index).settings.trust_store->is_revoked({.public_key = key});
  }

  // Only neighbors by index hear each other.
  void form_chain() {
    network->filter_frame = [](const WireFrame& frame) {
      return frame.source + 1 == frame.destination || frame.destination + 1 == frame.source;
    };
    for (std::size_t index = 0; index < network->get_host_count(); ++index) {
      get_host(index).settings.relays_traffic = false;
    }
  }

  // Returns whether the packet reaches the host of node 0.
  bool deliver_packet(std::size_t source, const UdpTemplate& header, ByteView payload) {
    network->faulty_index = source;
    bool is_delivered = false;
    network->observe_delivery = [&](ByteView) { is_delivered = true; };
    Bytes packet(kIpv6HeaderSize + kUdpHeaderSize + payload.size());
    packet.resize(build_udp_packet(header, 0, payload, packet));
    get_host(source).submit_input(
        [&](ShardedEngine& engine, TimePoint now) { engine.handle_host_packet(packet, now, now); });
    network->run_for(100ms);
    network->observe_delivery = [](ByteView) {};
    return is_delivered;
  }

  bool deliver_to_port(std::size_t source, std::uint16_t port, std::uint8_t dscp = 0) {
    UdpTemplate header = TestFlow{source, 0}.make_template();
    header.key.destination_port = port;
    header.traffic_class_byte = dscp << 2;
    return deliver_packet(source, header, network->make_payload(20));
  }

  bool deliver_command(std::size_t source) { return deliver_to_port(source, get_class_port(TrafficClass::kCommand)); }

  void send_telemetry(std::uint16_t local_port, std::size_t destination = 1) {
    UdpTemplate header = TestFlow{0, destination, TrafficClass::kCommand, local_port}.make_template();
    header.key.destination_port = 14550;
    deliver_packet(0, header, build_mavlink_frame(telemetry_count++, 1, 1, 0, 50, kQuadrotorHeartbeat));
  }

  std::uint8_t telemetry_count = 0;
  TestAuthority home;
  Key stolen_key = make_test_key(99);
  std::unique_ptr<EngineNetwork> network;
};

TEST_F(MembershipTest, RevocationCrossesAChainAtHeavyLoss) {
  for (std::uint64_t seed = 1; seed <= 5; ++seed) {
    create_network(std::vector(6, Role::kCrew), {make_mesh(0.3)}, seed);
    form_chain();
    network->start_engines(10s);
    get_host(0).apply_policy(home.make_policy(1, {get_key(5)}));
    network->run_for(5s);
    for (std::size_t index = 0; index < 5; ++index) {
      EXPECT_FALSE(get_host(index).get_engine().find_peer(get_node_name(5))) << "seed " << seed << ", node " << index;
    }
  }
}

TEST_F(MembershipTest, PolicyCrossesARadioThatCommandsFillAndCostsNone) {
  create_network({Role::kPost, Role::kDrone}, {make_radio()});
  network->start_engines();
  std::vector<Key> keys;
  for (std::uint64_t seed = 100; seed < 150; ++seed) keys.push_back(make_test_key(seed));
  get_host(0).apply_policy(home.make_policy(1, keys));
  network->run_traffic({{0, 1}, {1, 0}}, 40, 20ms, 10s);
  network->run_for(1s);
  EXPECT_TRUE(is_revoked_at(1, keys.back()));
  for (const std::size_t index : {0, 1}) {
    EXPECT_EQ(
        get_host(index).get_engine().get_node_status().classes[to_index(TrafficClass::kCommand)].delivered_packets,
        500);
  }
}

TEST_F(MembershipTest, PolicyCrossesALossySatelliteLink) {
  create_network({Role::kPost, Role::kCrew}, {make_satellite(0.3)});
  network->start_engines(15s);
  get_host(0).apply_policy(home.make_policy(1, {stolen_key}));
  network->run_for(15s);
  EXPECT_TRUE(is_revoked_at(1, stolen_key));
}

TEST_F(MembershipTest, NodeThatWasAwayOrWipedLearnsFromAnyInformedPeer) {
  create_network({Role::kPost, Role::kCrew, Role::kCrew});
  const auto empty_store = get_host(2).settings.trust_store;
  network->start_engines();
  get_host(2).stop_engine();
  get_host(0).apply_policy(home.make_policy(1, {stolen_key}));
  network->run_for(2s);
  EXPECT_TRUE(get_host(0).get_peer_status(1).has_newest_policies);
  EXPECT_FALSE(get_host(0).get_peer_status(2).has_newest_policies);

  get_host(0).stop_engine();
  for (int start_count = 0; start_count < 2; ++start_count) {
    get_host(2).settings.trust_store = empty_store;
    get_host(2).start_engine();
    network->run_for(1s);
    EXPECT_TRUE(is_revoked_at(2, stolen_key));
  }
}

TEST_F(MembershipTest, DivergentPoliciesMergeEverywhereAndThenCostNothing) {
  create_network(std::vector(4, Role::kCrew));
  form_chain();
  network->start_engines();
  get_host(0).apply_policy(home.make_policy(5, {make_test_key(50)}));
  get_host(1).apply_policy(home.make_policy(1, {make_test_key(50)}));
  get_host(2).apply_policy(home.make_policy(5, {make_test_key(51)}));
  get_host(3).apply_policy(home.make_policy(2, {make_test_key(52)}));
  network->run_for(5s);
  const auto count_messages = [&] { return get_host(1).received_policy_count; };
  const std::size_t message_count = count_messages();
  network->run_for(30s);
  EXPECT_EQ(count_messages(), message_count);
  for (std::size_t index = 0; index < 4; ++index) {
    for (const std::uint64_t seed : {50, 51, 52}) {
      EXPECT_TRUE(is_revoked_at(index, make_test_key(seed))) << index << ' ' << seed;
    }
  }
}

TEST_F(MembershipTest, PeerThatOffersAPolicyAndNeverSendsItDoesNotHoldItBack) {
  create_network(std::vector(3, Role::kCrew));
  std::vector<Key> keys;
  for (std::uint64_t seed = 100; seed < 120; ++seed) keys.push_back(make_test_key(seed));
  network->start_engines();
  network->filter_frame = [](const WireFrame& frame) { return frame.source != 0 || frame.bytes.size() < 190; };
  get_host(0).apply_policy(home.make_policy(1, keys));
  network->run_for(200ms);
  ASSERT_FALSE(is_revoked_at(1, keys.back()));
  get_host(2).apply_policy(home.make_policy(1, keys));
  network->run_for(1s);
  EXPECT_TRUE(is_revoked_at(1, keys.back()));
}

TEST_F(MembershipTest, PeerThatOffersOneUselessPolicyAfterAnotherCausesFewFetches) {
  create_network(std::vector(2, Role::kCrew));
  const auto empty_store = get_host(0).settings.trust_store;
  for (std::uint64_t version = 1; version <= TrustStore::kMaxPolicyCount; ++version) {
    get_host(1).apply_policy(home.make_policy(version, {make_test_key(100 + version)}));  // It refuses further ones.
  }
  network->start_engines();
  for (std::uint64_t version = 10; version < 40; ++version) {
    get_host(0).settings.trust_store = empty_store;
    get_host(0).apply_policy(home.make_policy(version, {make_test_key(100 + version)}));
    network->run_for(100ms);
  }
  EXPECT_EQ(get_host(1).received_policy_count, 2);
}

TEST_F(MembershipTest, PeerWithoutACertificateIsListedAndCatchesUpAfterAReload) {
  create_network({Role::kPost, Role::kCrew});
  const EngineSettings certified_settings = get_host(1).settings;
  get_host(1).settings.certificate.reset();
  get_host(1).settings.trust_store.reset();
  network->start_engines();
  get_host(0).apply_policy(home.make_policy(1, {stolen_key}));
  network->run_for(2s);
  EXPECT_FALSE(get_host(0).get_peer_status(1).has_newest_policies);
  get_host(1).settings = certified_settings;
  get_host(1).reload_settings();
  network->run_for(1s);
  EXPECT_TRUE(get_host(0).get_peer_status(1).has_newest_policies);
}

TEST_F(MembershipTest, OnlyPostsAndPilotsReachADronesCommandFlows) {
  create_network({Role::kDrone, Role::kPost, Role::kPilot, Role::kCrew});
  get_host(3).settings.rules.clear();  // Its commands travel in the default class.
  std::vector<Rule>& rules = get_host(0).settings.rules;
  rules.insert(rules.begin(), {.traffic_class = TrafficClass::kVoice, .dscp = 46});
  network->start_engines();
  EXPECT_TRUE(deliver_command(1));
  EXPECT_TRUE(deliver_command(2));
  EXPECT_TRUE(deliver_to_port(2, 14550));
  EXPECT_FALSE(deliver_command(3));
  EXPECT_FALSE(deliver_to_port(3, get_class_port(TrafficClass::kCommand), /*dscp=*/46));
  EXPECT_FALSE(deliver_to_port(3, 14550));
  EXPECT_TRUE(deliver_to_port(3, get_class_port(TrafficClass::kPosition)));
  EXPECT_EQ(get_host(0).get_drop_count(TrafficClass::kDefault, DropReason::kUnauthorized) +
                get_host(0).get_drop_count(TrafficClass::kVoice, DropReason::kUnauthorized) +
                get_host(0).get_drop_count(TrafficClass::kPosition, DropReason::kUnauthorized),
            3);
  EXPECT_EQ(get_host(0).get_peer_status(3).command_refusal, CommandRefusal::kNotPermitted);

  get_host(1).apply_policy(home.make_policy(1, {}, {{get_node_name(0), {get_node_name(2)}}}));
  network->run_for(1s);
  EXPECT_FALSE(deliver_command(1));
  EXPECT_TRUE(deliver_command(2));
  network->run_for(10s);
  EXPECT_FALSE(get_host(0).get_peer_status(3).command_refusal);
}

TEST_F(MembershipTest, GroupIsNoWayAroundTheRoles) {
  create_network({Role::kDrone, Role::kPost, Role::kGuest});
  network->enable_multicast(0);
  get_host(1).settings.groups.clear();
  network->start_engines();
  UdpTemplate header = TestFlow{2, 0}.make_template();
  header.key.destination = get_group_address();
  const auto count_deliveries = [&](std::uint16_t port) {
    header.key.destination_port = port;
    int count = 0;
    for (int attempt = 0; attempt < 20; ++attempt) {
      count += deliver_packet(2, header, network->make_payload(10)) ? 1 : 0;
    }
    return count;
  };
  EXPECT_GT(count_deliveries(get_class_port(TrafficClass::kPosition)), 0);
  EXPECT_EQ(count_deliveries(14550), 0);  // Each datagram could be a part of a command.
  EXPECT_GT(get_host(0).get_drop_count(TrafficClass::kDefault, DropReason::kUnauthorized) +
                get_host(0).get_drop_count(TrafficClass::kPosition, DropReason::kUnauthorized),
            0);
}

TEST_F(MembershipTest, GatewayLendsItsRoleToItsLanAndToNoOtherNode) {
  create_network({Role::kDrone, Role::kPost});
  get_host(0).settings.peers[0].allowed_ips.push_back(*parse_prefix("0.0.0.0/0"));
  get_host(0).settings.overlay_networks = {*parse_prefix("10.0.0.1/24")};
  network->start_engines();
  const auto deliver_from = [&](std::string_view source, std::uint16_t port) {
    UdpTemplate header = TestFlow{1, 0}.make_template();
    header.key.source = *parse_address(source);
    header.key.destination_port = port;
    return deliver_packet(1, header, network->make_payload(20));
  };
  EXPECT_FALSE(deliver_from("10.0.0.7", 14550));
  EXPECT_TRUE(deliver_from("10.0.0.7", 40000));
  EXPECT_TRUE(deliver_from("10.0.0.2", 14550));
  EXPECT_TRUE(deliver_from("192.168.1.5", 14550));
}

// Every member has the key of the post's broadcasts, and so could forge them.
TEST_F(MembershipTest, OnlyOwnCopiesOfAGroupPacketReachACommandFlow) {
  create_network({Role::kDrone, Role::kPost, Role::kCrew, Role::kCrew});
  network->enable_multicast(0);
  network->start_engines();
  UdpTemplate header = TestFlow{1, 0}.make_template();
  header.key.destination = get_group_address();
  header.key.destination_port = 14550;
  // Returns the number that the drone refuses.
  const auto send_heartbeats = [&](const std::array<std::uint8_t, 9>& heartbeat) {
    const auto count_refusals = [&] {
      return get_host(0).get_drop_count(TrafficClass::kPosition, DropReason::kUnauthorized) +
             get_host(0).get_drop_count(TrafficClass::kCommand, DropReason::kUnauthorized);
    };
    ++header.key.source_port;
    const auto previous_count = count_refusals();
    for (std::uint8_t sequence = 0; sequence < 20; ++sequence) {
      EXPECT_TRUE(deliver_packet(1, header, build_mavlink_frame(sequence, 1, 1, 0, 50, heartbeat)));
    }
    return count_refusals() - previous_count;
  };
  EXPECT_GT(send_heartbeats(kQuadrotorHeartbeat), 0);
  EXPECT_EQ(send_heartbeats(kGroundStationHeartbeat), 0);
}

TEST_F(MembershipTest, AutopilotsMulticastTelemetryProtectsItsLocalPort) {
  create_network({Role::kDrone, Role::kPost, Role::kCrew});
  network->enable_multicast(0);
  network->start_engines();
  EXPECT_TRUE(deliver_to_port(2, 40000));
  UdpTemplate header = TestFlow{0, 1, TrafficClass::kCommand, 40000}.make_template();
  header.key.destination = get_group_address();
  header.key.destination_port = 14550;
  for (std::uint8_t sequence = 0; sequence < 3; ++sequence) {
    deliver_packet(0, header, build_mavlink_frame(sequence, 1, 1, 0, 50, kQuadrotorHeartbeat));
  }
  EXPECT_FALSE(deliver_to_port(2, 40000));
  EXPECT_TRUE(deliver_to_port(1, 40000));
}

TEST_F(MembershipTest, AutopilotsTelemetryProtectsItsLocalPort) {
  create_network({Role::kDrone, Role::kPost, Role::kCrew});
  network->start_engines();
  EXPECT_TRUE(deliver_to_port(2, 40000));
  UdpTemplate header = TestFlow{0, 1, TrafficClass::kCommand, 40000}.make_template();
  header.key.destination_port = 14550;
  for (std::uint8_t sequence = 0; sequence < 3; ++sequence) {
    deliver_packet(0, header, build_mavlink_frame(sequence, 1, 1, 0, 50, kQuadrotorHeartbeat));
  }
  EXPECT_FALSE(deliver_to_port(2, 40000));
  EXPECT_TRUE(deliver_to_port(1, 40000));
}

TEST_F(MembershipTest, AutopilotsPortStaysGuardedThroughAPauseAndARestart) {
  create_network({Role::kDrone, Role::kPost, Role::kCrew});
  network->start_engines();
  send_telemetry(40000);
  network->run_for(70s);
  EXPECT_FALSE(deliver_to_port(2, 40000));
  get_host(0).restart_engine();
  network->run_for(1s);
  EXPECT_TRUE(deliver_to_port(2, 40001));
  EXPECT_FALSE(deliver_to_port(2, 40000));
  EXPECT_TRUE(deliver_to_port(1, 40000));
}

TEST_F(MembershipTest, ARestartKeepsTheOrderInWhichIdlePortsAreForgotten) {
  create_network({Role::kDrone, Role::kPost, Role::kCrew});
  network->start_engines();
  for (std::uint16_t port = 40015; port >= 40000; --port) send_telemetry(port);
  get_host(0).restart_engine();
  network->run_for(2s);
  send_telemetry(50000);
  EXPECT_FALSE(deliver_to_port(2, 40000));
  EXPECT_TRUE(deliver_to_port(2, 40015));
}

TEST_F(MembershipTest, TelemetryThatASerialBridgeCutsProtectsItsLocalPort) {
  create_network({Role::kDrone, Role::kPost, Role::kCrew});
  network->enable_multicast(0);
  network->start_engines();
  UdpTemplate header = TestFlow{0, 1, TrafficClass::kCommand, 40000}.make_template();
  header.key.destination = get_group_address();
  header.key.destination_port = 14550;
  deliver_packet(0, header, ByteView(build_mavlink_frame(0, 1, 1, 0, 50, kQuadrotorHeartbeat)).first(16));
  EXPECT_FALSE(deliver_to_port(2, 40000));
}

TEST_F(MembershipTest, WhatACommandRuleMatchesProtectsItsLocalPort) {
  create_network({Role::kDrone, Role::kPost, Role::kCrew});
  network->start_engines();
  deliver_packet(0, TestFlow{0, 1, TrafficClass::kCommand, 40000}.make_template(), network->make_payload(16));
  EXPECT_FALSE(deliver_to_port(2, 40000));
  EXPECT_TRUE(deliver_to_port(1, 40000));
}

TEST_F(MembershipTest, DroneWithoutStoredPortsGuardsAllUdpUntilItCanHaveSeenAHeartbeat) {
  create_network({Role::kDrone, Role::kPost, Role::kCrew});
  network->start_engines(1s);
  EXPECT_FALSE(deliver_to_port(2, 40000));
  EXPECT_TRUE(deliver_to_port(1, 40000));
  send_telemetry(40000, /*destination=*/9);  // Its ground station has not joined.
  network->run_for(2s);
  EXPECT_FALSE(deliver_to_port(2, 40000));
  EXPECT_TRUE(deliver_to_port(2, 40001));
}

TEST_F(MembershipTest, AnEarlierRuleOfAnotherClassHidesNoCommandRule) {
  create_network({Role::kDrone, Role::kCrew});
  std::vector<Rule>& rules = get_host(0).settings.rules;
  rules.insert(rules.begin(), {.traffic_class = TrafficClass::kDefault, .sources = {{get_node_address(1, false), 32}}});
  network->start_engines();
  EXPECT_TRUE(deliver_to_port(1, 40000));
  EXPECT_FALSE(deliver_command(1));
}

TEST_F(MembershipTest, APostThatPassesOnGroupVideoLendsItsRoleToNobody) {
  create_network({Role::kDrone, Role::kPost, Role::kGuest, Role::kCrew, Role::kCrew}, {make_lte()});
  for (std::size_t index = 0; index < network->get_host_count(); ++index) {
    get_host(index).settings.groups = {{get_group_address()}};
    get_host(index).settings.rules = {
        {.traffic_class = TrafficClass::kVideo, .destinations = {{get_group_address(), 32}}}};
  }
  network->start_engines(10s);
  network->filter_frame = [](const WireFrame& frame) { return frame.source == 1 || frame.destination == 1; };
  UdpTemplate header = TestFlow{2, 0}.make_template();
  header.key.destination = get_group_address();
  const auto count_deliveries = [&](std::uint16_t port) {
    get_host(0).delivered_count = 0;
    header.key.destination_port = port;
    for (int attempt = 0; attempt < 50; ++attempt) deliver_packet(2, header, network->make_payload(200));
    network->run_for(1s);
    return get_host(0).delivered_count;
  };
  EXPECT_GT(count_deliveries(5600), 0);
  EXPECT_EQ(count_deliveries(14550), 0);
}

TEST_F(MembershipTest, APeerThatHasNotBeenHeardLacksAnotherAuthoritysPolicy) {
  create_network({Role::kPost, Role::kDrone});
  const TestAuthority county(2000);
  get_host(0).settings.trust_store = std::make_shared<TrustStore>(std::vector{home.authority, county.authority});
  get_host(0).apply_policy(county.make_policy(1, {stolen_key}));
  get_host(0).start_engine();
  network->run_for(1s);
  EXPECT_FALSE(get_host(0).get_peer_status(1).has_newest_policies);
}

TEST_F(MembershipTest, DroneWithAnOldDiskAsksItsPeersBeforeItObeysAPilot) {
  create_network({Role::kDrone, Role::kPilot, Role::kCrew}, {make_mesh()});
  get_host(0).settings.policy_standing = PolicyStanding::kStored;
  get_host(2).apply_policy(home.make_policy(1, {get_key(1)}));
  network->start_engines(0s);
  for (int attempt = 0; attempt < 30; ++attempt) EXPECT_FALSE(deliver_command(1)) << attempt;
  EXPECT_TRUE(is_revoked_at(0, get_key(1)));
}

TEST_F(MembershipTest, DroneWithOnlyItsPinnedPilotInRangeObeysAfterAsking) {
  create_network({Role::kDrone, Role::kPilot});
  network->start_engines(500ms);
  EXPECT_FALSE(deliver_command(1));
  EXPECT_EQ(get_host(0).get_peer_status(1).command_refusal, CommandRefusal::kUnconfirmedPolicy);
  network->run_for(1s);
  EXPECT_TRUE(deliver_command(1));
}

TEST_F(MembershipTest, DroneWithAnEmptyDiskNeedsAPostOrTwoPeersForAnUnpinnedPilot) {
  for (const Role role : {Role::kPost, Role::kCrew, Role::kGuest}) {
    create_network({Role::kDrone, Role::kPilot, role});
    get_host(0).settings.peers.erase(get_host(0).settings.peers.begin());
    for (const std::size_t index : {0, 1}) {
      get_host(index).settings.links[0].broadcast_endpoint = network->get_endpoint(0, 254);
    }
    get_host(0).start_engine();
    get_host(1).start_engine();
    network->run_for(5s);
    EXPECT_FALSE(deliver_command(1));
    get_host(2).start_engine();
    network->run_for(1s);
    EXPECT_EQ(deliver_command(1), role != Role::kGuest);

    // The confirmation outlasts a restart.
    get_host(2).stop_engine();
    get_host(0).restart_engine();
    network->run_for(2s);
    EXPECT_EQ(deliver_command(1), role != Role::kGuest);
  }
}

}  // namespace
}  // namespace kestrel
