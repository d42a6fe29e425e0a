// `kestrel send` against the daemon's routes.
#include <sys/socket.h>
#include <sys/un.h>

#include <future>

#include "../api/server_fixture.hpp"
#include "../files/fake_transport.hpp"
#include "../files/test_files.hpp"
#include "files/api_transport.hpp"
#include "program_runner.hpp"

namespace kestrel {
namespace {

using testing::HasSubstr;

TEST(SendCommandTest, ReportsAnUnreachablePeerUntilTheTimeout) {
  const std::string peer(128, '+');
  TemporaryDirectory directory;
  FakeNode node;
  node.modify_status([&](EngineStatus& engine) { engine.peers[2].name = peer; });
  FileChannel channel([](PeerId) {});
  channel.set_peers({{PeerId{1}, peer}});
  const ApiSettings settings{.control_socket = directory.get_path("socket"),
                             .add_routes = std::bind_front(add_file_routes, std::ref(channel))};
  const auto server = ApiServer::start(settings, node, node, nullptr).value();
  const auto result = run_kestrel({"--socket", settings.control_socket, "send", "--json", "--to", peer, "--timeout",
                                   "1.1", directory.write_file("log", "text")});
  EXPECT_THAT(result.output, HasSubstr("\"wait_reason\":\"the peer is unreachable,"));
  EXPECT_THAT(result.output + result.error, HasSubstr("did not finish in 1.1 s"));
}

TEST(SendCommandTest, OutlastsADaemonThatDiesDuringTheFirstRequest) {
  TemporaryDirectory directory;
  const std::string socket_path = directory.get_path("socket");
  const std::vector<std::string> arguments = {"--socket", socket_path, "send", "--to",
                                              "post-1",   "--timeout", "0.1",  directory.write_file("log", "text")};
  EXPECT_THAT(run_kestrel(arguments).error, HasSubstr("start kestreld"));

  FileDescriptor listener(socket(AF_UNIX, SOCK_STREAM, 0));
  if (listener.get_number() < 0) FAIL() << "cannot create a socket";
  sockaddr_un address{AF_UNIX};
  socket_path.copy(address.sun_path, sizeof address.sun_path - 1);
  ASSERT_EQ(bind(listener.get_number(), reinterpret_cast<sockaddr*>(&address), sizeof address), 0);
  ASSERT_EQ(listen(listener.get_number(), 1), 0);
  const std::jthread daemon([&] {
    const FileDescriptor connection(accept(listener.get_number(), nullptr, nullptr));
    listener = {};
  });
  EXPECT_THAT(run_kestrel(arguments).error, HasSubstr("did not finish in 0.1 s"));
}

// The test is the peer, and answers one request at a time.
class SendToPeerTest : public testing::Test {
 protected:
  SendToPeerTest() {
    write_test_file(source_ / "first", "small");
    write_test_file(source_ / "last", make_random_text(4 * kMaxRequestBytes));
    peer_.peer_window_bytes = kMaxRequestBytes;
    channel_.set_peers({{kPeerId, "drone-1"}});
    channel_.handle_channel_open(kPeerId, {});
  }

  // Calls `interrupt` once, after the confirmation of the first file and before that of the last.
  ProgramResult run_command(const std::function<void()>& interrupt) {
    const ApiSettings settings{.control_socket = directory_.get_path("socket"),
                               .add_routes = std::bind_front(add_file_routes, std::ref(channel_))};
    const auto server = ApiServer::start(settings, node_, node_, nullptr).value();
    std::future<ProgramResult> result = std::async(std::launch::async, [&] {
      return run_kestrel(
          {"--socket", settings.control_socket, "send", "--to", "drone-1", source_ / "first", source_ / "last"});
    });
    for (bool is_interrupted = false; result.wait_for(1ms) != std::future_status::ready;) {
      if (!read_request()) continue;
      // The large file exceeds the window, so the command has handled the first replies before it posts its end.
      if (has_last_record() && !std::exchange(is_interrupted, true)) interrupt();
      write_reply();
    }
    return result.get();
  }

  void wipe_inbox() {
    receiver_.emplace(inbox_);
    fs::rename(inbox_, directory_.get_path("lost"));
  }

  TemporaryDirectory directory_;
  fs::path source_ = directory_.get_path() / "source";
  fs::path inbox_ = directory_.get_path() / "inbox";

 private:
  static constexpr PeerId kPeerId{1};

  [[nodiscard]] bool has_last_record() const {
    const Bytes body = unpack_body(peer_.requests.back()).value();
    return std::ranges::any_of(decode_request(body).value().records, [](const FileRecord& record) {
      return record.type == RecordType::kData && record.name == "last" && record.is_last();
    });
  }

  bool read_request() {
    std::array<std::uint8_t, 4> header{};
    if (channel_.read_channel_bytes(kPeerId, header, {}) == 0) return false;
    Bytes& payload = peer_.requests.emplace_back(ByteReader(ByteView(header).subspan(1)).read_integer(3));
    channel_.read_channel_bytes(kPeerId, payload, {});
    return true;
  }

  void write_reply() {
    peer_.deliver_request(receiver_.value());
    const Bytes payload = std::exchange(peer_.replies, {}).at(0);
    std::array<std::uint8_t, 4> header = {1};
    ByteWriter(MutableByteView(header).subspan(1)).write_integer(payload.size(), 3);
    channel_.write_channel_bytes(kPeerId, header, {}, {});
    channel_.write_channel_bytes(kPeerId, payload, {}, {});
  }

  FakeNode node_;
  FileChannel channel_{[](PeerId) {}};
  FakeTransport peer_;
  std::optional<FileReceiver> receiver_{inbox_};
};

TEST_F(SendToPeerTest, SendsAgainWhatAWipedPeerHadConfirmed) {
  const ProgramResult result = run_command([&] { wipe_inbox(); });
  EXPECT_EQ(result.exit_status, 0) << result.error;
  EXPECT_THAT(result.output, HasSubstr("has 2 files"));
  EXPECT_TRUE(fs::exists(directory_.get_path("lost")));
  EXPECT_TRUE(read_tree(inbox_ / "drone") == read_tree(source_));
}

TEST_F(SendToPeerTest, FailsIfTheSourceOfALostFileIsGone) {
  const ProgramResult result = run_command([&] {
    fs::remove(source_ / "first");
    wipe_inbox();
  });
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.output, HasSubstr("has 1 file"));
}

TEST_F(SendToPeerTest, FailsIfAConfirmedSourceChanges) {
  const ProgramResult result = run_command([&] { write_test_file(source_ / "first", "a longer text"); });
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.error, HasSubstr("changed"));
}

}  // namespace
}  // namespace kestrel
