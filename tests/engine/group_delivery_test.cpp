#include <gmock/gmock.h>

#include "engine/multicast/duplicate_filter.hpp"
#include "field_network.hpp"
#include "network_assertions.hpp"

namespace kestrel {
namespace {

using Datagram = FieldNetwork::Datagram;
constexpr auto kGroup = "239.2.3.1";

void join_group(FieldNetwork& network) {
  for (FieldNetwork::Host& host : network.hosts) host.settings.groups = {{*parse_address(kGroup)}};
}

TEST(GroupDeliveryTest, RepairsTheFirstPacketsOfAStream) {
  for (const int lost_count : {1, 2}) {
    FieldNetwork network(2);
    join_group(network);
    int large_frame_count = 0;
    network.get_delay = [&](const Datagram& datagram) {
      return delay_if(!datagram.is_broadcast || datagram.bytes.size() < 900 || ++large_frame_count > lost_count);
    };
    network.start_nodes();
    for (int count = 0; count < 3; ++count) network.send_packet(0, kGroup, FieldNetwork::kPositionPort, 900);
    network.run_for(1s);
    network.expect_arrivals(1, 3, 500ms);
  }
}

TEST(GroupDeliveryTest, AdaptsToAPathMtuWithoutUnicastTraffic) {
  for (const auto& [max_size, payload_size] :
       {std::pair(1252U, 1250U), {1372U, 1330U}, {1252U, 500U}, {1000U, 1200U}}) {
    FieldNetwork network(3);
    join_group(network);
    network.get_delay = [max = max_size](const Datagram& datagram) {
      return delay_if(datagram.link == 0 && datagram.bytes.size() <= max);
    };
    network.start_nodes();
    for (const bool is_settled : {false, true}) {
      for (FieldNetwork::Host& host : network.hosts) host.arrivals.clear();
      for (int count = 0; count < 45; ++count) {
        network.send_packet(0, kGroup, FieldNetwork::kPositionPort, payload_size);
        network.run_for(count % 3 == 2 ? 1s : 0s);
      }
      for (const int member : {1, 2}) network.expect_arrivals(member, is_settled ? 45 : 0, 500ms);
    }
  }
}

TEST(GroupDeliveryTest, TheRepeatsOfAPositionFeedDoNotDelayCommands) {
  for (const double rate_kbit : {800, 1000, 1400}) {
    EngineNetwork network(2, {{"mesh", 10ms, 0, rate_kbit}});
    network.enable_multicast(0);
    network.start_engines(5s);
    UdpTemplate feed = TestFlow{.traffic_class = TrafficClass::kPosition}.make_template();
    feed.key.destination = get_group_address();
    for (int index = 0; index < 2000; ++index) {
      if (index % 8 == 0) network.send_udp_packet({}, 30);
      if (index % 5 == 0) network.send_packet(0, make_udp_packet(feed, network.make_payload(600)));
      network.run_for(2500us);
    }
    network.run_for(1s);
    const PeerStatus status = network.get_host(1).get_peer_status(0);
    EXPECT_EQ(status.classes[to_index(TrafficClass::kCommand)].delivered_packets, 250) << rate_kbit;
    EXPECT_GE(status.classes[to_index(TrafficClass::kPosition)].delivered_packets, 390) << rate_kbit;
  }
}

TEST(GroupDeliveryTest, TheNewestPositionOfABurstArrives) {
  for (const bool has_broadcasts : {false, true}) {
    for (const int burst_size : {10, 30, 100}) {
      EngineNetwork network(2, {has_broadcasts ? TestMedium{"mesh", 10ms, 0, 300} : make_radio()});
      network.enable_multicast(0);
      for (const std::size_t index : {0, 1}) {
        EngineSettings& settings = network.get_host(index).settings;
        settings.rules.clear();
        settings.links[0].rate_kbit = network.media[0].rate_kbit;
        if (!has_broadcasts) settings.links[0].broadcast_endpoint.reset();
      }
      network.start_engines(5s);
      UdpTemplate flow = TestFlow{}.make_template();
      flow.key.destination = get_group_address();
      flow.key.destination_port = 6969;
      Bytes payload;
      bool has_last_packet = false;
      network.observe_delivery = [&](ByteView packet) {
        has_last_packet |= std::ranges::equal(parse_ip_packet(packet)->payload, payload);
      };
      for (int index = 0; index < burst_size; ++index) {
        const std::string event = fmt::format(
            R"(<event version="2.0" uid="drone-1" type="a-f-A"><point lat="{}" lon="8"/>{:400}</event>)", index, "");
        payload.assign(event.begin(), event.end());
        network.send_packet(0, make_udp_packet(flow, payload));
      }
      network.run_for(1s);
      EXPECT_TRUE(has_last_packet) << has_broadcasts << ", " << burst_size;
    }
  }
}

// Nodes 1 and 2 are on one LAN, and each forwards the same packets.
TEST(GroupDeliveryTest, DeliversOnceWhatTwoNodesOfALanForward) {
  for (const std::uint16_t port : {FieldNetwork::kVoicePort, FieldNetwork::kDefaultPort}) {
    FieldNetwork network(3);
    join_group(network);
    network.hosts[0].settings.peers[1].allowed_ips.push_back(*parse_prefix(FieldNetwork::get_address(1)));
    network.get_delay = [](const Datagram& datagram) { return 10ms * (1 + datagram.source); };
    network.start_nodes();
    const UdpTemplate flow = make_template(FieldNetwork::get_address(1) + ":9", fmt::format("{}:{}", kGroup, port));
    for (std::size_t number = 0; number < 100; ++number) {
      // The test's network numbers this packet, and node 1 stops halfway.
      network.send_packet(1, number < 50 ? kGroup : "192.0.2.1", port);
      Bytes payload = encode_integer(number, 4);
      payload.resize(40);
      FieldNetwork::Host& host = network.hosts[2];
      host.engine->handle_host_packet(make_udp_packet(flow, payload), host.get_now(), host.get_now());
      network.run_for(20ms);
    }
    network.run_for(1s);
    network.expect_arrivals(0, 100, 150ms);
  }
}

TEST(DuplicateFilterTest, KeepsEqualDatagramsOfOnePeerAndTheOrderAcrossPeers) {
  const UdpTemplate flow = make_template("192.168.7.2:9", "239.2.3.1:9");
  DuplicateFilter filter;
  TimePoint now;
  const auto admit_packet = [&](std::uint8_t number, std::size_t peer_index) {
    return filter.admit_packet(*parse_ip_packet(make_udp_packet(flow, Bytes{number})), peer_index, now += 1ms);
  };
  for (const std::size_t peer_index : {0, 1}) {
    for (int count = 0; count < 3; ++count) EXPECT_EQ(admit_packet(1, peer_index), peer_index == 0);
  }
  EXPECT_TRUE(admit_packet(3, 0));
  EXPECT_FALSE(admit_packet(2, 1));
  now += 1s;
  EXPECT_TRUE(admit_packet(4, 1));
}

}  // namespace
}  // namespace kestrel
