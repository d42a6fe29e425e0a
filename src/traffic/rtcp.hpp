// Finds the port on which an RTP sender receives RTCP, and builds a picture loss indication (PLI, RFC 4585) for it.
#pragma once

#include "traffic/flow_cache.hpp"

namespace kestrel {

class RtcpDirectory {
 public:
  // Both ignore anything but an RTCP report.
  void observe_host_packet(const PacketInfo& info, TimePoint now);
  void observe_peer_packet(const PacketInfo& info, TimePoint now);

  // Returns the flow on which feedback reaches the sender of `ssrc` in `rtp_flow`: that of the receiver's own reports,
  // or else the reverse of the sender's reports. No port is guessed, because another program could own it.
  std::optional<FlowKey> find_feedback_flow(const FlowKey& rtp_flow, std::uint32_t ssrc, TimePoint now);

 private:
  // By the addresses of the feedback flow, and the SSRC.
  FlowCache<FlowKey> receiver_reports_;
  FlowCache<FlowKey> sender_reports_;
};

// Returns a compound packet: an empty receiver report, a source description and the PLI.
Bytes build_picture_loss_indication(std::uint32_t media_ssrc);

}  // namespace kestrel
