// A camera's two RTP streams, as one viewer receives them.
#include <gmock/gmock.h>

#include "../traffic/packet_builder.hpp"
#include "engine_network.hpp"
#include "traffic/rtp.hpp"

namespace kestrel {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr std::uint16_t kMainPort = 5600;
constexpr std::uint16_t kFallbackPort = 5700;
constexpr int kGroupFrameCount = 30;
constexpr Duration kFrameInterval = 33'333us;

struct Encoder {
  std::uint16_t port = 0;
  std::size_t packet_count = 0;  // In each frame.
  std::uint8_t payload_type = 96;
  std::uint16_t sequence = 0;
  std::uint32_t timestamp = 0;
  std::uint16_t start_count = 0;  // Selects its SSRC and its source port.
  bool is_running = true;
  bool sends_parameter_sets = true;
};

struct Arrival {
  Duration time;
  RtpPacket rtp;
  std::uint16_t port = 0;
  std::uint16_t source_port = 0;
  std::uint16_t origin_port = 0;
  bool is_parameter_set = false;
};

void restart_encoder(Encoder& encoder) {
  ++encoder.start_count;
  encoder.sequence -= 9000;
  encoder.timestamp -= 500'000'000;
  encoder.is_running = true;
}

class VideoFallbackTest : public testing::Test {
 protected:
  VideoFallbackTest() {
    network.get_host(0).settings.rules.push_back({.traffic_class = TrafficClass::kVideo,
                                                  .destination_ports = {{kMainPort, kMainPort}},
                                                  .fallback_ports = {{kFallbackPort, kFallbackPort}}});
    network.faulty_index = 0;  // The network's checker expects unmodified packets.
    network.observe_delivery = [this](ByteView packet) {
      const PacketInfo info = parse_ip_packet(packet).value();
      const RtpPacket rtp = parse_rtp_packet(info.payload).value();
      arrivals.push_back({network.get_time(), rtp, info.key.destination_port, info.key.source_port,
                          static_cast<std::uint16_t>(ByteReader(rtp.payload.last(2)).read_integer(2)),
                          rtp.payload[0] == 0x67});
    };
    network.start_engines();
  }

  // Each payload ends with the encoder's port.
  void send_packet(Encoder& encoder, bool has_marker, const Bytes& unit) {
    UdpTemplate header =
        TestFlow{.source_port = static_cast<std::uint16_t>(encoder.port + 1000 + encoder.start_count)}.make_template();
    header.key.destination_port = encoder.port;
    if (group) header.key.destination = *group;
    Bytes payload =
        make_rtp_packet(encoder.timestamp, has_marker, concatenate_bytes({unit, encode_integer(encoder.port, 2)}),
                        encoder.payload_type, encoder.sequence++);
    payload[11] = encoder.payload_type + 2 * encoder.start_count;  // A byte of the SSRC.
    network.get_host(0).submit_input([packet = make_udp_packet(header, payload)](ShardedEngine& engine, TimePoint now) {
      engine.handle_host_packet(packet, now, now);
    });
  }

  void send_frame(Encoder& encoder, bool is_keyframe) {
    encoder.timestamp += 3000;
    if (!encoder.is_running) return;
    if (is_keyframe && encoder.sends_parameter_sets) send_packet(encoder, false, {0x67, 66, 0, 30});
    for (std::size_t index = 0; index < encoder.packet_count; ++index) {
      const bool is_last = index + 1 == encoder.packet_count;
      Bytes unit(encoder.port == kMainPort ? 1100 : 500, 0x88);
      unit[0] = 0x7c;
      unit[1] = (index == 0 ? 0x80 : 0) | (is_last ? 0x40 : 0) | (is_keyframe ? 5 : 1);
      send_packet(encoder, is_last, unit);
    }
  }

  // The two streams have their keyframes together, and the small frame leaves first.
  void run_camera(int seconds, double rate_kbit) {
    network.media[0].rate_kbit = rate_kbit;
    for (int index = 0; index < seconds * kGroupFrameCount; ++index) {
      send_frame(small, index % kGroupFrameCount == 0);
      network.run_for(5ms);
      send_frame(main, index % kGroupFrameCount == 0);
      network.run_for(kFrameInterval - 5ms);
    }
  }

