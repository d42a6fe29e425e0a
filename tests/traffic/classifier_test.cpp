#include "classifier_fixture.hpp"

namespace kestrel {
namespace {

using enum TrafficClass;

constexpr std::string_view kTakGroup = "239.2.3.1:6969";

Bytes make_xml_event(const std::string& type, const std::string& uid, const std::string& detail = "") {
  return encode_text("<?xml version=\"1.0\"?>\n<event version='2.0' how=\"a>b\" type = '" + type + "'\n uid=\"" + uid +
                     "\"><point lat='1' lon='2'/><detail>" + detail + "</detail></event>\n");
}

Bytes make_protobuf_field(std::uint8_t field_number, const Bytes& value) {
  return concatenate_bytes({encode_integer(field_number << 3 | 2, 1), encode_integer(value.size(), 1), value});
}

Bytes make_protobuf_event(const std::string& type, const std::string& uid, const std::string& detail = "") {
  const Bytes send_time_and_latitude = concatenate_bytes({{0x30, 0x81, 0x01, 0x51}, Bytes(8, 0x2a)});
  const Bytes event =
      concatenate_bytes({make_protobuf_field(1, encode_text(type)), make_protobuf_field(5, encode_text(uid)),
                         send_time_and_latitude, make_protobuf_field(15, make_protobuf_field(1, encode_text(detail)))});
  return concatenate_bytes({{0xbf, 1, 0xbf}, make_protobuf_field(1, {8, 1}), make_protobuf_field(2, event)});
}

TEST_F(ClassifierTest, AppliesFirstRuleWhoseFieldsAllMatch) {
  classifier = Classifier({{.traffic_class = kVideo,
                            .protocol = kProtocolUdp,
                            .destination_ports = {{1, 1}, {14550, 14551}},
                            .source_ports = {{1000, 1000}},
                            .sources = {parse_prefix("10.0.0.0/24").value()},
                            .destinations = {parse_prefix("10.0.0.2").value()},
                            .dscp = 10,
                            .priority = 2},
                           {.traffic_class = kVoice}});
  const Classification result = classify_udp("10.0.0.2:14551", make_mavlink_frame(kHeartbeat), 10);
  EXPECT_EQ(result.traffic_class, kVideo);
  EXPECT_EQ(result.priority, 2);
  EXPECT_TRUE(result.is_configured);
  EXPECT_EQ(classify_udp("10.0.0.2:14552", {}, 10).traffic_class, kVoice);
  EXPECT_EQ(classify_udp("10.0.0.3:14551", {}, 10).traffic_class, kVoice);
  EXPECT_EQ(classify_udp("10.0.0.2:14551", {}, 11).traffic_class, kVoice);
  EXPECT_EQ(classify_udp("10.0.0.2:14551", {}, 10, "10.0.1.1:1000").traffic_class, kVoice);
  EXPECT_EQ(classify_udp("10.0.0.2:14551", {}, 10, "10.0.0.1:1001").traffic_class, kVoice);
}

TEST_F(ClassifierTest, KeepsTcpOutOfRealTimeClassesUnlessConfigured) {
  Bytes packet = make_ipv4_packet(kProtocolTcp, make_tcp_segment(14550, 0x18, make_mavlink_frame(kManualControl)));
  packet[1] = 46 << 2;
  EXPECT_EQ(classify_packet(packet).traffic_class, kDefault);
  classifier = Classifier(
      {{.traffic_class = kVoice, .protocol = kProtocolUdp}, {.traffic_class = kCommand, .protocol = kProtocolTcp}});
  EXPECT_EQ(classify_packet(packet).traffic_class, kCommand);
}

TEST_F(ClassifierTest, SupersedesOnlyTakPositionsOfTheSameUid) {
  const std::uint64_t key = classify_udp(kTakGroup, make_xml_event("a-f-G-U-C", "engine-7")).supersession_key;
  EXPECT_NE(key, 0U);
  for (const auto make_event : {make_xml_event, make_protobuf_event}) {
    EXPECT_EQ(classify_udp(kTakGroup, make_event("a-f-G", "engine-7", "<link uid='x' type='b-x'/>")).supersession_key,
              key);
    EXPECT_NE(classify_udp(kTakGroup, make_event("a-f-G", "engine-8", "")).supersession_key, key);
    const Bytes position = make_event("a-f-G", "engine-7", "");
    for (const Bytes& payload :
         {make_event("b-t-f", "engine-7", "<link type='a-f-G'/>"), make_event("b-a-o-tbl", "engine-7", ""),
          make_event("a-f-G", "", ""), make_event("a-f-G", "engine-7", "<emergency/>"),
          make_event("a-f-G", "engine-7", "<__chat/>"), Bytes(position.begin(), position.end() - 2)}) {
      EXPECT_EQ(classify_udp(kTakGroup, payload).traffic_class, kPosition);
      EXPECT_EQ(classify_udp(kTakGroup, payload).supersession_key, 0U);
    }
  }
  const Bytes two_events = concatenate_bytes({make_xml_event("a-f-G", "engine-7"), make_xml_event("b-t-f", "chat")});
  EXPECT_EQ(classify_udp(kTakGroup, two_events).supersession_key, 0U);
  classifier = Classifier({{.traffic_class = kPosition}});
  EXPECT_EQ(classify_udp("10.0.0.2:9", make_xml_event("a-f-G", "engine-7")).supersession_key, key);
}

TEST_F(ClassifierTest, MarksTakAlertsAndChatUrgentEvenWhenFragmented) {
  constexpr PacketTraits kExpected{.is_urgent = true, .is_deferrable = true, .is_unordered = true};
  for (const auto make_event : {make_xml_event, make_protobuf_event}) {
    for (const Bytes& event : {make_event("b-a-o-tbl", "x", ""), make_event("b-a-o-can", "x", ""),
                               make_event("b-t-f", "x", "<remarks>text</remarks>"), make_event("b-t-f-d", "x", ""),
                               make_event("a-f-G", "x", "<emergency/><remarks>text</remarks>")}) {
      EXPECT_EQ(PacketTraits(classify_udp(kTakGroup, event)), kExpected);
      for (const Bytes& fragment : fragment_udp_datagram(6969, event, event.size() + 27, 1)) {
        EXPECT_EQ(PacketTraits(classify_packet(fragment)), kExpected);
      }
    }
    EXPECT_FALSE(classify_udp(kTakGroup, make_event("a-f-G", "x", "")).is_urgent);
    EXPECT_TRUE(classify_udp(kTakGroup, make_event("a-f-G", "x", "")).is_unordered);
    EXPECT_EQ(PacketTraits(classify_udp(kTakGroup, make_event("t-x-d-d", "x", ""))), PacketTraits());
  }
  const Bytes with_byte_order_mark = concatenate_bytes({{0xef, 0xbb, 0xbf}, make_xml_event("b-t-f", "x")});
  EXPECT_TRUE(classify_udp(kTakGroup, with_byte_order_mark).is_urgent);
}

TEST_F(ClassifierTest, KeepsEstablishedFlowsDuringAFloodOfFlows) {
  // Without its entry, the first flow would be a vehicle's and the second unknown.
  classify_mavlink(make_mavlink_frame(kManualControl, {7, 191}));
  for (const std::uint16_t sequence : {0, 1}) {
    classify_udp("10.0.0.2:5004", make_rtp_packet(0, false, {0x67, 100, 0, 30}, 96, sequence));
  }
  classify_udp("10.0.0.3:5004", make_rtp_packet(0, false, {0x67, 100, 0, 30}));
  const auto expect_classes = [&] {
    EXPECT_EQ(classify_udp("10.0.0.3:5004", make_stun_request()).traffic_class, kVideo);
    EXPECT_EQ(classify_mavlink(make_mavlink_frame(kAttitude, {7, 191})).traffic_class, kCommand);
    EXPECT_EQ(classify_udp("10.0.0.2:5004", Bytes(9)).traffic_class, kVideo);
  };
  const auto flood_flows = [&](std::uint16_t port, const Bytes& payload, int packet_count) {
    UdpTemplate udp_template = make_template("10.0.0.9:1", "10.0.0.2:1");
    udp_template.key.destination_port = port;
    for (udp_template.key.source_port = 20'000; udp_template.key.source_port < 32'000; ++udp_template.key.source_port) {
      for (int i = 0; i < packet_count; ++i, now += 10us) classify_packet(make_udp_packet(udp_template, payload));
    }
  };
  flood_flows(7, {'x'}, 1);
  expect_classes();
  for (const int packet_count : {1, 2}) {
    flood_flows(14550, make_mavlink_frame(kManualControl), packet_count);
    flood_flows(5600, {'x'}, packet_count);
    expect_classes();
  }
  // A flow that starts while its class is full still has its state.
  classify_udp("10.0.0.2:14551", make_mavlink_frame(kManualControl, {7, 191}));
  EXPECT_EQ(classify_udp("10.0.0.2:14551", make_mavlink_frame(kAttitude, {7, 191})).traffic_class, kCommand);
}

TEST(FlowTableTest, BoundsItsSizeAndReusesExpiredEntries) {
  using Table = FlowTable<int>;
  Table table;
  TimePoint now;
  for (const std::uint16_t round : {1, 2}) {
    for (std::uint16_t port = 0; port < 20'000; ++port) {
      for (int i = 0; i < 2; ++i) {
        table.update_value({.source_port = port, .destination_port = round}, now, [](int& count) {
          ++count;
          return kDefault;
        });
      }
    }
    EXPECT_EQ(table.size(), Table::kMaxEstablishedCount + Table::kMaxProbationCount);
    const FlowKey first_key{.destination_port = round};
    ASSERT_NE(table.find_value(first_key, now), nullptr);
    EXPECT_EQ(*table.find_value(first_key, now), 2);
    now += Table::kLifetime + 1s;
    EXPECT_EQ(table.find_value(first_key, now), nullptr);
  }
}

TEST_F(ClassifierTest, KeepsFlowStateWhenTheRulesChange) {
  for (const std::uint16_t sequence : {0, 1}) {
    classify_udp("10.0.0.2:5004", make_rtp_packet(0, false, {0x67, 100, 0, 30}, 96, sequence));
  }
  classify_udp("10.0.0.3:5004", make_rtp_packet(0, false, {0x67, 100, 0, 30}));
  classifier.set_rules({{.traffic_class = kVoice, .destination_ports = {{10, 10}}}});
  EXPECT_EQ(classify_udp("10.0.0.3:5004", make_stun_request()).traffic_class, kVideo);
  EXPECT_EQ(classify_udp("10.0.0.4:5004", make_stun_request()).traffic_class, kDefault);
  EXPECT_EQ(classify_udp("10.0.0.2:5004", Bytes(9)).traffic_class, kVideo);
  EXPECT_EQ(classify_udp("10.0.0.2:10", Bytes(9)).traffic_class, kVoice);
}

TEST_F(ClassifierTest, GivesLaterFragmentsTheClassAndPortsOfTheFirst) {
  const Bytes first = concatenate_bytes({make_udp_header(6969, 2000), make_xml_event("a-f-G", "engine-7")});
  const std::pair<Bytes, Bytes> datagrams[] = {
      {make_ipv4_packet(kProtocolUdp, first, 0x2000), make_ipv4_packet(kProtocolUdp, Bytes(8), 100)},
      {make_ipv6_packet(44, concatenate_bytes({{60, 0, 0, 1, 0, 0, 0, 9, kProtocolUdp}, Bytes(7), first})),
       make_ipv6_packet(44, {60, 0, 1, 0, 0, 0, 0, 9, 0})}};
  for (const auto& [first_fragment, later_fragment] : datagrams) {
    EXPECT_EQ(classify_packet(later_fragment).traffic_class, kDefault);
    EXPECT_EQ(classify_packet(first_fragment).supersession_key, 0U);
    const FlowKey expected_key = info.key;
    EXPECT_EQ(classify_packet(later_fragment).traffic_class, kPosition);
    EXPECT_EQ(info.key, expected_key);
    now += 3s;
    EXPECT_EQ(classify_packet(later_fragment).traffic_class, kDefault);
  }
}

TEST_F(ClassifierTest, EvictsOldestFirstFragments) {
  for (std::uint16_t id = 0; id < 2000; ++id, now += 1us) {
    classify_packet(make_ipv4_packet(kProtocolUdp, make_udp_header(5600, 8), 0x2000, id));
  }
  EXPECT_EQ(classify_packet(make_ipv4_packet(kProtocolUdp, Bytes(8), 1, 0)).traffic_class, kDefault);
  EXPECT_EQ(classify_packet(make_ipv4_packet(kProtocolUdp, Bytes(8), 1, 1900)).traffic_class, kVideo);
}

TEST_F(ClassifierTest, KeepsItsInvariantsOnCorruptedPackets) {
  const auto make_packet = [](std::uint16_t port, const Bytes& payload) {
    const Bytes datagram = concatenate_bytes({make_udp_header(port, payload.size()), payload});
    return port == 4242 ? make_ipv6_packet(0, concatenate_bytes({{kProtocolUdp}, Bytes(7), datagram}))
                        : make_ipv4_packet(kProtocolUdp, datagram);
  };
  const Bytes seeds[] = {
      make_packet(14550, make_mavlink_frame(kAttitude)), make_packet(6969, make_xml_event("a-f", "x")),
      make_packet(4242, make_protobuf_event("a-f", "x")), make_packet(5004, make_rtp_packet(0, false, Bytes(9))),
      make_ipv4_packet(kProtocolTcp, make_tcp_segment(5600, 0x10, {}))};
  for (std::size_t i = 0; i < 200000; ++i) {
    Bytes packet = seeds[i % std::size(seeds)];
    for (int j = 0; j < 3; ++j) packet[random.draw_integer() % packet.size()] = random.draw_integer();
    if (!parse_ip_packet(packet)) continue;
    const Classification result = classify_packet(packet);
    ASSERT_TRUE(info.key.protocol == kProtocolUdp || result.traffic_class == kDefault || result.is_self_repairing);
    ASSERT_TRUE(result.supersession_key == 0 || (!result.is_urgent && !info.is_fragment));
  }
}

}  // namespace
}  // namespace kestrel
