// What a pair of engines carries while the links work.
#include <fmt/core.h>

#include "../traffic/packet_builder.hpp"
#include "network_assertions.hpp"

namespace kestrel {
namespace {

using enum TrafficClass;

class PolicyTest : public testing::TestWithParam<std::tuple<std::size_t, std::size_t>> {
 protected:
  void start_network(EngineNetwork& network) const {
    for (std::size_t index = 0; index < 2; ++index) {
      network.get_host(index).settings.classes[to_index(class_)].policy = static_cast<Policy>(std::get<1>(GetParam()));
    }
    network.start_engines();
  }

  const TrafficClass class_ = static_cast<TrafficClass>(std::get<0>(GetParam()));
};

TEST_P(PolicyTest, CarriesTrafficOverLossyLinks) {
  EngineNetwork network(2, {make_radio(0.1), make_mesh(0.1), make_lte(0.1), make_satellite(0.1)});
  start_network(network);
  if (class_ == kBulk) {
    network.get_host(0).set_channel_size(1'000'000);
  } else {
    network.run_traffic({{0, 1, class_}, {1, 0, class_, 2000, true}}, 100, 20ms, 10s);
  }
  network.run_for(20s);
  expect_delivery(network, class_ == kDefault ? 1 : 0.85);
  EXPECT_EQ(network.get_host(1).channels[0].received_bytes, class_ == kBulk ? 1'000'000 : 0);
}

TEST_P(PolicyTest, ResumesAfterOutages) {
  EngineNetwork network(2, {make_mesh(0.1)});
  start_network(network);
  network.get_host(0).set_channel_size(class_ == kBulk ? 3'000'000 : 0);
  const std::vector<TestFlow> flows = {{0, 1, std::min(class_, kDefault)}};
  // The longer ones outlast the sender's announcement, its idle flow, and the receiver's idle flow.
  for (const Duration outage : {1s, 17s, 27s, 70s}) {
    network.run_traffic(flows, 100, 50ms, 300ms);
    network.media[0].is_up = {false, false};
    network.run_traffic(flows, 100, outage / 3, outage);
    network.media[0].is_up = {true, true};
    network.run_for(outage > 1s ? 2500ms : 300ms);
    const std::size_t delivered_count = network.checker.get_delivered_count();
    network.run_traffic(flows, 100, 50ms, 1s);
    EXPECT_GE(network.checker.get_delivered_count(), delivered_count + 10) << outage.count();
  }
  network.run_for(30s);
  expect_delivery(network, 0.5);
  EXPECT_EQ(network.get_host(1).channels[0].received_bytes, class_ == kBulk ? 3'000'000 : 0);
}

TEST_P(PolicyTest, CarriesEverySizeOverASmallMtu) {
  EngineNetwork network(2, {make_mesh()});
  network.media[0].mtu = 576;
  start_network(network);
  for (std::size_t size = 0; size <= kMaxTunMtu - kIpv6HeaderSize - kUdpHeaderSize; ++size) {
    network.send_udp_packet({0, 1, std::min(class_, kDefault), 2000, size % 2 == 0}, size);
    network.run_for(40ms);
  }
  network.run_for(1s);
  expect_delivery(network, 1);
}

INSTANTIATE_TEST_SUITE_P(Classes, PolicyTest,
                         testing::Combine(testing::Range<std::size_t>(0, kClassCount),
                                          testing::Range<std::size_t>(0, kPolicyNames.size())),
                         [](const auto& parameter) {
                           return fmt::format("{}_{}", kClassNames[std::get<0>(parameter.param)],
                                              kPolicyNames[std::get<1>(parameter.param)]);
                         });

TEST(TrafficTest, CarriesEveryPacketSizeOverASerialLink) {
  EngineNetwork network(2, {make_radio(0.1)});
  network.start_engines();
  for (std::size_t size = 1; size <= kMaxTunMtu - kIpv4HeaderSize; ++size) {
    network.send_packet(0, make_ipv4_packet(253, network.make_payload(size)));
    network.run_for(100ms + 400us * size);
  }
  network.run_for(6s);
  expect_delivery(network, 1);
}

TEST(TrafficTest, FragmentsKeepTheClassAndTheOrderOfTheirDatagram) {
  EngineNetwork network(2, {make_mesh(), make_lte()});
  network.start_engines();
  std::vector<Bytes> sent;
  std::vector<Bytes> delivered;
  network.observe_delivery = [&](ByteView packet) { delivered.emplace_back(packet.begin(), packet.end()); };
  for (std::uint16_t id = 1; id <= 50; ++id) {
    const Bytes first = concatenate_bytes({make_udp_header(get_class_port(kVoice), 1292), network.make_payload(792)});
    network.send_packet(0, sent.emplace_back(make_ipv4_packet(kProtocolUdp, first, 0x2000, id)));
    network.send_packet(0, sent.emplace_back(make_ipv4_packet(kProtocolUdp, network.make_payload(500), 100, id)));
    network.run_for(50ms);
  }
  EXPECT_EQ(delivered, sent);
  EXPECT_EQ(network.get_host(1).get_peer_status(0).classes[to_index(kVoice)].delivered_packets, 100);
}

TEST(TrafficTest, ChannelFindsABlackHoleThatAlsoFailsThePath) {
  EngineNetwork network(2, {make_satellite()});
  network.media[0].path_mtu = 1000;
  network.media[0].asymmetry = 2;
  for (std::size_t index = 0; index < 2; ++index) network.get_host(index).set_channel_size(300'000);
  network.start_engines(120s);
  for (std::size_t index = 0; index < 2; ++index) {
    EXPECT_EQ(network.get_host(index).channels[1 - index].received_bytes, 300'000);
  }
}

TEST(TrafficTest, OnlyBulkWaitsForABusyInterface) {
  EngineNetwork network(2, {make_mesh()});
  network.start_engines();
  network.get_host(0).has_busy_links = true;
  network.get_host(0).set_channel_size(300'000);
  network.run_traffic({{0, 1, kCommand}}, 100, 20ms, 1s);
  network.run_for(100ms);
  expect_delivery(network, 1);
  EXPECT_EQ(network.get_host(1).channels[0].received_bytes, 0);
  network.get_host(0).has_busy_links = false;
  network.run_for(3s);
  EXPECT_EQ(network.get_host(1).channels[0].received_bytes, 300'000);
}

TEST(TrafficTest, AnyOneOfEightLinksSuffices) {
  std::vector<TestMedium> media;
  media.reserve(8);
  for (int index = 0; index < 8; ++index) {
    media.push_back({.name = std::to_string(index), .delay = 5ms + 3ms * index, .is_ipv6 = index % 2 == 0});
  }
  EngineNetwork network(2, media);
  network.start_engines();
  for (const TestMedium& survivor : network.media) {
    for (TestMedium& medium : network.media) medium.is_up.fill(&medium == &survivor);
    network.run_traffic({{0, 1}, {1, 0, kDefault}}, 23, 20ms, 2s);
    for (TestMedium& medium : network.media) medium.is_up.fill(true);
    network.run_for(3s);
  }
  expect_delivery(network, 1);
}

TEST(TrafficTest, CarriesThousandsOfFlowsAndRetiresThem) {
  EngineNetwork network(2, {make_mesh(0.02), make_lte(0.02)});
  network.start_engines();
  // The flows of the first 25 s fill the sender's table, and later ones replace them.
  for (std::uint16_t port = 1; port <= 12'000; ++port) {
    for (int copy = 0; copy < 2; ++copy) network.send_udp_packet({0, 1, kDefault, port}, 20);
    network.run_for(10ms);
  }
  network.run_for(2s);
  expect_delivery(network, 1);
}

TEST(TrafficTest, ChatOvertakesTracksAndANewerTrackReplacesAQueuedOne) {
  EngineNetwork network(2, {make_mesh()});
  network.start_engines();
  std::vector<std::string> delivered;
  network.observe_delivery = [&](ByteView packet) { delivered.emplace_back(packet.begin() + 28, packet.end()); };
  const std::vector<std::string> events = {
      R"(<event uid="1" type="a-f" time="1"></event>)", R"(<event uid="2" type="a-f" time="1"></event>)",
      R"(<event uid="1" type="b-t-f" time="2"></event>)", R"(<event uid="1" type="a-f" time="3"></event>)"};
  for (const std::string& event : events) {
    network.send_packet(0, make_udp_packet(TestFlow{0, 1, kPosition}.make_template(), encode_text(event)));
  }
  network.run_for(100ms);
  EXPECT_THAT(delivered, testing::ElementsAre(events[2], events[3], events[1]));
  EXPECT_EQ(network.get_host(0).get_drop_count(kPosition, DropReason::kSuperseded), 1);
}

// Flows 0 and 4 share a compact slot, and parity of a long command goes in pieces.
TEST(TrafficTest, ParityInPiecesKeepsCompactSlotsInStep) {
  EngineNetwork network(2, {make_radio(0.2), make_mesh(0.3)});
  network.get_host(0).settings.classes[to_index(kCommand)] = {Policy::kFec, 400ms, 1500ms};
  network.get_host(1).settings.classes = network.get_host(0).settings.classes;
  network.media[1].delay = 30ms;
  network.start_engines();
  for (std::uint16_t port = 0; port < 5; ++port) network.send_udp_packet({0, 1, kCommand, port}, 8);
  for (int round = 0; round < 1000; ++round) {
    network.send_udp_packet({0, 1, kCommand, 4}, 190 + round % 30);
    network.run_traffic({{0, 1, kCommand, 0}}, 8, 40ms, 400ms);
  }
  expect_delivery(network, 0.9);
}

}  // namespace
}  // namespace kestrel
