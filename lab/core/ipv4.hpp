// The IPv4 packets that cross the lab's media.
#pragma once

#include "base/address.hpp"

namespace kestrel::lab {

inline constexpr std::uint8_t kProtocolTcp = 6;
inline constexpr std::uint8_t kProtocolUdp = 17;
inline constexpr std::size_t kIpv4HeaderBytes = 20;
inline constexpr std::size_t kUdpHeaderBytes = 8;

struct Ipv4View {
  std::uint8_t protocol = 0;
  // The ports are 0 unless the packet begins with a UDP or TCP header.
  Endpoint source;
  Endpoint destination;
  ByteView segment;  // Everything after the IP header.
};

// Returns nothing if `packet` is not IPv4, or if its length field differs from its size.
std::optional<Ipv4View> parse_ipv4_packet(ByteView packet);

// Returns a packet with `segment_size` bytes after the IP header, all zero but for the ports.
Bytes make_ipv4_packet(std::uint8_t protocol, const Endpoint& source, const Endpoint& destination,
                       std::size_t segment_size, std::uint16_t identification = 0, std::uint8_t dscp = 0);
// The UDP checksum is left out, which IPv4 allows.
Bytes make_udp_packet(const Endpoint& source, const Endpoint& destination, ByteView payload,
                      std::uint16_t identification = 0, std::uint8_t dscp = 0);

// Both require a UDP or TCP packet that parse_ipv4_packet accepts.
void write_transport_checksum(MutableByteView packet);
bool has_valid_checksums(ByteView packet);

// Requires a UDP packet with ports. Removes its UDP checksum.
void rewrite_udp_endpoints(MutableByteView packet, const Endpoint& source, const Endpoint& destination);

}  // namespace kestrel::lab
