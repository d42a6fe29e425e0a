// A voice or position packet to a group, as it travels from hop to hop. group_packet.cpp has the byte layout.
#pragma once

#include <memory>
#include <optional>

#include "routing/beacon.hpp"
#include "traffic/udp_template.hpp"

namespace kestrel {

// Only these classes travel along the trees. The others reach each member as ordinary unicast flows.
constexpr bool is_tree_class(TrafficClass traffic_class) {
  return traffic_class == TrafficClass::kVoice || traffic_class == TrafficClass::kPosition;
}

inline constexpr std::size_t kMaxGroupPacketSize = 2048;
inline constexpr std::uint64_t kMaxSequence = UINT32_MAX;

// A position of level N > 0 is the first of its object in a period of 2^N seconds, so forwarders can thin by level.
inline constexpr std::uint8_t kMaxPositionLevel = 4;

enum class StreamKind : std::uint8_t {
  kOrdered,
  kUrgent,        // A flow's alerts and chat messages, which may overtake its other packets and each other.
  kSolicitation,  // No packet: the origin has unicast traffic for the members, which therefore connect to it.
  kSecret,        // No packet: a SecretMessage.
};

// A packet of any other kind is sealed wherever a node that is no member could see it.
constexpr bool is_control_kind(StreamKind kind) { return kind >= StreamKind::kSolicitation; }

// What all packets of a stream share. A stream is one node's flow to a group.
struct StreamHeader {
  bool operator==(const StreamHeader&) const = default;

  TrafficClass traffic_class{};
  StreamKind kind{};
  int priority = 0;
  NodeTag origin{};
  std::uint64_t id = 0;  // A process starts at a random one. With the sequence number, it is a nonce.
  GroupHash group = 0;
  std::optional<UdpTemplate> udp_template;
  // Set if the bytes are sealed under a secret of the group. Only the origin's session with a member needs none.
  std::optional<std::uint32_t> secret_id;
};

struct GroupPacket {
  StreamHeader stream;
  std::uint64_t sequence = 0;
  std::uint8_t level = kMaxPositionLevel;
  ByteView bytes;  // The UDP payload if the stream has a template, and otherwise the IP packet.
  // For a position, unless 0: a later one of its origin with the same id replaces it in a queue.
  std::uint32_t object_id = 0;
};

// What the hops so far say about a packet. The two delays are sums of ages as causality proves them, which include the
// way back.
struct RouteState {
  TimePoint ingress_time;          // On the local clock, and no later than the true time.
  Duration round_trip{};           // The age after the lowest delay ever on each hop.
  Duration reference_delay{};      // The age after each hop's confirmed delay and jitter.
  bool is_forwarded = false;       // A node other than the origin has sent it.
  bool is_remote = false;          // It has left the origin's mesh.
  bool is_thinned = false;         // Earlier packets of the stream may have been left out on purpose.
  std::uint16_t origin_ticks = 0;  // The low bits of the ingress time on the origin's clock, in units of kCoarseTick.
  bool is_dense = false;           // The stream has many packets a second, so its origin serves its own subscribers.
};

// A packet that waits for a link, and owns its bytes.
struct StoredPacket {
  StoredPacket(const GroupPacket& source, const RouteState& route_state)
      : bytes(copy_bytes(source.bytes)), packet(source), route(route_state) {
    packet.bytes = bytes;
  }
  StoredPacket(const StoredPacket&) = delete;
  StoredPacket& operator=(const StoredPacket&) = delete;

  Bytes bytes;
  GroupPacket packet;
  RouteState route;
  Bytes plaintext;  // Only the origin keeps it, for its sessions with members.
  std::optional<IpAddress> group;
};
using SharedPacket = std::shared_ptr<const StoredPacket>;

// Each requires that `packet` is not sealed.
Bytes build_ip_packet(const GroupPacket& packet);
std::optional<IpAddress> find_destination(const GroupPacket& packet);

// Each reader invalidates `reader` if the input is malformed.
void write_stream_header(ByteWriter& writer, const StreamHeader& stream);
StreamHeader read_stream_header(ByteReader& reader);
// The sequence number, the level and the object id.
void write_packet_number(ByteWriter& writer, const GroupPacket& packet);
void read_packet_number(ByteReader& reader, GroupPacket& packet);
// The ingress time travels as an age at `send_time`, which is no earlier.
void write_route(ByteWriter& writer, const RouteState& route, TimePoint send_time);
RouteState read_route(ByteReader& reader, TimePoint send_time);

inline constexpr std::size_t kMaxStreamHeaderSize = 20 + kMaxTemplateSize;
// An upper bound on what the number, the route and a size add to a packet.
inline constexpr std::size_t kMaxPacketHeaderSize = 36;

// A packet on a session.
struct SessionPacket {
  GroupPacket packet;
  // Unset for the peer's own packet. Its ingress time is relative: 0 is the time of the packet that carries it.
  std::optional<RouteState> route;
  bool is_final = false;  // The receiver does not forward it.
  bool is_dense = false;  // As in RouteState, for the peer's own packet.
};

// Sets `prefix_size` to how many first bytes are the same for each packet of the stream. The sequence number follows.
Bytes encode_session_packet(const SessionPacket& message, std::size_t& prefix_size);
std::optional<SessionPacket> decode_session_packet(ByteView bytes);

}  // namespace kestrel
