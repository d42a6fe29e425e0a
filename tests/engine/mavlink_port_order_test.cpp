// Other protocols on MAVLink's ports, whose flows start in the position class.
#include "../traffic/packet_builder.hpp"
#include "network_assertions.hpp"

namespace kestrel {
namespace {

TEST(MavlinkPortOrderTest, OtherContentKeepsItsOrderWhenItMovesToTheDefaultClass) {
  const std::vector<std::vector<TestMedium>> media_sets = {
      {make_lte(0.3)}, {make_mesh(0.3), make_lte(0.1)}, {make_satellite(0.2)}, {make_mesh(0.2), make_satellite()}};
  for (std::size_t set_index = 0; set_index < media_sets.size(); ++set_index) {
    EngineNetwork network(2, media_sets[set_index]);
    network.start_engines(10s);
    network.faulty_index = 0;
    std::map<std::uint16_t, std::vector<int>> indexes_by_port;
    network.observe_delivery = [&](ByteView packet) {
      const PacketInfo info = parse_ip_packet(packet).value();
      indexes_by_port[info.key.source_port].push_back(info.payload[0]);
    };
    constexpr std::uint8_t kDatagramCount = 60;
    for (std::uint16_t port = 3000; port < 3030; ++port) {
      UdpTemplate udp_template = TestFlow{.source_port = port}.make_template();
      udp_template.key.destination_port = 14550;
      const std::size_t size = 40 + port % 5 * 100;
      for (std::uint8_t index = 0; index < kDatagramCount; ++index, network.run_for(port % 3 * 5ms + 5ms)) {
        network.send_packet(0, make_udp_packet(udp_template, Bytes(size, index)));
      }
    }
    network.run_for(10s);
    EXPECT_EQ(indexes_by_port.size(), 30U);
    std::size_t delivered_count = 0;
    for (const auto& [port, indexes] : indexes_by_port) {
      EXPECT_TRUE(std::ranges::is_sorted(indexes))
          << "set_index=" << set_index << " port=" << port << " " << testing::PrintToString(indexes);
      delivered_count += indexes.size();
    }
    EXPECT_GE(delivered_count, 30 * kDatagramCount * 9 / 10) << "set_index=" << set_index;
  }
}

}  // namespace
}  // namespace kestrel
