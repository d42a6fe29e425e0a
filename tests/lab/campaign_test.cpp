// The models and checks for large, moving fleets. Each check is shown a planted violation.
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "lab/motion.hpp"
#include "lab/route_graph.hpp"
#include "scripted_testbed.hpp"

namespace kestrel::lab {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// The nodes n0-1, n1-1 and so on, which are mutual peers. Each hears only the next and the previous one.
std::string make_chain_text(int node_count, std::string_view medium_keys, std::string_view other_keys = {}) {
  std::string groups;
  for (int index = 0; index < node_count; ++index) {
    groups += fmt::format(R"({{ name = "n{}", media = "air", area = {{ x_m = {} }} }},)", index, 100 * index);
  }
  return fmt::format(R"(duration_s = 10
    group = [{}]
    medium = [{{ name = "air", type = "shared", range_m = 150, {} }}]
    peering = [{{ nodes = "*", peers = "n*" }}]
    {})",
                     groups, medium_keys, other_keys);
}

constexpr std::string_view kFastHops = "rate_kbit = 50000, delay_ms = 7";

bool is_between(const ScriptedTestbed& testbed, LabTime start_time, LabTime end_time) {
  return testbed.queue.get_time() >= start_time && testbed.queue.get_time() < end_time;
}

// Delivers the payload after 20 ms to each listener for which `is_delivered` holds.
void deliver_to_listeners(ScriptedTestbed& testbed, const Stream& stream, ByteView payload,
                          const std::function<bool(NodeIndex)>& is_delivered) {
  for (std::size_t index = 0; index < stream.destinations.size(); ++index) {
    if (is_delivered(stream.destinations[index])) testbed.schedule_arrival(stream, payload, 20ms, index);
  }
}

Metrics run_eight_hop_commands(std::string_view medium_keys, Duration delay, std::string_view events = {}) {
  ScriptedTestbed testbed(make_chain_text(9, medium_keys,
                                          fmt::format(R"(event = [{}]
    flow = [{{ class = "command", from = "n0", to = "n8", rate_hz = 50, payload_bytes = 5, stop_s = 8 }}])",
                                                      events)));
  testbed.on_payload = [&](const Stream& stream, ByteView payload) {
    testbed.schedule_arrival(stream, payload, delay);
  };
  return testbed.run_scenario();
}

TEST(LongRoutes, HoldsEightFastHopsToTheShortDeadline) {
  const Metrics metrics = run_eight_hop_commands(kFastHops, 81ms);
  EXPECT_EQ(metrics.at("command.late_count"), 400);
  EXPECT_EQ(metrics.at("command.counted_count"), 300);
  EXPECT_EQ(metrics.at("command.left_out_ratio"), 0);
}

TEST(LongRoutes, HoldsASlowRouteToItsDelayAndAMargin) {
  for (const auto& [delay, ratio] : {std::pair(179ms, 1), {181ms, 0}}) {
    const Metrics metrics = run_eight_hop_commands("rate_kbit = 50000, delay_ms = 10", delay);
    EXPECT_EQ(metrics.at("command.worst_route_on_time_ratio"), ratio);
    EXPECT_EQ(metrics.at("command.worst_on_time_ratio"), 1);
  }
}

TEST(LongRoutes, ReportsTheShareThatAPartitionLeavesOut) {
  const Metrics metrics = run_eight_hop_commands(kFastHops, 60ms, R"({ at_s = 6.5, action = "kill", nodes = "n4" })");
  EXPECT_NEAR(metrics.at("command.left_out_ratio"), 1.58 / 6, 0.005);
}

