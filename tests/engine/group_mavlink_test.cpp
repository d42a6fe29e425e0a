// A vehicle's signed telemetry to a group, with commands to its own gimbal in the same flow.
#include <gmock/gmock.h>

#include "../traffic/classifier_fixture.hpp"
#include "engine_network.hpp"
#include "group/group_frame.hpp"

namespace kestrel {
namespace {

enum class Forwarding : std::uint8_t { kBroadcast, kUnicast, kGateway };

class GroupMavlinkTest : public testing::TestWithParam<Forwarding> {};

TEST_P(GroupMavlinkTest, CommandsKeepTheirOrderInTheFlow) {
  constexpr std::size_t kMemberCount = 3;
  constexpr int kFrameCount = 900;
  constexpr int kCommandInterval = 10;
  EngineNetwork network(1 + kMemberCount, {make_mesh(0.2)});
  network.enable_multicast(0);
  network.get_host(0).settings.links[0].is_metered = GetParam() == Forwarding::kGateway;
  network.filter_frame = [](const WireFrame& frame) {
    return GetParam() != Forwarding::kUnicast || frame.bytes[0] != kGroupFrameType;
  };
  network.start_engines(8s);
  int command_count = 0;
  int telemetry_count = 0;
  network.observe_delivery = [&](ByteView packet) {
    ++(has_mavlink_command(parse_ip_packet(packet)->payload) ? command_count : telemetry_count);
  };
  UdpTemplate header = TestFlow{}.make_template();
  header.key.destination = get_group_address();
  header.key.destination_port = 14550;
  for (int index = 1; index <= kFrameCount; ++index) {
    const Bytes frame = make_mavlink_frame(index % kCommandInterval == 0 ? kCommandLong : kAttitude,
                                           {.is_signed = true}, network.make_payload(28));
    network.send_packet(0, make_udp_packet(header, frame));
    network.run_for(16ms);
  }
  network.run_for(2s);
  EXPECT_THAT(network.checker.get_violations(), testing::IsEmpty());
  constexpr int kCommandCount = kFrameCount / kCommandInterval;
  EXPECT_GE(command_count, kMemberCount * kCommandCount * 95 / 100);
  EXPECT_GE(telemetry_count, kMemberCount * (kFrameCount - kCommandCount) * 95 / 100);
}

INSTANTIATE_TEST_SUITE_P(Forwardings, GroupMavlinkTest,
                         testing::Values(Forwarding::kBroadcast, Forwarding::kUnicast, Forwarding::kGateway));

}  // namespace
}  // namespace kestrel
