// What the engine does with the traits of MAVLink, TAK and video packets, and with flows that compete for resources.
#include "../traffic/classifier_fixture.hpp"
#include "network_assertions.hpp"
#include "traffic/transport_stream.hpp"

namespace kestrel {
namespace {

using enum TrafficClass;

class ClientTrafficTest : public testing::Test {
 protected:
  struct Arrival {
    FlowKey key;
    Bytes payload;
    Duration time;
  };

  void start_network(std::vector<TestMedium> media) {
    network.emplace(2, std::move(media));
    network->start_engines();
    network->observe_delivery = [this](ByteView packet) {
      const PacketInfo info = parse_ip_packet(packet).value();
      arrivals.push_back({info.key, {info.payload.begin(), info.payload.end()}, network->get_time()});
    };
  }

  // From node 0 to node 1, with a class from the built-in rules.
  void send_datagram(std::uint16_t port, const Bytes& payload) {
    UdpTemplate header = TestFlow{}.make_template();
    header.key.destination_port = port;
    network->send_packet(0, make_udp_packet(header, payload));
  }

  // Sends one frame of H.264 in packets of 1,200 bytes, and lets its 40 ms pass.
  void send_rtp_frame(bool is_keyframe, std::size_t packet_count) {
    const auto send_rtp = [&](bool has_marker, const Bytes& payload) {
      send_datagram(5600, make_rtp_packet(timestamp_, has_marker, payload, 96, sequence_++));
      ++rtp_count;
    };
    timestamp_ += 3600;
    if (is_keyframe) send_rtp(false, {0x67, 66, 0, 31});
    network->run_for(2ms);
    for (std::size_t i = 0; i < packet_count; ++i) {
      const bool is_last = i + 1 == packet_count;
      const auto header = static_cast<std::uint8_t>((is_keyframe ? 5 : 1) | (i == 0 ? 0x80 : is_last ? 0x40 : 0));
      send_rtp(is_last, concatenate_bytes({{0x7c, header}, Bytes(1186, 0x88)}));
    }
    network->run_for(38ms);
  }

  Bytes draw_bytes(std::size_t size) {
    Bytes bytes(size);
    network->random.fill_bytes(bytes);
    return bytes;
  }

  [[nodiscard]] std::size_t count_arrivals(auto&& predicate) const {
    return static_cast<std::size_t>(std::ranges::count_if(arrivals, predicate));
  }

  std::optional<EngineNetwork> network;
  std::vector<Arrival> arrivals;
  std::size_t rtp_count = 0;

