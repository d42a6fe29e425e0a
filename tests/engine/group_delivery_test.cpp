#include <gmock/gmock.h>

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
      EXPECT_GT(network.get_host(0).get_drop_count(TrafficClass::kPosition, DropReason::kSuperseded), 0);
    }
  }
}

// A TAK event of about 500 bytes from node 0 to the group.
Bytes make_event(std::string_view uid, std::string_view type, int number) {
  UdpTemplate flow = TestFlow{}.make_template();
  flow.key.destination = get_group_address();
  flow.key.destination_port = 6969;
  const std::string event = fmt::format(
      R"(<event version="2.0" uid="{}" type="{}"><point lat="{}" lon="8"/>{:400}</event>)", uid, type, number, "");
  return make_udp_packet(flow, Bytes(event.begin(), event.end()));
}

void start_without_broadcasts(EngineNetwork& network) {
  for (std::size_t index = 0; index < network.get_host_count(); ++index) {
    network.get_host(index).settings.groups = {{get_group_address()}};
    network.get_host(index).settings.relays_traffic = false;
  }
  network.start_engines(6s);
}

std::uint64_t count_deliveries(EngineNetwork& network, std::size_t host, TrafficClass traffic_class) {
  return network.get_host(host).get_peer_status(0).classes[to_index(traffic_class)].delivered_packets;
}

TEST(GroupDeliveryTest, AChatMessageDoesNotDiscardTheEventsThatItOvertakes) {
  for (const TestMedium& medium : {make_radio(), make_lte()}) {
    EngineNetwork network(2, {medium});
    start_without_broadcasts(network);
    for (int number = 0; number < 10; ++number) {
      for (const char* type : {"a-f-G", "b-m-p-s-m", "b-t-f"}) network.send_packet(0, make_event(type, type, number));
      network.run_for(1s);
    }
    EXPECT_EQ(count_deliveries(network, 1, TrafficClass::kPosition), 30) << medium.name;
  }
}

TEST(GroupDeliveryTest, BurstsReachEveryMemberOnIdleLinks) {
  for (const auto& [member_count, burst_size] : {std::pair(3, 50), {12, 12}, {24, 8}}) {
    EngineNetwork network(1 + member_count, {make_mesh()});
    start_without_broadcasts(network);
    UdpTemplate flow = TestFlow{.traffic_class = TrafficClass::kDefault}.make_template();
    flow.key.destination = get_group_address();
    for (int number = 0; number < 4; ++number) {
      for (int index = 0; index < burst_size; ++index) {
        network.send_packet(0, make_event(std::to_string(index), "a-f-G", number));
      }
      network.run_for(1500ms);
      network.send_packet(0, make_event("alert", "b-a-o-tbl", number));
      for (int index = 0; index < burst_size; ++index) {
        network.send_packet(0, make_udp_packet(flow, network.make_payload(1000)));
      }
      network.run_for(1500ms);
    }
    for (int member = 1; member <= member_count; ++member) {
      EXPECT_EQ(count_deliveries(network, member, TrafficClass::kPosition), 4 * (burst_size + 1)) << member_count;
      EXPECT_EQ(count_deliveries(network, member, TrafficClass::kDefault), 4 * burst_size) << member_count;
    }
  }
}

TEST(GroupDeliveryTest, VoiceContinuesAfterTheLinksDelayRises) {
  for (const auto& [delay, jitter] : {std::pair(35ms, 24ms), {30ms, 20ms}, {45ms, 14ms}, {30ms, 10ms}, {50ms, 3ms}}) {
    EngineNetwork network(2, {{.name = "mesh", .delay = 12ms, .jitter = 3ms}});
    network.enable_multicast(0);
    network.start_engines(4s);
    const auto send_voice = [&](int count) {
      const std::uint64_t previous_count = count_deliveries(network, 1, TrafficClass::kVoice);
      UdpTemplate flow = TestFlow{.traffic_class = TrafficClass::kVoice}.make_template();
      flow.key.destination = get_group_address();
      for (int index = 0; index < count; ++index) {
        network.send_packet(0, make_udp_packet(flow, network.make_payload(80)));
        if (index % 5 == 0) {
          network.send_packet(0, make_event("track", "a-f-G", static_cast<int>(network.get_time() / 1ms)));
        }
        network.run_for(20ms);
      }
      return count_deliveries(network, 1, TrafficClass::kVoice) - previous_count;
    };
    send_voice(250);
    network.media[0].delay = delay;
    network.media[0].jitter = jitter;
    // The sender learns that the delay is not its own queue by going to its minimum rate for under a second.
    EXPECT_GE(send_voice(400), 350);
    EXPECT_GE(send_voice(1000), 998) << delay / 1ms << " + " << jitter / 1ms << " ms";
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

}  // namespace
}  // namespace kestrel
