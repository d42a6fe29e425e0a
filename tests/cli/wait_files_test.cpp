// `kestrel wait --bulk` and the status with a real FileService, whose peers never connect.
#include <spawn.h>
#include <sys/wait.h>

#include <csignal>

#include "../api/server_fixture.hpp"
#include "files/api_transport.hpp"
#include "files/service.hpp"
#include "program_runner.hpp"

namespace kestrel {
namespace {

using testing::HasSubstr;

class WaitFilesTest : public ServerFixture {
 protected:
  void SetUp() override {
    std::filesystem::create_directories(directory.get_path("first/drone-1"));
    std::filesystem::create_symlink("first", outbox_);
    bulk = start_store("bulk", "drone-1");
    channel_.set_peers({{PeerId{1}, "drone-1"}, {PeerId{2}, "drone-2"}});
    files_.emplace(channel_, *bulk, FileSettings{directory.get_path("inbox"), outbox_, {"drone-1", "drone-2"}},
                   [](std::string_view) {});
    start_file_server();
  }

  void start_file_server() {
    const ApiSettings settings{.control_socket = socket_path,
                               .add_routes = std::bind_front(&FileService::add_routes, &*files_),
                               .list_problems = std::bind_front(&FileService::list_problems, &*files_)};
    server = ApiServer::start(settings, node, node, bulk.get()).value();
  }

  void TearDown() override { server.reset(); }

  ProgramResult run_wait(const std::string& timeout, const std::string& peer = "drone-1") {
    return run_kestrel({"--socket", socket_path, "wait", "--bulk", "--timeout", timeout, peer});
  }

