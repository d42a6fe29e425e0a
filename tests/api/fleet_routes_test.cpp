#include "server_fixture.hpp"

namespace kestrel {
namespace {

using FleetRoutesTest = ServerFixture;

TEST_F(FleetRoutesTest, StatusMergesSummaryWithOwnMeasurements) {
  node.receive_summary("drone-4", make_drone_summary());
  const Json status = get_json("/v1/status");
  const Json& view = status["peers"][3]["node"];
  EXPECT_EQ(view["roster_version"], 3);
  EXPECT_EQ(view["streams"][0]["state"], "stopped");
  EXPECT_EQ(view["streams"][0]["cause"], "too_slow");
  EXPECT_EQ(view["streams"][0]["usable_rate_kbit"], 900);
  EXPECT_EQ(view["streams"][0]["received_rate_kbit"], 0);
  ASSERT_EQ(view["links"].size(), 4);  // Its radio and the post's radio-drone-4 are one link.
  EXPECT_EQ(view["links"][0], Json::parse(R"({"name": "radio", "type": "serial", "state": "alive",
      "commands_to_node": true, "commands_from_node": true, "metered": null})"));
  EXPECT_EQ(view["links"][1]["metered"]["state"], "near");
  EXPECT_EQ(status["fleet"]["metered_bytes"], 900'000);
}

TEST_F(FleetRoutesTest, PrioritiesChangeOnlyWithValidBody) {
  EXPECT_EQ(send_request("PATCH", "/v1/video", R"({"focus": ["drone-7"]})").status, 200);
  EXPECT_EQ(send_request("PATCH", "/v1/video", R"({"weights": {"drone-1": 2}})").status, 200);
  for (const std::string& body : std::vector<std::string>{
           "", "[]", "{}", R"({"focus": "drone-7"})", R"({"focus": [1]})", R"({"focus": [], "weight": {}})",
           R"({"weights": {"drone-1": 0}})", R"({"weights": {"drone-1": "2"}})", std::string(60'000, '[')}) {
    EXPECT_EQ(send_request("PATCH", "/v1/video", body).status, 400) << body.substr(0, 40);
  }
  EXPECT_EQ(send_request("PATCH", "/v1/video", R"({"focus": ["absent"]})").status, 404);
  EXPECT_EQ(send_request("PUT", "/v1/roster", "version = 2").status, 403);
  EXPECT_EQ(send_request("POST", "/v1/links/mesh/reset-allowance").status, 404);
  EXPECT_EQ(get_json("/v1/video"),
            Json::parse(R"({"version": 2, "issuer": "post-1", "focus": ["drone-7"], "weights": {"drone-1": 2}})"));
}

TEST_F(FleetRoutesTest, EventsArePagedAndFiltered) {
  const Json events = get_json("/v1/events")["events"];
  ASSERT_GT(events.size(), 4);
  EXPECT_EQ(events.back()["id"], get_json("/v1/status")["fleet"]["last_event_id"]);
  EXPECT_EQ(get_json("/v1/events?limit=1")["events"], Json::array({events.back()}));
  EXPECT_EQ(get_json("/v1/events?after=1&limit=2")["events"], Json::array({events[1], events[2]}));
  const Json filtered_events = get_json("/v1/events?node=engine-7")["events"];
  ASSERT_EQ(filtered_events.size(), 1);
  EXPECT_EQ(filtered_events[0]["transition"], "lost");
  for (const char* query : {"limit=1001", "after=-1", "after=x"}) {
    EXPECT_EQ(send_request("GET", fmt::format("/v1/events?{}", query)).status, 400) << query;
  }
}

}  // namespace
}  // namespace kestrel
