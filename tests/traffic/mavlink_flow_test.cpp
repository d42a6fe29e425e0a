#include "classifier_fixture.hpp"

namespace kestrel {
namespace {

using enum TrafficClass;

constexpr PacketTraits kEventTraits{.is_urgent = true};
constexpr PacketTraits kTransferTraits{.is_deferrable = true};

// A quadrotor's heartbeat with a valid checksum.
Bytes make_verified_heartbeat() { return {0xfd, 9, 0, 0, 0, 1, 1, 0, 0, 0, 0, 0, 0, 0, 2, 3, 0x51, 4, 3, 0xe7, 0x1e}; }

class MavlinkFlowTest : public ClassifierTest {
 protected:
  PacketTraits get_traits(std::uint32_t message_id, MavlinkSender sender = {}, const Bytes& payload = Bytes(9)) {
    return classify_mavlink(make_mavlink_frame(message_id, sender, payload));
  }

  // Returns telemetry, transfers and events from one vehicle, with random payloads, and the end offset of each event.
  std::pair<Bytes, std::vector<std::size_t>> make_vehicle_stream(bool is_signed, std::size_t frame_count) {
    constexpr std::array kMessageIds = {kAttitude, kLogData, kGlobalPosition, kLogData, kHeartbeat, kCommandAck};
    Bytes stream;
    std::vector<std::size_t> event_ends;
    for (std::size_t i = 0; i < frame_count; ++i) {
      const std::uint32_t id = kMessageIds[i == 0 ? 0 : random.draw_integer() % kMessageIds.size()];
      const Bytes frame = make_mavlink_frame(id, {.is_signed = is_signed}, draw_bytes(id == kLogData ? 97 : 28));
      stream.insert(stream.end(), frame.begin(), frame.end());
      if (id == kHeartbeat || id == kCommandAck) event_ends.push_back(stream.size());
    }
    return {stream, event_ends};
  }
};

TEST_F(MavlinkFlowTest, KeepsAVehiclesFlowInThePositionClassSignedOrNot) {
  for (const bool is_signed : {false, true}) {
    expire_flows();
    for (const auto id : {kAttitude, kHeartbeat, kParamValue, kLogData, kCommandAck, kCommandLong, kGlobalPosition}) {
      const Classification result = classify_mavlink(make_mavlink_frame(id, {.is_signed = is_signed}));
      EXPECT_EQ(result.traffic_class, kPosition) << "message " << id;
      EXPECT_TRUE(result.accepts_radio_status);
    }
    // A router copies one ground station's heartbeat to the others.
    EXPECT_EQ(classify_mavlink(make_mavlink_frame(kHeartbeat, kGroundStation)).traffic_class, kPosition);
    EXPECT_EQ(get_traits(kHeartbeat, {.is_signed = is_signed}), kEventTraits);
    EXPECT_EQ(get_traits(kCommandLong, {.is_signed = is_signed}), kEventTraits);
    EXPECT_EQ(get_traits(kLogData, {.is_signed = is_signed}), kTransferTraits);
    EXPECT_EQ(get_traits(60'000, {.is_signed = is_signed}), kTransferTraits);
    EXPECT_FALSE(get_traits(kAttitude, {.is_signed = is_signed}).is_deferrable);
  }
}

TEST_F(MavlinkFlowTest, KeepsAGroundStationsFlowInTheCommandClassSignedOrNot) {
  constexpr std::uint32_t kFollowTarget = 144;
  constexpr std::uint32_t kRtcmData = 233;
  for (const bool is_signed : {false, true}) {
    expire_flows();
    const MavlinkSender sender{255, 190, is_signed};
    for (const std::uint32_t id :
         std::initializer_list<std::uint32_t>{kHeartbeat, kFollowTarget, kRtcmData, kParamRequestList, kCommandLong}) {
      const Classification result = classify_mavlink(make_mavlink_frame(id, sender));
      EXPECT_EQ(result.traffic_class, kCommand) << "message " << id;
      EXPECT_FALSE(result.accepts_radio_status);
    }
    EXPECT_EQ(get_traits(kCommandLong, sender), PacketTraits{.is_urgent = true});
    EXPECT_EQ(get_traits(kMissionItemInt, sender), (PacketTraits{.is_urgent = true, .is_deferrable = true}));
    EXPECT_EQ(get_traits(kRtcmData, sender), kTransferTraits);
    EXPECT_EQ(classify_mavlink(make_mavlink_frame(kRtcmData, sender, Bytes(180))).traffic_class,
              is_signed ? kCommand : kDefault);
    EXPECT_NE(get_traits(kFollowTarget, sender).supersession_key, 0U);
    EXPECT_EQ(get_traits(kManualControl, sender), PacketTraits());
    EXPECT_EQ(get_traits(kFollowTarget, sender), kTransferTraits);
  }
}

TEST_F(MavlinkFlowTest, MovesAFlowToTheCommandClassOnceWhenItCarriesAControllersMessages) {
  for (const Bytes& frame :
       {make_mavlink_frame(kManualControl, kGroundStation), make_mavlink_frame(kCommandLong, kGroundStation)}) {
    expire_flows();
    EXPECT_EQ(classify_mavlink(make_mavlink_frame(kAttitude)).traffic_class, kPosition);
    EXPECT_EQ(classify_mavlink(frame).traffic_class, kCommand);
    for (int i = 0; i < 100; ++i, now += 1s) {
      ASSERT_EQ(classify_mavlink(make_mavlink_frame(kLogData, {255, 190, true})).traffic_class, kCommand);
    }
  }
}

TEST_F(MavlinkFlowTest, KeepsOnlyCommandsAndHeartbeatsInTheClassOfStickInput) {
  // Returns the class on a radio.
  const auto get_class = [&](std::uint32_t id, MavlinkSender sender) {
    const Classification result = classify_mavlink(make_mavlink_frame(id, sender));
    EXPECT_EQ(result.traffic_class == kCommand, sender.system_id == kGroundStation.system_id) << "message " << id;
    return result.radio_class.value_or(result.traffic_class);
  };
  for (const auto id : {kManualControl, kHeartbeat, kCommandLong, kCommandAck}) {
    EXPECT_EQ(get_class(id, kGroundStation), kCommand) << "message " << id;
  }
  EXPECT_EQ(get_class(kMissionItemInt, kGroundStation), kPosition);
  EXPECT_EQ(get_class(kParamRequestList, kGroundStation), kPosition);
  EXPECT_EQ(get_class(kLogData, kGroundStation), kDefault);
  EXPECT_EQ(get_class(kAttitude, {.system_id = 2}), kPosition);  // From a router.
  EXPECT_EQ(get_class(kManualControl, kGroundStation), kCommand);

  const Bytes item = make_mavlink_frame(kMissionItemInt, kGroundStation);
  for (const Bytes& part : split_bytes(item, 15)) EXPECT_EQ(classify_mavlink(part).traffic_class, kCommand);
  EXPECT_EQ(get_class(kMissionItemInt, kGroundStation), kCommand);
}

TEST_F(MavlinkFlowTest, KeepsRoutedTelemetryOutOfTheCommandClassWithoutStickInput) {
  for (const MavlinkSender controller : {kGroundStation, MavlinkSender{.system_id = 7, .component_id = 191}}) {
    expire_flows();
    for (const auto id : {kCommandLong, kHeartbeat, kMissionItemInt, kAttitude}) {
      EXPECT_EQ(classify_mavlink(make_mavlink_frame(id, controller)).traffic_class, kCommand) << "message " << id;
      for (const auto routed_id : {kHeartbeat, kAttitude, kLogData}) {
        EXPECT_EQ(classify_mavlink(make_mavlink_frame(routed_id, {.system_id = 2})).traffic_class, kPosition);
      }
    }
  }
}

TEST_F(MavlinkFlowTest, KeepsSignedRoutedTelemetryOutOfTheCommandClassUnlessItCouldBeOvertaken) {
  const Bytes sticks = make_mavlink_frame(kManualControl, {255, 190, true});
  const Bytes routed = make_mavlink_frame(kAttitude, {.system_id = 2, .is_signed = true});
  EXPECT_EQ(classify_mavlink(sticks).traffic_class, kCommand);
  EXPECT_EQ(classify_mavlink(routed).traffic_class, kPosition);
  EXPECT_EQ(classify_mavlink(concatenate_bytes({sticks, routed})).traffic_class, kCommand);
  EXPECT_EQ(classify_mavlink(routed).traffic_class, kCommand);
}

TEST_F(MavlinkFlowTest, KeepsEveryMessageOfEachControllerInTheCommandClass) {
  const MavlinkSender station{254, 230};
  EXPECT_EQ(classify_mavlink(make_mavlink_frame(kHeartbeat, station, {0, 0, 0, 0, 6, 8, 0, 0, 3})).traffic_class,
            kCommand);
  std::vector<MavlinkSender> controllers = {station};
  for (std::uint8_t system_id = 10; system_id < 20; ++system_id) {
    for (const MavlinkSender sender : controllers) {
      ASSERT_EQ(classify_mavlink(make_mavlink_frame(kMissionItemInt, sender)).traffic_class, kCommand);
    }
    controllers.push_back({system_id, 191});
    classify_mavlink(make_mavlink_frame(system_id % 2 == 0 ? kCommandLong : kManualControl, controllers.back()));
  }
}

TEST_F(MavlinkFlowTest, KeysADatagramByItsRarestState) {
  const Bytes frequent = make_mavlink_frame(kAttitude);
  const Bytes rare = make_mavlink_frame(kGlobalPosition);
  const std::uint64_t frequent_key = classify_mavlink(frequent).supersession_key;
  const std::uint64_t rare_key = classify_mavlink(rare).supersession_key;
  for (int period = 1; period < 40; ++period) {
    for (int i = 0; i < period; ++i) ASSERT_EQ(classify_mavlink(frequent).supersession_key, frequent_key);
    const Bytes both = period % 2 == 0 ? concatenate_bytes({frequent, rare}) : concatenate_bytes({rare, frequent});
    ASSERT_EQ(classify_mavlink(both).supersession_key, rare_key) << "period=" << period;
  }
}

TEST_F(MavlinkFlowTest, RecognizesAHeartbeatBehindOtherFramesOnAnyPort) {
  Bytes frames;
  for (int count = 1; count < 10; ++count) {
    frames = concatenate_bytes({frames, make_mavlink_frame(kAttitude, {}, draw_bytes(28))});
    expire_flows();
    const Bytes datagram = concatenate_bytes({frames, make_verified_heartbeat()});
    EXPECT_EQ(classify_udp("10.0.0.2:2000", concatenate_bytes({{0, 3}, datagram})).traffic_class, kDefault);
    EXPECT_EQ(classify_udp("10.0.0.2:2000", datagram).traffic_class, kPosition) << "count=" << count;
  }
}

TEST_F(MavlinkFlowTest, IgnoresAnAutopilotsEchoOfTheSticks) {
  for (const auto id : {kAttitude, kManualControl, kLogData, kHeartbeat}) {
    EXPECT_EQ(classify_mavlink(make_mavlink_frame(id)).traffic_class, kPosition) << "message " << id;
  }
  EXPECT_EQ(classify_mavlink(make_mavlink_frame(kManualControl, {.component_id = 191})).traffic_class, kCommand);
}

TEST_F(MavlinkFlowTest, ServesOnlyAFastDownloadAfterVideo) {
  const Bytes frame = make_mavlink_frame(kLogData, {}, Bytes(97));
  for (const int rate_kbit : {20, 60, 200, 400, 1000, 20'000}) {
    expire_flows();
    int change_count = 0;
    TrafficClass traffic_class = kPosition;
    for (const TimePoint end_time = now + 5s; now < end_time; now += 8000us * std::ssize(frame) / rate_kbit) {
      const TrafficClass previous_class = std::exchange(traffic_class, classify_mavlink(frame).traffic_class);
      change_count += previous_class != traffic_class ? 1 : 0;
    }
    EXPECT_EQ(traffic_class, rate_kbit > 256 ? kDefault : kPosition) << rate_kbit;
    EXPECT_LE(change_count, 1) << rate_kbit;
    EXPECT_EQ(classify_mavlink(make_mavlink_frame(kAttitude)).traffic_class, kPosition);
  }
}

TEST_F(MavlinkFlowTest, FindsTheCutFramesInEachDatagramOfADownload) {
  const Bytes frame = make_mavlink_frame(kLogData, {.is_signed = true}, Bytes(97));
  Bytes stream;
  for (int i = 0; i < 2000; ++i) stream.insert(stream.end(), frame.begin(), frame.end());
  for (const std::size_t size : {frame.size(), 3 * frame.size(), std::size_t{50}, std::size_t{1024}}) {
    expire_flows();
    std::size_t count = 0;
    std::size_t end = 0;
    for (const Bytes& datagram : split_bytes(stream, size)) {
      const std::size_t rest_size = (frame.size() - end % frame.size()) % frame.size();
      end += datagram.size();
      const std::optional<MavlinkCuts> cuts = classify_mavlink(datagram).download_cuts;
      if (!cuts) continue;
      ++count;
      ASSERT_EQ(cuts->has_frame_boundary, rest_size <= datagram.size()) << "size=" << size;
      ASSERT_EQ(cuts->head_size, std::min(rest_size, datagram.size())) << "size=" << size;
      ASSERT_EQ(cuts->tail_size, cuts->has_frame_boundary ? end % frame.size() : 0) << "size=" << size;
    }
    EXPECT_GT(count, 0U) << "size=" << size;
  }
}

TEST_F(MavlinkFlowTest, DecidesTheClassFromWhicheverMessageComesFirst) {
  const auto classify_first = [&](const Bytes& frame) {
    expire_flows();
    return classify_mavlink(frame).traffic_class;
  };
  for (const auto id : {kHeartbeat, kCommandAck, kAttitude, kParamValue, kMissionItemInt}) {
    EXPECT_EQ(classify_first(make_mavlink_frame(id)), kPosition) << "message " << id;
    EXPECT_EQ(classify_first(make_mavlink_frame(id, {.component_id = 100})), kPosition) << "message " << id;
    EXPECT_EQ(classify_first(make_mavlink_frame(id, {255, 0})), kCommand) << "message " << id;
    EXPECT_EQ(classify_first(make_mavlink_frame(id, {245, 190})), kCommand) << "message " << id;
  }
  EXPECT_EQ(classify_first(make_mavlink_frame(kHeartbeat, {7, 1}, {0, 0, 0, 0, 6, 8})), kCommand);
  // That heartbeat was a router's copy, in a vehicle's flow.
  EXPECT_EQ(classify_mavlink(make_mavlink_frame(kAttitude)).traffic_class, kPosition);
}

TEST_F(MavlinkFlowTest, ReadsThePayloadWhereItDecidesTheKind) {
  Bytes guided_item(36);
  guided_item[35] = 2;
  EXPECT_EQ(get_traits(kMissionItemInt, kGroundStation, guided_item), PacketTraits{.is_urgent = true});
  expire_flows();
  EXPECT_EQ(get_traits(kParamValue), kTransferTraits);
  EXPECT_EQ(get_traits(kParamValue, {}, {0, 0, 0, 0, 9, 0, 0xff, 0xff, 'A'}), kEventTraits);
  constexpr std::uint32_t kFileTransfer = 110;
  EXPECT_EQ(get_traits(kFileTransfer, {}, {0, 255, 190, 1, 0, 0, 128, 239, 15}), kTransferTraits);
  EXPECT_EQ(get_traits(kFileTransfer, {}, {0, 255, 190, 1, 0, 0, 128, 239, 15, 1}), kEventTraits);
  EXPECT_EQ(get_traits(kFileTransfer, {}, {0, 255, 190, 1, 0, 0, 128, 239, 5}), kEventTraits);
}

TEST_F(MavlinkFlowTest, KeysStateBySenderMessageAndInstance) {
  constexpr std::uint32_t kAdsbVehicle = 246;
  const std::uint64_t key = get_traits(kAdsbVehicle, {}, {1, 2, 0, 0, 9}).supersession_key;
  EXPECT_NE(key, 0U);
  EXPECT_EQ(get_traits(kAdsbVehicle, {.is_signed = true}, {1, 2}).supersession_key, key);
  EXPECT_NE(get_traits(kAdsbVehicle, {}, {1, 3}).supersession_key, key);
  EXPECT_NE(get_traits(kAdsbVehicle, {.system_id = 2}, {1, 2}).supersession_key, key);
  EXPECT_NE(get_traits(kAdsbVehicle, {.component_id = 2}, {1, 2}).supersession_key, key);
  EXPECT_NE(get_traits(kAttitude, {}, {1, 2}).supersession_key, key);
}

TEST_F(MavlinkFlowTest, KeysStateByTheFieldsThatItsDialectMarksAsTheInstance) {
  struct Field {
    std::uint32_t message_id;
    std::size_t offset;
  };
  for (const auto [message_id, offset] : {Field{147, 32},  // BATTERY_STATUS.id
                                          {271, 53},       // CAMERA_FOV_STATUS.stream_id
                                          {290, 42},       // ESC_INFO.index
                                          {295, 10},       // AIRSPEED.id
                                          {296, 38},       // GLOBAL_POSITION_SENSOR.id
                                          {334, 10},       // CELLULAR_STATUS.id
                                          {372, 44},       // BATTERY_INFO.id
                                          {10151, 84},     // LOWEHEISER_GOV_EFI.efi_index
                                          {11060, 13}}) {  // NAMED_VALUE_STRING.name
    Bytes payload(100, 1);
    const std::uint64_t key = get_traits(message_id, {}, payload).supersession_key;
    payload[0] = payload[offset + 1] = 2;
    EXPECT_EQ(get_traits(message_id, {}, payload).supersession_key, key) << "message " << message_id;
    payload[offset] = 2;
    EXPECT_NE(get_traits(message_id, {}, payload).supersession_key, key) << "message " << message_id;
  }
  constexpr std::uint32_t kParamError = 345;
  EXPECT_TRUE(get_traits(kParamError, {}, Bytes(21)).is_urgent);
}

TEST_F(MavlinkFlowTest, GivesAnUnalignedStreamOneClassAndFindsItsEvents) {
  for (const bool is_signed : {false, true}) {
    const auto [stream, event_ends] = make_vehicle_stream(is_signed, 300);
    for (std::size_t size = 1; size <= 1472; size += 1 + size / 8) {
      SCOPED_TRACE(testing::Message() << "datagram_size=" << size);
      expire_flows();
      std::vector<bool> is_urgent;
      for (const Bytes& datagram : split_bytes(stream, size)) {
        const Classification result = classify_mavlink(datagram);
        ASSERT_EQ(result.traffic_class, kPosition);
        is_urgent.push_back(result.is_urgent);
      }
      for (const std::size_t end : event_ends) ASSERT_TRUE(is_urgent[(end - 1) / size]) << "event_end=" << end;
      EXPECT_LE(static_cast<std::size_t>(std::ranges::count(is_urgent, true)), event_ends.size() * (2 + 53 / size));
    }
  }
}

TEST_F(MavlinkFlowTest, JoinsAStreamAnywhereAndKeepsItsClassThroughLostBytes) {
  const Bytes stream = make_vehicle_stream(false, 2000).first;
  for (std::size_t offset = 1; offset < 120; ++offset) {
    expire_flows();
    for (const Bytes& datagram : split_bytes(ByteView(stream).subspan(offset), 1024)) {
      ASSERT_EQ(classify_mavlink(datagram).traffic_class, kPosition) << "offset=" << offset;
      if (random.draw_integer() % 4 == 0) classify_mavlink(draw_bytes(random.draw_integer() % 40));
    }
  }
}

TEST_F(MavlinkFlowTest, GivesOneClassToShortDatagramsThatStartInsideAFrame) {
  for (const bool is_signed : {false, true}) {
    const Bytes stream = make_vehicle_stream(is_signed, 60).first;
    for (std::size_t size = 1; size <= 300; size += 1 + size / 2) {
      for (std::size_t offset = 1; offset < 300; offset += 7) {
        expire_flows();
        for (const Bytes& datagram : split_bytes(ByteView(stream).subspan(offset), size)) {
          ASSERT_EQ(classify_mavlink(datagram).traffic_class, kPosition) << "size=" << size << " offset=" << offset;
        }
      }
    }
  }
}

TEST_F(MavlinkFlowTest, KeepsItsPositionInTheStreamAcrossIpFragments) {
  const Bytes stream = make_vehicle_stream(true, 500).first;
  std::uint16_t ip_id = 0;
  for (const Bytes& datagram : split_bytes(stream, 1472)) {
    for (const Bytes& packet : fragment_udp_datagram(14550, datagram, 1400, ++ip_id)) {
      const Classification result = classify_packet(packet);
      ASSERT_EQ(result.traffic_class, kPosition);
      ASSERT_TRUE(result.supersession_key == 0 || !info.is_fragment);
    }
  }
}

TEST_F(MavlinkFlowTest, RecognizesOtherPortsOnlyByAValidHeartbeat) {
  const Bytes version_1_command = {0xfe, 1, 0, 1, 1, 76, 0, 0, 0};
  EXPECT_EQ(classify_udp("10.0.0.2:2000", version_1_command, 0, "10.0.0.1:14550").traffic_class, kCommand);
  EXPECT_EQ(classify_udp("10.0.0.2:2000", version_1_command).traffic_class, kDefault);
  EXPECT_EQ(classify_udp("10.0.0.2:2000", make_mavlink_frame(kHeartbeat)).traffic_class, kDefault);
  EXPECT_EQ(classify_udp("10.0.0.2:2000", make_verified_heartbeat()).traffic_class, kPosition);
  EXPECT_EQ(classify_udp("10.0.0.2:2000", make_mavlink_frame(kAttitude)).traffic_class, kPosition);
}

TEST_F(MavlinkFlowTest, DoesNotRecognizeOtherContentOnItsPorts) {
  Bytes unknown_flag = make_mavlink_frame(kAttitude);
  unknown_flag[2] = 0x02;
  // Until the flow is longer than four frames of the largest size, it may be the end of one and the start of a run.
  for (std::size_t size = unknown_flag.size(); size < 3000; size += unknown_flag.size()) {
    const Classification result = classify_mavlink(unknown_flag);
    ASSERT_EQ(result.traffic_class, size <= 1120 ? kPosition : kDefault) << "size=" << size;
    ASSERT_EQ(PacketTraits(result), PacketTraits());
    ASSERT_FALSE(result.accepts_radio_status);
    ASSERT_EQ(result.previous_class == kPosition, size > 1120 && size - unknown_flag.size() <= 1120) << "size=" << size;
  }
  expire_flows();
  for (int i = 0; i < 3000; ++i) ASSERT_EQ(classify_mavlink(draw_bytes(1200)).traffic_class, kDefault);
}

TEST_F(MavlinkFlowTest, DoesNotTakeASilentCallOnItsPortsForMavlink) {
  for (const std::uint8_t dscp : {44, 46}) {
    for (const std::size_t size : {80, 160, 320, 1000}) {
      expire_flows();
      for (std::uint16_t index = 0; index < 50; ++index) {
        const Bytes packet = make_rtp_packet(index * 160U, false, Bytes(size, 0xfe), 0, index);
        ASSERT_EQ(classify_udp("10.0.0.2:18570", packet, dscp).traffic_class, kVoice) << "size=" << size;
      }
    }
    expire_flows();
    EXPECT_EQ(classify_udp("10.0.0.2:18570", make_mavlink_frame(kCommandLong, kGroundStation), dscp).traffic_class,
              kCommand);
  }
}

TEST_F(MavlinkFlowTest, AppliesTraitsInAConfiguredClass) {
  classifier.set_rules({{.traffic_class = kCommand, .destination_ports = {{14550, 14559}}}});
  EXPECT_NE(get_traits(kAttitude).supersession_key, 0U);
  EXPECT_TRUE(get_traits(kAttitude).is_deferrable);
  EXPECT_EQ(get_traits(kLogData), kTransferTraits);
  classifier.set_rules({{.traffic_class = kDefault}});
  EXPECT_EQ(get_traits(kAttitude), PacketTraits());
}

TEST_F(MavlinkFlowTest, BothEndsAgreeOnTheCommandsInAVehiclesFlowToAGroup) {
  for (const auto id : {kAttitude, kHeartbeat, kCommandLong, kLogData, kManualControl}) {
    const Classification result = classify_udp("239.1.1.1:14550", make_mavlink_frame(id));
    const bool is_command = id == kCommandLong || id == kManualControl;
    EXPECT_EQ(result.traffic_class, kPosition) << "message " << id;
    EXPECT_EQ(result.needs_own_copies, is_command) << "message " << id;
    EXPECT_EQ(classifier.is_command(info), is_command) << "message " << id;
  }
  EXPECT_EQ(classify_udp("239.1.1.2:14550", make_mavlink_frame(kCommandLong, kGroundStation)).traffic_class, kCommand);
}

}  // namespace
}  // namespace kestrel
