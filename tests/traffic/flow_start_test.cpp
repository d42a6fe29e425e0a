// Flows whose first datagrams resemble those of another class.
#include "classifier_fixture.hpp"

namespace kestrel {
namespace {

using enum TrafficClass;
using FlowStartTest = ClassifierTest;

TEST_F(FlowStartTest, VehicleFlowLeavesTheCommandClassWithItsAutopilotsFirstState) {
  for (const bool is_signed : {false, true}) {
    for (const auto& [id, component_id] : {std::pair(kManualControl, 1), {kCommandLong, 1}, {kCommandLong, 191}}) {
      expire_flows();
      const MavlinkSender autopilot{1, 1, is_signed};
      const Bytes first_frame = make_mavlink_frame(id, {1, static_cast<std::uint8_t>(component_id), is_signed});
      EXPECT_EQ(classify_mavlink(first_frame).traffic_class, kCommand);
      const Classification state = classify_mavlink(make_mavlink_frame(kAttitude, autopilot));
      EXPECT_EQ(state.traffic_class, kPosition);
      EXPECT_NE(state.supersession_key, 0U);
      EXPECT_EQ(classify_mavlink(first_frame).traffic_class, kPosition);
      EXPECT_EQ(classify_mavlink(make_mavlink_frame(kLogData, autopilot)).traffic_class, kPosition);
    }
  }
}

TEST_F(FlowStartTest, ControllerKeepsTheCommandClassBesideAnAutopilotsState) {
  for (const auto& [id, controller] : {std::pair(kManualControl, MavlinkSender{1, 191}),
                                       {kManualControl, kGroundStation},
                                       {kCommandLong, kGroundStation},
                                       {kCommandLong, {2, 1}}}) {
    expire_flows();
    classify_mavlink(make_mavlink_frame(kManualControl));
    classify_mavlink(make_mavlink_frame(id, controller));
    EXPECT_EQ(classify_mavlink(make_mavlink_frame(kAttitude)).traffic_class, kPosition);
    EXPECT_EQ(classify_mavlink(make_mavlink_frame(kHeartbeat, controller)).traffic_class, kCommand);
    EXPECT_EQ(classify_mavlink(make_mavlink_frame(id, controller)).traffic_class, kCommand);
  }
}

TEST_F(FlowStartTest, ScriptWithTheAutopilotsComponentIdKeepsTheCommandClass) {
  constexpr std::uint32_t kSetPositionTarget = 84;
  // HEARTBEAT, SYSTEM_TIME, GLOBAL_POSITION_INT, VISION_POSITION_ESTIMATE, TIMESYNC, FOLLOW_TARGET and LANDING_TARGET.
  for (const std::uint32_t other_id : {0, 2, 33, 102, 111, 144, 149}) {
    for (const std::uint32_t id :
         std::initializer_list<std::uint32_t>{kSetPositionTarget, kManualControl, kCommandLong}) {
      expire_flows();
      for (const std::uint32_t message_id : {id, other_id, id}) {
        EXPECT_EQ(classify_mavlink(make_mavlink_frame(message_id)).traffic_class, kCommand) << id << " " << other_id;
      }
    }
  }
}

TEST_F(FlowStartTest, SenderDivertsOnlyTheMulticastDatagramsThatAMemberWouldRefuse) {
  const Bytes heartbeat = build_mavlink_frame(0, 1, 1, kHeartbeat, 50, Bytes(9));
  const Bytes command = make_mavlink_frame(kCommandLong, kGroundStation);
  const Bytes log_data = make_mavlink_frame(kLogData, {}, concatenate_bytes({command, {0xfd}}));
  const std::vector<Bytes> halves = {{log_data.begin(), log_data.begin() + 10},
                                     {log_data.begin() + 10, log_data.end()}};
  for (const auto& [destination, is_refused] : {std::pair("239.1.1.1:14550", true), {"239.1.1.1:15000", false}}) {
    classify_udp(destination, heartbeat);
    classify_udp(destination, halves[0]);
    EXPECT_EQ(classify_udp(destination, halves[1]).needs_own_copies, is_refused) << destination;
    EXPECT_EQ(classifier.is_command(info), is_refused) << destination;
  }
}

TEST_F(FlowStartTest, PayloadThatResemblesACommandFrameDoesNotMakeAVehiclesFlowAControllers) {
  const Bytes command = make_mavlink_frame(kCommandLong, kGroundStation);
  const Bytes state = make_mavlink_frame(kAttitude);
  const Bytes log_data = make_mavlink_frame(kLogData, {}, concatenate_bytes({Bytes(5), command, Bytes(5)}));
  const ByteView log_start = ByteView(log_data).first(15);
  const Bytes rest = concatenate_bytes({Bytes(7), state, state, state, state});
  for (const bool starts_inside_frame : {false, true}) {
    expire_flows();
    if (!starts_inside_frame) {
      for (const Bytes& datagram : split_bytes(concatenate_bytes({state, state, state}), 8)) classify_mavlink(datagram);
      classify_mavlink(copy_bytes(log_start));
    }
    EXPECT_EQ(classify_mavlink(command).traffic_class, starts_inside_frame ? kCommand : kPosition);
    EXPECT_EQ(classify_mavlink(rest).traffic_class, kPosition);
    EXPECT_EQ(classify_mavlink(log_data).traffic_class, kPosition);
  }
}

TEST_F(FlowStartTest, NoisyTelemetryStaysInThePositionClassAtAnyDatagramSize) {
  Bytes stream;
  for (int index = 0; index < 30'000; ++index) {
    // Small negative numbers have many bytes that start a frame.
    Bytes payload = draw_bytes(28);
    for (std::size_t offset = 0; offset < payload.size(); offset += 4) {
      payload[offset] = 0xfe;
      payload[offset + 1] %= 32;
    }
    std::ranges::copy(make_mavlink_frame(kAttitude, {}, payload), std::back_inserter(stream));
  }
  for (const std::size_t size : {9, 13, 21, 33}) {
    expire_flows();
    for (const Bytes& datagram : split_bytes(stream, size)) {
      ASSERT_EQ(classify_mavlink(datagram).traffic_class, kPosition) << "size=" << size;
    }
  }
}

TEST_F(FlowStartTest, MessagePackMapsAreNeverMedia) {
  for (std::uint8_t entry_count = 1; entry_count < 16; ++entry_count) {
    expire_flows();
    for (int index = 0; index < 50; ++index) {
      const Bytes start = {static_cast<std::uint8_t>(0x80 + entry_count), 0xa1, 't', 0xcb};
      ASSERT_EQ(classify_udp("10.0.0.2:1234", concatenate_bytes({start, draw_bytes(100)})).traffic_class, kDefault);
    }
  }
}

TEST_F(FlowStartTest, RtpHeadersThatContinueNoStreamAreMediaForHalfASecond) {
  for (const Duration interval : {1ms, 20ms, 200ms, 5000ms}) {
    expire_flows();
    for (Duration time{}; time < 2s + 3 * interval; time += interval, now += interval) {
      const Bytes record = concatenate_bytes({{0x80, 96}, draw_bytes(40)});
      ASSERT_EQ(classify_udp("10.0.0.2:1234", record).traffic_class, time <= 500ms ? kVideo : kDefault);
    }
  }
}

TEST_F(FlowStartTest, SparseRtpKeepsItsClassAndAMixerGetsItWithItsSecondPacket) {
  for (const bool has_csrc : {false, true}) {
    expire_flows();
    for (std::uint16_t sequence = 0; sequence < 10; ++sequence, now += 2s) {
      Bytes packet = make_rtp_packet(0, false, Bytes(20), 0, sequence);
      packet[0] |= has_csrc ? 2 : 0;
      EXPECT_EQ(classify_udp("10.0.0.2:5004", packet).traffic_class, has_csrc && sequence == 0 ? kDefault : kVoice);
    }
  }
}

TEST_F(FlowStartTest, MemberRefusesNoDatagramOfUnalignedMulticastTelemetry) {
  Bytes stream;
  for (int index = 0; index < 20'000; ++index) {
    std::ranges::copy(make_mavlink_frame(kAttitude, {}, draw_bytes(28)), std::back_inserter(stream));
  }
  for (const std::size_t size : {17, 90, 250}) {
    expire_flows();
    const std::vector<Bytes> datagrams = split_bytes(stream, size);
    std::size_t command_count = 0;
    for (const Bytes& datagram : datagrams) {
      const bool is_command = classify_udp("239.1.1.1:14550", datagram).needs_own_copies;
      ASSERT_TRUE(is_command || !classifier.is_command(info)) << "size=" << size;
      command_count += is_command ? 1 : 0;
    }
    EXPECT_LE(command_count, datagrams.size() / 1000) << "size=" << size;
  }
}

TEST_F(FlowStartTest, MemberFindsACommandAfterOtherBytesAndACutOneAfterWholeFrames) {
  const Bytes command = make_mavlink_frame(kCommandLong, kGroundStation);
  const Bytes cut_command(command.begin(), command.end() - 1);
  for (const Bytes& datagram : {concatenate_bytes({{1, 2, 3}, command}), cut_command,
                                concatenate_bytes({make_mavlink_frame(kAttitude), cut_command})}) {
    classify_udp("239.1.1.1:14550", datagram);
    EXPECT_TRUE(classifier.is_command(info));
  }
}

}  // namespace
}  // namespace kestrel
