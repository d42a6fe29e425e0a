#include "traffic/rtp.hpp"

namespace kestrel {

std::optional<RtpPacket> parse_rtp_packet(ByteView datagram) {
  ByteReader reader(datagram);
  const std::uint8_t flags = reader.read_byte();
  const std::uint8_t marker_and_type = reader.read_byte();
  RtpPacket packet{.payload_type = static_cast<std::uint8_t>(marker_and_type & 0x7f),
                   .has_marker = (marker_and_type & 0x80) != 0,
                   .has_csrc = (flags & 0xf) != 0};
  const bool is_rtcp = packet.payload_type >= 64 && packet.payload_type < 96;
  if (flags >> 6 != 2 || is_rtcp) return std::nullopt;

  packet.sequence = reader.read_integer(2);
  packet.timestamp = reader.read_integer(4);
  packet.ssrc = reader.read_integer(4);
  reader.read_bytes(4 * (flags & 0xf));  // The CSRC list.
  const bool has_extension = flags & 0x10;
  if (has_extension) reader.read_bytes(4 * (reader.read_integer(4) & 0xffff));
  if (!reader.is_valid()) return std::nullopt;

  const ByteView payload = reader.read_remaining_bytes();
  packet.header_size = datagram.size() - payload.size();
  const bool has_padding = flags & 0x20;
  const std::size_t padding_size = has_padding ? datagram.back() : 0;
  // The padding count includes its own byte.
  if (has_padding && (padding_size == 0 || padding_size > payload.size())) return packet;
  packet.payload = payload.first(payload.size() - padding_size);
  return packet;
}

bool is_audio_payload_type(std::uint8_t payload_type) {
  constexpr std::uint8_t kLastStaticAudioType = 23;
  constexpr std::uint8_t kCustomaryOpusType = 111;
  return payload_type <= kLastStaticAudioType || payload_type == kCustomaryOpusType;
}

bool is_rtcp_packet(ByteView datagram) {
  constexpr std::uint8_t kSenderReport = 200;
  constexpr std::uint8_t kExtendedReport = 207;
  return datagram.size() >= 8 && datagram[0] >> 6 == 2 && datagram[1] >= kSenderReport &&
         datagram[1] <= kExtendedReport && 4 * (std::size_t{1} + (datagram[2] << 8 | datagram[3])) <= datagram.size();
}

}  // namespace kestrel
