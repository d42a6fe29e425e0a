#include "traffic/mavlink.hpp"

#include <algorithm>
#include <optional>

namespace kestrel {
namespace {

constexpr std::uint8_t kVersion1Magic = 0xfe;
constexpr std::uint8_t kVersion2Magic = 0xfd;
constexpr std::uint8_t kSignedFlag = 1;
constexpr std::size_t kVersion1HeaderSize = 6;
constexpr std::size_t kVersion2HeaderSize = 10;
constexpr std::size_t kChecksumSize = 2;
constexpr std::size_t kSignatureSize = 13;

enum MessageId : std::uint8_t {
  kHeartbeat = 0,
  kParamValue = 22,
  kMissionItem = 39,
  kMissionItemInt = 73,
  kFileTransferProtocol = 110,
};

// An unknown incompatibility flag can change the layout of the rest of the frame.
bool may_start_frame(ByteView bytes) {
  return bytes[0] == kVersion1Magic || (bytes[0] == kVersion2Magic && (bytes.size() < 3 || bytes[2] <= kSignedFlag));
}

// Requires may_start_frame(bytes). Returns nothing if the header is incomplete.
std::optional<MavlinkFrame> parse_frame(ByteView bytes) {
  const bool is_version_2 = bytes[0] == kVersion2Magic;
  const std::size_t header_size = is_version_2 ? kVersion2HeaderSize : kVersion1HeaderSize;
  if (bytes.size() < header_size) return std::nullopt;
  const auto get_available_bytes = [&](std::size_t offset, std::size_t size) {
    const ByteView rest = bytes.subspan(std::min(offset, bytes.size()));
    return rest.first(std::min(size, rest.size()));
  };
  const std::size_t payload_size = bytes[1];
  const ByteView ids = bytes.subspan(is_version_2 ? 5 : 3);
  return MavlinkFrame{
      .system_id = ids[0],
      .component_id = ids[1],
      .message_id = static_cast<std::uint32_t>(is_version_2 ? ids[2] | ids[3] << 8 | ids[4] << 16 : ids[2]),
      .size = header_size + payload_size + kChecksumSize + (is_version_2 && bytes[2] != 0 ? kSignatureSize : 0),
      .is_signed = is_version_2 && bytes[2] != 0,
      .header = bytes.subspan(1, header_size - 1),
      .payload = get_available_bytes(header_size, payload_size),
      .checksum = get_available_bytes(header_size + payload_size, kChecksumSize)};
}

// Returns what follows the whole frames at the start of `bytes`.
ByteView skip_whole_frames(ByteView bytes) {
  while (!bytes.empty() && may_start_frame(bytes)) {
    const std::optional<MavlinkFrame> frame = parse_frame(bytes);
    if (!frame || frame->size > bytes.size()) break;
    bytes = bytes.subspan(frame->size);
  }
  return bytes;
}

// CRC-16/MCRF4XX, in the byte order of a frame.
std::array<std::uint8_t, kChecksumSize> compute_checksum(ByteView header, ByteView payload, std::uint8_t seed) {
  constexpr std::uint16_t kPolynomial = 0x8408;
  std::uint16_t checksum = 0xffff;
  for (const ByteView part : {header, payload, ByteView(&seed, 1)}) {
    for (const std::uint8_t byte : part) {
      checksum ^= byte;
      for (int bit = 0; bit < 8; ++bit) checksum = checksum >> 1 ^ (checksum & 1 ? kPolynomial : 0);
    }
  }
  return {static_cast<std::uint8_t>(checksum), static_cast<std::uint8_t>(checksum >> 8)};
}

// MAVLink 2 omits trailing zero bytes.
std::uint8_t get_payload_byte(const MavlinkFrame& frame, std::size_t offset) {
  return offset < frame.payload.size() ? frame.payload[offset] : 0;
}

}  // namespace

MavlinkKind MavlinkFrame::get_kind() const {
  if (message_id == kMissionItem || message_id == kMissionItemInt) {
    // ArduPilot takes current = 2 as a guided-mode waypoint, and 3 as a change of altitude.
    constexpr std::size_t kCurrentOffset = 35;
    return get_payload_byte(*this, kCurrentOffset) >= 2 ? MavlinkKind::kCommand : MavlinkKind::kEvent;
  }
  if (message_id == kFileTransferProtocol) {
    // Only a burst read has several replies to one request.
    constexpr std::size_t kRequestOpcodeOffset = 8;
    constexpr std::size_t kBurstCompleteOffset = 9;
    constexpr std::size_t kOpcodeOffset = 6;
    constexpr std::uint8_t kAck = 128;
    constexpr std::uint8_t kBurstReadFile = 15;
    const bool is_within_burst = get_payload_byte(*this, kOpcodeOffset) == kAck &&
                                 get_payload_byte(*this, kRequestOpcodeOffset) == kBurstReadFile &&
                                 get_payload_byte(*this, kBurstCompleteOffset) == 0;
    return is_within_burst ? MavlinkKind::kTransfer : MavlinkKind::kEvent;
  }
  // A param_index of 65535 confirms a PARAM_SET, or answers a read by name.
  constexpr std::size_t kParamIndexOffset = 6;
  if (message_id == kParamValue && get_payload_byte(*this, kParamIndexOffset) == 0xff &&
      get_payload_byte(*this, kParamIndexOffset + 1) == 0xff) {
    return MavlinkKind::kEvent;
  }
  const MavlinkMessageType* type = find_mavlink_message_type(message_id);
  return type != nullptr ? type->kind : MavlinkKind::kTransfer;
}

bool MavlinkFrame::is_from_ground_station() const {
  constexpr std::uint8_t kSystemId = 255;
  constexpr std::uint8_t kComponentId = 190;
  constexpr std::size_t kTypeOffset = 4;
  constexpr std::uint8_t kType = 6;
  return system_id == kSystemId || component_id == kComponentId ||
         (message_id == kHeartbeat && get_payload_byte(*this, kTypeOffset) == kType);
}

std::uint64_t MavlinkFrame::compute_state_key() const {
  constexpr std::uint64_t kFnvPrime = 0x100000001b3;
  std::uint64_t key = std::uint64_t{system_id} << 32 | std::uint64_t{component_id} << 24 | message_id;
  if (const MavlinkMessageType* type = find_mavlink_message_type(message_id)) {
    for (std::size_t i = 0; i < type->instance_size; ++i) {
      key = key * kFnvPrime ^ get_payload_byte(*this, type->instance_offset + i);
    }
  }
  return key | std::uint64_t{1} << 62;
}

bool MavlinkFrame::is_verified_heartbeat() const {
  constexpr std::size_t kPayloadSize = 9;
  constexpr std::uint8_t kChecksumSeed = 50;
  return message_id == kHeartbeat && payload.size() == kPayloadSize &&
         std::ranges::equal(checksum, compute_checksum(header, payload, kChecksumSeed));
}

std::size_t MavlinkParser::parse_datagram(ByteView datagram,
                                          absl::FunctionRef<void(const MavlinkFrame&)> handle_frame) {
  bool is_aligned = !datagram.empty() && skip_whole_frames(datagram).empty();
  Bytes joined = std::exchange(partial_frame_, {});
  ByteView bytes = datagram;
  if (!joined.empty()) {
    joined.insert(joined.end(), datagram.begin(), datagram.end());
    // In a stream that cuts its frames, part of a payload looks like whole frames now and then.
    if (is_aligned && has_joined_frame_ && run_length_ > 0) {
      const ByteView rest = skip_whole_frames(joined);
      is_aligned = !rest.empty() && !may_start_frame(rest);
    }
    if (!is_aligned) bytes = joined;
  }
  std::size_t skipped_size = 0;
  cuts_ = {};
  while (!bytes.empty()) {
    const bool has_magic = may_start_frame(bytes);
    std::optional<MavlinkFrame> frame = has_magic ? parse_frame(bytes) : std::nullopt;
    if (has_magic && !frame) break;
    // A magic byte is common in payloads, so the first frame of a run needs a known id and a frame after it.
    const bool has_successor = frame && frame->size < bytes.size() && may_start_frame(bytes.subspan(frame->size));
    const auto starts_run = [&] {
      return find_mavlink_message_type(frame->message_id) != nullptr && (has_successor || frame->size >= bytes.size());
    };
    if (!frame || !(is_aligned || run_length_ > 0 || starts_run())) {
      has_false_start_ |= !has_skipped_bytes_ && run_length_ < kMinRunLength;
      run_length_ = 0;
      has_skipped_bytes_ = true;
      ++skipped_size;
      bytes = bytes.subspan(1);
      continue;
    }
    frame->is_reliable = is_aligned || !has_skipped_bytes_ || (run_length_ >= 2 && has_successor);
    handle_frame(*frame);
    if (frame->size > bytes.size()) break;
    ++run_length_;
    if (bytes.size() > datagram.size()) {
      cuts_.head_size = frame->size - (bytes.size() - datagram.size());
      has_joined_frame_ = true;
    }
    bytes = bytes.subspan(frame->size);
  }
  cuts_.has_frame_boundary = bytes.size() <= datagram.size();
  (cuts_.has_frame_boundary ? cuts_.tail_size : cuts_.head_size) = std::min(bytes.size(), datagram.size());
  partial_frame_.assign(bytes.begin(), bytes.end());
  return skipped_size;
}

bool has_mavlink_heartbeat(ByteView datagram) {
  while (!datagram.empty() && may_start_frame(datagram)) {
    const std::optional<MavlinkFrame> frame = parse_frame(datagram);
    if (!frame) break;
    if (frame->is_verified_heartbeat()) return true;
    datagram = datagram.subspan(std::min(frame->size, datagram.size()));
  }
  return false;
}

bool has_mavlink_command(ByteView datagram) {
  bool has_command = false;
  MavlinkParser().parse_datagram(datagram, [&](const MavlinkFrame& frame) {
    has_command |=
        frame.get_kind() >= MavlinkKind::kCommand && (frame.is_reliable || frame.checksum.size() == kChecksumSize);
  });
  return has_command;
}

Bytes build_mavlink_frame(std::uint8_t sequence, std::uint8_t system_id, std::uint8_t component_id,
                          std::uint8_t message_id, std::uint8_t checksum_seed, ByteView payload) {
  const std::array<std::uint8_t, kVersion1HeaderSize> header = {
      kVersion1Magic, static_cast<std::uint8_t>(payload.size()), sequence, system_id, component_id, message_id};
  Bytes frame(header.size() + payload.size() + kChecksumSize);
  ByteWriter writer(frame);
  writer.write_bytes(header);
  writer.write_bytes(payload);
  writer.write_bytes(compute_checksum(ByteView(header).subspan(1), payload, checksum_seed));
  return frame;
}

}  // namespace kestrel
