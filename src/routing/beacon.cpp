// The byte layouts of a beacon and its parts. A size in bytes is in parentheses.
// - Beacon: a varint of child count * 4 + flags (1 relays, 2 has session children), a position for each tree, a varint
//   count of echoes with the echoes, and the same for notices.
// - Position: an uplink, the gateway's instance (4), a varint sequence number, the depth (1), the parent's instance (4)
//   unless the depth is 0, and a filter.
// - Uplink: root rank * 16 + the number of tags (1), a varint cost in ms, and the tags of the root and of each gateway.
// - Filter: a count (1) and the indexes of the set bits, or 0xff and a bitmap of 256 bits.
// - Echo: the neighbor's instance (4), flags (1 heard, 2 has a clock bound), and raw_delay_ticks (4).
// - Notice: the group's hash (2), whether its secret is established (1), and the secret's creator (4).
#include "routing/beacon.hpp"

#include <bit>

namespace kestrel {
namespace {

constexpr std::uint64_t kMaxCostMilliseconds = 1'000'000;
constexpr std::uint8_t kBitmapMarker = 0xff;

}  // namespace

// FNV-1a, whose upper bits are mixed into the result so that consecutive addresses differ in both bytes.
GroupHash hash_group(const IpAddress& group) {
  std::uint32_t hash = 2'166'136'261;
  for (const std::uint8_t byte : group.get_bytes()) hash = (hash ^ byte) * 16'777'619;
  return static_cast<GroupHash>(hash * 2'654'435'761U >> 16);
}

void GroupFilter::write_filter(ByteWriter& writer) const {
  std::size_t count = 0;
  for (const std::uint8_t byte : bytes_) count += std::popcount(byte);
  if (count >= bytes_.size()) {
    writer.write_byte(kBitmapMarker);
    return writer.write_bytes(bytes_);
  }
  writer.write_byte(count);
  for (std::size_t index = 0; index < 8 * bytes_.size(); ++index) {
    if (has_bit(index)) writer.write_byte(index);
  }
}

GroupFilter GroupFilter::read_filter(ByteReader& reader) {
  GroupFilter filter;
  if (const std::uint8_t count = reader.read_byte(); count != kBitmapMarker) {
    for (const std::uint8_t index : reader.read_bytes(count)) filter.set_bit(index);
  } else {
    std::ranges::copy(reader.read_bytes(filter.bytes_.size()), filter.bytes_.begin());
  }
  return filter;
}

void write_uplink(ByteWriter& writer, const Uplink& uplink) {
  writer.write_byte(to_index(uplink.root_rank) << 4 | uplink.gateways.size());
  writer.write_varint(std::min<std::uint64_t>(uplink.cost / 1ms, kMaxCostMilliseconds));
  for (const NodeTag node : uplink.gateways) writer.write_integer(to_index(node), sizeof(NodeTag));
}

Uplink read_uplink(ByteReader& reader) {
  const std::uint8_t header = reader.read_byte();
  const std::size_t count = header & 0xf;
  if (count == 0 || count > kMaxGatewayCount || std::cmp_greater(header >> 4, to_index(RootRank::kPost))) {
    reader.invalidate();
    return {};
  }
  Uplink uplink{static_cast<RootRank>(header >> 4), 1ms * reader.read_varint(kMaxCostMilliseconds)};
  uplink.gateways.resize(count);
  for (NodeTag& node : uplink.gateways) node = static_cast<NodeTag>(reader.read_integer(sizeof(NodeTag)));
  return uplink;
}

void write_beacon(ByteWriter& writer, const Beacon& beacon) {
  writer.write_varint(4 * std::uint64_t{beacon.child_count} + (beacon.has_session_children ? 2 : 0) +
                      (beacon.relays_traffic ? 1 : 0));
  for (const TreePosition& position : beacon.positions) {
    write_uplink(writer, position.uplink);
    writer.write_integer(position.gateway, sizeof(InstanceId));
    writer.write_varint(position.sequence);
    writer.write_byte(position.depth);
    if (position.depth > 0) writer.write_integer(position.parent, sizeof(InstanceId));
    position.groups.write_filter(writer);
  }
  writer.write_varint(beacon.echoes.size());
  for (const Echo& echo : beacon.echoes) {
    writer.write_integer(echo.neighbor, sizeof(InstanceId));
    writer.write_byte((echo.is_heard ? 1 : 0) | (echo.has_clock_bound ? 2 : 0));
    writer.write_integer(echo.raw_delay_ticks, sizeof(echo.raw_delay_ticks));
  }
  writer.write_varint(beacon.notices.size());
  for (const SecretNotice& notice : beacon.notices) {
    writer.write_integer(notice.group, sizeof(notice.group));
    writer.write_byte(notice.version.is_established ? 1 : 0);
    writer.write_integer(notice.version.creator, sizeof(notice.version.creator));
  }
}

Beacon read_beacon(ByteReader& reader) {
  const auto read_word = [&] { return static_cast<std::uint32_t>(reader.read_integer(4)); };
  const std::uint64_t header = reader.read_varint(UINT32_MAX);
  Beacon beacon{.relays_traffic = (header & 1) != 0,
                .child_count = static_cast<std::uint32_t>(header / 4),
                .has_session_children = (header & 2) != 0};
  for (TreePosition& position : beacon.positions) {
    position.uplink = read_uplink(reader);
    position.gateway = read_word();
    position.sequence = static_cast<std::uint32_t>(reader.read_varint(UINT32_MAX));
    position.depth = static_cast<std::uint8_t>(reader.read_varint(kMaxMeshDepth));
    if (position.depth > 0) position.parent = read_word();
    position.groups = GroupFilter::read_filter(reader);
  }
  beacon.echoes.resize(reader.read_varint(kMaxEchoCount));
  for (Echo& echo : beacon.echoes) {
    echo.neighbor = read_word();
    const std::uint64_t flags = reader.read_varint(3);
    echo.is_heard = (flags & 1) != 0;
    echo.has_clock_bound = (flags & 2) != 0;
    echo.raw_delay_ticks = read_word();
  }
  beacon.notices.resize(reader.read_varint(kMaxNoticeCount));
  for (SecretNotice& notice : beacon.notices) {
    notice = {static_cast<GroupHash>(reader.read_integer(sizeof(GroupHash))),
              {reader.read_varint(1) == 1, read_word()}};
  }
  return beacon;
}

}  // namespace kestrel
