// Recognizes RTP and MPEG-TS on a port that says nothing about the flow.
//
// A real-time class drops late packets and avoids thin links, so the evidence must be such that other data cannot have
// it by chance, however regular that data is. See journal/bugs/rtp-on-other-ports.md.
#pragma once

#include <vector>

#include "traffic/media_detector.hpp"
#include "traffic/rtp.hpp"

namespace kestrel {

// Examines the datagrams of one UDP flow.
class MediaVerifier {
 public:
  // Returns kUnknown until the flow has proved its kind. `info` is a whole datagram or its first fragment.
  MediaKind verify_datagram(const PacketInfo& info);

 private:
  // The newest packets of one SSRC that have consecutive sequence numbers and one payload type.
  struct RtpRun {
    RtpPacket last_packet;  // Without its payload.
    std::size_t payload_size = 0;
    std::uint32_t timestamp_step = 0;
    int audio_step_count = 0;     // Of consecutive timestamps that advance as those of audio do.
    bool has_video_unit = false;  // The open frame has a large fragment or a parameter set, before its last packet.
    bool has_video_frame = false;
  };

  MediaKind verify_rtp(const RtpPacket& packet);
  bool verify_transport_stream(const PacketInfo& info);

  std::vector<RtpRun> runs_;
  std::size_t next_packet_offset_ = 0;  // Where a transport stream's next datagram has its first packet.
};

}  // namespace kestrel
