#include "daemon/overlay_filter.hpp"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "../platform/network_namespace.hpp"
#include "daemon/tun_routes.hpp"
#include "traffic/ip_packet.hpp"

namespace kestrel {
namespace {

// The addresses of one family. The node has the interfaces mesh0, wan0 and lan0, which all lead to one other host.
struct Addresses {
  std::string prefix;     // Of every address.
  std::string separator;  // Before the host part.
  int subnet_length = 0;

  [[nodiscard]] std::string get_address(int subnet, int host) const {
    return fmt::format("{}{}{}{}", prefix, subnet, separator, host);
  }
  [[nodiscard]] std::string get_prefix(int subnet, int host = 0) const {
    return fmt::format("{}/{}", get_address(subnet, host), subnet_length);
  }
};

constexpr int kMesh = 1;
constexpr int kWan = 2;
constexpr int kLan = 3;
constexpr int kPeerLan = 4;
constexpr int kRemote = 77;
constexpr int kOverlay = 99;

class OverlayFilterTest : public NetworkNamespaceTest, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    NetworkNamespaceTest::SetUp();
    if (IsSkipped()) return;
    other_namespace_ = open_current_namespace();
    ASSERT_EQ(unshare(CLONE_NEWNET), 0);
    node_namespace_ = open_current_namespace();
    run_command("ip link set lo up");
    for (const auto& [name, subnet] : {std::pair("mesh0", kMesh), {"wan0", kWan}, {"lan0", kLan}}) {
      run_command(fmt::format("ip link add {0} type veth peer name {0} netns /proc/self/fd/{1}", name,
                              other_namespace_.get_number()));
    }
    configure_host(other_namespace_, 2);
    for (const int subnet : {kOverlay, kPeerLan}) add_address("lo", get_address(subnet, 2));
    run_command(fmt::format("ip route add {} via {}", get_address(kOverlay, 1), get_address(kMesh, 1)));
    configure_host(node_namespace_, 1);
    run_command("ip route add default via " + get_address(kWan, 2));

    config_.node.addresses = {*parse_prefix(addresses_.get_prefix(kOverlay, 1))};
    config_.links = {{.interface = "mesh0"}};
    config_.engine.peers = {
        {.allowed_ips = {*parse_prefix(get_address(kOverlay, 2)), *parse_prefix(addresses_.get_prefix(kPeerLan))}}};
  }

  void configure_host(const FileDescriptor& host_namespace, int host) {
    setns(host_namespace.get_number(), CLONE_NEWNET);
    for (const auto& [name, subnet] : {std::pair("mesh0", kMesh), {"wan0", kWan}, {"lan0", kLan}}) {
      run_command(
          fmt::format("echo 0 | tee /proc/sys/net/ipv4/conf/*/rp_filter /proc/sys/net/ipv6/conf/{0}/accept_dad;"
                      "ip link set {0} up",
                      name));
      add_address(name, addresses_.get_prefix(subnet, host));
    }
  }

  static void add_address(const std::string& interface, const std::string& address) {
    run_command(fmt::format("ip address add {} dev {}", address, interface));
    ASSERT_TRUE(wait_for_local_route(address.substr(0, address.find('/'))));
  }

  [[nodiscard]] std::string get_address(int subnet, int host) const { return addresses_.get_address(subnet, host); }

  [[nodiscard]] TestSocket open_socket(int host, const std::string& address, std::uint16_t port) const {
    setns((host == 1 ? node_namespace_ : other_namespace_).get_number(), CLONE_NEWNET);
    TestSocket socket(format_endpoint({*parse_address(address), port}));
    setns(node_namespace_.get_number(), CLONE_NEWNET);
    return socket;
  }

