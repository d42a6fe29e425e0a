#include "traffic/media_parser.hpp"

#include <gtest/gtest.h>

#include "base/random.hpp"
#include "packet_builder.hpp"

namespace kestrel {
namespace {

// Returns the format, then the flags: Starts, Ends, Keyframe, Non-reference, Undecided.
std::string format_info(const MediaInfo& info) {
  const std::array<std::string, 4> names = {"opaque ", "h264 ", "h265 ", "ts "};
  return names[static_cast<int>(info.format)] + (info.starts_frame ? "S" : "") + (info.ends_frame ? "E" : "") +
         (info.is_keyframe ? "K" : "") + (info.is_reference ? "" : "N") + (info.is_undecided ? "U" : "");
}

Bytes make_pes_start(const Bytes& stream, std::size_t size = 184, std::uint8_t stream_id = 0xe0) {
  Bytes payload = concatenate_bytes({{0, 0, 1, stream_id, 0, 0, 0x80, 0x80, 5}, Bytes(5, 0x21), stream});
  payload.resize(size, 0x55);
  return payload;
}

Bytes make_h264_access_unit(std::uint8_t slice_header) { return {0, 0, 0, 1, 9, 0xf0, 0, 0, 1, slice_header, 0x88}; }

class MediaParserTest : public testing::Test {
 protected:
  std::string parse_datagram(const Bytes& datagram) { return format_info(parser.parse_packet(datagram)); }

  std::string parse_rtp(std::uint32_t timestamp, bool has_marker, const Bytes& payload) {
    return parse_datagram(make_rtp_packet(timestamp, has_marker, payload));
  }

  // Stuffs the adaptation field if `payload` and `adaptation_flags` do not fill the packet.
  Bytes make_ts_packet(std::uint8_t pid, bool starts_unit, const Bytes& payload, std::uint8_t adaptation_flags = 0) {
    Bytes header = {0x47, static_cast<std::uint8_t>(starts_unit ? 0x40 : 0), pid,
                    static_cast<std::uint8_t>(0x10 | (++continuity_counters[pid] & 0xf))};
    if (payload.size() < 184) {
      header[3] |= 0x20;
      header = concatenate_bytes({header, encode_integer(183 - payload.size(), 1), {adaptation_flags}});
      header.resize(188 - payload.size(), 0xff);
    }
    return concatenate_bytes({header, payload});
  }

  // A PES packet that ends in its first transport packet.
  std::string parse_short_pes(const Bytes& stream) {
    return parse_datagram(make_ts_packet(1, true, make_pes_start(stream, 100)));
  }

  Bytes draw_bytes(std::size_t size) {
    Bytes bytes(size);
    random.fill_bytes(bytes);
    return bytes;
  }

