// Runs the kestreld executable in network namespaces, with only the capabilities that it documents.
#include <gmock/gmock.h>
#include <net/if.h>
#include <spawn.h>
#include <sys/un.h>
#include <sys/wait.h>

#include <csignal>
#include <filesystem>
#include <fstream>

#include "../platform/network_namespace.hpp"
#include "../support/shard_count.hpp"
#include "../support/temporary_directory.hpp"
#include "config/text_file.hpp"
#include "crypto/handshake_message.hpp"
#include "crypto/keys.hpp"
#include "daemon/endpoint_file.hpp"
#include "platform/socket_options.hpp"

namespace kestrel {
namespace {

using testing::HasSubstr;

class DaemonProcess {
 public:
  DaemonProcess(const std::string& config_path, std::string log_path, const std::string& environment = "")
      : log_path_(std::move(log_path)) {
    std::string command = fmt::format(
        "exec env {} setpriv --securebits +noroot --inh-caps +net_admin,+net_raw --ambient-caps +net_admin,+net_raw "
        "'{}' --config '{}' 2> '{}'",
        environment, KESTRELD_PATH, config_path, log_path_);
    const std::array<char*, 4> arguments = {const_cast<char*>("sh"), const_cast<char*>("-c"), command.data(), nullptr};
    EXPECT_EQ(posix_spawn(&process_id_, "/bin/sh", nullptr, nullptr, arguments.data(), environ), 0);
  }

  ~DaemonProcess() {
    if (process_id_ == 0) return;
    send_signal(SIGCONT);
    send_signal(SIGTERM);
    EXPECT_EQ(wait_for_exit(), 0) << read_log();
  }

  void send_signal(int signal) const { kill(process_id_, signal); }

  void pause_process() const {
    send_signal(SIGSTOP);
    waitpid(process_id_, nullptr, WUNTRACED);
  }

  int wait_for_exit() {
    int status = 0;
    waitpid(std::exchange(process_id_, 0), &status, 0);
    return WIFEXITED(status) ? WEXITSTATUS(status) : -1;
  }

  [[nodiscard]] std::string read_log() const {
    std::ifstream file(log_path_);
    return {std::istreambuf_iterator<char>(file), {}};
  }

  [[nodiscard]] testing::AssertionResult wait_for_log(std::string_view text) const {
    if (wait_until([&] { return read_log().find(text) != std::string::npos; })) return testing::AssertionSuccess();
    return testing::AssertionFailure() << "the log does not contain \"" << text << "\":\n" << read_log();
  }

 private:
  std::string log_path_;
  pid_t process_id_ = 0;
};

// Node N has the overlay address 10.99.0.N and the link address 192.168.0.N. The test's thread is in node 1's
// namespace.
class KestreldTest : public NetworkNamespaceTest {
 protected:
  static Key get_private_key(int node) {
    SeededRandom random(node);
    return generate_private_key(random);
  }

  // The spare peer takes the primary shard, so that the other node is on another one.
  static std::string format_shard_keys() {
    if (get_test_shard_count() == 1) return "";
    return fmt::format("shards = {}\n[[peer]]\nname = 'spare'\npublic_key = '{}'\nallowed_ips = '10.99.0.200/32'",
                       get_test_shard_count(), encode_key(derive_public_key(get_private_key(200))));
  }

  std::string write_config(int node, std::string_view link_keys, std::string_view endpoint,
                           std::string_view more_allowed_ips = "") const {
    const std::string stem = fmt::format("{}/{}", directory_, node);
    std::ofstream(stem + ".key") << encode_key(get_private_key(node));
    std::filesystem::permissions(stem + ".key",
                                 std::filesystem::perms::owner_read | std::filesystem::perms::owner_write);
    std::ofstream(stem + ".toml") << fmt::format(R"(
[node]
name = "node-{0}"
private_key_file = "{1}.key"
address = "10.99.0.{0}/24"
state_directory = "{1}.state"
control_socket = "{1}.sock"
{7}
{8}
[[link]]
name = "mesh"
type = "udp"
{2}
[[peer]]
name = "node-{3}"
public_key = "{4}"
allowed_ips = ["10.99.0.{3}/32", {5}]
paths = [{{ link = "mesh", endpoint = "{6}" }}]
[[rule]]
class = "command"
protocol = "udp"
ports = "14550"
)",
                                                 node, stem, link_keys, 3 - node,
                                                 encode_key(derive_public_key(get_private_key(3 - node))),
                                                 more_allowed_ips, endpoint, node_keys_, format_shard_keys());
    return stem + ".toml";
  }

  std::string get_log_path() { return fmt::format("{}/{}.log", directory_, ++log_count_); }

