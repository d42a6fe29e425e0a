// The share of decodable frames that a sender with perfect knowledge of the links could reach.
#pragma once

#include "lab/packet_checker.hpp"

namespace kestrel::lab {

struct FrameRates {
  double offered_hz = 0;
  double deliverable_hz = 0;
};

// Returns how many of the counted frames of `video_streams` the links, in their state at `time`, can carry after
// `priority_streams`. Each packet pays for headers, airtime and the redundancy that its link's loss calls for.
FrameRates compute_video_bound(const Topology& topology, const FleetState& fleet,
                               const std::vector<const PacketChecker*>& video_streams,
                               const std::vector<const PacketChecker*>& priority_streams, LabTime time);

}  // namespace kestrel::lab
