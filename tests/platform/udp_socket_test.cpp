#include "platform/udp_socket.hpp"

#include <net/if.h>

#include "network_namespace.hpp"
#include "platform/socket_options.hpp"

namespace kestrel {
namespace {

Result<std::unique_ptr<UdpSocket>> open_single_socket(const UdpSocketOptions& options) {
  return UdpSocket::open_sockets(options).map([](auto sockets) { return std::move(sockets.at(0)); });
}

class UdpSocketTest : public NetworkNamespaceTest {
 protected:
  struct Datagram {
    Bytes payload;
    TimePoint receive_time;
    TimePoint now;
  };

  std::vector<Datagram> receive_datagrams(UdpSocket& socket, std::size_t count) {
    std::vector<Datagram> datagrams;
    while (datagrams.size() < count && wait_until_readable(socket.get_descriptor())) {
      socket.receive_datagrams(buffers_, [&](const Endpoint&, ByteView payload, TimePoint receive_time, TimePoint now) {
        datagrams.push_back({Bytes(payload.begin(), payload.end()), receive_time, now});
      });
    }
    return datagrams;
  }

  ReceiveBuffers buffers_;
};

TEST_F(UdpSocketTest, CarriesBatchesInBothAddressFamilies) {
  for (const char* text : {"127.0.0.1:2", "[::1]:2"}) {
    const Endpoint destination = *parse_endpoint(text);
    const auto sender = open_single_socket({.is_ipv6 = destination.address.is_ipv6, .port = 1}).value();
    const auto receiver = open_single_socket({.is_ipv6 = destination.address.is_ipv6, .port = 2}).value();
    std::vector<Bytes> expected;
    for (int index = 0; index < 150; ++index) {
      sender->get_sender().send_datagram(destination, expected.emplace_back(index % 70 == 69 ? 33 : 1200, index),
                                         TrafficClass::kDefault);
    }
    sender->get_sender().flush_datagrams(read_clock());
    std::vector<Bytes> received;
    for (const Datagram& datagram : receive_datagrams(*receiver, expected.size())) received.push_back(datagram.payload);
    EXPECT_EQ(received, expected);
  }
}

TEST_F(UdpSocketTest, SteersADatagramToTheShardOfItsSessionIndex) {
  for (const auto& [client_text, destination] : {std::pair{"127.0.0.1:9", "127.0.0.1:2"}, {"[::1]:9", "[::1]:2"}}) {
    const auto sockets = UdpSocket::open_sockets({.is_ipv6 = client_text[0] == '[', .port = 2}, 3).value();
    for (const std::uint32_t index : {0, 1, 2, 0x123457, 0xffffff}) {
      Bytes frame(20, 0xc1);
      ByteWriter(MutableByteView(frame).subspan(1)).write_integer(index, 3);
      TestSocket(client_text).send_datagram(destination, frame);
      EXPECT_EQ(receive_datagrams(*sockets[index % 3], 1).at(0).payload, frame);
    }
  }
}

TEST_F(UdpSocketTest, DropsOldDatagramsOnlyOnceABacklogHasLasted) {
  const auto socket = open_single_socket({.port = 2}).value();
  const TestSocket client("127.0.0.1:9");
  std::this_thread::sleep_for(100ms);  // The kernel enables timestamps asynchronously.
  for (int index = 0; index < 150; ++index) client.send_datagram("127.0.0.1:2", Bytes{1});
  std::this_thread::sleep_for(2 * UdpSocket::kMaxBacklogDuration);
  std::size_t count = 0;
  const auto count_datagram = [&](const Endpoint&, ByteView, TimePoint, TimePoint) {
    ++count;
    std::this_thread::sleep_for(100us);
  };
  ASSERT_GT(socket->receive_datagrams(buffers_, count_datagram), 0us);
  EXPECT_GT(std::exchange(count, 0), 0U);

  std::this_thread::sleep_for(2 * UdpSocket::kMaxBacklogDuration);
  EXPECT_TRUE(wait_until([&] { return socket->receive_datagrams(buffers_, count_datagram) == 0us; }));
  EXPECT_EQ(count, 0U);

  client.send_datagram("127.0.0.1:2", Bytes{2});
  std::this_thread::sleep_for(2 * UdpSocket::kMaxWaitingTime);
  EXPECT_EQ(receive_datagrams(*socket, 1).size(), 1U);
}

TEST_F(UdpSocketTest, EndsABatchOfExpensiveDatagramsEarly) {
  const auto socket = open_single_socket({.port = 2}).value();
  const TestSocket client("127.0.0.1:9");
  for (int index = 0; index < 100; ++index) client.send_datagram("127.0.0.1:2", Bytes{1});
  std::this_thread::sleep_for(1ms);
  std::size_t count = 0;
  socket->receive_datagrams(buffers_, [&](const Endpoint&, ByteView, TimePoint, TimePoint) {
    ++count;
    std::this_thread::sleep_for(200us);
  });
  EXPECT_EQ(count, 16U);
}

TEST_F(UdpSocketTest, RepliesFromTheAddressThatAnotherShardSaw) {
  const auto sockets = UdpSocket::open_sockets({.port = 2}, 2).value();
  const TestSocket client("127.0.0.1:9");
  client.send_datagram("127.0.0.7:2", Bytes(20, 0));
  ASSERT_EQ(receive_datagrams(*sockets[0], 1).size(), 1U);
  sockets[1]->get_sender().send_datagram(*parse_endpoint("127.0.0.1:9"), Bytes{2}, TrafficClass::kDefault);
  sockets[1]->get_sender().flush_datagrams(read_clock());
  EXPECT_EQ(client.receive_datagram().value().source, parse_endpoint("127.0.0.7:2"));
}

TEST_F(UdpSocketTest, ReportsAReceiveTimeBetweenTheSendCallAndTheRead) {
  const auto socket = open_single_socket({.port = 2}).value();
  // The kernel enables timestamps asynchronously, and until then stamps a datagram when it is read.
  EXPECT_TRUE(wait_until([&] {
    const TimePoint send_time = read_clock();
    TestSocket("127.0.0.1:8").send_datagram("127.0.0.1:2", {1});
    std::this_thread::sleep_for(10ms);
    const TimePoint read_time = read_clock();
    const Datagram datagram = receive_datagrams(*socket, 1).at(0);
    EXPECT_GE(datagram.receive_time, send_time);
    EXPECT_LE(datagram.receive_time, datagram.now);
    return datagram.receive_time < read_time;
  }));
}

TEST_F(UdpSocketTest, RepliesFromTheAddressThatWasReachedWhileItExists) {
  for (const auto& [client_text, address, reached] :
       {std::tuple{"127.0.0.1:9", "10.1.1.1/32", "10.1.1.1:2"}, {"[::1]:9", "fd00::1/128 nodad", "[fd00::1]:2"}}) {
    run_command(fmt::format("ip address add {} dev lo", address));
    const Endpoint client_endpoint = *parse_endpoint(client_text);
    const auto socket = open_single_socket({.is_ipv6 = client_endpoint.address.is_ipv6, .port = 2}).value();
    const TestSocket client(client_text);
    const auto get_reply_source = [&] {
      socket->get_sender().send_datagram(client_endpoint, Bytes{2}, TrafficClass::kDefault);
      socket->get_sender().flush_datagrams(read_clock());
      return client.receive_datagram().value().source;
    };
    ASSERT_TRUE(wait_for_local_route(format_address(parse_endpoint(reached)->address)));
    client.send_datagram(reached, {1});
    ASSERT_EQ(receive_datagrams(*socket, 1).size(), 1U);
    EXPECT_EQ(get_reply_source(), parse_endpoint(reached));
    run_command("ip address flush dev lo scope global");
    EXPECT_EQ(get_reply_source().address, client_endpoint.address);
  }
}

TEST_F(UdpSocketTest, DropsOversizeDatagramsButSendsTheRestOfTheirBatch) {
  run_command("ip link set lo mtu 1300");
  const auto socket = open_single_socket({.port = 1}).value();
  DropCounter drops;
  socket->set_drop_counter(drops);
  const TestSocket receiver("127.0.0.1:2");
  for (const int size : {1400, 1400, 50}) {
    socket->get_sender().send_datagram(*parse_endpoint("127.0.0.1:2"), Bytes(size), TrafficClass::kDefault);
  }
  EXPECT_EQ(receiver.receive_datagram().value().payload.size(), 50U);
  EXPECT_EQ(drops.get_count(HostDrop::kSendError), 2U);
  EXPECT_EQ(socket->get_sender().take_error_number(), EMSGSIZE);
}

TEST_F(UdpSocketTest, SharesAPortAmongInterfacesAndIgnoresItsOwnBroadcast) {
  run_command(
      "ip link add left type veth peer name right; ip address add 10.1.0.1/24 dev left; ip link set left up; ip link "
      "set right up");
  const auto open_socket = [](const char* name) {
    return open_single_socket({.interface_index = static_cast<int>(if_nametoindex(name)), .port = 7470});
  };
  const auto socket = open_socket("left").value();
  EXPECT_TRUE(open_socket("right"));
  EXPECT_FALSE(open_socket("left"));

  socket->get_sender().send_datagram(*parse_endpoint("10.1.0.255:7470"), Bytes{1}, TrafficClass::kDefault);
  socket->get_sender().flush_datagrams(read_clock());
  ASSERT_TRUE(wait_until_readable(socket->get_descriptor()));
  socket->receive_datagrams(buffers_, [](const Endpoint&, ByteView, TimePoint, TimePoint) { ADD_FAILURE(); });
}

TEST_F(UdpSocketTest, PassesABroadcastToTheHandlerOnce) {
  const auto socket = open_single_socket({.port = 2}).value();
  const TestSocket sender("127.0.0.1:9");
  ASSERT_TRUE(sender.get_descriptor().set_socket_option(SOL_SOCKET, SO_BROADCAST, 1));
  sender.send_datagram("127.255.255.255:2", {1});
  int count = 0;
  for (const UdpSocket::Queue queue : UdpSocket::kQueues) {
    ASSERT_TRUE(wait_until_readable(socket->get_descriptor(queue)));
    socket->receive_datagrams(buffers_, [&](const Endpoint&, ByteView, TimePoint, TimePoint) { ++count; }, queue);
  }
  EXPECT_EQ(count, 1);
}

TEST_F(UdpSocketTest, MarksEachClassUnlessDisabled) {
  for (const auto& [text, marks_dscp] : {std::pair{"127.0.0.1:2", true}, {"[::1]:2", true}, {"127.0.0.1:2", false}}) {
    const Endpoint destination = *parse_endpoint(text);
    const bool is_ipv6 = destination.address.is_ipv6;
    const auto socket = open_single_socket({.is_ipv6 = is_ipv6, .port = 1, .marks_dscp = marks_dscp}).value();
    const TestSocket receiver(text);
    const FileDescriptor& descriptor = receiver.get_descriptor();
    ASSERT_TRUE(descriptor.set_socket_option(is_ipv6 ? SOL_IPV6 : SOL_IP, is_ipv6 ? IPV6_RECVTCLASS : IP_RECVTOS, 1));
    for (const std::size_t size : {50, 1200}) {
      for (std::size_t index = 0; index < kClassCount; ++index) {
        socket->get_sender().send_datagram(destination, Bytes(size), static_cast<TrafficClass>(index));
        socket->get_sender().flush_datagrams(read_clock());
        ASSERT_TRUE(wait_until_readable(descriptor.get_number()));
        alignas(cmsghdr) std::array<std::uint8_t, 64> control{};
        msghdr message{.msg_control = control.data(), .msg_controllen = control.size()};
        ASSERT_EQ(recvmsg(descriptor.get_number(), &message, 0), 0);
        const auto* header = reinterpret_cast<const cmsghdr*>(control.data());
        const int value = is_ipv6 ? read_control_value<int>(header) : read_control_value<std::uint8_t>(header);
        EXPECT_EQ(value >> 2, marks_dscp ? (std::array{48, 51, 32, 32, 0, 0})[index] : 0) << text;
      }
    }
  }
}

// The priority 6 selects the first band of pfifo_fast, 0 and 4 the second, and 2 the last.
TEST_F(UdpSocketTest, SendsCommandsInTheFirstBandAndNoClassInTheLast) {
  constexpr std::array<int, kClassCount> kExpectedPriorities = {6, 4, 0, 0, 0, 0};
  // The table drops each datagram whose first byte is not its priority.
  run_command(
      "nft 'add table inet test; add chain inet test output { type filter hook postrouting priority 0; policy drop; };"
      "add rule inet test output @th,64,8 0 meta priority 0:0 accept;"
      "add rule inet test output @th,64,8 4 meta priority 0:4 accept;"
      "add rule inet test output @th,64,8 6 meta priority 0:6 accept'");
  for (const char* text : {"127.0.0.1:2", "[::1]:2"}) {
    const Endpoint destination = *parse_endpoint(text);
    const TestSocket receiver(text);
    for (const bool marks_dscp : {true, false}) {
      const auto socket =
          open_single_socket({.is_ipv6 = destination.address.is_ipv6, .port = 1, .marks_dscp = marks_dscp}).value();
      for (const std::size_t size : {50, 1200}) {
        for (const int index : {1, 0, 1, 3, 1, 5, 0, 2, 4}) {
          SCOPED_TRACE(fmt::format("{} marks_dscp={} size={} class={}", text, marks_dscp, size, index));
          socket->get_sender().send_datagram(destination, Bytes(size, kExpectedPriorities[index]),
                                             static_cast<TrafficClass>(index));
          socket->get_sender().flush_datagrams(read_clock());
          ASSERT_EQ(socket->get_sender().take_error_number(), 0);
          ASSERT_TRUE(receiver.receive_datagram());
        }
      }
    }
  }
}

TEST_F(UdpSocketTest, ReceivesACommandWhileAFloodOverflowsTheMainQueue) {
  for (const char* text : {"127.0.0.1:2", "[::1]:2"}) {
    const Endpoint destination = *parse_endpoint(text);
    const auto sender = open_single_socket({.is_ipv6 = destination.address.is_ipv6, .port = 1}).value();
    const auto receiver = open_single_socket({.is_ipv6 = destination.address.is_ipv6, .port = 2}).value();
    DropCounter drops;
    receiver->set_drop_counter(drops);
    const auto send_datagrams = [&](int count, TrafficClass traffic_class) {
      for (; count > 0; --count) {
        sender->get_sender().send_datagram(destination, Bytes(1400), traffic_class);
        sender->get_sender().flush_datagrams(read_clock());
      }
    };
    int received_count = 0;
    const auto count_datagram = [&](const Endpoint&, ByteView, TimePoint, TimePoint) { ++received_count; };
    int sent_count = 0;
    // The kernel enables timestamps asynchronously.
    ASSERT_TRUE(wait_until([&] {
      send_datagrams(6000, TrafficClass::kVoice);
      sent_count += 6000;
      std::this_thread::sleep_for(2 * UdpSocket::kBacklogThreshold);
      return receiver->receive_datagrams(buffers_, count_datagram) > UdpSocket::kBacklogThreshold;
    }));
    send_datagrams(1000, TrafficClass::kVoice);
    send_datagrams(1, TrafficClass::kCommand);
    ASSERT_TRUE(wait_until_readable(receiver->get_descriptor(UdpSocket::Queue::kCommand)));

    // The next datagram that arrives reports the drops.
    while (wait_until_readable(receiver->get_descriptor(), 0s)) receiver->receive_datagrams(buffers_, count_datagram);
    send_datagrams(1, TrafficClass::kVoice);
    received_count += std::ssize(receive_datagrams(*receiver, 1));
    EXPECT_GT(drops.get_count(HostDrop::kReceiveQueue), 0U);
    EXPECT_EQ(drops.get_count(HostDrop::kReceiveQueue), sent_count + 1001U - received_count);
  }
}

TEST_F(UdpSocketTest, KeepsLowerClassesOutOfAFullQueueingDiscipline) {
  run_command("tc qdisc add dev lo root tbf rate 100kbit burst 2k limit 100k");
  const auto socket = open_single_socket({.port = 1}).value();
  const TestSocket receiver("127.0.0.1:2");
  for (int index = 0; index <= 200; ++index) {
    socket->get_sender().send_datagram(*parse_endpoint("127.0.0.1:2"), Bytes(1000, index),
                                       index < 200 ? TrafficClass::kVideo : TrafficClass::kCommand);
    socket->get_sender().flush_datagrams(TimePoint{});
  }
  int earlier_count = 0;
  while (receiver.receive_datagram().value().payload[0] != 200) ++earlier_count;
  EXPECT_LT(earlier_count, 50);
}

TEST(ReplyAddressTable, KeepsActiveEndpointsAndForgetsSilentOnes) {
  ReplyAddressTable table;
  const IpAddress local = *parse_address("10.0.0.1");
  for (std::uint16_t port = 1; port < 3 * ReplyAddressTable::kGenerationSize; ++port) {
    table.set_address({.port = port}, local);
    if (port % 1000 == 1) table.set_address({.port = 0}, local);
  }
  EXPECT_EQ(table.find_address({.port = 0}), local);
  EXPECT_EQ(table.find_address({.port = 1}), std::nullopt);
}

}  // namespace
}  // namespace kestrel