  // Sends from the address of `host` in `source_subnet` to that of the other host in `destination_subnet`.
  [[nodiscard]] bool send_datagram(int host, int source_subnet, int destination_subnet, Duration timeout,
                                   std::uint16_t port) const {
    const Endpoint destination{*parse_address(get_address(destination_subnet, 3 - host)), port};
    const TestSocket receiver = open_socket(3 - host, format_address(destination.address), port);
    const TestSocket sender = open_socket(host, get_address(source_subnet, host), port);
    const SocketAddress address = to_socket_address(destination);
    return sendto(sender.get_descriptor().get_number(), "x", 1, 0, &address.generic, sizeof address) == 1 &&
           receiver.receive_datagram(timeout).has_value();
  }
  [[nodiscard]] bool is_delivered(int host, int source, int destination, std::uint16_t port = 14550) const {
    return send_datagram(host, source, destination, kTestTimeout, port);
  }
  [[nodiscard]] bool is_blocked(int host, int source, int destination, std::uint16_t port = 14550) const {
    return !send_datagram(host, source, destination, 50ms, port);
  }

  void expect_local_traffic() const {
    for (const int host : {1, 2}) {
      for (const int subnet : {kMesh, kWan, kLan}) EXPECT_TRUE(is_delivered(host, subnet, subnet)) << subnet;
    }
  }

  void route_overlay_address(int subnet) const {
    setns(other_namespace_.get_number(), CLONE_NEWNET);
    run_command(fmt::format("ip route replace {} via {}", get_address(kOverlay, 1), get_address(subnet, 1)));
    setns(node_namespace_.get_number(), CLONE_NEWNET);
  }

  Addresses addresses_ = GetParam() ? Addresses{"fd00:", "::", 64} : Addresses{"10.", ".0.", 24};
  FileDescriptor node_namespace_;
  FileDescriptor other_namespace_;
  Config config_;
};

TEST_P(OverlayFilterTest, DropsOverlayAddressesFromALinkWhileTheDaemonIsStopped) {
  ASSERT_TRUE(open_tunnel(config_, "/a.toml"));
  expect_local_traffic();
  EXPECT_TRUE(is_blocked(2, kMesh, kOverlay));
  EXPECT_TRUE(is_blocked(2, kMesh, kOverlay, kDefaultUdpPort));
  for (const int destination : {kOverlay, kMesh, kWan}) {
    for (const int source : {kOverlay, kPeerLan}) EXPECT_TRUE(is_blocked(2, source, destination)) << destination;
  }
  EXPECT_TRUE(is_blocked(2, kOverlay, kLan));
  route_overlay_address(kLan);
  EXPECT_TRUE(is_delivered(2, kLan, kOverlay));
  EXPECT_TRUE(is_delivered(1, kOverlay, kLan));
}

TEST_P(OverlayFilterTest, CountsThePacketsBetweenALinksHostsAndTheOverlay) {
  ASSERT_TRUE(open_tunnel(config_, "/a.toml"));
  OverlayFilter filter;
  ASSERT_TRUE(filter.update_rules(config_));
  expect_local_traffic();
  EXPECT_EQ(filter.take_drop_count(), 0);
  EXPECT_TRUE(is_blocked(1, kOverlay, kMesh));
  EXPECT_TRUE(is_blocked(2, kMesh, kOverlay));
  std::uint64_t count = 0;
  EXPECT_TRUE(wait_until([&] { return (count += filter.take_drop_count()) >= 2; }));
  EXPECT_EQ(count + filter.take_drop_count(), 2);
}

TEST_P(OverlayFilterTest, SendsNoOverlayAddressWithoutTheTunnelsRoutes) {
  ASSERT_TRUE(open_tunnel(config_, "/a.toml"));
  expect_local_traffic();
  EXPECT_TRUE(is_blocked(1, kOverlay, kMesh));
  for (const std::string command : {"ip link set kestrel0 down", "ip link delete kestrel0"}) {
    run_command(command);
    for (const int destination : {kOverlay, kPeerLan}) EXPECT_TRUE(is_blocked(1, kWan, destination)) << command;
  }
  ASSERT_TRUE(remove_unused_tunnels("/a.toml"));
  EXPECT_TRUE(is_delivered(1, kWan, kPeerLan));
}

