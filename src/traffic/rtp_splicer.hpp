// Rewrites RTP headers so that a receiver sees a camera's main and fallback streams as one. See
// journal/video-fallback.md.
#pragma once

#include "base/time.hpp"
#include "traffic/rtp.hpp"

namespace kestrel {

enum class VideoSource : std::uint8_t { kMain, kFallback };

// Maps the headers of the main encoder to those of the output. It changes only when that encoder restarts, and lets a
// later splicer continue the output.
struct SpliceAnchor {
  std::uint32_t main_ssrc = 0;
  std::uint32_t output_ssrc = 0;
  std::uint8_t output_payload_type = 0;
  std::uint16_t sequence_offset = 0;  // The output's numbers may lag those that it gives, and never lead them.
  std::uint32_t timestamp_offset = 0;

  bool operator==(const SpliceAnchor&) const = default;
};

// The output equals the main stream until the first switch or restart. It keeps that SSRC, payload type and clock.
class RtpSplicer {
 public:
  // If `rtp` is of the encoder of `anchor`, the output continues an earlier one. Call it before observe_main_packet.
  void restore_anchor(const SpliceAnchor& anchor, const RtpPacket& rtp, TimePoint time);
  // If `rtp` is of a main encoder that has restarted, the output waits for start_group. Call it before
  // observe_main_packet.
  void detect_restart(const RtpPacket& rtp);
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
  [[nodiscard]] bool changes_payload_type(const RtpPacket& main_rtp) const {
    return main_ && main_rtp.payload_type != output_.payload_type;
  }
  [[nodiscard]] bool is_main_ssrc(std::uint32_t ssrc) const { return main_ && ssrc == main_->ssrc; }
  // Returns nothing until a restart of the main encoder has been hidden.
  [[nodiscard]] const std::optional<SpliceAnchor>& get_anchor() const { return anchor_; }

 private:
  // Returns the output's timestamp for a frame that is captured at `time`.
  [[nodiscard]] std::uint32_t predict_timestamp(TimePoint time) const;
  // Returns how far the output's newest sequence number is behind the one that the anchor gives.
  [[nodiscard]] int get_sequence_lag() const;
  void update_anchor();

  std::optional<RtpPacket> main_;  // The newest header of the main stream, without a payload.
  TimePoint main_time_;
  std::optional<SpliceAnchor> anchor_;  // Without one the offsets are 0, so that the encoder's RTCP reports stay valid.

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
