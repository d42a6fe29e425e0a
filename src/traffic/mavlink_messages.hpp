// What each message of MAVLink's common and ardupilotmega dialects is for.
#pragma once

#include <cstdint>

namespace kestrel {

enum class MavlinkKind : std::uint8_t {
  kTransfer,  // One of a run that the sender does not pace by replies: parameters, logs, corrections.
  kState,     // Periodic, so the next one makes it obsolete.
  kEvent,     // A heartbeat, a notification, or one step of a request and reply protocol.
  kCommand,   // A one-off order to a vehicle.
  kControl,   // Stick input or a setpoint, sent as a stream.
};

struct MavlinkMessageType {
  std::uint32_t id = 0;
  MavlinkKind kind = MavlinkKind::kTransfer;
  // For state, the payload bytes that name the battery, sensor or aircraft that the message describes.
  std::uint8_t instance_offset = 0;
  std::uint8_t instance_size = 0;
};

// Returns null for an unknown `id`.
const MavlinkMessageType* find_mavlink_message_type(std::uint32_t id);

}  // namespace kestrel