 private:
  std::uint32_t timestamp_ = 0;
  std::uint16_t sequence_ = 0;
};

TEST_F(ClientTrafficTest, LogDownloadLeavesHeartbeatsAndOrderIntactAndReportsTheQueue) {
  start_network({make_radio()});
  for (int step = 0; step < 2000; ++step, network->run_for(5ms)) {
    send_datagram(14550, make_mavlink_frame(step % 200 == 0 ? kHeartbeat : kLogData, {.is_signed = true},
                                            network->make_payload(step % 200 == 0 ? 9 : 97)));
  }
  network->run_for(3s);
  const auto is_radio_status = [](const Arrival& arrival) { return arrival.key.source_port == 14550; };
  EXPECT_GT(count_arrivals(is_radio_status), 10U);
  std::erase_if(arrivals, is_radio_status);
  EXPECT_EQ(count_arrivals([](const Arrival& arrival) { return arrival.payload[7] == kHeartbeat; }), 10U);
  EXPECT_GT(arrivals.size(), 350U);
  EXPECT_THAT(network->checker.get_violations(), testing::Each(testing::Not(testing::HasSubstr("order"))));
}

TEST_F(ClientTrafficTest, AlertPassesABurstOfTracksOnARadio) {
  start_network({make_radio()});
  for (int track = 0; track < 30; ++track) {
    send_datagram(6969, encode_text("<event type='a-f' uid='" + std::to_string(track) + "'>" + std::string(700, ' ') +
                                    "</event>"));
  }
  network->run_for(20ms);
  const Bytes alert = encode_text("<event type='b-a-o-tbl' uid='x'></event>");
  send_datagram(6969, alert);
  network->run_for(400ms);
  EXPECT_EQ(count_arrivals([&](const Arrival& arrival) { return arrival.payload == alert; }), 1U);
}

TEST_F(ClientTrafficTest, TracksThatExceedALinkTakeTurns) {
  for (const Duration delay : {35ms, 150ms, 300ms}) {
    for (const auto& [rate_kbit, track_count] : {std::pair{128, 60}, {128, 150}, {512, 300}}) {
      for (const bool is_burst : {false, true}) {
        SCOPED_TRACE(testing::Message() << "delay_ms=" << delay / 1ms << " rate_kbit=" << rate_kbit
                                        << " track_count=" << track_count << " is_burst=" << is_burst);
        start_network({{"link", delay, 0, static_cast<double>(rate_kbit)}});
        for (int second = 0; second < 50; ++second) {
          if (second == 10) arrivals.clear();
          for (int track = 0; track < track_count; ++track) {
            std::string event =
                "<event type='a-f' uid='" + std::to_string(1000 + track) + "'>" + std::to_string(second);
            event.resize(292, ' ');
            send_datagram(6969, encode_text(event + "</event>"));
            if (!is_burst) network->run_for(1'000'000us / track_count);
          }
          if (is_burst) network->run_for(1s);
        }
        std::set<Bytes> uids;
        for (const Arrival& arrival : arrivals) uids.emplace(arrival.payload.begin(), arrival.payload.begin() + 28);
        // A burst can use the link only for its deadline, which a long delay nearly fills.
        EXPECT_GE(std::ssize(uids), delay < 100ms ? track_count : track_count * 2 / 3);
      }
    }
  }
}

TEST_F(ClientTrafficTest, AlertSurvivesAnOutageThatATrackDoesNot) {
  for (const Duration outage : {700ms, 1000ms, 1400ms}) {
    arrivals.clear();
    start_network({make_mesh()});
    network->media[0].is_up = {false, false};
    const Bytes alert = encode_text("<event type='b-a-o-tbl' uid='x'></event>");
    send_datagram(6969, alert);
    send_datagram(6969, encode_text("<event type='a-f' uid='y'></event>"));
    network->run_for(outage);
    network->media[0].is_up = {true, true};
    network->run_for(5s);
    ASSERT_EQ(arrivals.size(), 1U) << "outage=" << outage.count();
    EXPECT_EQ(arrivals[0].payload, alert);
  }
}

TEST_F(ClientTrafficTest, AlertWaitsForAHandshakeLongerThanATrack) {
  for (const Duration delay : {260ms, 280ms, 300ms}) {
    arrivals.clear();
    start_network({{"link", delay}});
    network->get_host(0).stop_engine();
    network->get_host(0).start_engine();
    const Bytes alert = encode_text("<event type='b-a-o-tbl' uid='x'></event>");
    send_datagram(6969, alert);
    send_datagram(6969, encode_text("<event type='a-f' uid='y'></event>"));
    network->run_for(5s);
    ASSERT_EQ(arrivals.size(), 1U) << "delay=" << delay.count();
    EXPECT_EQ(arrivals[0].payload, alert);
  }
}

TEST_F(ClientTrafficTest, SmallTelemetryMessagesShareSerialFrames) {
  start_network({{"radio", 10ms, 0, 23, LinkType::kSerial}});
  for (int i = 0; i < 1400; ++i, network->run_for(15ms)) {
    send_datagram(14550, make_mavlink_frame(kAttitude, {}, network->make_payload(16)));
  }
  network->run_for(1s);
  EXPECT_EQ(count_arrivals([](const Arrival& arrival) { return arrival.key.destination_port == 14550; }), 1400U);
}

TEST_F(ClientTrafficTest, BurstOfRequestsCrossesARadioBesideSticks) {
  start_network({{"radio", 10ms, 0, 23, LinkType::kSerial}});
  constexpr std::uint32_t kParameterRequestRead = 20;
  for (int step = 0; step < 100; ++step, network->run_for(40ms)) {
    send_datagram(14550, make_mavlink_frame(kManualControl, {}, network->make_payload(11)));
    for (int i = 0; i < (step == 50 ? 10 : 0); ++i) {
      send_datagram(14550, make_mavlink_frame(kParameterRequestRead, {}, network->make_payload(20)));
    }
  }
  EXPECT_EQ(count_arrivals([](const Arrival& arrival) { return arrival.payload[7] == kParameterRequestRead; }), 10U);
}

TEST_F(ClientTrafficTest, TelemetryTakesAGoodRadioBeforeASatellite) {
  for (const double loss : {0.0, 0.4}) {
    arrivals.clear();
    start_network({make_radio(loss), make_satellite()});
    network->run_traffic({{0, 1, kCommand}}, 23, 20ms, 5s);
    std::size_t quick_count = 0;
    for (int i = 0; i < 50; ++i) {
      const Bytes frame = make_mavlink_frame(kAttitude, {}, network->make_payload(16));
      send_datagram(14550, frame);
      network->run_for(200ms);
      quick_count += arrivals.back().payload == frame;
    }
    EXPECT_EQ(quick_count, loss == 0 ? 50U : 0U) << "loss=" << loss;
  }
}

TEST_F(ClientTrafficTest, FirstKeyframeFollowsItsParameterSets) {
  for (const std::size_t packet_count : {10, 38, 80}) {
    arrivals.clear();
    rtp_count = 0;
    start_network({make_mesh()});
    for (int frame = 0; frame < 25; ++frame) send_rtp_frame(frame == 0, frame == 0 ? packet_count : 3);
    network->run_for(1s);
    EXPECT_EQ(arrivals.size(), rtp_count) << "packet_count=" << packet_count;
  }
}

TEST_F(ClientTrafficTest, FirstGroupCrossesAnUnmeasuredSatellite) {
  start_network({{"link", 300ms, 0, 2000}});
  for (int frame = 0; frame < 100; ++frame) send_rtp_frame(frame % 50 == 0, frame % 50 == 0 ? 20 : 3);
  network->run_for(2s);
  EXPECT_EQ(arrivals.size(), rtp_count);
}

TEST_F(ClientTrafficTest, RequestsAKeyframeOnlyAfterAnOutage) {
  start_network({make_mesh()});
  send_datagram(5601, concatenate_bytes({{0x80, 200, 0, 6, 1, 2, 3, 4}, Bytes(20)}));
  const auto is_request = [](const Arrival& arrival) { return arrival.key.source_port == 5601; };
  for (int frame = 0; frame < 50; ++frame) send_rtp_frame(frame == 0, 3);
  network->media[0].is_up = {false, false};
  for (int frame = 0; frame < 25; ++frame) send_rtp_frame(false, 3);
  EXPECT_EQ(count_arrivals(is_request), 0U);
  network->media[0].is_up = {true, true};
  for (int frame = 0; frame < 25 && count_arrivals(is_request) == 0; ++frame) send_rtp_frame(false, 3);
  ASSERT_EQ(count_arrivals(is_request), 1U);
  for (int frame = 0; frame < 75; ++frame) send_rtp_frame(frame == 0, 3);
  EXPECT_EQ(count_arrivals(is_request), 1U);
}

// Each flow of a new connection does, after a restart of either daemon.
TEST_F(ClientTrafficTest, RequestsAKeyframeIfAFlowStartsWithinAGroupOfPictures) {
  start_network({make_mesh()});
  send_datagram(5601, concatenate_bytes({{0x80, 200, 0, 6, 1, 2, 3, 4}, Bytes(20)}));
  const auto is_request = [](const Arrival& arrival) { return arrival.key.source_port == 5601; };
  for (int frame = 0; frame < 10; ++frame) send_rtp_frame(false, 3);
  ASSERT_EQ(count_arrivals(is_request), 1U);
  for (int frame = 0; frame < 75; ++frame) send_rtp_frame(frame == 0, 3);
  EXPECT_EQ(count_arrivals(is_request), 1U);
}

TEST_F(ClientTrafficTest, StreamThatDoesNotFitKeepsItsKeyframes) {
  start_network({{"link", 20ms, 0, 2000}});
  for (int frame = 0; frame < 500; ++frame) send_rtp_frame(frame % 25 == 0, 16);
  const auto ends_keyframe = [](const Arrival& arrival) { return arrival.payload[13] == 0x45; };
  EXPECT_GE(count_arrivals(ends_keyframe), 16U);
}

TEST_F(ClientTrafficTest, OnlyKeyframesThatCannotMeetTheDeadlineExtendIt) {
  for (const std::size_t keyframe_packet_count : {40, 170, 250}) {
    SCOPED_TRACE(keyframe_packet_count);
    start_network({{"link", 40ms, 0, 10'000}});
    for (int frame = 0; frame < 750; ++frame) {
      if (frame == 250) {
        arrivals.clear();
        rtp_count = 0;
      }
      send_rtp_frame(frame % 25 == 0, frame % 25 == 0 ? keyframe_packet_count : 6);
    }
    EXPECT_GE(arrivals.size(), rtp_count * 98 / 100);
    const Duration allowance = network->get_host(0).get_peer_status(1).streams.at(0).keyframe_allowance;
    EXPECT_EQ(allowance > 0us, keyframe_packet_count > 40);
  }
}

TEST_F(ClientTrafficTest, SignedDownloadYieldsOnlyToVideoThatDoesNotFitBesideIt) {
  for (const double rate_kbit : {3000, 4000, 5000, 50'000}) {
    SCOPED_TRACE(testing::Message() << "rate_kbit=" << rate_kbit);
    arrivals.clear();
    rtp_count = 0;
    start_network({{"link", 35ms, 0, rate_kbit}});
    const auto count_messages = [&](std::uint32_t id) {
      return count_arrivals(
          [&](const Arrival& arrival) { return arrival.key.destination_port == 14550 && arrival.payload[7] == id; });
    };
    const auto send_message = [this](std::uint32_t id, std::size_t size) {
      send_datagram(14550, make_mavlink_frame(id, {.is_signed = true}, network->make_payload(size)));
    };
    // 3.9 Mbit/s for 30 s, of which the first 20 s are beside 1.7 Mbit/s of video.
    constexpr int kLogRate = 4000;
    for (int index = 0; index < 30 * kLogRate; ++index) {
      network->schedule_action(4s + index * 250us, [&, index] {
        if (index % kLogRate == 0) send_message(kHeartbeat, 9);
        send_message(kLogData, 97);
      });
    }
    for (int frame = 0; frame < 600; ++frame) send_rtp_frame(frame % 25 == 0, 7);
    const std::size_t count_beside_video = count_messages(kLogData);
    network->run_for(11s);
    EXPECT_GE(count_arrivals([](const Arrival& arrival) { return arrival.key.destination_port == 5600; }),
              rtp_count * 85 / 100);
    EXPECT_EQ(count_messages(kHeartbeat), 30U);
    EXPECT_GE(count_beside_video, rate_kbit > 10'000 ? 19U * kLogRate : 3000U);
    EXPECT_GE(count_messages(kLogData) - count_beside_video, 4U * kLogRate);
  }
}

TEST_F(ClientTrafficTest, UnalignedDownloadYieldsToVideoAndDamagesNoFrame) {
  for (const std::size_t datagram_size : {60, 500, 1024}) {
    for (const double rate_kbit : {4000, 5000}) {
      SCOPED_TRACE(testing::Message() << "rate_kbit=" << rate_kbit << " datagram_size=" << datagram_size);
      arrivals.clear();
      rtp_count = 0;
      start_network({{"link", 35ms, 0, rate_kbit}});
      network->faulty_index = 0;  // The checker knows only whole datagrams.
      // 3.5 Mbit/s for 12 s.
      std::map<Bytes, int> frame_indexes;
      Bytes stream;
      for (int index = 0; index < 48'000; ++index) {
        const bool is_heartbeat = index % 1000 == 0;
        Bytes payload = draw_bytes(is_heartbeat ? 9 : 97);
        // Otherwise about one short datagram in 65,536 would look like a whole frame.
        for (std::uint8_t& byte : payload) byte &= 0x7f;
        const Bytes frame = make_mavlink_frame(is_heartbeat ? kHeartbeat : kLogData, {}, payload);
        frame_indexes[frame] = index;
        stream.insert(stream.end(), frame.begin(), frame.end());
      }
      Duration delay = 4s;
      for (const Bytes& datagram : split_bytes(stream, datagram_size)) {
        network->schedule_action(delay += from_seconds(static_cast<double>(datagram_size) / 436'000),
                                 [this, datagram] { send_datagram(14550, datagram); });
      }
      for (int frame = 0; frame < 450; ++frame) send_rtp_frame(frame % 25 == 0, 7);
      EXPECT_GE(count_arrivals([](const Arrival& arrival) { return arrival.key.destination_port == 5600; }),
                rtp_count * 85 / 100);
      Bytes received;
      for (const Arrival& arrival : arrivals) {
        if (arrival.key.destination_port == 14550) std::ranges::copy(arrival.payload, std::back_inserter(received));
      }
      // In its first 3 s the download overloads the link, which drops datagrams. After that every frame is whole.
      constexpr int kFirstIndex = 12'000;
      int last_index = -1;
      std::map<std::uint32_t, std::size_t> counts;
      for (ByteView rest = received; rest.size() > 1;) {
        const ByteView frame = rest.first(std::min<std::size_t>(rest.size(), rest[1] + 12));
        const auto entry = frame_indexes.find({frame.begin(), frame.end()});
        const bool is_whole = entry != frame_indexes.end();
        if (!is_whole && frame.size() == rest.size() && last_index >= kFirstIndex) break;
        ASSERT_TRUE(is_whole ? std::exchange(last_index, entry->second) < entry->second : last_index < kFirstIndex)
            << "after frame " << last_index;
        if (is_whole && last_index >= kFirstIndex) ++counts[frame[7]];
        rest = rest.subspan(is_whole ? frame.size() : 1);
      }
      EXPECT_EQ(counts[kHeartbeat], 36U);
      EXPECT_GE(counts[kLogData], 1500U);
    }
  }
}

TEST_F(ClientTrafficTest, ShedTransportStreamKeepsItsAudio) {
  start_network({{"link", 20ms, 0, 1000}});
  std::uint8_t counter = 0;
  const auto make_packet = [&](std::uint8_t pid, const Bytes& start) {
    const Bytes header = {0x47, static_cast<std::uint8_t>(start.empty() ? 0 : 0x40), pid,
                          static_cast<std::uint8_t>(0x10 | (counter++ & 0xf))};
    return concatenate_bytes({header, start, network->make_payload(184 - start.size())});
  };
  constexpr std::uint8_t kAudioPid = 2;
  for (int frame = 0; frame < 500; ++frame, network->run_for(40ms)) {
    const std::uint8_t slice = frame % 25 == 0 ? 0x65 : 0x41;
    Bytes stream = make_packet(1, {0, 0, 1, 0xe0, 0, 0, 0x80, 0x80, 0, 0, 0, 1, 9, 0xf0, 0, 0, 1, slice, 0x88});
    for (int i = 1; i < 98; ++i) stream = concatenate_bytes({stream, make_packet(i == 50 ? kAudioPid : 1, {})});
    for (const Bytes& datagram : split_bytes(stream, 1316)) send_datagram(1234, datagram);
  }
  network->run_for(1s);
  std::size_t audio_count = 0;
  for (const Arrival& arrival : arrivals) {
    ASSERT_TRUE(is_transport_stream(arrival.payload));
    for (const Bytes& packet : split_bytes(arrival.payload, 188)) audio_count += packet[2] == kAudioPid;
  }
  EXPECT_GT(network->get_host(0).get_drop_count(kVideo, DropReason::kShed), 5000U);
  EXPECT_GE(audio_count, 450U);
}

TEST_F(ClientTrafficTest, UnparsedStreamAtTwiceTheLinksRateLosesLittleMoreThanItsExcess) {
  start_network({{"link", 20ms, 0, 1000}});
  for (int i = 0; i < 5000; ++i, network->run_for(4ms)) send_datagram(5600, draw_bytes(1100));
  EXPECT_GT(arrivals.size() * 1100, 125'000U * 20 / 2);  // Half of what the link carries.
}

TEST_F(ClientTrafficTest, UnparsedBurstsAtTwiceTheLinksRateLoseLittleMoreThanTheirExcess) {
  start_network({{"link", 20ms, 0, 1000}});
  for (int burst = 0; burst < 500; ++burst, network->run_for(40ms)) {
    for (int i = 0; i < 10; ++i) send_datagram(5600, draw_bytes(1100));
  }
  EXPECT_GT(arrivals.size() * 1100, 125'000U * 20 * 7 / 10);  // Of what the link carries.
}

TEST_F(ClientTrafficTest, SrtIsNeverShed) {
  start_network({{"link", 20ms, 0, 2000}});
  send_datagram(9000, concatenate_bytes({{0x80}, Bytes(18), {4}, Bytes(44)}));
  for (int i = 0; i < 5000; ++i, network->run_for(4ms)) send_datagram(9000, network->make_payload(1332));
  EXPECT_EQ(network->get_host(0).get_drop_count(kVideo, DropReason::kShed), 0U);
  EXPECT_GT(arrivals.size() * 1332, 250'000U * 20 / 2);  // Half of what the link carries.
}

TEST_F(ClientTrafficTest, OverloadedCommandStreamLosesOnlyItsExcess) {
  for (const std::size_t size : {120, 200, 280}) {
    arrivals.clear();
    start_network({make_radio()});
    network->run_traffic({{0, 1, kCommand}}, size, 10ms, 10s);
    EXPECT_GT(arrivals.size() * size, 40'000U) << "size=" << size;
    expect_delivery(*network, 0);
  }
}

TEST_F(ClientTrafficTest, CommandFlowsKeepTheirOwnEntriesAfterAPortScan) {
  start_network({make_mesh()});
  for (std::uint16_t port = 20'000; port < 21'100; ++port) send_datagram(port, {'x'});
  network->run_for(1s);
  std::vector<TestFlow> flows;
  for (std::uint16_t port = 1; port <= 30; ++port) flows.push_back({0, 1, kCommand, port});
  network->run_traffic(flows, 23, 20ms, 3s);
  EXPECT_EQ(network->get_host(0).get_drop_count(kCommand, DropReason::kPoliced), 0U);
}

TEST_F(ClientTrafficTest, ReloadOfAPolicyKeepsAFlowInOrder) {
  start_network({make_mesh(0.2), make_lte(0.2)});
  for (int round = 0; round < 40; ++round) {
    network->run_traffic({{0, 1, kPosition}, {0, 1, kDefault}}, 100, 5ms, 200ms);
    if (round % 5 == 4) network->run_for(1s);
    for (const TrafficClass traffic_class : {kPosition, kDefault}) {
      network->get_host(0).settings.classes[to_index(traffic_class)].policy = static_cast<Policy>(round % 4);
    }
    network->get_host(0).reload_settings();
  }
  network->run_for(2s);
  expect_delivery(*network, 0.99);
}

}  // namespace
}  // namespace kestrel
