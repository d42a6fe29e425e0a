// The byte layouts of a group packet's parts. A size in bytes is in parentheses.
// - Stream header: flags (1 position, 2 template, 4 * kind, 16 * (priority + 3), 128 sealed); the
//   origin's tag (4); the stream id (8); if sealed, the secret's id (4); a UDP template or the group's hash (2).
// - Packet number: a varint sequence number, and for a position its level (1), plus 8 if an object id (4) follows.
// - Route: a varint of age * 16 + flags (1 forwarded, 2 remote, 4 thinned, 8 dense). If forwarded, varints for the
//   round trip and for the reference delay above it follow, and origin_ticks (2). The other times are in units of 256
//   microseconds, rounded up.
// - Session packet: a type (0 own, 1 own and dense, 2 own and final, 3 forwarded), a stream header, a packet number,
//   for type 3 a route, and the bytes.
// - The bytes of a solicitation: a class (1), and for video optionally the tag of the hub, a varint count of packets
//   and a byte that is 1 if video to the hub is shed. secret_message.cpp has those of the kind kSecret.
//
// Sealed bytes are under AES-256-CCM with an 8-byte tag. The nonce is the stream id and the sequence number (4), and
// the associated data is the stream header. The key is HMAC-SHA256 of "kestrel group ADDRESS" under the zero-padded
// seed, and its id is the first 4 bytes of HMAC-SHA256 of "kestrel group secret id" under that key.
#include "group/group_packet.hpp"

#include "traffic/rule.hpp"
#include "wire/frame_header.hpp"

