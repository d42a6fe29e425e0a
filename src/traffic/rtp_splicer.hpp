// Rewrites RTP headers so that a receiver sees a camera's main and fallback streams as one. See
// journal/video-fallback.md.
#pragma once

#include "base/time.hpp"
#include "traffic/rtp.hpp"

namespace kestrel {

enum class VideoSource : std::uint8_t { kMain, kFallback };

// The output equals the main stream until the first switch. From then on it keeps that SSRC, payload type and clock,
// also if an encoder restarts.
class RtpSplicer {
 public:
  // Call for each video packet of the main stream, and say whether it is sent unless a switch prevents that.
  void observe_main_packet(const RtpPacket& rtp, TimePoint time, bool is_sent);
  // False if the packet is of the other source, or of an encoder that has restarted since start_group.
  [[nodiscard]] bool is_continued_by(VideoSource source, const RtpPacket& rtp, TimePoint time) const;
  // The output continues with `rtp`, which starts a keyframe of `source`. Requires an observed main packet.
  void start_group(VideoSource source, const RtpPacket& rtp, TimePoint time);
  // `header_offset` is that of the RTP header in `packet`. If it is not 0, a UDP header precedes the RTP header.
  void rewrite_packet(MutableByteView packet, std::size_t header_offset, TimePoint time);

  [[nodiscard]] VideoSource get_source() const { return source_; }
  [[nodiscard]] bool has_switched() const { return has_switched_; }
  [[nodiscard]] bool is_main_ssrc(std::uint32_t ssrc) const { return ssrc == main_ssrc_; }

 private:
  // Returns the output's timestamp for a frame that is captured at `time`.
  [[nodiscard]] std::uint32_t predict_timestamp(TimePoint time) const;

  // Of the newest main packet.
  std::optional<std::uint32_t> main_ssrc_;
  std::uint16_t main_sequence_ = 0;
  std::uint32_t main_timestamp_offset_ = 0;  // 0 until its encoder restarts, so that its RTCP reports stay valid.

  bool has_switched_ = false;
  VideoSource source_ = VideoSource::kMain;
  std::uint32_t source_ssrc_ = 0;
  std::uint8_t source_payload_type_ = 0;
  std::uint16_t sequence_offset_ = 0;
  std::uint32_t timestamp_offset_ = 0;

  RtpPacket output_;  // The newest header, without a payload.
  TimePoint output_time_;
};

// Replaces the ports of the UDP header that ends at `payload_offset` in `packet`, which may be a first fragment.
void replace_udp_ports(MutableByteView packet, std::size_t payload_offset, std::uint16_t source_port,
                       std::uint16_t destination_port);

}  // namespace kestrel