TEST_P(OverlayFilterTest, SendsNothingForTheTunnelsDefaultRouteWithoutItsInterface) {
  setns(other_namespace_.get_number(), CLONE_NEWNET);
  add_address("lo", get_address(kRemote, 2));
  setns(node_namespace_.get_number(), CLONE_NEWNET);
  const Config split_config = config_;
  config_.engine.peers[0].allowed_ips.push_back(*parse_prefix(GetParam() ? "::/0" : "0.0.0.0/0"));
  ASSERT_TRUE(open_tunnel(config_, "/a.toml"));
  const std::string destination = format_endpoint({*parse_address(get_address(kRemote, 2)), 9});
  for (const std::string command : {"true", "ip link set kestrel0 down", "ip link set kestrel0 up"}) {
    SCOPED_TRACE(command);
    run_command(command);
    expect_local_traffic();
    const TestSocket local_receiver = open_socket(1, GetParam() ? "::" : "0.0.0.0", 14550);
    for (const int source : {kWan, kLan}) EXPECT_TRUE(is_blocked(1, source, kRemote, 14551));
    const TestSocket sender = open_socket(1, get_address(kWan, 1), 9);
    const SocketAddress address = to_socket_address({*parse_address(get_address(kRemote, 2)), 14550});
    sendto(sender.get_descriptor().get_number(), "x", 1, 0, &address.generic, sizeof address);
    EXPECT_FALSE(local_receiver.receive_datagram(50ms));
    sender.send_datagram(format_endpoint({*parse_address(get_address(kLan, 1)), 14550}), Bytes(1));
    EXPECT_TRUE(local_receiver.receive_datagram(kTestTimeout));

    const TestSocket remote_receiver = open_socket(2, get_address(kRemote, 2), 9);
    ASSERT_EQ(setsockopt(sender.get_descriptor().get_number(), SOL_SOCKET, SO_BINDTODEVICE, "wan0", 4), 0);
    sender.send_datagram(destination, Bytes(1));
    EXPECT_TRUE(remote_receiver.receive_datagram(kTestTimeout));
  }
  ASSERT_TRUE(open_tunnel(split_config, "/a.toml"));
  EXPECT_TRUE(is_delivered(1, kWan, kRemote));

  ASSERT_TRUE(open_tunnel(config_, "/a.toml"));
  run_command("ip link delete kestrel0");
  EXPECT_TRUE(is_blocked(1, kWan, kRemote));
  ASSERT_TRUE(remove_unused_tunnels("/a.toml"));
  EXPECT_TRUE(is_delivered(1, kWan, kRemote));
}

TEST_P(OverlayFilterTest, KeepsOwnLinkLocalAddressesBesideTheTunnelsDefaultRoute) {
  config_.engine.peers[0].allowed_ips.push_back(*parse_prefix(GetParam() ? "::/0" : "0.0.0.0/0"));
  add_address("lan0", "fe80::7/64");
  ASSERT_TRUE(open_tunnel(config_, "/a.toml"));
  const TestSocket receiver = open_socket(1, "::", 14550);
  const TestSocket sender = open_socket(1, "::", 9);
  ASSERT_EQ(setsockopt(sender.get_descriptor().get_number(), SOL_SOCKET, SO_BINDTODEVICE, "lan0", 4), 0);
  const SocketAddress address = to_socket_address({*parse_address("fe80::7"), 14550});
  ASSERT_EQ(sendto(sender.get_descriptor().get_number(), "x", 1, 0, &address.generic, sizeof address), 1);
  EXPECT_TRUE(receiver.receive_datagram(kTestTimeout));
}

TEST_P(OverlayFilterTest, ARouteOnALinkDoesNotExemptANode) {
  run_command(fmt::format("ip route add {} via {}", get_address(kOverlay, 2), get_address(kMesh, 2)));
  ASSERT_TRUE(open_tunnel(config_, "/a.toml"));
  expect_local_traffic();
  EXPECT_TRUE(is_blocked(1, kMesh, kOverlay));
}