  std::filesystem::path outbox_ = directory.get_path("outbox");
  FileChannel channel_{[](PeerId) {}};
  std::optional<FileService> files_;
};

TEST_F(WaitFilesTest, WaitsForAFileFromTheMomentItIsInTheOutbox) {
  ASSERT_EQ(run_wait("60").exit_status, 0);
  directory.write_file("first/drone-1/log", "text");
  EXPECT_EQ(get_json("/v1/files").at("peers").at(0).at("outbox_count"), 1);
  EXPECT_EQ(run_wait("0.01").exit_status, kExitFailure);
  EXPECT_EQ(run_wait("60", "drone-2").exit_status, 0);
}

TEST_F(WaitFilesTest, WaitsForAFileOutsideTheDirectoryOfEveryPeer) {
  std::filesystem::create_directories(outbox_ / "old-name/logs");
  directory.write_file("first/old-name/.partial", "text");
  std::filesystem::create_symlink("drone-1", outbox_ / "alias");
  for (const std::string path : {"log", "old-name/log", "old-name/logs/log"}) {
    ASSERT_EQ(run_wait("60").exit_status, 0);
    directory.write_file("first/" + path, "text");
    EXPECT_EQ(get_json("/v1/files").at("unaddressed_file"), path);
    EXPECT_EQ(run_wait("0.01").exit_status, kExitFailure);
    std::filesystem::remove(outbox_ / path);
  }
}

TEST_F(WaitFilesTest, WaitsForARunningCommand) {
  ASSERT_EQ(run_wait("60").exit_status, 0);
  {
    ApiClient command_client(socket_path);
    ApiTransport transport(command_client, "drone-1");
    ASSERT_TRUE(wait_until([&] { return transport.take_state().has_value(); }));
    EXPECT_EQ(get_json("/v1/files").at("peers").at(0).at("command_count"), 1);
    EXPECT_EQ(run_wait("0.01").exit_status, kExitFailure);
  }
  EXPECT_EQ(run_wait("60").exit_status, 0);
}

// A suspended command, like one that hashes a large file, does not connect to the new daemon.
TEST_F(WaitFilesTest, WaitsForACommandThatHasNotConnectedSinceARestart) {
  const std::string path = directory.write_file("log", "text");
  std::vector<std::string> arguments = {KESTREL_PROGRAM, "--socket", socket_path, "send", "--to", "drone-1", path};
  std::vector<char*> pointers(arguments.size() + 1);
  std::ranges::transform(arguments, pointers.begin(), [](std::string& argument) { return argument.data(); });
  pid_t process = 0;
  ASSERT_EQ(posix_spawn(&process, KESTREL_PROGRAM, nullptr, nullptr, pointers.data(), environ), 0);
  EXPECT_TRUE(wait_until([&] { return !channel_.count_commands().empty(); }));
  kill(process, SIGSTOP);
  waitpid(process, nullptr, WUNTRACED);
  server.reset();
  start_file_server();
  EXPECT_EQ(run_wait("60", "drone-2").exit_status, 0);
  EXPECT_TRUE(channel_.count_commands().empty());
  // A request that times out on a busy host gives another message.
  EXPECT_TRUE(wait_until([&] {
    const ProgramResult result = run_wait("0.01");
    EXPECT_EQ(result.exit_status, kExitFailure);
    return result.error.find("`kestrel send` is still sending to \"drone-1\"") != std::string::npos;
  }));
  kill(process, SIGKILL);
  waitpid(process, nullptr, 0);
  EXPECT_EQ(run_wait("60").exit_status, 0);
}

TEST_F(WaitFilesTest, StopsTheSearchForAnUnaddressedFileAtTheLongestName) {
  std::string path = "old-name";
  while (path.size() < 2 * kMaxFileNameBytes) path += "/directory";
  std::filesystem::create_directories(outbox_ / path);
  directory.write_file("first/" + path + "/log", "text");
  const std::string reported_path = get_json("/v1/files").at("unaddressed_file");
  EXPECT_TRUE(path.starts_with(reported_path));
}

TEST_F(WaitFilesTest, StatusNamesAFileThatTheInboxHasNoSpaceFor) {
  channel_.handle_channel_open(PeerId{1}, {});
  const auto receive_query = [&](std::uint64_t size) {
    Bytes body = begin_request_body(0);
    append_record(body, {.id = {1}, .version_id = {1}, .size = size});
    const Bytes payload = pack_body(body);
    channel_.write_channel_bytes(PeerId{1}, Bytes{0, 0, 0, static_cast<std::uint8_t>(payload.size())}, {}, {});
    channel_.write_channel_bytes(PeerId{1}, payload, {}, {});
  };
  const auto has_alert = [&] {
    return format_json(get_json("/v1/status").at("alerts")).find("the inbox has no space") != std::string::npos;
  };
  receive_query(std::uint64_t{1} << 60);
  EXPECT_TRUE(wait_until(has_alert));
  receive_query(1);
  EXPECT_TRUE(wait_until([&] { return !has_alert(); }));
}

// As with a mount, no event of a watched directory reports that the path leads elsewhere.
TEST_F(WaitFilesTest, NamesABadEntryOfADirectoryThatReplacedTheOutbox) {
  ASSERT_EQ(run_wait("60").exit_status, 0);
  std::filesystem::create_directories(directory.get_path("second/drone-1"));
  std::filesystem::create_symlink("missing", directory.get_path("second/drone-1/latest"));
  std::filesystem::remove(outbox_);
  std::filesystem::create_symlink("second", outbox_);
  EXPECT_TRUE(wait_until(
      [&] { return format_json(get_json("/v1/status").at("alerts")).find("drone-1/latest") != std::string::npos; }));
  EXPECT_EQ(run_wait("60").exit_status, 0);
}

TEST_F(WaitFilesTest, RefusesOnlyTheStreamsThatVersion01Reserved) {
  for (const char* stream : {"kestrel.files.0", "kestrel.files.16", "kestrel.file-replies.1"}) {
    const HttpResponse response = send_request("POST", fmt::format("/v1/outbox/drone-1/{}", stream), "text");
    EXPECT_EQ(response.status, 400);
    EXPECT_THAT(std::string(to_text(response.body)), HasSubstr("run it again"));
  }
  EXPECT_EQ(send_request("POST", "/v1/outbox/drone-1/kestrel.files.index", "text").status, 201);
}

}  // namespace
}  // namespace kestrel
