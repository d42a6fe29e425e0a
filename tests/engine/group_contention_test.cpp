// The deadline of a talker's own copies on a medium whose broadcasts are prompt.
#include <gtest/gtest.h>

#include "field_network.hpp"

namespace kestrel {
namespace {

constexpr auto kGroup = "239.2.3.1";
constexpr std::size_t kNodeCount = 24;
constexpr std::size_t kTalker = 0;
constexpr std::size_t kListener = 1;

// The talker joins a running mesh, and speaks at once. Its broadcasts are lost.
class GroupContentionTest : public testing::Test {
 protected:
  void SetUp() override {
    for (FieldNetwork::Host& host : network_.hosts) {
      host.settings.groups = {{*parse_address(kGroup)}};
      if (host.index > kListener) network_.remove_peer(kTalker, host.index);
    }
    network_.get_delay = [this](const FieldNetwork::Datagram& datagram) {
      const bool is_talker = datagram.source == kTalker;
      return delay_if(datagram.link == 0 && !(is_talker && datagram.is_broadcast), is_talker ? talker_delay_ : 5ms);
    };
    for (std::size_t node = kListener; node < kNodeCount; ++node) network_.start_node(node);
    network_.run_for(8s);
    network_.start_node(kTalker);
  }

  // `get_delay` receives the index of the next packet.
  void send_speech(std::size_t count, const std::function<Duration(std::size_t)>& get_delay) {
    for (std::size_t index = 0; index < count; ++index) {
      talker_delay_ = get_delay(index);
      network_.send_packet(kTalker, kGroup, FieldNetwork::kVoicePort);
      network_.run_for(20ms);
    }
    network_.run_for(1s);
  }

  FieldNetwork network_{kNodeCount};
  Duration talker_delay_ = 200ms;
};

TEST_F(GroupContentionTest, AStallAtTheStartOfAConnectionExtendsNoDeadline) {
  send_speech(200, [](std::size_t index) { return index < 65 ? 200ms : 5ms; });
  network_.expect_arrivals(kListener, 120, 150ms);
}

TEST_F(GroupContentionTest, ALastingDelayExtendsTheDeadline) {
  send_speech(200, [](std::size_t /*index*/) { return 200ms; });
  network_.expect_arrivals(kListener, 115, 250ms);
}

}  // namespace
}  // namespace kestrel
