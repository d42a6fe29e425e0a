// A rise of the delay that leaves a link fast, and costs only some of the packets.
#include "network_assertions.hpp"

namespace kestrel {
namespace {

// The causal bound admits the commands at first, and loosens by the assumed drift until it does not.
TEST(SmallRiseTest, CommandsKeepArrivingBesideLoadThatHidesTheRise) {
  std::uint64_t seed = 0;
  for (const Duration delay : {38ms, 42ms, 46ms}) {
    SCOPED_TRACE(testing::Message() << "delay=" << delay.count());
    EngineNetwork network(2, {{"lte", 20ms, 0, 8000}}, ++seed);
    network.media[0].jitter = 5ms;
    network.start_engines();
    int delivered_count = 0;
    network.observe_delivery = [&](ByteView packet) {
      delivered_count += parse_ip_packet(packet)->key.destination_port == get_class_port(TrafficClass::kCommand);
    };
    constexpr int kCommandCount = 3000;
    for (int index = 0; index < kCommandCount; ++index) {
      if (index == 200) network.media[0].delay = delay;
      network.send_udp_packet({0, 1}, 23);
      network.run_traffic({{0, 1, TrafficClass::kVideo}}, 1000, 5ms, 20ms);
    }
    network.run_for(1s);
    EXPECT_GE(delivered_count, 0.98 * kCommandCount);
    expect_delivery(network, 0);
  }
}

// The reference counts such a rise as jitter, which a queue of the sender's could explain too.
TEST(SmallRiseTest, CommandsKeepArrivingDuringASlowRise) {
  std::uint64_t seed = 0;
  for (const Duration start_delay : {20ms, 35ms, 50ms}) {
    for (const Duration jitter : {3ms, 8ms, 16ms}) {
      SCOPED_TRACE(testing::Message() << "start_delay=" << start_delay.count() << " jitter=" << jitter.count());
      EngineNetwork network(2, {{"lte", start_delay, 0, 10'000}}, ++seed);
      network.media[0].jitter = jitter;
      network.start_engines();
      for (int step = 0; step < 160; ++step) {
        if (step < 120) network.media[0].delay += 330us;
        network.run_traffic({{0, 1}}, 23, 20ms, 260ms);
      }
      network.run_for(1s);
      expect_delivery(network, 0.99);
    }
  }
}

}  // namespace
}  // namespace kestrel