  // Checks that the arrivals form one RTP stream, and returns the encoder of each run of packets. With
  // `has_new_connection`, a run after a gap in the sequence numbers may start within a group of pictures.
  std::vector<std::uint16_t> check_stream(bool has_new_connection = false) {
    std::vector<std::uint16_t> origins = {arrivals.at(0).origin_port};
    for (std::size_t index = 1; index < arrivals.size(); ++index) {
      const Arrival& previous = arrivals[index - 1];
      const Arrival& arrival = arrivals[index];
      const bool is_switch = arrival.origin_port != previous.origin_port;
      if (is_switch) origins.push_back(arrival.origin_port);
      const bool has_gap = static_cast<std::uint16_t>(arrival.rtp.sequence - previous.rtp.sequence) > 1;
      EXPECT_TRUE(!is_switch || (has_new_connection && has_gap) || arrival.is_parameter_set) << index;
      EXPECT_EQ(std::tuple(arrival.port, arrival.source_port, arrival.rtp.ssrc, arrival.rtp.payload_type),
                std::tuple(kMainPort, previous.source_port, previous.rtp.ssrc, main.payload_type));
      EXPECT_GT(static_cast<std::int16_t>(arrival.rtp.sequence - previous.rtp.sequence), 0) << index;
      const auto step = static_cast<std::int32_t>(arrival.rtp.timestamp - previous.rtp.timestamp);
      EXPECT_GE(step, is_switch ? 1 : 0) << index;
      EXPECT_NEAR(step / 90'000.0, to_seconds(arrival.time - previous.time), 0.25) << index;
    }
    return origins;
  }

  StreamStatus get_stream_status() { return network.get_host(0).get_peer_status(1).streams.at(0); }

  EngineNetwork network{2, {make_lte()}};
  Encoder main{kMainPort, 15, 96, 65'000, 4'294'000'000};
  Encoder small{kFallbackPort, 2, 97, 7, 1234};
  std::vector<Arrival> arrivals;
  std::optional<IpAddress> group;  // Replaces the viewer's address.
};

TEST_F(VideoFallbackTest, OnlyTheUnmodifiedMainStreamIsSentWhileItFits) {
  run_camera(5, 20'000);
  EXPECT_THAT(check_stream(), ElementsAre(kMainPort));
  EXPECT_EQ(arrivals.front().rtp.sequence, 65'000);
  EXPECT_FALSE(get_stream_status().is_on_fallback);
  EXPECT_EQ(get_stream_status().fallback_problem, "");
}

TEST_F(VideoFallbackTest, SwitchesAtKeyframesInBothDirections) {
  run_camera(4, 20'000);
  run_camera(10, 1500);
  EXPECT_TRUE(get_stream_status().is_on_fallback);
  run_camera(15, 20'000);
  EXPECT_THAT(check_stream(), ElementsAre(kMainPort, kFallbackPort, kMainPort));
  for (std::size_t index = 1; index < arrivals.size(); ++index) {
    EXPECT_LT(arrivals[index].time - arrivals[index - 1].time, 1100ms) << index;
  }
}

TEST_F(VideoFallbackTest, ReplacesAMainStreamThatPauses) {
  run_camera(3, 20'000);
  main.is_running = false;
  run_camera(4, 20'000);
  main.is_running = true;
  run_camera(8, 20'000);
  EXPECT_THAT(check_stream(), ElementsAre(kMainPort, kFallbackPort, kMainPort));
}

TEST_F(VideoFallbackTest, HidesTheRestartsOfBothEncoders) {
  run_camera(3, 20'000);
  main.is_running = false;
  run_camera(3, 20'000);
  restart_encoder(small);
  run_camera(3, 20'000);
  restart_encoder(main);
  run_camera(6, 20'000);
  restart_encoder(main);
  run_camera(2, 20'000);
  EXPECT_THAT(check_stream(), ElementsAre(kMainPort, kFallbackPort, kMainPort));
  for (std::size_t index = 1; index < arrivals.size(); ++index) {
    EXPECT_LT(arrivals[index].time - arrivals[index - 1].time, 1100ms) << index;
  }
  EXPECT_LT(network.get_time() - arrivals.back().time, 100ms);
}

TEST_F(VideoFallbackTest, HidesARestartOfTheEncoderBeforeTheFirstSwitch) {
  run_camera(3, 20'000);
  restart_encoder(main);
  run_camera(3, 20'000);
  EXPECT_THAT(check_stream(), ElementsAre(kMainPort));
  network.run_for(200ms);
  EXPECT_EQ(arrivals.size(), 6 * (kGroupFrameCount * main.packet_count + 1));
}

TEST_F(VideoFallbackTest, ARestartedEncodersReportsHaveTheSsrcAndClockOfTheOutput) {
  run_camera(3, 20'000);
  restart_encoder(main);
  run_camera(2, 20'000);
  network.run_for(200ms);
  const auto make_report = [](std::uint32_t ssrc, std::uint32_t timestamp) {
    const Bytes source = encode_integer(ssrc, 4);
    return concatenate_bytes({{0x80, 200, 0, 6},
                              source,
                              Bytes(8, 1),
                              encode_integer(timestamp, 4),
                              Bytes(8),
                              {0x81, 202, 0, 2},
                              source,
                              Bytes(4)});
  };
  Bytes received;
  network.observe_delivery = [&](ByteView packet) { received = copy_bytes(parse_ip_packet(packet).value().payload); };
  const RtpPacket& output = arrivals.back().rtp;
  UdpTemplate header = TestFlow{}.make_template();
  header.key.destination_port = kMainPort + 1;
  network.send_packet(0, make_udp_packet(header, make_report(output.ssrc + 2, main.timestamp)));
  network.run_for(200ms);
  EXPECT_EQ(received, make_report(output.ssrc, output.timestamp));

  // The first report of the next restart precedes that encoder's first frame.
  received.clear();
  network.run_for(1s);
  network.send_packet(0, make_udp_packet(header, make_report(output.ssrc + 4, 12345)));
  network.run_for(200ms);
  EXPECT_THAT(received, testing::IsEmpty());
}

TEST_F(VideoFallbackTest, HidesARestartThatKeepsTheSsrc) {
  run_camera(3, 20'000);
  restart_encoder(main);
  main.start_count = 0;
  run_camera(3, 20'000);
  EXPECT_THAT(check_stream(), ElementsAre(kMainPort));
  EXPECT_LT(network.get_time() - arrivals.back().time, 100ms);
}

TEST_F(VideoFallbackTest, ARestartedEncoderWithoutParameterSetsIsStillSent) {
  main.sends_parameter_sets = false;
  run_camera(3, 20'000);
  restart_encoder(main);
  run_camera(3, 20'000);
  EXPECT_THAT(check_stream(), ElementsAre(kMainPort));
  EXPECT_LT(network.get_time() - arrivals.back().time, 100ms);
}

TEST_F(VideoFallbackTest, AnEncoderThatRestartsWithAnotherPayloadTypeStartsANewStream) {
  for (const std::uint8_t payload_type : {98, 100}) {
    run_camera(3, 20'000);
    // The second change follows a switch.
    main.is_running = payload_type == 98;
    run_camera(3, 20'000);
    restart_encoder(main);
    main.payload_type = payload_type;
    run_camera(2, 20'000);
    arrivals.clear();
    run_camera(2, 20'000);
    network.run_for(200ms);
    EXPECT_THAT(check_stream(), ElementsAre(kMainPort));
    EXPECT_EQ(static_cast<std::uint16_t>(arrivals.back().rtp.sequence + 1), main.sequence);
  }
}

TEST_F(VideoFallbackTest, HidesARebootOfTheCameraThatOutlastsItsFlow) {
  run_camera(3, 20'000);
  main.is_running = small.is_running = false;
  run_camera(30, 20'000);
  restart_encoder(main);
  restart_encoder(small);
  run_camera(4, 20'000);
  EXPECT_EQ(check_stream().back(), kMainPort);
  EXPECT_LT(network.get_time() - arrivals.back().time, 100ms);
}

TEST_F(VideoFallbackTest, HidesARestartOfTheEncoderWhileTheViewerIsDown) {
  run_camera(3, 20'000);
  network.get_host(1).stop_engine();
  run_camera(2, 20'000);
  main.is_running = false;
  network.get_host(1).start_engine();
  run_camera(2, 20'000);
  restart_encoder(main);
  run_camera(4, 20'000);
  EXPECT_EQ(check_stream(true).back(), kMainPort);
  EXPECT_LT(network.get_time() - arrivals.back().time, 100ms);
}

TEST_F(VideoFallbackTest, TheSmallStreamKeepsTheMainPortWhenTheViewerRestarts) {
  run_camera(3, 20'000);
  main.is_running = false;
  run_camera(3, 20'000);
  network.get_host(1).start_engine();
  run_camera(6, 20'000);
  EXPECT_THAT(check_stream(true), ElementsAre(kMainPort, kFallbackPort));
  EXPECT_LT(network.get_time() - arrivals.back().time, 100ms);
}

TEST_F(VideoFallbackTest, ASmallStreamThatReturnsAloneAndWasNeverSplicedKeepsItsPort) {
  main.sends_parameter_sets = false;
  run_camera(3, 20'000);
  main.is_running = small.is_running = false;
  run_camera(30, 20'000);
  small.is_running = true;
  run_camera(5, 20'000);
  EXPECT_EQ(arrivals.back().port, kFallbackPort);
}

TEST_F(VideoFallbackTest, AReloadChangesThePriorityOfTheRunningStream) {
  run_camera(3, 20'000);
  TestHost& host = network.get_host(0);
  host.settings.rules.back().priority = 3;
  host.reload_settings();
  run_camera(3, 20'000);
  EXPECT_EQ(get_stream_status().priority, 3);
  EXPECT_THAT(check_stream(), ElementsAre(kMainPort));
}

TEST_F(VideoFallbackTest, AGroupGetsOnlyTheMainStreamAndTheStatusSaysWhy) {
  group = get_group_address();
  network.enable_multicast(0);
  network.start_engines();
  run_camera(5, 20'000);
  EXPECT_THAT(check_stream(), ElementsAre(kMainPort));
  EXPECT_THAT(get_stream_status().fallback_problem, HasSubstr("unicast"));
}

// The parameter is the index of the node that restarts.
class VideoFallbackRestartTest : public VideoFallbackTest, public testing::WithParamInterface<std::size_t> {
 protected:
  // Returns the encoder of the last packet before the restart.
  std::uint16_t check_stream_across_restart() {
    const Arrival last = arrivals.back();
    network.get_host(GetParam()).start_engine();
    run_camera(4, 20'000);
    // A new flow has the source port of the restarted encoder.
    for (Arrival& arrival : arrivals) arrival.source_port = 0;
    check_stream(true);
    EXPECT_GT(arrivals.back().time, last.time + 3s);
    EXPECT_EQ(arrivals.back().origin_port, kMainPort);
    return last.origin_port;
  }
};

TEST_P(VideoFallbackRestartTest, StillHidesAnEarlierRestartOfTheEncoder) {
  run_camera(3, 20'000);
  main.is_running = false;
  run_camera(3, 20'000);
  restart_encoder(main);
  run_camera(6, 20'000);
  EXPECT_EQ(check_stream_across_restart(), kMainPort);
  EXPECT_EQ(check_stream_across_restart(), kMainPort);
  EXPECT_LE(network.get_host(0).splice_anchor_change_count, 2);
}

TEST_P(VideoFallbackRestartTest, HidesAnEncoderThatRestartedDuringALongFallback) {
  run_camera(3, 20'000);
  run_camera(5, 1500);
  restart_encoder(main);
  run_camera(110, 1500);
  EXPECT_EQ(check_stream_across_restart(), kFallbackPort);
  EXPECT_EQ(network.get_host(0).splice_anchor_change_count, 1);
}

INSTANTIATE_TEST_SUITE_P(Nodes, VideoFallbackRestartTest, testing::Values(0, 1));

// A restart ends the rewriting, and a player discards the packets that follow a step back.
TEST_F(VideoFallbackTest, SequenceNumbersAdvanceAcrossARestartAfterALongFallback) {
  run_camera(3, 20'000);
  run_camera(110, 1500);
  network.get_host(1).start_engine();
  const std::size_t count = arrivals.size();
  run_camera(3, 20'000);
  EXPECT_EQ(arrivals.at(count - 1).origin_port, kFallbackPort);
  for (std::size_t index = count; index < arrivals.size(); ++index) {
    ASSERT_GT(static_cast<std::int16_t>(arrivals[index].rtp.sequence - arrivals[index - 1].rtp.sequence), 0);
  }
  EXPECT_EQ(arrivals.back().origin_port, kMainPort);
}

TEST_F(VideoFallbackTest, SaysWhyAStreamWithoutParameterSetsIsNotSwitched) {
  main.sends_parameter_sets = false;
  run_camera(3, 20'000);
  run_camera(5, 1500);
  EXPECT_THAT(check_stream(), ElementsAre(kMainPort));
  EXPECT_THAT(get_stream_status().fallback_problem, HasSubstr("parameter sets"));
}

TEST_F(VideoFallbackTest, ReturnsOnlyAtAKeyframeWithParameterSets) {
  run_camera(3, 20'000);
  run_camera(5, 1500);
  main.sends_parameter_sets = false;
  run_camera(15, 20'000);
  EXPECT_THAT(check_stream(), ElementsAre(kMainPort, kFallbackPort));
}

TEST_F(VideoFallbackTest, ASmallStreamWithoutAMainOneKeepsItsPort) {
  main.is_running = false;
  run_camera(5, 20'000);
  ASSERT_GT(arrivals.size(), 100);
  EXPECT_EQ(arrivals.back().port, kFallbackPort);
}

}  // namespace
}  // namespace kestrel