TEST_P(OverlayFilterTest, KeepsLocalNetworksAndEndpointsInsideAPeersPrefix) {
  for (const std::string prefix : {"0.0.0.0/0", "::/0", "10.0.0.0/8", "fd00::/8", "255.255.255.254/31"}) {
    config_.engine.peers[0].allowed_ips.push_back(*parse_prefix(prefix));
  }
  config_.engine.peers[0].allowed_ips.push_back(*parse_prefix(addresses_.get_prefix(kLan)));
  ASSERT_TRUE(open_tunnel(config_, "/a.toml"));
  expect_local_traffic();
  EXPECT_TRUE(is_blocked(2, kPeerLan, kMesh));
  EXPECT_TRUE(is_delivered(2, kPeerLan, kMesh, kDefaultUdpPort));
  EXPECT_TRUE(is_delivered(2, kPeerLan, kMesh, get_alternate_port(kDefaultUdpPort)));
}

TEST_P(OverlayFilterTest, ALinkWithoutAnInterfaceExposesTheNodeOnlyToItsLan) {
  config_.links = {{}};
  config_.node.lan_interface = "lan0";
  ASSERT_TRUE(open_tunnel(config_, "/a.toml"));
  expect_local_traffic();
  for (const int subnet : {kMesh, kWan, kLan}) {
    route_overlay_address(subnet);
    EXPECT_TRUE(subnet == kLan ? is_delivered(2, subnet, kOverlay) : is_blocked(2, subnet, kOverlay)) << subnet;
  }
}

TEST_P(OverlayFilterTest, RestoresItsTableWithThousandsOfPrefixes) {
  for (int index = 0; index < 3000; ++index) {
    config_.engine.peers[0].allowed_ips.push_back(*parse_prefix(fmt::format("fc00:{}::/64", index)));
  }
  OverlayFilter filter;
  ASSERT_TRUE(filter.update_rules(config_));
  filter.discard_notifications();
  ASSERT_TRUE(filter.update_rules(config_));
  EXPECT_FALSE(wait_until_readable(filter.get_descriptor(), 0ms));

  ASSERT_TRUE(NftablesSocket::open_socket()->remove_table("kestrel-overlay-kestrel0"));
  EXPECT_TRUE(wait_until_readable(filter.get_descriptor()));
  EXPECT_TRUE(is_delivered(2, kPeerLan, kMesh));
  ASSERT_TRUE(filter.update_rules(config_));
  EXPECT_TRUE(is_blocked(2, kPeerLan, kMesh));
}

TEST_P(OverlayFilterTest, ReplacesAnotherTableOfItsName) {
  OverlayFilter filter;
  ASSERT_TRUE(filter.update_rules(config_));
  Config old_config = config_;
  old_config.engine.peers.clear();
  ASSERT_TRUE(OverlayFilter().update_rules(old_config));
  EXPECT_TRUE(is_delivered(2, kPeerLan, kMesh));
  ASSERT_TRUE(filter.update_rules(config_));
  EXPECT_TRUE(is_blocked(2, kPeerLan, kMesh));
}

TEST_P(OverlayFilterTest, RestoresItsTableAfterAnyEdit) {
  OverlayFilter filter;
  ASSERT_TRUE(filter.update_rules(config_));
  const std::string expected_rules = run_command("nft list ruleset");
  const std::string set = GetParam() ? "overlay6" : "overlay4";
  // TABLE stands for the table, and HANDLE for the first rule of the chain `prerouting`.
  const std::vector<std::string> edits = {
      "add table TABLE { flags dormant; }",
      "flush set TABLE " + set,
      fmt::format("delete element TABLE {} {{ {} }}", set, addresses_.get_prefix(kPeerLan)),
      fmt::format("add element TABLE {} {{ {} }}", set, addresses_.get_prefix(kLan)),
      "replace rule TABLE prerouting handle HANDLE accept",
      "insert rule TABLE prerouting accept",
      "add chain TABLE prerouting { policy drop; }",
      "flush chain TABLE prerouting_link",
      "flush table TABLE"};
  for (const std::string& edit : edits) {
    SCOPED_TRACE(edit);
    filter.discard_notifications();
    run_command(fmt::format(
        "table='inet kestrel-overlay-kestrel0';"
        "handle=$(nft --handle list chain $table prerouting | sed -n 's/.* accept # handle //p' | head -n 1);"
        "echo '{}' | sed \"s/TABLE/$table/; s/HANDLE/$handle/\" | nft --file -",
        edit));
    ASSERT_NE(run_command("nft list ruleset"), expected_rules);
    EXPECT_TRUE(wait_until_readable(filter.get_descriptor()));
    ASSERT_TRUE(filter.update_rules(config_));
    ASSERT_EQ(run_command("nft list ruleset"), expected_rules);
    EXPECT_TRUE(is_blocked(2, kPeerLan, kMesh));
  }
}

