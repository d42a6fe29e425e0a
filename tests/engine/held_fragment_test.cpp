// IP fragments that wait for a handshake.
#include "../traffic/packet_builder.hpp"
#include "network_assertions.hpp"

namespace kestrel {
namespace {

TEST(HeldFragmentTest, DatagramsThatWaitedForTheHandshakeKeepTheirOrder) {
  for (const TrafficClass traffic_class : {TrafficClass::kPosition, TrafficClass::kDefault}) {
    for (const Duration outage : {50ms, 150ms, 300ms}) {
      EngineNetwork network(2, {make_lte()});
      network.faulty_index = 0;
      network.get_host(1).start_engine();
      network.run_for(3s);
      network.media[0].is_up = {false, false};
      network.get_host(0).start_engine();
      network.schedule_action(outage, [&] { network.media[0].is_up = {true, true}; });
      std::vector<std::uint32_t> ids;
      network.observe_delivery = [&](ByteView packet) {
        const PacketInfo info = parse_ip_packet(packet).value();
        if (info.is_first_fragment) ids.push_back(info.fragment_id);
      };
      for (std::uint16_t id = 0; id < 200; ++id, network.run_for(10ms)) {
        for (const Bytes& fragment :
             fragment_udp_datagram(get_class_port(traffic_class), network.make_payload(3000), 1400, id)) {
          network.send_packet(0, fragment);
        }
      }
      network.run_for(3s);
      SCOPED_TRACE(testing::Message() << "class=" << to_index(traffic_class) << " outage_us=" << outage.count());
      EXPECT_TRUE(std::ranges::is_sorted(ids)) << testing::PrintToString(ids);
      EXPECT_GE(ids.size(), 100U);
    }
  }
}

}  // namespace
}  // namespace kestrel