  const TemporaryDirectory temporary_directory_;
  const std::string directory_ = temporary_directory_.get_path();
  std::string node_keys_;
  int log_count_ = 0;
};

TEST_F(KestreldTest, StartsAndAlertsIfTheKernelRefusesARoute) {
  run_command("echo 1 > /proc/sys/net/ipv6/conf/default/disable_ipv6");
  const DaemonProcess daemon(write_config(1, "", "192.168.0.2:7470", "'fd99::2/128'"), get_log_path());
  ASSERT_TRUE(daemon.wait_for_log("is ready"));
  EXPECT_THAT(run_command("ip route get 10.99.0.2"), HasSubstr("kestrel0"));
  const auto has_alert = [&] {
    const std::string command = fmt::format("curl -s --unix-socket '{}/1.sock' http://localhost/v1/status", directory_);
    return run_command(command).find("cannot add the route to fd99::2/128") != std::string::npos;
  };
  EXPECT_TRUE(wait_until(has_alert));
  run_command("echo 0 > /proc/sys/net/ipv6/conf/kestrel0/disable_ipv6");
  daemon.send_signal(SIGHUP);
  EXPECT_TRUE(wait_until([&] { return !has_alert(); }));
}

class KestreldPairTest : public KestreldTest {
 protected:
  static constexpr std::string_view kBoundLink = "interface = \"mesh0\"";

  void SetUp() override {
    KestreldTest::SetUp();
    if (IsSkipped()) return;
    receiver_namespace_ = open_current_namespace();
    start_node(2, receiver_, receiver_socket_);
    ASSERT_EQ(unshare(CLONE_NEWNET), 0);
    start_node(1, sender_, sender_socket_);
    create_link();
    ASSERT_TRUE(wait_for_delivery(1));
  }

  void start_node(int node, std::optional<DaemonProcess>& process, std::optional<TestSocket>& socket) {
    process.emplace(write_config(node, kBoundLink, fmt::format("192.168.0.{}:7470", 3 - node)), get_log_path());
    ASSERT_TRUE(process->wait_for_log("is ready"));
    socket.emplace(fmt::format("10.99.0.{}:14550", node));
  }

  void create_link() const {
    run_command(fmt::format(
        "set -e; ip link add mesh0 type veth peer name mesh0 netns {0}; ip address add 192.168.0.1/24 dev mesh0;"
        "ip link set mesh0 up; nsenter --net={0} sh -c 'ip address add 192.168.0.2/24 dev mesh0; ip link set mesh0 up'",
        fmt::format("/proc/self/fd/{}", receiver_namespace_.get_number())));
  }

  // Sends the command `value` until it arrives. Records every value that arrives meanwhile.
  bool wait_for_delivery(std::uint8_t value) {
    return wait_until([&] {
      sender_socket_->send_datagram("10.99.0.2:14550", {value});
      while (const auto datagram = receiver_socket_->receive_datagram(20ms)) {
        received_values_.insert(datagram->payload.at(0));
      }
      return received_values_.contains(value);
    });
  }

