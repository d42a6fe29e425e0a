#include "daemon/tun_routes.hpp"

#include <gmock/gmock.h>

#include "../identity/test_authority.hpp"
#include "../platform/network_namespace.hpp"
#include "../support/temporary_directory.hpp"
#include "daemon/certified_peers.hpp"
#include "daemon/prefix_cache.hpp"
#include "platform/tun_device.hpp"

namespace kestrel {
namespace {

using testing::HasSubstr;
using testing::Not;
using TunRoutesTest = NetworkNamespaceTest;

std::vector<IpPrefix> parse_prefixes(std::initializer_list<std::string_view> texts) {
  std::vector<IpPrefix> prefixes;
  for (const std::string_view text : texts) prefixes.push_back(*parse_prefix(text));
  return prefixes;
}

TEST_F(TunRoutesTest, FollowsTheConfiguration) {
  run_command("ip link add lan type veth peer name far; ip link set lan up; ip link set far up");
  run_command("ip address add 192.168.1.1/24 dev lan; ip route add default via 192.168.1.2");
  const auto tun = TunDevice::open_device("tun0", 1400).value();
  Config config;
  config.node.addresses = parse_prefixes({"10.99.0.7/16", "fd99::7/64"});
  config.engine.peers = {{.allowed_ips = parse_prefixes({"10.5.0.9/24", "fd05::/64", "192.168.1.0/24"})},
                         {.allowed_ips = parse_prefixes({"10.5.0.0/24"})}};
  config.engine.groups = {{*parse_address("239.2.3.1")}, {*parse_address("ff05::5")}};
  ASSERT_TRUE(configure_tunnel(tun->get_interface_index(), config));
  for (const std::string address : {"10.5.0.1", "fd05::1", "239.2.3.1", "ff05::5"}) {
    EXPECT_THAT(run_command("ip route get " + address), HasSubstr("dev tun0"));
  }
  EXPECT_THAT(run_command("ip route get 192.168.1.9"), HasSubstr("dev lan"));

  config.node = {.addresses = parse_prefixes({"10.99.0.8/16"}), .mtu = 1300};
  config.engine.peers = {{.allowed_ips = parse_prefixes({"0.0.0.0/0"})}};
  ASSERT_TRUE(configure_tunnel(tun->get_interface_index(), config, parse_prefixes({"10.99.0.7/16", "fd99::7/64"})));
  EXPECT_THAT(run_command("ip route; ip -6 route"), AllOf(Not(HasSubstr("10.5.0.0")), Not(HasSubstr("fd05"))));
  EXPECT_THAT(run_command("ip address show tun0"), AllOf(HasSubstr("mtu 1300"), Not(HasSubstr("10.99.0.7"))));
  EXPECT_THAT(run_command("ip route get 198.51.100.1"), HasSubstr("dev tun0 src 10.99.0.8"));
  EXPECT_THAT(run_command("ip route get 198.51.100.1 oif lan"), HasSubstr("via 192.168.1.2"));
}

TEST_F(TunRoutesTest, OutlivesTheDaemonAndReplacesWhatAnEarlierOneLeft) {
  run_command(
      "set -e; ip link add wan type veth peer name far; ip link set wan up; ip link set far up;"
      "ip address add 192.168.1.1/24 dev wan; ip route add default via 192.168.1.2;"
      "ip address add fd01::1/64 dev wan nodad; ip route add default via fd01::2");
  ASSERT_TRUE(wait_for_local_route("fd01::1"));
  Config config{.node = {.addresses = parse_prefixes({"10.99.0.7/16", "fd99::7/64"})}};
  config.engine.peers = {{.allowed_ips = parse_prefixes({"10.5.0.0/24", "fd05::/64"})}};
  ASSERT_TRUE(open_tunnel(config, "/a.toml"));
  for (const std::string address : {"10.99.3.3", "fd99::3", "10.5.0.1", "fd05::1"}) {
    EXPECT_THAT(run_command("ip route get " + address), HasSubstr("dev kestrel0"));
  }
  EXPECT_THAT(run_command("ip -details link show kestrel0"), HasSubstr("user root"));

  config.node.addresses = parse_prefixes({"10.99.0.8/16"});
  config.engine.peers = {{.allowed_ips = parse_prefixes({"10.6.0.0/24"})}};
  ASSERT_TRUE(open_tunnel(config, "/a.toml"));
  EXPECT_THAT(run_command("ip route show table all"),
              AllOf(HasSubstr("10.6.0.0/24"), Not(testing::ContainsRegex("10.5.0.0|fd05|fd99|10.99.0.7"))));

  config.node.interface = "renamed0";
  auto tun = open_tunnel(config, "/a.toml").value();
  EXPECT_THAT(run_command("ip link"), Not(HasSubstr("kestrel0")));
  ASSERT_TRUE(remove_unused_tunnels("/a.toml"));
  tun.reset();
  ASSERT_TRUE(remove_unused_tunnels("/b.toml"));
  EXPECT_THAT(run_command("ip link"), HasSubstr("renamed0"));
  ASSERT_TRUE(remove_unused_tunnels("/a.toml"));
  EXPECT_THAT(run_command("ip route get 10.6.0.1"), HasSubstr("dev wan"));
}

TEST_F(TunRoutesTest, RoutesTheStoredCertificatesAndKeepsTheirRoutesWhileTheDiskIsMissing) {
  TemporaryDirectory directory;
  const TestAuthority home;
  Member pilot = make_test_member("pilot-1", 2, Role::kPilot);
  pilot.prefixes.push_back(*parse_prefix("192.168.7.0/24"));
  directory.write_file("disk/certificates",
                       format_certificate_file({std::make_shared<const Certificate>(home.sign_member(pilot))}));
  directory.write_file("other-disk/certificates", "");
  std::filesystem::create_directory(directory.get_path("mount-point"));
  Config config{.node = {.addresses = parse_prefixes({"10.99.0.7/16"})}};
  config.engine.certificate = home.sign_member(make_test_member("engine-7", 7));
  config.engine.trust_store = std::make_shared<TrustStore>(std::vector{home.authority});
  for (const std::string_view name : {"disk", "missing", "mount-point", "other-disk"}) {
    config.node.state_directory = directory.get_path(name);
    ASSERT_TRUE(open_tunnel(config, "/a.toml"));
    EXPECT_EQ(run_command("ip route").find("192.168.7.0/24") == std::string::npos, name == "other-disk") << name;
  }
}

TEST_F(TunRoutesTest, ABootWithoutTheDiskRoutesTheCachedPrefixes) {
  TemporaryDirectory directory;
  const TestAuthority home;
  ASSERT_EQ(setenv("CACHE_DIRECTORY", directory.get_path().c_str(), 1), 0);
  PrefixCache().update_prefixes(parse_prefixes({"192.168.7.0/24"}));
  Config config{.node = {.addresses = parse_prefixes({"10.99.0.7/16"})}};
  config.node.state_directory = directory.get_path("missing");
  config.engine.certificate = home.sign_member(make_test_member("engine-7", 7));
  config.engine.trust_store = std::make_shared<TrustStore>(std::vector{home.authority});
  EXPECT_TRUE(open_tunnel(config, "/a.toml"));
  EXPECT_THAT(run_command("ip route"), HasSubstr("192.168.7.0/24"));

  // That run has left a file below the mount point, and an earlier one had the disk, for which /proc stands.
  directory.write_file("missing/certificates", "");
  EXPECT_FALSE(check_missing_disk("/proc"));
  EXPECT_TRUE(open_tunnel(config, "/a.toml"));
  EXPECT_THAT(run_command("ip route"), HasSubstr("192.168.7.0/24"));
  unsetenv("CACHE_DIRECTORY");
}

TEST_F(TunRoutesTest, ARemovalThatLeavesTheInterfaceFails) {
  auto tun = open_tunnel({.node = {.addresses = parse_prefixes({"10.99.0.7/16"})}}, "/a.toml").value();
  EXPECT_THAT(remove_stopped_tunnel("/a.toml").error().message, HasSubstr("in use"));
  tun.reset();
  EXPECT_THAT(remove_stopped_tunnel("/b.toml").error().message, HasSubstr("kestrel0 belongs to /a.toml"));
  for (int count = 0; count < 2; ++count) EXPECT_TRUE(remove_stopped_tunnel("/a.toml"));
  EXPECT_THAT(run_command("ip link"), Not(HasSubstr("kestrel0")));
}

TEST_F(TunRoutesTest, AnIpv6AddressIsLocalAsSoonAsItIsAdded) {
  const auto tun = TunDevice::open_device("tun0", 1400).value();
  RouteSocket route_socket;
  for (int host = 1; host <= 200; ++host) {
    const IpPrefix address = *parse_prefix("fd99::" + std::to_string(host));
    ASSERT_TRUE(route_socket.change_address(Change::kAdd, tun->get_interface_index(), address));
    EXPECT_TRUE(std::ranges::any_of(route_socket.list_routes(), [&](const Route& route) {
      return route.table == Route::kLocalTable && route.destination == address;
    }));
  }
}

}  // namespace
}  // namespace kestrel
