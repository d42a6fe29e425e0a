// Nodes with certificates find each other.
#include "../traffic/packet_builder.hpp"
#include "certified_network.hpp"
#include "engine/discovery/discovery_message.hpp"
#include "seed_range.hpp"

namespace kestrel {
namespace {

using enum TrafficClass;

constexpr Duration kJoinTimeout = 5s;

class DiscoverySeedTest : public testing::TestWithParam<std::uint64_t> {};
INSTANTIATE_TEST_SUITE_P(Seeds, DiscoverySeedTest, make_seed_range(5));

TEST_P(DiscoverySeedTest, GuestReachesANeighborOnALossyMeshWithoutAPost) {
  CertifiedNetwork network(4, {make_mesh(0.3)}, GetParam());
  network.filter_frame = [](const WireFrame& frame) { return frame.source != 3 && frame.destination != 3; };
  network.start_engines(20s);
  network.filter_frame = [](const WireFrame&) { return true; };
  EXPECT_LT(network.measure_first_delivery({3, 1}), kJoinTimeout);
  expect_delivery(network, 0);
}

TEST_P(DiscoverySeedTest, LargeCertificatesCrossALossyRadio) {
  CertifiedNetwork network(2, {make_radio(0.1)}, GetParam());
  for (const std::size_t host : {0, 1}) {
    Certificate fields = network.make_fields(host);
    fields.peer_patterns = {"node-*", std::string(120, 'x'), std::string(120, 'y')};
    network.set_certificate(host, fields);
  }
  network.start_engines(0s);
  EXPECT_LT(network.measure_first_delivery({0, 1}, 20s), 20s);
  expect_delivery(network, 0);
}

TEST_P(DiscoverySeedTest, PeersFindEveryLinkThatTheyShare) {
  CertifiedNetwork network(2, {make_radio(0.3), make_mesh(0.3), make_lte(0.3), make_satellite(0.3)}, GetParam());
  network.add_post(2);
  network.add_post(3);
  network.start_engines(0s);
  network.run_traffic({{0, 1}, {1, 0}}, 20, 100ms, 20s);
  for (const TestMedium& medium : network.media) {
    const auto has_path = [&](std::size_t host) {
      return std::ranges::count(network.get_host(host).get_peer_status(1 - host).paths, medium.name,
                                &PathStatus::link_name) == 1;
    };
    EXPECT_TRUE(has_path(0) && has_path(1)) << medium.name;
  }
  expect_delivery(network, 0.75);
}

// As in the files that `kestrel fleet` writes for a mesh with DHCP, and for vehicles behind NAT.
TEST_P(DiscoverySeedTest, ConfiguredPeersFindThePathsThatTheirTablesLack) {
  CertifiedNetwork network(3, {make_mesh(0.1), make_lte(0.1)}, GetParam());
  network.add_post(1);
  for (std::size_t host = 0; host < 3; ++host) {
    network.get_settings(host).peers = network.configured_peers[host];
    for (PeerSettings& peer : network.get_settings(host).peers) {
      std::erase_if(peer.paths, [&](const PathSettings& path) {
        return path.link_name == "mesh" || peer.name != get_node_name(0);
      });
    }
  }
  network.start_engines(kJoinTimeout);
  for (const auto& [host, peer] : {std::pair{0, 1}, {0, 2}, {1, 2}}) {
    EXPECT_EQ(network.count_live_paths(host, peer, "mesh"), 1);
  }
  network.run_traffic({{1, 2}}, 20, 20ms, kJoinTimeout);
  EXPECT_EQ(network.count_live_paths(1, 2, "lte"), 1);

  network.media[0].loss = 0;  // A burst of loss makes a path suspect.
  const std::size_t channel_open_count = network.get_host(1).channel_open_count;
  network.get_host(1).reload_settings();
  network.run_traffic({{1, 2}}, 20, 20ms, 1s);
  EXPECT_EQ(network.get_host(1).channel_open_count, channel_open_count);
  EXPECT_EQ(network.count_live_paths(1, 2, "mesh"), 1);
}

// Only the run with several shards can fail.
TEST(DiscoveryTest, PeerOnAMultipointRadioBelongsToThePrimaryShard) {
  CertifiedNetwork network(3, {make_radio(), make_mesh()});
  for (const std::size_t host : {0, 1}) network.get_settings(host).links[0].is_multipoint = true;
  network.get_settings(2).links.erase(network.get_settings(2).links.begin());
  for (const std::size_t host : {0, 2}) network.get_host(host).start_engine();
  network.run_for(kJoinTimeout);
  network.get_host(1).start_engine();
  network.run_for(2 * kJoinTimeout);
  const PeerId peer = network.get_host(0).get_engine().find_peer(get_node_name(1)).value();
  EXPECT_EQ(to_index(peer) % get_test_shard_count(), kPrimaryShard);
  EXPECT_EQ(network.count_live_paths(0, 1, "radio"), 1);
}

TEST(DiscoveryTest, IdleNeighborsConnect) {
  CertifiedNetwork network(8, {make_mesh()});
  network.start_engines(kJoinTimeout);
  for (std::size_t host = 0; host < 8; ++host) {
    for (std::size_t peer = 0; peer < host; ++peer) EXPECT_TRUE(network.is_connected(host, peer));
  }
}

// A node that seeks no idle peer learns of another only by a look-up.
void disable_idle_peers(CertifiedNetwork& network) {
  for (std::size_t host = 0; host < network.get_host_count(); ++host) network.get_settings(host).idle_peer_count = 0;
}

TEST(DiscoveryTest, FirstPacketToAnUnknownAddressIsDelivered) {
  CertifiedNetwork network(12, {make_mesh()});
  disable_idle_peers(network);
  network.start_engines(kJoinTimeout);
  for (std::size_t peer = 1; peer < 12; ++peer) network.send_udp_packet({0, peer, kDefault, 2000, peer % 2 == 0}, 100);
  network.run_for(1s);
  expect_delivery(network, 1);
}

TEST(DiscoveryTest, VehiclesReachEachOtherThroughThePost) {
  CertifiedNetwork network(3, {make_lte()});
  network.add_post(0);
  disable_idle_peers(network);
  network.filter_frame = [](const WireFrame& frame) { return frame.source == 0 || frame.destination == 0; };
  network.start_engines(kJoinTimeout);
  ASSERT_FALSE(network.has_peer(1, 2));
  EXPECT_LT(network.measure_first_delivery({1, 2, kVoice}), kJoinTimeout);
  EXPECT_EQ(network.count_live_paths(2, 1, "via node-0"), 1);
}

TEST(DiscoveryTest, PostIntroducesTwoVehiclesBehindNat) {
  CertifiedNetwork network(3, {make_lte()});
  network.add_post(0);
  disable_idle_peers(network);
  network.get_settings(0).relays_traffic = false;
  std::set<std::pair<std::size_t, std::size_t>> mappings;
  network.filter_frame = [&](const WireFrame& frame) {
    mappings.emplace(frame.source, frame.destination);
    return frame.destination == 0 || mappings.contains({frame.destination, frame.source});
  };
  network.start_engines(kJoinTimeout);
  EXPECT_LT(network.measure_first_delivery({1, 2, kVoice}), 1s);
  EXPECT_EQ(network.count_live_paths(1, 2, "lte"), 1);
}

TEST(DiscoveryTest, RelayedHandshakePresentsTheCertificate) {
  CertifiedNetwork network(3, {make_mesh()});
  // Node 1 has node 2 as a [[peer]], so only that handshake can tell node 2 of node 1. The relay lists both.
  network.get_settings(0).peers = network.configured_peers[0];
  network.get_settings(1).peers = network.configured_peers[1];
  network.filter_frame = [](const WireFrame& frame) { return frame.source == 0 || frame.destination == 0; };
  network.start_engines(2s);
  EXPECT_LT(network.measure_first_delivery({1, 2}), kJoinTimeout);
  EXPECT_TRUE(network.is_connected(2, 1));
}

TEST(DiscoveryTest, NeighborPassesOnTheCertificateOfItsConfiguredPeer) {
  CertifiedNetwork network(3, {make_mesh()});
  disable_idle_peers(network);
  network.get_settings(0).peers = {network.configured_peers[0][0]};
  network.filter_frame = [](const WireFrame& frame) { return frame.source == 0 || frame.destination == 0; };
  network.set_certificate(0, network.make_fields(0, Role::kPost));
  network.start_engines(kJoinTimeout);
  EXPECT_LT(network.measure_first_delivery({2, 1, kVoice}), kJoinTimeout);
}

TEST(DiscoveryTest, LookupCrossesSevenHopsWithoutAPost) {
  CertifiedNetwork network(8, {make_mesh()});
  network.filter_frame = [](const WireFrame& frame) {
    return frame.source + 1 == frame.destination || frame.destination + 1 == frame.source;
  };
  // Each node seeks its two neighbors and little more.
  for (std::size_t host = 0; host < 8; ++host) network.get_settings(host).idle_peer_count = 2;
  network.start_engines(10s);
  ASSERT_FALSE(network.has_peer(1, 7) || network.has_peer(3, 7));
  network.send_udp_packet({0, 7, kDefault}, 20);
  network.run_for(2s);
  EXPECT_TRUE(network.has_peer(0, 7));
  EXPECT_FALSE(network.has_peer(3, 7));
}

TEST(DiscoveryTest, NameIsLookedUp) {
  CertifiedNetwork network(3, {make_lte()});
  network.add_post(0);
  disable_idle_peers(network);
  network.start_engines(kJoinTimeout);
  std::vector<std::string> ended_names;
  TestHost& host = network.get_host(1);
  for (const std::string name : {"absent", "node-2"}) {
    host.get_engine().look_up_peer(name, [&, name] { ended_names.push_back(name); }, host.get_time());
  }
  network.run_for(1s);
  EXPECT_THAT(ended_names, testing::ElementsAre("node-2"));
  EXPECT_TRUE(network.has_peer(1, 2));
  network.run_for(3s);
  EXPECT_THAT(ended_names, testing::ElementsAre("node-2", "absent"));
}

TEST(DiscoveryTest, DefaultRouteDoesNotHideANode) {
  CertifiedNetwork network(3, {make_lte()});
  network.add_post(0);
  disable_idle_peers(network);
  Certificate fields = network.make_fields(0, Role::kPost);
  fields.member.prefixes.push_back(*parse_prefix("0.0.0.0/0"));
  network.set_certificate(0, fields);
  network.get_settings(1).overlay_networks = {*parse_prefix("10.0.0.2/24")};
  network.start_engines(kJoinTimeout);
  network.run_traffic({{1, 2, kDefault}}, 20, 100ms, 1s);
  EXPECT_TRUE(network.is_connected(1, 2));
}

TEST(DiscoveryTest, RestartedNodeWithAnEmptyDiskIsReachedAgain) {
  CertifiedNetwork network(2, {make_lte()});
  network.add_post(0);
  network.start_engines();
  for (const std::size_t host : {0, 1}) {
    network.get_host(host).start_engine();
    EXPECT_LT(network.measure_first_delivery({1 - host, host}), 1s);
  }
  expect_delivery(network, 0);
}

TEST(DiscoveryTest, RestartedPostReachesAnIdleVehicleAtOnce) {
  CertifiedNetwork network(2, {make_lte()});
  network.add_post(0);
  network.start_engines(60s);
  network.get_host(0).restart_engine();
  network.run_for(300ms);
  EXPECT_TRUE(network.is_connected(0, 1));
}

TEST(DiscoveryTest, PostListsItsVehiclesOnlyInASmallFleet) {
  for (const std::size_t idle_peer_count : {4, 64}) {
    CertifiedNetwork network(12, {make_lte()});
    network.add_post(0);
    for (std::size_t host = 0; host < 12; ++host) network.get_settings(host).idle_peer_count = idle_peer_count;
    for (std::size_t host = 0; host < 11; ++host) network.get_host(host).start_engine();
    network.run_for(kJoinTimeout);
    network.get_host(11).start_engine();
    network.run_for(20s);
    EXPECT_EQ(network.get_host(11).get_engine().list_peer_entries().size(), idle_peer_count == 4 ? 1 : 11);
  }
}

TEST(DiscoveryTest, GroupReachesMembersThatAreNotNeighbors) {
  CertifiedNetwork network(4, {make_lte()});
  network.add_post(0);
  disable_idle_peers(network);
  for (std::size_t host = 0; host < 4; ++host) network.get_settings(host).groups = {{get_group_address()}};
  network.start_engines(kJoinTimeout);
  UdpTemplate voice = TestFlow{1, 0, kVoice}.make_template();
  voice.key.destination = get_group_address();
  network.send_packet(1, make_udp_packet(voice, network.make_payload(40)));
  network.run_for(1s);
  EXPECT_EQ(network.checker.get_delivered_count(), 3);
}

TEST(DiscoveryTest, BroadcastsOfAMediumDoNotGrowWithItsNodes) {
  for (const std::size_t host_count : {8, 32}) {
    CertifiedNetwork network(host_count, {make_mesh()});
    disable_idle_peers(network);
    network.start_engines(10s);
    std::size_t heard_count = 0;
    network.filter_frame = [&](const WireFrame& frame) {
      heard_count += frame.destination == 0 && frame.bytes[0] == kDiscoveryFrameType ? 1 : 0;
      return true;
    };
    network.run_for(40s);
    EXPECT_THAT(heard_count, testing::AllOf(testing::Gt(120), testing::Lt(200))) << host_count;
  }
}

TEST(DiscoveryTest, AddressScanIsBoundedAndDoesNotBlockALookup) {
  CertifiedNetwork network(2, {make_mesh()});
  disable_idle_peers(network);
  network.filter_frame = [](const WireFrame&) { return false; };
  network.start_engines();
  std::size_t query_count = 0;
  network.filter_frame = [&](const WireFrame& frame) {
    const std::optional<DiscoveryFrame> decoded = decode_discovery_frame(frame.bytes);
    query_count += decoded && decoded->kind == DiscoveryFrame::Kind::kQuery ? 1 : 0;
    return !decoded || decoded->kind != DiscoveryFrame::Kind::kAnnouncement;
  };
  constexpr std::size_t kScanCount = 2000;
  for (std::size_t index = 0; index < kScanCount; ++index) {
    UdpTemplate scan = TestFlow{0, 1, kDefault}.make_template();
    scan.key.destination = {{10, 1, static_cast<std::uint8_t>(index >> 8), static_cast<std::uint8_t>(index)}};
    network.send_packet(0, make_udp_packet(scan, network.make_payload(20)));
    if (index > kScanCount / 2 && index % 20 == 0) network.send_udp_packet({0, 1, kVoice}, 20);
    network.run_for(5ms);
  }
  EXPECT_TRUE(network.is_connected(0, 1));
  network.run_for(5s);
  EXPECT_LT(query_count, 200);
  EXPECT_EQ(network.get_host(0).get_drop_count(kDefault, DropReason::kNoRoute), kScanCount);
}

TEST(DiscoveryMessageTest, MessagesRoundTripAndTruncationsAreRefused) {
  using Kind = DiscoveryFrame::Kind;
  const NodeTag tag{7};
  for (const DiscoveryFrame& frame : std::vector<DiscoveryFrame>{
           {.authority_tag = 1, .sender = tag, .role = Role::kPost},
           {.kind = Kind::kQuery, .query = std::string("engine-7")},
           {.kind = Kind::kQuery, .query = get_node_address(1, true)},
           {.kind = Kind::kRequest, .receiver = tag, .cookie = 9, .offset = 200},
           {.kind = Kind::kPolicyRequest, .receiver = tag, .offset = 60'000, .policy_digest = 5},
           {.kind = Kind::kPolicyPiece, .offset = 60'000, .certificate_size = 60'002, .piece = {1, 2}},
           {.kind = Kind::kPiece, .cookie = 9, .offset = 1, .certificate_size = 3, .piece = {1, 2}}}) {
    const Bytes bytes = encode_discovery_frame(frame);
    EXPECT_EQ(decode_discovery_frame(bytes), frame);
    for (std::size_t size = 0; size < bytes.size(); ++size) {
      EXPECT_FALSE(decode_discovery_frame(ByteView(bytes).first(size)));
    }
  }
  for (const DirectoryMessage& message : std::vector<DirectoryMessage>{
           DirectoryLookup{tag, 3}, DirectoryLookup{Role::kPost},
           DirectoryLookup{tag, 0, 0xffff'ffff, {"engine-7", get_node_address(1, true)}, 17},
           DirectoryListing{64, TagFilter::from_tags({&tag, 1}, 3), true},
           DirectoryRecord{
               tag, true, {{2, *parse_endpoint("[fd00::1]:7470")}}, {1, 2, 3}, get_node_address(1, false), true}}) {
    const Bytes bytes = encode_directory_message(message);
    EXPECT_EQ(decode_directory_message(bytes), message);
    for (std::size_t size = 0; size < bytes.size(); ++size) {
      EXPECT_FALSE(decode_directory_message(ByteView(bytes).first(size)));
    }
  }
}

}  // namespace
}  // namespace kestrel
