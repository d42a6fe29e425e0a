#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "packet_builder.hpp"
#include "traffic/checksum.hpp"

namespace kestrel {
namespace {

std::optional<UdpTemplate> extract_from_packet(const Bytes& packet) {
  return extract_udp_template(packet, parse_ip_packet(packet).value());
}

std::uint16_t sum_words_naively(const Bytes& bytes, std::uint64_t sum = 0) {
  for (std::size_t i = 0; i < bytes.size(); ++i) sum += bytes[i] << (i % 2 == 0 ? 8 : 0);
  while (sum > 0xffff) sum = (sum & 0xffff) + (sum >> 16);
  return static_cast<std::uint16_t>(sum);
}

Bytes fill_header_checksum(Bytes packet) {
  const std::uint16_t checksum = compute_checksum(ByteView(packet).first((packet[0] & 0xf) * 4));
  ByteWriter(MutableByteView(packet).subspan(10)).write_integer(checksum, 2);
  return packet;
}

RC_GTEST_PROP(Checksum, MatchesWordByWordSum, (std::uint32_t initial_sum)) {
  const Bytes bytes = *rc::gen::scale(20, rc::gen::arbitrary<Bytes>());
  RC_ASSERT(compute_partial_checksum(bytes, initial_sum) == sum_words_naively(bytes, initial_sum));
}

TEST(Checksum, PropagatesCarries) {
  for (const std::size_t size : {7, 8, 33, 64, 65534, 65535}) {
    EXPECT_EQ(compute_partial_checksum(Bytes(size, 0xff), UINT32_MAX), sum_words_naively(Bytes(size, 0xff)));
  }
}

RC_GTEST_PROP(UdpTemplate, SurvivesEncodingAndRebuilding, (bool is_ipv6, const Bytes& payload)) {
  UdpTemplate expected =
      is_ipv6 ? make_template("[fd00::1]:1", "[ff02::9]:65535") : make_template("10.0.0.1:1", "239.2.3.1:65535");
  expected.traffic_class_byte = *rc::gen::element<std::uint8_t>(0, 0xb9);
  expected.hop_limit = *rc::gen::element<std::uint8_t>(0, 1, 64);
  expected.dont_fragment = !is_ipv6 && *rc::gen::arbitrary<bool>();
  expected.flow_label = is_ipv6 ? *rc::gen::element<std::uint32_t>(0, 0xfedcb) : 0;

  Bytes encoded(kMaxTemplateSize);
  ByteWriter writer(encoded);
  write_template(writer, expected);
  RC_ASSERT(writer.get_size() == get_template_size(expected));
  ByteReader reader(writer.get_written_bytes());
  RC_ASSERT(read_template(reader) == expected);
  ByteReader truncated(writer.get_written_bytes().first(writer.get_size() - 1));
  RC_ASSERT(!read_template(truncated));

  const Bytes packet = make_udp_packet(expected, payload);
  RC_ASSERT(extract_from_packet(packet) == expected);
  // The addresses are adjacent to the UDP datagram, so the rest of the pseudo-header is the protocol and the length.
  const Bytes covered(packet.begin() + (is_ipv6 ? 8 : 12), packet.end());
  RC_ASSERT(sum_words_naively(covered, kProtocolUdp + kUdpHeaderSize + payload.size()) == 0xffff);
}

TEST(UdpTemplate, NeverWritesZeroChecksum) {
  const UdpTemplate udp_template = make_template("[::1]:1", "[::2]:2");
  const Bytes packet = make_udp_packet(udp_template, Bytes(2));
  const Bytes cancelled = make_udp_packet(udp_template, Bytes{packet[46], packet[47]});
  EXPECT_EQ((Bytes{cancelled[46], cancelled[47]}), (Bytes{0xff, 0xff}));
  EXPECT_TRUE(extract_from_packet(cancelled));
}

TEST(UdpTemplate, RefusesWrongChecksums) {
  for (const std::size_t offset : {8, 28}) {
    Bytes packet = make_udp_packet(make_template("10.0.0.1:1", "10.0.0.2:2"), Bytes(4));
    packet[offset] ^= 1;
    EXPECT_FALSE(extract_from_packet(packet));
  }
  EXPECT_FALSE(extract_from_packet(make_ipv6_packet(kProtocolUdp, make_udp_header(2, 0))));
}

TEST(UdpTemplate, RefusesWhatItCannotRebuild) {
  const Bytes header = make_udp_header(2, 0);
  EXPECT_TRUE(extract_from_packet(fill_header_checksum(make_ipv4_packet(kProtocolUdp, header))));
  for (const Bytes& packet :
       {make_ipv4_packet(kProtocolUdp, header, 0, 1, {1, 1, 1, 0}), make_ipv4_packet(kProtocolUdp, header, 0x8000),
        make_ipv4_packet(kProtocolUdp, make_udp_header(2, 8), 0x2000), make_ipv4_packet(1, header)}) {
    EXPECT_FALSE(extract_from_packet(fill_header_checksum(packet)));
  }
  const Bytes plain = make_udp_packet(make_template("[::1]:1", "[::2]:2"), {});
  const Bytes datagram(plain.begin() + kIpv6HeaderSize, plain.end());
  EXPECT_FALSE(extract_from_packet(make_ipv6_packet(60, concatenate_bytes({{kProtocolUdp}, Bytes(7), datagram}))));
}

TEST(UdpTemplate, RejectsMalformedEncodings) {
  for (const std::uint8_t flags : {0x20, 0x10, 0x03, 0x11}) {
    const Bytes encoded = concatenate_bytes({{flags}, Bytes(kMaxTemplateSize, 0xff)});
    ByteReader reader(encoded);
    EXPECT_FALSE(read_template(reader));
    EXPECT_FALSE(reader.is_valid());
  }
}

TEST(UdpTemplate, BuildsInPlaceAndRefusesSmallOutput) {
  const UdpTemplate udp_template = make_template("10.0.0.1:1", "10.0.0.2:2");
  const Bytes expected = make_udp_packet(udp_template, Bytes(40, 7));
  Bytes buffer(expected.size(), 7);
  EXPECT_EQ(build_udp_packet(udp_template, 1, ByteView(buffer).first(41), buffer), 0U);
  EXPECT_EQ(build_udp_packet(udp_template, 1, ByteView(buffer).first(40), buffer), expected.size());
  EXPECT_EQ(buffer, expected);
}

}  // namespace
}  // namespace kestrel
