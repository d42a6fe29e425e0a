// A frame under the link key, with a beacon or packets or both. group_frame.cpp has the byte layout.
#pragma once

#include "group/group_packet.hpp"
#include "group/key_ring.hpp"
#include "wire/extensions.hpp"

namespace kestrel {

inline constexpr std::uint8_t kGroupFrameType = 0xf4;
// One of the datagrams of a frame that exceeds the link's MTU.
inline constexpr std::uint8_t kGroupPieceType = 0xf5;
constexpr bool is_group_frame(std::uint8_t type) { return type == kGroupFrameType || type == kGroupPieceType; }

// An upper bound on what a frame adds to its beacon and its entries.
inline constexpr std::size_t kGroupFrameOverhead = 64;
inline constexpr std::size_t kMaxGroupFrameSize = 4096;

// The cleartext part.
struct GroupFrameHeader {
  [[nodiscard]] InstanceId get_instance() const { return static_cast<InstanceId>(sender_nonce); }

  std::uint32_t key_id = 0;
  NodeTag sender{};
  std::uint64_t sender_nonce = 0;  // Random for each process, so that the nonces of two nodes differ.
  std::uint32_t counter = 0;       // Of the sender's frames on all links.
};

struct GroupFrame {
  struct Entry {
    GroupPacket packet;
    RouteState route;        // On the sender's clock.
    bool is_source = false;  // The sender is the first to broadcast it on this link, and repeats it enough for all.
  };

  [[nodiscard]] bool has_voice() const {
    return std::ranges::any_of(
        entries, [](const Entry& entry) { return entry.packet.stream.traffic_class == TrafficClass::kVoice; });
  }

  TimePoint send_time;
  bool is_directed = false;  // It goes to the address of one child, and says nothing about broadcasts.
  std::uint8_t link_sequence = 0;
  Duration frame_interval{};  // The sender's next broadcast follows within this time.
  std::optional<Beacon> beacon;
  KeyVersion newest_key;  // Only with a beacon.
  std::vector<Entry> entries;
  ExtensionList extensions;
  bool has_commands = false;         // The sender sends or receives commands on this link, which a queue would delay.
  bool has_routed_commands = false;  // It sends those of a relayed route there.
};

// Returns an upper bound. Consecutive entries of one stream share its header.
std::size_t get_entry_size(const GroupPacket& packet, bool has_stream_header);

Bytes seal_group_frame(const GroupFrameHeader& header, const GroupFrame& frame, Aead& cipher);
// Each returns nothing if the frame is malformed.
std::optional<GroupFrameHeader> read_group_frame_header(ByteView bytes);
// Also returns nothing if authentication fails. The entries point into `plaintext`.
std::optional<GroupFrame> open_group_frame(ByteView bytes, Aead& cipher, MutableByteView plaintext);

// Returns pieces of at most `max_size` bytes. `number` differs between consecutive frames.
std::vector<Bytes> split_group_frame(ByteView frame, std::size_t max_size, std::uint8_t number);

// Joins the pieces of each source's latest frame. The frame's own tag authenticates them.
class GroupPieceAssembler {
 public:
  // Returns the frame if `piece` completes it.
  std::optional<Bytes> add_piece(const Endpoint& source, ByteView piece);

 private:
  struct PartialFrame {
    Endpoint source;
    std::uint8_t number = 0;
    std::vector<Bytes> pieces;
  };

  std::list<PartialFrame> frames_;  // The newest is last.
};

}  // namespace kestrel
