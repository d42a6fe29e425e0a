#include <list>
#include <set>

#include "api/bulk_routes.hpp"
#include "raw_connection.hpp"
#include "server_fixture.hpp"

namespace kestrel {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

std::size_t count_directory_entries(const char* path) {
  return std::distance(std::filesystem::directory_iterator(path), std::filesystem::directory_iterator());
}

TimePoint read_clock() { return std::chrono::time_point_cast<Duration>(std::chrono::steady_clock::now()); }

class BulkRoutesTest : public ServerFixture {
 protected:
  // Starts the store of drone-1, and a thread that plays the engine between the two stores.
  void connect_peer() {
    remote = start_store("remote", "post-1");
    engine_thread = std::jthread([this](const std::stop_token& stop) {
      const std::array handlers = {&bulk->get_channel_handler(), &remote->get_channel_handler()};
      for (ChannelHandler* handler : handlers) {
        handler->handle_channel_open(kPeerId, read_clock());
        handler->handle_channel_state(kPeerId, {.is_reachable = true}, read_clock());
      }
      Bytes buffer(1 << 18);
      for (std::size_t side = 0; !stop.stop_requested(); side ^= 1) {
        const std::size_t size = handlers[side]->read_channel_bytes(kPeerId, buffer, read_clock());
        if (size == 0) {
          std::this_thread::sleep_for(1ms);
        } else {
          handlers[side ^ 1]->write_channel_bytes(kPeerId, ByteView(buffer).first(size), read_clock(), read_clock());
        }
      }
    });
  }

  std::string post_from_peer(const std::string& stream, const std::string& text) {
    return format_message_id(remote->post_message({"post-1", stream}, Bytes(text.begin(), text.end())).value().id);
  }

  std::string post_message(const std::string& stream, std::string_view text) {
    return parse_json_response(send_request("POST", "/v1/outbox/drone-1/" + stream, text)).value().at("id");
  }

