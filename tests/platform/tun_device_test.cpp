#include "platform/tun_device.hpp"

#include <linux/if_tun.h>
#include <net/if.h>
#include <netinet/udp.h>
#include <sys/ioctl.h>

#include <numeric>

#include "network_namespace.hpp"
#include "platform/tun_writer.hpp"
#include "traffic/checksum.hpp"
#include "traffic/ip_packet.hpp"

namespace kestrel {
namespace {

class TunDeviceTest : public NetworkNamespaceTest {
 protected:
  struct Packet {
    Bytes bytes;
    TimePoint ingress_time;
  };

  void SetUp() override {
    NetworkNamespaceTest::SetUp();
    if (IsSkipped()) return;
    open_device();
    run_command("ip address add 10.9.0.1/24 dev tun0; ip address add fd09::1/64 dev tun0 nodad");
    ASSERT_TRUE(wait_for_local_route("fd09::1"));
  }

  void open_device() {
    tun_ = TunDevice::open_device("tun0", 1400).value();
    writer_.emplace(*tun_);
  }

  // Returns the unicast packets that are queued.
  std::vector<Packet> read_packets() {
    std::vector<Packet> packets;
    while (wait_until_readable(tun_->get_descriptor(), 0s)) {
      EXPECT_TRUE(tun_->read_packets(true, [&](ByteView packet, TimePoint ingress_time, TimePoint) {
        if (parse_ip_packet(packet).value().key.destination.is_multicast()) return;
        packets.push_back({Bytes(packet.begin(), packet.end()), ingress_time});
      }));
    }
    return packets;
  }

  // Exchanges the source and destination addresses, which changes no checksum.
  static Bytes reflect_packet(Bytes packet) {
    const auto [offset, size] = packet[0] >> 4 == 6 ? std::pair(8, 16) : std::pair(12, 4);
    std::swap_ranges(packet.begin() + offset, packet.begin() + offset + size, packet.begin() + offset + size);
    return packet;
  }

