#include "traffic/media_verifier.hpp"

#include <algorithm>
#include <boost/crc.hpp>

#include "traffic/media_parser.hpp"

namespace kestrel {
namespace {

// Audio, video and their retransmissions can share a port.
constexpr std::size_t kMaxRunCount = 4;
constexpr int kMinAudioStepCount = 3;
// In samples. Every frame of the usual codecs is a multiple of 5 ms at 8 kHz, and at most 120 ms at 48 kHz.
constexpr std::uint32_t kAudioFrameUnit = 40;
constexpr std::uint32_t kMaxAudioFrameSize = 5760;

// True if `packet` starts a program association table whose CRC is valid.
bool has_program_table(ByteView packet) {
  constexpr std::uint32_t kMask = 0xff'ff30;
  constexpr std::uint32_t kUnitStartOnPid0 = 0x40'0010;  // With a payload, and no adaptation field.
  ByteReader reader(packet.subspan(1));
  if ((reader.read_integer(3) & kMask) != kUnitStartOnPid0) return false;
  reader.read_bytes(reader.read_byte());  // The end of the previous section.
  const ByteView header = reader.read_bytes(3);
  if (!reader.is_valid() || header[0] != 0) return false;
  const ByteView body = reader.read_bytes((header[1] & 0xf) << 8 | header[2]);
  if (!reader.is_valid()) return false;
  boost::crc_optimal<32, 0x04c11db7, UINT32_MAX> crc;
  for (const ByteView part : {header, body}) crc.process_bytes(part.data(), part.size());
  return crc.checksum() == 0;
}

}  // namespace

MediaKind MediaVerifier::verify_datagram(const PacketInfo& info) {
  if (verify_transport_stream(info)) return MediaKind::kTransportStream;
  const std::optional<RtpPacket> packet = parse_rtp_packet(info.payload);
  return packet ? verify_rtp(*packet) : MediaKind::kUnknown;
}

// A file transfer can hold a transport stream too, but its headers shift the packets from one datagram to the next.
bool MediaVerifier::verify_transport_stream(const PacketInfo& info) {
  const ByteView datagram = info.payload;
  const auto has_packets_from = [&](std::size_t offset) {
    return offset < datagram.size() && count_transport_packets(datagram.subspan(offset)) > 0;
  };
  std::size_t offset = has_packets_from(next_packet_offset_) ? next_packet_offset_ : 0;
  if (has_packets_from(offset)) {
    for (std::size_t start = offset; start < datagram.size(); start += kTransportPacketSize) {
      if (has_program_table(datagram.subspan(start, std::min(kTransportPacketSize, datagram.size() - start)))) {
        return true;
      }
    }
  } else {
    offset = find_transport_packet(datagram).value_or(next_packet_offset_);
  }
  next_packet_offset_ =
      (offset + kTransportPacketSize - info.udp_payload_size % kTransportPacketSize) % kTransportPacketSize;
  return false;
}

MediaKind MediaVerifier::verify_rtp(const RtpPacket& packet) {
  auto run = std::ranges::find(runs_, packet.ssrc, [](const RtpRun& other) { return other.last_packet.ssrc; });
  const bool is_next = run != runs_.end() && packet.payload_type == run->last_packet.payload_type &&
                       packet.sequence == static_cast<std::uint16_t>(run->last_packet.sequence + 1);
  if (run == runs_.end()) {
    if (runs_.size() == kMaxRunCount) runs_.erase(runs_.begin());
    run = runs_.emplace(runs_.end());
  }
  const RtpRun previous = is_next ? *run : RtpRun{};
  *run = {.last_packet = packet, .payload_size = packet.payload.size()};
  run->last_packet.payload = {};
  const std::uint32_t step = is_next ? packet.timestamp - previous.last_packet.timestamp : 0;

  if (is_audio_payload_type(packet.payload_type)) {
    // G.711 and G.722 have one byte for each tick, in packets of any size.
    const bool is_audio_step =
        step > 0 && step <= kMaxAudioFrameSize &&
        (step == previous.payload_size || (step == previous.timestamp_step && step % kAudioFrameUnit == 0));
    run->timestamp_step = step;
    run->audio_step_count = is_audio_step ? previous.audio_step_count + 1 : 0;
    return run->audio_step_count >= kMinAudioStepCount ? MediaKind::kRtpAudio : MediaKind::kUnknown;
  }
  if (is_next && is_transport_stream(packet.payload) && find_transport_packet(packet.payload)) {
    return MediaKind::kRtpVideo;
  }
  // Only video has frames of several packets, of which the last has the marker, whatever the codec or encryption. The
  // class changes between frames, so that no frame is split over two classes.
  if (step != 0 && previous.has_video_frame) return MediaKind::kRtpVideo;
  const bool follows_video_unit = step == 0 && previous.has_video_unit;
  run->has_video_frame = follows_video_unit && packet.has_marker;
  run->has_video_unit = !packet.has_marker && (follows_video_unit || packet.payload.size() >= kMinVideoFragmentSize ||
                                               is_first_video_packet(packet));
  return MediaKind::kUnknown;
}

}  // namespace kestrel