  std::unique_ptr<BulkService> remote;
  std::jthread engine_thread;
};

TEST_F(BulkRoutesTest, RepeatedKeyReturnsSameIdAcrossRestart) {
  const auto post_with_key = [&] {
    return send_request("POST", "/v1/outbox/drone-1/logs", "text", {{"idempotency-key", "k"}});
  };
  const HttpResponse first = post_with_key();
  EXPECT_EQ(first.status, 201);
  start_server();
  const HttpResponse second = post_with_key();
  EXPECT_EQ(second.status, 200);
  EXPECT_EQ(parse_json_response(second)->at("id"), parse_json_response(first)->at("id"));
  EXPECT_EQ(send_request("POST", "/v1/outbox/drone-1/logs", "other", {{"idempotency-key", "k"}}).status, 422);
}

TEST_F(BulkRoutesTest, MapsStoreErrorsToStatusCodes) {
  bulk_settings.max_bytes = 1 << 20;
  start_server();
  EXPECT_EQ(send_request("POST", "/v1/outbox/drone-1/logs", std::string(2 << 20, 'a')).status, 507);
  EXPECT_EQ(send_request("POST", "/v1/outbox/absent/logs").status, 404);
  EXPECT_EQ(send_request("POST", "/v1/outbox/drone-1/a%2Fb").status, 400);
  EXPECT_EQ(send_request("GET", "/v1/outbox/drone-1/logs/0000000000000001-1").status, 404);
  EXPECT_EQ(send_request("GET", "/v1/inbox/absent/logs?timeout_ms=600000").status, 404);
  bulk->stop();
  EXPECT_EQ(send_request("POST", "/v1/outbox/drone-1/logs").status, 503);
}

TEST(BulkErrorResponseTest, FullBacklogHasRetryAfter) {
  const HttpResponse response = make_bulk_error_response({BulkErrorCode::kBacklogFull, "full"});
  EXPECT_EQ(response.status, 429);
  EXPECT_EQ(find_header(response.headers, "Retry-After"), "1");
}

TEST_F(BulkRoutesTest, OutboxReportsDelivery) {
  const std::string target = "/v1/outbox/drone-1/logs/" + post_message("logs", "text");
  EXPECT_EQ(get_json(target)["state"], "stored");
  connect_peer();
  EXPECT_TRUE(wait_until([&] { return get_json(target)["state"] == "delivered"; }));
}

TEST_F(BulkRoutesTest, InboxThatMayBeAnOldCopyIsReadOnlyOnRequest) {
  connect_peer();
  post_from_peer("logs", "text");
  const HttpResponse first = send_request("GET", "/v1/inbox/drone-1/logs?timeout_ms=50000");
  EXPECT_FALSE(find_header(first.headers, "Kestrel-Possible-Repeat"));
  engine_thread = {};
  start_server();
  EXPECT_EQ(send_request("GET", "/v1/inbox/drone-1/logs").status, 204);
  const HttpResponse second = send_request("GET", "/v1/inbox/drone-1/logs?allow_repeats=true");
  EXPECT_EQ(second.body, first.body);
  EXPECT_EQ(find_header(second.headers, "Kestrel-Possible-Repeat"), "true");
  EXPECT_TRUE(wait_until([&] { return get_json("/v1/status")["bulk"]["peers"][0]["inbox_closed"] == true; }));
}

TEST_F(BulkRoutesTest, InboxRepeatsMessageUntilAcknowledged) {
  connect_peer();
  for (const std::string& text : {std::string("\0\r\n", 3), std::string(kMaxMessageBytes, 'a'), std::string()}) {
    const std::string id = post_from_peer("logs", text);
    for (int index = 0; index < 2; ++index) {
      const HttpResponse response = send_request("GET", "/v1/inbox/drone-1/logs?timeout_ms=50000");
      EXPECT_EQ(find_header(response.headers, "Kestrel-Message-Id"), id);
      EXPECT_TRUE(to_text(response.body) == text);
    }
    for (int index = 0; index < 2; ++index) {
      EXPECT_EQ(send_request("DELETE", "/v1/inbox/drone-1/logs/" + id).status, 204);
    }
  }
  EXPECT_EQ(send_request("GET", "/v1/inbox/drone-1/logs?timeout_ms=10").status, 204);
}

TEST_F(BulkRoutesTest, SlowReadersDelayNoOtherReadWhileNoTemporaryFileCanBeWritten) {
  server.reset();
  const ApiSettings settings{.control_socket = socket_path, .temporary_directory = directory.get_path("missing")};
  server = ApiServer::start(settings, node, node, bulk.get()).value();
  node.server = server.get();
  connect_peer();
  post_from_peer("logs", std::string(kMaxMessageBytes, 'a'));
  post_from_peer("orders", "urgent");
  std::list<RawConnection> readers;
  for (int index = 0; index < 4; ++index) {
    readers.emplace_back(socket_path).send_text("GET /v1/inbox/drone-1/logs?timeout_ms=50000 HTTP/1.1\r\n\r\n");
    EXPECT_THAT(readers.back().read_header(), StartsWith("HTTP/1.1 200"));
  }
  RawConnection request(socket_path);
  request.send_text("GET /v1/inbox/drone-1/orders?timeout_ms=50000 HTTP/1.1\r\n\r\n");
  // The readers progress, and have most of the message left at the end.
  for (int index = 0; index < 300 && !request.wait_for_input(100); ++index) {
    for (RawConnection& reader : readers) reader.read_bytes(4096);
  }
  ASSERT_TRUE(request.wait_for_input(0));
  EXPECT_THAT(request.read_header(), StartsWith("HTTP/1.1 200"));
  EXPECT_EQ(request.read_bytes(6), "urgent");
  EXPECT_EQ(send_request("GET", "/v1/inbox/drone-1/logs").body.size(), kMaxMessageBytes);
}

TEST_F(BulkRoutesTest, HundredsOfLongPollsShareThreadsAndEndWithTheirClients) {
  connect_peer();
  post_message("logs", "text");
  const std::size_t descriptor_count = count_directory_entries("/proc/self/fd");
  std::list<RawConnection> polls;
  for (int index = 0; index < 400; ++index) {
    polls.emplace_back(socket_path)
        .send_text(fmt::format("GET /v1/inbox/drone-1/s{}?timeout_ms=600000 HTTP/1.1\r\n\r\n", index % 200));
  }
  post_message("logs", "text");
  EXPECT_LT(count_directory_entries("/proc/self/task"), 80);

  const std::string id = post_from_peer("s199", "text");
  EXPECT_THAT(polls.back().read_header(), HasSubstr(id));
  EXPECT_THAT(std::next(polls.begin(), 199)->read_header(), HasSubstr(id));
  EXPECT_FALSE(polls.front().wait_for_input(0));
  polls.clear();
  EXPECT_TRUE(wait_until([&] { return count_directory_entries("/proc/self/fd") < descriptor_count + 20; }));
}

TEST_F(BulkRoutesTest, LongPollNeverMissesMessageThatRacesWithIt) {
  connect_peer();
  RawConnection connection(socket_path);
  for (int index = 0; index < 100; ++index) {
    const std::string id = post_from_peer("logs", "");
    std::this_thread::sleep_for(index * 30us);
    connection.send_text("GET /v1/inbox/drone-1/logs?timeout_ms=600000 HTTP/1.1\r\n\r\n");
    ASSERT_THAT(connection.read_header(), HasSubstr(id));
    send_request("DELETE", "/v1/inbox/drone-1/logs/" + id);
  }
}

TEST_F(BulkRoutesTest, ListsConcurrentPostsAcrossPages) {
  std::list<RawConnection> connections;
  for (int index = 0; index < 110; ++index) {
    connections.emplace_back(socket_path);
    for (int count = 0; count < 10; ++count) {
      connections.back().send_text("POST /v1/outbox/drone-1/logs HTTP/1.1\r\n\r\n");
    }
  }
  std::multiset<std::string> posted_ids;
  for (RawConnection& connection : connections) {
    for (int count = 0; count < 10; ++count) {
      ASSERT_THAT(connection.read_header(), StartsWith("HTTP/1.1 201"));
      posted_ids.insert(Json::parse(connection.read_until("\n")).at("id").get<std::string>());
    }
  }
  std::set<std::string> listed_ids;
  for (Json page = get_json("/v1/bulk/messages");;
       page = get_json("/v1/bulk/messages?cursor=" + page["next_cursor"].get<std::string>())) {
    for (const Json& message : page["messages"]) listed_ids.insert(message.at("id").get<std::string>());
    if (page["next_cursor"].is_null()) break;
  }
  EXPECT_TRUE(std::ranges::equal(listed_ids, posted_ids));
  EXPECT_EQ(get_json("/v1/bulk/streams")["streams"][0]["usage"]["stored"]["count"], 1100);
}

TEST_F(BulkRoutesTest, ReportsExpiryAtBothEndsAndRetriesOrPurges) {
  bulk_settings.lifetime = 50ms;
  start_server();
  const std::string target = "/v1/outbox/drone-1/logs/" + post_message("logs", "text");
  post_message("other", "text");
  ASSERT_TRUE(wait_until([&] { return get_json("/v1/bulk/messages?state=expired")["messages"].size() == 2; }));
  EXPECT_EQ(get_json("/v1/status")["promises"][2]["state"], "warning");
  bulk->update_settings({}, {{kPeerId, "drone-1"}});
  post_message("other", "unexpired");

  for (const char* mistake : {"?peer=", "?stram=other", "?state=expird"}) {
    EXPECT_EQ(send_request("POST", std::string("/v1/bulk/purge") + mistake).status, 400);
  }
  EXPECT_EQ(client.request_json("POST", "/v1/bulk/purge?stream=other")->at("count"), 1);
  EXPECT_EQ(client.request_json("POST", "/v1/bulk/retry?peer=drone-1")->at("count"), 1);

  connect_peer();
  EXPECT_TRUE(wait_until([&] { return get_json(target)["state"] == "delivered"; }));
  const std::string remote_path = directory.get_path("remote.sock");
  const auto remote_server = ApiServer::start({remote_path}, node, node, remote.get()).value();
  const HttpResponse response =
      ApiClient(remote_path).send_request({"GET", "/v1/inbox/post-1/other?timeout_ms=50000"}, 60s).value();
  EXPECT_EQ(to_text(response.body), "unexpired");
  EXPECT_EQ(find_header(response.headers, "Kestrel-Expired-Count"), "1");
}

TEST_F(BulkRoutesTest, RepeatsAReadThatExceedsItsReservation) {
  connect_peer();
  // Empty reads reduce the reservation to its minimum.
  for (int index = 0; index < 30; ++index) ASSERT_EQ(send_request("GET", "/v1/inbox/drone-1/logs").status, 204);
  const Bytes payload(kMaxMessageBytes / 4, 'x');
  ASSERT_TRUE(remote->post_message({"post-1", "logs"}, payload));
  ASSERT_TRUE(bulk->read_inbox({"drone-1", "logs"}, 60s, payload.size()).value());
  EXPECT_EQ(bulk->read_inbox({"drone-1", "logs"}, 0s, payload.size() - 1).error().code, BulkErrorCode::kTooLarge);
  EXPECT_TRUE(send_request("GET", "/v1/inbox/drone-1/logs").body == payload);
}

}  // namespace
}  // namespace kestrel
