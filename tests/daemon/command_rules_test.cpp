#include "daemon/command_rules.hpp"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "../traffic/packet_builder.hpp"
#include "traffic/mavlink.hpp"

namespace kestrel {
namespace {

Bytes build_packet(int source_port, int destination_port, bool is_heartbeat = false) {
  constexpr std::uint8_t kHeartbeatSeed = 50;
  return make_udp_packet(
      make_template(fmt::format("10.0.0.1:{}", source_port), fmt::format("10.0.0.2:{}", destination_port)),
      is_heartbeat ? build_mavlink_frame(0, 255, 190, 0, kHeartbeatSeed, Bytes(9, 6)) : Bytes(20));
}

TEST(CommandRules, AddsThePortsOfAMavlinkFlowToTheConfiguredAndBuiltInRules) {
  CommandRules rules;
  rules.set_configured_rules({{.traffic_class = TrafficClass::kCommand, .destination_ports = {{9000, 9000}}}});
  EXPECT_FALSE(rules.take_changed_filter().value().accepts_packet(build_packet(1, 5760)));
  rules.observe_packet(build_packet(1, 5760), TimePoint{});
  rules.observe_packet(build_packet(1, 14550, true), TimePoint{});
  EXPECT_FALSE(rules.take_changed_filter());

  rules.observe_packet(build_packet(1, 5760, true), TimePoint{});
  const CommandFilter filter = rules.take_changed_filter().value();
  for (const int port : {5760, 9000, 14550}) EXPECT_TRUE(filter.accepts_packet(build_packet(2, port))) << port;
  EXPECT_TRUE(filter.accepts_packet(build_packet(1, 7000)));
  EXPECT_FALSE(filter.accepts_packet(build_packet(2, 7000)));
}

TEST(CommandRules, LimitsChangesWhenFlowsExceedItsCapacity) {
  CommandRules rules;
  std::size_t change_count = 0;
  for (int port = 1; port <= 250; ++port) {
    rules.observe_packet(build_packet(port, port, true), TimePoint{port * 100ms});
    change_count += rules.take_changed_filter().has_value();
  }
  EXPECT_EQ(change_count, CommandRules::kMaxLearnedFlowCount + 3);
}

}  // namespace
}  // namespace kestrel
