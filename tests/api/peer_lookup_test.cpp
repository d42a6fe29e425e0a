// Requests for a name that is not a peer of a node with a certificate.
#include <list>
#include <mutex>

#include "api/body_storage.hpp"
#include "raw_connection.hpp"
#include "server_fixture.hpp"

namespace kestrel {
namespace {

// No look-up ends by itself.
class PeerLookupTest : public ServerFixture {
 protected:
  void SetUp() override {
    bulk = start_store("bulk", bulk_peer_name);
    const ApiSettings settings{
        .control_socket = socket_path,
        .temporary_directory = directory.get_path(""),
        .has_peer = [this](const std::string& name) { return name == bulk_peer_name && !is_peer_removed; },
        .look_up_peer =
            [this](const std::string& /*name*/, std::function<void()> handle_end) {
              const std::scoped_lock lock(mutex_);
              end_handlers_.push_back(std::move(handle_end));
            }};
    server = ApiServer::start(settings, node, node, bulk.get()).value();
  }
  void TearDown() override { server.reset(); }

  std::size_t count_lookups() {
    const std::scoped_lock lock(mutex_);
    return end_handlers_.size();
  }
  void end_lookups() {
    const std::scoped_lock lock(mutex_);
    for (const auto& handle_end : end_handlers_) handle_end();
  }

  std::atomic<bool> is_peer_removed = false;

 private:
  std::mutex mutex_;
  std::vector<std::function<void()>> end_handlers_;
};

TEST_F(PeerLookupTest, StoreAnswersForARemovedPeerWithoutALookup) {
  ASSERT_EQ(send_request("POST", "/v1/outbox/drone-1/logs", "text").status, 201);
  ASSERT_TRUE(wait_until([&] { return !bulk->get_status().peers.empty(); }));
  is_peer_removed = true;
  EXPECT_EQ(send_request("GET", "/v1/inbox/drone-1/logs?timeout_ms=0").status, 204);
  EXPECT_EQ(count_lookups(), 0);
}

TEST_F(PeerLookupTest, RedirectLooksUpItsTarget) {
  RawConnection connection(socket_path);
  ASSERT_TRUE(connection.send_text("POST /v1/bulk/redirect?from=old&to=new HTTP/1.1\r\nHost: localhost\r\n\r\n"));
  EXPECT_TRUE(wait_until([&] { return count_lookups() == 1; }));
}

TEST_F(PeerLookupTest, UploadsThatWaitForALookupDoNotDelayAnother) {
  const std::string body(BodyStorage::kBudgetBytes / 2, 'x');
  constexpr std::size_t kClientCount = 6;
  std::list<RawConnection> connections;
  for (std::size_t index = 0; index < kClientCount; ++index) {
    ASSERT_TRUE(connections.emplace_back(socket_path)
                    .send_text("POST /v1/outbox/absent/logs HTTP/1.1\r\nHost: localhost\r\nContent-Length: " +
                               std::to_string(body.size()) + "\r\n\r\n" + body));
  }
  ASSERT_TRUE(wait_until([&] { return count_lookups() == kClientCount; }));
  EXPECT_EQ(send_request("POST", "/v1/outbox/drone-1/logs", body).status, 201);
  end_lookups();
  for (RawConnection& connection : connections) {
    EXPECT_THAT(connection.read_until("\r\n"), testing::StartsWith("HTTP/1.1 404"));
  }
}

}  // namespace
}  // namespace kestrel
