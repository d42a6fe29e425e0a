// Detects the format of one video flow from its content, and finds its frame boundaries and picture types.
#pragma once

#include "traffic/ip_packet.hpp"
#include "traffic/rtp.hpp"
#include "traffic/transport_stream.hpp"

namespace kestrel {

// An encoder splits a NAL unit only to fit a packet, and no Opus packet of speech is this large.
inline constexpr std::size_t kMinVideoFragmentSize = 400;

// Returns whether `rtp` alone shows that its stream is H.264 or H.265. It does for the units that start a stream, and
// for fragments.
bool is_first_video_packet(const RtpPacket& rtp);

class MediaParser {
 public:
  // Takes every packet of the flow in order, later IP fragments included. SRTP and unknown payloads are kOpaque. Their
  // frame boundaries are still reported if they have an RTP header.
  MediaInfo parse_packet(const PacketInfo& packet);
  // The same for a whole UDP payload.
  MediaInfo parse_packet(ByteView udp_payload);

  // Returns a UDP payload with what the last packet carried apart from video. Requires its has_auxiliary_data.
  [[nodiscard]] ByteView get_auxiliary_payload() const { return auxiliary_payload_; }

 private:
  MediaInfo parse_later_fragment(ByteView payload);
  MediaInfo parse_rtp_frame(const RtpPacket& rtp);
  // Returns whether the packet belongs to another stream than the video, on the same ports.
  bool is_auxiliary_packet(const RtpPacket& rtp);

  struct VideoPayload {
    VideoCodec codec;
    NalSummary units;
  };

  // Updates the codec scores. Returns nothing unless a codec is detected and the payload is valid in it.
  std::optional<VideoPayload> parse_video_payload(const RtpPacket& rtp);

  TransportStreamParser transport_stream_;
  bool is_bare_transport_stream_ = false;
  Bytes auxiliary_payload_;
  MediaInfo first_fragment_;         // Of the datagram whose later fragments are to come.
  bool has_deferred_start_ = false;  // A frame started in a later fragment.
  std::optional<std::uint8_t> video_payload_type_;
  int auxiliary_run_length_ = 0;  // Packets of other payload types since the last of video_payload_type_.
  PictureTracker picture_;
  std::optional<std::uint32_t> previous_ssrc_;
  std::optional<std::uint32_t> previous_timestamp_;
  std::optional<std::uint32_t> video_ssrc_;
  std::uint16_t next_sequence_ = 0;
  bool had_marker_ = false;
  std::array<int, 2> codec_scores_{};  // Evidence for each VideoCodec.
};

}  // namespace kestrel
