// Loads that fit a link, or nearly do, and that the sender's own scheduling must not break.
#include <fmt/core.h>

#include "network_assertions.hpp"

namespace kestrel {
namespace {

using enum TrafficClass;

// Counts the delivered packets by their source port.
void count_deliveries(EngineNetwork& network, std::map<std::uint16_t, std::size_t>& counts) {
  network.observe_delivery = [&](ByteView packet) { ++counts[parse_ip_packet(packet).value().key.source_port]; };
}

void configure_class(EngineNetwork& network, TrafficClass traffic_class, Policy policy, bool survives_link_loss) {
  for (std::size_t index = 0; index < network.get_host_count(); ++index) {
    ClassSettings& settings = network.get_host(index).settings.classes[to_index(traffic_class)];
    settings.policy = policy;
    settings.survives_link_loss = survives_link_loss;
  }
}

TEST(ClassIsolationTest, LargePacketsUnderFecLetCommandsPassOnARadio) {
  for (const TrafficClass traffic_class : {kPosition, kDefault}) {
    for (const double loss : {0.0, 0.05}) {
      EngineNetwork network(2, {make_radio(loss)});
      configure_class(network, traffic_class, Policy::kFec, false);
      network.start_engines();
      std::map<std::uint16_t, std::size_t> counts;
      count_deliveries(network, counts);
      for (int count = 0; count < 15; ++count) {
        network.send_udp_packet({0, 1, traffic_class, 3000}, traffic_class == kDefault ? 1200 : 600);
        network.run_traffic({{0, 1}}, 23, 20ms, 2s);
      }
      network.run_for(3s);
      EXPECT_GE(counts[2000], 1498) << to_index(traffic_class) << " loss=" << loss;
      EXPECT_GE(counts[3000], 14) << to_index(traffic_class) << " loss=" << loss;
    }
  }
}

TEST(ClassIsolationTest, BulkUnderFecLetsCommandsPassAfterAFailoverToTheRadio) {
  EngineNetwork network(2, {make_radio(0.05), make_mesh()});
  configure_class(network, kBulk, Policy::kFec, false);
  network.start_engines();
  network.get_host(0).set_channel_size(30'000'000);
  network.run_for(2s);
  network.media[1].is_up = {false, false};
  network.run_traffic({{0, 1}}, 23, 20ms, 20s);
  network.media[1].is_up = {true, true};
  network.run_for(30s);
  expect_delivery(network, 0.998);
  EXPECT_EQ(network.get_host(1).channels[0].received_bytes, 30'000'000);
}

TEST(ClassIsolationTest, ParityForLinkLossNeitherLoopsNorWaitsBesideAVerySlowLink) {
  for (const double rate_kbit : {0.1, 1.0, 20.0}) {
    EngineNetwork network(2, {{"mesh", 5ms}, {"slow", 1ms}});
    configure_class(network, kCommand, Policy::kFec, true);
    network.get_host(0).settings.links[1].rate_kbit = rate_kbit;
    network.start_engines();
    std::size_t byte_count = 0;
    network.filter_frame = [&](const WireFrame& frame) { return (byte_count += frame.bytes.size()) < 10'000'000; };
    network.run_traffic({{0, 1}}, 600, 20ms, 12s);
    EXPECT_FALSE(network.get_host(0).get_peer_status(1).streams.at(0).meets_minimum_protection) << rate_kbit;
    network.run_for(1s);
    expect_delivery(network, 1);
    EXPECT_LT(byte_count, 4 * 600 * 600) << rate_kbit;
  }
}

TEST(ClassIsolationTest, BurstsOfCommandsAreRepeatedWhole) {
  for (const auto& [size, burst_count] : {std::pair(23, 100), {23, 200}, {250, 25}}) {
    EngineNetwork network(2, {make_mesh(0.3)});
    network.start_engines(6s);
    for (int burst = 0; burst < 60; ++burst, network.run_for(1s)) {
      for (int count = 0; count < burst_count; ++count) network.send_udp_packet({0, 1}, size);
    }
    SCOPED_TRACE(fmt::format("{} of {} bytes", burst_count, size));
    expect_delivery(network, 0.99);
  }
}

TEST(ClassIsolationTest, LightCommandFlowsShareALossyRadio) {
  EngineNetwork network(2, {make_radio(0.3)});
  network.start_engines();
  std::map<std::uint16_t, std::size_t> counts;
  count_deliveries(network, counts);
  const std::array rates_hz = {1, 1, 2, 2, 5, 5, 10};
  for (std::size_t port = 0; port < rates_hz.size(); ++port) {
    const Duration phase = from_seconds(network.random.draw_uniform() / rates_hz[port]);
    for (int count = 0; count < 60 * rates_hz[port]; ++count) {
      network.schedule_action(phase + Duration(1s) * count / rates_hz[port], [&, port] {
        network.send_udp_packet({0, 1, kCommand, static_cast<std::uint16_t>(3000 + port)}, 23);
      });
    }
  }
  network.run_for(61s);
  for (std::size_t port = 0; port < rates_hz.size(); ++port) {
    EXPECT_GE(counts[3000 + port], 0.95 * 60 * rates_hz[port]) << port;
  }
}

// Each event has a key of its own, so none supersedes another.
TEST(ClassIsolationTest, PositionsJustAboveALinksRateUseMuchOfIt) {
  for (const TestMedium& medium : {make_radio(), TestMedium{"lte", 30ms, 0, 300}, TestMedium{"lte", 30ms, 0, 1000}}) {
    for (const double load : {1.1, 1.35, 2.0}) {
      EngineNetwork network(2, {medium});
      for (std::size_t index = 0; index < 2; ++index) network.get_host(index).settings.rules.clear();
      network.start_engines();
      std::size_t byte_count = 0;
      UdpTemplate header = TestFlow{0, 1, kPosition}.make_template();
      header.key.destination_port = 4242;
      network.faulty_index = 0;
      const Duration interval = from_seconds(600 / (125 * medium.rate_kbit * load));
      for (int count = 0; count < 20s / interval; ++count, network.run_for(interval)) {
        if (count == 10s / interval) network.observe_delivery = [&](ByteView) { byte_count += 600; };
        const std::string text =
            fmt::format(R"({:x<592}</event>)", fmt::format(R"(<event version="2.0" uid="{}" type="a-f-G">)", count));
        Bytes packet(700);
        packet.resize(build_udp_packet(header, 0, Bytes(text.begin(), text.end()), packet));
        network.send_packet(0, packet);
      }
      EXPECT_GT(network.get_host(0).get_engine().get_node_status().classes[to_index(kPosition)].offered_packets, 0);
      EXPECT_GT(static_cast<double>(byte_count) / 10 / 125, 0.4 * medium.rate_kbit)
          << medium.rate_kbit << " load=" << load;
    }
  }
}

}  // namespace
}  // namespace kestrel
