// `kestrel send` against the daemon's routes, with a peer that never connects.
#include "../api/server_fixture.hpp"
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

}  // namespace
}  // namespace kestrel
