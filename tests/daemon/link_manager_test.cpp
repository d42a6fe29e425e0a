#include "daemon/link_manager.hpp"

#include <gmock/gmock.h>
#include <net/if.h>

#include <map>

#include "../platform/network_namespace.hpp"
#include "../platform/pseudo_terminal.hpp"

namespace kestrel {
namespace {

using testing::HasSubstr;

class LinkManagerTest : public NetworkNamespaceTest {
 protected:
  void set_links(const std::vector<LinkConfig>& links) {
    if (!manager_) {
      manager_.emplace(loop_, LinkManagerCallbacks{[this](const std::string& name, LinkState state) {
                                                     states_[name] = std::move(state);
                                                   },
                                                   [this](LoopFilter filter) { filter_ = std::move(filter); }});
    }
    Config config{.links = links};
    config.engine.links.resize(links.size());
    manager_->update_config(config);
    manager_->refresh_links();
  }

  template <typename Predicate>
  bool run_until(Predicate predicate) {
    return wait_until([&] {
      loop_.dispatch_events(kDistantPast, read_clock());
      if (read_clock() >= manager_->get_next_timeout()) manager_->refresh_links();
      return predicate();
    });
  }

  static void create_interface(int subnet, int mtu) {
    run_command(
        fmt::format("ip link add lte0 mtu {} type veth peer name far; ip link set lte0 up; ip link set far up; "
                    "ip address add 10.{}.0.2/24 dev lte0",
                    mtu, subnet));
  }

  static auto count_descriptors() {
    return std::distance(std::filesystem::directory_iterator("/proc/self/fd"), std::filesystem::directory_iterator());
  }

