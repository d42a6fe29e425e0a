// Rewrites RTP headers so that a receiver sees a camera's main and fallback streams as one. See
// journal/video-fallback.md.
#pragma once

#include "base/time.hpp"
#include "traffic/rtp.hpp"

namespace kestrel {

enum class VideoSource : std::uint8_t { kMain, kFallback };

// The output has the main stream's SSRC, payload type and clock. Until the first switch, it equals that stream.
class RtpSplicer {
 public:
  // Call for the main stream's video packets, whether or not they are sent.
  void observe_main_packet(const RtpPacket& rtp, TimePoint time);
  // The output continues with `rtp`, which starts a keyframe of `source`. Requires an observed main packet.
  void start_group(VideoSource source, const RtpPacket& rtp, TimePoint time);
  // `header_offset` is that of the RTP header in `packet`. If it is not 0, a UDP header precedes the RTP header.
  void rewrite_packet(MutableByteView packet, std::size_t header_offset);

  [[nodiscard]] VideoSource get_source() const { return source_; }
  [[nodiscard]] bool is_main_ssrc(std::uint32_t ssrc) const { return ssrc == main_.ssrc; }

 private:
  RtpPacket main_;  // The newest header, without its payload.
  TimePoint main_frame_time_;
  VideoSource source_ = VideoSource::kMain;
  std::uint16_t sequence_offset_ = 0;
  std::uint32_t timestamp_offset_ = 0;
  // Of the newest output packet.
  std::optional<std::uint16_t> sequence_;
  std::uint32_t timestamp_ = 0;
};

// Replaces the ports of the UDP header that ends at `payload_offset` in `packet`, which may be a first fragment.
void replace_udp_ports(MutableByteView packet, std::size_t payload_offset, std::uint16_t source_port,
                       std::uint16_t destination_port);

}  // namespace kestrel
