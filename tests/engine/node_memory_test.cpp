#include "engine/flow/memory_account.hpp"
#include "field_network.hpp"

namespace kestrel {
namespace {

constexpr std::size_t kPacketSize = 1300;

TEST(NodeMemoryTest, BacklogsOfManyPeersAreBoundedTogetherAndSpareAnotherPeer) {
  constexpr std::size_t kNodeCount = 24;
  FieldNetwork network(kNodeCount);
  network.get_delay = [](const FieldNetwork::Datagram& datagram) { return delay_if(datagram.link == 0); };
  network.start_nodes();
  network.get_delay = [](const FieldNetwork::Datagram& datagram) {
    return delay_if(datagram.link == 0 && datagram.source + datagram.destination == 1);
  };
  for (std::size_t peer = 2; peer < kNodeCount; ++peer) {
    for (int count = 0; count < 7000; ++count) {
      network.send_packet(0, FieldNetwork::get_address(peer), FieldNetwork::kDefaultPort + count % 4, kPacketSize);
    }
  }
  const ClassCounters counters = network.hosts[0].engine->get_node_status().classes[to_index(TrafficClass::kDefault)];
  const std::size_t held_bytes =
      kPacketSize * (counters.offered_packets - counters.dropped_packets[to_index(DropReason::kPoliced)]);
  EXPECT_NEAR(held_bytes, MemoryAccount::kMaxNodeElasticBytes, kNodeCount * MemoryAccount::kGuaranteedBytes);
  for (const std::uint16_t port : {FieldNetwork::kCommandPort, FieldNetwork::kVideoPort, FieldNetwork::kDefaultPort}) {
    network.send_stream(0, FieldNetwork::get_address(1), port, 20);
    network.expect_arrivals(1, 20, 80ms);
  }
}

TEST(NodeMemoryTest, AccountLimitsOnlyLowerClassesAndReturnsItsBytes) {
  std::size_t node_bytes = 0;
  {
    MemoryAccount account(node_bytes);
    account.add_bytes(MemoryAccount::kMaxNodeElasticBytes + 1);
    EXPECT_TRUE(account.is_full(TrafficClass::kDefault, SIZE_MAX));
    EXPECT_FALSE(account.is_full(TrafficClass::kVideo, SIZE_MAX));
    account.add_bytes(MemoryAccount::kMaxNodeVideoBytes);
    EXPECT_TRUE(account.is_full(TrafficClass::kVideo, SIZE_MAX));
    EXPECT_FALSE(account.is_full(TrafficClass::kCommand, SIZE_MAX));
    EXPECT_TRUE(account.is_full(TrafficClass::kCommand, MemoryAccount::kMaxNodeVideoBytes));
  }
  EXPECT_EQ(node_bytes, 0);
}

}  // namespace
}  // namespace kestrel
