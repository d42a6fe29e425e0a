// What the TUN device does with packets: the command filter, coalescing and splitting.
#include "fuzz_target.hpp"
#include "platform/command_filter.hpp"
#include "platform/header_fields.hpp"
#include "platform/udp_coalescer.hpp"

namespace kestrel {
namespace {

// Supplies the length fields and checksums that mutation rarely gets right.
void repair_datagram(MutableByteView packet) {
  const std::size_t header_size = !packet.empty() && is_ipv6(packet) ? kIpv6HeaderSize : kIpv4HeaderSize;
  if (packet.size() < header_size + kUdpHeaderSize) return;
  if (!is_ipv6(packet)) packet[0] = 0x45;
  write_field(packet, is_ipv6(packet) ? kIpv6NextHeader : kIpv4Protocol, kProtocolUdp);
  finish_ip_header(packet);
  const MutableByteView udp = packet.subspan(header_size);
  write_field(udp, kUdpLength, udp.size());
  write_field(udp, kUdpChecksum, 0);
  write_field(udp, kUdpChecksum, compute_checksum(udp, compute_pseudo_header_sum(packet, header_size, kProtocolUdp)));
}

}  // namespace

void run_input(ByteView input) {
  static const CommandFilter kFilter(
      std::array{Rule{.traffic_class = TrafficClass::kCommand, .destination_ports = {{14540, 14559}}}});
  std::size_t held_count = 0;
  UdpCoalescer coalescer([&](const OffloadHeader& header, ByteView packet, TimePoint) {
    Bytes copy(packet.begin(), packet.end());
    held_count -= split_offloaded_packet(header, copy, [](ByteView part) { KESTREL_CHECK(parse_ip_packet(part)); });
  });
  for (ByteReader reader(input); reader.get_remaining_size() > 0;) {
    const std::uint8_t flags = reader.read_byte();
    Bytes packet = read_chunk(reader);
    if ((flags & 1) != 0) repair_datagram(packet);
    std::ignore = kFilter.accepts_packet(packet);
    ++held_count;
    if (!coalescer.add_packet(packet, kNever, /*may_wait=*/(flags & 2) == 0)) --held_count;
  }
  coalescer.flush_packets();
  KESTREL_CHECK(held_count == 0);
}

}  // namespace kestrel
