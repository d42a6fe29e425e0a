// Two nodes with one address, or with one key.
#include "certified_network.hpp"

namespace kestrel {
namespace {

class IdentityConflictTest : public testing::Test {
 protected:
  // Node 0 is a post, and nodes 1 and 2 are drones with the address of node 1.
  IdentityConflictTest() {
    network.set_certificate(0, network.make_fields(0, Role::kPost));
    Certificate fields = network.make_fields(1, Role::kDrone);
    network.set_certificate(1, fields);
    fields.member.name = get_node_name(2);
    fields.member.public_key = network.make_fields(2).member.public_key;
    network.set_certificate(2, fields);
    network.faulty_index = 0;
  }

  void send_commands(Duration duration) { network.run_traffic({{0, 1}}, 20, 20ms, duration); }

  CertifiedNetwork network{3, {make_mesh()}};
};

TEST_F(IdentityConflictTest, ADronesCommandsDoNotMoveToAnotherWithItsAddress) {
  for (const std::size_t index : {0, 1}) network.get_host(index).start_engine();
  network.run_for(3s);
  send_commands(1s);
  EXPECT_FALSE(network.get_host(0).get_peer_status(1).address_conflict);
  network.get_host(2).start_engine();
  send_commands(4s);
  network.filter_frame = [](const WireFrame& frame) { return frame.source != 1 && frame.destination != 1; };
  send_commands(5s);
  network.get_host(0).reload_settings();
  send_commands(2s);
  network.filter_frame = [](const WireFrame&) { return true; };
  send_commands(3s);
  network.get_host(1).delivered_count = 0;
  send_commands(1s);
  EXPECT_EQ(network.get_host(1).delivered_count, 50);
  EXPECT_EQ(network.get_host(2).delivered_count, 0);
  EXPECT_EQ(network.get_host(0).get_peer_status(1).address_conflict.value().other_name, get_node_name(2));
}

TEST_F(IdentityConflictTest, TheDroneThatWasKnownFirstKeepsItsAddressIfBothConnectAnew) {
  for (const std::size_t index : {0, 1, 2}) {
    network.get_host(index).start_engine();
    send_commands(3s);
  }
  network.filter_frame = [](const WireFrame& frame) { return frame.source != 1 && frame.destination != 1; };
  network.get_host(0).restart_engine();
  send_commands(1s);
  network.filter_frame = [](const WireFrame&) { return true; };
  send_commands(5s);
  EXPECT_EQ(network.get_host(2).delivered_count, 0);
}

TEST_F(IdentityConflictTest, ADroneThatHasReplacedAnAbsentOneGetsItsAddress) {
  for (const std::size_t index : {0, 1}) network.get_host(index).start_engine();
  network.run_for(3s);
  network.get_host(1).stop_engine();
  network.get_host(0).restart_engine();
  network.get_host(2).start_engine();
  send_commands(8s);
  EXPECT_GT(network.get_host(2).delivered_count, 0);
}

TEST_F(IdentityConflictTest, AClonedNodeIsToldFromOneThatRestarts) {
  network.get_host(0).start_engine();
  for (int start_count = 0; start_count < 6; ++start_count) {
    network.get_host(1).start_engine();
    send_commands(2s);
  }
  EXPECT_FALSE(network.get_host(0).get_peer_status(1).has_shared_key);
  network.get_settings(2) = network.get_settings(1);
  network.get_host(2).start_engine();
  send_commands(10s);
  EXPECT_TRUE(network.get_host(0).get_peer_status(1).has_shared_key);
  network.get_host(2).stop_engine();
  send_commands(70s);
  EXPECT_FALSE(network.get_host(0).get_peer_status(1).has_shared_key);
}

}  // namespace
}  // namespace kestrel
