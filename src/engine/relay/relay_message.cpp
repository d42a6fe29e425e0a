#include "engine/relay/relay_message.hpp"

#include <algorithm>

#include "wire/frame_header.hpp"

namespace kestrel {
namespace {

using Kind = RelayMessage::Kind;

enum Flag : std::uint8_t {
  kMetered = 0x04,
  kRenewsRoute = 0x08,
  kAllowsSecondRelay = 0x10,
  kAllowsSerial = 0x20,
  kAllowsMetered = 0x40,
  kTrainPing = 0x80,
};

constexpr std::uint8_t kKindMask = 0x03;
constexpr std::uint8_t kHasExtensionsFlag = 0x80;  // In the byte with the hop counts.
constexpr std::size_t kFrameSizeUnit = 8;
constexpr double kRateUnitKbit = 2;
constexpr Duration kRemainingTimeUnit = 8ms;
constexpr std::int64_t kNoDeadline = UINT8_MAX;

void write_hops(ByteWriter& writer, const HopList& hops) {
  for (const Hop& hop : hops) {
    writer.write_integer(static_cast<std::uint32_t>(hop.node), sizeof(NodeTag));
    writer.write_byte(hop.path_id);
  }
}

HopList read_hops(ByteReader& reader, std::size_t count) {
  HopList hops(count);
  for (Hop& hop : hops) {
    hop.node = static_cast<NodeTag>(reader.read_integer(sizeof(NodeTag)));
    hop.path_id = reader.read_byte();
    if (hop.path_id >= kPathIdCount) reader.invalidate();
  }
  return hops;
}

bool has_valid_route(const RelayMessage& message) {
  const std::size_t count = message.onward_hops.size() + message.return_hops.size();
  if (message.kind == Kind::kQuery) return message.onward_hops.empty() && count < kMaxRelayCount;
  return count >= 1 && count <= kMaxRelayCount;
}

}  // namespace

Bytes encode_relay_message(const RelayMessage& message) {
  Bytes bytes(get_relay_header_size(kMaxRelayCount) + sizeof(NodeTag) + message.extensions.get_sized_list_size() +
              message.frame.size());
  ByteWriter writer(bytes);
  const RouteProperties& properties = message.properties;
  writer.write_byte(static_cast<std::uint8_t>(message.kind) | (properties.is_metered ? kMetered : 0) |
                    (message.renews_route ? kRenewsRoute : 0) | (message.allows_second_relay ? kAllowsSecondRelay : 0) |
                    (message.allows_serial ? kAllowsSerial : 0) | (message.allows_metered ? kAllowsMetered : 0) |
                    (message.is_train_ping ? kTrainPing : 0));
  writer.write_byte((message.extensions.is_empty() ? 0 : kHasExtensionsFlag) | message.onward_hops.size() << 2 |
                    message.return_hops.size());
  writer.write_byte(properties.max_frame_size / kFrameSizeUnit);
  const double rate_code = std::clamp<double>(properties.serial_rate_kbit / kRateUnitKbit, 1, UINT8_MAX);
  writer.write_byte(properties.serial_rate_kbit > 0 ? static_cast<std::uint8_t>(rate_code) : 0);
  write_hops(writer, message.onward_hops);
  write_hops(writer, message.return_hops);
  if (!message.extensions.is_empty()) message.extensions.write_sized_list(writer);
  switch (message.kind) {
    case Kind::kFrame:
      // Rounded up, so that a relay never drops a frame that could still be on time.
      writer.write_byte(message.remaining_time
                            ? std::clamp<std::int64_t>(*message.remaining_time / kRemainingTimeUnit + 1, 0, kNoDeadline)
                            : kNoDeadline);
      writer.write_bytes(message.frame);
      break;
    case Kind::kQuery:
      writer.write_integer(static_cast<std::uint32_t>(message.target), sizeof(NodeTag));
      break;
    case Kind::kOffer:
      writer.write_integer(std::min<std::int64_t>(message.cost / 1ms, UINT16_MAX), 2);
      break;
  }
  bytes.resize(writer.get_size());
  return bytes;
}

bool is_train_ping(ByteView message) { return !message.empty() && (message.front() & kTrainPing) != 0; }

std::optional<RelayMessage> decode_relay_message(ByteView bytes) {
  ByteReader reader(bytes);
  const std::uint8_t flags = reader.read_byte();
  const std::uint8_t counts = reader.read_byte();
  RelayMessage message{.kind = static_cast<Kind>(flags & kKindMask),
                       .properties = {.max_frame_size = reader.read_byte() * kFrameSizeUnit,
                                      .serial_rate_kbit = reader.read_byte() * kRateUnitKbit,
                                      .is_metered = (flags & kMetered) != 0},
                       .renews_route = (flags & kRenewsRoute) != 0,
                       .is_train_ping = (flags & kTrainPing) != 0,
                       .allows_second_relay = (flags & kAllowsSecondRelay) != 0,
                       .allows_serial = (flags & kAllowsSerial) != 0,
                       .allows_metered = (flags & kAllowsMetered) != 0};
  if ((counts & ~kHasExtensionsFlag) >> 4 != 0) return std::nullopt;
  message.onward_hops = read_hops(reader, counts >> 2 & 3);
  message.return_hops = read_hops(reader, counts & 3);
  if ((counts & kHasExtensionsFlag) != 0) message.extensions = ExtensionList::read_sized_list(reader);
  switch (message.kind) {
    case Kind::kFrame:
      if (const std::uint8_t code = reader.read_byte(); code != kNoDeadline) {
        message.remaining_time = code * kRemainingTimeUnit;
      }
      message.frame = reader.read_remaining_bytes();
      break;
    case Kind::kQuery:
      message.target = static_cast<NodeTag>(reader.read_integer(sizeof(NodeTag)));
      break;
    case Kind::kOffer:
      message.cost = 1ms * static_cast<std::int64_t>(reader.read_integer(2));
      break;
    default:
      return std::nullopt;
  }
  return reader.is_valid() && has_valid_route(message) ? std::optional(std::move(message)) : std::nullopt;
}

}  // namespace kestrel
