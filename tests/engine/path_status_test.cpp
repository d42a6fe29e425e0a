#include "field_network.hpp"

namespace kestrel {
namespace {

TEST(PathStatusTest, IdlePathThatHasLostNoFrameReportsNoLoss) {
  FieldNetwork network{2};
  network.get_delay = [](const FieldNetwork::Datagram&) { return delay_if(true); };
  network.start_node(0);
  network.start_node(1);
  network.run_for(5s);
  const FieldNetwork::Host& host = network.hosts[0];
  const PeerStatus peer = host.engine->get_peer_status(*host.engine->find_peer("node1"), host.get_now()).value();
  ASSERT_EQ(peer.paths.at(0).state, PathState::kAlive);
  EXPECT_EQ(peer.paths.at(0).radio_loss, 0);
}

}  // namespace
}  // namespace kestrel
