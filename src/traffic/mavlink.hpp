// Finds MAVLink 1 and 2 frames, signed or not, in a byte stream that datagrams cut at any offset.
#pragma once

#include <absl/functional/function_ref.h>

#include "base/bytes.hpp"
#include "traffic/mavlink_messages.hpp"

namespace kestrel {

struct MavlinkFrame {
  std::uint8_t system_id = 0;
  std::uint8_t component_id = 0;
  std::uint32_t message_id = 0;
  std::size_t size = 0;  // With the checksum and signature.
  bool is_signed = false;
  ByteView header;    // Without the magic byte.
  ByteView payload;   // Shorter than declared if the frame is incomplete.
  ByteView checksum;  // Likewise.
  // False if it may be part of a payload: the stream has lost bytes, and no other frames surround this one.
  bool is_reliable = false;

  // An unknown message is a transfer.
  [[nodiscard]] MavlinkKind get_kind() const;
  // Judges by the customary ids of a ground station, and by the type in a heartbeat.
  [[nodiscard]] bool is_from_ground_station() const;
  // Returns a nonzero hash of the sender, the message id and the instance field.
  [[nodiscard]] std::uint64_t compute_state_key() const;
  // Only a heartbeat's checksum is verified, because each message has its own seed, which depends on the dialect.
  [[nodiscard]] bool is_verified_heartbeat() const;
};

// The parts of a datagram that belong to frames which are also in other datagrams.
struct MavlinkCuts {
  std::uint16_t head_size = 0;     // Of a frame that began earlier.
  std::uint16_t tail_size = 0;     // Of a frame that begins here and ends later.
  bool has_frame_boundary = true;  // False if the head is the whole datagram, and its frame ends later.

  [[nodiscard]] bool is_aligned() const { return head_size + tail_size == 0; }
};

class MavlinkParser {
 public:
  // Random bytes rarely resemble a run of this many frames.
  static constexpr std::size_t kMinRunLength = 3;

  // Calls `handle_frame` for each frame that has bytes in `datagram` and a complete header. A frame that spans
  // datagrams is thus reported with each. Returns the number of bytes that belong to no frame.
  std::size_t parse_datagram(ByteView datagram, absl::FunctionRef<void(const MavlinkFrame&)> handle_frame);

  // Returns how many complete frames have followed each other with no other bytes between them.
  [[nodiscard]] std::size_t get_run_length() const { return run_length_; }
  [[nodiscard]] bool has_partial_frame() const { return !partial_frame_.empty(); }
  // Bytes of no frame came before the first run, so the frames before them may have been part of a payload.
  [[nodiscard]] bool has_false_start() const { return has_false_start_; }
  // Of the last datagram. Valid only if none of its bytes was skipped.
  [[nodiscard]] const MavlinkCuts& get_cuts() const { return cuts_; }

 private:
  Bytes partial_frame_;
  MavlinkCuts cuts_;
  std::size_t run_length_ = 0;
  bool has_skipped_bytes_ = false;
  bool has_false_start_ = false;
  bool has_joined_frame_ = false;  // A frame has been completed from several datagrams.
};

// Returns whether the frames at the start of `datagram` include a heartbeat whose checksum is valid. A search at every
// offset would also find one in a file that contains a telemetry log.
bool has_mavlink_heartbeat(ByteView datagram);

// Returns whether `datagram`, taken alone, has a command or control message. After bytes of no frame, only a whole
// message counts, because a payload often resembles the start of one.
bool has_mavlink_command(ByteView datagram);

// Returns an unsigned MAVLink 1 frame, which every receiver accepts. `checksum_seed` is the message's CRC_EXTRA.
Bytes build_mavlink_frame(std::uint8_t sequence, std::uint8_t system_id, std::uint8_t component_id,
                          std::uint8_t message_id, std::uint8_t checksum_seed, ByteView payload);

}  // namespace kestrel
