// Faults that `kestrel doctor` must not pass.
#include <sys/stat.h>

#include "../api/server_fixture.hpp"
#include "../platform/network_namespace.hpp"
#include "cli/directory_diagnosis.hpp"
#include "crypto/keys.hpp"

namespace kestrel {
namespace {

using testing::HasSubstr;

std::string get_state(const Findings& findings, std::string_view check) {
  std::string state = "ok";
  for (const Finding& finding : findings) {
    if (finding.check == check && finding.state != "ok") state = finding.state;
  }
  return state;
}

TEST(DoctorKeyTest, PassesOnlyKeyThatNoOtherUserCanReadOrChange) {
  TemporaryDirectory directory;
  const std::string path = directory.write_file("private.key", "");
  const DaemonProcess process{.user_id = geteuid()};
  for (const mode_t mode : {0600, 0400, 0640, 0620, 0604, 0602}) {
    chmod(path.c_str(), mode);
    EXPECT_EQ(diagnose_key_file(path, process).state == "ok", (mode & 077) == 0) << mode;
  }
  chmod(path.c_str(), 0600);
  const uid_t owner_id = geteuid() == 0 ? 64123 : geteuid();
  ASSERT_EQ(chown(path.c_str(), owner_id, -1), 0);
  EXPECT_EQ(diagnose_key_file(path, DaemonProcess{.user_id = owner_id}).state, "ok");
  EXPECT_THAT(diagnose_key_file(path, DaemonProcess{.user_id = owner_id + 1}).message, HasSubstr("owns"));
}

TEST(DoctorDirectoryTest, GroupPermissionCountsOnlyForMembers) {
  TemporaryDirectory directory;
  directory.write_file("root/inbox/file", "");
  chmod(directory.get_path("root").c_str(), 0755);
  chmod(directory.get_path("root/inbox").c_str(), 0775);
  DaemonProcess process{.user_id = geteuid() + 1, .root_directory = directory.get_path("root")};
  const Config config{.inbox_directory = "/inbox"};
  EXPECT_EQ(diagnose_directories(config, process).at(0).state, "failing");
  process.group_ids = {getegid()};
  EXPECT_EQ(diagnose_directories(config, process).at(0).state, "ok");
}

using DoctorDaemonTest = ServerFixture;

TEST_F(DoctorDaemonTest, FindsAnyDifferenceFromTheRunningConfiguration) {
  SeededRandom random(1);
  const auto write_key = [&] { directory.write_file("private.key", encode_key(generate_private_key(random))); };
  const auto load_text = [&](const std::string& text) {
    return load_config(directory.write_file(
                           "node.toml",
                           "[node]\nname = 'a'\nprivate_key_file = 'private.key'\naddress = '10.9.0.1/24'\n" + text))
        .value();
  };
  write_key();
  Json status = get_json("/v1/status");
  status["config_digest"] = load_text("").digest;
  const auto get_daemon_state = [&](const Config& config) {
    return get_state(diagnose_daemon(status, &config), "daemon");
  };
  EXPECT_EQ(get_daemon_state(load_text("")), "ok");
  EXPECT_EQ(get_daemon_state(load_text("relay = false")), "warning");
  write_key();
  EXPECT_EQ(get_daemon_state(load_text("")), "warning");
}

using DoctorNetworkTest = NetworkNamespaceTest;

TEST_F(DoctorNetworkTest, NamesALinkInterfaceWhoseHostsAreNotForwarded) {
  run_command("ip link add eth0 type veth peer name eth1 && ip address add 192.168.1.1/24 dev eth0");
  Config config{.links = {{.interface = "eth0"}}};
  const auto check_forwarding = [&](int ip_forward) {
    run_command(fmt::format("echo {} > /proc/sys/net/ipv4/ip_forward", ip_forward));
    const Findings findings = diagnose_host(config, "/proc/sys");
    return *std::ranges::find(findings, "forwarding", &Finding::check);
  };
  EXPECT_EQ(check_forwarding(0).state, "ok");
  EXPECT_EQ(check_forwarding(1).state, "warning");
  EXPECT_THAT(check_forwarding(1).message, HasSubstr("unless `lan` names it: eth0"));
  config.node.lan_interface = "eth0";
  EXPECT_EQ(check_forwarding(1).message, "net.ipv4.ip_forward is 1");

  // Another LAN explains why forwarding is enabled.
  config.node.lan_interface.clear();
  run_command("ip address add 192.168.2.1/24 dev eth1");
  EXPECT_EQ(check_forwarding(1).state, "ok");
  EXPECT_THAT(check_forwarding(1).message, HasSubstr("unless `lan` names it: eth0"));
}

TEST_F(DoctorNetworkTest, ResolvesAlternativeInterfaceNames) {
  run_command(
      "set -e; ip link add lte type veth peer name far; ip link set far up; ip link set lte up;"
      "ip address add 10.4.0.2/24 dev lte; ip link property add dev lte altname wwp0s1;"
      "echo 0 > /proc/sys/net/ipv4/conf/all/rp_filter; echo 1 > /proc/sys/net/ipv4/conf/lte/rp_filter");
  const Config config{.links = {{.name = "lte", .interface = "wwp0s1"}}};
  EXPECT_TRUE(wait_until([&] { return get_state(diagnose_host(config, "/proc/sys"), "links") == "ok"; }));
  EXPECT_EQ(get_state(diagnose_host(config, "/proc/sys"), "rp_filter"), "warning");
}

TEST_F(DoctorNetworkTest, FindsLinkWithoutAddressOrRoute) {
  run_command(
      "set -e; ip link add lte type veth peer name far; ip link set far up; ip link set lte up;"
      "ip address add 10.4.0.2/24 dev lte; ip address add fe80::2/64 dev lte nodad");
  Config config{.links = {{.name = "lte", .interface = "lte"}}};
  config.engine.peers = {{.paths = {{"lte", parse_endpoint("10.4.0.1:7470")}}}};
  EXPECT_TRUE(wait_until([&] { return get_state(diagnose_host(config, "/proc/sys"), "links") == "ok"; }));
  EXPECT_EQ(get_state(diagnose_routes(config), "routes"), "ok");

  config.engine.peers[0].paths[0].endpoint = parse_endpoint("10.200.0.1:7470");
  EXPECT_EQ(get_state(diagnose_routes(config), "routes"), "warning");
  run_command("ip route add default via 10.4.0.1 table 7");
  EXPECT_EQ(get_state(diagnose_routes(config), "routes"), "ok");

  run_command("ip -4 address flush dev lte");
  EXPECT_EQ(get_state(diagnose_host(config, "/proc/sys"), "links"), "warning");
  config.engine.peers[0].paths[0].endpoint = parse_endpoint("[fe80::1]:7470");
  EXPECT_EQ(get_state(diagnose_host(config, "/proc/sys"), "links"), "ok");
}

}  // namespace
}  // namespace kestrel
