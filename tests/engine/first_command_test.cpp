#include <gmock/gmock.h>

#include "field_network.hpp"

namespace kestrel {
namespace {

// The handshake ends after 60 ms, and the receiver gets its first acknowledgement after 150 ms.
TEST(FirstCommandTest, IsDeliveredBeforeTheReceiverHasAnAcknowledgement) {
  FieldNetwork network(2);
  network.hosts[1].settings.peers[0].paths.clear();
  network.get_delay = [](const FieldNetwork::Datagram& datagram) { return delay_if(datagram.link == 0, 30ms); };
  network.start_node(1);
  network.run_for(1s);
  network.start_node(0);
  network.send_stream(0, FieldNetwork::get_address(1), FieldNetwork::kCommandPort, 50);
  network.expect_arrivals(1, 46, 80ms);
}

}  // namespace
}  // namespace kestrel
