#include "platform/lan_socket.hpp"

#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <net/if.h>

#include <set>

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
    frame_socket_ = FileDescriptor(socket(AF_PACKET, SOCK_RAW | SOCK_CLOEXEC, 0));
    if (!frame_socket_.is_open()) FAIL() << "cannot open a packet socket";
    const sockaddr_ll address{.sll_family = AF_PACKET, .sll_ifindex = static_cast<int>(if_nametoindex("eth0"))};
    ASSERT_EQ(bind(frame_socket_.get_number(), reinterpret_cast<const sockaddr*>(&address), sizeof address), 0);
    ASSERT_EQ(setns(vehicle_namespace_.get_number(), CLONE_NEWNET), 0);
    lan_ = LanSocket::open_socket(static_cast<int>(if_nametoindex("lan0")), groups_).value();
  }

  const std::vector<IpAddress> groups_{*parse_address("239.130.3.1"), *parse_address("ff05::7")};
  const std::array<std::string_view, 2> destinations_{"239.130.3.1:6969", "[ff05::7]:6970"};
  FileDescriptor vehicle_namespace_;
  FileDescriptor frame_socket_;  // Beside the programs.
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

TEST_F(LanSocketTest, ReceivesOnlyTheIpFramesOfItsOwnVlan) {
  struct Frame {
    std::vector<std::uint16_t> header_words;  // Between the MAC addresses and the packet.
    bool is_expected = false;
  };
  const std::vector<Frame> frames = {{{ETH_P_IP}, true},
                                     {{ETH_P_8021Q, 20, ETH_P_IP}},
                                     {{ETH_P_8021Q, 0xa800, ETH_P_IP}},
                                     {{ETH_P_8021AD, 20, ETH_P_IP}},
                                     {{ETH_P_8021AD, 0, ETH_P_8021Q, 20, ETH_P_IP}},
                                     {{ETH_P_8021Q, 0, ETH_P_8021Q}},
                                     {{ETH_P_LLDP}},
                                     {{ETH_P_8021Q, 0xa000, ETH_P_IP}, true}};
  std::set<std::size_t> expected_indexes;
  for (std::size_t index = 0; index < frames.size(); ++index) {
    Bytes frame = {0x01, 0x00, 0x5e, 0x02, 0x03, 0x01, 0x02, 0, 0, 0, 0, 0x50};
    for (const std::uint16_t word : frames[index].header_words) {
      frame.insert(frame.end(), {static_cast<std::uint8_t>(word >> 8), static_cast<std::uint8_t>(word)});
    }
    const Bytes packet = make_udp_packet(make_template("192.168.7.50:9", destinations_[0]), Bytes(40, index));
    frame.insert(frame.end(), packet.begin(), packet.end());
    ASSERT_EQ(send(frame_socket_.get_number(), frame.data(), frame.size(), 0), std::ssize(frame));
    if (frames[index].is_expected) expected_indexes.insert(index);
  }
  std::set<std::size_t> indexes;
  ASSERT_TRUE(wait_until([&] {
    lan_->receive_packets([&](ByteView packet, TimePoint, TimePoint) { indexes.insert(packet.back()); });
    return std::ranges::includes(indexes, expected_indexes);
  }));
  EXPECT_EQ(indexes, expected_indexes);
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
