// Parses the IP and transport headers of a tunneled packet.
#pragma once

#include "base/address.hpp"

namespace kestrel {

inline constexpr std::uint8_t kProtocolTcp = 6;
inline constexpr std::uint8_t kProtocolUdp = 17;
inline constexpr std::size_t kIpv4HeaderSize = 20;
inline constexpr std::size_t kIpv6HeaderSize = 40;
inline constexpr std::size_t kUdpHeaderSize = 8;

struct FlowKey {
  IpAddress source;
  IpAddress destination;
  // Zero for protocols other than UDP and TCP, and in fragments after the first.
  std::uint16_t source_port = 0;
  std::uint16_t destination_port = 0;
  std::uint8_t protocol = 0;

  auto operator<=>(const FlowKey&) const = default;
};

inline FlowKey reverse_flow(const FlowKey& key) {
  return {key.destination, key.source, key.destination_port, key.source_port, key.protocol};
}

// Unseeded, so that the iteration order of a table is the same in every run of a simulation.
struct FlowKeyHash {
  std::size_t operator()(const FlowKey& key) const;
};

struct PacketInfo {
  FlowKey key;
  std::uint8_t traffic_class_byte = 0;  // DSCP and ECN.
  std::uint8_t hop_limit = 0;
  bool is_fragment = false;
  bool is_first_fragment = false;  // Implies is_fragment.
  bool has_more_fragments = false;
  bool dont_fragment = false;         // Always false for IPv6.
  std::uint16_t fragment_offset = 0;  // In bytes.
  std::uint32_t fragment_id = 0;
  std::uint16_t udp_payload_size = 0;  // Of the whole datagram, also in its first fragment.
  ByteView payload;                    // After the UDP or TCP header if there is one, otherwise after the IP headers.
  bool is_pure_tcp_ack = false;        // No payload, SYN, FIN or RST.

  [[nodiscard]] bool is_later_fragment() const { return is_fragment && !is_first_fragment; }
};

inline std::size_t get_ipv4_header_size(ByteView packet) { return (packet[0] & 0xfU) * 4; }

// Accepts IPv4 with options and IPv6 with extension headers. Returns nothing if a header is truncated or a length field
// disagrees with packet.size(). Does not verify checksums.
std::optional<PacketInfo> parse_ip_packet(ByteView packet);

// Returns "source:port > destination:port".
std::string format_flow(const FlowKey& key);

}  // namespace kestrel
