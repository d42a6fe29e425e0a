// The byte layout of a group frame. A size in bytes is in parentheses.
//
// The header is 0xf4, the link key's id (4), the sender's tag (4), the sender nonce (8) and a counter (4). The last two
// are the nonce of AES-256-GCM, which covers the rest:
// - Flags (1): 1 directed, 2 beacon, 4 extensions, 8 the sender has commands on this link, 16 it sends those of a
//   relayed route there.
// - A varint send time in fine ticks, the link sequence (1), and a varint frame interval in ms.
// - With their flags, a sized list of extensions, and the beacon. The beacon follows the newest link key's varint epoch
//   and id (4).
// - Any number of entries. Each is a varint of size * 4 + flags (1 a stream header follows, 2 is_source), the packet
//   number, the route and the bytes. group_packet.cpp has the layout of these parts.
//
// A piece is 0xf5, and then a byte each for the frame's number, the index and the count.
//
// The frame key and its id are HMAC-SHA256 of "kestrel link key" and "kestrel link key id" under the link key. An id is
// the first 4 bytes.
#include "group/group_frame.hpp"

#include "wire/frame_header.hpp"

namespace kestrel {
namespace {

constexpr std::size_t kHeaderSize = 21;
constexpr std::size_t kTagSize = get_tag_size(CipherKind::kDatagram);
constexpr std::uint8_t kDirectedFlag = 1;
constexpr std::uint8_t kBeaconFlag = 2;
constexpr std::uint8_t kExtensionFlag = 4;
constexpr std::uint8_t kCommandFlag = 8;
constexpr std::uint8_t kRoutedCommandFlag = 16;
constexpr std::uint64_t kMaxIntervalMilliseconds = 60'000;
constexpr std::uint64_t kMaxTimeTicks = std::uint64_t{1} << 50;
// With the usual sizes of the varints.
constexpr std::size_t kEntryOverhead = 16;
constexpr std::size_t kPieceHeaderSize = 4;
constexpr std::size_t kMaxPieceCount = 32;
constexpr std::size_t kMaxPartialFrameCount = 32;

AeadNonce make_nonce(ByteView frame) {
  AeadNonce nonce;
  copy_bytes(frame.first(kHeaderSize).last(nonce.size()), nonce);
  return nonce;
}

}  // namespace

std::size_t get_entry_size(const GroupPacket& packet, bool has_stream_header) {
  const std::optional<UdpTemplate>& udp_template = packet.stream.udp_template;
  const std::size_t header_size = 17 + (udp_template ? get_template_size(*udp_template) : sizeof(GroupHash));
  return (has_stream_header ? header_size : 0) + kEntryOverhead + get_varint_size(packet.sequence) +
         packet.bytes.size();
}

Bytes seal_group_frame(const GroupFrameHeader& header, const GroupFrame& frame, Aead& cipher) {
  std::array<std::uint8_t, kMaxGroupFrameSize> buffer;
  ByteWriter writer(buffer);
  writer.write_byte(kGroupFrameType);
  writer.write_integer(header.key_id, sizeof(header.key_id));
  writer.write_integer(to_index(header.sender), sizeof(header.sender));
  writer.write_integer(header.sender_nonce, sizeof(header.sender_nonce));
  writer.write_integer(header.counter, sizeof(header.counter));
  const bool has_extensions = frame.extensions.get_sized_list_size() > 1;
  writer.write_byte((frame.is_directed ? kDirectedFlag : 0) | (frame.beacon ? kBeaconFlag : 0) |
                    (has_extensions ? kExtensionFlag : 0) | (frame.has_commands ? kCommandFlag : 0) |
                    (frame.has_routed_commands ? kRoutedCommandFlag : 0));
  writer.write_varint(to_ticks(frame.send_time, kFineTick));
  writer.write_byte(frame.link_sequence);
  writer.write_varint(frame.frame_interval / 1ms);
  if (has_extensions) frame.extensions.write_sized_list(writer);
  if (frame.beacon) {
    writer.write_varint(frame.newest_key.epoch);
    writer.write_integer(frame.newest_key.id, sizeof(frame.newest_key.id));
    write_beacon(writer, *frame.beacon);
  }
  const StreamHeader* previous_stream = nullptr;
  for (const auto& [packet, route, is_source] : frame.entries) {
    const bool has_header = previous_stream == nullptr || *previous_stream != packet.stream;
    previous_stream = &packet.stream;
    writer.write_varint(packet.bytes.size() << 2 | (has_header ? 1 : 0) | (is_source ? 2 : 0));
    if (has_header) write_stream_header(writer, packet.stream);
    write_packet_number(writer, packet);
    write_route(writer, route, round_down(frame.send_time, kFineTick));
    writer.write_bytes(packet.bytes);
  }
  writer.reserve_bytes(kTagSize);
  const MutableByteView bytes = writer.get_written_bytes();
  cipher.seal(make_nonce(bytes), bytes.first(kHeaderSize), bytes.subspan(kHeaderSize));
  return copy_bytes(bytes);
}

std::optional<GroupFrameHeader> read_group_frame_header(ByteView bytes) {
  if (bytes.size() < kHeaderSize + kTagSize || bytes[0] != kGroupFrameType) return std::nullopt;
  ByteReader reader(bytes.subspan(1));
  return GroupFrameHeader{static_cast<std::uint32_t>(reader.read_integer(4)),
                          static_cast<NodeTag>(reader.read_integer(4)), reader.read_integer(8),
                          static_cast<std::uint32_t>(reader.read_integer(4))};
}

std::optional<GroupFrame> open_group_frame(ByteView bytes, Aead& cipher, MutableByteView plaintext) {
  if (!read_group_frame_header(bytes) ||
      !cipher.open(make_nonce(bytes), bytes.first(kHeaderSize), bytes.subspan(kHeaderSize), plaintext)) {
    return std::nullopt;
  }
  ByteReader reader(plaintext.first(bytes.size() - kHeaderSize - kTagSize));
  const std::uint64_t flags =
      reader.read_varint(kDirectedFlag | kBeaconFlag | kExtensionFlag | kCommandFlag | kRoutedCommandFlag);
  GroupFrame frame{.send_time = from_ticks(static_cast<std::int64_t>(reader.read_varint(kMaxTimeTicks)), kFineTick),
                   .is_directed = (flags & kDirectedFlag) != 0,
                   .link_sequence = reader.read_byte(),
                   .frame_interval = 1ms * reader.read_varint(kMaxIntervalMilliseconds),
                   .has_commands = (flags & kCommandFlag) != 0,
                   .has_routed_commands = (flags & kRoutedCommandFlag) != 0};
  if ((flags & kExtensionFlag) != 0) frame.extensions = ExtensionList::read_sized_list(reader);
  if ((flags & kBeaconFlag) != 0) {
    frame.newest_key = {static_cast<std::uint32_t>(reader.read_varint(UINT32_MAX)),
                        static_cast<std::uint32_t>(reader.read_integer(4))};
    frame.beacon = read_beacon(reader);
  }
  while (reader.is_valid() && reader.get_remaining_size() > 0) {
    const std::uint64_t header = reader.read_varint();
    const bool has_header = (header & 1) != 0;
    if (!has_header && frame.entries.empty()) return std::nullopt;
    GroupPacket packet{has_header ? read_stream_header(reader) : frame.entries.back().packet.stream};
    read_packet_number(reader, packet);
    const RouteState route = read_route(reader, frame.send_time);
    packet.bytes = reader.read_bytes(header >> 2);
    if (packet.bytes.size() > kMaxGroupPacketSize) return std::nullopt;
    frame.entries.push_back({packet, route, (header & 2) != 0});
  }
  if (!reader.is_valid()) return std::nullopt;
  return frame;
}

std::vector<Bytes> split_group_frame(ByteView frame, std::size_t max_size, std::uint8_t number) {
  const std::size_t count = (frame.size() - 1) / (max_size - kPieceHeaderSize) + 1;
  std::vector<Bytes> pieces;
  for (std::size_t index = 0; index < count; ++index) {
    Bytes& piece = pieces.emplace_back(
        Bytes{kGroupPieceType, number, static_cast<std::uint8_t>(index), static_cast<std::uint8_t>(count)});
    const ByteView part = frame.first(frame.size() * (index + 1) / count).subspan(frame.size() * index / count);
    piece.insert(piece.end(), part.begin(), part.end());
  }
  return pieces;
}

std::optional<Bytes> GroupPieceAssembler::add_piece(const Endpoint& source, ByteView piece) {
  ByteReader reader(piece.subspan(1));
  const std::uint8_t number = reader.read_byte();
  const std::size_t index = reader.read_byte();
  const std::size_t count = reader.read_byte();
  if (reader.get_remaining_size() == 0 || index >= count || count > kMaxPieceCount ||
      reader.get_remaining_size() > kMaxGroupFrameSize / count) {
    return std::nullopt;
  }
  auto frame = std::ranges::find_if(frames_, [&](const PartialFrame& candidate) {
    return candidate.source == source && candidate.number == number && candidate.pieces.size() == count;
  });
  if (frame == frames_.end()) {
    if (frames_.size() == kMaxPartialFrameCount) frames_.pop_front();
    frame = frames_.insert(frames_.end(), {source, number, std::vector<Bytes>(count)});
  }
  frame->pieces[index] = copy_bytes(reader.read_remaining_bytes());
  if (std::ranges::any_of(frame->pieces, &Bytes::empty)) return std::nullopt;
  Bytes bytes;
  for (const Bytes& part : frame->pieces) bytes.insert(bytes.end(), part.begin(), part.end());
  frames_.erase(frame);
  return bytes;
}

}  // namespace kestrel