// Otherwise two daemons on one host would rewrite their tables in turn without end.
TEST_P(OverlayFilterTest, DoesNotRewriteItsTableAfterAChangeToAnother) {
  for (int index = 0; index < 3000; ++index) {
    config_.engine.peers[0].allowed_ips.push_back(*parse_prefix(fmt::format("fc00:{}::/64", index)));
  }
  OverlayFilter filter;
  ASSERT_TRUE(filter.update_rules(config_));
  Config other_config = config_;
  other_config.node.interface = "kestrel1";
  ASSERT_TRUE(OverlayFilter().update_rules(other_config));
  filter.discard_notifications();
  ASSERT_TRUE(filter.update_rules(config_));
  EXPECT_FALSE(wait_until_readable(filter.get_descriptor(), 0ms));
}

TEST_P(OverlayFilterTest, ForwardsForTheSubnetThatADhcpClientHasRoutedButNotForItsOtherRoutes) {
  config_.links = {{}};
  run_command(
      fmt::format("set -e; ip address delete {0} dev wan0; ip address add {0} dev wan0 noprefixroute;"
                  "ip route add {1} dev wan0 proto dhcp; ip route add {2} dev wan0 proto dhcp;"
                  "ip route replace default via {3} proto dhcp",
                  addresses_.get_prefix(kWan, 1), addresses_.get_prefix(kWan), addresses_.get_prefix(kRemote),
                  get_address(kWan, 2)));
  ASSERT_TRUE(open_tunnel(config_, "/a.toml"));
  add_address("lo", get_address(kPeerLan, 1));  // The node stands in for the peer's LAN, to which it would forward.
  setns(other_namespace_.get_number(), CLONE_NEWNET);
  add_address("lo", get_address(kRemote, 2));
  run_command(fmt::format("ip route add {} via {}", get_address(kPeerLan, 1), get_address(kWan, 1)));
  EXPECT_TRUE(is_delivered(2, kWan, kPeerLan));
  EXPECT_TRUE(is_blocked(2, kRemote, kPeerLan));
}

TEST_P(OverlayFilterTest, OnlyAPreferredRouteExemptsANetwork) {
  config_.engine.peers[0].allowed_ips[0] = config_.node.addresses[0];
  const std::string route =
      fmt::format("ip route add {} via {}", addresses_.get_prefix(kPeerLan), get_address(kMesh, 2));
  run_command(
      fmt::format("set -e; {0} metric 5000; {0} table 7; ip route add blackhole {1} metric 6000;"
                  "ip route add {2}/{3} via {4}",
                  route, addresses_.get_prefix(kPeerLan), get_address(kOverlay, 0), addresses_.subnet_length + 4,
                  get_address(kMesh, 2)));
  ASSERT_TRUE(open_tunnel(config_, "/a.toml"));
  expect_local_traffic();
  for (const int source : {kOverlay, kPeerLan}) EXPECT_TRUE(is_blocked(2, source, kMesh)) << source;
  EXPECT_TRUE(is_blocked(1, kMesh, kOverlay));
}

TEST_P(OverlayFilterTest, KeepsAConnectedNetworkInsideTheOverlaysSubnet) {
  config_.node.addresses[0].length = 8;
  config_.engine.peers[0].allowed_ips.push_back(*parse_prefix(addresses_.get_prefix(kWan)));
  ASSERT_TRUE(open_tunnel(config_, "/a.toml"));
  expect_local_traffic();
}