  MediaParser parser;
  SeededRandom random{1};
  std::array<std::uint8_t, 3> continuity_counters{};  // By PID.
};

TEST_F(MediaParserTest, DetectsH264FromFirstFragmentWithoutParameterSets) {
  for (int i = 0; i < 500; ++i) {
    parser = {};
    ASSERT_EQ(parse_rtp(1, false, concatenate_bytes({{0x7c, 0x85}, draw_bytes(50)})), "h264 SK");
    ASSERT_EQ(parse_rtp(1, true, concatenate_bytes({{0x7c, 0x45}, draw_bytes(50)})), "h264 EK");
    ASSERT_EQ(parse_rtp(2, false, concatenate_bytes({{0x5c, 0x81}, draw_bytes(50)})), "h264 S");
    ASSERT_EQ(parse_rtp(2, false, concatenate_bytes({{0x5c, 0x01}, draw_bytes(50)})), "h264 ");
  }
}

TEST_F(MediaParserTest, TracksH264PictureTypes) {
  EXPECT_EQ(parse_rtp(1, false, {0x18, 0, 2, 0x09, 0x10, 0, 2, 0x67, 100, 0, 1, 0x68}), "h264 SK");
  EXPECT_EQ(parse_rtp(1, true, {0x65, 0x88}), "h264 EK");
  EXPECT_EQ(parse_rtp(2, false, {0x09, 0x30}), "h264 SU");
  EXPECT_EQ(parse_rtp(2, false, {0x06, 0x05, 1}), "h264 U");
  EXPECT_EQ(parse_rtp(2, false, {0x01, 0x9e}), "h264 N");
  // The marker of the previous frame was lost. A PPS can precede any picture.
  EXPECT_EQ(parse_rtp(3, false, {0x68, 0xce}), "h264 SU");
  EXPECT_EQ(parse_rtp(3, true, {0x41, 0x9a}), "h264 E");
  EXPECT_EQ(parse_rtp(4, false, {0x06, 0x06, 1}), "h264 SK");
  EXPECT_EQ(parse_rtp(4, true, {0x41, 0x9a}), "h264 EK");
}

TEST_F(MediaParserTest, TracksH265PictureTypesAndTemporalLayers) {
  EXPECT_EQ(parse_rtp(1, false, {0x60, 1, 0, 3, 0x40, 1, 0x0c, 0, 2, 0x42, 1}), "h265 SK");
  EXPECT_EQ(parse_rtp(1, true, {0x62, 1, 0x80 | 19, 7}), "h265 EK");
  EXPECT_EQ(parse_rtp(2, false, {0x46, 1, 0x50}), "h265 SU");
  EXPECT_EQ(parse_rtp(2, true, {0x02, 1, 7}), "h265 E");
  EXPECT_EQ(parse_rtp(3, true, {0x00, 1, 7}), "h265 SEN");
  EXPECT_EQ(parse_rtp(4, true, {0x62, 2, 0x82, 7}), "h265 SEN");
  EXPECT_EQ(parse_rtp(5, true, {0x00, 1, 7}), "h265 SE");
}

TEST_F(MediaParserTest, AcceptsEmptyFragmentOnlyInH264) {
  EXPECT_EQ(parse_rtp(1, false, {0x7c, 0x85}), "h264 SK");
  EXPECT_EQ(parse_rtp(1, true, {0x7c, 0x45}), "h264 EK");
  EXPECT_EQ(parse_rtp(2, true, {0x7c}), "opaque SE");
  parser = {};
  EXPECT_EQ(parse_rtp(1, false, {0x62, 1, 0x80 | 19, 7}), "h265 SK");
  EXPECT_EQ(parse_rtp(1, true, {0x62, 1, 0x40 | 19}), "opaque E");
}

TEST_F(MediaParserTest, TracksH264PicturesWithPrefixUnits) {
  EXPECT_EQ(parse_rtp(1, false, {0x78, 0, 2, 0x67, 66, 0, 1, 0x68, 0, 4, 0x6e, 0xc0, 0x80, 0x07}), "h264 SK");
  EXPECT_EQ(parse_rtp(1, true, {0x65, 0x88}), "h264 EK");
  EXPECT_EQ(parse_rtp(2, false, {0x0e, 0x80, 0x80, 0x2f}), "h264 SU");
  EXPECT_EQ(parse_rtp(2, true, {0x01, 0x9e}), "h264 EN");
}

TEST_F(MediaParserTest, PredictsNoKeyframeFromAnSpsThatEveryPictureRepeats) {
  const Bytes sps = {0x67, 100, 0, 30};
  EXPECT_EQ(parse_rtp(1, false, sps), "h264 SK");
  EXPECT_EQ(parse_rtp(1, true, {0x65, 0x88}), "h264 EK");
  EXPECT_EQ(parse_rtp(2, false, sps), "h264 SU");
  EXPECT_EQ(parse_rtp(2, true, {0x41, 0x9a}), "h264 E");
  EXPECT_EQ(parse_rtp(3, false, sps), "h264 SU");
  EXPECT_EQ(parse_rtp(3, true, {0x65, 0x88}), "h264 EK");
}

TEST_F(MediaParserTest, PredictsNoKeyframeFromAnH265Pps) {
  EXPECT_EQ(parse_rtp(1, false, {0x44, 1, 0xc1}), "h265 SU");
  EXPECT_EQ(parse_rtp(1, true, {0x00, 1, 0x80}), "h265 E");
  EXPECT_EQ(parse_rtp(2, false, {0x42, 1, 1}), "h265 SK");
}

TEST_F(MediaParserTest, ContinuesAnAccessUnitAfterAPrematureMarker) {
  EXPECT_EQ(parse_rtp(1, true, {0x67, 100, 0, 30}), "h264 SK");
  EXPECT_EQ(parse_rtp(1, true, {0x68, 0xce}), "h264 K");
  EXPECT_EQ(parse_rtp(1, true, {0x65, 0x88}), "h264 EK");
  EXPECT_EQ(parse_rtp(1, true, {0x7c, 0x85, 0x01}), "h264 EK");
  EXPECT_EQ(parse_rtp(1, true, {0x7c, 0x45, 0x88}), "h264 EK");
  // The first slice of a picture starts a frame even if the timestamp is constant.
  EXPECT_EQ(parse_rtp(1, true, {0x41, 0x9a}), "h264 SE");
}

TEST_F(MediaParserTest, FindsARecoveryPointAfterOtherSeiMessages) {
  // A buffering period of 4 bytes with an emulation prevention byte, and user data of 256 bytes.
  const Bytes other_messages = concatenate_bytes({{0, 4, 0x80, 0, 0, 3, 1}, {5, 0xff, 1}, Bytes(256, 6)});
  for (const bool has_recovery_point : {false, true}) {
    const Bytes body = concatenate_bytes({other_messages, has_recovery_point ? Bytes{6, 1, 0xc4} : Bytes(), {0x80}});
    const std::string type = has_recovery_point ? "K" : "U";
    parser = {};
    EXPECT_EQ(parse_rtp(1, false, concatenate_bytes({{0x1c, 0x86}, body})), "h264 S" + type);
    EXPECT_EQ(parse_rtp(2, false, concatenate_bytes({{0x06}, body})), "h264 S" + type);
    parser = {};
    EXPECT_EQ(parse_rtp(1, false, concatenate_bytes({{0x62, 1, 0x80 | 39}, body})), "h265 S" + type);

    const Bytes stream = concatenate_bytes({{0, 0, 0, 1, 9, 0xf0, 0, 0, 1, 6}, body, {0, 0, 1, 0x41, 0x9a}});
    const Bytes pes = make_pes_start(stream, 300);
    EXPECT_EQ(parse_datagram(make_ts_packet(1, true, {pes.begin(), pes.begin() + 184})), "ts SU");
    EXPECT_EQ(parse_datagram(make_ts_packet(1, false, {pes.begin() + 184, pes.end()})),
              has_recovery_point ? "ts EK" : "ts E");
  }
}

TEST_F(MediaParserTest, IgnoresPayloadWithInvalidPaddingCount) {
  for (const std::uint8_t padding_size : {0, 5}) {
    Bytes packet = make_rtp_packet(1, true, {0x7c, 0x45, 7, padding_size});
    packet[0] |= 0x20;
    EXPECT_EQ(parse_datagram(packet), "opaque SE") << "padding count " << int{padding_size};
  }
}

TEST_F(MediaParserTest, FollowsChangeOfCodec) {
  for (int i = 0; i < 100; ++i) parse_rtp(1, false, {0x5c, 0x01, 7});
  EXPECT_EQ(parse_rtp(2, false, {0x62, 1, 1, 7}), "opaque S");
  for (int i = 0; i < 2; ++i) parse_rtp(2, false, {0x62, 1, 1, 7});
  EXPECT_EQ(parse_rtp(2, false, {0x62, 1, 1, 7}), "h265 ");
}

TEST_F(MediaParserTest, SkipsCsrcListExtensionAndPadding) {
  Bytes packet = make_rtp_packet(
      1, true, concatenate_bytes({Bytes(8, 0xff), {0xbe, 0xde, 0, 1, 9, 9, 9, 9}, {0x18, 0, 1, 0x65}, {0, 0, 3}}));
  packet[0] |= 0x32;
  EXPECT_EQ(parse_datagram(packet), "h264 SEK");
}

TEST_F(MediaParserTest, IgnoresRtcpAndOtherProtocols) {
  EXPECT_EQ(parse_rtp(1, false, {0x5c, 0x81, 7}), "h264 S");
  EXPECT_EQ(parse_datagram(make_rtp_packet(9, true, Bytes(16), 72)), "opaque ");
  EXPECT_EQ(parse_datagram(Bytes(188, 0x46)), "opaque ");
  EXPECT_EQ(parse_datagram({}), "opaque ");
  EXPECT_EQ(parse_rtp(1, true, {0x5c, 0x41, 7}), "h264 E");
}

TEST_F(MediaParserTest, ReportsOnlyFrameBoundariesOfSrtpAndOpus) {
  for (std::uint32_t frame = 0; frame < 50000; ++frame) {
    ASSERT_EQ(parse_rtp(frame, false, draw_bytes(20)), "opaque S");
    ASSERT_EQ(parse_rtp(frame, true, draw_bytes(20)), "opaque E");
  }
  for (const std::uint8_t opus_toc : {0x08, 0x28, 0x48, 0x68, 0x78, 0xf8}) {
    parser = {};
    for (std::uint32_t frame = 0; frame < 20; ++frame) {
      ASSERT_EQ(parse_rtp(frame, false, concatenate_bytes({{opus_toc}, draw_bytes(60)})), "opaque S");
    }
  }
}

TEST_F(MediaParserTest, FindsNoFramesInEncryptedDatagrams) {
  parse_rtp(1, false, draw_bytes(20));
  for (int i = 0; i < 5000; ++i) ASSERT_EQ(parse_datagram(draw_bytes(1100)), "opaque ");
}

TEST_F(MediaParserTest, NeverReadsStaticPayloadTypeAsH265) {
  for (std::uint32_t frame = 0; frame < 20; ++frame) {
    ASSERT_EQ(parse_datagram(make_rtp_packet(frame, true, {0, 2, 0x1b, 0x77}, 32)), "opaque SE");
  }
}

TEST_F(MediaParserTest, FindsTransportStreamFrames) {
  const Bytes table = make_ts_packet(0, true, Bytes(184));
  const Bytes audio = make_ts_packet(2, true, make_pes_start({}, 100, 0xc0));
  EXPECT_EQ(parse_datagram(table), "ts ");
  const Bytes idr = make_ts_packet(1, true, make_pes_start(make_h264_access_unit(0x65)));
  EXPECT_EQ(parse_datagram(concatenate_bytes({table, idr, audio})), "ts SK");
  EXPECT_EQ(parse_datagram(make_ts_packet(1, false, Bytes(176, 7), 0x10)), "ts K");
  EXPECT_EQ(parse_datagram(concatenate_bytes({make_ts_packet(1, false, Bytes(183, 7)), audio})), "ts EK");

  const Bytes non_reference = make_ts_packet(1, true, make_pes_start(make_h264_access_unit(0x01), 100));
  EXPECT_EQ(parse_datagram(make_rtp_packet(1, false, non_reference, 33)), "ts SEN");
  EXPECT_EQ(parse_datagram(audio), "ts ");
  EXPECT_EQ(parse_datagram(concatenate_bytes({idr, non_reference})), "ts SE");
}

TEST_F(MediaParserTest, FindsH265StartCodeAcrossDatagrams) {
  Bytes first = make_pes_start({0, 0, 0, 1, 0x46, 1, 0x10, 0, 0, 1, 0x4e, 1, 5});
  first[182] = first[183] = 0;
  EXPECT_EQ(parse_datagram(make_ts_packet(1, true, first)), "ts SU");
  EXPECT_EQ(parse_datagram(make_ts_packet(1, false, {1, 0x2a, 1, 7})), "ts EK");
}

TEST_F(MediaParserTest, UsesRandomAccessIndicatorForOtherCodecs) {
  const Bytes mpeg2_picture = {0, 0, 1, 0, 1, 7};
  EXPECT_EQ(parse_datagram(make_ts_packet(1, true, make_pes_start(mpeg2_picture, 182), 0x40)), "ts SK");
  EXPECT_EQ(parse_datagram(make_ts_packet(1, true, make_pes_start(mpeg2_picture))), "ts S");
}

TEST_F(MediaParserTest, AppliesTheRandomAccessIndicatorToTheNextPesPacket) {
  const Bytes mpeg2_picture = {0, 0, 1, 0, 1, 7};
  EXPECT_EQ(parse_short_pes(mpeg2_picture), "ts SE");
  Bytes without_payload = make_ts_packet(1, false, {}, 0x40);
  without_payload[3] &= ~0x10;
  EXPECT_EQ(parse_datagram(without_payload), "ts ");
  EXPECT_EQ(parse_short_pes(mpeg2_picture), "ts SEK");
  EXPECT_EQ(parse_short_pes(mpeg2_picture), "ts SE");
}

TEST_F(MediaParserTest, JoinsPesPacketsThatHoldOneNalUnitEach) {
  const Bytes delimiter = {0, 0, 0, 1, 9, 0xf0};
  EXPECT_EQ(parse_datagram(make_ts_packet(1, true, make_pes_start(delimiter, 20))), "ts SU");
  EXPECT_EQ(parse_short_pes({0, 0, 0, 1, 0x67, 100}), "ts K");
  EXPECT_EQ(parse_short_pes({0, 0, 1, 0x65, 0x88}), "ts EK");
  EXPECT_EQ(parse_short_pes({0, 0, 1, 0x65, 0x01}), "ts K");
  // From now on, the end of a PES packet is not reported as the end of a frame.
  EXPECT_EQ(parse_short_pes(delimiter), "ts SU");
  EXPECT_EQ(parse_short_pes({0, 0, 1, 0x01, 0x9e}), "ts N");
  EXPECT_EQ(parse_short_pes({0, 0, 1, 0x0c, 0xff}), "ts N");
  EXPECT_EQ(parse_short_pes({0, 0, 1, 0x41, 0x9a}), "ts S");
}

TEST_F(MediaParserTest, JoinsAPesPacketWithoutStartCodeOrTimestamp) {
  EXPECT_EQ(parse_datagram(make_ts_packet(1, true, make_pes_start(make_h264_access_unit(0x65)))), "ts SK");
  Bytes without_timestamp = make_pes_start({});
  without_timestamp[7] = 0;
  EXPECT_EQ(parse_datagram(make_ts_packet(1, true, without_timestamp)), "ts K");
  EXPECT_EQ(parse_datagram(make_ts_packet(1, true, make_pes_start({}))), "ts SU");
}

TEST_F(MediaParserTest, IgnoresADuplicateTransportPacket) {
  const Bytes packet = make_ts_packet(1, true, make_pes_start(make_h264_access_unit(0x65)));
  EXPECT_EQ(parse_datagram(packet), "ts SK");
  EXPECT_EQ(parse_datagram(packet), "ts K");
}

TEST_F(MediaParserTest, EndsAFrameOnlyAtStuffingBytes) {
  EXPECT_EQ(parse_datagram(make_ts_packet(1, true, make_pes_start(make_h264_access_unit(0x41)))), "ts S");
  EXPECT_EQ(parse_datagram(make_ts_packet(1, false, Bytes(182, 7))), "ts ");
  for (const bool has_stuffing : {false, true}) {
    // Two bytes of private data, and an extension of one byte.
    Bytes packet = make_ts_packet(1, false, Bytes(has_stuffing ? 176 : 177, 7), 0x03);
    packet[6] = 2;
    packet[9] = 1;
    EXPECT_EQ(parse_datagram(packet), has_stuffing ? "ts E" : "ts ");
  }
}

TEST_F(MediaParserTest, FollowsChangeOfCodecOnOnePid) {
  EXPECT_EQ(parse_short_pes(make_h264_access_unit(0x41)), "ts SE");
  EXPECT_EQ(parse_short_pes({0, 0, 0, 1, 0x46, 1, 0x10, 0, 0, 1, 0x26, 1, 0xaf}), "ts SEK");
  EXPECT_EQ(parse_short_pes({0, 0, 1, 0xb3, 0x28, 1}), "ts SE");
  EXPECT_EQ(parse_short_pes({0, 0, 1, 0, 1, 0x97}), "ts SE");
  EXPECT_EQ(parse_short_pes(make_h264_access_unit(0x01)), "ts SEN");
}

TEST_F(MediaParserTest, MovesToAnotherVideoPidOnlyWhenItsOwnStops) {
  const Bytes payload = make_pes_start(make_h264_access_unit(0x41), 100);
  for (int i = 0; i < 50; ++i) {
    ASSERT_EQ(parse_datagram(make_ts_packet(1, true, payload)), "ts SE");
    ASSERT_EQ(parse_datagram(make_ts_packet(2, true, payload)), "ts ");
  }
  for (int i = 0; i < 20; ++i) parse_datagram(make_ts_packet(2, true, payload));
  EXPECT_EQ(parse_datagram(make_ts_packet(2, true, payload)), "ts SE");
}

TEST_F(MediaParserTest, FindsEveryFrameAndAllAudioAtAnyAlignment) {
  constexpr std::size_t kFrameCount = 40;
  Bytes stream;
  Bytes expected_auxiliary;
  std::vector<std::size_t> keyframe_offsets;
  for (std::size_t frame = 0; frame < kFrameCount; ++frame) {
    const bool is_keyframe = frame % 10 == 0;
    const Bytes audio = make_ts_packet(2, true, make_pes_start(draw_bytes(50), 100, 0xc0));
    if (is_keyframe) keyframe_offsets.push_back(stream.size());
    stream = concatenate_bytes(
        {stream, make_ts_packet(1, true, make_pes_start(make_h264_access_unit(is_keyframe ? 0x65 : 0x41))), audio});
    expected_auxiliary = concatenate_bytes({expected_auxiliary, audio});
    for (std::size_t i = 0; i < 15 + frame % 3; ++i) {
      stream = concatenate_bytes({stream, make_ts_packet(1, false, draw_bytes(184))});
    }
    stream = concatenate_bytes({stream, make_ts_packet(1, false, draw_bytes(20))});
  }
  for (std::size_t size = 189; size <= 1472; size += size < 1460 ? 7 : 1) {
    SCOPED_TRACE(testing::Message() << "datagram_size=" << size);
    parser = {};
    std::size_t frame_count = 0;
    std::vector<bool> is_droppable;  // By datagram: it belongs to a frame that is known to be no keyframe.
    std::size_t keyframe_count = 0;
    bool has_counted_keyframe = false;
    Bytes auxiliary;
    for (const Bytes& datagram : split_bytes(stream, size)) {
      for (const Bytes& packet : fragment_udp_datagram(1234, datagram, 1400, 1)) {
        const PacketInfo packet_info = parse_ip_packet(packet).value();
        const MediaInfo info = parser.parse_packet(packet_info);
        ASSERT_EQ(info.format, MediaFormat::kMpegTs);
        ASSERT_EQ(info.is_fragment_continuation, packet_info.is_later_fragment());
        ASSERT_FALSE(info.ends_frame && packet_info.has_more_fragments);
        frame_count += info.starts_frame;
        has_counted_keyframe &= !info.starts_frame;
        if (info.is_keyframe && !std::exchange(has_counted_keyframe, true)) ++keyframe_count;
        if (!info.is_fragment_continuation) is_droppable.push_back(!info.is_keyframe && !info.is_undecided);
        if (!info.has_auxiliary_data) continue;
        auxiliary.insert(auxiliary.end(), parser.get_auxiliary_payload().begin(), parser.get_auxiliary_payload().end());
      }
    }
    EXPECT_EQ(frame_count, kFrameCount);
    EXPECT_EQ(keyframe_count, keyframe_offsets.size());
    EXPECT_TRUE(auxiliary == expected_auxiliary);
    // A datagram's fate is decided by its first fragment, which holds 1368 bytes.
    for (const std::size_t offset : keyframe_offsets) {
      EXPECT_TRUE(offset % size >= 1368 || !is_droppable[offset / size]) << "offset=" << offset;
    }
  }
}

TEST_F(MediaParserTest, ResynchronizesAfterALostUnalignedDatagram) {
  Bytes stream;
  for (int i = 0; i < 80; ++i) {
    stream = concatenate_bytes({stream, make_ts_packet(1, true, make_pes_start(make_h264_access_unit(0x41)))});
  }
  const std::vector<Bytes> datagrams = split_bytes(stream, 1472);
  for (const std::size_t index : {1, 2, 4, 7}) EXPECT_EQ(parse_datagram(datagrams[index]), "ts S") << index;
}

TEST_F(MediaParserTest, KeepsTheRtpHeaderOfAuxiliaryTransportPackets) {
  const Bytes metadata = make_ts_packet(2, true, make_pes_start({}, 100, 0xfc));
  const Bytes video = make_ts_packet(1, true, make_pes_start(make_h264_access_unit(0x41)));
  EXPECT_FALSE(parser.parse_packet(make_rtp_packet(1, false, video, 33)).has_auxiliary_data);
  EXPECT_TRUE(
      parser.parse_packet(make_rtp_packet(2, false, concatenate_bytes({video, metadata}), 33)).has_auxiliary_data);
  EXPECT_TRUE(std::ranges::equal(parser.get_auxiliary_payload(), make_rtp_packet(2, false, metadata, 33)));
}

TEST_F(MediaParserTest, SeparatesAudioAndRtcpFromVideoOnTheSamePorts) {
  EXPECT_EQ(parse_rtp(1, false, {0x7c, 0x85, 7}), "h264 SK");
  const Bytes sender_report = concatenate_bytes({{0x80, 200, 0, 6}, Bytes(24)});
  for (const Bytes& packet : {make_rtp_packet(900, true, draw_bytes(60), 97), sender_report}) {
    const MediaInfo info = parser.parse_packet(packet);
    EXPECT_EQ(format_info(info), "opaque ");
    ASSERT_TRUE(info.has_auxiliary_data);
    EXPECT_TRUE(std::ranges::equal(parser.get_auxiliary_payload(), packet));
  }
  EXPECT_EQ(parse_rtp(1, true, {0x7c, 0x45, 7}), "h264 EK");
  // The encoder restarts with another payload type.
  for (int i = 0; i < 64; ++i) parse_datagram(make_rtp_packet(2, false, {0x5c, 0x01, 7}, 98));
  EXPECT_EQ(parse_datagram(make_rtp_packet(3, false, {0x7c, 0x85, 7}, 98)), "h264 SK");
}

TEST_F(MediaParserTest, MarksParameterSetsThatPrecedeAKeyframe) {
  EXPECT_TRUE(parser.parse_packet(make_rtp_packet(1, false, {0x67, 66, 0, 31})).is_parameter_set_only);
  EXPECT_TRUE(parser.parse_packet(make_rtp_packet(1, false, {0x68, 0xce})).is_parameter_set_only);
  EXPECT_FALSE(parser.parse_packet(make_rtp_packet(1, false, {0x7c, 0x85, 0x88})).is_parameter_set_only);
}

TEST_F(MediaParserTest, EndsAFragmentedRtpPacketAtItsLastFragment) {
  const Bytes datagram = make_rtp_packet(1, true, concatenate_bytes({{0x7c, 0x85}, draw_bytes(2986)}));
  std::vector<std::string> results;
  for (const Bytes& packet : fragment_udp_datagram(5600, datagram, 1400, 1)) {
    results.push_back(format_info(parser.parse_packet(parse_ip_packet(packet).value())));
  }
  EXPECT_EQ(results, (std::vector<std::string>{"h264 SK", "h264 K", "h264 EK"}));
}

TEST_F(MediaParserTest, KeepsItsInvariantsOnCorruptedPackets) {
  const Bytes seeds[] = {make_rtp_packet(1, false, {0x18, 0, 2, 0x09, 0x10, 0, 2, 0x06, 6, 0, 1, 0x01}),
                         make_rtp_packet(1, false, {0x60, 1, 0, 3, 0x4e, 1, 6, 0, 2, 0x00, 1}),
                         make_rtp_packet(1, true, {0x62, 1, 0x80, 7}),
                         make_ts_packet(1, true, make_pes_start(make_h264_access_unit(0x01), 170), 0x10)};
  for (std::size_t i = 0; i < 200000; ++i) {
    const Bytes& seed = seeds[i / 100 % std::size(seeds)];
    Bytes packet(seed.begin(), seed.end() - (i % 5 == 0 ? random.draw_integer() % seed.size() : 0));
    packet[random.draw_integer() % std::min<std::size_t>(packet.size(), 48)] = random.draw_integer();
    const MediaInfo info = parser.parse_packet(packet);
    ASSERT_TRUE(!info.is_undecided || (info.is_reference && !info.is_keyframe));
    ASSERT_TRUE(info.format != MediaFormat::kOpaque || (info.is_reference && !info.is_keyframe));
  }
}

}  // namespace
}  // namespace kestrel
