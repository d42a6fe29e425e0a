// Status and counters agree with what happened, and a reload keeps the choice of a standby.
#include <gmock/gmock.h>

#include "field_network.hpp"

namespace kestrel {
namespace {

using Datagram = FieldNetwork::Datagram;

PeerStatus get_peer_status(const FieldNetwork& network, std::size_t node, std::size_t peer) {
  const FieldNetwork::Host& host = network.hosts[node];
  return *host.engine->get_peer_status(*host.engine->find_peer(network.hosts[peer].settings.name), host.get_now());
}

// Node 1 relays between nodes 0 and 2.
std::optional<Duration> connect_chain(const Datagram& datagram) {
  return delay_if(datagram.link == 0 && (datagram.source == 1 || datagram.destination == 1));
}

TEST(MeasuredStatusTest, ReloadKeepsTrafficOnTheStandby) {
  FieldNetwork network(3);
  network.get_delay = [](const Datagram&) { return 10ms; };
  FieldNetwork::Host& vehicle = network.hosts[0];
  for (PeerSettings& peer : vehicle.settings.peers) peer.allowed_ips.push_back(*parse_prefix("10.99.1.1/32"));
  network.start_nodes();
  network.hosts[1].engine.reset();
  network.send_stream(0, "10.99.1.1", FieldNetwork::kCommandPort, 200);
  network.start_node(1);
  network.run_for(5s);
  for (const bool is_reordered : {false, true, true}) {
    if (is_reordered) std::ranges::reverse(vehicle.settings.peers);
    vehicle.engine->update_settings(vehicle.settings, vehicle.get_now());
    network.send_stream(0, "10.99.1.1", FieldNetwork::kCommandPort, 50);
    network.expect_arrivals(2, 50, 80ms);
  }
}

TEST(MeasuredStatusTest, DeadPeerWithIdleRouteIsSoonDisconnected) {
  for (const bool has_direct_path : {false, true}) {
    for (const Duration idle_time : {10s, 23s, 47s}) {
      FieldNetwork network(3);
      network.get_delay = connect_chain;
      network.start_nodes();
      if (has_direct_path) network.get_delay = [](const Datagram& datagram) { return delay_if(datagram.link == 0); };
      network.run_for(idle_time);
      ASSERT_TRUE(get_peer_status(network, 0, 2).is_connected);
      network.hosts[2].engine.reset();
      network.run_for(has_direct_path ? 6s : 15s);
      EXPECT_FALSE(get_peer_status(network, 0, 2).is_connected) << has_direct_path << ", " << idle_time / 1s << " s";
    }
  }
}

TEST(MeasuredStatusTest, RelayCountsFramesThatItCannotForward) {
  FieldNetwork network(3);
  network.get_delay = connect_chain;
  network.start_nodes();
  const auto get_drop_count = [&] {
    return network.hosts[1].engine->get_node_status().relay_drops[to_index(RelayDrop::kNoPath)];
  };
  network.send_stream(0, FieldNetwork::get_address(2), FieldNetwork::kCommandPort, 50);
  EXPECT_EQ(get_drop_count(), 0);
  network.remove_peer(1, 2);
  network.send_stream(0, FieldNetwork::get_address(2), FieldNetwork::kCommandPort, 50);
  EXPECT_GT(get_drop_count(), 5);
}

TEST(MeasuredStatusTest, VideoCountsAsAcknowledgedOnlyIfItArrived) {
  for (const Duration return_delay : {10ms, 300ms}) {
    FieldNetwork network(2);
    bool is_cut = false;
    network.get_delay = [&](const Datagram& datagram) {
      return delay_if(!is_cut && datagram.link == 0, datagram.source == 0 ? 10ms : return_delay);
    };
    network.start_nodes();
    network.hosts[1].arrivals.clear();
    for (int index = 0; index < 300; ++index) {
      is_cut = index >= 200;
      network.send_packet(0, FieldNetwork::get_address(1), FieldNetwork::kVideoPort, 1000);
      network.run_for(20ms);
    }
    network.run_for(5s);
    const ClassCounters counters = get_peer_status(network, 0, 1).classes[to_index(TrafficClass::kVideo)];
    const std::size_t arrived_count = network.hosts[1].arrivals.size();
    EXPECT_GT(arrived_count, 150);
    EXPECT_LE(counters.acknowledged_packets, arrived_count);
    EXPECT_GE(counters.acknowledged_packets + 5, arrived_count) << return_delay / 1ms << " ms";
  }
}

}  // namespace
}  // namespace kestrel