  FileDescriptor receiver_namespace_;
  std::optional<DaemonProcess> sender_;
  std::optional<DaemonProcess> receiver_;
  std::optional<TestSocket> sender_socket_;
  std::optional<TestSocket> receiver_socket_;
  std::set<int> received_values_;
};

TEST_F(KestreldPairTest, DropsACommandThatWaitedWhileEitherDaemonWasPaused) {
  std::uint8_t value = 1;
  for (const DaemonProcess* process : {&*sender_, &*receiver_}) {
    process->pause_process();
    sender_socket_->send_datagram("10.99.0.2:14550", {99});
    std::this_thread::sleep_for(1600ms);  // Longer than the class's max_deadline_ms.
    process->send_signal(SIGCONT);
    ASSERT_TRUE(wait_for_delivery(++value));
    EXPECT_FALSE(received_values_.contains(99));
  }
}

TEST_F(KestreldPairTest, StopsWithUnacknowledgedPackets) {
  receiver_->pause_process();
  for (int count = 0; count < 100; ++count) sender_socket_->send_datagram("10.99.0.2:9", Bytes(1000));
  sender_->send_signal(SIGTERM);
  EXPECT_EQ(sender_->wait_for_exit(), 0) << sender_->read_log();
}

TEST_F(KestreldPairTest, ResumesOnARecreatedInterface) {
  run_command("ip link delete mesh0");
  create_link();
  EXPECT_TRUE(wait_for_delivery(2));
}

TEST_F(KestreldPairTest, ForwardsMulticastFromALanThatAppearsLater) {
  node_keys_ = "groups = \"239.2.3.1\"\nlan = \"lan0\"";
  write_config(1, kBoundLink, "192.168.0.2:7470");
  write_config(2, kBoundLink, "192.168.0.1:7470", "\"192.168.7.0/24\"");
  for (const DaemonProcess* process : {&*sender_, &*receiver_}) {
    process->send_signal(SIGHUP);
    ASSERT_TRUE(process->wait_for_log("reloaded"));
  }
  run_command(
      "set -e; ip link add lan0 type veth peer name tablet0; ip address add 192.168.7.2/24 dev tablet0;"
      "ip link set lan0 up; ip link set tablet0 up");
  // Linux sends multicast through the interface that has the socket's address.
  const TestSocket tablet("192.168.7.2:9");
  ASSERT_EQ(setns(receiver_namespace_.get_number(), CLONE_NEWNET), 0);
  const TestSocket listener("239.2.3.1:6969");
  ASSERT_TRUE(join_multicast_group(listener.get_descriptor(), if_nametoindex("kestrel0"), *parse_address("239.2.3.1")));
  EXPECT_TRUE(wait_until([&] {
    tablet.send_datagram("239.2.3.1:6969", {7});
    const auto datagram = listener.receive_datagram(20ms);
    return datagram && datagram->payload == Bytes{7} && datagram->source.address == parse_address("192.168.7.2");
  }));
}

TEST_F(KestreldPairTest, RefusesABadReloadAndAppliesAGoodOne) {
  write_config(1, "unknown_key = 1", "192.168.0.2:7470");
  sender_->send_signal(SIGHUP);
  ASSERT_TRUE(sender_->wait_for_log("unknown_key"));
  const std::string status_command =
      fmt::format("curl -sSf --unix-socket '{}/1.sock' http://localhost/v1/status", directory_);
  EXPECT_THAT(run_command(status_command), HasSubstr("the last reload was refused"));
  EXPECT_TRUE(wait_for_delivery(2));

  write_config(1, kBoundLink, "192.168.0.2:7470", "\"10.5.0.0/24\"");
  sender_->send_signal(SIGHUP);
  ASSERT_TRUE(sender_->wait_for_log("reloaded"));
  EXPECT_THAT(run_command("ip route get 10.5.0.1"), HasSubstr("dev kestrel0"));
  EXPECT_THAT(run_command(status_command), Not(HasSubstr("the last reload was refused")));
  EXPECT_TRUE(wait_for_delivery(3));
}

TEST_F(KestreldPairTest, RevokesAPeerInAReloadThatAlsoNeedsARestart) {
  run_command(
      fmt::format(R"(sed -i 's/node-2/node-3/; s/^public_key = ".*/public_key = "{1}"/; s/1.sock/x.sock/' {0}/1.toml)",
                  directory_, std::string(43, 'Q') + "="));
  sender_->send_signal(SIGHUP);
  ASSERT_TRUE(sender_->wait_for_log("reloaded"));
  EXPECT_THAT(sender_->read_log(), HasSubstr("node.control_socket keeps its previous value"));
  EXPECT_THAT(run_command(fmt::format("curl -sSf --unix-socket '{}/1.sock' http://localhost/v1/status", directory_)),
              AllOf(HasSubstr("node-3"), HasSubstr("node.control_socket keeps"), Not(HasSubstr("node-2"))));
}

TEST_F(KestreldPairTest, TakesANewPrivateKeyInAReload) {
  std::ofstream(directory_ + "/1.key") << encode_key(get_private_key(3));
  run_command(fmt::format(R"(sed -i 's|^public_key = ".*|public_key = "{1}"|' {0}/2.toml)", directory_,
                          encode_key(derive_public_key(get_private_key(3)))));
  for (const DaemonProcess* process : {&*receiver_, &*sender_}) {
    process->send_signal(SIGHUP);
    ASSERT_TRUE(process->wait_for_log("reloaded"));
  }
  EXPECT_TRUE(wait_for_delivery(2));
}

TEST_F(KestreldPairTest, KeepsTheOverlayOffTheDefaultRouteWhileKilled) {
  run_command("ip route add default via 192.168.0.2");
  sender_->send_signal(SIGKILL);
  sender_->wait_for_exit();
  EXPECT_THAT(run_command("ip route get 10.99.0.2"), HasSubstr("dev kestrel0"));
  sender_socket_->send_datagram("10.99.0.2:14550", {99});
  sender_.emplace(directory_ + "/1.toml", get_log_path());
  EXPECT_TRUE(wait_for_delivery(2));
  EXPECT_FALSE(received_values_.contains(99));
}

TEST_F(KestreldPairTest, RestartedNodeSendsAHandshakeToTheEndpointThatItLearned) {
  run_command(fmt::format("sed -i '/^paths/d' {}/1.toml", directory_));
  sender_.emplace(directory_ + "/1.toml", get_log_path());
  ASSERT_TRUE(wait_for_delivery(2));
  ASSERT_TRUE(wait_until([&] { return std::filesystem::exists(directory_ + "/1.state/endpoints"); }));
  sender_->send_signal(SIGKILL);
  sender_->wait_for_exit();
  // The peer is replaced by a socket that sends nothing. It may have been on either of its two ports.
  const auto endpoints = parse_endpoint_file(read_text_file(directory_ + "/1.state/endpoints").value());
  receiver_.reset();
  const FileDescriptor sender_namespace = open_current_namespace();
  ASSERT_EQ(setns(receiver_namespace_.get_number(), CLONE_NEWNET), 0);
  const TestSocket peer(format_endpoint(endpoints.at(0).endpoint));
  ASSERT_EQ(setns(sender_namespace.get_number(), CLONE_NEWNET), 0);
  sender_.emplace(directory_ + "/1.toml", get_log_path());
  ASSERT_TRUE(sender_->wait_for_log("is ready"));
  EXPECT_EQ(peer.receive_datagram().value().payload.at(0), kInitiationType);
}

TEST_F(KestreldPairTest, RestoresTheTunnelAfterAnotherProgramFlushesIt) {
  run_command("ip address flush dev kestrel0; ip link set kestrel0 down");
  EXPECT_TRUE(wait_until([] { return run_command("ip route").find("10.99.0.2 dev kestrel0") != std::string::npos; }));
  EXPECT_TRUE(wait_for_delivery(2));
}

TEST_F(KestreldTest, CreatesAndRemovesTheInterfaceWithoutRunning) {
  const std::string command = fmt::format("'{}' --config '{}'", KESTRELD_PATH, write_config(1, "", "127.0.0.1:9"));
  EXPECT_THAT(run_command(command + " --create-interface && ip route"), HasSubstr("10.99.0.2 dev kestrel0"));
  EXPECT_THAT(run_command(command + " --remove-interface && ip link"), Not(HasSubstr("kestrel0")));
}

TEST_F(KestreldPairTest, RefusesASecondDaemonWithoutHarmingTheFirst) {
  DaemonProcess second(directory_ + "/1.toml", get_log_path());
  EXPECT_EQ(second.wait_for_exit(), 1);
  EXPECT_THAT(second.read_log(), HasSubstr("another process holds the lock"));
  EXPECT_TRUE(wait_for_delivery(2));
  EXPECT_THAT(run_command(fmt::format("curl -sSf --unix-socket '{}/1.sock' http://localhost/v1/status", directory_)),
              HasSubstr("node-2"));
}

TEST_F(KestreldTest, NotifiesReadinessAndTheWatchdog) {
  const FileDescriptor manager(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  const std::string path = directory_ + "/notify";
  sockaddr_un address{.sun_family = AF_UNIX};
  path.copy(address.sun_path, sizeof address.sun_path - 1);
  if (!manager.is_open()) FAIL() << "cannot open the notification socket";
  ASSERT_EQ(bind(manager.get_number(), reinterpret_cast<const sockaddr*>(&address), sizeof address), 0);
  const DaemonProcess process(write_config(1, "", "127.0.0.1:9"), get_log_path(),
                              fmt::format("NOTIFY_SOCKET='{}' WATCHDOG_USEC=600000", path));
  for (const std::string_view expected : {"READY=1", "WATCHDOG=1", "WATCHDOG=1"}) {
    ASSERT_TRUE(wait_until_readable(manager.get_number()));
    std::string message(64, '\0');
    message.resize(read(manager.get_number(), message.data(), message.size()));
    EXPECT_EQ(message, expected);
  }
}

TEST_F(KestreldTest, SendsAHandshakeToAResolvedName) {
  const TestSocket peer("[::]:9000");
  const DaemonProcess process(write_config(1, "", "localhost:9000"), get_log_path());
  EXPECT_EQ(peer.receive_datagram().value().source.port, 7470);
}

TEST_F(KestreldTest, ReportsItsOwnDatagramsRoutedIntoTheTunnel) {
  const DaemonProcess process(write_config(1, "", "10.99.0.200:7470"), get_log_path());
  EXPECT_TRUE(process.wait_for_log("own datagrams"));
}

TEST_F(KestreldTest, LogsASendError) {
  const DaemonProcess process(write_config(1, "", "192.0.2.1:7470"), get_log_path());
  EXPECT_TRUE(process.wait_for_log("link mesh: cannot send: Network is unreachable"));
}

TEST_F(KestreldTest, ExitsWithAnErrorIfItsDeviceIsDeleted) {
  DaemonProcess process(write_config(1, "", "127.0.0.1:9"), get_log_path());
  ASSERT_TRUE(process.wait_for_log("is ready"));
  run_command("ip link delete kestrel0");
  EXPECT_EQ(process.wait_for_exit(), 1);
  EXPECT_THAT(process.read_log(), HasSubstr("deleted"));
}

}  // namespace
}  // namespace kestrel
