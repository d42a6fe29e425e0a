// Traffic that depends on a satellite.
#include "../traffic/classifier_fixture.hpp"
#include "network_assertions.hpp"

namespace kestrel {
namespace {

using enum TrafficClass;

struct Outcome {
  double delivered_ratio = 0;
  Duration max_gap{};
};

// Sends at 50 Hz for `duration`. Packets of the previous call that arrive meanwhile replace those that arrive after it.
Outcome measure_flow(EngineNetwork& network, TrafficClass traffic_class, Duration duration) {
  Outcome outcome;
  Duration arrival_time = network.get_time();
  network.observe_delivery = [&](ByteView) {
    outcome.delivered_ratio += to_seconds(20ms) / to_seconds(duration);
    outcome.max_gap = std::max(outcome.max_gap, network.get_time() - std::exchange(arrival_time, network.get_time()));
  };
  network.run_traffic({{0, 1, traffic_class}}, 23, 20ms, duration);
  network.observe_delivery = [](ByteView) {};
  return outcome;
}

TEST(SlowPathTest, MeshThatRepeatsCanRepairKeepsItsDeadline) {
  std::uint64_t seed = 0;
  for (const double loss : {0.3, 0.5, 0.6}) {
    EngineNetwork network(2, {make_mesh(loss), make_satellite()}, ++seed);
    network.start_engines(6s);
    measure_flow(network, kCommand, 60s);
    network.run_for(1s);
    expect_delivery(network, 0.99);
  }
}

TEST(SlowPathTest, FirstCommandCrossesAMeteredLinkThatHasReturned) {
  for (const Duration delay : {20ms, 100ms, 300ms, 600ms}) {
    for (const Duration idle_time : {100ms, 2000ms, 8000ms, 15000ms}) {
      SCOPED_TRACE(testing::Message() << "delay=" << delay.count() << " idle_time=" << idle_time.count());
      EngineNetwork network(2, {make_satellite()});
      network.media[0].delay = delay;
      for (const std::size_t index : {0, 1}) network.get_host(index).settings.links[0].is_metered = true;
      network.start_engines();
      network.run_traffic({{0, 1}}, 23, 200ms, 3s);
      network.media[0].is_up = {false, false};
      network.run_traffic({{0, 1}}, 23, 200ms, 2s);
      network.run_for(6s);
      network.media[0].is_up = {true, true};
      network.run_for(idle_time);
      network.checker = {};
      network.send_udp_packet({0, 1}, 23);
      network.run_for(3s);
      expect_delivery(network, 1);
    }
  }
}

TEST(SlowPathTest, MeteredLinkThatBecomesFastTakesOverWithinASecond) {
  for (const TrafficClass traffic_class : {kCommand, kVoice, kVideo}) {
    for (const Duration initial_delay : {30ms, 500ms}) {
      SCOPED_TRACE(testing::Message() << kClassNames[to_index(traffic_class)] << " " << initial_delay.count());
      EngineNetwork network(2, {make_lte(), make_satellite()});
      network.media[0].delay = initial_delay;
      for (const std::size_t index : {0, 1}) network.get_host(index).settings.links[0].is_metered = true;
      network.start_engines();
      network.media[0].delay = 500ms;
      measure_flow(network, traffic_class, 10s);
      // The checker judges a link by its present delay.
      network.media[0].delay = 30ms;
      measure_flow(network, traffic_class, 1s);
      network.run_for(600ms);
      network.checker = {};
      measure_flow(network, traffic_class, 3s);
      network.run_for(1s);
      expect_delivery(network, 1);
    }
  }
}

TEST(SlowPathTest, ChatBesideTracksSurvivesALossySatellite) {
  for (const bool has_radio : {false, true}) {
    EngineNetwork network(
        2, has_radio ? std::vector{make_radio(0.1), make_satellite(0.1)} : std::vector{make_satellite(0.1)});
    network.start_engines(6s);
    std::size_t chat_count = 0;
    network.observe_delivery = [&](ByteView packet) { chat_count += parse_ip_packet(packet)->payload[13] == 'b'; };
    UdpTemplate header = TestFlow{}.make_template();
    header.key.destination_port = 6969;
    for (int index = 0; index < 400; ++index, network.run_for(250ms)) {
      const std::string type = index % 4 == 0 ? "b-t-f" : "a-f";
      const std::string event = "<event type='" + type + "' uid='" + std::to_string(index) + "'></event>";
      network.send_packet(0, make_udp_packet(header, encode_text(event)));
    }
    network.run_for(3s);
    EXPECT_GE(chat_count, 99U) << "has_radio=" << has_radio;
  }
}

}  // namespace
}  // namespace kestrel
