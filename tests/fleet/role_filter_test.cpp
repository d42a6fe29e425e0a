#include "fleet/role_filter.hpp"

#include <gtest/gtest.h>

#include "crypto/keys.hpp"
#include "traffic/ip_packet.hpp"

namespace kestrel {
namespace {

class RoleFilterTest : public testing::Test {
 protected:
  RoleFilterTest() {
    roster.nodes.push_back({.public_key = derive_public_key(settings.private_key), .command_ports = {{14540, 14559}}});
    add_peer({"10.99.0.1/32", "192.168.0.0/16", "10.99.1.1/32", "fd00::1/128"}, true);
    add_peer({"10.99.0.7/32", "192.168.7.0/24", "10.99.1.1/32", "fd00::7/128"}, false);
    settings.peers.push_back({"guest", Key{99}, {*parse_prefix("10.99.0.9/32")}});
  }

  void add_peer(const std::vector<std::string_view>& prefixes, bool is_pilot) {
    PeerSettings& peer = settings.peers.emplace_back();
    peer.public_key[0] = settings.peers.size();
    for (const std::string_view prefix : prefixes) peer.allowed_ips.push_back(*parse_prefix(prefix));
    roster.nodes.push_back({.public_key = peer.public_key, .is_pilot = is_pilot});
  }

  bool is_allowed(std::string_view source_text, std::uint16_t port, std::uint8_t protocol = kProtocolUdp,
                  std::string_view destination = "10.99.0.3") {
    const IpAddress source = *parse_address(source_text);
    const std::size_t transport_size = protocol == kProtocolUdp ? kUdpHeaderSize : 20;
    Bytes packet((source.is_ipv6 ? kIpv6HeaderSize : kIpv4HeaderSize) + transport_size);
    ByteWriter writer(packet);
    if (source.is_ipv6) {
      writer.write_integer(0x6000'0000'0000'0040 | transport_size << 16 | protocol << 8, 8);
    } else {
      writer.write_integer(0x4500'0000 | packet.size(), 4);
      writer.write_integer(0x4000'0000 | protocol << 16, 8);
    }
    writer.write_bytes(source.get_bytes());
    writer.write_bytes(parse_address(source.is_ipv6 ? "fd00::3" : destination)->get_bytes());
    writer.write_integer(14550 << 16 | port, 4);
    if (protocol == kProtocolUdp) writer.write_integer(transport_size, 2);
    if (protocol == kProtocolTcp) packet[packet.size() - 8] = 0x50;
    EXPECT_TRUE(parse_ip_packet(packet));
    return !RoleFilter(&roster, settings).check_packet(packet);
  }

  EngineSettings settings{.private_key = {1, 2, 3}};
  Roster roster;
};

TEST_F(RoleFilterTest, OnlyPilotsAndTheirLansReachCommandPorts) {
  for (const std::uint8_t protocol : {kProtocolUdp, kProtocolTcp}) {
    for (const char* source : {"10.99.0.1", "192.168.1.5", "fd00::1"}) {
      EXPECT_TRUE(is_allowed(source, 14550, protocol)) << source;
    }
    for (const char* source : {"10.99.0.7", "192.168.7.5", "10.99.1.1", "10.99.0.9", "fd00::7"}) {
      for (const std::uint16_t port : {14540, 14559}) EXPECT_FALSE(is_allowed(source, port, protocol)) << source;
      for (const std::uint16_t port : {14539, 14560}) EXPECT_TRUE(is_allowed(source, port, protocol)) << source;
    }
  }
  EXPECT_FALSE(is_allowed("10.99.0.1", 14550, kProtocolUdp, "239.2.3.1"));
  roster.nodes[0].command_ports.clear();
  EXPECT_TRUE(is_allowed("10.99.0.7", 14550));
}

}  // namespace
}  // namespace kestrel