  EventLoop loop_;
  std::map<std::string, LinkState> states_;
  LoopFilter filter_;
  std::optional<LinkManager> manager_;
};

TEST_F(LinkManagerTest, FollowsAnInterfaceThatComesAndGoes) {
  set_links({{.name = "lte", .interface = "lte0"}});
  const LinkState& state = states_["lte"];
  const auto descriptor_count = count_descriptors();
  for (int cycle = 0; cycle < 3; ++cycle) {
    create_interface(cycle, 1400 + cycle);
    ASSERT_TRUE(run_until([&] { return state.is_up; }));
    EXPECT_EQ(state.mtu, 1400U + cycle);
    run_command("ip link set far down");
    ASSERT_TRUE(run_until([&] { return !state.is_up; }));
    run_command("ip link delete lte0");
    ASSERT_TRUE(run_until([&] { return !state.device; }));
  }
  EXPECT_EQ(count_descriptors(), descriptor_count);
}

TEST_F(LinkManagerTest, ARenamedUdpLinkKeepsItsSockets) {
  set_links({{.name = "lte"}});
  const std::shared_ptr<LinkDevice> device = states_["lte"].device;
  ASSERT_TRUE(device);
  set_links({{.name = "carrier"}});
  EXPECT_EQ(states_["carrier"].device, device);
  EXPECT_TRUE(states_["carrier"].is_up);
}

TEST_F(LinkManagerTest, NoticesARecreatedInterfaceAfterLostNotifications) {
  create_interface(1, 1500);
  set_links({{.name = "lte", .interface = "lte0"}});
  const std::shared_ptr<LinkDevice> first_device = states_["lte"].device;
  run_command("for mtu in $(seq 2000 4000); do echo link set lo mtu $mtu; done | ip -batch -; ip link delete lte0");
  create_interface(2, 1300);
  ASSERT_TRUE(run_until([&] { return states_["lte"].mtu == 1300; }));
  EXPECT_NE(states_["lte"].device, first_device);
}

TEST_F(LinkManagerTest, RestoresAndRemovesTheGatewayRoute) {
  const auto has_route = [] {
    return run_command("ip route get 198.51.100.1 oif lte0 2>&1 || true").find("via 10.1.0.1") != std::string::npos;
  };
  set_links({{.name = "lte", .interface = "lte0", .gateway = parse_address("10.1.0.1")}});
  create_interface(1, 1500);
  ASSERT_TRUE(run_until(has_route));
  run_command("ip link set lte0 down; ip link set lte0 up");
  ASSERT_FALSE(has_route());
  ASSERT_TRUE(run_until(has_route));
  EXPECT_EQ(run_command("ip rule | grep -c lte0"), "1\n");
  EXPECT_THAT(run_command("ip route get 10.1.0.9 oif lte0"), Not(HasSubstr("via")));

  run_command("ip rule delete priority 32800; ip rule delete priority 32800");
  ASSERT_FALSE(has_route());
  ASSERT_TRUE(run_until(has_route));

  set_links({});
  EXPECT_THAT(run_command("ip rule; ip route show table all"), AllOf(Not(HasSubstr("32800")), Not(HasSubstr("via"))));
}

TEST_F(LinkManagerTest, RoutesEachLinkOfOneInterfaceThroughItsOwnGateway) {
  create_interface(1, 1500);
  run_command("ip address add fd00::2/64 dev lte0 nodad");
  for (const auto& [prefix, destination] : {std::pair("10.1.0.", "198.51.100.1"), {"fd00::", "2001:db8::1"}}) {
    const auto get_address = [base = prefix](int host) { return fmt::format("{}{}", base, host); };
    const auto get_route = [](const std::string& address, std::uint16_t port) {
      return run_command(fmt::format("ip route get {} oif lte0 ipproto udp sport {} 2>&1 || true", address, port));
    };
    const auto uses_gateway = [&, address = destination](std::uint16_t port, int host) {
      const std::string text = "via " + get_address(host) + " ";
      return get_route(address, port).find(text) != std::string::npos &&
             get_route(address, get_alternate_port(port)).find(text) != std::string::npos;
    };
    const LinkConfig lte{.name = "lte", .interface = "lte0", .port = 7470, .gateway = parse_address(get_address(1))};
    LinkConfig satellite{.name = "sat", .interface = "lte0", .port = 7471, .gateway = parse_address(get_address(3))};
    set_links({lte});
    set_links({lte, satellite});
    ASSERT_TRUE(run_until([&] { return uses_gateway(7470, 1) && uses_gateway(7471, 3); }));
    run_command("ip route add default dev lte0 via " + get_address(8));
    EXPECT_TRUE(uses_gateway(7470, 1) && uses_gateway(7471, 3));
    EXPECT_TRUE(uses_gateway(7472, 8));
    EXPECT_THAT(get_route(get_address(9), 7471), Not(HasSubstr("via")));
    set_links({{.name = "lte", .interface = "lte0", .port = 7470}, satellite});
    EXPECT_TRUE(uses_gateway(7470, 8) && uses_gateway(7471, 3));
    run_command("ip route delete default dev lte0 via " + get_address(8));

    satellite.gateway = parse_address(get_address(4));
    set_links({lte, satellite});
    ASSERT_TRUE(run_until([&] { return uses_gateway(7470, 1) && uses_gateway(7471, 4); }));
    set_links({satellite});
    ASSERT_TRUE(run_until([&] { return uses_gateway(7471, 4); }));
    set_links({});
    EXPECT_THAT(run_command("ip rule; ip -6 rule; ip route show table all"),
                AllOf(Not(HasSubstr("lte0 ipproto")), Not(HasSubstr("sport")), Not(HasSubstr("via"))));
  }
}

TEST_F(LinkManagerTest, UsesAGatewayOutsideTheSubnetsOfItsInterface) {
  create_interface(1, 1500);
  run_command("ip address add 10.2.0.2/32 dev lte0; ip address add fd00::2/128 dev lte0 nodad");
  for (const auto& [prefix, destination] : {std::pair("10.64.64.", "198.51.100.1"), {"fd64::", "2001:db8::1"}}) {
    const auto get_address = [base = prefix](int host) { return fmt::format("{}{}", base, host); };
    const auto uses_gateway = [&, address = destination](std::uint16_t port, int host) {
      return run_command(fmt::format("ip route get {} oif lte0 ipproto udp sport {} 2>&1 || true", address, port))
                 .find("via " + get_address(host) + " ") != std::string::npos;
    };
    const LinkConfig lte{.name = "lte", .interface = "lte0", .port = 7470, .gateway = parse_address(get_address(1))};
    set_links({lte});
    ASSERT_TRUE(run_until([&] { return uses_gateway(7470, 1); }));
    set_links({lte, {.name = "sat", .interface = "lte0", .port = 7471, .gateway = parse_address(get_address(3))}});
    ASSERT_TRUE(run_until([&] { return uses_gateway(7470, 1) && uses_gateway(7471, 3); }));
    run_command(fmt::format("ip address add {}/{} dev lte0", get_address(2), lte.gateway->is_ipv6 ? 64 : 24));
    ASSERT_TRUE(run_until([] { return run_command("ip route show table all").find("onlink") == std::string::npos; }));
    EXPECT_TRUE(uses_gateway(7470, 1) && uses_gateway(7471, 3));
    set_links({});
    EXPECT_THAT(run_command("ip route show table all"), Not(HasSubstr("via")));
  }
}

TEST_F(LinkManagerTest, DisablesThePortRouteOfAKilledDaemon) {
  create_interface(1, 1500);
  run_command("ip route add default via 10.1.0.8");
  RouteSocket route_socket;
  for (const std::optional<IpAddress>& gateway : {parse_address("10.1.0.3"), std::optional<IpAddress>()}) {
    PortRoute leftover(route_socket, "lte0", 7470, *parse_address("10.1.0.1"));
    ASSERT_TRUE(leftover.install_route(static_cast<int>(if_nametoindex("lte0")), {}));
    set_links({{.name = "lte", .interface = "lte0", .port = 7470, .gateway = gateway}});
    EXPECT_THAT(run_command("ip route get 198.51.100.1 oif lte0 ipproto udp sport 7470"), HasSubstr("via 10.1.0.8"));
  }
}

TEST_F(LinkManagerTest, PassesTheLooseReversePathFilterWithoutADefaultRoute) {
  run_command("echo 2 > /proc/sys/net/ipv4/conf/all/rp_filter");
  const auto accepts_packets = [](const std::string& local) {
    return run_command("ip route get " + local + " from 198.51.100.1 iif lte0 2>&1 || true").starts_with("local");
  };
  create_interface(1, 1500);
  ASSERT_FALSE(accepts_packets("10.1.0.2"));
  set_links({{.name = "lte", .interface = "lte0", .gateway = parse_address("10.1.0.1")}});
  ASSERT_TRUE(run_until([&] { return accepts_packets("10.1.0.2"); }));
  run_command("ip address flush dev lte0; ip address add 10.1.0.3/24 dev lte0");
  ASSERT_TRUE(run_until([&] { return accepts_packets("10.1.0.3"); }));
  EXPECT_THAT(run_command("ip rule"), Not(HasSubstr("10.1.0.2")));
}

TEST_F(LinkManagerTest, InstallsTheGatewayRulesForAnAlternativeInterfaceName) {
  set_links({{.name = "lte", .interface = "wwp0s1", .gateway = parse_address("10.1.0.1")}});
  create_interface(1, 1500);
  run_command("ip link property add dev lte0 altname wwp0s1");
  ASSERT_TRUE(run_until([] { return run_command("ip rule").find("from 10.1.0.2") != std::string::npos; }));
  EXPECT_THAT(run_command("ip route get 198.51.100.1 oif lte0"), HasSubstr("via 10.1.0.1"));
}

TEST_F(LinkManagerTest, KeepsUnchangedLinksInAReloadAndWaitsForABusyPort) {
  set_links({{.name = "kept", .port = 1}, {.name = "removed", .port = 2}});
  const LinkState kept_state = states_["kept"];
  std::optional<TestSocket> other_program("0.0.0.0:3");
  set_links({{.name = "added", .port = 3}, {.name = "kept", .port = 1}});
  EXPECT_EQ(states_["kept"], kept_state);
  EXPECT_FALSE(states_["removed"].device);
  EXPECT_FALSE(states_["added"].device);
  EXPECT_EQ(filter_.unbound_ports, (std::vector<std::uint16_t>{3, get_alternate_port(3), 1, get_alternate_port(1)}));
  EXPECT_THAT(filter_.local_addresses, testing::Contains(*parse_address("127.0.0.1")));
  other_program.reset();
  EXPECT_TRUE(run_until([&] { return states_["added"].is_up; }));
}

TEST_F(LinkManagerTest, ReopensASerialPortByPath) {
  const std::filesystem::path path = fmt::format("{}radio-{}", testing::TempDir(), getpid());
  set_links({{.name = "radio", .type = LinkType::kSerial, .device = path, .baud = 57600}});
  for (int cycle = 0; cycle < 2; ++cycle) {
    const PseudoTerminal terminal;
    std::filesystem::create_symlink(terminal.path, path);
    EXPECT_TRUE(run_until([&] { return states_["radio"].is_up; }));
    std::filesystem::remove(path);
    manager_->handle_released_device(std::exchange(states_["radio"], {}).device);
  }
}

}  // namespace
}  // namespace kestrel
