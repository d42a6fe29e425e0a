// The messages of multicast groups. docs/protocol.md has the byte layouts.
#pragma once

#include <optional>

#include "base/address.hpp"
#include "base/identifiers.hpp"
#include "engine/multicast/group_key.hpp"
#include "engine/relay/relay_message.hpp"
#include "traffic/udp_template.hpp"
#include "wire/frame_header.hpp"

namespace kestrel {

// The first byte of a broadcast frame. The key set id, the counter and the key id follow in the clear.
inline constexpr std::uint8_t kGroupFrameType = 0xf4;
// The same frame, sent to a member's own address.
inline constexpr std::uint8_t kDirectedFrameType = 0xf5;
constexpr bool is_group_frame(std::uint8_t type) { return type == kGroupFrameType || type == kDirectedFrameType; }

// Only these classes are sent under a group key. The others reach each member as ordinary unicast flows.
constexpr bool is_broadcast_class(TrafficClass traffic_class) {
  return traffic_class == TrafficClass::kVoice || traffic_class == TrafficClass::kPosition;
}

// A flow's alerts and chat messages are a second stream, with an odd id, so that they can overtake its other packets.
constexpr bool is_urgent_stream(std::uint64_t stream_id) { return stream_id % 2 == 1; }

// One IP packet of a stream, which is a sender's flow to a group.
struct GroupPacket {
  // What a repeater knows about the first hop. The delays are ages counted from `ingress_time`.
  struct Origin {
    void set_origin_time(TimePoint time) { origin_ticks = static_cast<std::uint16_t>(to_ticks(time, kCoarseTick)); }
    // Returns the ingress time on the origin's clock, if `estimate` is within half a minute of it.
    [[nodiscard]] TimePoint expand_origin_time(TimePoint estimate) const {
      return from_ticks(expand_low_bits(origin_ticks, 16, to_ticks(estimate, kCoarseTick) - INT16_MAX), kCoarseTick);
    }

    NodeTag tag{};
    TimePoint ingress_time;          // On the repeater's clock, and no later than the true time.
    Duration round_trip{};           // The age of a packet that met no queue on the quickest path ever.
    Duration reference_delay{};      // The same for the quickest live path, with its jitter.
    std::uint16_t origin_ticks = 0;  // The low bits of the ingress time on the origin's clock.
  };

  TrafficClass traffic_class{};
  std::uint64_t stream_id = 0;  // Never reused by a process, which starts at a random one.
  std::uint64_t sequence = 0;
  ByteView bytes;  // The UDP payload if `udp_template` is set, and otherwise the IP packet.
  bool requests_repeat = false;
  std::optional<Origin> origin;  // Set by the repeater.
  std::optional<UdpTemplate> udp_template;
  std::uint64_t supersession_key = 0;  // As in PacketTraits. It is not transmitted.
};

inline constexpr std::size_t kMaxTargetCount = 400;

// From a member to each of its peers, on the pairwise session.
struct Subscription {
  std::uint64_t version = 0;
  std::vector<IpAddress> groups;  // Sorted.
  std::uint32_t key_set_id = 0;   // Of the peer's keys that the member holds, or 0.
  std::optional<LinkId> link;     // The peer's link on which the member hears its broadcasts.
  bool accepts_keys = false;      // The member has a link on which it might hear broadcasts.
  bool repeats_packets = false;
  bool is_client = false;        // The peer is the member's gateway.
  std::vector<NodeTag> clients;  // The nodes whose gateway the member is.
  std::uint64_t target_version = 0;
  std::vector<bool> is_target_served;  // For each target of that version.
  bool needs_own_copies = false;       // The repeats of the peer's packets arrive too late.
  bool has_groups = true;              // False if `groups` is omitted, because the peer has acknowledged it.
};

// From a sender to a member, on the pairwise session.
struct Grant {
  std::uint64_t version = 0;  // Of the subscription that it acknowledges.
  // The member ignores older packets and frames, which it may have delivered before it restarted.
  TimePoint time;
  std::uint32_t key_set_id = 0;  // 0 if the sender does not broadcast to the member.
  std::uint64_t counter = 0;
  std::vector<KeySeed> seeds;  // For beacons and for each group of the subscription, unless the member holds them.
  std::uint64_t target_version = 0;
  std::vector<NodeTag> targets;  // To which the member is to repeat the sender's packets, unless it holds the version.
};

struct GroupFrame {
  struct Entry {
    GroupPacket packet;
    TimePoint ingress_time;  // On the sender's clock.
  };

  std::uint32_t key_set_id = 0;
  std::uint64_t counter = 0;
  LinkId link{};
  Duration beacon_interval{};  // The next frame that every member can open follows within this time.
  std::vector<Entry> entries;
  std::uint8_t beacon_sequence = 0;  // Counts those frames on the link, so that a member can measure their loss.
  bool is_limited = false;           // The link is congested, so unicast copies would not cure the gaps.
  bool is_directed = false;
  TimePoint send_time;  // On the sender's clock. Only open_group_frame sets it.
  ExtensionList extensions;
};

// At 30% loss, chance produces this many in a row once in 1,400 beacons, and it then only costs some unicast copies.
inline constexpr int kMissedBeaconLimit = 6;
inline constexpr Duration kMaxBeaconInterval = 25s;
// All nodes together send a beacon at least every 500 ms, so a node that hears none for this long has left the medium.
inline constexpr Duration kMaxMediumSilence = kMissedBeaconLimit * 500ms;
// An upper bound on what a frame adds to its entries and extensions.
inline constexpr std::size_t kGroupFrameOverhead = 50;

// Returns an upper bound on the size of `packet` in a frame.
std::size_t get_entry_size(const GroupPacket& packet);
// Returns how many first bytes of the encoding are the same for each packet of a stream.
std::size_t get_prefix_size(const GroupPacket& packet);
Bytes build_ip_packet(const GroupPacket& packet);

Bytes encode_group_packet(const GroupPacket& packet);
Bytes encode_subscription(const Subscription& subscription);
Bytes encode_grant(const Grant& grant);
// `timestamp` is no earlier than the entries' ingress times.
Bytes seal_group_frame(const GroupFrame& frame, TimePoint timestamp, GroupKey& key);

// Each returns nothing if the input is malformed.
std::optional<GroupPacket> decode_group_packet(ByteView bytes);
std::optional<Subscription> decode_subscription(ByteView bytes);
std::optional<Grant> decode_grant(ByteView bytes);
std::uint32_t read_key_set_id(ByteView frame);
std::uint32_t read_group_key_id(ByteView frame);
// Also returns nothing if authentication fails. The entries point into `plaintext`.
std::optional<GroupFrame> open_group_frame(ByteView bytes, Aead& cipher, MutableByteView plaintext);

}  // namespace kestrel