RC_GTEST_PROP(RouteGraph, AgreesWithFloydWarshall, ()) {
  const auto count = *rc::gen::inRange<NodeIndex>(2, 10);
  NodeSet relays(count, *rc::gen::inRange(0U, 1U << count) | *rc::gen::inRange(0U, 1U << count));
  std::vector<RouteGraph::EdgeList> edges(count);
  std::vector delays_ms(count, std::vector<double>(count, INFINITY));
  for (NodeIndex from = 0; from < count; ++from) {
    for (NodeIndex to = 0; to < count; ++to) {
      const int value = *rc::gen::resize(100, rc::gen::inRange(1, 30));
      if (from != to && value < 9) edges[from].push_back({to, delays_ms[from][to] = value});
    }
  }
  for (NodeIndex relay = 0; relay < count; ++relay) {
    for (NodeIndex from = 0; from < count && relays[relay]; ++from) {
      for (NodeIndex to = 0; to < count; ++to) {
        delays_ms[from][to] = std::min(delays_ms[from][to], delays_ms[from][relay] + delays_ms[relay][to]);
      }
    }
  }
  RouteGraph graph([&](NodeIndex node) { return edges[node]; }, relays);
  for (NodeIndex from = 0; from < count; ++from) {
    for (NodeIndex to = 0; to < count; ++to) {
      if (from == to) continue;
      RC_ASSERT(graph.get_delay_ms(from, to) == delays_ms[from][to]);
      RC_ASSERT(graph.get_reachable_nodes(from)[to] == std::isfinite(delays_ms[from][to]));
    }
  }
}

TEST(Groups, FlowsThatNameOneGroupShareItsAddress) {
  const auto make_text = [](std::string_view second_listeners) {
    return make_chain_text(
        4, kFastHops,
        fmt::format(R"(flow = [
      {{ class = "voice", from = ["n0", "n1"], to = "*", {0}, group = "all" }},
      {{ class = "voice", from = "n2", to = "{1}", {0}, group = "all" }},
      {{ class = "voice", from = "n2", to = "*", {0}, group = "other" }}])",
                    R"(addressing = "multicast", rate_hz = 1, payload_bytes = 9)", second_listeners));
  };
  const Topology topology = make_topology(make_text("*"));
  EXPECT_EQ(topology.streams[0].destination_endpoint.address, topology.streams[2].destination_endpoint.address);
  EXPECT_EQ(make_engine_settings(topology, 3).groups.size(), 2);
  EXPECT_THAT(parse_scenario(make_text("n3"), "test.toml").error().message, HasSubstr("another flow of its group"));
}

TEST(Groups, NamesTheWorstListenerAndViewer) {
  ScriptedTestbed testbed(make_chain_text(4, kFastHops, R"(flow = [
    { class = "voice", from = ["n0", "n1"], to = "*", addressing = "multicast", rate_hz = 10, payload_bytes = 9 },
    { class = "video", from = "n0", to = "*", addressing = "multicast", rate_kbit = 100, gop_frames = 1 }])"));
  testbed.on_payload = [&](const Stream& stream, ByteView payload) {
    const NodeIndex deaf_node = stream.traffic_class == TrafficClass::kVoice ? 3 : 2;
    deliver_to_listeners(testbed, stream, payload, [&](NodeIndex node) {
      return node != deaf_node || stream.source != 0 || !is_between(testbed, 4s, 8s);
    });
  };
  const Report report = testbed.run_and_report();
  EXPECT_EQ(report.metrics.at("voice.worst_listener_on_time_ratio"), 0.75);
  EXPECT_EQ(report.worst_cases.at("voice.worst_listener_on_time_ratio"), "n3-1");
  EXPECT_EQ(report.metrics.at("video.worst_viewer_decodable_ratio"), 0.5);
  EXPECT_EQ(report.worst_cases.at("video.worst_viewer_decodable_ratio"), "n2-1");
  EXPECT_NEAR(report.metrics.at("video.max_connected_freeze_ms"), 4000, 1);
}

TEST(Groups, LeavesSilenceOutOfABlackoutAndAnOutageOutOfAFreeze) {
  ScriptedTestbed testbed(make_chain_text(2, kFastHops, R"(flow = [
    { class = "voice", from = "n0", to = "n1", rate_hz = 50, payload_bytes = 9, talk_s = 0.2, silence_s = 1, stop_s = 6 },
    { class = "video", from = "n0", to = "n1", rate_kbit = 100 }]
    event = [{ at_s = 8, action = "kill", nodes = "n1" }])"));
  testbed.on_payload = [](const Stream&, ByteView) {};
  const Metrics metrics = testbed.run_scenario();
  EXPECT_NEAR(metrics.at("voice.max_blackout_ms"), 20 * (metrics.at("voice.missed_count") - 1), 1);
  EXPECT_NEAR(metrics.at("video.max_connected_freeze_ms"), 5800, 40);
  EXPECT_NEAR(metrics.at("video.max_freeze_ms"), 8000, 40);
}

