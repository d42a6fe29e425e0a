// Parses RTP headers (RFC 3550).
#pragma once

#include <optional>

#include "base/bytes.hpp"

namespace kestrel {

struct RtpPacket {
  std::uint8_t payload_type = 0;
  bool has_marker = false;
  bool has_csrc = false;
  std::uint16_t sequence = 0;
  std::uint32_t timestamp = 0;
  std::uint32_t ssrc = 0;
  std::size_t header_size = 0;  // With the CSRC list and the extension.
  ByteView payload;             // Without padding. Empty if the padding count is invalid, as it can be under SRTP.
};

// Returns nothing for other versions, truncated headers, and RTCP on the same port (RFC 5761).
std::optional<RtpPacket> parse_rtp_packet(ByteView datagram);

bool is_audio_payload_type(std::uint8_t payload_type);

// Returns whether `datagram` starts with an RTCP header.
bool is_rtcp_packet(ByteView datagram);

}  // namespace kestrel
