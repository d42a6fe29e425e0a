// A flow keeps its packets and their order, whatever other flows and reloads do.
#include "../traffic/classifier_fixture.hpp"
#include "network_assertions.hpp"

namespace kestrel {
namespace {

using enum TrafficClass;

TEST(FlowIdentityTest, TrackReplacesNoneOfAnotherFlowInAFullTable) {
  EngineNetwork network(2, {make_mesh()});
  network.start_engines();
  const Bytes track = encode_text("<event type='a-f' uid='engine-7'></event>");
  for (std::uint16_t port = 1; port <= 200; ++port) {
    network.send_packet(0, make_udp_packet(TestFlow{0, 1, kPosition, port}.make_template(), track));
    if (port % 10 == 0) network.run_for(50ms);
  }
  network.run_for(1s);
  expect_delivery(network, 1);
}

TEST(FlowIdentityTest, RuleThatMovesARunningFlowKeepsItsOrder) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    SCOPED_TRACE(seed);
    EngineNetwork network(2, {make_mesh(0.2), make_lte(0.2)}, seed);
    network.start_engines();
    TestHost& host = network.get_host(0);
    const TestFlow flow{0, 1, kDefault};
    host.settings.rules.push_back({.source_ports = {{flow.source_port, flow.source_port}}});
    for (const TrafficClass traffic_class :
         {kDefault, kCommand, kDefault, kVoice, kPosition, kCommand, kVideo, kCommand}) {
      host.settings.rules.back().traffic_class = traffic_class;
      host.reload_settings();
      network.run_traffic({flow}, 40, 5ms, 1s);
    }
    network.run_for(1s);
    expect_delivery(network, 0.8);
  }
}

}  // namespace
}  // namespace kestrel
