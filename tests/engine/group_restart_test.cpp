// Group traffic of a node that has just started, and knows no member yet.
#include <gtest/gtest.h>

#include "field_network.hpp"

namespace kestrel {
namespace {

constexpr auto kGroup = "239.2.3.1";

// Node 1 hears the talker 0 and the listener 2. The other nodes are switched off.
TEST(GroupRestartTest, SpeechReachesARelayedListenerSoonAfterAReboot) {
  for (const auto& [offline_count, max_gap] : {std::pair<std::size_t, Duration>(0, 3s), {10, 3s}, {50, 5s}}) {
    SCOPED_TRACE(offline_count);
    FieldNetwork network(3 + offline_count);
    network.get_delay = [](const FieldNetwork::Datagram& datagram) {
      return delay_if(datagram.link == 0 && (datagram.source == 1 || datagram.destination == 1));
    };
    for (const std::size_t node : {0, 1, 2}) network.hosts[node].settings.groups = {{*parse_address(kGroup)}};
    network.start_node(1);
    network.start_node(2);
    network.run_for(120s);
    network.start_node(0);
    network.send_stream(0, kGroup, FieldNetwork::kVoicePort, 500);
    network.expect_arrivals(2, 500 - max_gap / 20ms, 150ms);
  }
}

}  // namespace
}  // namespace kestrel