  std::unique_ptr<TunDevice> tun_;
  std::optional<TunWriter> writer_;
};

TEST_F(TunDeviceTest, DatesPacketsThatWaitedInTheQueue) {
  const TestSocket socket("10.9.0.1:8");
  std::vector<std::pair<TimePoint, TimePoint>> send_calls;
  for (int index = 0; index < 5; ++index) {
    std::this_thread::sleep_for(20ms);
    const TimePoint start_time = read_clock();
    socket.send_datagram("10.9.0.2:9", {1});
    send_calls.emplace_back(start_time, read_clock());
  }
  std::this_thread::sleep_for(20ms);
  const std::vector<Packet> packets = read_packets();
  ASSERT_EQ(packets.size(), send_calls.size());
  for (std::size_t index = 0; index < packets.size(); ++index) {
    EXPECT_LE(packets[index].ingress_time, send_calls[index].second - IngressClock::kSendCallAllowance);
    EXPECT_GE(packets[index].ingress_time, send_calls[index].first - 1ms);
  }
}

TEST_F(TunDeviceTest, NeverPostdatesAPacketWhileTheQueueOverflows) {
  const TestSocket socket("10.9.0.1:8");
  std::vector<TimePoint> send_times;
  std::size_t read_count = 0;
  for (int round = 0; round < 25; ++round) {
    for (std::size_t count = 0; count < 2 * TunDevice::kBatchPacketCount; ++count) {
      Bytes payload(4);
      ByteWriter(payload).write_integer(send_times.size(), 4);
      socket.send_datagram("10.9.0.2:9", payload);
      send_times.push_back(read_clock());
    }
    ASSERT_TRUE(tun_->read_packets(true, [&](ByteView packet, TimePoint ingress_time, TimePoint) {
      if (packet[0] >> 4 != 4) return;
      ++read_count;
      EXPECT_LE(ingress_time + IngressClock::kSendCallAllowance,
                send_times.at(ByteReader(packet.last(4)).read_integer(4)));
    }));
  }
  EXPECT_GT(read_count, TunDevice::kQueueLength);
  EXPECT_LT(read_count + read_packets().size(), send_times.size());
}

TEST_F(TunDeviceTest, ReadsEachCommandOnceAndFirstWhileAFloodOverflowsTheQueue) {
  ASSERT_TRUE(tun_->set_command_filter(
      CommandFilter(std::array{Rule{.traffic_class = TrafficClass::kCommand, .destination_ports = {{7, 7}}}})));
  // Commands keep their order in the device's queue until a read has completed the change of the filter.
  std::this_thread::sleep_for(2 * IngressClock::kMaxEnqueueDelay);
  ASSERT_TRUE(tun_->read_packets(true, [](ByteView, TimePoint, TimePoint) {}));
  const TestSocket socket("10.9.0.1:9");
  std::vector<Bytes> expected;
  for (const std::size_t size : {23, 138, 139, 1300}) {
    for (int count = 0; count < 1500; ++count) socket.send_datagram("10.9.0.2:9", {1});
    socket.send_datagram("10.9.0.2:7", expected.emplace_back(size, size));
  }
  const TimePoint end_time = read_clock();
  const std::vector<Packet> packets = read_packets();
  const TestSocket receiver("10.9.0.1:7");
  for (std::size_t index = 0; index < packets.size(); ++index) {
    ASSERT_EQ(parse_ip_packet(packets[index].bytes).value().key.destination_port == 7, index < expected.size());
    if (index >= expected.size()) continue;
    EXPECT_LT(packets[index].ingress_time, end_time);
    writer_->write_packet(reflect_packet(packets[index].bytes), kNever);
    writer_->flush_packets();
    EXPECT_EQ(receiver.receive_datagram().value().payload, expected[index]);
  }
  // IPv6 may add a few reports of its own.
  const DropCounter& drops = tun_->get_drop_counter();
  ASSERT_TRUE(wait_until([&] {
    return tun_->read_packets(false, [](ByteView, TimePoint, TimePoint) {}) &&
           drops.get_count(HostDrop::kTunQueue) >= 6004 - packets.size();
  }));
  EXPECT_LE(drops.get_count(HostDrop::kTunQueue), 6004 - packets.size() + 8);
  EXPECT_EQ(drops.get_count(HostDrop::kCommandQueue), 0U);
}

TEST_F(TunDeviceTest, CountsCommandsThatOverflowTheirOwnQueue) {
  ASSERT_TRUE(tun_->set_command_filter(
      CommandFilter(std::array{Rule{.traffic_class = TrafficClass::kCommand, .protocol = kProtocolUdp}})));
  const TestSocket socket("10.9.0.1:9");
  for (int count = 0; count < 3000; ++count) socket.send_datagram("10.9.0.2:9", {1});
  const std::size_t read_count = read_packets().size();
  EXPECT_LT(read_count, 3000U);
  EXPECT_EQ(tun_->get_drop_counter().get_count(HostDrop::kCommandQueue), 3000 - read_count);
}

TEST_F(TunDeviceTest, ReadsEachPacketOnceWhenTheFilterChanges) {
  const TestSocket socket("10.9.0.1:9");
  for (std::uint16_t port = 1; port <= 3; ++port) {
    socket.send_datagram(fmt::format("10.9.0.2:{}", port), {0});
    ASSERT_TRUE(tun_->set_command_filter(
        CommandFilter(std::array{Rule{.traffic_class = TrafficClass::kCommand, .destination_ports = {{port, port}}}})));
    socket.send_datagram(fmt::format("10.9.0.2:{}", port), {1});
  }
  EXPECT_EQ(read_packets().size(), 6U);
  std::this_thread::sleep_for(2ms);
  socket.send_datagram("10.9.0.2:1", {1});
  EXPECT_EQ(read_packets().size(), 1U);
}

TEST_F(TunDeviceTest, FilterSelectsThePacketsOfItsRulesInBothFamilies) {
  const std::vector<Rule> rules = {
      {.traffic_class = TrafficClass::kVideo, .destination_ports = {{15, 15}}},
      {.traffic_class = TrafficClass::kCommand, .protocol = kProtocolUdp, .destination_ports = {{2, 2}, {10, 19}}},
      {.traffic_class = TrafficClass::kCommand, .protocol = kProtocolTcp},
      {.traffic_class = TrafficClass::kCommand, .source_ports = {{8, 8}}, .dscp = 5},
      {.traffic_class = TrafficClass::kCommand,
       .sources = {*parse_prefix("10.0.0.0/8"), *parse_prefix("fd09::/64")},
       .destinations = {*parse_prefix("10.9.0.4/31"), *parse_prefix("fd09::4/127")}}};
  const CommandFilter filter(rules);
  ASSERT_TRUE(tun_->set_command_filter(filter));
  std::this_thread::sleep_for(2ms);
  for (const bool is_ipv6 : {false, true}) {
    const auto format_host = [&](int host, int port) {
      return is_ipv6 ? fmt::format("[fd09::{}]:{}", host, port) : fmt::format("10.9.0.{}:{}", host, port);
    };
    for (const auto& [source_port, dscp, host, port, is_expected] : {std::tuple{9, 0, 2, 2, true},
                                                                     {9, 0, 2, 9, false},
                                                                     {9, 0, 2, 10, true},
                                                                     {9, 0, 2, 19, true},
                                                                     {9, 0, 2, 20, false},
                                                                     {9, 0, 2, 15, false},
                                                                     {8, 5, 2, 9, true},
                                                                     {8, 6, 2, 9, false},
                                                                     {9, 5, 2, 9, false},
                                                                     {9, 0, 3, 9, false},
                                                                     {9, 0, 5, 9, true},
                                                                     {9, 0, 6, 9, false}}) {
      const TestSocket socket(format_host(1, source_port));
      socket.get_descriptor().set_socket_option(is_ipv6 ? SOL_IPV6 : SOL_IP, is_ipv6 ? IPV6_TCLASS : IP_TOS, dscp << 2);
      socket.send_datagram(format_host(host, port), {1});
      // If the kernel and the daemon disagreed, the packet would be lost or repeated.
      const std::vector<Packet> packets = read_packets();
      ASSERT_EQ(packets.size(), 1U);
      EXPECT_EQ(filter.accepts_packet(packets[0].bytes), is_expected) << format_host(host, port);
    }
  }
  std::vector<Rule> many_rules(1000, rules[0]);
  many_rules.insert(many_rules.end(), 1000, rules[1]);
  EXPECT_TRUE(tun_->set_command_filter(CommandFilter(many_rules)));
}

TEST_F(TunDeviceTest, KeepsTheOrderOfCommandFragmentsAndSplitsCommandBatches) {
  ASSERT_TRUE(tun_->set_command_filter(
      CommandFilter(std::array{Rule{.traffic_class = TrafficClass::kCommand, .destination_ports = {{9, 9}}}})));
  const TestSocket socket("10.9.0.1:9");
  socket.send_datagram("10.9.0.2:9", Bytes(2000));
  const std::vector<Packet> fragments = read_packets();
  ASSERT_EQ(fragments.size(), 2U);
  EXPECT_TRUE(parse_ip_packet(fragments[0].bytes).value().is_first_fragment);
  ASSERT_TRUE(socket.get_descriptor().set_socket_option(SOL_UDP, UDP_SEGMENT, 30));
  socket.send_datagram("10.9.0.2:9", Bytes(3 * 30));
  EXPECT_EQ(read_packets().size(), 3U);
}

TEST_F(TunDeviceTest, SplitsAUdpBatchIntoDatagramsThatTheKernelAccepts) {
  for (const auto& [local, remote] : {std::pair{"10.9.0.1:9", "10.9.0.2:9"}, {"[fd09::1]:9", "[fd09::2]:9"}}) {
    const TestSocket socket(local);
    ASSERT_TRUE(socket.get_descriptor().set_socket_option(SOL_UDP, UDP_SEGMENT, 1001));
    Bytes expected(10'500);
    std::iota(expected.begin(), expected.end(), 0);
    socket.send_datagram(remote, expected);
    const std::vector<Packet> packets = read_packets();
    ASSERT_EQ(packets.size(), 11U);
    Bytes received;
    for (const Packet& packet : packets) writer_->write_packet(reflect_packet(packet.bytes), kNever);
    writer_->flush_packets();
    for (std::size_t count = 0; count < packets.size(); ++count) {
      std::ranges::copy(socket.receive_datagram().value().payload, std::back_inserter(received));
    }
    EXPECT_EQ(received, expected);
  }
}

TEST_F(TunDeviceTest, CarriesATcpStreamThroughSegmentationAndCoalescing) {
  for (const auto& [local, remote] : {std::pair{"10.9.0.1:9", "10.9.0.2:9"}, {"[fd09::1]:9", "[fd09::2]:9"}}) {
    // Reflection makes the socket connect to itself.
    const TestSocket socket(local, SOCK_STREAM | SOCK_NONBLOCK);
    const int descriptor = socket.get_descriptor().get_number();
    const SocketAddress address = to_socket_address(*parse_endpoint(remote));
    ASSERT_EQ(connect(descriptor, &address.generic, sizeof address), -1);
    Bytes expected(2'000'000);
    for (std::size_t index = 0; index < expected.size(); ++index) expected[index] = index % 251;
    Bytes received(expected.size());
    std::size_t sent_size = 0;
    std::size_t received_size = 0;
    ASSERT_TRUE(wait_until([&] {
      sent_size += std::max<ssize_t>(0, write(descriptor, expected.data() + sent_size, expected.size() - sent_size));
      for (const Packet& packet : read_packets()) {
        EXPECT_LE(packet.bytes.size(), 1400U);
        writer_->write_packet(reflect_packet(packet.bytes), kNever);
      }
      writer_->flush_packets();
      received_size +=
          std::max<ssize_t>(0, read(descriptor, &received[received_size], received.size() - received_size));
      return received_size == expected.size();
    }));
    EXPECT_EQ(received, expected);
  }
  // The two streams have at least 2,900 segments.
  EXPECT_LT(std::stoi(run_command("awk '/tun0/ { print $3 }' /proc/net/dev")), 1500);
}

TEST_F(TunDeviceTest, DropsAndCountsAnExpiredPacket) {
  const TestSocket socket("10.9.0.1:9");
  socket.send_datagram("10.9.0.2:9", {1});
  socket.send_datagram("10.9.0.2:9", {2});
  const std::vector<Packet> packets = read_packets();
  writer_->write_packet(reflect_packet(packets.at(0).bytes), read_clock() - 1us);
  writer_->write_packet(reflect_packet(packets.at(1).bytes), read_clock() + 1h);
  EXPECT_EQ(socket.receive_datagram().value().payload, Bytes{2});
  EXPECT_EQ(tun_->get_drop_counter().get_count(HostDrop::kExpiredBeforeWrite), 1U);
}

TEST_F(TunDeviceTest, ResetsTheOffloadHeaderSizeOfAPersistentDevice) {
  tun_.reset();
  {
    const FileDescriptor previous_user(open("/dev/net/tun", O_RDWR | O_CLOEXEC));
    ifreq request{};
    std::string_view("tun0").copy(request.ifr_name, IFNAMSIZ - 1);
    request.ifr_flags = IFF_TUN | IFF_NO_PI | IFF_VNET_HDR;
    const int header_size = 12;  // struct virtio_net_hdr_v1.
    ASSERT_EQ(ioctl(previous_user.get_number(), TUNSETIFF, &request), 0);
    ASSERT_EQ(ioctl(previous_user.get_number(), TUNSETVNETHDRSZ, &header_size), 0);
    ASSERT_EQ(ioctl(previous_user.get_number(), TUNSETPERSIST, 1), 0);
  }
  open_device();
  const TestSocket socket("10.9.0.1:9");
  socket.send_datagram("10.9.0.2:9", {1});
  writer_->write_packet(reflect_packet(read_packets().at(0).bytes), kNever);
  writer_->flush_packets();
  EXPECT_EQ(socket.receive_datagram().value().payload, Bytes{1});
}

TEST_F(TunDeviceTest, RefusesASecondOwnerAndReportsDeletion) {
  EXPECT_FALSE(TunDevice::open_device("tun0", 1400));
  run_command("ip link delete tun0");
  EXPECT_FALSE(tun_->read_packets(true, [](ByteView, TimePoint, TimePoint) {}));
}

}  // namespace
}  // namespace kestrel
