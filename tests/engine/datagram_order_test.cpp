// The order in which the host gets fragments, and the packets of a flow that changes its sender.
#include "../traffic/packet_builder.hpp"
#include "network_assertions.hpp"

namespace kestrel {
namespace {

using enum TrafficClass;

TEST(DatagramOrderTest, FragmentsOfADatagramReachTheHostTogetherOnALossyLink) {
  EngineNetwork network(2, {make_lte(0.3)});
  network.start_engines();
  network.faulty_index = 0;
  std::optional<std::uint32_t> partial_id;
  std::size_t datagram_count = 0;
  network.observe_delivery = [&](ByteView packet) {
    const PacketInfo info = parse_ip_packet(packet).value();
    ASSERT_EQ(partial_id, info.is_first_fragment ? std::nullopt : std::optional(info.fragment_id));
    partial_id = info.has_more_fragments ? std::optional(info.fragment_id) : std::nullopt;
    datagram_count += info.has_more_fragments ? 0 : 1;
  };
  for (std::uint16_t id = 0; id < 300; ++id, network.run_for(30ms)) {
    const std::uint16_t port = get_class_port(id % 2 == 0 ? kPosition : kDefault);
    for (const Bytes& fragment : fragment_udp_datagram(port, network.make_payload(2000), 1400, id)) {
      network.send_packet(0, fragment);
    }
  }
  network.run_for(3s);
  EXPECT_GE(datagram_count, 270U);
}

TEST(DatagramOrderTest, FlowKeepsItsOrderWhenItLeavesTheSharedFlow) {
  for (const TrafficClass traffic_class : {kCommand, kVoice, kPosition, kDefault}) {
    EngineNetwork network(2, {make_lte(0.3)});
    network.start_engines();
    for (std::uint16_t port = 0; port < 1000; ++port, network.run_for(2ms)) {
      network.send_udp_packet({0, 1, traffic_class, static_cast<std::uint16_t>(10'000 + port)}, 20);
    }
    std::vector<TestFlow> flows;
    for (std::uint16_t port = 3000; port < 3008; ++port) flows.push_back({0, 1, traffic_class, port});
    network.run_traffic(flows, 20, 20ms, 30s);
    network.run_for(2s);
    SCOPED_TRACE(to_index(traffic_class));
    expect_delivery(network, 0.95);
  }
}

}  // namespace
}  // namespace kestrel
