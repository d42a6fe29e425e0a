// Group traffic of several nodes on one shared transmitter.
#include <gmock/gmock.h>

#include "field_network.hpp"

namespace kestrel {
namespace {

constexpr auto kGroup = "239.2.3.1";
constexpr std::size_t kCommandSize = 23;

// All nodes are members of one group, and share one queue on the first link.
class GroupOverloadTest : public testing::Test {
 protected:
  void start_nodes(std::size_t node_count) {
    network_.emplace(node_count);
    busy_time_ = {};
    for (FieldNetwork::Host& host : network_->hosts) host.settings.groups = {{*parse_address(kGroup)}};
    network_->get_delay = [this](const FieldNetwork::Datagram& datagram) -> std::optional<Duration> {
      if (datagram.link != 0 || (datagram.is_broadcast && !has_broadcasts_)) return std::nullopt;
      const TimePoint now = network_->hosts[0].get_now();
      // A broadcast takes its airtime once, for the first receiver.
      if (!datagram.is_broadcast || datagram.destination == (datagram.source == 0 ? 1 : 0)) {
        busy_time_ = std::max(busy_time_, now) +
                     from_seconds(static_cast<double>(datagram.bytes.size() + 28) / (125 * rate_kbit_));
      }
      return busy_time_ - now + delay_ + scale_duration(jitter_, random_.draw_uniform());
    };
    network_->start_nodes();
  }

  // For 10 s, node 0 sends commands to node 1, and the last `sender_count` nodes send to the group.
  void run_traffic(std::size_t sender_count, std::uint16_t port, std::size_t size, int step_interval) {
    for (FieldNetwork::Host& host : network_->hosts) host.arrivals.clear();
    for (int step = 0; step < 500; ++step) {
      network_->send_packet(0, FieldNetwork::get_address(1), FieldNetwork::kCommandPort, kCommandSize);
      for (std::size_t index = 0; index < sender_count && step % step_interval == 0; ++index) {
        network_->send_packet(network_->hosts.size() - 1 - index, kGroup, port, size);
      }
      network_->run_for(20ms);
    }
  }

  [[nodiscard]] std::ptrdiff_t count_timely_commands() const {
    return std::ranges::count_if(network_->hosts[1].arrivals, [](const FieldNetwork::Arrival& arrival) {
      return arrival.size == kCommandSize + 28 && arrival.age <= 80ms;
    });
  }

  std::optional<FieldNetwork> network_;
  SeededRandom random_{1};
  TimePoint busy_time_;
  bool has_broadcasts_ = true;
  double rate_kbit_ = 20'000;
  Duration delay_ = 15ms;
  Duration jitter_{};
};

TEST_F(GroupOverloadTest, BroadcastsOfVoiceLeaveRoomForCommands) {
  for (const double rate_kbit : {450, 550}) {
    rate_kbit_ = rate_kbit;
    start_nodes(5);
    run_traffic(4, FieldNetwork::kVoicePort, 60, 1);
    run_traffic(4, FieldNetwork::kVoicePort, 60, 1);
    EXPECT_GE(count_timely_commands(), 350) << rate_kbit;
    EXPECT_GE(network_->hosts[0].arrivals.size(), 400) << rate_kbit;
  }
}

TEST_F(GroupOverloadTest, CopiesOfPositionsLeaveRoomForCommands) {
  has_broadcasts_ = false;
  for (const double rate_kbit : {1200, 1600}) {
    rate_kbit_ = rate_kbit;
    start_nodes(7);
    run_traffic(6, FieldNetwork::kPositionPort, 900, 1);
    run_traffic(6, FieldNetwork::kPositionPort, 900, 1);
    EXPECT_GE(count_timely_commands(), 350) << rate_kbit;
    for (const FieldNetwork::Host& host : network_->hosts) {
      EXPECT_GE(host.arrivals.size(), 50) << rate_kbit << " kbit/s, node " << host.index;
    }
  }
}

TEST_F(GroupOverloadTest, ManySendersThatStartTogetherCostCommandsOnce) {
  has_broadcasts_ = false;
  for (const auto& [node_count, rate_kbit] : {std::pair<std::size_t, double>(9, 900), {13, 1500}, {17, 2500}}) {
    rate_kbit_ = rate_kbit;
    start_nodes(node_count);
    network_->loss = 0.1;
    network_->run_for(10s);
    run_traffic(node_count - 1, FieldNetwork::kPositionPort, 900, 25);
    EXPECT_GE(count_timely_commands(), 400) << node_count;
  }
}

TEST_F(GroupOverloadTest, MembersThatStartTogetherLeaveRoomForCommands) {
  for (const auto& [node_count, rate_kbit] : {std::pair<std::size_t, double>(11, 480), {13, 600}, {15, 680}}) {
    rate_kbit_ = rate_kbit;
    start_nodes(node_count);
    run_traffic(0, FieldNetwork::kPositionPort, 0, 1);
    run_traffic(0, FieldNetwork::kPositionPort, 0, 1);
    EXPECT_GE(count_timely_commands(), 400) << node_count;
  }
}

TEST_F(GroupOverloadTest, VoiceContinuesAfterTheJitterRises) {
  for (const bool has_broadcasts : {true, false}) {
    for (const Duration jitter : {60ms, 75ms, 90ms}) {
      has_broadcasts_ = has_broadcasts;
      jitter_ = 2ms;
      start_nodes(7);
      run_traffic(1, FieldNetwork::kVoicePort, 60, 1);
      jitter_ = jitter;
      run_traffic(1, FieldNetwork::kVoicePort, 60, 1);
      EXPECT_GE(network_->hosts[4].arrivals.size(), 425) << jitter / 1ms << " ms, broadcasts: " << has_broadcasts;
    }
  }
}

TEST_F(GroupOverloadTest, SeveralTalkersContinueAfterTheDelayRises) {
  for (const auto& [delay, jitter, has_broadcasts] : {std::tuple(35ms, 24ms, true),
                                                      {45ms, 14ms, true},
                                                      {35ms, 24ms, false},
                                                      {30ms, 20ms, false},
                                                      {45ms, 14ms, false}}) {
    has_broadcasts_ = has_broadcasts;
    delay_ = 12ms;
    jitter_ = 3ms;
    start_nodes(8);
    run_traffic(3, FieldNetwork::kVoicePort, 60, 1);
    delay_ = delay;
    jitter_ = jitter;
    run_traffic(3, FieldNetwork::kVoicePort, 60, 1);
    EXPECT_GE(network_->hosts[0].arrivals.size(), 1400) << delay / 1ms << " + " << jitter / 1ms << " ms";
    EXPECT_GE(network_->hosts[4].arrivals.size(), 1400) << delay / 1ms << " + " << jitter / 1ms << " ms";
  }
}

}  // namespace
}  // namespace kestrel
