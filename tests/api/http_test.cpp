#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "api/memory_budget.hpp"
#include "raw_connection.hpp"
#include "server_fixture.hpp"

namespace kestrel {
namespace {

using testing::HasSubstr;
using testing::StartsWith;
using HttpTest = ServerFixture;

std::string format_post_header(std::size_t size, std::string_view extra_header = "") {
  return fmt::format("POST /v1/outbox/drone-1/logs HTTP/1.1\r\nContent-Length: {}\r\n{}\r\n", size, extra_header);
}

TEST_F(HttpTest, SocketIsPrivateAndRemovedOnExit) {
  EXPECT_EQ(std::filesystem::status(socket_path).permissions(), static_cast<std::filesystem::perms>(0600));
  server.reset();
  EXPECT_FALSE(std::filesystem::exists(socket_path));
  EXPECT_THAT(client.request_json("GET", "/v1/status").error().message, HasSubstr("start kestreld"));
}

TEST_F(HttpTest, ReplacesOnlyStaleSocket) {
  EXPECT_THAT(ApiServer::start({socket_path}, node, node, nullptr).error().message,
              HasSubstr("another process listens"));
  EXPECT_EQ(send_request("GET", "/v1/status").status, 200);
  EXPECT_THAT(ApiServer::start({directory.write_file("notes", "text")}, node, node, nullptr).error().message,
              HasSubstr("not a socket"));
  EXPECT_EQ(directory.read_file("notes"), "text");

  const std::string stale_path = directory.get_path("stale.sock");
  std::filesystem::rename(socket_path, stale_path);
  server.reset();
  server = ApiServer::start({stale_path}, node, node, nullptr).value();
  EXPECT_EQ(ApiClient(stale_path).send_request({"GET", "/v1/inbox/drone-1/logs"})->status, 503);
}

TEST_F(HttpTest, RejectsInvalidRequests) {
  const std::pair<std::string, int> cases[] = {
      {"nonsense\r\n\r\n", 400},
      {"GET /v1/status HTTP/1.1\r\nPadding: " + std::string(20000, 'a') + "\r\n\r\n", 431},
      {"GET /v1/%zz HTTP/1.1\r\n\r\n", 400},
      {"GET /v1/status?pretty=1 HTTP/1.1\r\n\r\n", 400},
      {"GET /v1/inbox/drone-1/logs?timeout_ms=-1 HTTP/1.1\r\n\r\n", 400},
      {"GET /v1/inbox/drone-1/logs?timeout_ms=99999999999999999999 HTTP/1.1\r\n\r\n", 400},
      {"GET /v2/status HTTP/1.1\r\n\r\n", 404},
      {"PUT /v1/status HTTP/1.1\r\n\r\n", 405},
      {format_post_header(kMaxMessageBytes + 1), 413},
      {format_post_header(std::size_t{1} << 50, "Expect: 100-continue\r\n"), 413},
      {"POST /v1/outbox/drone-1/logs HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n400001\r\n", 413},
      {"POST /v1/outbox/drone-1/logs HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n1;" + std::string(20000, 'a'), 431},
  };
  for (const auto& [request, expected_status] : cases) {
    RawConnection connection(socket_path);
    connection.send_text(request);
    EXPECT_THAT(connection.read_header(), StartsWith(fmt::format("HTTP/1.1 {} ", expected_status)))
        << request.substr(0, 80);
    EXPECT_THAT(connection.read_until("\n"), StartsWith("{\"error\":"));
  }
}

TEST_F(HttpTest, ClientThatSendsWholeOversizeBodyGetsResponse) {
  EXPECT_EQ(send_request("POST", "/v1/outbox/drone-1/logs", std::string(kMaxMessageBytes + 1, 'a')).status, 413);
  EXPECT_EQ(send_request("POST", "/v1/outbox/drone-1/logs", std::string(kMaxMessageBytes, 'a')).status, 201);
}

TEST_F(HttpTest, AnswersPipelinedChunkedAndHalfClosedRequestsInOrder) {
  RawConnection connection(socket_path);
  connection.send_text(
      "POST /v1/outbox/drone-1/logs HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nab\r\n3\r\ncde\r\n0\r\n\r\n"
      "HEAD /v1/status HTTP/1.1\r\n\r\nGET /v1/inbox/drone-1/logs?timeout_ms=20 HTTP/1.1\r\n\r\n");
  connection.shut_down_sending();
  EXPECT_THAT(connection.read_header(), StartsWith("HTTP/1.1 201"));
  EXPECT_THAT(connection.read_until("\n"), HasSubstr("\"backlog_bytes\":5}"));
  EXPECT_THAT(connection.read_header(), StartsWith("HTTP/1.1 200"));
  EXPECT_THAT(connection.read_header(), StartsWith("HTTP/1.1 204"));
}

TEST_F(HttpTest, KeepsConnectionForAnyNumberOfRequests) {
  RawConnection connection(socket_path);
  for (int index = 0; index < 2000; ++index) {
    connection.send_text("GET /v1/inbox/drone-1/logs HTTP/1.1\r\n\r\n");
    ASSERT_EQ(connection.read_header(), "HTTP/1.1 204 No Content\r\n\r\n");
  }
}

TEST(MemoryBudgetTest, GrantsInOrderAndSkipsCancelledReservations) {
  MemoryBudget budget(10);
  std::string granted;
  auto first = budget.reserve_bytes(6, [&] { granted += 'a'; });
  auto second = budget.reserve_bytes(6, [&] { granted += 'b'; });
  auto third = budget.reserve_bytes(4, [&] { granted += 'c'; });
  auto fourth = budget.reserve_bytes(6, [&] { granted += 'd'; });
  EXPECT_EQ(granted, "a");
  second.reset();
  EXPECT_EQ(granted, "ac");
  first.reset();
  EXPECT_EQ(granted, "acd");
}

RC_GTEST_PROP(HttpTargetTest, DecodesAnyEncodedText, (const std::string& suffix)) {
  const std::string text = "a" + suffix;
  const auto target = parse_target(fmt::format("/{0}/b?key={0}", encode_url_component(text)));
  RC_ASSERT(target->segments == (std::vector<std::string>{text, "b"}));
  RC_ASSERT(target->parameters.at(0).second == text);
}

}  // namespace
}  // namespace kestrel
