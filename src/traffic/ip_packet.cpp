#include "traffic/ip_packet.hpp"

#include <fmt/core.h>

#include <cstddef>

namespace kestrel {
namespace {

constexpr std::size_t kTcpHeaderSize = 20;

enum Ipv6Extension : std::uint8_t { kHopByHop = 0, kRouting = 43, kFragment = 44, kDestinationOptions = 60 };

std::uint16_t load_word(ByteView bytes, std::size_t offset) { return bytes[offset] << 8 | bytes[offset + 1]; }

void set_fragment_flags(PacketInfo& info, unsigned offset, bool has_more_fragments) {
  info.is_fragment = offset != 0 || has_more_fragments;
  info.has_more_fragments = has_more_fragments;
  info.fragment_offset = offset * 8;
  info.is_first_fragment = offset == 0 && has_more_fragments;
}

bool parse_ipv4_header(ByteView packet, PacketInfo& info) {
  const std::size_t header_size = get_ipv4_header_size(packet);
  if (header_size < kIpv4HeaderSize || header_size > packet.size() || load_word(packet, 2) != packet.size()) {
    return false;
  }
  const std::uint16_t fragment_field = load_word(packet, 6);
  info.traffic_class_byte = packet[1];
  info.fragment_id = load_word(packet, 4);
  info.dont_fragment = fragment_field & 0x4000;
  set_fragment_flags(info, fragment_field & 0x1fff, fragment_field & 0x2000);
  info.hop_limit = packet[8];
  info.key.protocol = packet[9];
  info.key.source = IpAddress::from_bytes(packet.subspan(12, 4));
  info.key.destination = IpAddress::from_bytes(packet.subspan(16, 4));
  info.payload = packet.subspan(header_size);
  return true;
}

bool parse_ipv6_headers(ByteView packet, PacketInfo& info) {
  if (packet.size() < kIpv6HeaderSize || load_word(packet, 4) != packet.size() - kIpv6HeaderSize) return false;
  info.traffic_class_byte = load_word(packet, 0) >> 4;
  info.hop_limit = packet[7];
  info.key.source = IpAddress::from_bytes(packet.subspan(8, 16));
  info.key.destination = IpAddress::from_bytes(packet.subspan(24, 16));

  ByteReader reader(packet.subspan(kIpv6HeaderSize));
  std::uint8_t next_header = packet[6];
  while (reader.is_valid() && !info.is_later_fragment()) {
    if (next_header == kFragment) {
      if (info.is_fragment) return false;
      next_header = reader.read_byte();
      reader.read_byte();
      const std::uint64_t fragment_field = reader.read_integer(2);
      set_fragment_flags(info, fragment_field >> 3, fragment_field & 1);
      info.fragment_id = reader.read_integer(4);
    } else if (next_header == kHopByHop || next_header == kRouting || next_header == kDestinationOptions) {
      next_header = reader.read_byte();
      reader.read_bytes(reader.read_byte() * 8 + 6);
    } else {
      break;
    }
  }
  info.key.protocol = next_header;
  info.payload = reader.read_remaining_bytes();
  return reader.is_valid();
}

bool parse_transport_header(PacketInfo& info) {
  const ByteView segment = info.payload;
  std::size_t header_size = kUdpHeaderSize;
  if (info.key.protocol == kProtocolUdp) {
    if (segment.size() < kUdpHeaderSize) return false;
    const std::size_t udp_size = load_word(segment, 4);
    if (info.is_fragment ? udp_size <= segment.size() : udp_size != segment.size()) return false;
    info.udp_payload_size = udp_size - kUdpHeaderSize;
  } else if (info.key.protocol == kProtocolTcp) {
    if (segment.size() < kTcpHeaderSize) return false;
    header_size = (segment[12] >> 4) * 4;
    if (header_size < kTcpHeaderSize || header_size > segment.size()) return false;
    constexpr std::uint8_t kAck = 0x10;
    constexpr std::uint8_t kFinSynRst = 0x07;
    info.is_pure_tcp_ack =
        !info.is_fragment && header_size == segment.size() && (segment[13] & (kAck | kFinSynRst)) == kAck;
  } else {
    return true;
  }
  info.key.source_port = load_word(segment, 0);
  info.key.destination_port = load_word(segment, 2);
  info.payload = segment.subspan(header_size);
  return true;
}

}  // namespace

std::size_t FlowKeyHash::operator()(const FlowKey& key) const {
  constexpr std::size_t kUnpaddedSize = offsetof(FlowKey, protocol) + 1;
  static_assert(kUnpaddedSize == 2 * 17 + 2 * 2 + 1, "FlowKey must have no padding between its members");
  return std::hash<std::string_view>()({reinterpret_cast<const char*>(&key), kUnpaddedSize});
}

std::optional<PacketInfo> parse_ip_packet(ByteView packet) {
  std::optional<PacketInfo> info(std::in_place);
  const int version = packet.empty() ? 0 : packet[0] >> 4;
  const bool has_ip_header =
      (version == 4 && parse_ipv4_header(packet, *info)) || (version == 6 && parse_ipv6_headers(packet, *info));
  if (!has_ip_header || !(info->is_later_fragment() || parse_transport_header(*info))) info.reset();
  return info;
}

std::string format_flow(const FlowKey& key) {
  return fmt::format("{} > {}", format_endpoint({key.source, key.source_port}),
                     format_endpoint({key.destination, key.destination_port}));
}

}  // namespace kestrel
