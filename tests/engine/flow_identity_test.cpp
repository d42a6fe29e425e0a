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

}  // namespace
}  // namespace kestrel
