#include <list>

#include "../support/external_program.hpp"
#include "api/snapshot.hpp"
#include "raw_connection.hpp"
#include "server_fixture.hpp"

namespace kestrel {
namespace {

using testing::HasSubstr;
using testing::StartsWith;
using NodeRoutesTest = ServerFixture;

TEST_F(NodeRoutesTest, StatusDescribesPeersPathsAndPromises) {
  Json status = get_json("/v1/status");
  ASSERT_EQ(status["peers"].size(), 52);
  Json& peer = status["peers"][1];
  EXPECT_EQ(peer, get_json("/v1/peers/drone-2"));
  EXPECT_EQ(peer["deadlines_ms"]["voice"], 150);
  EXPECT_EQ(peer["guaranteed_ages_ms"]["command"], 95);
  EXPECT_EQ(peer["wall_clock"], "unused");
  EXPECT_EQ(peer["paths"][2]["min_round_trip_ms"], 601);
  EXPECT_EQ(peer["paths"][2]["avoided_by"]["video"], "too slow for the deadline");
  EXPECT_EQ(peer["streams"][0]["protection"], "none");
  EXPECT_TRUE(status["peers"][20]["silence_ms"].is_null());
  EXPECT_EQ(status["classes"]["video"]["dropped_packets"], Json({{"shed", 1234}}));
  EXPECT_EQ(status["promises"][0]["summary"], "cannot hold for 3 of 52 peers (2 unreachable, 1 on inadequate links)");
  EXPECT_EQ(status["alerts"].size(), 7);

  node.modify_status([](EngineStatus& engine) { engine = {.peers = {make_healthy_peer("drone-1")}}; });
  status = get_json("/v1/status");
  EXPECT_EQ(status["promises"][0]["state"], "holding");
  EXPECT_EQ(status["alerts"], Json::array());
}

TEST_F(NodeRoutesTest, IdlePeerIsNoAlertAndDoesNotFailThePromise) {
  node.modify_status([](EngineStatus& engine) {
    engine = {.peers = {make_healthy_peer("drone-1"), {.name = "spare", .is_idle = true}}};
  });
  Json status = get_json("/v1/status");
  EXPECT_EQ(status["peers"][1]["contact"], "idle");
  EXPECT_EQ(status["promises"][0]["summary"], "holds for every peer that is not idle");
  EXPECT_EQ(status["alerts"], Json::array());
}

TEST_F(NodeRoutesTest, AnAlertNamesAPeerThatHasMessagesAndIsNotConfigured) {
  ASSERT_EQ(send_request("POST", "/v1/outbox/drone-1/orders").status, 201);
  node.modify_status([](EngineStatus& engine) { engine = {.peers = {make_healthy_peer("drone-2")}}; });
  const auto get_alert_peers = [&] {
    for (const Json status = get_json("/v1/status"); const Json& alert : status["alerts"]) {
      if (alert["message"] == "messages wait for a peer that is not configured") return alert["peers"];
    }
    return Json();
  };
  EXPECT_TRUE(wait_until([&] { return get_alert_peers() == Json({"drone-1"}); }));
  node.modify_status([](EngineStatus& engine) { engine = {.peers = {make_healthy_peer("drone-1")}}; });
  EXPECT_EQ(get_alert_peers(), Json());
}

TEST_F(NodeRoutesTest, LinkWithSeveralPathsIsAliveWhileOneIs) {
  for (const std::size_t live_index : {0, 1}) {
    node.modify_status([&](EngineStatus& engine) {
      engine.peers[0].paths.assign(2, {.link_name = "wan", .state = PathState::kDead});
      engine.peers[0].paths[live_index].state = PathState::kAlive;
    });
    const Bytes body = send_request("GET", "/metrics").body;
    EXPECT_THAT(std::string(body.begin(), body.end()),
                testing::HasSubstr("kestrel_path_alive{peer=\"drone-1\",link=\"wan\"} 1\n"));
  }
}

TEST(MetricFormatTest, ProblemOfTheFileServiceIsNoDaemonProblem) {
  Snapshot snapshot({}, std::make_shared<FleetStatus>());
  snapshot.daemon.problems = {{.topic = Topic::kDaemon}, {.topic = Topic::kBulk}};
  EXPECT_THAT(format_metrics(snapshot), testing::HasSubstr("\nkestrel_daemon_problems 1\n"));
}

TEST_F(NodeRoutesTest, OneAlertNamesAllPeersThatCannotHoldCommands) {
  node.modify_status([](EngineStatus& engine) {
    engine.peers[5].command_warning = "half will miss";
    engine.peers[5].predicted_command_miss_ratio = 0.5;
  });
  Json alert = get_json("/v1/status")["alerts"][2];
  EXPECT_EQ(alert["peers"], Json({"drone-6", "drone-3"}));
  EXPECT_EQ(alert["message"], "P1 cannot hold; the worst is drone-6: half will miss");
}

TEST_F(NodeRoutesTest, LinksAreNotBlamedForAPeerThatMayHaveStopped) {
  for (const bool is_unanswered : {true, false}) {
    node.modify_status([&](EngineStatus& engine) {
      engine = make_fleet_status();
      engine.peers = {engine.peers[2]};
      engine.peers[0].is_unanswered = is_unanswered;
    });
    Json status = get_json("/v1/status");
    EXPECT_EQ(status["peers"][0]["contact"], is_unanswered ? "unanswered" : "connected");
    EXPECT_EQ(status["alerts"].dump().find("restore a fast link") == std::string::npos, is_unanswered);
    EXPECT_EQ(status["links"][0]["silent"], true);
    EXPECT_EQ(status["links"][2]["silent"], false);
  }
}

TEST_F(NodeRoutesTest, ConcurrentRequestsShareOneSnapshot) {
  node.is_paused = true;
  std::list<RawConnection> connections;
  for (const char* path : {"/v1/status", "/metrics", "/v1/status", "/v1/status"}) {
    connections.emplace_back(socket_path).send_text(fmt::format("GET {} HTTP/1.1\r\n\r\n", path));
  }
  connections.pop_front();
  for (int index = 0; index < 2; ++index) EXPECT_EQ(send_request("GET", "/v1/inbox/drone-1/logs").status, 204);
  ASSERT_TRUE(wait_until([&] { return node.status_request_count > 0; }));
  EXPECT_EQ(node.status_request_count, 1);
  node.resume_status();
  for (RawConnection& connection : connections) EXPECT_THAT(connection.read_header(), StartsWith("HTTP/1.1 200"));
}

TEST_F(NodeRoutesTest, StatusCallbackMayOutliveServer) {
  node.is_paused = true;
  RawConnection connection(socket_path);
  connection.send_text("GET /v1/status HTTP/1.1\r\n\r\n");
  ASSERT_TRUE(wait_until([&] { return node.status_request_count > 0; }));
  server.reset();
  node.resume_status();
  EXPECT_EQ(connection.read_header(), "");
}

TEST_F(NodeRoutesTest, PingReportsEachOutcome) {
  EXPECT_EQ(
      client.request_json("POST", "/v1/peers/drone-1/ping?class=position&link=satellite&timeout_ms=60000").value(),
      Json({{"round_trip_ms", 22}, {"link", "satellite"}}));
  EXPECT_EQ(send_request("POST", "/v1/peers/drone-1/ping?link=lte&timeout_ms=10").status, 504);
  EXPECT_EQ(send_request("POST", "/v1/peers/engine-7/ping").status, 503);
  EXPECT_EQ(send_request("POST", "/v1/peers/drone-1/ping?link=absent").status, 404);
  EXPECT_EQ(send_request("POST", "/v1/peers/absent/ping").status, 404);
  EXPECT_EQ(send_request("POST", "/v1/peers/drone-1/ping?class=bulk").status, 400);
}

TEST_F(NodeRoutesTest, VideoRateStreamFollowsPeerUntilItIsRemoved) {
  EXPECT_EQ(send_request("GET", "/v1/peers/absent/video-rate").status, 404);
  RawConnection connection(socket_path);
  connection.send_text("GET /v1/peers/drone-1/video-rate?interval_ms=20 HTTP/1.1\r\n\r\n");
  EXPECT_THAT(connection.read_header(), HasSubstr("application/x-ndjson"));
  EXPECT_EQ(connection.read_until("\n"), "{\"connected\":true,\"usable_video_rate_kbit\":4200}\n");
  node.modify_status([](EngineStatus& engine) { engine.peers[0].usable_video_rate_kbit = 900; });
  ASSERT_TRUE(wait_until([&] { return connection.read_until("\n").ends_with(":900}\n"); }));
  node.modify_status([](EngineStatus& engine) { engine.peers.clear(); });
  EXPECT_TRUE(wait_until([&] { return connection.read_until("\n").empty(); }));
}

class MetricsTest : public ServerFixture {
 protected:
  std::string get_metrics() {
    node.modify_status([](EngineStatus& engine) { engine.peers[0].name = "a\"b\\c"; });
    return std::string(to_text(send_request("GET", "/metrics").body));
  }
};

TEST_F(MetricsTest, HoldsValuesAndEveryNameThatAlertRulesUse) {
  const std::string text = get_metrics();
  for (const char* sample :
       {R"(kestrel_dropped_packets_total{class="video",reason="shed"} 1234)",
        R"(kestrel_peer_connected{peer="a\"b\\c"} 1)", R"(kestrel_peer_command_promise_holds{peer="drone-3"} 0)",
        R"(kestrel_streams{peer="drone-2",protection="none"} 1)",
        R"(kestrel_path_min_round_trip_seconds{peer="drone-2",link="satellite"} 0.601)"}) {
    EXPECT_THAT(text, HasSubstr(fmt::format("\n{}\n", sample)));
  }
  EXPECT_THAT(text, testing::Not(HasSubstr("10.99.0.1:40000")));
  const ProgramResult matches = run_external_program({"grep", "-o", "kestrel_[a-z_]*", KESTREL_ALERT_RULES});
  ASSERT_EQ(matches.exit_status, 0);
  std::istringstream names(matches.output);
  for (std::string name; names >> name;) EXPECT_THAT(text, HasSubstr(fmt::format("# TYPE {} ", name)));
}

// Debian's prometheus package starts a server, so scripts/lint installs it for CI and scripts/test does not.
TEST_F(MetricsTest, PassesPromtool) {
  if (run_external_program({"promtool", "--version"}).exit_status != 0) GTEST_SKIP() << "promtool is not installed";
  const ProgramResult metrics = run_external_program({"promtool", "check", "metrics"}, get_metrics());
  EXPECT_EQ(metrics.exit_status, 0) << metrics.error;
  const ProgramResult rules = run_external_program({"promtool", "check", "rules", KESTREL_ALERT_RULES});
  EXPECT_EQ(rules.exit_status, 0) << rules.error;
}

}  // namespace
}  // namespace kestrel
