#include "daemon/link_dns.hpp"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "../platform/network_namespace.hpp"
#include "daemon/tun_routes.hpp"

namespace kestrel {
namespace {

using LinkDnsTest = NetworkNamespaceTest;

// Answers each of two queries, first with another identifier and then correctly. Only type A has a record.
void answer_queries(const TestSocket& server) {
  for (int count = 0; count < 2; ++count) {
    const std::optional<TestSocket::Datagram> query = server.receive_datagram();
    ASSERT_TRUE(query);
    for (const std::uint8_t mask : {1, 0}) {
      Bytes reply = query->payload;
      reply[0] ^= mask;
      reply[2] |= 0x80;
      if (reply[reply.size() - 3] == 1) {
        reply[7] = 1;
        const Bytes record = {0xc0, 12, 0, 1, 0, 1, 0, 0, 0, 60, 0, 4, 192, 0, 2, mask};
        std::ranges::copy(record, std::back_inserter(reply));
      }
      server.send_datagram(format_endpoint(query->source), reply);
    }
  }
}

TEST_F(LinkDnsTest, ResolvesANameWhileTheDefaultRouteIsInTheTunnel) {
  const FileDescriptor server_namespace = open_current_namespace();
  run_command("ip address add 10.200.0.53/32 dev lo");
  const TestSocket server("10.200.0.53:53");
  ASSERT_EQ(unshare(CLONE_NEWNET), 0);
  run_command(fmt::format(
      "set -e; ip link add lte type veth peer name lte netns {0}; ip address add 10.100.0.2/24 dev lte;"
      "ip link set lte up; nsenter --net={0} sh -ec 'ip address add 10.100.0.1/24 dev lte; ip link set lte up';"
      "ip route add default via 10.100.0.1; echo 2 > /proc/sys/net/ipv4/conf/all/rp_filter",
      fmt::format("/proc/self/fd/{}", server_namespace.get_number())));
  Config config{.node = {.addresses = {*parse_prefix("10.99.0.7/16")}}, .links = {{.interface = "lte"}}};
  config.engine.peers = {{.allowed_ips = {*parse_prefix("0.0.0.0/0")}}};
  ASSERT_TRUE(open_tunnel(config, "/a.toml"));

  const std::jthread thread([&] { answer_queries(server); });
  EXPECT_THAT(query_name_servers("post.example", {*parse_endpoint("10.200.0.53:53")}, {"absent", "lte"}),
              testing::ElementsAre(*parse_address("192.0.2.0")));
}

}  // namespace
}  // namespace kestrel
