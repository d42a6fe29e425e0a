#include "daemon/config_update.hpp"

#include <gmock/gmock.h>

#include "../platform/network_namespace.hpp"

namespace kestrel {
namespace {

using ResolveConfigTest = NetworkNamespaceTest;

TEST(KeepRestartKeys, RestoresAndNamesOnlyKeysThatNeedARestart) {
  const Config current{.inbox_directory = "/var/lib/kestrel/inbox"};
  Config next{.node = {.interface = "other0", .mtu = 1300, .state_directory = "/srv"}, .inbox_directory = "/srv/inbox"};
  EXPECT_THAT(keep_restart_keys(current, next), testing::ElementsAre("node.interface", "node.state_directory"));
  EXPECT_EQ(next.node, NodeConfig{.mtu = 1300});
  EXPECT_EQ(next.inbox_directory, current.inbox_directory);
}

TEST(KeepRestartKeys, KeepsAnExplicitInboxInsideTheNewStateDirectory) {
  const Config current{.inbox_directory = "/srv/inbox", .is_inbox_explicit = true};
  Config next{.node = {.state_directory = "/srv"}, .inbox_directory = "/srv/inbox", .is_inbox_explicit = true};
  EXPECT_THAT(keep_restart_keys(current, next), testing::ElementsAre("node.state_directory"));
  EXPECT_EQ(next.inbox_directory, "/srv/inbox");
}

TEST_F(ResolveConfigTest, GivesEachLinkAnAddressOfItsOwnFamily) {
  run_command(
      "set -e; ip link add four type veth peer name six; ip link set four up; ip link set six up;"
      "ip address add 10.4.0.2/24 dev four; ip route add default via 10.4.0.1;"
      "ip address add fd06::2/64 dev six nodad; ip route add default via fd06::1");
  ASSERT_TRUE(wait_for_local_route("fd06::2"));
  Config config{.links = {{.name = "a", .interface = "four"}, {.name = "b", .interface = "six"}, {.name = "c"}},
                .dns_endpoints = {{0, 0, "post.example", 1}, {0, 1, "post.example", 2}, {0, 2, "other.example", 3}},
                .dns_posts = {{1, "post.example", 4}, {1, "other.example", 5}}};
  config.engine.links.resize(config.links.size());
  config.engine.peers.push_back({.paths = {{"a"}, {"b"}, {"c"}}});
  const IpAddress ipv4 = *parse_address("192.0.2.1");
  const IpAddress ipv6 = *parse_address("2001:db8::1");
  for (const std::vector<IpAddress>& addresses : {std::vector{ipv4, ipv6}, std::vector{ipv6, ipv4}}) {
    const EngineSettings settings = resolve_config(config, {{"post.example", addresses}}).engine;
    EXPECT_THAT(settings.links[1].post_endpoints, testing::ElementsAre(Endpoint{ipv6, 4}));
    const std::vector<PathSettings>& paths = settings.peers[0].paths;
    EXPECT_EQ(paths[0].endpoint, (Endpoint{ipv4, 1}));
    EXPECT_EQ(paths[1].endpoint, (Endpoint{ipv6, 2}));
    EXPECT_EQ(paths[2].endpoint, std::nullopt);
  }
}

TEST_F(ResolveConfigTest, DefaultsToTheBroadcastAddressOfTheLinksSubnet) {
  run_command(
      "set -e; ip link add mesh type veth peer name lte; ip address add 10.4.5.2/22 dev mesh;"
      "ip address add 10.8.0.2/32 dev lte");
  Config config{.links = {{.interface = "mesh", .port = 9}, {.interface = "mesh"}, {.interface = "lte"}, {}}};
  config.engine.links = {{}, {.broadcast_endpoint = parse_endpoint("239.1.1.1:7")}, {}, {}};
  const std::vector<LinkSettings> links = resolve_config(config, {}).engine.links;
  EXPECT_EQ(links[0].broadcast_endpoint, parse_endpoint("10.4.7.255:9"));
  EXPECT_EQ(links[1].broadcast_endpoint, config.engine.links[1].broadcast_endpoint);
  for (const std::size_t index : {0, 1, 3}) EXPECT_EQ(links[index].subnets, std::vector{*parse_prefix("10.4.4.0/22")});
  EXPECT_EQ(links[2], config.engine.links[2]);
  EXPECT_EQ(links[3].broadcast_endpoint, std::nullopt);
}

TEST_F(ResolveConfigTest, ThePrefixOfAPointToPointInterfaceIsNoSharedSubnet) {
  run_command(
      "set -e; ip tuntap add wwan mode tun; ip address add 100.64.0.2/10 dev wwan;"
      "ip link add mesh type veth peer name far; ip address add fd00:1::2/64 dev mesh");
  Config config{.links = {{.interface = "wwan"}, {.interface = "mesh"}}};
  config.engine.links = {{}, {}};
  const std::vector<LinkSettings> links = resolve_config(config, {}).engine.links;
  EXPECT_TRUE(links[0].subnets.empty());
  EXPECT_EQ(links[1].subnets, std::vector{*parse_prefix("fd00:1::/64")});
}

TEST_F(ResolveConfigTest, ResolvesAlternativeInterfaceNames) {
  run_command(
      "set -e; ip link add mesh type veth peer name far; ip address add 10.4.5.2/22 dev mesh;"
      "ip link property add dev mesh altname enp2s0");
  Config config{.links = {{.interface = "enp2s0", .port = 9}}};
  config.engine.links = {{}};
  EXPECT_EQ(resolve_config(config, {}).engine.links[0].broadcast_endpoint, parse_endpoint("10.4.7.255:9"));
}

}  // namespace
}  // namespace kestrel
