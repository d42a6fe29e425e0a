// What every sender declares about a frame, so that its link can schedule it.
#pragma once

#include <cstdint>

#include "base/identifiers.hpp"

namespace kestrel {

// A frame with records of several kinds has the first of them.
enum class FrameKind : std::uint8_t {
  kOriginal,            // The first transmission of a packet, to a peer or to a group.
  kRelayed,             // A frame of a route, or a query for one.
  kCopy,                // A repeat, a resend or parity.
  kProbe,               // A ping, a packet train or a test of the MTU.
  kFeedback,            // Acknowledgements and other reports that must be prompt.
  kDeferrableFeedback,  // Acknowledgements of voice, positions and relayed frames alone.
  kHandshake,           // A handshake message or a session hint.
  kBeacon,              // A broadcast without packets.
};

struct FrameLabel {
  FrameLabel(FrameKind frame_kind, TrafficClass frame_class) : kind(frame_kind), traffic_class(frame_class) {}

  [[nodiscard]] bool has_data() const { return kind <= FrameKind::kCopy; }

  FrameKind kind;
  TrafficClass traffic_class;  // Also selects the outer DSCP.
};

}  // namespace kestrel
