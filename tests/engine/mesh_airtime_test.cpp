// The frames that a mesh of many nodes spends besides its traffic.
#include <gmock/gmock.h>

#include <numeric>

#include "field_network.hpp"

namespace kestrel {
namespace {

using Datagram = FieldNetwork::Datagram;

// All nodes send beacons on the first link. Unless `is_in_range_`, node 0 reaches node 1 only through the others.
class MeshAirtimeTest : public testing::Test {
 protected:
  void SetUp() override {
    for (FieldNetwork::Host& host : network_.hosts) host.settings.groups.push_back({*parse_address("239.2.3.1")});
    network_.get_delay = [this](const Datagram& datagram) {
      const bool is_unicast = datagram.link == 0 && !datagram.is_broadcast;
      frame_counts_[datagram.source][datagram.destination] += is_unicast ? 1 : 0;
      return delay_if(datagram.link == 0 && (is_in_range_ || datagram.source + datagram.destination != 1), 3ms);
    };
  }

  FieldNetwork network_{8};
  bool is_in_range_ = false;
  std::array<std::array<int, 8>, 8> frame_counts_{};  // By source and destination.
};

TEST_F(MeshAirtimeTest, APeerThatHasLeftTheRangeGetsFewFramesUntilItsBeaconsReturn) {
  is_in_range_ = true;
  network_.start_nodes();
  is_in_range_ = false;
  network_.send_stream(0, FieldNetwork::get_address(1), FieldNetwork::kCommandPort, 500);
  frame_counts_ = {};
  network_.send_stream(0, FieldNetwork::get_address(1), FieldNetwork::kCommandPort, 1000);
  network_.expect_arrivals(1, 1000, 80ms);
  EXPECT_LE(frame_counts_[0][1], 4);
  is_in_range_ = true;
  network_.send_stream(0, FieldNetwork::get_address(1), FieldNetwork::kCommandPort, 100);
  network_.send_stream(0, FieldNetwork::get_address(1), FieldNetwork::kCommandPort, 100);
  // One hop takes 3 ms, and a route twice that.
  network_.expect_arrivals(1, 100, 5ms);
}

TEST_F(MeshAirtimeTest, ARoutedCommandTakesTwoRoutesOnceAndSharesAnAcknowledgement) {
  network_.start_nodes();
  const auto send_commands = [&] {
    for (int index = 0; index < 200; ++index) {
      network_.send_packet(0, FieldNetwork::get_address(1), FieldNetwork::kCommandPort);
      network_.run_for(100ms);
    }
  };
  send_commands();
  frame_counts_ = {};
  send_commands();
  network_.expect_arrivals(1, 395, 80ms);
  const auto count_frames = [&](std::size_t node) {
    return std::reduce(frame_counts_[node].begin(), frame_counts_[node].end());
  };
  // The relays' hops need 2.5 acknowledgements a second each, and the idle paths a few pings.
  EXPECT_LT(count_frames(0), 2 * 200 + 200);
  EXPECT_LT(count_frames(1), 200 / 2 + 250);
}

TEST_F(MeshAirtimeTest, ALoneRouteWithSomeLossRepeatsItsCommands) {
  network_.get_delay = [](const Datagram& datagram) {
    const auto [low, high] = std::minmax(datagram.source, datagram.destination);
    return delay_if(datagram.link == 0 && ((low != 1 && high != 1) || (low == 1 && high == 2)), 2ms);
  };
  network_.start_nodes();
  network_.loss = 0.01;
  const auto send_commands = [&](int count) {
    network_.hosts[1].arrivals.clear();
    for (int index = 0; index < count; ++index) {
      network_.send_packet(0, FieldNetwork::get_address(1), FieldNetwork::kCommandPort);
      network_.run_for(100ms);
    }
  };
  send_commands(100);
  send_commands(1000);
  network_.expect_arrivals(1, 998, 80ms);
}

}  // namespace
}  // namespace kestrel
