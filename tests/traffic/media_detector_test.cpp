#include "classifier_fixture.hpp"

namespace kestrel {
namespace {

using enum TrafficClass;

constexpr std::string_view kAnyPort = "10.0.0.2:41234";

class MediaDetectorTest : public ClassifierTest {
 protected:
  TrafficClass classify_new_flow(std::string_view destination, const Bytes& payload, std::uint8_t dscp = 0) {
    expire_flows();
    return classify_udp(destination, payload, dscp).traffic_class;
  }

  Bytes make_transport_stream(std::size_t packet_count) {
    Bytes stream = draw_bytes(188 * packet_count);
    for (std::size_t offset = 0; offset < stream.size(); offset += 188) {
      std::ranges::copy(Bytes{0x47, 1, 0, 0x10}, &stream[offset]);
    }
    return stream;
  }

  Classification classify_tcp(std::uint16_t port, const Bytes& payload) {
    return classify_packet(make_ipv4_packet(kProtocolTcp, make_tcp_segment(port, 0x18, payload)));
  }
};

TEST_F(MediaDetectorTest, ClassifiesByPortAndDscp) {
  const Bytes video = make_rtp_packet(0, false, {1});
  const Bytes audio = make_rtp_packet(0, false, {1}, 0);
  const Bytes opaque(30, 1);
  EXPECT_EQ(classify_new_flow("10.0.0.2:9", opaque, 46), kVoice);
  EXPECT_EQ(classify_new_flow("239.192.41.1:38801", video), kVoice);
  EXPECT_EQ(classify_new_flow("10.0.0.2:5004", audio), kVoice);
  EXPECT_EQ(classify_new_flow("10.0.0.2:5004", video), kVideo);
  EXPECT_EQ(classify_new_flow("10.0.0.2:5600", opaque), kVideo);
  EXPECT_EQ(classify_new_flow("10.0.0.2:1234", make_transport_stream(1)), kVideo);
  EXPECT_EQ(classify_new_flow("10.0.0.2:9", video, 34), kVideo);
  EXPECT_EQ(classify_new_flow("10.0.0.2:9", opaque, 34), kDefault);
  EXPECT_EQ(classify_new_flow("10.0.0.2:9", audio, 36), kDefault);
  EXPECT_EQ(classify_new_flow("10.0.0.2:9", video), kDefault);
  EXPECT_EQ(classify_new_flow("10.0.0.2:38801", opaque), kDefault);
}

TEST_F(MediaDetectorTest, TakesNoOpaqueFlowForMediaBeyondItsStart) {
  for (const std::size_t size : {16, 60, 187, 300, 1200}) {
    for (int flow = 0; flow < 100; ++flow) {
      expire_flows();
      for (int index = 0; index < 300; ++index) {
        Bytes record = flow % 2 == 0 ? draw_bytes(size) : Bytes(size);
        if (flow % 2 != 0) record[0] = 2 * flow + index;  // A little-endian counter.
        const TrafficClass traffic_class = classify_udp("10.0.0.2:1234", record).traffic_class;
        ASSERT_TRUE(traffic_class == kDefault || index < 8) << "size=" << size << " flow=" << flow;
      }
    }
  }
}

TEST_F(MediaDetectorTest, KeepsTheClassOfRtpWhoseSourcesTakeTurns) {
  for (const int source_count : {1, 8, 9, 64, 65, 250}) {
    expire_flows();
    for (int index = 0; index < 1500; ++index) {
      Bytes packet = make_rtp_packet(0, false, {1}, 0, index / source_count);
      packet[11] = index % source_count;
      ASSERT_EQ(classify_udp("10.0.0.2:5004", packet).traffic_class, kVoice) << source_count << " index=" << index;
    }
  }
}

TEST_F(MediaDetectorTest, FindsRtpAfterOtherDatagramsAndKeepsItsClass) {
  const Bytes stun = make_stun_request();
  const Bytes dtls = concatenate_bytes({{22, 0xfe, 0xfd}, Bytes(40)});
  for (const Bytes& other : {stun, dtls, Bytes(20)}) {
    expire_flows();
    EXPECT_EQ(classify_udp(kAnyPort, other, 34).traffic_class, kDefault);
    for (std::uint16_t index = 0; index < 20; ++index) {
      EXPECT_EQ(classify_udp(kAnyPort, make_rtp_packet(0, false, {1}, 96, 0xfffe + index), 34).traffic_class,
                index == 0 && other == Bytes(20) ? kDefault : kVideo);
      ASSERT_TRUE(index == 0 || classify_udp(kAnyPort, other, 34).traffic_class == kVideo);
    }
  }
}

TEST_F(MediaDetectorTest, GivesATransportStreamOneClassAtAnyAlignment) {
  const Bytes stream = make_transport_stream(100);
  std::uint16_t ip_id = 0;
  for (const std::uint16_t port : {1234, 41234}) {
    for (const std::size_t size : {188, 200, 752, 1024, 1316, 1472, 4096}) {
      for (std::size_t offset = 0; offset < (size < 752 ? 1 : 600); ++offset) {
        expire_flows();
        for (const Bytes& datagram : split_bytes(ByteView(stream).subspan(offset, 3 * size + 50), size)) {
          for (const Bytes& packet : fragment_udp_datagram(port, datagram, 1400, ++ip_id)) {
            ASSERT_EQ(classify_packet(packet).traffic_class, port == 1234 ? kVideo : kDefault)
                << "port=" << port << " size=" << size << " offset=" << offset;
          }
        }
      }
    }
  }
}

TEST_F(MediaDetectorTest, LeavesAnyContentOnOtherPortsInTheDefaultClass) {
  Bytes pressures;
  for (int index = 0; index < 200; ++index) pressures = concatenate_bytes({pressures, draw_bytes(3), {0x47}});
  for (const Bytes& payload : {pressures, make_transport_stream(7), make_rtp_packet(0, false, {0x67, 66, 0, 31})}) {
    EXPECT_EQ(classify_new_flow(kAnyPort, payload), kDefault);
  }
}

TEST_F(MediaDetectorTest, MovesEncryptedRtpVideoToTheVideoClassBetweenFrames) {
  for (const bool has_audio : {false, true}) {
    const std::string_view destination = has_audio ? "10.0.0.2:5004" : kAnyPort;
    std::uint16_t sequence = 65534;
    for (std::uint32_t frame = 0; frame < 3; ++frame) {
      for (int i = 0; i < 3; ++i) {
        if (has_audio) classify_udp(destination, make_rtp_packet(7, false, Bytes(160), 0));
        const Bytes packet = make_rtp_packet(frame * 3000, i == 2, Bytes(1200, 0xff), 100, sequence++);
        EXPECT_EQ(classify_udp(destination, packet).traffic_class == kVideo, frame > 0);
      }
    }
  }
}

TEST_F(MediaDetectorTest, RecognizesHundredsOfStreams) {
  for (const Bytes& payload : {make_rtp_packet(0, false, {0x67, 66, 0, 31}), make_stun_request(),
                               make_rtp_packet(0, false, {1}, 96, 1), Bytes(10)}) {
    for (int port = 30'000; port < 31'000; port += 2) {
      ASSERT_EQ(classify_udp("10.0.0.2:" + std::to_string(port), payload, 34).traffic_class, kVideo);
    }
  }
}

TEST_F(MediaDetectorTest, LeavesEncryptedTrafficAndOpusInTheDefaultClass) {
  for (int flow = 0; flow < 2000; ++flow) {
    expire_flows();
    for (int i = 0; i < 10; ++i) {
      ASSERT_EQ(classify_udp(kAnyPort, draw_bytes(random.draw_integer() % 1400)).traffic_class, kDefault);
    }
  }
  for (const std::uint8_t opus_toc : {0x08, 0x48, 0x68, 0x78, 0x7c, 0xf8, 0xfc}) {
    expire_flows();
    for (std::uint16_t i = 0; i < 5000; ++i) {
      const Bytes packet = make_rtp_packet(i * 960, false, concatenate_bytes({{opus_toc}, draw_bytes(80)}), 96, i);
      ASSERT_EQ(classify_udp(kAnyPort, packet).traffic_class, kDefault);
    }
  }
  EXPECT_EQ(classify_new_flow(kAnyPort, Bytes(1316, 0x47)), kDefault);
}

TEST_F(MediaDetectorTest, RecognizesSrtFromItsHandshakeOrInMidStream) {
  const Bytes handshake = concatenate_bytes({{0x80}, Bytes(18), {4}, Bytes(44)});
  const Bytes acknowledgement = concatenate_bytes({{0x80, 2}, Bytes(42)});
  const auto make_data = [&](std::uint32_t index, const Bytes& payload) {
    return concatenate_bytes(
        {encode_integer(1000 + index, 4), encode_integer(0xc800'0001 + index, 4), Bytes(4), Bytes(4, 9), payload});
  };
  for (const std::string_view destination : {"10.0.0.2:5600", "10.0.0.2:5609"}) {
    for (const Bytes& first : {handshake, acknowledgement, make_data(0, make_transport_stream(7))}) {
      EXPECT_EQ(classify_new_flow(destination, first), kVideo);
      EXPECT_TRUE(classify_udp(destination, make_data(5, draw_bytes(1316))).is_self_repairing);
    }
    classify_new_flow(destination, make_data(0, draw_bytes(1316)));
    EXPECT_TRUE(classify_udp(destination, make_data(1, draw_bytes(1316))).is_self_repairing);
    expire_flows();
    EXPECT_FALSE(classify_udp(destination, make_transport_stream(7)).is_self_repairing);
  }
}

// A real-time class gives up before a resend can cross a satellite.
TEST_F(MediaDetectorTest, LeavesProtocolsThatResendInTheDefaultClass) {
  for (const std::uint16_t port : {554, 8554, 8000}) {
    EXPECT_EQ(classify_tcp(port, encode_text("OPTIONS rtsp://camera/ RTSP/1.0\r\n")).traffic_class, kDefault);
  }
  EXPECT_EQ(classify_new_flow("10.0.0.2:1234", concatenate_bytes({{0x80}, Bytes(18), {4}, Bytes(44)})), kDefault);
  classifier.set_rules({{.traffic_class = kVideo}});
  EXPECT_TRUE(classify_tcp(554, {}).is_self_repairing);
}

}  // namespace
}  // namespace kestrel
