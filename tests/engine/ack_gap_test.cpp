#include <gtest/gtest.h>

#include "field_network.hpp"

namespace kestrel {
namespace {

// Node 0 sends commands to node 1 through the relays 2 and 3. A gap on the way back fails both routes for a moment.
TEST(AckGapTest, LostAcknowledgementsCostNoCommandOnLossyRoutes) {
  constexpr std::size_t kCommandCount = 1500;
  for (const Duration gap : {100ms, 120ms}) {
    SCOPED_TRACE(testing::Message() << "gap_ms=" << gap / 1ms);
    FieldNetwork network(4);
    bool is_gap = false;
    network.get_delay = [&](const FieldNetwork::Datagram& datagram) {
      const bool is_hop = datagram.link == 0 && (datagram.source < 2) != (datagram.destination < 2);
      return delay_if(is_hop && !(is_gap && datagram.source == 1), 20ms);
    };
    network.loss = 0.1;
    network.start_nodes();
    network.send_stream(0, FieldNetwork::get_address(1), FieldNetwork::kCommandPort, 250);
    network.hosts[1].arrivals.clear();
    for (std::size_t index = 0; index < kCommandCount; ++index) {
      is_gap = 20ms * (index % 100) >= 2s - gap;
      network.send_packet(0, FieldNetwork::get_address(1), FieldNetwork::kCommandPort, 23);
      network.run_for(20ms);
    }
    network.run_for(100ms);
    network.expect_arrivals(1, kCommandCount - kCommandCount / 1000, 80ms);
  }
}

}  // namespace
}  // namespace kestrel
