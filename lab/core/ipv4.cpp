#include "lab/ipv4.hpp"

namespace kestrel::lab {
namespace {

constexpr std::size_t kHeaderChecksumOffset = 10;
constexpr std::size_t kAddressesOffset = 12;
constexpr std::size_t kUdpChecksumOffset = 6;
constexpr std::size_t kTcpChecksumOffset = 16;

std::size_t get_header_size(ByteView packet) { return (packet[0] & 0x0fU) * 4; }

std::uint64_t sum_words(ByteView bytes) {
  std::uint64_t sum = 0;
  for (; bytes.size() >= 4; bytes = bytes.subspan(4)) {
    sum += std::uint32_t{bytes[0]} << 24 | bytes[1] << 16 | bytes[2] << 8 | bytes[3];
  }
  for (std::size_t index = 0; index < bytes.size(); ++index) sum += bytes[index] << (index % 2 == 0 ? 8 : 0);
  return sum;
}

std::uint16_t fold_checksum(std::uint64_t sum) {
  while (sum > 0xffff) sum = (sum & 0xffff) + (sum >> 16);
  return static_cast<std::uint16_t>(~sum);
}

std::uint16_t compute_transport_checksum(ByteView packet) {
  const ByteView segment = packet.subspan(get_header_size(packet));
  return fold_checksum(sum_words(packet.subspan(kAddressesOffset, 8)) + packet[9] + segment.size() +
                       sum_words(segment));
}

void write_word(MutableByteView packet, std::size_t offset, std::uint64_t value) {
  ByteWriter(packet.subspan(offset)).write_integer(value, 2);
}

void write_endpoints(MutableByteView packet, const Endpoint& source, const Endpoint& destination) {
  const std::size_t header_size = get_header_size(packet);
  ByteWriter addresses(packet.subspan(kAddressesOffset));
  addresses.write_bytes(source.address.get_bytes());
  addresses.write_bytes(destination.address.get_bytes());
  write_word(packet, header_size, source.port);
  write_word(packet, header_size + 2, destination.port);
  write_word(packet, kHeaderChecksumOffset, 0);
  write_word(packet, kHeaderChecksumOffset, fold_checksum(sum_words(packet.first(header_size))));
}

}  // namespace

std::optional<Ipv4View> parse_ipv4_packet(ByteView packet) {
  if (packet.size() < kIpv4HeaderBytes || packet[0] >> 4 != 4) return std::nullopt;
  const std::size_t header_size = get_header_size(packet);
  const std::size_t total_size = packet[2] << 8 | packet[3];
  if (header_size < kIpv4HeaderBytes || header_size > total_size || total_size != packet.size()) return std::nullopt;
  Ipv4View view{packet[9],
                {IpAddress::from_bytes(packet.subspan(kAddressesOffset, 4))},
                {IpAddress::from_bytes(packet.subspan(kAddressesOffset + 4, 4))},
                packet.subspan(header_size)};
  const bool is_first_fragment = (packet[6] & 0x1f) == 0 && packet[7] == 0;
  const std::size_t min_segment_size = view.protocol == kProtocolTcp ? 20 : kUdpHeaderBytes;
  if (is_first_fragment && (view.protocol == kProtocolTcp || view.protocol == kProtocolUdp) &&
      view.segment.size() >= min_segment_size) {
    ByteReader ports(view.segment);
    view.source.port = ports.read_integer(2);
    view.destination.port = ports.read_integer(2);
  }
  return view;
}

Bytes make_ipv4_packet(std::uint8_t protocol, const Endpoint& source, const Endpoint& destination,
                       std::size_t segment_size, std::uint16_t identification, std::uint8_t dscp) {
  constexpr std::uint16_t kDontFragment = 0x4000;
  Bytes packet(kIpv4HeaderBytes + segment_size);
  ByteWriter writer(packet);
  writer.write_integer(0x4500 | dscp << 2, 2);  // Version, header length and DSCP.
  writer.write_integer(packet.size(), 2);
  writer.write_integer(identification, 2);
  writer.write_integer(kDontFragment, 2);
  writer.write_byte(destination.address.is_multicast() ? 1 : 64);  // Linux's default TTLs.
  writer.write_byte(protocol);
  write_endpoints(packet, source, destination);
  return packet;
}

Bytes make_udp_packet(const Endpoint& source, const Endpoint& destination, ByteView payload,
                      std::uint16_t identification, std::uint8_t dscp) {
  Bytes packet =
      make_ipv4_packet(kProtocolUdp, source, destination, kUdpHeaderBytes + payload.size(), identification, dscp);
  write_word(packet, kIpv4HeaderBytes + 4, kUdpHeaderBytes + payload.size());
  ByteWriter(MutableByteView(packet).last(payload.size())).write_bytes(payload);
  return packet;
}

void write_transport_checksum(MutableByteView packet) {
  const bool is_udp = packet[9] == kProtocolUdp;
  const std::size_t offset = get_header_size(packet) + (is_udp ? kUdpChecksumOffset : kTcpChecksumOffset);
  write_word(packet, offset, 0);
  const std::uint16_t checksum = compute_transport_checksum(packet);
  write_word(packet, offset, is_udp && checksum == 0 ? 0xffff : checksum);
}

bool has_valid_checksums(ByteView packet) {
  const std::size_t header_size = get_header_size(packet);
  const bool lacks_checksum =
      packet[9] == kProtocolUdp && ByteReader(packet.subspan(header_size + kUdpChecksumOffset)).read_integer(2) == 0;
  return fold_checksum(sum_words(packet.first(header_size))) == 0 &&
         (lacks_checksum || compute_transport_checksum(packet) == 0);
}

void rewrite_udp_endpoints(MutableByteView packet, const Endpoint& source, const Endpoint& destination) {
  write_endpoints(packet, source, destination);
  write_word(packet, get_header_size(packet) + kUdpChecksumOffset, 0);
}

}  // namespace kestrel::lab
