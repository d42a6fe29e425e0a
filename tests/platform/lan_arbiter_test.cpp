#include "platform/lan_arbiter.hpp"

#include <gmock/gmock.h>
#include <linux/if_ether.h>
#include <net/if.h>

#include "../traffic/packet_builder.hpp"
#include "network_namespace.hpp"
#include "platform/lan_socket.hpp"

namespace kestrel {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

Bytes make_packet(std::uint8_t number) {
  return make_udp_packet(make_template("10.99.0.1:9", "239.2.3.1:9"), Bytes{number});
}

auto match_packet(std::uint8_t number) { return testing::Field(&LanArbiter::HeldPacket::bytes, make_packet(number)); }

TEST(LanArbiterTest, WritesOnlyWhatTheLanHasNotCarried) {
  const TimePoint start;
  LanArbiter arbiter;
  arbiter.set_own_address({2});
  EXPECT_TRUE(arbiter.add_node({3}, start));
  arbiter.observe_packet(*parse_ip_packet(make_packet(1)), start);
  EXPECT_FALSE(arbiter.admit_packet(make_packet(1), kNever, start));
  EXPECT_TRUE(arbiter.admit_packet(make_packet(1), kNever, start));

  EXPECT_TRUE(arbiter.add_node({1}, start));
  for (const std::uint8_t number : {2, 3}) EXPECT_FALSE(arbiter.admit_packet(make_packet(number), start + 80ms, start));
  arbiter.observe_packet(*parse_ip_packet(make_packet(2)), start + 30ms);
  EXPECT_THAT(arbiter.take_due_packets(start + 30ms), IsEmpty());
  EXPECT_LT(arbiter.get_next_timeout(), start + 80ms);
  EXPECT_THAT(arbiter.take_due_packets(arbiter.get_next_timeout()), ElementsAre(match_packet(3)));

  EXPECT_FALSE(arbiter.admit_packet(make_packet(4), start + 1s, start + 900ms));
  EXPECT_THAT(arbiter.take_due_packets(start + 2s), IsEmpty());
  arbiter.remove_old_entries(start + 4s);
  EXPECT_TRUE(arbiter.admit_packet(make_packet(5), kNever, start + 4s));
}

TEST(LanArbiterTest, KeepsEachFlowInOrder) {
  const TimePoint start;
  LanArbiter arbiter;
  arbiter.set_own_address({2});
  arbiter.add_node({1}, start);
  // The first node misses packets 1 and 4, and is once slower and once quicker than this one.
  for (const std::uint8_t number : {1, 2}) EXPECT_FALSE(arbiter.admit_packet(make_packet(number), kNever, start));
  for (const std::uint8_t number : {2, 5}) arbiter.observe_packet(*parse_ip_packet(make_packet(number)), start);
  for (const std::uint8_t number : {4, 5}) EXPECT_FALSE(arbiter.admit_packet(make_packet(number), kNever, start));
  EXPECT_THAT(arbiter.take_due_packets(start + 1s), IsEmpty());

  EXPECT_FALSE(arbiter.admit_packet(make_packet(6), kNever, start + 4s));
  arbiter.remove_old_entries(start + 4s);
  EXPECT_FALSE(arbiter.admit_packet(make_packet(7), kNever, start + 4020ms));
  EXPECT_THAT(arbiter.take_due_packets(start + 4100ms), ElementsAre(match_packet(6), match_packet(7)));
  EXPECT_TRUE(arbiter.admit_packet(make_packet(8), kNever, start + 4100ms));
}

using SharedLanTest = NetworkNamespaceTest;

TEST_F(SharedLanTest, NodesDoNotForwardEachOthersOutput) {
  run_command("set -e; ip link add lan0 type veth peer name lan1; ip link set lan0 up; ip link set lan1 up");
  ASSERT_TRUE(
      wait_until([] { return run_command("ip -brief link show type veth | grep -c ' UP ' || true") == "2\n"; }));
  const std::vector groups{*parse_address("239.2.3.1")};
  std::vector<std::unique_ptr<LanSocket>> nodes;
  for (const char* name : {"lan0", "lan1"}) {
    nodes.push_back(LanSocket::open_socket(static_cast<int>(if_nametoindex(name)), groups).value());
  }
  // The second node's announcement precedes its packet on the cable.
  std::size_t forwarded_count = 0;
  const auto run_nodes = [&] {
    for (const auto& node : nodes) node->receive_packets([&](ByteView, TimePoint, TimePoint) { ++forwarded_count; });
  };
  const FileDescriptor capture(socket(AF_PACKET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, htons(ETH_P_IP)));
  nodes[1]->send_packet(make_packet(1), kNever);
  ASSERT_TRUE(wait_until([&] {
    run_nodes();
    Bytes packet(100);
    packet.resize(std::max<ssize_t>(0, recv(capture.get_number(), packet.data(), packet.size(), 0)));
    return packet == make_packet(1);
  }));
  run_nodes();
  EXPECT_EQ(forwarded_count, 0);
}

}  // namespace
}  // namespace kestrel
