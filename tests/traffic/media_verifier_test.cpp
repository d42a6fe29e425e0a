// RTP and MPEG-TS on ports that no built-in rule names, and other data that resembles them.
#include "classifier_fixture.hpp"

namespace kestrel {
namespace {

using enum TrafficClass;

constexpr std::uint16_t kPort = 8000;
constexpr std::string_view kDestination = "10.0.0.2:8000";
constexpr std::size_t kPacketSize = 188;

class MediaVerifierTest : public ClassifierTest {
 protected:
  // Returns the index of the first datagram in `expected_class`, or the count if all are in the default class.
  std::size_t find_class_change(const std::vector<Bytes>& datagrams, TrafficClass expected_class) {
    expire_flows();
    std::size_t change_index = datagrams.size();
    for (std::size_t index = 0; index < datagrams.size(); ++index) {
      for (const Bytes& packet : fragment_udp_datagram(kPort, datagrams[index], 1400, ++ip_id_)) {
        const Classification result = classify_packet(packet);
        if (result.traffic_class != kDefault) change_index = std::min(change_index, index);
        EXPECT_EQ(result.traffic_class, index < change_index ? kDefault : expected_class) << "index " << index;
        EXPECT_EQ(result.previous_class == kDefault, index == change_index) << "index " << index;
      }
    }
    return change_index;
  }

  void expect_default_class(const std::vector<Bytes>& datagrams) {
    EXPECT_EQ(find_class_change(datagrams, kDefault), datagrams.size());
  }

  // Every 40th packet from the second is ffmpeg's program association table.
  Bytes make_transport_stream() {
    const Bytes table = {0x47, 0x40, 0, 0x10, 0,    0, 0xb0, 0x0d, 0,    1,   0xc1,
                         0,    0,    0, 1,    0xf0, 0, 0x2a, 0xb1, 0x04, 0xb2};
    Bytes stream = draw_bytes(200 * kPacketSize);
    for (std::size_t index = 0; index < 200; ++index) {
      std::ranges::copy(index % 40 == 1 ? table : Bytes{0x47, 1, 0, 0x10}, &stream[index * kPacketSize]);
    }
    return stream;
  }

  // `make_datagram` receives the index.
  static std::vector<Bytes> make_datagrams(const std::function<Bytes(std::uint16_t)>& make_datagram) {
    std::vector<Bytes> datagrams(200);
    for (std::size_t index = 0; index < datagrams.size(); ++index) datagrams[index] = make_datagram(index);
    return datagrams;
  }

 private:
  std::uint16_t ip_id_ = 0;
};

TEST_F(MediaVerifierTest, RtpVideoChangesItsClassAfterOneFrameOfSeveralPackets) {
  const auto make_fragment = [&](std::uint16_t index) {
    return make_rtp_packet(index / 5 * 3000, index % 5 == 4, draw_bytes(1460), 96, 0xfffe + index);
  };
  EXPECT_EQ(find_class_change(make_datagrams(make_fragment), kVideo), 5);
  const auto make_small_unit = [](std::uint16_t index) {
    return make_rtp_packet(std::max(index - 1, 0) * 3000, index > 0,
                           index == 0 ? Bytes{0x67, 66, 0, 31} : Bytes{0x41, 1}, 96, index);
  };
  EXPECT_EQ(find_class_change(make_datagrams(make_small_unit), kVideo), 2);
  const std::vector<Bytes> payloads = split_bytes(make_transport_stream(), 7 * kPacketSize);
  const auto make_transport_packet = [&](std::uint16_t index) {
    return make_rtp_packet(index * 90, false, payloads[index % 28], 33, index);
  };
  EXPECT_EQ(find_class_change(make_datagrams(make_transport_packet), kVideo), 1);
}

TEST_F(MediaVerifierTest, RtpAudioIsVoiceOnceItsTimestampsFollowItsFrames) {
  const auto make_g711 = [&](std::uint16_t index) {
    return make_rtp_packet(index * 1024, false, draw_bytes(1024), 0, index);
  };
  EXPECT_EQ(find_class_change(make_datagrams(make_g711), kVoice), 3);
  const auto make_opus = [&](std::uint16_t index) {
    return make_rtp_packet(index * 960, true, draw_bytes(40 + index % 9), 111, index);
  };
  EXPECT_EQ(find_class_change(make_datagrams(make_opus), kVoice), 4);
}

TEST_F(MediaVerifierTest, ATransportStreamIsVideoFromItsFirstWholeProgramTable) {
  const Bytes stream = make_transport_stream();
  EXPECT_EQ(find_class_change(split_bytes(stream, kPacketSize), kVideo), 1);
  for (const std::size_t size : {752, 1024, 1316, 1472, 2000}) {
    EXPECT_EQ(find_class_change(split_bytes(stream, size), kVideo), 0) << "size " << size;
    const std::vector<Bytes> datagrams = split_bytes(ByteView(stream).subspan(3 * size), size);
    EXPECT_LT(find_class_change(datagrams, kVideo), datagrams.size()) << "size " << size;
  }
}

TEST_F(MediaVerifierTest, ATransferOfATransportStreamStaysInTheDefaultClass) {
  const Bytes stream = make_transport_stream();
  for (const auto& [header_size, block_size] : {std::pair(4, 512), {4, 1428}, {16, 1316}, {24, 1300}}) {
    std::vector<Bytes> datagrams = split_bytes(stream, block_size);
    for (Bytes& datagram : datagrams) datagram = concatenate_bytes({Bytes(header_size, 3), datagram});
    expect_default_class(datagrams);
  }
  Bytes damaged_stream = stream;
  for (std::size_t index = 1; index < 200; index += 40) ++damaged_stream[index * kPacketSize + 20];
  expect_default_class(split_bytes(damaged_stream, 1316));
}

// Each has the version bits, a counter, a time and a constant where RTP has them.
TEST_F(MediaVerifierTest, RecordsWithAHeaderLikeRtpsStayInTheDefaultClass) {
  for (const std::uint8_t type : {0, 1, 8, 33, 96, 111}) {
    for (const bool has_flag : {false, true}) {
      for (const std::size_t size : {20, 1200}) {
        for (const double time_step : {0.0, 0.1, 1.0, 50.0, 20'000.0}) {
          SCOPED_TRACE(testing::Message() << "type " << int{type} << ", size " << size << ", step " << time_step);
          expect_default_class(make_datagrams([&](std::uint16_t index) {
            return make_rtp_packet(static_cast<std::uint32_t>(index * time_step), has_flag, draw_bytes(size), type,
                                   index);
          }));
        }
      }
    }
  }
}

TEST_F(MediaVerifierTest, ARuleOverridesTheContent) {
  classifier.set_rules({{.traffic_class = kDefault}});
  for (const Bytes& datagram : split_bytes(make_transport_stream(), 1316)) {
    ASSERT_EQ(classify_udp(kDestination, datagram).traffic_class, kDefault);
  }
}

}  // namespace
}  // namespace kestrel
