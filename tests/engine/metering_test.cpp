// A metered link, and one whose allowance is spent, bind every node whose frames cross it.
#include <gmock/gmock.h>

#include "field_network.hpp"

namespace kestrel {
namespace {

using Datagram = FieldNetwork::Datagram;

constexpr std::size_t kPacketCount = 100;
constexpr std::size_t kPacketSize = 1000;

void set_spent(FieldNetwork& network, std::size_t node, bool is_spent) {
  FieldNetwork::Host& host = network.hosts[node];
  host.settings.links[0].is_metered = true;
  host.settings.links[0].is_spent = is_spent;
  host.engine->update_settings(host.settings, host.get_now());
}

// Returns the number of packets that arrive.
std::size_t send_packets(FieldNetwork& network, std::size_t destination, std::uint16_t port) {
  network.send_stream(0, FieldNetwork::get_address(destination), port, kPacketCount, kPacketSize);
  return network.hosts[destination].arrivals.size();
}

TEST(MeteringTest, SpentAllowanceStopsLowerClassesAtAnyNodeOfARouteUntilItIsReset) {
  for (const std::size_t node_count : {2, 3, 4}) {
    for (std::size_t spent_node = 0; spent_node < node_count; ++spent_node) {
      SCOPED_TRACE(fmt::format("node_count={}, spent_node={}", node_count, spent_node));
      const std::size_t destination = node_count - 1;
      FieldNetwork network(node_count);
      std::size_t metered_bytes = 0;
      network.get_delay = [&](const Datagram& datagram) {
        const auto [first, second] = std::minmax(datagram.source, datagram.destination);
        const bool is_heard = datagram.link == 0 && first + 1 == second;
        if (is_heard && (first == spent_node || second == spent_node)) metered_bytes += datagram.bytes.size();
        return delay_if(is_heard);
      };
      network.start_nodes();
      EXPECT_EQ(send_packets(network, destination, FieldNetwork::kVideoPort), kPacketCount);

      set_spent(network, spent_node, true);
      EXPECT_LE(send_packets(network, destination, FieldNetwork::kVideoPort), kPacketCount / 10);
      metered_bytes = 0;
      EXPECT_EQ(send_packets(network, destination, FieldNetwork::kVideoPort), 0);
      EXPECT_EQ(send_packets(network, destination, FieldNetwork::kDefaultPort), 0);
      EXPECT_LT(metered_bytes, kPacketCount * kPacketSize / 10);
      for (const std::uint16_t port :
           {FieldNetwork::kCommandPort, FieldNetwork::kVoicePort, FieldNetwork::kPositionPort}) {
        EXPECT_EQ(send_packets(network, destination, port), kPacketCount) << "port " << port;
      }

      set_spent(network, spent_node, false);
      // The sender learns of the reset from the answer to its next probe.
      network.run_for(26s);
      EXPECT_EQ(send_packets(network, destination, FieldNetwork::kVideoPort), kPacketCount);
    }
  }
}

TEST(MeteringTest, TrafficMovesFromASpentLinkToAnotherMeteredOne) {
  FieldNetwork network(2);
  network.get_delay = [](const Datagram&) { return delay_if(true); };
  network.hosts[0].settings.links[1].is_metered = true;
  network.hosts[1].settings.links[0].is_spent = true;
  network.start_nodes();
  EXPECT_EQ(send_packets(network, 1, FieldNetwork::kDefaultPort), kPacketCount);
  EXPECT_EQ(send_packets(network, 1, FieldNetwork::kVideoPort), kPacketCount);
  EXPECT_EQ(network.list_paths(0, 1).at(0).avoidance_reasons[to_index(TrafficClass::kVideo)], kSpentAllowanceReason);
}

// link0 is the quicker link, and only node 1 calls it metered.
class PeerMeteredTest : public testing::Test {
 protected:
  PeerMeteredTest() {
    network.loss = 0.2;
    network.get_delay = [this](const Datagram& datagram) {
      if (datagram.link == 0) metered_bytes += datagram.bytes.size();
      return delay_if(true, datagram.link == 0 ? 10ms : 25ms);
    };
    network.hosts[1].settings.links[0].is_metered = true;
    network.start_nodes();
    metered_bytes = 0;
  }

  FieldNetwork network{2};
  std::size_t metered_bytes = 0;
};

TEST_F(PeerMeteredTest, ElasticTrafficAvoidsTheLinkAlsoAfterTheSenderRestarts) {
  for (int run = 0; run < 2; ++run) {
    metered_bytes = 0;
    EXPECT_GE(send_packets(network, 1, FieldNetwork::kDefaultPort), kPacketCount - 5);
    EXPECT_LT(metered_bytes, kPacketCount * kPacketSize / 20);
    network.start_node(0);
    network.run_for(5s);
  }
}

TEST_F(PeerMeteredTest, IdlePathIsProbedRarely) {
  network.loss = 0;
  network.run_for(10s);
  metered_bytes = 0;
  network.run_for(100s);
  EXPECT_LT(metered_bytes, 1500);
}

}  // namespace
}  // namespace kestrel
