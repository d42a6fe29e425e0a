#include "platform/udp_coalescer.hpp"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <map>

#include "platform/header_fields.hpp"

namespace kestrel {
namespace {

// Odd flows use IPv6.
Bytes build_datagram(int flow, std::uint16_t number, std::size_t payload_size) {
  const bool is_ipv6 = flow % 2 == 1;
  const std::size_t header_size = is_ipv6 ? kIpv6HeaderSize : kIpv4HeaderSize;
  Bytes packet(header_size + kUdpHeaderSize + payload_size, number);
  ByteWriter writer(packet);
  writer.write_integer(is_ipv6 ? 0x6000'0000'0000'1140 : 0x4500'0000'0000'0000 | std::uint64_t{number} << 16, 8);
  if (!is_ipv6) writer.write_integer(0x4011'0000, 4);
  for (int count = 0; count < 2; ++count) {
    writer.write_bytes(parse_address(is_ipv6 ? "fd00::1" : "10.0.0.1")->get_bytes());
  }
  writer.write_integer(0x1000'0000 | flow, 4);
  writer.write_integer((kUdpHeaderSize + payload_size) << 16, 4);
  finish_ip_header(packet);
  const MutableByteView udp = MutableByteView(packet).subspan(header_size);
  const std::uint16_t checksum = compute_checksum(udp, compute_pseudo_header_sum(packet, header_size, kProtocolUdp));
  write_field(udp, kUdpChecksum, checksum == 0 ? 0xffff : checksum);
  return packet;
}

// Coalesces packets, and splits each write again as the kernel would.
struct RoundTrip {
  void add_packet(const Bytes& packet, TimePoint expiry_time = kNever, bool may_wait = true) {
    if (!coalescer.add_packet(packet, expiry_time, may_wait)) write_packet({}, packet, expiry_time);
  }

  void write_packet(const OffloadHeader& header, ByteView packet, TimePoint expiry_time) {
    EXPECT_LE(packet.size(), kMaxIpPacketSize);
    expiry_times.push_back(expiry_time);
    Bytes copy(packet.begin(), packet.end());
    split_offloaded_packet(header, copy, [&](ByteView part) {
      packets[parse_ip_packet(part).value().key.destination_port].emplace_back(part.begin(), part.end());
    });
  }

  std::vector<TimePoint> expiry_times;  // Of each write.
  std::map<int, std::vector<Bytes>> packets;
  UdpCoalescer coalescer{std::bind_front(&RoundTrip::write_packet, this)};
};

TEST(UdpCoalescer, WritesEachInterleavedFlowOnceWithItsEarliestExpiry) {
  RoundTrip trip;
  for (std::uint16_t number = 0; number < 10; ++number) {
    for (const int flow : {0, 1}) {
      trip.add_packet(build_datagram(flow, number, 1200), TimePoint{1s * (20 + flow - number % 7)});
    }
  }
  trip.coalescer.flush_packets();
  EXPECT_EQ(trip.expiry_times, (std::vector{TimePoint{14s}, TimePoint{15s}}));
}

TEST(UdpCoalescer, WritesHeldDatagramsBeforeAFragment) {
  RoundTrip trip;
  trip.add_packet(build_datagram(0, 0, 1200));
  Bytes fragment = build_datagram(0, 1, 1200);
  write_field(fragment, kIpv4Fragmentation, 0x2000);
  finish_ip_header(fragment);
  EXPECT_FALSE(trip.coalescer.add_packet(fragment, kNever, true));
  EXPECT_EQ(trip.packets[0].size(), 1U);
}

RC_GTEST_PROP(UdpCoalescer, ReproducesEachFlowExactly, ()) {
  RoundTrip trip;
  std::map<int, std::vector<Bytes>> expected;
  for (int run = 0; run < 40; ++run) {
    const int flow = *rc::gen::inRange(0, 20);
    const std::size_t size = *rc::gen::element(0, 1, 61, 1200, 1372);
    const bool may_wait = *rc::gen::element(true, true, false);
    const bool is_corrupt = size > 0 && *rc::gen::inRange(0, 8) == 7;
    const int number_step = *rc::gen::element(1, 1, 2);
    for (int count = *rc::gen::element(1, 2, 70); count > 0; --count) {
      Bytes& packet = expected[flow].emplace_back(build_datagram(flow, expected[flow].size() * number_step, size));
      packet.back() ^= is_corrupt ? 1 : 0;
      trip.add_packet(packet, kNever, may_wait);
    }
    if (!may_wait) RC_ASSERT(trip.packets[flow].size() == expected[flow].size());
  }
  trip.coalescer.flush_packets();
  RC_ASSERT((trip.packets == expected));
}

}  // namespace
}  // namespace kestrel