namespace kestrel {
namespace {

constexpr std::uint8_t kPositionFlag = 1;
constexpr std::uint8_t kTemplateFlag = 2;
constexpr int kKindShift = 2;
constexpr int kPriorityShift = 4;
constexpr std::uint8_t kSealedFlag = 0x80;
constexpr std::uint8_t kObjectFlag = 8;
constexpr std::uint64_t kMaxAgeTicks = 1 << 17;
// Delays are rounded up on each hop, so the unit is small.
constexpr Duration kRouteTick = 256us;

enum SessionPacketType : std::uint8_t { kOwn, kOwnDense, kOwnFinal, kForwarded };

std::uint64_t count_ticks(Duration duration) {
  return std::min<std::uint64_t>((std::max(0us, duration) + kRouteTick - 1us) / kRouteTick, kMaxAgeTicks);
}

Duration read_ticks(ByteReader& reader) { return kRouteTick * reader.read_varint(kMaxAgeTicks); }

}  // namespace

Bytes build_ip_packet(const GroupPacket& packet) {
  if (!packet.stream.udp_template) return copy_bytes(packet.bytes);
  Bytes bytes(packet.bytes.size() + kIpv6HeaderSize + kUdpHeaderSize);
  bytes.resize(
      build_udp_packet(*packet.stream.udp_template, static_cast<std::uint16_t>(packet.sequence), packet.bytes, bytes));
  return bytes;
}

std::optional<IpAddress> find_destination(const GroupPacket& packet) {
  if (packet.stream.udp_template) return packet.stream.udp_template->key.destination;
  const std::optional<PacketInfo> info = parse_ip_packet(packet.bytes);
  return info ? std::optional(info->key.destination) : std::nullopt;
}

void write_stream_header(ByteWriter& writer, const StreamHeader& stream) {
  writer.write_byte((stream.traffic_class == TrafficClass::kPosition ? kPositionFlag : 0) |
                    (stream.udp_template ? kTemplateFlag : 0) | to_index(stream.kind) << kKindShift |
                    (stream.priority + kMaxPriority) << kPriorityShift | (stream.secret_id ? kSealedFlag : 0));
  writer.write_integer(to_index(stream.origin), sizeof(NodeTag));
  writer.write_integer(stream.id, sizeof(stream.id));
  if (stream.secret_id) writer.write_integer(*stream.secret_id, sizeof(*stream.secret_id));
  stream.udp_template ? write_template(writer, *stream.udp_template)
                      : writer.write_integer(stream.group, sizeof(GroupHash));
}

StreamHeader read_stream_header(ByteReader& reader) {
  const std::uint8_t flags = reader.read_byte();
  StreamHeader stream{.traffic_class = (flags & kPositionFlag) != 0 ? TrafficClass::kPosition : TrafficClass::kVoice,
                      .kind = static_cast<StreamKind>(flags >> kKindShift & 3),
                      .priority = (flags >> kPriorityShift & 7) - kMaxPriority,
                      .origin = static_cast<NodeTag>(reader.read_integer(sizeof(NodeTag))),
                      .id = reader.read_integer(sizeof(stream.id))};
  if ((flags & kSealedFlag) != 0) stream.secret_id = reader.read_integer(sizeof(*stream.secret_id));
  if (stream.priority > kMaxPriority) reader.invalidate();
  if ((flags & kTemplateFlag) == 0) {
    stream.group = static_cast<GroupHash>(reader.read_integer(sizeof(GroupHash)));
    return stream;
  }
  stream.udp_template = read_template(reader);
  if (stream.udp_template) stream.group = hash_group(stream.udp_template->key.destination);
  return stream;
}

void write_packet_number(ByteWriter& writer, const GroupPacket& packet) {
  writer.write_varint(packet.sequence);
  if (packet.stream.traffic_class != TrafficClass::kPosition) return;
  writer.write_byte(packet.level | (packet.object_id != 0 ? kObjectFlag : 0));
  if (packet.object_id != 0) writer.write_integer(packet.object_id, sizeof(packet.object_id));
}

void read_packet_number(ByteReader& reader, GroupPacket& packet) {
  packet.sequence = reader.read_varint(kMaxSequence);
  if (packet.stream.traffic_class != TrafficClass::kPosition) return;
  const std::uint8_t field = reader.read_byte();
  packet.level = field & ~kObjectFlag;
  if (packet.level > kMaxPositionLevel) reader.invalidate();
  if ((field & kObjectFlag) != 0) packet.object_id = reader.read_integer(sizeof(packet.object_id));
}

void write_route(ByteWriter& writer, const RouteState& route, TimePoint send_time) {
  writer.write_varint(count_ticks(send_time - route.ingress_time) << 4 | (route.is_dense ? 8 : 0) |
                      (route.is_forwarded ? 1 : 0) | (route.is_remote ? 2 : 0) | (route.is_thinned ? 4 : 0));
  if (!route.is_forwarded) return;
  writer.write_varint(count_ticks(route.round_trip));
  writer.write_varint(count_ticks(route.reference_delay - route.round_trip));
  writer.write_integer(route.origin_ticks, sizeof(route.origin_ticks));
}

RouteState read_route(ByteReader& reader, TimePoint send_time) {
  const std::uint64_t header = reader.read_varint(kMaxAgeTicks << 4 | 15);
  RouteState route{.ingress_time = send_time - kRouteTick * static_cast<std::int64_t>(header >> 4),
                   .is_forwarded = (header & 1) != 0,
                   .is_remote = (header & 2) != 0,
                   .is_thinned = (header & 4) != 0,
                   .is_dense = (header & 8) != 0};
  route.origin_ticks = static_cast<std::uint16_t>(to_ticks(route.ingress_time, kCoarseTick));
  if (!route.is_forwarded) return route;
  route.round_trip = read_ticks(reader);
  route.reference_delay = route.round_trip + read_ticks(reader);
  route.origin_ticks = static_cast<std::uint16_t>(reader.read_integer(sizeof(route.origin_ticks)));
  return route;
}

Bytes encode_session_packet(const SessionPacket& message, std::size_t& prefix_size) {
  Bytes bytes(1 + kMaxStreamHeaderSize + kMaxPacketHeaderSize + message.packet.bytes.size());
  ByteWriter writer(bytes);
  SessionPacketType own_type = message.is_dense ? kOwnDense : kOwn;
  if (message.is_final) own_type = kOwnFinal;
  writer.write_byte(message.route ? kForwarded : own_type);
  write_stream_header(writer, message.packet.stream);
  prefix_size = writer.get_size();
  write_packet_number(writer, message.packet);
  if (message.route) write_route(writer, *message.route, TimePoint{});
  writer.write_bytes(message.packet.bytes);
  bytes.resize(writer.get_size());
  return bytes;
}

std::optional<SessionPacket> decode_session_packet(ByteView bytes) {
  ByteReader reader(bytes);
  const std::uint64_t type = reader.read_varint(kForwarded);
  SessionPacket message{
      .packet = {read_stream_header(reader)}, .is_final = type == kOwnFinal, .is_dense = type == kOwnDense};
  read_packet_number(reader, message.packet);
  if (type == kForwarded) message.route = read_route(reader, TimePoint{});
  message.packet.bytes = reader.read_remaining_bytes();
  return reader.is_valid() ? std::optional(message) : std::nullopt;
}

}  // namespace kestrel
