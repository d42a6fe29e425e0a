// Voice and positions reach every member, whatever the other nodes list and send.
#include "discovery_network.hpp"

namespace kestrel {
namespace {

using enum TrafficClass;

constexpr IpAddress kChannel{{239, 1, 1, 2}};
constexpr std::uint16_t kTakPort = 6969;

void join_group(DiscoveryNetwork& network, const std::vector<std::size_t>& hosts, const IpAddress& group) {
  for (const std::size_t host : hosts) network.get_settings(host).groups.push_back({group});
}

// Returns the number of deliveries, at all members.
std::size_t send_speech(DiscoveryNetwork& network, std::size_t talker, const IpAddress& group, std::size_t count) {
  const std::size_t initial_count = network.checker.get_delivered_count();
  for (std::size_t index = 0; index < count; ++index, network.run_for(20ms)) {
    network.send_packet(talker, make_udp_packet(make_group_voice(talker, group), network.make_payload(40)));
  }
  network.run_for(200ms);
  return network.checker.get_delivered_count() - initial_count;
}

void send_event(DiscoveryNetwork& network, std::size_t sender, std::uint16_t source_port, const std::string& type,
                const std::string& uid, std::size_t detail_size = 0) {
  UdpTemplate flow = make_group_voice(sender);
  flow.key.source_port = source_port;
  flow.key.destination_port = kTakPort;
  const std::string event = fmt::format("<event type='{}' uid='{}' time='{}'>{}</event>", type, uid,
                                        network.get_time().count(), std::string(detail_size, 'x'));
  network.send_packet(sender, make_udp_packet(flow, encode_text(event)));
}

void restrict_peers_to_post(DiscoveryNetwork& network) {
  network.set_certificate(0, network.make_fields(0, Role::kPost));
  for (std::size_t host = 0; host < network.get_host_count(); ++host) {
    network.renew_certificate(host, [&](Certificate& fields) { fields.peer_patterns = {get_node_name(0)}; });
  }
}

TEST(GroupReachTest, MembersThatMayNotBePeersShareAChannelThatThePostDoesNotList) {
  for (const bool has_broadcasts : {true, false}) {
    DiscoveryNetwork network(5, {make_mesh()});
    if (!has_broadcasts) network.add_post(0);
    restrict_peers_to_post(network);
    join_group(network, {1, 2, 3}, kChannel);
    network.start_engines(20s);
    ASSERT_FALSE(network.has_peer(1, 2));
    for (const std::size_t talker : {1, 2, 3}) {
      EXPECT_GE(send_speech(network, talker, kChannel, 100), 2 * 90) << has_broadcasts << ' ' << talker;
    }
    EXPECT_GE(send_speech(network, 4, kChannel, 100), 3 * 80) << has_broadcasts;
    expect_delivery(network, 0);
  }
}

TEST(GroupReachTest, RepeaterWithoutGroupsJoinsTwoLargeDivisions) {
  constexpr std::size_t kDivisionSize = 10;
  constexpr std::size_t kRepeater = 2 * kDivisionSize;
  DiscoveryNetwork network(kRepeater + 1, {{"mesh", 5ms}});
  network.set_idle_peer_count(8);
  network.filter_frame = [](const WireFrame& frame) {
    return frame.source == kRepeater || frame.destination == kRepeater ||
           frame.source / kDivisionSize == frame.destination / kDivisionSize;
  };
  for (std::size_t host = 0; host < kRepeater; ++host) {
    join_group(network, {host}, kChannel);
    network.get_host(host).start_engine();
  }
  network.run_for(25s);
  network.get_host(kRepeater).start_engine();
  EXPECT_LT(network.measure_arrival(0, make_group_voice(0, kChannel), kDivisionSize, 30s), 30s);
}

TEST(GroupReachTest, SenderReachesMoreUnlistedGroupsThanItCanHold) {
  DiscoveryNetwork network(3, {make_mesh()});
  join_group(network, {0}, kChannel);
  std::vector<IpAddress> groups;
  for (std::uint8_t index = 0; index < 150; ++index) {
    join_group(network, {1U + index % 2}, groups.emplace_back(IpAddress{{239, 2, 0, index}}));
  }
  network.start_engines(5s);
  for (std::size_t round = 0; round < 2; ++round) {
    for (const IpAddress& group : groups) ASSERT_EQ(send_speech(network, 0, group, 3), 3) << format_address(group);
  }
}

TEST(GroupReachTest, EachOfTheMostIpv6GroupsWorks) {
  DiscoveryNetwork network(3, {make_mesh(0.05)});
  std::vector<IpAddress> groups(kMaxGroupCount);
  for (IpAddress& group : groups) {
    network.random.fill_bytes(group.bytes);
    group.bytes[0] = 0xff;
    group.bytes[1] = 0x15;
    group.is_ipv6 = true;
    join_group(network, {0, 1, 2}, group);
  }
  network.start_engines(10s);
  for (const IpAddress& group : groups) ASSERT_GE(send_speech(network, 0, group, 5), 8) << format_address(group);
}

TEST(GroupReachTest, SocketForEachPositionThinsNoOtherSender) {
  DiscoveryNetwork network(4, {make_mesh()});
  network.arrange_star();
  join_group(network, {3}, get_group_address());
  join_group(network, {0, 1, 2}, kChannel);
  network.start_engines(5s);
  send_event(network, 2, 3000, "a-f-G", "engine");  // The member gets the secret.
  network.run_for(1s);
  std::size_t delivered_count = 0;
  network.observe_delivery = [&](ByteView packet) {
    delivered_count += parse_ip_packet(packet)->key.source == get_node_address(2, false) ? 1 : 0;
  };
  for (std::uint16_t index = 0; index < 400; ++index, network.run_for(100ms)) {
    send_event(network, 1, 3000 + index, "a-f-G", "tracker");
    send_event(network, 2, 3000, "a-f-G", "engine");
  }
  network.run_for(1s);
  EXPECT_EQ(delivered_count, 400);
}

TEST(GroupReachTest, LargeFleetThinsTracksButNoMarkers) {
  constexpr std::size_t kSenderCount = 130;
  DiscoveryNetwork network(2 + kSenderCount, {make_lte()});
  network.arrange_star();
  join_group(network, {0, 1}, get_group_address());
  for (std::size_t host = 2; host < network.get_host_count(); ++host) join_group(network, {host}, kChannel);
  network.start_engines(5s);
  for (std::size_t host = 2; host < network.get_host_count(); ++host) send_event(network, host, 3000, "a-f-G", "own");
  network.run_for(1s);
  const auto count_deliveries = [&](const std::string& type) {
    const auto get_count = [&] {
      return network.get_host(1).get_engine().get_node_status().classes[to_index(kPosition)].delivered_packets;
    };
    const std::uint64_t initial_count = get_count();
    for (std::uint16_t index = 0; index < 20; ++index, network.run_for(200ms)) {
      send_event(network, 2, type == "a-f-G" ? 4000 + index : 3000, type,
                 type == "a-f-G" ? "own" : std::to_string(index));
    }
    return get_count() - initial_count;
  };
  EXPECT_EQ(count_deliveries("b-m-p-s-m"), 20);
  EXPECT_LT(count_deliveries("a-f-G"), 5);
}

TEST(GroupReachTest, MemberOnAnOverloadedRadioKeepsGettingForwardedTracks) {
  constexpr std::size_t kTrackCount = 40;
  DiscoveryNetwork network(3, {make_radio(), make_lte()});
  network.add_post(1);
  network.get_settings(1).links.pop_back();
  network.get_settings(2).links.erase(network.get_settings(2).links.begin());
  network.filter_frame = [](const WireFrame& frame) { return frame.source + frame.destination == frame.medium + 1; };
  join_group(network, {1, 2}, get_group_address());
  join_group(network, {0}, get_group_address());
  network.start_engines(15s);
  const auto send_tracks = [&](std::size_t count) {
    for (std::size_t index = 0; index < count; ++index, network.run_for(25ms)) {
      send_event(network, 2, 3000, "a-f-G", std::to_string(index % kTrackCount), 240);
    }
    return network.get_host(1).get_engine().get_node_status().classes[to_index(kPosition)].delivered_packets;
  };
  const std::uint64_t initial_count = send_tracks(5 * kTrackCount);
  EXPECT_GT(send_tracks(20 * kTrackCount) - initial_count, 8 * kTrackCount);
}

}  // namespace
}  // namespace kestrel
