#include "platform/lan_socket.hpp"

#include <net/if.h>

#include "../traffic/packet_builder.hpp"
#include "network_namespace.hpp"
#include "platform/socket_options.hpp"

namespace kestrel {
namespace {

// The LanSocket is on "lan0", and a program of the LAN is on the other end of the cable, in another namespace.
class LanSocketTest : public NetworkNamespaceTest {
 protected:
  void SetUp() override {
    NetworkNamespaceTest::SetUp();
    if (IsSkipped()) return;
    vehicle_namespace_ = open_current_namespace();
    ASSERT_EQ(unshare(CLONE_NEWNET), 0);
    run_command(fmt::format(
        "set -e; ip link add eth0 type veth peer name lan0 netns {0}; ip address add 192.168.7.2/24 dev eth0;"
        "ip address add fd07::2/64 dev eth0 nodad; ip link set eth0 up; nsenter --net={0} ip link set lan0 up;"
        "ip route add default dev eth0; ip -6 route replace table local ff00::/8 dev eth0",
        fmt::format("/proc/self/fd/{}", vehicle_namespace_.get_number())));
    ASSERT_TRUE(wait_for_local_route("fd07::2"));
    for (const bool is_ipv6 : {false, true}) {
      const FileDescriptor& program = programs_.emplace_back(is_ipv6 ? "[::]:6970" : "0.0.0.0:6969").get_descriptor();
      ASSERT_TRUE(join_multicast_group(program, if_nametoindex("eth0"), groups_[is_ipv6]));
      ASSERT_TRUE(
          program.set_socket_option(is_ipv6 ? SOL_IPV6 : SOL_IP, is_ipv6 ? IPV6_MULTICAST_LOOP : IP_MULTICAST_LOOP, 0));
    }
    ASSERT_EQ(setns(vehicle_namespace_.get_number(), CLONE_NEWNET), 0);
    lan_ = LanSocket::open_socket(static_cast<int>(if_nametoindex("lan0")), groups_).value();
  }

  const std::vector<IpAddress> groups_{*parse_address("239.130.3.1"), *parse_address("ff05::7")};
  const std::array<std::string_view, 2> destinations_{"239.130.3.1:6969", "[ff05::7]:6970"};
  FileDescriptor vehicle_namespace_;
  std::vector<TestSocket> programs_;
  std::unique_ptr<LanSocket> lan_;
};

TEST_F(LanSocketTest, ReceivesOnlyItsGroupsWithValidChecksums) {
  programs_[0].send_datagram("239.130.3.2:6969", {9});
  for (const bool is_ipv6 : {false, true}) {
    programs_[is_ipv6].send_datagram(destinations_[is_ipv6], {1, 2, 3});
    const TimePoint send_time = read_clock();
    std::vector<Bytes> packets;
    ASSERT_TRUE(wait_until([&] {
      lan_->receive_packets([&](ByteView packet, TimePoint ingress_time, TimePoint now) {
        packets.emplace_back(packet.begin(), packet.end());
        EXPECT_GT(ingress_time, send_time - kTestTimeout);
        EXPECT_LE(ingress_time, now);
      });
      return !packets.empty();
    }));
    ASSERT_EQ(packets.size(), 1);
    const PacketInfo info = parse_ip_packet(packets[0]).value();
    EXPECT_EQ(info.key.destination, groups_[is_ipv6]);
    EXPECT_EQ(info.hop_limit, 1);
    EXPECT_TRUE(extract_udp_template(packets[0], info)) << "the checksum is wrong";
  }
}

TEST_F(LanSocketTest, DeliversToAProgramUnlessThePacketHasExpired) {
  for (const bool is_ipv6 : {false, true}) {
    UdpTemplate flow = make_template(is_ipv6 ? "[fd99::1]:9" : "10.99.0.1:9", destinations_[is_ipv6]);
    flow.hop_limit = 1;
    lan_->send_packet(make_udp_packet(flow, Bytes{1}), read_clock() - 1ms);
    lan_->send_packet(make_udp_packet(flow, Bytes{2}), kNever);
    EXPECT_EQ(programs_[is_ipv6].receive_datagram().value().payload, Bytes{2});
  }
}

}  // namespace
}  // namespace kestrel
