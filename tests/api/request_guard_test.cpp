// A request that is not fully understood is refused, and none can end the process.
#include <gtest/gtest.h>

#include <future>

#include "../support/wait_until.hpp"
#include "api/router.hpp"
#include "api/worker_pool.hpp"
#include "raw_connection.hpp"
#include "server_fixture.hpp"

namespace kestrel {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

class RequestGuardTest : public ServerFixture {
 protected:
  std::string exchange_header(std::string_view request) {
    RawConnection connection(socket_path);
    connection.send_text(request);
    return connection.read_header();
  }

  std::size_t count_messages() { return get_json("/v1/bulk/messages")["messages"].size(); }
};

TEST_F(RequestGuardTest, RefusesEveryTransferCodingButChunked) {
  for (const char* coding : {"identity", "gzip", "", "gzip, chunked", "chunked, gzip", "chunked, chunked",
                             "gzip\r\nTransfer-Encoding: chunked"}) {
    EXPECT_THAT(
        exchange_header(fmt::format(
            "POST /v1/outbox/drone-1/logs HTTP/1.1\r\nTransfer-Encoding: {}\r\n\r\n1\r\na\r\n0\r\n\r\n", coding)),
        StartsWith("HTTP/1.1 400"))
        << coding;
  }
  EXPECT_THAT(exchange_header("POST /v1/outbox/drone-1/logs HTTP/1.0\r\n\r\nrecord"), StartsWith("HTTP/1.1 411"));
  EXPECT_EQ(count_messages(), 0);
}

TEST_F(RequestGuardTest, RefusesBodyOnRoutesThatTakeNone) {
  send_request("POST", "/v1/outbox/drone-1/logs", "record");
  for (const char* target : {"/v1/bulk/purge?state=any", "/v1/bulk/retry", "/v1/peers/drone-1/ping"}) {
    EXPECT_EQ(send_request("POST", target, "stream=scratch").status, 400) << target;
  }
  EXPECT_EQ(count_messages(), 1);
}

TEST_F(RequestGuardTest, SurvivesTrailerOfAnySize) {
  for (const std::size_t size : {100, 9000, 65'535, 70'000, 120'000, 300'000}) {
    EXPECT_THAT(exchange_header("GET /v1/status HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n0\r\nX-Note: " +
                                std::string(size, 'a') + "\r\n\r\n"),
                testing::AnyOf(StartsWith("HTTP/1.1 200"), StartsWith("HTTP/1.1 431")))
        << size;
  }
}

TEST_F(RequestGuardTest, IgnoresTrailerFields) {
  for (int index = 0; index < 2; ++index) {
    exchange_header(
        "POST /v1/outbox/drone-1/logs HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n"
        "1\r\na\r\n0\r\nIdempotency-Key: a\r\n\r\n");
  }
  EXPECT_EQ(count_messages(), 2);
}

TEST_F(RequestGuardTest, HeadOfStreamHasNoBody) {
  RawConnection connection(socket_path);
  connection.send_text("HEAD /v1/peers/drone-1/video-rate HTTP/1.1\r\n\r\nGET /absent HTTP/1.1\r\n\r\n");
  EXPECT_THAT(connection.read_header(), HasSubstr("application/x-ndjson"));
  EXPECT_THAT(connection.read_until("\n"), StartsWith("HTTP/1.1 404"));
}

TEST_F(RequestGuardTest, JobsOfDepartedClientsHoldBoundedMemory) {
  std::optional<WorkerPool> pool;
  std::promise<void> disk_recovery;
  std::atomic<int> request_count = 0;
  std::atomic<int> closed_count = 0;
  std::atomic<int> started_count = 0;
  const auto run_job = [&, recovery = disk_recovery.get_future().share()]() -> Task {
    ++started_count;
    recovery.wait();
    return [] {};
  };
  const auto add_routes = [&](Router& router, const std::shared_ptr<TaskQueue>& task_queue) {
    pool.emplace(task_queue);
    router.add_route("GET", "/job", [&](const RouteRequest& request) {
      pool->submit_job(*request.exchange, run_job, kMaxMessageBytes);
      request.exchange->add_cleanup([&] { ++closed_count; });
      ++request_count;
    });
  };
  server.reset();
  server = ApiServer::start({.control_socket = socket_path, .add_routes = add_routes}, node, node, nullptr).value();
  constexpr int kMaxJobCount = 4;
  for (int count = 1; count <= 20; ++count) {
    std::optional<RawConnection> connection(socket_path);
    connection->send_text("GET /job HTTP/1.1\r\n\r\n");
    EXPECT_TRUE(wait_until([&] { return request_count == count && started_count >= std::min(count, kMaxJobCount); }));
    connection.reset();
    EXPECT_TRUE(wait_until([&] { return closed_count == count; }));
  }
  RawConnection connection(socket_path);
  connection.send_text("GET /job HTTP/1.1\r\n\r\n");
  EXPECT_EQ(started_count, kMaxJobCount);
  disk_recovery.set_value();
  EXPECT_TRUE(wait_until([&] { return started_count == kMaxJobCount + 1; }));
  server.reset();
  pool.reset();
}

// While the handler blocks the server, one client connects and the handler's own leaves. The response then closes the
// old socket, the new one takes its state, and the old hangup is still queued.
TEST_F(RequestGuardTest, DepartingClientsCloseNoOtherConnection) {
  std::atomic<int> started_count = 0;
  std::atomic<int> released_count = 0;
  const auto add_routes = [&](Router& router, const std::shared_ptr<TaskQueue>&) {
    router.add_route("GET", "/block", [&](const RouteRequest& request) {
      ++started_count;
      wait_until([&] { return released_count == started_count; });
      request.exchange->send_response({204});
    });
  };
  server.reset();
  server = ApiServer::start({.control_socket = socket_path, .add_routes = add_routes}, node, node, nullptr).value();
  for (int count = 1; count <= 20; ++count) {
    std::optional<RawConnection> departing(socket_path);
    departing->send_text("GET /block HTTP/1.1\r\n\r\n");
    EXPECT_TRUE(wait_until([&] { return started_count == count; }));
    RawConnection waiting(socket_path);
    departing.reset();
    released_count = count;
    waiting.send_text("GET /absent HTTP/1.1\r\n\r\n");
    EXPECT_THAT(waiting.read_header(), StartsWith("HTTP/1.1 404"));
  }
  server.reset();
}

TEST_F(RequestGuardTest, ExceptionEndsOnlyItsRequest) {
  std::optional<WorkerPool> pool;
  const auto add_routes = [&](Router& router, const std::shared_ptr<TaskQueue>& task_queue) {
    const auto throw_error = [] { throw std::runtime_error("injected"); };
    pool.emplace(task_queue);
    task_queue->post_task(throw_error);
    router.add_route("GET", "/handler", [=](const RouteRequest&) { throw_error(); });
    router.add_route("GET", "/timeout",
                     [=](const RouteRequest& request) { request.exchange->set_timeout(0s, throw_error); });
    router.add_route("GET", "/worker", [&](const RouteRequest& request) {
      pool->submit_job(*request.exchange, []() -> Task { throw std::runtime_error("injected"); });
    });
  };
  server.reset();
  server = ApiServer::start({.control_socket = socket_path, .add_routes = add_routes}, node, node, nullptr).value();
  for (const char* path : {"/handler", "/timeout", "/worker"}) {
    EXPECT_THAT(exchange_header(fmt::format("GET {} HTTP/1.1\r\n\r\n", path)), StartsWith("HTTP/1.1 500")) << path;
  }
  EXPECT_EQ(send_request("GET", "/v1/status").status, 200);
  server.reset();
}

}  // namespace
}  // namespace kestrel
