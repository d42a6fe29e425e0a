#include "engine/multicast/group_message.hpp"

#include <algorithm>

#include "engine/settings.hpp"

namespace kestrel {
namespace {

constexpr std::size_t kKeyIdSize = 4;
constexpr std::size_t kCounterSize = 6;
constexpr std::size_t kNonceSize = 1 + kKeyIdSize + kCounterSize;
constexpr std::size_t kHeaderSize = kNonceSize + kKeyIdSize;
constexpr std::size_t kTagSize = get_tag_size(CipherKind::kDatagram);
constexpr std::size_t kMaxVarintSize = 10;
constexpr std::uint64_t kMaxCounter = std::uint64_t{1} << 48;
constexpr std::uint64_t kAcceptsKeysFlag = 1;
constexpr std::uint64_t kRepeatsPacketsFlag = 2;
constexpr std::uint64_t kIsClientFlag = 4;
constexpr std::uint64_t kHasGroupsFlag = 8;
constexpr std::uint64_t kNeedsOwnCopiesFlag = 16;
constexpr std::uint64_t kHasOriginFlag = 8;
constexpr std::uint64_t kRequestsRepeatFlag = 16;
constexpr std::uint64_t kHasTemplateFlag = 4;
constexpr std::uint64_t kIsLimitedFlag = 1;
constexpr std::uint64_t kHasExtensionsFlag = 2;
constexpr std::size_t kMaxPrefixSize = kMaxVarintSize + kMaxTemplateSize;
constexpr std::size_t kMaxEntryOverhead = 40;
constexpr Duration kBeaconIntervalUnit = 100ms;

template <typename Write>
Bytes write_message(std::size_t max_size, Write write) {
  Bytes bytes(max_size);
  ByteWriter writer(bytes);
  write(writer);
  bytes.resize(writer.get_size());
  return bytes;
}

std::int64_t read_ticks(ByteReader& reader) { return static_cast<std::int64_t>(reader.read_varint(kMaxCounter)); }
std::uint32_t read_id(ByteReader& reader) { return static_cast<std::uint32_t>(reader.read_integer(kKeyIdSize)); }

Duration read_delay(ByteReader& reader) { return 1ms * static_cast<std::int64_t>(reader.read_varint(UINT16_MAX)); }
void write_delay(ByteWriter& writer, Duration delay) {
  writer.write_varint(std::clamp<std::int64_t>(delay / 1ms, 0, UINT16_MAX));
}

void write_tags(ByteWriter& writer, std::span<const NodeTag> tags) {
  writer.write_varint(tags.size());
  for (const NodeTag tag : tags) writer.write_integer(static_cast<std::uint32_t>(tag), sizeof(NodeTag));
}

std::vector<NodeTag> read_tags(ByteReader& reader) {
  std::vector<NodeTag> tags(reader.read_varint(kMaxTargetCount));
  for (NodeTag& tag : tags) tag = static_cast<NodeTag>(read_id(reader));
  return tags;
}

void write_prefix(ByteWriter& writer, const GroupPacket& packet) {
  writer.write_varint(packet.stream_id << 5 | (packet.requests_repeat ? kRequestsRepeatFlag : 0) |
                      (packet.origin ? kHasOriginFlag : 0) | (packet.udp_template ? kHasTemplateFlag : 0) |
                      to_index(packet.traffic_class));
  if (packet.udp_template) write_template(writer, *packet.udp_template);
}

void write_packet(ByteWriter& writer, const GroupPacket& packet) {
  write_prefix(writer, packet);
  writer.write_varint(packet.sequence);
  if (packet.origin) {
    writer.write_integer(static_cast<std::uint32_t>(packet.origin->tag), sizeof(NodeTag));
    writer.write_varint(to_ticks(packet.origin->ingress_time, kCoarseTick));
    write_delay(writer, packet.origin->round_trip);
    write_delay(writer, packet.origin->reference_delay);
    writer.write_integer(packet.origin->origin_ticks, sizeof(std::uint16_t));
  }
  writer.write_bytes(packet.bytes);
}

GroupPacket read_packet(ByteReader& reader) {
  const std::uint64_t stream_and_class = reader.read_varint(kMaxCounter);
  GroupPacket packet{static_cast<TrafficClass>(stream_and_class & 3), stream_and_class >> 5};
  if ((stream_and_class & kHasTemplateFlag) != 0) packet.udp_template = read_template(reader);
  packet.sequence = reader.read_varint(kMaxCounter);
  if ((stream_and_class & kHasOriginFlag) != 0) {
    packet.origin = {static_cast<NodeTag>(read_id(reader)), from_ticks(read_ticks(reader), kCoarseTick),
                     read_delay(reader), read_delay(reader),
                     static_cast<std::uint16_t>(reader.read_integer(sizeof(std::uint16_t)))};
  }
  packet.requests_repeat = (stream_and_class & kRequestsRepeatFlag) != 0;
  packet.bytes = reader.read_remaining_bytes();
  if (!is_broadcast_class(packet.traffic_class)) reader.invalidate();
  return packet;
}

// The start of the header is the nonce, and the rest selects the key, so it needs no associated data.
AeadNonce make_nonce(ByteView frame) {
  AeadNonce nonce{};
  std::ranges::copy(frame.first(kNonceSize), nonce.begin());
  return nonce;
}

}  // namespace

std::size_t get_entry_size(const GroupPacket& packet) {
  return kMaxEntryOverhead + (packet.udp_template ? get_template_size(*packet.udp_template) : 0) + packet.bytes.size();
}

std::size_t get_prefix_size(const GroupPacket& packet) {
  return write_message(kMaxPrefixSize, [&](ByteWriter& writer) { write_prefix(writer, packet); }).size();
}

Bytes build_ip_packet(const GroupPacket& packet) {
  if (!packet.udp_template) return {packet.bytes.begin(), packet.bytes.end()};
  Bytes bytes(kIpv6HeaderSize + kUdpHeaderSize + packet.bytes.size());
  bytes.resize(
      build_udp_packet(*packet.udp_template, static_cast<std::uint16_t>(packet.sequence), packet.bytes, bytes));
  return bytes;
}

Bytes encode_group_packet(const GroupPacket& packet) {
  return write_message(kMaxPrefixSize + 5 * kMaxVarintSize + packet.bytes.size(),
                       [&](ByteWriter& writer) { write_packet(writer, packet); });
}

std::optional<GroupPacket> decode_group_packet(ByteView bytes) {
  ByteReader reader(bytes);
  const GroupPacket packet = read_packet(reader);
  return reader.is_valid() ? std::optional(packet) : std::nullopt;
}

Bytes encode_subscription(const Subscription& subscription) {
  const std::vector<bool>& is_served = subscription.is_target_served;
  const std::size_t max_size = 7 * kMaxVarintSize + is_served.size() + subscription.clients.size() * sizeof(NodeTag) +
                               subscription.groups.size() * sizeof(IpAddress);
  return write_message(max_size, [&](ByteWriter& writer) {
    writer.write_varint(subscription.version);
    writer.write_integer(subscription.key_set_id, kKeyIdSize);
    writer.write_varint(subscription.link ? to_index(*subscription.link) + 1 : 0);
    writer.write_varint((subscription.accepts_keys ? kAcceptsKeysFlag : 0) |
                        (subscription.repeats_packets ? kRepeatsPacketsFlag : 0) |
                        (subscription.is_client ? kIsClientFlag : 0) | (subscription.has_groups ? kHasGroupsFlag : 0) |
                        (subscription.needs_own_copies ? kNeedsOwnCopiesFlag : 0));
    write_tags(writer, subscription.clients);
    writer.write_varint(subscription.target_version);
    writer.write_varint(is_served.size());
    Bytes bitmap((is_served.size() + 7) / 8);
    for (std::size_t index = 0; index < is_served.size(); ++index) {
      if (is_served[index]) bitmap[index / 8] |= 1U << index % 8;
    }
    writer.write_bytes(bitmap);
    for (const IpAddress& group : subscription.groups) {
      writer.write_byte(group.get_bytes().size());
      writer.write_bytes(group.get_bytes());
    }
  });
}

std::optional<Subscription> decode_subscription(ByteView bytes) {
  ByteReader reader(bytes);
  Subscription subscription{.version = reader.read_varint(), .key_set_id = read_id(reader)};
  if (const std::uint64_t link = reader.read_varint(UINT32_MAX)) subscription.link = static_cast<LinkId>(link - 1);
  const std::uint64_t flags = reader.read_varint();
  subscription.accepts_keys = (flags & kAcceptsKeysFlag) != 0;
  subscription.has_groups = (flags & kHasGroupsFlag) != 0;
  subscription.repeats_packets = (flags & kRepeatsPacketsFlag) != 0;
  subscription.is_client = (flags & kIsClientFlag) != 0;
  subscription.needs_own_copies = (flags & kNeedsOwnCopiesFlag) != 0;
  subscription.clients = read_tags(reader);
  subscription.target_version = reader.read_varint();
  const std::size_t target_count = reader.read_varint(kMaxTargetCount);
  const ByteView bitmap = reader.read_bytes((target_count + 7) / 8);
  for (std::size_t index = 0; reader.is_valid() && index < target_count; ++index) {
    subscription.is_target_served.push_back((bitmap[index / 8] >> index % 8 & 1) != 0);
  }
  while (reader.get_remaining_size() > 0) {
    const ByteView address = reader.read_bytes(reader.read_byte());
    if ((address.size() != 4 && address.size() != 16) || subscription.groups.size() == kMaxGroupCount ||
        !subscription.groups.emplace_back(IpAddress::from_bytes(address)).is_multicast()) {
      return std::nullopt;
    }
  }
  if (!reader.is_valid() || !std::ranges::is_sorted(subscription.groups)) return std::nullopt;
  return subscription;
}

Bytes encode_grant(const Grant& grant) {
  const std::size_t max_size =
      7 * kMaxVarintSize + grant.seeds.size() * sizeof(KeySeed) + grant.targets.size() * sizeof(NodeTag);
  return write_message(max_size, [&](ByteWriter& writer) {
    writer.write_varint(grant.version);
    writer.write_varint(to_ticks(grant.time, kCoarseTick));
    writer.write_integer(grant.key_set_id, kKeyIdSize);
    writer.write_varint(grant.counter);
    writer.write_varint(grant.seeds.size());
    for (const KeySeed& seed : grant.seeds) writer.write_bytes(seed);
    writer.write_varint(grant.target_version);
    write_tags(writer, grant.targets);
  });
}

std::optional<Grant> decode_grant(ByteView bytes) {
  ByteReader reader(bytes);
  Grant grant{.version = reader.read_varint(),

              .time = from_ticks(read_ticks(reader), kCoarseTick),
              .key_set_id = read_id(reader),
              .counter = reader.read_varint(kMaxCounter)};
  grant.seeds.resize(reader.read_varint(kMaxGroupCount + 1));
  for (KeySeed& seed : grant.seeds) std::ranges::copy(reader.read_bytes(seed.size()), seed.begin());
  grant.target_version = reader.read_varint();
  grant.targets = read_tags(reader);
  return reader.is_valid() ? std::optional(std::move(grant)) : std::nullopt;
}

Bytes seal_group_frame(const GroupFrame& frame, TimePoint timestamp, GroupKey& key) {
  std::size_t max_size = kGroupFrameOverhead + frame.extensions.get_sized_list_size();
  for (const GroupFrame::Entry& entry : frame.entries) {
    max_size += kMaxPrefixSize + 7 * kMaxVarintSize + entry.packet.bytes.size();
  }
  Bytes bytes = write_message(max_size, [&](ByteWriter& writer) {
    writer.write_byte(frame.is_directed ? kDirectedFrameType : kGroupFrameType);
    writer.write_integer(frame.key_set_id, kKeyIdSize);
    writer.write_integer(frame.counter, kCounterSize);
    writer.write_integer(key.id, kKeyIdSize);
    writer.write_varint(to_index(frame.link) << 2 | (frame.extensions.is_empty() ? 0 : kHasExtensionsFlag) |
                        (frame.is_limited ? kIsLimitedFlag : 0));
    writer.write_varint(frame.beacon_interval / kBeaconIntervalUnit);
    writer.write_byte(frame.beacon_sequence);
    writer.write_varint(to_ticks(timestamp, kCoarseTick));
    if (!frame.extensions.is_empty()) frame.extensions.write_sized_list(writer);
    for (const GroupFrame::Entry& entry : frame.entries) {
      writer.write_varint(to_ticks(timestamp, kCoarseTick) - to_ticks(entry.ingress_time, kCoarseTick));
      const Bytes packet = encode_group_packet(entry.packet);
      writer.write_varint(packet.size());
      writer.write_bytes(packet);
    }
    writer.reserve_bytes(kTagSize);
  });
  key.cipher.seal(make_nonce(bytes), {}, MutableByteView(bytes).subspan(kHeaderSize));
  return bytes;
}

std::uint32_t read_key_set_id(ByteView frame) {
  return static_cast<std::uint32_t>(ByteReader(frame).read_integer(1 + kKeyIdSize));
}

std::uint32_t read_group_key_id(ByteView frame) {
  ByteReader reader(frame);
  reader.read_bytes(kNonceSize);
  return read_id(reader);
}

std::optional<GroupFrame> open_group_frame(ByteView bytes, Aead& cipher, MutableByteView plaintext) {
  if (bytes.size() < kHeaderSize || !cipher.open(make_nonce(bytes), {}, bytes.subspan(kHeaderSize), plaintext)) {
    return std::nullopt;
  }
  ByteReader reader(plaintext.first(bytes.size() - kHeaderSize - kTagSize));
  const std::uint64_t link_and_flags = reader.read_varint(UINT32_MAX);
  GroupFrame frame{.key_set_id = read_key_set_id(bytes),
                   .counter = ByteReader(bytes.subspan(1 + kKeyIdSize)).read_integer(kCounterSize),
                   .link = static_cast<LinkId>(link_and_flags >> 2),
                   .beacon_interval = kBeaconIntervalUnit * static_cast<std::int64_t>(reader.read_varint(
                                                                kMaxBeaconInterval / kBeaconIntervalUnit))};
  frame.is_directed = bytes[0] == kDirectedFrameType;
  frame.is_limited = (link_and_flags & kIsLimitedFlag) != 0;
  frame.beacon_sequence = reader.read_byte();
  const std::int64_t ticks = read_ticks(reader);
  frame.send_time = from_ticks(ticks, kCoarseTick);
  if ((link_and_flags & kHasExtensionsFlag) != 0) frame.extensions = ExtensionList::read_sized_list(reader);
  while (reader.get_remaining_size() > 0) {
    const TimePoint ingress_time =
        from_ticks(ticks - static_cast<std::int64_t>(reader.read_varint(ticks)), kCoarseTick);
    const std::optional<GroupPacket> packet = decode_group_packet(reader.read_bytes(reader.read_varint()));
    if (!packet) return std::nullopt;
    frame.entries.push_back({*packet, ingress_time});
  }
  return reader.is_valid() ? std::optional(std::move(frame)) : std::nullopt;
}

}  // namespace kestrel
