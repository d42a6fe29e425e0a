#include "traffic/media_detector.hpp"

#include <algorithm>

#include "traffic/media_parser.hpp"

namespace kestrel {
namespace {

constexpr std::size_t kSrtHeaderSize = 16;
constexpr std::size_t kMaxSourceCount = 64;
constexpr int kMaxDoubt = 1024;
// However many sources share a flow, one that talks sends again sooner.
constexpr Duration kMaxProvisionalTime = 500ms;

// These share the ports of an RTP session, and precede its media.
bool is_session_control(ByteView datagram) {
  constexpr std::uint32_t kStunCookie = 0x2112a442;
  ByteReader reader(datagram);
  const std::uint32_t start = reader.read_integer(4);
  const bool is_dtls = start >> 24 >= 20 && start >> 24 < 26 && (start & 0x00fffc00) == 0x00fefc00;
  return is_dtls || reader.read_integer(4) == kStunCookie || is_rtcp_packet(datagram);
}

}  // namespace

MediaKind MediaDetector::detect_kind(ByteView datagram, bool expects_media, TimePoint now) {
  if (expects_media && (kind_ == MediaKind::kUnknown || is_provisional_)) verify_rtp_stream(datagram, now);
  if (kind_ == MediaKind::kRtpAudio && detect_rtp(datagram, false) == MediaKind::kRtpVideo) {
    kind_ = MediaKind::kRtpVideo;
  }
  if (kind_ != MediaKind::kUnknown) return kind_;
  if (detect_srt(datagram)) {
    kind_ = MediaKind::kSrt;
  } else if (kind_ = detect_rtp(datagram, expects_media);
             kind_ == MediaKind::kUnknown && detect_transport_stream(datagram, expects_media)) {
    kind_ = MediaKind::kTransportStream;
  }
  is_first_datagram_ = false;
  return kind_;
}

bool MediaDetector::detect_transport_stream(ByteView datagram, bool expects_media) {
  const bool is_second_start = remaining_start_distance_ > 0;
  if (is_second_start) --remaining_start_distance_;
  if (is_transport_stream(datagram) || count_transport_packets(datagram) >= 2) {
    if (is_first_datagram_ || (expects_media && is_second_start)) return true;
    // Datagrams of any constant size start with a packet again after this many.
    remaining_start_distance_ = is_transport_stream(datagram) ? 1 : kTransportPacketSize;
  }
  return find_transport_packet(datagram).has_value();
}

// One random datagram in ten has a valid RTP header.
void MediaDetector::verify_rtp_stream(ByteView datagram, TimePoint now) {
  constexpr std::uint16_t kMaxSequenceStep = 64;
  if (is_session_control(datagram)) return;
  has_rtp_stream_ = false;
  int doubt = kMaxDoubt;
  if (const std::optional<RtpPacket> rtp = parse_rtp_packet(datagram)) {
    auto source = std::ranges::find(rtp_sources_, rtp->ssrc, &Header::stream_id);
    const bool is_known = source != rtp_sources_.end();
    has_rtp_stream_ = is_known && static_cast<std::uint16_t>(rtp->sequence - source->sequence - 1) < kMaxSequenceStep;
    if (rtp_sources_.empty()) provisional_end_time_ = now + kMaxProvisionalTime;
    // Only a mixer lists CSRCs, but a MessagePack map and a CBOR array start like such a header.
    if (!rtp->has_csrc && now <= provisional_end_time_) doubt = is_known ? kMaxDoubt / 8 : 1;
    if (!is_known) {
      // The first half stays, so that any number of sources that take turns is found.
      if (rtp_sources_.size() == kMaxSourceCount) rtp_sources_.erase(rtp_sources_.begin() + kMaxSourceCount / 2);
      source = rtp_sources_.emplace(rtp_sources_.end());
    }
    *source = {rtp->ssrc, rtp->sequence};
  }
  doubt_ = std::min(kMaxDoubt, doubt_ + doubt);
  if (!has_rtp_stream_ && doubt_ == kMaxDoubt) kind_ = MediaKind::kUnknown;
  is_provisional_ &= !has_rtp_stream_ && kind_ != MediaKind::kUnknown;
}

// Both directions start with a handshake. After a restart of the daemon, only data and acknowledgements are seen.
bool MediaDetector::detect_srt(ByteView datagram) {
  constexpr std::uint32_t kControlBit = 0x8000'0000;
  constexpr std::uint32_t kHandshake = kControlBit;
  constexpr std::uint32_t kAcknowledgement = kControlBit | 2 << 16;
  constexpr std::size_t kMinHandshakeSize = kSrtHeaderSize + 48;
  constexpr std::size_t kAcknowledgementSize = kSrtHeaderSize + 28;
  if (datagram.size() < kSrtHeaderSize) return false;
  ByteReader reader(datagram);
  const std::uint32_t type_or_sequence = reader.read_integer(4);
  const std::uint32_t message = reader.read_integer(4);
  reader.read_bytes(4);  // The timestamp.
  const std::uint32_t socket_id = reader.read_integer(4);
  if (type_or_sequence == kHandshake) {
    const std::uint64_t version = reader.read_integer(4);
    return datagram.size() >= kMinHandshakeSize && (version == 4 || version == 5);
  }
  if (type_or_sequence == kAcknowledgement) return datagram.size() == kAcknowledgementSize;

  // In live mode, each data packet is a whole message.
  if (type_or_sequence & kControlBit || message >> 30 != 3 || socket_id == 0) return false;
  const std::optional<Header> previous = std::exchange(previous_srt_, Header{socket_id, type_or_sequence, message});
  const bool is_consecutive = previous && previous->stream_id == socket_id &&
                              previous->sequence + 1 == type_or_sequence && previous->frame_id + 1 == message;
  const ByteView payload = reader.read_remaining_bytes();
  return is_consecutive || (is_transport_stream(payload) && find_transport_packet(payload));
}

MediaKind MediaDetector::detect_rtp(ByteView datagram, bool expects_media) {
  const std::optional<RtpPacket> rtp = parse_rtp_packet(datagram);
  if (!rtp) return MediaKind::kUnknown;
  if (is_transport_stream(rtp->payload) && find_transport_packet(rtp->payload)) return MediaKind::kRtpVideo;
  // A datagram from the middle of a transport stream can start like an RTP header.
  if (find_transport_packet(datagram)) return MediaKind::kTransportStream;
  if (expects_media) {
    if (!has_rtp_stream_ && doubt_ == kMaxDoubt) return MediaKind::kUnknown;
    is_provisional_ = !has_rtp_stream_;
    return is_audio_payload_type(rtp->payload_type) ? MediaKind::kRtpAudio : MediaKind::kRtpVideo;
  }

  if (is_audio_payload_type(rtp->payload_type)) return MediaKind::kUnknown;
  const std::optional<Header> previous = std::exchange(previous_rtp_, Header{rtp->ssrc, rtp->sequence, rtp->timestamp});
  const bool was_large = std::exchange(was_large_, rtp->payload.size() >= kMinVideoFragmentSize);
  if (!previous) return is_first_datagram_ && is_first_video_packet(*rtp) ? MediaKind::kRtpVideo : MediaKind::kUnknown;
  if (previous->stream_id != rtp->ssrc || static_cast<std::uint16_t>(previous->sequence + 1) != rtp->sequence) {
    return MediaKind::kUnknown;
  }
  // Only video has frames that need several packets, whatever the codec or encryption. The class changes between
  // frames, so that no frame is split over two classes.
  if (previous->frame_id != rtp->timestamp) return has_split_frame_ ? MediaKind::kRtpVideo : MediaKind::kUnknown;
  has_split_frame_ |= was_large;
  return MediaKind::kUnknown;
}

}  // namespace kestrel
