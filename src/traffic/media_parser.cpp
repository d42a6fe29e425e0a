#include "traffic/media_parser.hpp"

#include <algorithm>

namespace kestrel {
namespace {

// What one RTP payload adds to a codec's score. The weights follow how rarely random bytes pass each test. See
// journal/classification.md.
constexpr int kInvalid = -4;
constexpr int kNeutral = 0;
constexpr int kWeakEvidence = 1;
constexpr int kStrongEvidence = 4;
constexpr int kDetectionScore = 4;
constexpr int kMinScore = -12;
constexpr int kMaxScore = 16;
// H.264 and H.265 have no static payload type, and the header of MPEG-2 video (type 32) resembles that of H.265.
constexpr std::uint8_t kLastStaticPayloadType = 34;
constexpr std::uint8_t kRtpPaddingBit = 0x20;

struct PayloadSummary {
  int evidence = kInvalid;
  NalSummary units;
};

// A STAP-A or AP payload after its header: size-prefixed units that fill it exactly.
PayloadSummary summarize_aggregation(VideoCodec codec, ByteView body) {
  PayloadSummary summary{.evidence = kStrongEvidence};
  ByteReader reader(body);
  do {
    if (!summarize_nal_unit(codec, reader.read_bytes(reader.read_integer(2)), summary.units)) return {};
  } while (reader.get_remaining_size() > 0);
  return summary;
}

// An FU-A or FU payload. The FU header follows the payload header, which has the size of a NAL unit header.
PayloadSummary summarize_fragment(VideoCodec codec, ByteView payload) {
  const std::size_t header_size = get_nal_header_size(codec);
  constexpr std::uint8_t kStartBit = 0x80;
  constexpr std::uint8_t kEndBit = 0x40;
  constexpr std::uint8_t kH264ReservedBit = 0x20;
  // RFC 6184 allows a fragment without data, and RFC 7798 does not.
  const bool has_data = payload.size() > header_size + 1;
  if (payload.size() <= header_size || (!has_data && codec == VideoCodec::kH265)) return {};
  const std::uint8_t fu_header = payload[header_size];
  if (fu_header & kStartBit && fu_header & kEndBit) return {};

  std::array<std::uint8_t, 2> header{payload[0], payload[1]};
  if (codec == VideoCodec::kH264) {
    if (fu_header & kH264ReservedBit) return {};
    header[0] = (payload[0] & 0xe0) | (fu_header & 0x1f);
  } else {
    header[0] = (payload[0] & 0x81) | (fu_header & 0x3f) << 1;
  }
  PayloadSummary summary{.evidence = kStrongEvidence};
  const bool starts_unit = fu_header & kStartBit;
  if (!starts_unit) summary.units.first_position = NalPosition::kTrailing;
  const ByteView body = starts_unit ? payload.subspan(header_size + 1) : ByteView();
  return summarize_nal_unit(codec, ByteView(header).first(header_size), body, summary.units) ? summary
                                                                                             : PayloadSummary();
}

bool is_h264_sequence_parameter_set(ByteView unit) {
  constexpr std::array<std::uint8_t, 7> kProfiles = {66, 77, 88, 100, 110, 122, 244};
  return unit.size() >= 4 && (unit[0] & 0x1f) == 7 && std::ranges::count(kProfiles, unit[1]) > 0 && unit[2] % 4 == 0;
}

// RFC 6184, non-interleaved mode.
PayloadSummary summarize_h264_payload(ByteView payload) {
  const int type = payload.empty() ? 0 : payload[0] & 0x9f;
  if (type == 24) return summarize_aggregation(VideoCodec::kH264, payload.subspan(1));
  if (type == 28) return summarize_fragment(VideoCodec::kH264, payload);
  PayloadSummary summary;
  if (!summarize_nal_unit(VideoCodec::kH264, payload, summary.units)) return {};
  // Other units prove nothing: the first byte of an Opus packet is often that of a PPS.
  summary.evidence = summary.units.has_slice ? kWeakEvidence : kNeutral;
  if (is_h264_sequence_parameter_set(payload)) summary.evidence = kStrongEvidence;
  return summary;
}

// RFC 7798, without decoding order numbers.
PayloadSummary summarize_h265_payload(ByteView payload) {
  if (payload.size() < 2) return {};
  const int type = payload[0] >> 1;
  if (type == 48) return summarize_aggregation(VideoCodec::kH265, payload.subspan(2));
  if (type == 49) return summarize_fragment(VideoCodec::kH265, payload);
  PayloadSummary summary;
  if (!summarize_nal_unit(VideoCodec::kH265, payload, summary.units)) return {};
  summary.evidence = summary.units.has_parameter_set ? kStrongEvidence : kWeakEvidence;
  return summary;
}

}  // namespace

bool is_first_video_packet(const RtpPacket& rtp) {
  const ByteView payload = rtp.payload;
  if (rtp.payload_type <= kLastStaticPayloadType || payload.size() < 2) return false;
  const PayloadSummary h264 = summarize_h264_payload(payload);
  const PayloadSummary h265 = summarize_h265_payload(payload);
  const bool is_fragment = (payload[0] & 0x1f) == 28 || payload[0] >> 1 == 49;
  if (std::max(h264.evidence, h265.evidence) == kStrongEvidence) {
    return !is_fragment || payload.size() >= kMinVideoFragmentSize;
  }
  // A delimiter, or the SEI message in which an encoder states its settings.
  constexpr std::uint8_t kUserDataSei = 5;
  return (h264.units.first_position == NalPosition::kDelimiter && payload.size() == 2) ||
         (h265.units.first_position == NalPosition::kDelimiter && payload.size() == 3) ||
         (payload[0] == 6 && payload[1] == kUserDataSei);
}

MediaInfo MediaParser::parse_packet(const PacketInfo& packet) {
  if (packet.key.protocol != kProtocolUdp) return {};
  MediaInfo info = packet.is_later_fragment() ? parse_later_fragment(packet.payload) : parse_packet(packet.payload);
  if (packet.is_first_fragment) {
    first_fragment_ = info;
    // Part of an RTP packet of audio is no payload to send by itself.
    info.has_auxiliary_data &= info.format == MediaFormat::kMpegTs;
  }
  info.ends_frame &= !packet.has_more_fragments;
  return info;
}

MediaInfo MediaParser::parse_later_fragment(ByteView payload) {
  MediaInfo info = first_fragment_;
  info.has_auxiliary_data = false;
  if (info.format == MediaFormat::kMpegTs) {
    auxiliary_payload_.clear();
    const MediaInfo rest = transport_stream_.parse_datagram(payload, auxiliary_payload_);
    has_deferred_start_ |= rest.starts_frame;
    info.ends_frame = rest.ends_frame && !has_deferred_start_;
    info.has_auxiliary_data = rest.has_auxiliary_data && is_bare_transport_stream_;
  }
  info.starts_frame = false;
  info.is_fragment_continuation = true;
  return info;
}

MediaInfo MediaParser::parse_packet(ByteView udp_payload) {
  auxiliary_payload_.clear();
  const auto parse_transport_stream = [&](std::size_t header_size, ByteView stream) {
    is_bare_transport_stream_ = header_size == 0;
    auxiliary_payload_.assign(udp_payload.begin(), udp_payload.begin() + static_cast<std::ptrdiff_t>(header_size));
    if (header_size > 0) auxiliary_payload_[0] &= ~kRtpPaddingBit;
    MediaInfo info = transport_stream_.parse_datagram(stream, auxiliary_payload_);
    info.starts_frame |= std::exchange(has_deferred_start_, false);
    return info;
  };
  if ((is_bare_transport_stream_ && transport_stream_.is_continued_by(udp_payload)) ||
      is_transport_stream(udp_payload) || count_transport_packets(udp_payload) >= 2) {
    return parse_transport_stream(0, udp_payload);
  }
  const auto rtp = parse_rtp_packet(udp_payload);
  // One sync byte alone does not identify a transport stream: 1 in 256 SRTP payloads starts with it.
  constexpr std::uint8_t kMpegTsPayloadType = 33;
  if (rtp && (rtp->payload_type == kMpegTsPayloadType
                  ? count_transport_packets(rtp->payload) > 0
                  : rtp->payload.size() > kTransportPacketSize && is_transport_stream(rtp->payload))) {
    return parse_transport_stream(rtp->header_size, rtp->payload);
  }
  if (!(rtp && video_payload_type_) && find_transport_packet(udp_payload)) {
    return parse_transport_stream(0, udp_payload);
  }
  is_bare_transport_stream_ = false;
  // A fifth of all encrypted datagrams pass for RTP, but never with one SSRC.
  if (rtp && !video_payload_type_ && std::exchange(previous_ssrc_, rtp->ssrc).value_or(rtp->ssrc) != rtp->ssrc) {
    return {};
  }
  // Other payload types of the video's source, such as parity, share its sequence numbers.
  if (rtp && rtp->ssrc == video_ssrc_ && rtp->sequence == next_sequence_) ++next_sequence_;
  if (rtp ? is_auxiliary_packet(*rtp) : is_rtcp_packet(udp_payload)) {
    auxiliary_payload_.assign(udp_payload.begin(), udp_payload.end());
    return {.has_auxiliary_data = true};
  }
  return rtp ? parse_rtp_frame(*rtp) : MediaInfo{};
}

bool MediaParser::is_auxiliary_packet(const RtpPacket& rtp) {
  // An encoder that restarts can choose another payload type.
  constexpr int kMaxAuxiliaryRunLength = 64;
  if (video_payload_type_ && rtp.payload_type != video_payload_type_) {
    if (++auxiliary_run_length_ <= kMaxAuxiliaryRunLength) return true;
    video_payload_type_.reset();
  }
  auxiliary_run_length_ = 0;
  return false;
}

MediaInfo MediaParser::parse_rtp_frame(const RtpPacket& rtp) {
  const std::optional<VideoPayload> video = parse_video_payload(rtp);
  // Some senders set the marker within an access unit, and others use one timestamp for all access units.
  const bool follows_last_packet = had_marker_ && !(video && picture_.is_continued_by(video->units));
  MediaInfo info{.starts_frame = previous_timestamp_ != rtp.timestamp || follows_last_packet,
                 .ends_frame = rtp.has_marker};
  const std::uint16_t next_sequence = rtp.sequence + 1;
  info.follows_gap = std::exchange(next_sequence_, next_sequence) != next_sequence;
  video_ssrc_ = rtp.ssrc;
  previous_timestamp_ = rtp.timestamp;
  had_marker_ = rtp.has_marker;
  if (info.starts_frame) picture_.start_picture();
  if (!video) return info;

  video_payload_type_ = rtp.payload_type;
  picture_.add_summary(video->units);
  info.format = video->codec == VideoCodec::kH264 ? MediaFormat::kRtpH264 : MediaFormat::kRtpH265;
  info.ends_frame &= picture_.has_slice();
  // An SPS that has the timestamp of the preceding slices belongs to the next picture.
  const bool has_early_sps = picture_.has_slice() && video->units.has_sequence_parameter_set && !video->units.has_slice;
  info.is_keyframe = picture_.is_keyframe() || has_early_sps;
  info.is_reference = picture_.is_reference();
  info.is_undecided = picture_.is_undecided();
  info.is_inside_frame = video->units.first_position == NalPosition::kTrailing;
  info.has_parameter_set = video->units.has_parameter_set;
  info.is_parameter_set_only = video->units.has_parameter_set && !video->units.has_slice;
  return info;
}

std::optional<MediaParser::VideoPayload> MediaParser::parse_video_payload(const RtpPacket& rtp) {
  if (rtp.payload.empty() || rtp.payload_type <= kLastStaticPayloadType) return std::nullopt;

  const std::array summaries = {summarize_h264_payload(rtp.payload), summarize_h265_payload(rtp.payload)};
  for (std::size_t i = 0; i < summaries.size(); ++i) {
    codec_scores_[i] = std::clamp(codec_scores_[i] + summaries[i].evidence, kMinScore, kMaxScore);
  }
  const std::size_t codec_index = std::ranges::max_element(codec_scores_) - codec_scores_.begin();
  const PayloadSummary& summary = summaries[codec_index];
  if (codec_scores_[codec_index] < kDetectionScore || summary.evidence == kInvalid) return std::nullopt;
  return VideoPayload{static_cast<VideoCodec>(codec_index), summary.units};
}

}  // namespace kestrel
