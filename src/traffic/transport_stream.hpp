// Finds the frames of the first video stream in an MPEG transport stream (ISO 13818-1).
#pragma once

#include <optional>

#include "traffic/media_info.hpp"
#include "traffic/nal_unit.hpp"

namespace kestrel {

inline constexpr std::size_t kTransportPacketSize = 188;

// Returns how many packets start in `bytes`, or 0 unless every 188th byte from the first starts a packet.
std::size_t count_transport_packets(ByteView bytes);
// Returns whether `bytes` is one or more whole packets.
bool is_transport_stream(ByteView bytes);
// Returns the offset of the first packet if `bytes`, cut from a stream anywhere, is long enough to prove itself one.
std::optional<std::size_t> find_transport_packet(ByteView bytes);

class TransportStreamParser {
 public:
  // Returns whether `bytes` can continue the stream from where the previous datagram ended.
  [[nodiscard]] bool is_continued_by(ByteView bytes) const;
  // A datagram can start and end within a packet. If it does not continue the stream, its packets are searched for.
  // The whole packets that are neither video nor padding are appended to `auxiliary_packets`.
  MediaInfo parse_datagram(ByteView datagram, Bytes& auxiliary_packets);

 private:
  [[nodiscard]] bool is_partial_packet_frame_start() const;
  void parse_packet(ByteView packet, MediaInfo& info);
  bool select_video_pid(std::uint16_t pid);
  // `reader` is positioned after the stream id, and is advanced to the PES payload.
  void parse_pes_header(ByteReader& reader, MediaInfo& info);
  [[nodiscard]] bool is_continuation(ByteView pes_payload, bool has_timestamp) const;
  void scan_elementary_stream(ByteView bytes);
  void summarize_unit_prefix(ByteView prefix);

  Bytes partial_packet_;
  bool has_announced_frame_ = false;  // starts_frame was reported for a packet that is not yet complete.
  std::optional<std::uint16_t> video_pid_;
  int foreign_frame_count_ = 0;  // Frames on other PIDs since the last frame on video_pid_.
  std::optional<VideoCodec> codec_;
  PictureTracker picture_;
  std::optional<std::uint8_t> pes_start_counter_;  // The previous packet's continuity counter, if it started a PES.
  std::uint8_t continuity_counter_ = 0;            // Of the previous video packet with a payload.
  bool has_random_access_indicator_ = false;       // It applies to the next PES packet that starts.
  bool has_split_pictures_ = false;  // A PES packet has continued a picture's slices, so its end proves nothing.
  bool is_frame_open_ = false;
  bool is_scanning_ = false;  // The open frame's first slice is still to come.
  bool is_first_unit_ = false;
  std::uint32_t recent_bytes_ = 0;    // The last bytes scanned, because a start code can cross packets.
  std::optional<Bytes> unit_prefix_;  // The start of the NAL unit that is being scanned.
};

}  // namespace kestrel
