// The order and the ingress times of packets while the TUN device's settings change.
#include <gmock/gmock.h>

#include <numeric>

#include "network_namespace.hpp"
#include "platform/tun_device.hpp"
#include "traffic/ip_packet.hpp"

namespace kestrel {
namespace {

constexpr std::uint16_t kFlowPort = 7;

class TunQueueTest : public NetworkNamespaceTest {
 protected:
  void SetUp() override {
    NetworkNamespaceTest::SetUp();
    if (IsSkipped()) return;
    tun_ = TunDevice::open_device("tun0", 1400).value();
    run_command("ip address add 10.9.0.1/24 dev tun0");
    socket_.emplace("10.9.0.1:9");
  }

  void select_flow(bool is_selected) {
    const std::uint16_t port = is_selected ? kFlowPort : 1;
    ASSERT_TRUE(tun_->set_command_filter(
        CommandFilter(std::array{Rule{.traffic_class = TrafficClass::kCommand, .destination_ports = {{port, port}}}})));
  }

  // Each packet carries its index in send_times_.
  void send_flow_packets(std::size_t count) {
    for (; count > 0; --count) {
      Bytes payload(4);
      ByteWriter(payload).write_integer(send_times_.size(), payload.size());
      socket_->send_datagram(fmt::format("10.9.0.2:{}", kFlowPort), payload);
      send_times_.push_back(read_clock());
    }
  }

  void send_other_packets(std::size_t count) {
    for (; count > 0; --count) socket_->send_datagram("10.9.0.2:9", {1});
  }

  void read_batch() {
    ASSERT_TRUE(tun_->read_packets(true, [&](ByteView packet, TimePoint ingress_time, TimePoint) {
      if (parse_ip_packet(packet).value().key.destination_port != kFlowPort) return;
      const std::size_t index = read_indexes_.emplace_back(ByteReader(packet.last(4)).read_integer(4));
      postdated_count_ += ingress_time > send_times_.at(index) ? 1 : 0;
    }));
  }

  void read_until_empty() {
    while (wait_until_readable(tun_->get_descriptor(), 0s)) read_batch();
  }

  void expect_every_packet_in_order() {
    EXPECT_TRUE(wait_until([&] {
      read_batch();
      return read_indexes_.size() >= send_times_.size();
    }));
    read_until_empty();
    std::vector<std::size_t> expected(send_times_.size());
    std::iota(expected.begin(), expected.end(), 0);
    EXPECT_EQ(read_indexes_, expected);
  }

