// Detects the format of one video flow from its content, and finds its frame boundaries and picture types.
#pragma once

#include "traffic/rtp.hpp"
#include "traffic/transport_stream.hpp"

namespace kestrel {

class MediaParser {
 public:
  // SRTP and unknown payloads are kOpaque. Their frame boundaries are still reported if they have an RTP header.
  MediaInfo parse_packet(ByteView udp_payload);

 private:
  struct VideoPayload {
    VideoCodec codec;
    NalSummary units;
  };

  // Updates the codec scores. Returns nothing unless a codec is detected and the payload is valid in it.
  std::optional<VideoPayload> parse_video_payload(const RtpPacket& rtp);

  TransportStreamParser transport_stream_;
  PictureTracker picture_;
  std::optional<std::uint32_t> previous_timestamp_;
  bool had_marker_ = false;
  std::array<int, 2> codec_scores_{};  // Evidence for each VideoCodec.
};

}  // namespace kestrel
