// When a receiver delivers a packet that is older than its class's deadline.
#include "../traffic/packet_builder.hpp"
#include "group/group_frame.hpp"
#include "network_assertions.hpp"

namespace kestrel {
namespace {

class ExtendedDeadlineTest : public testing::Test {
 protected:
  void SetUp() override {
    network_.start_engines(6s);
    send_commands(1s);
  }
  void send_commands(Duration duration) { network_.run_traffic({{0, 1}}, 23, 20ms, duration); }

  EngineNetwork network_{2, {make_mesh(), make_satellite()}};
};

TEST_F(ExtendedDeadlineTest, HonoredThroughBothTransitionsOfAnOutage) {
  network_.media[0].is_up = {false, false};
  send_commands(5s);
  network_.media[0].is_up = {true, true};
  send_commands(3s);
  network_.run_for(2s);
  expect_delivery(network_, 1);
}

TEST(SlowLinkTest, ALostCommandDelaysTheNextOnesByOneDeadlineAtMost) {
  EngineNetwork network(2, {make_satellite()});
  network.start_engines(6s);
  network.run_traffic({{0, 1}}, 23, 100ms, 2s);
  network.media[0].is_up = {false, true};
  network.run_traffic({{0, 1}}, 23, 100ms, 200ms);
  network.media[0].is_up = {true, true};
  const Duration send_time = network.get_time();
  network.run_traffic({{0, 1}}, 24, 100ms, 100ms);
  Duration arrival_time{};
  network.observe_delivery = [&](ByteView) { arrival_time = network.get_time(); };
  network.run_for(2s);
  EXPECT_GE(arrival_time - send_time, network.media[0].delay);
  EXPECT_LT(arrival_time - send_time, network.media[0].delay + 3 * network.media[0].jitter + 100ms);
}

// The sender misses its acknowledgements for the mesh, and claims the longer deadline.
TEST_F(ExtendedDeadlineTest, RefusedAfterThePauseOfTheReceiver) {
  network_.get_host(1).pause_engine();
  send_commands(1s);
  network_.get_host(1).resume_engine();
  send_commands(2s);
  expect_delivery(network_, 0.7);
  EXPECT_GE(network_.get_host(1).get_drop_count(TrafficClass::kCommand, DropReason::kLate), 45);
}

TEST_F(ExtendedDeadlineTest, RefusedAfterAFade) {
  Duration max_gap{};
  Duration previous_time = network_.get_time();
  network_.observe_delivery = [&](ByteView) {
    max_gap = std::max(max_gap, network_.get_time() - std::exchange(previous_time, network_.get_time()));
  };
  network_.media[0].is_up = {false, false};
  send_commands(200ms);
  network_.media[0].is_up = {true, true};
  send_commands(2s);
  network_.run_for(2s);
  EXPECT_LT(max_gap, 300ms);
  // The commands of the fade's first 120 ms could only have arrived late.
  EXPECT_LE(network_.checker.get_delivered_count(), network_.checker.get_sent_count() - 6);
  expect_delivery(network_, 0.9);
}

TEST_F(ExtendedDeadlineTest, HonoredForALonePacket) {
  network_.media[0].is_up = {false, false};
  network_.run_for(5s);
  network_.send_udp_packet({0, 1}, 23);
  network_.run_for(2s);
  expect_delivery(network_, 1);
}

// The voice packet is lost for 120 ms before the silence starts. That time is no evidence of an outage.
TEST(BusySilenceTest, CountsFromTheLastFrame) {
  for (const auto& [fade_end, expected_count] : {std::pair{500ms, 0}, {600ms, 1}}) {
    EngineNetwork network(2, {make_mesh(), make_satellite()});
    network.media[1].delay = 140ms;
    network.start_engines(8s);
    const Duration start_time = network.get_time();
    network.filter_frame = [&, end = fade_end](const WireFrame& frame) {
      const Duration age = network.get_time() - start_time;
      return frame.medium != 0 || age > end || (age < 110ms && frame.source == 0 && frame.bytes.size() < 600);
    };
    int voice_count = 0;
    network.observe_delivery = [&](ByteView packet) { voice_count += packet.size() > 600 ? 1 : 0; };
    network.send_udp_packet({0, 1, TrafficClass::kVoice}, 600);
    network.run_traffic({{0, 1}}, 4, 10ms, 1s);
    EXPECT_EQ(voice_count, expected_count);
  }
}

TEST(BusySilenceTest, EndsAtABroadcast) {
  EngineNetwork network(2, {make_mesh(), make_satellite()});
  network.enable_multicast(0);
  network.start_engines(8s);
  const Duration fade_start = network.get_time() + 400ms;
  network.filter_frame = [&](const WireFrame& frame) {
    const Duration age = network.get_time() - fade_start;
    return frame.medium != 0 || frame.bytes[0] == kGroupFrameType || age < 0ms || age > 600ms;
  };
  UdpTemplate group_template = TestFlow{0, 1, TrafficClass::kVoice}.make_template();
  group_template.key.destination = get_group_address();
  for (int count = 0; count < 100; ++count) {
    network.send_packet(0, make_udp_packet(group_template, network.make_payload(60)));
    network.run_traffic({{0, 1}}, 23, 20ms, 20ms);
  }
  expect_delivery(network, 0.8);
}

// The mesh loses every copy of the only packet, and is idle again before the satellite's copy arrives.
TEST(SparseFlowTest, IdleFastPathAfterFalseAlarmIsNotAnOutage) {
  for (Duration fade = 150ms; fade <= 450ms; fade += 50ms) {
    EngineNetwork network(2, {make_mesh(), make_satellite()}, fade.count());
    network.media[1].delay = 600ms;
    network.start_engines(8s);
    const Duration fade_end = network.get_time() + fade;
    network.filter_frame = [&](const WireFrame& frame) {
      return frame.medium != 0 || frame.source != 0 || (network.get_time() >= fade_end && frame.bytes.size() < 200);
    };
    network.send_udp_packet({0, 1, TrafficClass::kPosition}, 200);
    network.run_for(4s);
    EXPECT_EQ(network.checker.get_delivered_count(), 0) << "fade of " << to_milliseconds(fade) << " ms";
  }
}

// A delay that lasts belongs to the link, whether it is a longer route or a queue of other people's traffic.
TEST(DelayStepTest, CommandsResumeAfterAnyRise) {
  for (const Duration delay : {35ms, 50ms, 70ms, 130ms, 400ms, 1000ms}) {
    EngineNetwork network(2, {make_mesh()});
    network.start_engines(3s);
    network.run_traffic({{0, 1}, {1, 0}}, 23, 20ms, 2s);
    network.media[0].delay = delay;
    network.run_traffic({{0, 1}, {1, 0}}, 23, 20ms, 10s);
    network.run_for(2s);
    SCOPED_TRACE(to_milliseconds(delay));
    expect_delivery(network, 1 - to_seconds(500ms + 2 * delay) / 12);
  }
}

TEST(DelayStepTest, SenderCountsTheReceiversDiscards) {
  EngineNetwork network(2, {make_mesh()});
  network.start_engines(3s);
  network.run_traffic({{0, 1}}, 23, 20ms, 1s);
  network.media[0].delay = 100ms;
  network.run_traffic({{0, 1}}, 23, 20ms, 2s);
  const auto discarded_count = network.get_host(1).get_drop_count(TrafficClass::kCommand, DropReason::kLate);
  EXPECT_GT(discarded_count, 0);
  EXPECT_EQ(network.get_host(0).get_drop_count(TrafficClass::kCommand, DropReason::kDiscardedByPeer), discarded_count);
}

// LTE leaves commands too little time for the causal bound.
TEST(NewPathTest, BriefQueueDoesNotDiscardLaterCommands) {
  EngineNetwork network(2, {make_lte()});
  network.media[0].jitter = 10ms;
  network.start_engines(400ms);
  network.media[0].hold_end = network.get_time() + 150ms;
  network.run_for(400ms);
  network.run_traffic({{0, 1}, {1, 0}}, 23, 20ms, 2s);
  network.run_for(100ms);
  expect_delivery(network, 1);
}

TEST(NewPathTest, LossyLongRouteExtendsDeadlines) {
  EngineNetwork network(2, {make_mesh(0.3)});
  network.media[0].delay = 120ms;
  network.start_engines(8s);
  network.run_traffic({{0, 1}}, 23, 20ms, 20s);
  network.run_for(1s);
  expect_delivery(network, 0.999);
}

// The causal bound overstates each age by 55 ms. That must not extend the grace period.
TEST(GracePeriodTest, ClockUncertaintyDoesNotExtendIt) {
  EngineNetwork network(2, {make_mesh(), make_satellite()});
  network.media[0].delay = 55ms;
  network.start_engines(6s);
  const Duration start_time = network.get_time();
  Duration pass_time = start_time + 2s;
  std::optional<Duration> return_time;
  // After the outage, the mesh passes too few frames for the sender and too many for a second outage.
  network.filter_frame = [&](const WireFrame& frame) {
    if (frame.medium != 0) return true;
    if (frame.source != 0 || network.get_time() < pass_time) return false;
    pass_time = network.get_time() + 200ms;
    if (!return_time) return_time = network.get_time() + network.media[0].delay;
    return true;
  };
  constexpr Duration kInterval = 10ms;
  Duration last_extended_time{};
  network.observe_delivery = [&](ByteView packet) {
    const ByteView payload = parse_ip_packet(packet)->payload;
    const Duration send_time = start_time + kInterval * (payload[0] + 256 * payload[1] - 1);
    if (network.get_time() - send_time > 80ms) last_extended_time = send_time;
  };
  network.run_traffic({{0, 1}}, 23, kInterval, 5s);
  ASSERT_TRUE(return_time);
  EXPECT_GT(last_extended_time, *return_time);
  EXPECT_LE(last_extended_time, *return_time + 500ms);
}

// A command that a stall holds until it is 70 ms old is beyond both the causal bound and the repair window.
TEST(WallClockTest, GivesCommandsTheWholeDeadline) {
  for (const auto& [error, expected_use] :
       {std::pair{1ms, WallClockUse::kUsed}, {500ms, WallClockUse::kContradicted}}) {
    EngineNetwork network(2, {make_mesh()});
    network.media[0].delay = 30ms;
    for (const std::size_t index : {0, 1}) network.get_host(index).settings.clock_error = 1ms;
    network.get_host(1).wall_clock_error = error;
    network.start_engines(5s);
    network.media[0].delay = 70ms;
    network.send_udp_packet({0, 1}, 23);
    network.run_for(100ms);
    EXPECT_EQ(network.get_host(1).get_peer_status(0).wall_clock, expected_use);
    EXPECT_EQ(network.checker.get_delivered_count(), expected_use == WallClockUse::kUsed ? 1 : 0);
  }
}

}  // namespace
}  // namespace kestrel
