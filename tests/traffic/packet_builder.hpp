// Builds the packets and payloads that the traffic tests share.
#pragma once

#include <string_view>

#include "traffic/udp_template.hpp"

namespace kestrel {

inline Bytes concatenate_bytes(std::initializer_list<Bytes> parts) {
  Bytes result;
  for (const Bytes& part : parts) {
    for (const std::uint8_t byte : part) result.push_back(byte);
  }
  return result;
}

inline Bytes encode_integer(std::uint64_t value, std::size_t size) {
  Bytes result(size);
  ByteWriter(result).write_integer(value, size);
  return result;
}

inline Bytes encode_text(std::string_view text) { return {text.begin(), text.end()}; }

inline UdpTemplate make_template(std::string_view source, std::string_view destination) {
  const Endpoint from = parse_endpoint(source).value();
  const Endpoint to = parse_endpoint(destination).value();
  return {.key = {from.address, to.address, from.port, to.port, kProtocolUdp}, .hop_limit = 64};
}

inline Bytes make_udp_packet(const UdpTemplate& udp_template, ByteView payload) {
  Bytes packet(payload.size() + kIpv6HeaderSize + kUdpHeaderSize);
  packet.resize(build_udp_packet(udp_template, 1, payload, packet));
  return packet;
}

// From 10.0.0.1 to 10.0.0.2, with a zero header checksum.
inline Bytes make_ipv4_packet(std::uint8_t protocol, const Bytes& body, std::uint16_t fragment_field = 0,
                              std::uint16_t ip_id = 1, const Bytes& options = {}) {
  return concatenate_bytes({{static_cast<std::uint8_t>(0x45 + options.size() / 4), 0},
                            encode_integer(kIpv4HeaderSize + options.size() + body.size(), 2),
                            encode_integer(ip_id, 2),
                            encode_integer(fragment_field, 2),
                            {64, protocol, 0, 0, 10, 0, 0, 1, 10, 0, 0, 2},
                            options,
                            body});
}

// From ::1 to ::2.
inline Bytes make_ipv6_packet(std::uint8_t next_header, const Bytes& body) {
  return concatenate_bytes(
      {{0x60, 0, 0, 0}, encode_integer(body.size(), 2), {next_header, 64}, Bytes(15), {1}, Bytes(15), {2}, body});
}

// From port 1000, with a zero checksum.
inline Bytes make_udp_header(std::uint16_t destination_port, std::size_t payload_size) {
  return concatenate_bytes({encode_integer(1000, 2),
                            encode_integer(destination_port, 2),
                            encode_integer(kUdpHeaderSize + payload_size, 2),
                            {0, 0}});
}

// From port 1000, with four bytes of options.
inline Bytes make_tcp_segment(std::uint16_t destination_port, std::uint8_t flags, const Bytes& payload) {
  return concatenate_bytes(
      {encode_integer(1000, 2), encode_integer(destination_port, 2), Bytes(8), {0x60, flags}, Bytes(10), payload});
}

// In the class of its flow only if the classifier remembers an earlier RTP packet, and no evidence against that one.
inline Bytes make_stun_request() { return concatenate_bytes({{0, 1, 0, 0, 0x21, 0x12, 0xa4, 0x42}, Bytes(12)}); }

inline Bytes make_rtp_packet(std::uint32_t timestamp, bool has_marker, const Bytes& payload,
                             std::uint8_t payload_type = 96, std::uint16_t sequence = 0) {
  return concatenate_bytes({{0x80, static_cast<std::uint8_t>(payload_type | (has_marker ? 0x80 : 0))},
                            encode_integer(sequence, 2),
                            encode_integer(timestamp, 4),
                            {1, 2, 3, 4},
                            payload});
}

// Returns the IPv4 packets of one datagram from port 1000, each of at most `mtu` bytes.
inline std::vector<Bytes> fragment_udp_datagram(std::uint16_t destination_port, const Bytes& payload, std::size_t mtu,
                                                std::uint16_t ip_id) {
  const Bytes datagram = concatenate_bytes({make_udp_header(destination_port, payload.size()), payload});
  std::vector<Bytes> packets;
  for (std::size_t offset = 0; offset < datagram.size();) {
    const bool is_last = datagram.size() - offset <= mtu - kIpv4HeaderSize;
    const ByteView part =
        ByteView(datagram).subspan(offset, is_last ? datagram.size() - offset : (mtu - kIpv4HeaderSize) / 8 * 8);
    packets.push_back(
        make_ipv4_packet(kProtocolUdp, {part.begin(), part.end()}, offset / 8 | (is_last ? 0 : 0x2000), ip_id));
    offset += part.size();
  }
  return packets;
}

inline std::vector<Bytes> split_bytes(ByteView bytes, std::size_t size) {
  std::vector<Bytes> parts;
  for (; !bytes.empty(); bytes = bytes.subspan(parts.back().size())) {
    const ByteView part = bytes.first(std::min(size, bytes.size()));
    parts.emplace_back(part.begin(), part.end());
  }
  return parts;
}

}  // namespace kestrel