  std::unique_ptr<TunDevice> tun_;
  std::optional<TestSocket> socket_;
  std::vector<TimePoint> send_times_;
  std::vector<std::size_t> read_indexes_;
  std::size_t postdated_count_ = 0;
};

// The parameter is the number of other packets that wait ahead of the flow.
class FilterChangeTest : public TunQueueTest, public testing::WithParamInterface<std::size_t> {};

TEST_P(FilterChangeTest, FirstFilterKeepsTheOrderOfQueuedCommands) {
  send_other_packets(GetParam());
  send_flow_packets(3);
  select_flow(true);
  send_flow_packets(3);
  expect_every_packet_in_order();
}

TEST_P(FilterChangeTest, AddedRuleKeepsTheOrderOfARunningFlow) {
  select_flow(false);
  send_flow_packets(2);
  expect_every_packet_in_order();
  send_other_packets(GetParam());
  send_flow_packets(5);
  select_flow(true);
  for (int round = 0; round < 10; ++round) {
    send_flow_packets(2);
    read_batch();
  }
  expect_every_packet_in_order();
}

TEST_P(FilterChangeTest, RepeatedChangesNeitherReorderNorRepeatAPacket) {
  for (int round = 0; round < 40; ++round) {
    send_other_packets(GetParam());
    send_flow_packets(3);
    select_flow(round % 2 == 0);
    send_flow_packets(3);
    if (round % 3 != 0) read_batch();
  }
  read_until_empty();
  EXPECT_FALSE(read_indexes_.empty());
  EXPECT_EQ(std::ranges::adjacent_find(read_indexes_, std::greater_equal()), read_indexes_.end());
}

INSTANTIATE_TEST_SUITE_P(Backlogs, FilterChangeTest, testing::Values(0, 10, 3 * TunDevice::kBatchPacketCount));

TEST_F(TunQueueTest, CommandsThatTheFullQueueDropsDuringAChangeAreReadInOrder) {
  send_flow_packets(3);
  send_other_packets(TunDevice::kQueueLength);
  select_flow(true);
  send_flow_packets(3);
  expect_every_packet_in_order();
}

TEST_F(TunQueueTest, CommandDoesNotOvertakeAFragmentedOne) {
  run_command("ip address add fd09::1/64 dev tun0 nodad");
  ASSERT_TRUE(wait_for_local_route("fd09::1"));
  select_flow(true);
  std::this_thread::sleep_for(2 * IngressClock::kMaxEnqueueDelay);
  read_batch();
  for (const auto& [local, remote] : {std::pair{"10.9.0.1:8", "10.9.0.2:7"}, {"[fd09::1]:8", "[fd09::2]:7"}}) {
    const TestSocket socket(local);
    std::vector<bool> expected_fragments;
    for (std::uint8_t round = 0; round < 10; ++round) {
      socket.send_datagram(remote, Bytes(3000, round));
      socket.send_datagram(remote, {round});
      expected_fragments.insert(expected_fragments.end(), {true, true, true, false});
    }
    std::vector<bool> fragments;
    ASSERT_TRUE(tun_->read_packets(true, [&](ByteView packet, TimePoint, TimePoint) {
      const PacketInfo info = parse_ip_packet(packet).value();
      if (!info.key.destination.is_multicast()) fragments.push_back(info.is_fragment);
    }));
    EXPECT_EQ(fragments, expected_fragments) << remote;
  }
}

TEST_F(TunQueueTest, OnlyCommandsOfOtherFlowsOvertakeAFragmentedOneInAFlood) {
  run_command("ip address add fd09::1/64 dev tun0 nodad");
  ASSERT_TRUE(wait_for_local_route("fd09::1"));
  select_flow(true);
  std::this_thread::sleep_for(2 * IngressClock::kMaxEnqueueDelay);
  read_batch();
  constexpr std::size_t kBatchSize = TunDevice::kBatchPacketCount;
  for (const auto& [local, remote] : {std::pair{"10.9.0.1:8", "10.9.0.2:7"}, {"[fd09::1]:8", "[fd09::2]:7"}}) {
    const TestSocket socket(local);
    // A batch ends before, within and after the fragments.
    for (std::size_t backlog = 2 * kBatchSize - 6; backlog <= 2 * kBatchSize + 1; ++backlog) {
      send_other_packets(backlog);
      for (int round = 0; round < 2; ++round) {
        socket.send_datagram(remote, Bytes(3000));
        socket.send_datagram(remote, {1});
      }
      socket_->send_datagram("10.9.0.2:7", {1});
      std::vector<bool> fragments;
      std::size_t other_count = 0;
      std::optional<std::size_t> other_flow_index;
      while (wait_until_readable(tun_->get_descriptor(), 0s)) {
        ASSERT_TRUE(tun_->read_packets(true, [&](ByteView packet, TimePoint, TimePoint) {
          const PacketInfo info = parse_ip_packet(packet).value();
          if (info.is_fragment || info.key.source_port == 8) {
            fragments.push_back(info.is_fragment);
          } else if (info.key.destination_port == kFlowPort) {
            other_flow_index = other_count;
          } else if (!info.key.destination.is_multicast()) {
            ++other_count;
          }
        }));
      }
      EXPECT_THAT(fragments, testing::ElementsAre(true, true, true, false, true, true, true, false))
          << remote << " backlog=" << backlog;
      EXPECT_EQ(other_flow_index, 0U) << remote << " backlog=" << backlog;
    }
  }
}

TEST_F(TunQueueTest, CommandThatEntersDuringABatchDoesNotOvertakeAFragmentedOne) {
  select_flow(true);
  std::this_thread::sleep_for(2 * IngressClock::kMaxEnqueueDelay);
  read_batch();
  send_other_packets(2);
  bool has_sent = false;
  std::vector<bool> fragments;
  while (wait_until_readable(tun_->get_descriptor(), 0s)) {
    ASSERT_TRUE(tun_->read_packets(true, [&](ByteView packet, TimePoint, TimePoint) {
      const PacketInfo info = parse_ip_packet(packet).value();
      if (info.is_fragment || info.key.destination_port == kFlowPort) fragments.push_back(info.is_fragment);
      if (std::exchange(has_sent, true)) return;
      send_other_packets(5 * TunDevice::kBatchPacketCount);
      socket_->send_datagram("10.9.0.2:7", Bytes(2000));
      socket_->send_datagram("10.9.0.2:7", {1});
    }));
  }
  EXPECT_THAT(fragments, testing::ElementsAre(true, true, false));
}

TEST_F(TunQueueTest, NeverPostdatesAPacketInALongerQueue) {
  for (const std::size_t queue_length : {TunDevice::kQueueLength + 100, 3 * TunDevice::kQueueLength}) {
    run_command(fmt::format("ip link set tun0 txqueuelen {}", queue_length));
    const std::size_t expected_count = read_indexes_.size() + queue_length;
    send_flow_packets(queue_length);
    for (int round = 0; round < 30; ++round) {
      read_batch();
      send_flow_packets(TunDevice::kBatchPacketCount / 2);
    }
    read_until_empty();
    EXPECT_GE(read_indexes_.size(), expected_count);
    EXPECT_EQ(postdated_count_, 0U);
  }
}

}  // namespace
}  // namespace kestrel
