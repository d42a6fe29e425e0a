// The IP, TCP and UDP header fields that segmentation and coalescing change.
#pragma once

#include "traffic/checksum.hpp"
#include "traffic/ip_packet.hpp"

namespace kestrel {

// A big-endian header field.
struct Field {
  std::size_t offset;
  std::size_t size;
};

inline constexpr Field kIpv4TotalLength{2, 2};
inline constexpr Field kIpv4Identification{4, 2};
inline constexpr Field kIpv4Fragmentation{6, 2};
inline constexpr Field kIpv4Protocol{9, 1};
inline constexpr Field kIpv4Checksum{10, 2};
inline constexpr Field kIpv6PayloadLength{4, 2};
inline constexpr Field kIpv6NextHeader{6, 1};
inline constexpr Field kUdpLength{4, 2};
inline constexpr Field kUdpChecksum{6, 2};
inline constexpr Field kTcpSequence{4, 4};
inline constexpr Field kTcpDataOffset{12, 1};
inline constexpr Field kTcpFlags{13, 1};
inline constexpr Field kTcpChecksum{16, 2};

inline constexpr std::uint32_t kDontFragment = 0x4000;

inline std::uint32_t read_field(ByteView header, Field field) {
  return static_cast<std::uint32_t>(ByteReader(header.subspan(field.offset)).read_integer(field.size));
}

inline void write_field(MutableByteView header, Field field, std::uint64_t value) {
  ByteWriter(header.subspan(field.offset)).write_integer(value, field.size);
}

inline bool is_ipv6(ByteView packet) { return packet[0] >> 4 == 6; }

// Sets the length field to packet.size(), and the IPv4 header checksum.
inline void finish_ip_header(MutableByteView packet) {
  if (is_ipv6(packet)) {
    write_field(packet, kIpv6PayloadLength, packet.size() - kIpv6HeaderSize);
    return;
  }
  write_field(packet, kIpv4TotalLength, packet.size());
  write_field(packet, kIpv4Checksum, 0);
  write_field(packet, kIpv4Checksum, compute_checksum(packet.first((packet[0] & 0xfU) * 4)));
}

// Returns the size of the IP header of a valid, unfragmented `protocol` packet without options, and otherwise 0.
inline std::size_t get_plain_header_size(ByteView packet, std::uint8_t protocol) {
  if (packet.size() < kIpv4HeaderSize) return 0;
  if (is_ipv6(packet)) {
    const bool is_plain = read_field(packet, kIpv6NextHeader) == protocol &&
                          read_field(packet, kIpv6PayloadLength) + kIpv6HeaderSize == packet.size();
    return is_plain ? kIpv6HeaderSize : 0;
  }
  const bool is_plain = packet[0] == 0x45 && read_field(packet, kIpv4Protocol) == protocol &&
                        read_field(packet, kIpv4TotalLength) == packet.size() &&
                        (read_field(packet, kIpv4Fragmentation) & ~kDontFragment) == 0 &&
                        compute_checksum(packet.first(kIpv4HeaderSize)) == 0;
  return is_plain ? kIpv4HeaderSize : 0;
}

// The source and destination addresses end an IP header that has no options.
inline ByteView get_addresses(ByteView packet, std::size_t header_size) {
  return packet.first(header_size).last(is_ipv6(packet) ? 32 : 8);
}

inline std::uint16_t compute_pseudo_header_sum(ByteView packet, std::size_t header_size, std::uint8_t protocol) {
  return compute_partial_checksum(get_addresses(packet, header_size), protocol + packet.size() - header_size);
}

// Whether the kernel would give the IP header of `packet` to segment `index` of `first`. Both must be plain, and of one
// IP version.
inline bool is_next_ip_header(ByteView first, ByteView packet, std::size_t index) {
  const auto is_equal = [&](std::size_t begin, std::size_t end) {
    return std::memcmp(&first[begin], &packet[begin], end - begin) == 0;
  };
  if (is_ipv6(packet)) return is_equal(0, 4) && is_equal(6, kIpv6HeaderSize);
  // The identification matters only if the packet may be fragmented.
  return is_equal(0, 2) && is_equal(6, 10) && is_equal(12, kIpv4HeaderSize) &&
         ((read_field(packet, kIpv4Fragmentation) & kDontFragment) != 0 ||
          read_field(packet, kIpv4Identification) == ((read_field(first, kIpv4Identification) + index) & 0xffff));
}

}  // namespace kestrel