const char* const kPositions =
    R"(flow = [{ class = "position", from = "*", to = "*", local = "n0", sampled_senders = 1,)"
    R"( addressing = "multicast", group = "all", rate_hz = 10, payload_bytes = 9 }])";

TEST(PositionAges, FindsTheStalePairOfASampledOrOtherSender) {
  for (const StreamIndex stale_stream : {0, 1}) {
    ScriptedTestbed testbed(make_chain_text(5, kFastHops, kPositions));
    const Stream& stale = testbed.topology.streams[stale_stream];
    testbed.on_payload = [&](const Stream& stream, ByteView payload) {
      deliver_to_listeners(testbed, stream, payload, [&](NodeIndex node) {
        return &stream != &stale || node != stale.destinations.back() || !is_between(testbed, 4s, 7s);
      });
    };
    const Report report = testbed.run_and_report();
    EXPECT_NEAR(report.metrics.at("position.max_position_age_ms"), 3120, 1);
    EXPECT_EQ(report.worst_cases.at("position.max_position_age_ms"),
              testbed.topology.format_pair(stale.source, stale.destinations.back()));
    EXPECT_NEAR(report.metrics.at("position.max_local_position_age_ms"), 120, 1);
    EXPECT_NEAR(report.metrics.at("position.p50_position_age_ms"), 120, 1);
  }
}

TEST(PositionAges, StopsDuringAPartitionAndContinuesAfterIt) {
  ScriptedTestbed testbed(make_chain_text(5, kFastHops,
                                          fmt::format(R"({}
    event = [{{ at_s = 3, action = "down", medium = "air" }}, {{ at_s = 6, action = "up", medium = "air" }}])",
                                                      kPositions)));
  testbed.on_payload = [](const Stream&, ByteView) {};
  const Metrics metrics = testbed.run_scenario();
  EXPECT_EQ(metrics.at("position.max_position_age_ms"), 5000);
  EXPECT_EQ(metrics.at("position.p50_position_age_ms"), 5000);
}

TEST(SafetyChecker, CountsEachKindOfViolation) {
  ScriptedTestbed testbed(make_chain_text(3, kFastHops, kPositions));
  int index = 0;
  testbed.on_payload = [&](const Stream& stream, ByteView payload) {
    if (stream.index != 2) return;
    Bytes copy(payload.begin(), payload.end());
    ++index;
    if (index == 10) copy.back() ^= 1;
    if (index == 20) testbed.schedule_arrival(stream, copy, 30ms, 1);
    if (index == 21) testbed.schedule_arrival(stream, copy, 7s, 1);
    testbed.schedule_arrival(stream, copy, index == 30 ? 150ms : index == 100 ? 2001ms : 20ms, 1);
  };
  const Metrics metrics = testbed.run_scenario();
  EXPECT_EQ(metrics.at("position.corrupt_count"), 1);
  EXPECT_EQ(metrics.at("position.duplicate_count"), 1);
  EXPECT_EQ(metrics.at("position.reordered_count"), 1);
  EXPECT_EQ(metrics.at("position.late_count"), 2);
}

