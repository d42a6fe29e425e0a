// The receiver's verdict on a stream, from the packets that reach the host.
#include <gmock/gmock.h>

#include "../traffic/packet_builder.hpp"
#include "engine/node/delivery_meter.hpp"
#include "fleet/stream_monitor.hpp"

namespace kestrel {
namespace {

using testing::Each;

constexpr int kFrameRate = 25;
constexpr int kPacketsPerFrame = 6;

enum class Format : std::uint8_t { kRtp, kFragmentedRtp, kEncryptedRtp, kTransportStream };

// Decides whether a packet arrives. Each second starts with a keyframe.
using PacketFilter = std::function<bool(int frame_index, int packet_index)>;

bool keep_all(int /*frame_index*/, int /*packet_index*/) { return true; }

class IncomingVideoTest : public testing::TestWithParam<Format> {
 protected:
  // Returns the verdict after each frame of the last two seconds.
  std::vector<std::optional<VideoState>> run_stream(const PacketFilter& is_delivered,
                                                    int frame_count = 8 * kFrameRate) {
    std::vector<std::optional<VideoState>> states;
    for (int index = 0; index < frame_count; ++index) {
      now += Duration(1s) / kFrameRate;
      ++timestamp_;
      for (int packet_index = 0; packet_index < kPacketsPerFrame; ++packet_index) {
        const Bytes payload = make_payload(index % kFrameRate == 0, packet_index);
        if (is_delivered(index % kFrameRate, packet_index)) deliver_datagram(stream_port, payload);
      }
      if (index >= 6 * kFrameRate) states.push_back(judge_incoming_video(get_status()));
    }
    return states;
  }

  void deliver_datagram(std::uint16_t port, const Bytes& payload) {
    for (const Bytes& packet :
         fragment_udp_datagram(port, payload, GetParam() == Format::kFragmentedRtp ? 400 : 1500, 1)) {
      meter_.add_video_packet(*parse_ip_packet(packet), now);
    }
  }

  [[nodiscard]] PeerStatus get_status() const {
    PeerStatus status;
    meter_.fill_status(status, now);
    return status;
  }

  TimePoint now;
  std::uint16_t stream_port = 5600;

 private:
  Bytes make_payload(bool is_keyframe, int packet_index) {
    const bool is_first = packet_index == 0;
    const bool is_last = packet_index == kPacketsPerFrame - 1;
    const std::uint8_t slice_type = is_keyframe ? 5 : 1;
    ++sequence_;
    if (GetParam() == Format::kTransportStream) {
      Bytes packet = {0x47, static_cast<std::uint8_t>(is_first ? 0x40 : 0), 1,
                      static_cast<std::uint8_t>(0x10 | (sequence_ & 0xf))};
      if (is_first) {
        packet =
            concatenate_bytes({packet,
                               {0, 0, 1, 0xe0, 0, 0, 0x80, 0x80, 5},
                               Bytes(5, 0x21),
                               {0, 0, 0, 1, 9, 0xf0, 0, 0, 1, static_cast<std::uint8_t>(0x60 | slice_type), 0x88}});
      }
      packet.resize(kTransportPacketSize, 0x55);
      return packet;
    }
    Bytes payload(1000, 0xff);
    if (GetParam() != Format::kEncryptedRtp) {
      payload[0] = 0x7c;  // FU-A
      payload[1] = (is_first ? 0x80 : 0) | (is_last ? 0x40 : 0) | slice_type;
    }
    return make_rtp_packet(timestamp_, is_last, payload, 96, sequence_);
  }

  DeliveryMeter meter_;
  std::uint16_t sequence_ = 65'000;
  std::uint32_t timestamp_ = 0;
};

TEST_P(IncomingVideoTest, WholeStreamFlowsAtItsFrameRate) {
  EXPECT_THAT(run_stream(keep_all), Each(VideoState::kFlowing));
  EXPECT_NEAR(*get_status().incoming_streams.at(0).frame_rate, kFrameRate, 1);
}

TEST_P(IncomingVideoTest, NewStreamHasItsTrueFrameRate) {
  run_stream(keep_all, kFrameRate / 2);
  EXPECT_NEAR(*get_status().incoming_streams.at(0).frame_rate, kFrameRate, 3);
}

TEST_P(IncomingVideoTest, OneLostFrameInEachSecondStillFlows) {
  EXPECT_THAT(run_stream([](int frame, int packet) { return frame != 7 || packet != 2; }), Each(VideoState::kFlowing));
}

TEST_P(IncomingVideoTest, IncompleteKeyframesAreAStoppedStream) {
  for (const int missing_index : {kPacketsPerFrame - 1, 2, 0}) {
    // Nothing shows that an encrypted frame lacks its start.
    if (missing_index == 0 && GetParam() == Format::kEncryptedRtp) continue;
    run_stream(keep_all);
    EXPECT_THAT(run_stream([&](int frame, int packet) { return frame == 0 && packet != missing_index; }),
                Each(VideoState::kStopped))
        << "missing_index " << missing_index;
    EXPECT_TRUE(has_recent_packets(get_status().incoming_streams.at(0)));
  }
}

TEST_P(IncomingVideoTest, FewCompleteFramesAreADegradedStreamUntilAllArrive) {
  for (const int frame_count : {2, kFrameRate / 3}) {
    EXPECT_THAT(run_stream([&](int frame, int /*packet*/) { return frame < frame_count; }), Each(VideoState::kDegraded))
        << "frame_count " << frame_count;
    EXPECT_THAT(run_stream(keep_all), Each(VideoState::kFlowing));
  }
}

TEST_P(IncomingVideoTest, FlowingStreamDoesNotHideAStoppedOne) {
  run_stream(keep_all);
  for (int index = 0; index < 20; ++index) deliver_datagram(5602, Bytes(1000));
  EXPECT_EQ(judge_incoming_video(get_status()), VideoState::kFlowing);
  EXPECT_THAT(run_stream(keep_all), Each(VideoState::kStopped));
  stream_port = 40'000;
  EXPECT_THAT(run_stream(keep_all), Each(VideoState::kStopped));
  now += kStreamLifetime - 1s;
  EXPECT_THAT(run_stream(keep_all), Each(VideoState::kFlowing));
}

TEST_P(IncomingVideoTest, StreamThatMovesToAnotherPortHasNotStopped) {
  for (const std::uint16_t port : {5600, 40'000, 40'002, 5600}) {
    stream_port = port;
    EXPECT_THAT(run_stream(keep_all), Each(VideoState::kFlowing)) << "port " << port;
    EXPECT_EQ(get_status().incoming_streams.size(), 1);
  }
}

TEST_P(IncomingVideoTest, StrayPacketsAreNoStreamAndEvictNone) {
  run_stream(keep_all);
  for (std::uint16_t port = 6000; port < 6100; ++port) deliver_datagram(port, Bytes(100));
  EXPECT_THAT(get_status().incoming_streams,
              testing::ElementsAre(testing::Field(&IncomingStreamStatus::destination, "10.0.0.2:5600")));
}

INSTANTIATE_TEST_SUITE_P(Formats, IncomingVideoTest,
                         testing::Values(Format::kRtp, Format::kFragmentedRtp, Format::kEncryptedRtp,
                                         Format::kTransportStream));

}  // namespace
}  // namespace kestrel
