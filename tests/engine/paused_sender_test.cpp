// A fast link that returns while the sender is paused.
#include "../traffic/packet_builder.hpp"
#include "network_assertions.hpp"

namespace kestrel {
namespace {

TEST(PausedSenderTest, LinkThatReturnedDuringThePauseSetsTheDeadlineAtOnce) {
  for (const Duration mesh_delay : {12ms, 25ms, 40ms, 55ms}) {
    for (const TrafficClass traffic_class : {TrafficClass::kCommand, TrafficClass::kVoice}) {
      SCOPED_TRACE(testing::Message() << kClassNames[to_index(traffic_class)] << " " << mesh_delay.count());
      EngineNetwork network(2, {make_mesh(), make_satellite()});
      network.media[0].delay = mesh_delay;
      const TestFlow flow{0, 1, traffic_class};
      // The network's checker counts the link only from the end of the pause.
      std::map<Bytes, Duration> send_times;
      const auto send_packets = [&](Duration duration) {
        for (const Duration end = network.get_time() + duration; network.get_time() < end; network.run_for(20ms)) {
          const Bytes payload = network.make_payload(23);
          send_times[payload] = network.get_time();
          network.send_packet(0, make_udp_packet(flow.make_template(), payload));
        }
      };
      network.start_engines();
      send_packets(2s);
      network.media[0].is_up = {false, false};
      send_packets(4s);
      network.get_host(0).pause_engine();
      send_packets(1s);
      network.media[0].is_up = {true, true};
      send_packets(2s);
      std::vector<Duration> ages;
      network.observe_delivery = [&](ByteView packet) {
        ages.push_back(network.get_time() - send_times.at(copy_bytes(parse_ip_packet(packet).value().payload)));
      };
      network.get_host(0).resume_engine();
      send_packets(2s);
      ASSERT_GE(ages.size(), 90);
      EXPECT_LE(std::ranges::max(ages), traffic_class == TrafficClass::kCommand ? 80ms : 150ms);
    }
  }
}

}  // namespace
}  // namespace kestrel