TEST(Destruction, NeverRestartsTheNodeAndCountsItsMessagesAsStranded) {
  ScriptedTestbed testbed(make_chain_text(3, kFastHops, R"(
    flow = [{ class = "bulk", from = "n0", to = ["n1", "n2"], message_bytes = 1000, rate_kbit = 80 }]
    event = [{ at_s = 6, action = "destroy", nodes = "n2" }, { at_s = 7, action = "start" }])"));
  testbed.on_message = [&](const Stream& stream, int index, const Bytes& body) {
    testbed.experiment.handle_submit_result(stream, SubmitResult::kConfirmed);
    if (index < (stream.destinations[0] == 2 ? 60 : 99)) testbed.experiment.handle_bulk_message(stream, body, {});
  };
  const Metrics metrics = testbed.run_scenario();
  EXPECT_THAT(testbed.host_calls, ElementsAre("2 running false"));
  EXPECT_EQ(metrics.at("bulk.stranded_count"), 40);
  EXPECT_EQ(metrics.at("bulk.lost_count"), 1);
}

TEST(Destruction, MessagesForTheRoleMayRepeatOnlyMarkedAndAtAnotherPost) {
  ScriptedTestbed testbed(R"(
    duration_s = 10
    group = [{ name = "engine", media = ["lte"] }, { name = "post", count = 2, media = ["lte"] }]
    medium = [{ name = "lte", type = "access", wired = "post", rate_kbit = 5000, delay_ms = 35 }]
    flow = [{ class = "bulk", from = "engine", to = "post", addressing = "anycast", message_bytes = 1000, rate_kbit = 80 }]
    event = [{ at_s = 6, action = "destroy", nodes = "post-1" }])");
  testbed.on_message = [&](const Stream& stream, int index, const Bytes& body) {
    const auto deliver_copy = [&](NodeIndex node, bool is_marked) {
      testbed.experiment.handle_bulk_message(stream, body, {0, is_marked, node});
    };
    testbed.experiment.handle_submit_result(stream, SubmitResult::kConfirmed);
    if (index != 70) deliver_copy(index < 50 ? 1 : 2, index == 20);
    if (index == 10 || index == 20 || index == 30) deliver_copy(2, index == 10);
    if (index == 40) deliver_copy(1, true);
  };
  const Metrics metrics = testbed.run_scenario();
  EXPECT_EQ(metrics.at("bulk.repeat_count"), 2);
  EXPECT_EQ(metrics.at("bulk.duplicate_count"), 2);
  EXPECT_EQ(metrics.at("bulk.lost_count"), 1);
  EXPECT_EQ(metrics.at("bulk.stranded_count"), 0);
}

TEST(Membership, MeasuresASlowJoinAndASlowRevocation) {
  ScriptedTestbed testbed(make_chain_text(4, kFastHops, R"(
    flow = [{ class = "command", from = ["n0", "n3"], to = "n1", rate_hz = 100, payload_bytes = 9 },
            { class = "command", from = "n1", to = "n0", rate_hz = 100, payload_bytes = 9 }]
    event = [{ at_s = 3, action = "join", nodes = "n0" }, { at_s = 5, action = "revoke", nodes = "n3" }])"));
  testbed.on_payload = [&](const Stream& stream, ByteView payload) {
    const bool is_delivered =
        stream.source == 3 ? is_between(testbed, 0s, 7s) : is_between(testbed, stream.source == 0 ? 3s : 4s, 10s);
    if (is_delivered) testbed.schedule_arrival(stream, payload, 20ms);
  };
  const Metrics metrics = testbed.run_scenario();
  EXPECT_THAT(testbed.host_calls, ElementsAre("0 unlists []", "1 unlists []", "2 unlists []", "3 unlists []",
                                              "0 running true", "0 unlists [3]", "1 unlists [3]", "2 unlists [3]"));
  EXPECT_NEAR(metrics.at("membership.max_join_ms"), 1025, 5);
  EXPECT_NEAR(metrics.at("membership.max_revocation_ms"), 1995, 5);
  EXPECT_EQ(metrics.at("membership.max_edit_count"), 3);
  EXPECT_EQ(metrics.at("command.worst_on_time_ratio"), 1);
  EXPECT_EQ(make_engine_settings(testbed.topology, 1, testbed.topology.scenario.joining_nodes).peers.size(), 2);
}

const char* const kRover = R"(duration_s = 60
  group = [{ name = "rover", media = "air", area = { x_m = -50, width_m = 400, height_m = 10 }, speed_m_s = 40 },
           { name = "post", media = "air", area = {} }]
  medium = [{ name = "air", type = "shared", rate_kbit = 1000, range_m = 150 }]
  flow = [{ class = "command", from = "post", to = "rover", rate_hz = 10, payload_bytes = 9 }])";

TEST(Motion, KeepsANodeInItsAreaAndBelowItsSpeed) {
  const Topology topology = make_topology(kRover);
  Motion motion(topology.scenario);
  double total_distance_m = 0;
  for (int step = 0; step < 1000; ++step) {
    const Point before = motion.get_position(0);
    motion.advance_nodes(kMotionInterval);
    const Point after = motion.get_position(0);
    const double distance_m = std::hypot(after.x_m - before.x_m, after.y_m - before.y_m);
    ASSERT_LE(distance_m, 20.001);
    ASSERT_TRUE(after.x_m >= -50 && after.x_m <= 350 && after.y_m >= 0 && after.y_m <= 10);
    ASSERT_EQ(motion.find_neighbors(topology.scenario.media[0])[1].size(), std::hypot(after.x_m, after.y_m) <= 150);
    total_distance_m += distance_m;
  }
  EXPECT_GT(total_distance_m, 18'000);
}

TEST(Motion, CountsAPairOnlyWhileTheMediumCarriesItsPackets) {
  ScriptedTestbed testbed(kRover);
  const Stream& stream = testbed.topology.streams[0];
  testbed.on_payload = [&](const Stream&, ByteView payload) {
    testbed.experiment.send_link_bytes(1, 0, make_udp_packet(get_endpoint(1), get_endpoint(0), payload, 0));
  };
  testbed.on_delivery = [&](const LinkDelivery& delivery) {
    testbed.schedule_arrival(stream, parse_ipv4_packet(delivery.bytes)->segment.subspan(kUdpHeaderBytes), 0s);
  };
  const Metrics metrics = testbed.run_scenario();
  EXPECT_EQ(metrics.at("command.on_time_ratio"), 1);
  EXPECT_NEAR(metrics.at("command.left_out_ratio"), 0.5, 0.3);
  EXPECT_LT(testbed.deliveries.size(), 500);
}

// Each sender offers packets of 10 ms to its next node. Returns how many of each sender's arrive in one second.
std::vector<double> count_chain_deliveries(std::string_view medium_keys, const NodeList& senders) {
  ScriptedTestbed testbed(make_chain_text(9, fmt::format("rate_kbit = 800, {}", medium_keys)));
  for (const NodeIndex node : senders) testbed.schedule_packets(0s, node, get_endpoint(node + 1), 1000, 200);
  testbed.queue.run_until(1s);
  std::vector<double> counts;
  for (const NodeIndex node : senders) counts.push_back(count_packets_from(testbed, node, 1s));
  return counts;
}

TEST(SpatialReuse, LetsSendersWithNoCommonListenerTransmitTogether) {
  EXPECT_THAT(count_chain_deliveries("node_queues = true", {0, 3}), ElementsAre(50, 50));
  EXPECT_THAT(count_chain_deliveries("spatial_reuse = true", {0, 3}), ElementsAre(100, 100));
  EXPECT_THAT(count_chain_deliveries("spatial_reuse = true", {0, 2}), ElementsAre(50, 50));
}

TEST(SpatialReuse, StarvesNoSenderOfAChain) {
  EXPECT_THAT(count_chain_deliveries("spatial_reuse = true", {0, 2, 4}), ElementsAre(50, 50, 49));
  EXPECT_THAT(count_chain_deliveries("spatial_reuse = true", {0, 1, 2, 3, 4, 5, 6, 7}), testing::Each(testing::Ge(24)));
}

TEST(CampaignKeys, RefusesInvalidValues) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {make_scenario_text(R"(type = "shared", rate_kbit = 1, range_m = 5)"), "drone-1 has no area"},
      {make_chain_text(2, "rate_kbit = 1, spatial_reuse = true, dscp_priority = true"), "cannot be combined"},
      {make_chain_text(2, kFastHops, R"(event = [{ at_s = 1, action = "destroy" }])"), "nodes: this key is required"},
      {make_chain_text(2, kFastHops, R"(event = [{ at_s = 1, action = "join", nodes = "x*" }])"), "no group or node"},
      {make_chain_text(2, kFastHops, R"(event = [{ at_s = 1, action = "revoke", nodes = "n0" }]
         flow = [{ class = "bulk", from = "n0", to = "n1", message_bytes = 8 }])"),
       "n0-1 is an end of a bulk flow"},
      {make_chain_text(2, kFastHops,
                       R"(flow = [{ class = "position", from = "n0", to = "n1", local = "n0", rate_hz = 1,)"
                       R"( payload_bytes = 4 }])"),
       "only nodes that `to` selects"},
  };
  for (const auto& [text, message] : cases) {
    const Result<Scenario> scenario = parse_scenario(text, "test.toml");
    ASSERT_FALSE(scenario) << message;
    EXPECT_THAT(scenario.error().message, HasSubstr(message));
  }
}

}  // namespace
}  // namespace kestrel::lab