TEST_P(OverlayFilterTest, KeepsALinksNetworkThatAppearsWhileTheDaemonIsStopped) {
  for (const std::string prefix : {"10.0.0.0/8", "fd00::/8"}) {
    config_.engine.peers[0].allowed_ips.push_back(*parse_prefix(prefix));
  }
  run_command(fmt::format("ip address delete {} dev mesh0", addresses_.get_prefix(kMesh, 1)));
  ASSERT_TRUE(open_tunnel(config_, "/a.toml"));
  add_address("mesh0", addresses_.get_prefix(kMesh, 1));
  expect_local_traffic();
  EXPECT_TRUE(is_blocked(2, kMesh, kOverlay));
  for (const int source : {kOverlay, kPeerLan}) EXPECT_TRUE(is_blocked(2, source, kMesh)) << source;
}

TEST_P(OverlayFilterTest, ALinkWithoutAnInterfaceForwardsOnlyForTheNetworkOfAMultipathUplink) {
  config_.links = {{}};
  run_command(fmt::format("ip route replace default nexthop via {} nexthop via {}", get_address(kWan, 2),
                          get_address(kMesh, 2)));
  // The node stands in for the peer's LAN, to which it would forward.
  ASSERT_TRUE(open_tunnel(config_, "/a.toml"));
  add_address("lo", get_address(kPeerLan, 1));
  setns(other_namespace_.get_number(), CLONE_NEWNET);
  run_command(fmt::format("ip route add {} via {}", get_address(kPeerLan, 1), get_address(kMesh, 1)));
  EXPECT_TRUE(is_delivered(2, kMesh, kPeerLan));
  EXPECT_TRUE(is_blocked(2, kLan, kPeerLan));
}

TEST_P(OverlayFilterTest, ForwardsToTheTunnelsDefaultRouteFromALanButNotFromALink) {
  config_.engine.peers[0].allowed_ips.push_back(*parse_prefix(GetParam() ? "::/0" : "0.0.0.0/0"));
  run_command("echo 1 | tee /proc/sys/net/ipv4/ip_forward /proc/sys/net/ipv6/conf/all/forwarding");
  const auto tun = open_tunnel(config_, "/a.toml").value();
  const Endpoint destination{*parse_address(get_address(kRemote, 1)), 9};
  for (const int subnet : {kMesh, kLan}) {
    setns(other_namespace_.get_number(), CLONE_NEWNET);
    run_command(fmt::format("ip route replace {} via {}", get_address(kRemote, 1), get_address(subnet, 1)));
    open_socket(2, get_address(kLan, 2), 9).send_datagram(format_endpoint(destination), Bytes(1, subnet));
    EXPECT_TRUE(is_delivered(2, subnet, subnet));
  }
  Bytes first_payload;
  EXPECT_TRUE(wait_until([&] {
    std::ignore = tun->read_packets(true, [&](ByteView packet, TimePoint, TimePoint) {
      const std::optional<PacketInfo> info = parse_ip_packet(packet);
      if (info && info->key.destination == destination.address && first_payload.empty()) {
        first_payload = copy_bytes(info->payload);
      }
    });
    return !first_payload.empty();
  }));
  EXPECT_EQ(first_payload, Bytes{kLan});
}

INSTANTIATE_TEST_SUITE_P(Families, OverlayFilterTest, testing::Bool());

TEST_P(OverlayFilterTest, ResolvesAlternativeInterfaceNames) {
  run_command("set -e; ip link property add dev mesh0 altname enp2s0; ip link property add dev lan0 altname enp3s0");
  config_.links = {{.interface = "enp2s0"}, {.interface = "lan0"}};
  config_.node.lan_interface = "enp3s0";
  ASSERT_TRUE(open_tunnel(config_, "/a.toml"));
  expect_local_traffic();
  EXPECT_TRUE(is_blocked(2, kMesh, kOverlay));
  EXPECT_TRUE(is_blocked(2, kPeerLan, kMesh));
  route_overlay_address(kLan);
  EXPECT_TRUE(is_delivered(2, kLan, kOverlay));
}

}  // namespace
}  // namespace kestrel
