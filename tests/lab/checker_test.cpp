// Each test breaks one promise on purpose, and expects the checkers to count it.
#include "scripted_testbed.hpp"

namespace kestrel::lab {
namespace {

using testing::HasSubstr;

constexpr std::string_view kMesh = R"(type = "shared", rate_kbit = 50000, delay_ms = 20)";
const char* const kCommands =
    R"(flow = [{ class = "command", from = "post", to = "drone", rate_hz = 50, payload_bytes = 5 }])";

std::string add_events(const char* flows, std::string_view events) {
  return make_scenario_text(kMesh, fmt::format("{}\nevent = [{}]", flows, events));
}

bool is_between(const ScriptedTestbed& testbed, LabTime start_time, LabTime end_time) {
  return testbed.queue.get_time() >= start_time && testbed.queue.get_time() < end_time;
}

TEST(PacketChecker, ReportsTheWorstPairAndItsGap) {
  ScriptedTestbed testbed(make_scenario_text(kMesh, kCommands));
  testbed.on_payload = [&](const Stream& stream, ByteView payload) {
    if (stream.destinations[0] == 0 && (is_between(testbed, 0s, 1s) || is_between(testbed, 5s, 5200ms))) return;
    testbed.schedule_arrival(stream, payload, 80ms);
  };
  const Metrics metrics = testbed.run_scenario();
  EXPECT_EQ(metrics.at("command.counted_count"), 800);
  EXPECT_DOUBLE_EQ(metrics.at("command.on_time_ratio"), 790.0 / 800);
  EXPECT_DOUBLE_EQ(metrics.at("command.worst_on_time_ratio"), 390.0 / 400);
  EXPECT_NEAR(metrics.at("command.max_gap_ms"), 220, 0.01);
  EXPECT_EQ(metrics.at("command.p50_ms"), 80);
  EXPECT_TRUE(has_passed(evaluate_report(testbed.topology.scenario, {metrics})));
}

TEST(PacketChecker, CountsEachKindOfViolation) {
  ScriptedTestbed testbed(make_scenario_text(kMesh, kCommands));
  int index = 0;
  testbed.on_payload = [&](const Stream& stream, ByteView payload) {
    if (stream.index != 0) return;
    Bytes copy(payload.begin(), payload.end());
    ++index;
    if (index == 10) copy.back() ^= 1;
    if (index == 11) copy.resize(2);
    if (index == 20) testbed.schedule_arrival(stream, copy, 1s);
    if (index == 21) testbed.schedule_arrival(stream, copy, 8s);
    testbed.schedule_arrival(stream, copy, index == 30 ? 50ms : index == 500 ? 80001us : 20ms);
  };
  const Metrics metrics = testbed.run_scenario();
  EXPECT_EQ(metrics.at("command.corrupt_count"), 2);
  EXPECT_EQ(metrics.at("command.duplicate_count"), 1);
  EXPECT_EQ(metrics.at("command.reordered_count"), 1);
  EXPECT_EQ(metrics.at("command.late_count"), 2);
  EXPECT_EQ(metrics.at("command.worst_on_time_ratio"), 0);
  EXPECT_GT(metrics.at("command.max_gap_ms"), 7900);
  EXPECT_FALSE(has_passed(evaluate_report(testbed.topology.scenario, {metrics})));
}

TEST(PacketChecker, RelaxesTheDeadlineAroundASlowPeriod) {
  ScriptedTestbed testbed(add_events(kCommands, R"({ at_s = 4, action = "set", medium = "air", delay_ms = 61 },
                                                   { at_s = 6, action = "set", medium = "air", delay_ms = 60 })"));
  testbed.on_payload = [&](const Stream& stream, ByteView payload) {
    testbed.schedule_arrival(stream, payload, 300ms);
  };
  // Only the packets from 3.92 s to 7 s have the long deadline.
  EXPECT_EQ(testbed.run_scenario().at("command.late_count"), 2 * (500 - 154));
}

TEST(PacketChecker, JudgesALinkByThePacketsDirection) {
  const auto count_late_packets = [](std::string_view medium_keys, std::string_view event_keys) {
    ScriptedTestbed testbed(fmt::format(R"(duration_s = 8
      group = [{{ name = "drone", media = ["lte", "satellite"] }}, {{ name = "post", media = ["lte", "satellite"] }}]
      medium = [{{ name = "lte", type = "access", wired = "post", rate_kbit = 1000, delay_ms = 30, {} }},
                {{ name = "satellite", type = "access", wired = "post", rate_kbit = 1000, delay_ms = 300 }}]
      flow = [{{ class = "command", from = "post", to = "drone", rate_hz = 10, payload_bytes = 5, stop_s = 5 }}]
      event = [{{ at_s = -2, nodes = "drone", {} }}, {{ at_s = -2, action = "down", medium = "lte", nodes = "drone", direction = "tx" }}])",
                                        medium_keys, event_keys));
    testbed.on_payload = [&](const Stream& stream, ByteView payload) {
      testbed.schedule_arrival(stream, payload, 81ms);
    };
    return testbed.run_scenario().at("command.late_count");
  };
  const char* const slow_return = R"(action = "set", medium = "satellite", direction = "tx", delay_ms = 1200)";
  EXPECT_EQ(count_late_packets("retries = 3, retry_delay_ms = 10", slow_return), 50);
  EXPECT_EQ(count_late_packets("retries = 3, retry_delay_ms = 11", slow_return), 0);
  EXPECT_EQ(count_late_packets("loss = 0", R"(action = "hold", medium = "satellite", direction = "tx")"), 0);
}

TEST(PacketChecker, ExcusesALongRoundTripOnlyOnRequest) {
  for (const auto& [is_excused, return_delay_ms, late_count] :
       {std::tuple(true, 430, 400), {true, 431, 0}, {false, 431, 400}}) {
    ScriptedTestbed testbed(make_scenario_text(kMesh, fmt::format(R"(excuse_long_round_trips = {}
      flow = [{{ class = "command", from = "post", to = "drone", rate_hz = 50, payload_bytes = 5, stop_s = 4 }}]
      event = [{{ at_s = -2, action = "set", medium = "air", nodes = "post", direction = "rx", delay_ms = {} }}])",
                                                                  is_excused, return_delay_ms)));
    testbed.on_payload = [&](const Stream& stream, ByteView payload) {
      testbed.schedule_arrival(stream, payload, 81ms);
    };
    EXPECT_EQ(testbed.run_scenario().at("command.late_count"), late_count);
  }
}

TEST(PacketChecker, ExcusesOnlyKeyframesThatCannotFitInAStreamThatDoes) {
  for (const auto& [rate_kbit, is_late] : {std::pair(1000, true), {6000, false}, {12000, true}}) {
    ScriptedTestbed testbed(make_scenario_text(kMesh, fmt::format(R"(excuse_long_round_trips = true
      flow = [{{ class = "video", from = "drone", to = "post", rate_kbit = {}, keyframe_ratio = 15, stop_s = 2 }}]
      event = [{{ at_s = -2, action = "set", medium = "air", rate_kbit = 10000 }}])",
                                                                  rate_kbit)));
    testbed.on_payload = [&](const Stream& stream, ByteView payload) {
      testbed.schedule_arrival(stream, payload, 300ms);
    };
    EXPECT_EQ(testbed.run_scenario().at("video.late_count") > 0, is_late) << rate_kbit;
  }
}

TEST(PacketChecker, ExcusesHalfOfTheAsymmetryOnlyOnRequest) {
  for (const auto& [is_excused, age, late_count] :
       {std::tuple(true, 1800ms, 0), {true, 1801ms, 400}, {false, 1501ms, 400}}) {
    ScriptedTestbed testbed(make_scenario_text(kMesh, fmt::format(R"(excuse_long_round_trips = {}
      flow = [{{ class = "command", from = "post", to = "drone", rate_hz = 50, payload_bytes = 5, stop_s = 4 }}]
      event = [{{ at_s = -2, action = "set", medium = "air", nodes = "post", direction = "tx", delay_ms = 620 }}])",
                                                                  is_excused)));
    testbed.on_payload = [&, delay = age](const Stream& stream, ByteView payload) {
      testbed.schedule_arrival(stream, payload, delay);
    };
    EXPECT_EQ(testbed.run_scenario().at("command.late_count"), late_count);
  }
}

TEST(PacketChecker, CountsAForeignQueueButNotTheTunnelsOwnAsDelay) {
  // The medium takes 20 ms, and each queued packet 1 ms more.
  for (const auto& [protocol, queue_length, late_count] :
       {std::tuple(kProtocolTcp, 35, 200), {kProtocolTcp, 45, 0}, {kProtocolUdp, 45, 200}}) {
    ScriptedTestbed testbed(make_scenario_text(R"(type = "shared", rate_kbit = 8000, delay_ms = 20)", R"(flow = [
      { class = "command", from = "post", to = "drone-1", rate_hz = 50, payload_bytes = 5, start_s = 1, stop_s = 5 },
      { class = "default", name = "outside", from = "drone-2", to = "post", bypass = "air" }])"));
    const Bytes packet = make_ipv4_packet(protocol, get_endpoint(1), get_endpoint(kPost), 980);
    for (int index = -queue_length; index < 6000; ++index) {
      testbed.schedule_link_bytes(std::max(index, 0) * 1ms, 1, packet);
    }
    testbed.on_payload = [&](const Stream& stream, ByteView payload) {
      testbed.schedule_arrival(stream, payload, 81ms);
    };
    EXPECT_EQ(testbed.run_scenario().at("command.late_count"), late_count);
  }
}

TEST(PacketChecker, LeavesOutOutagesAndMeasuresRecovery) {
  ScriptedTestbed testbed(add_events(kCommands, R"({ at_s = 3, action = "kill", nodes = "post" },
                                                   { at_s = 4, action = "start", nodes = "post" },
                                                   { at_s = 9, action = "down", medium = "air" })"));
  testbed.on_payload = [&](const Stream& stream, ByteView payload) {
    if (!is_between(testbed, 3s, 4300ms) && !is_between(testbed, 9s, 10s)) {
      testbed.schedule_arrival(stream, payload, 20ms);
    }
  };
  const Metrics metrics = testbed.run_scenario();
  EXPECT_EQ(metrics.at("command.on_time_ratio"), 1);
  // From 2 s to 2.92 s, and from 5 s to 8.92 s.
  EXPECT_EQ(metrics.at("command.counted_count"), 2 * (46 + 196));
  EXPECT_NEAR(metrics.at("command.recovery_ms"), 320, 0.01);
}

TEST(PacketChecker, MeasuresABlackoutOnlyWhileARouteIsUp) {
  ScriptedTestbed testbed(add_events(kCommands, R"({ at_s = 7, action = "down", medium = "air" })"));
  testbed.on_payload = [&](const Stream& stream, ByteView payload) {
    if (!is_between(testbed, 3s, 4300ms) && !is_between(testbed, 7s, 10s)) {
      testbed.schedule_arrival(stream, payload, 20ms);
    }
  };
  EXPECT_NEAR(testbed.run_scenario().at("command.max_blackout_ms"), 1280, 0.01);
}

TEST(PacketChecker, HoldsARelayedRouteToTheShortDeadline) {
  ScriptedTestbed testbed(make_scenario_text(
      fmt::format(R"({}, hears = [{{ nodes = "drone-2", peers = ["drone-1", "post"] }}])", kMesh),
      R"(flow = [{ class = "command", from = "post", to = "drone-1", rate_hz = 50, payload_bytes = 5 }]
         peering = [{ nodes = "drone-2", peers = ["drone-1", "post"] }]
         event = [{ at_s = 5, action = "kill", nodes = "drone-2" }])"));
  testbed.on_payload = [&](const Stream& stream, ByteView payload) { testbed.schedule_arrival(stream, payload, 90ms); };
  const Metrics metrics = testbed.run_scenario();
  EXPECT_EQ(metrics.at("command.late_count"), 246);
  EXPECT_EQ(metrics.at("command.counted_count"), 146);
}

TEST(PacketChecker, CountsAPairThatOnlyAGatewayConnects) {
  // Flows make the gateway a peer of both ends, or certificates do.
  for (const auto& [keys, flow] :
       {std::pair("certificates = true", ""),
        {"", R"({ class = "position", from = "gateway", to = ["drone", "post"], rate_hz = 1, payload_bytes = 9 })"}}) {
    ScriptedTestbed testbed(fmt::format(R"(duration_s = 10
      {}
      group = [{{ name = "drone", media = "mesh" }}, {{ name = "gateway", media = ["mesh", "lte"] }},
               {{ name = "post", media = "lte" }}]
      medium = [{{ name = "mesh", {}, broadcast = true }},
                {{ name = "lte", type = "access", wired = "post", rate_kbit = 1000, delay_ms = 20 }}]
      flow = [{{ class = "command", from = "post", to = "drone", rate_hz = 50, payload_bytes = 5 }}, {}])",
                                        keys, kMesh, flow));
    testbed.on_payload = [](const Stream&, ByteView) {};
    const Metrics metrics = testbed.run_scenario();
    EXPECT_EQ(metrics.at("command.left_out_ratio"), 0) << keys;
    EXPECT_EQ(metrics.at("command.on_time_ratio"), 0) << keys;
  }
}

TEST(PacketChecker, MulticastNeedsEveryListenerAndAnycastExactlyOne) {
  for (const bool is_multicast : {false, true}) {
    ScriptedTestbed testbed(make_scenario_text(
        kMesh, fmt::format(R"(flow = [{{ class = "voice", from = "post", to = "drone", rate_hz = 10,)"
                           R"( payload_bytes = 9, addressing = "{}" }}])",
                           is_multicast ? "multicast" : "anycast")));
    testbed.on_payload = [&](const Stream& stream, ByteView payload) {
      testbed.schedule_arrival(stream, payload, 20ms, 1);
      if (is_between(testbed, 6s, 10s)) testbed.schedule_arrival(stream, payload, 20ms, 0);
    };
    const Metrics metrics = testbed.run_scenario();
    EXPECT_EQ(metrics.at("voice.worst_on_time_ratio"), is_multicast ? 0.5 : 1);
    EXPECT_EQ(metrics.at("voice.duplicate_count"), is_multicast ? 0 : 40);
  }
}

// Commands from the post to drone 0 go missing from 20 s to 30 s, and its status reads `status` from `start_time` to
// `end_time`.
Metrics check_status(CommandStatus status, LabTime start_time, LabTime end_time) {
  ScriptedTestbed testbed(make_scenario_text(kMesh, kCommands, 50));
  int index = 0;
  testbed.on_payload = [&](const Stream& stream, ByteView payload) {
    if (stream.destinations[0] == 0 && is_between(testbed, 20s, 30s) && ++index % 5 == 0) return;
    testbed.schedule_arrival(stream, payload, 20ms);
  };
  for (LabTime time = 0s; time < 50s; time += kStatusSampleInterval) {
    testbed.queue.schedule_event(time, [&] {
      testbed.experiment.handle_command_status(
          kPost, 0, is_between(testbed, start_time, end_time) ? status : CommandStatus::kHolding);
    });
  }
  return testbed.run_scenario();
}

TEST(StatusChecker, AllowsTwoSecondsToReportMisses) {
  EXPECT_TRUE(has_passed(evaluate_report({}, {check_status(CommandStatus::kFailing, 22s, 40s)})));
  const Metrics metrics = check_status(CommandStatus::kFailing, 25s, 40s);
  EXPECT_EQ(metrics.at("status.false_holding_count"), 5);
  EXPECT_FALSE(has_passed(evaluate_report({}, {metrics})));
}

TEST(StatusChecker, CountsAnAlarmWhileEveryCommandArrives) {
  EXPECT_EQ(check_status(CommandStatus::kDisconnected, 21s, 32s).at("status.false_alarm_count"), 0);
  EXPECT_EQ(check_status(CommandStatus::kDisconnected, 21s, 35s).at("status.false_alarm_count"), 6);
  EXPECT_EQ(check_status(CommandStatus::kFailing, 21s, 45s).at("status.false_alarm_count"), 6);
}

std::string make_video_flow(std::string_view keys) {
  return fmt::format(R"(flow = [{{ class = "video", from = "drone-1", to = "post", rate_kbit = 4000, {} }}])", keys);
}

TEST(VideoChecker, AMissedFrameSpoilsTheRestOfItsGop) {
  ScriptedTestbed testbed(make_scenario_text(kMesh, make_video_flow("paced = true")));
  int frame_in_gop = -1000;
  int dropped_count = 0;
  double byte_count = 0;
  testbed.on_payload = [&](const Stream& stream, ByteView payload) {
    const bool starts_frame = (payload[13] & 0x80) != 0;
    if (starts_frame) frame_in_gop = (payload[13] & 0x1f) == 5 ? 0 : frame_in_gop + 1;
    byte_count += static_cast<double>(payload.size());
    if (starts_frame && frame_in_gop == 20 && is_between(testbed, 4s, 10s) && dropped_count++ == 0) return;
    testbed.schedule_arrival(stream, payload, 20ms);
  };
  const Metrics metrics = testbed.run_scenario();
  EXPECT_NEAR(byte_count, 5e6, 1e3);
  EXPECT_DOUBLE_EQ(metrics.at("video.complete_ratio"), 239.0 / 240);
  EXPECT_DOUBLE_EQ(metrics.at("video.decodable_ratio"), 230.0 / 240);
  EXPECT_NEAR(metrics.at("video.max_freeze_ms"), 11 * 1000.0 / 30, 3);
}

TEST(VideoChecker, FreezesAndEfficiencyIncludeOutages) {
  ScriptedTestbed testbed(
      add_events(make_video_flow("gop_frames = 1").c_str(), R"({ at_s = 7, action = "down", medium = "air" })"));
  testbed.on_payload = [&](const Stream& stream, ByteView payload) {
    if (is_between(testbed, 0s, 7s)) testbed.schedule_arrival(stream, payload, 20ms);
  };
  testbed.schedule_packets(0s, 0, get_endpoint(kPost), 1000, 7000, 1ms);
  const Metrics metrics = testbed.run_scenario();
  EXPECT_EQ(metrics.at("video.decodable_ratio"), 1);
  EXPECT_NEAR(metrics.at("video.max_freeze_ms"), 3000, 1);
  EXPECT_NEAR(metrics.at("video.worst_useful_kbit"), 4000, 1);
  EXPECT_NEAR(metrics.at("total.useful_kbit"), 2800, 1);
  EXPECT_NEAR(metrics.at("total.wire_efficiency"), 0.5, 1e-3);
}

TEST(VideoSource, FollowsTheUsableRateOneGopLate) {
  ScriptedTestbed testbed(make_scenario_text(kMesh, make_video_flow("adaptive = true, min_rate_kbit = 500")));
  const std::vector<double> usable_rates_kbit = {1000, 0, 100, 9000, 2000};
  std::vector<double> gop_rates_kbit;
  testbed.on_rate_request = [&](const Stream& stream) {
    testbed.experiment.handle_usable_video_rate(stream,
                                                usable_rates_kbit[std::min<std::size_t>(gop_rates_kbit.size(), 4)]);
    gop_rates_kbit.push_back(0);
  };
  testbed.on_payload = [&](const Stream&, ByteView payload) {
    if (!gop_rates_kbit.empty()) gop_rates_kbit.back() += static_cast<double>(payload.size()) / 125;
  };
  testbed.run_scenario();
  gop_rates_kbit.resize(6);
  EXPECT_THAT(gop_rates_kbit, testing::Pointwise(testing::DoubleNear(5), {4000, 1000, 1000, 500, 4000, 2000}));
}

TEST(VideoChecker, IntraRefreshRecoversAfterOnePeriod) {
  ScriptedTestbed testbed(make_scenario_text(kMesh, make_video_flow("intra_refresh = true")));
  int index = 0;
  testbed.on_payload = [&](const Stream& stream, ByteView payload) {
    EXPECT_EQ(payload[13] & 0x1f, 1);
    if (++index != 2000) testbed.schedule_arrival(stream, payload, 20ms);
  };
  EXPECT_DOUBLE_EQ(testbed.run_scenario().at("video.decodable_ratio"), 210.0 / 240);
}

double compute_bound(std::string_view medium_keys, std::string_view other_flows = "") {
  // Each stream has 500 packets a second, of 1,256 bytes with their headers: 5,024 kbit/s.
  ScriptedTestbed testbed(make_scenario_text(
      medium_keys,
      fmt::format(
          R"(flow = [{{ class = "video", from = "drone", to = "post", rate_kbit = 4800, keyframe_ratio = 4 }}, {}])",
          other_flows)));
  testbed.on_payload = [](const Stream&, ByteView) {};
  return testbed.run_scenario().at("video.decodable_bound");
}

TEST(VideoBound, PaysForHeadersAndKeyframes) {
  // Half of a GOP's 33 units are its keyframe and 12.5 other frames.
  EXPECT_NEAR(compute_bound(R"(type = "shared", rate_kbit = 7536)"), (30 + 13.5) / 60, 1e-9);
  EXPECT_NEAR(compute_bound(R"(type = "access", wired = "post", rate_kbit = 2512)"), 13.5 / 30, 1e-9);
  EXPECT_NEAR(compute_bound(R"(type = "access", wired = "post", shared_cell = true, rate_kbit = 5024)"), 0.5, 1e-9);
}

TEST(VideoBound, PaysForTurnsRetriesAndParity) {
  // In each case one stream fills the medium. A packet's bytes take 1 ms.
  EXPECT_NEAR(compute_bound(R"(type = "shared", rate_kbit = 10048, packet_airtime_ms = 1)"), 0.5, 1e-9);
  EXPECT_NEAR(compute_bound(R"(type = "shared", rate_kbit = 10048, packet_airtime_ms = 4, aggregation_ms = 4)"), 0.5,
              1e-9);
  EXPECT_NEAR(compute_bound(R"(type = "shared", rate_kbit = 10048, loss = 0.5, retries = 100)"), 0.5, 1e-6);
  // Of 236 packets at 50% loss, 100 arrive with a probability of 99%.
  EXPECT_NEAR(compute_bound(R"(type = "shared", rate_kbit = 11857, loss = 0.5)"), 0.5, 0.005);
}

TEST(VideoBound, PaysForCommandsOnTheSameTransmitter) {
  const char* const commands =
      R"({ class = "command", from = "post", to = "drone-1", rate_hz = 2000, payload_bytes = 258 })";
  EXPECT_NEAR(compute_bound(R"(type = "shared", rate_kbit = 10048)", commands), 0.5, 1e-9);
  EXPECT_NEAR(compute_bound(R"(type = "access", wired = "post", rate_kbit = 5024)", commands), 1, 1e-9);
}

TEST(VideoBound, CountsOnlyLinksThatCanMeetTheDeadline) {
  EXPECT_EQ(compute_bound(R"(type = "shared", rate_kbit = 1e5, delay_ms = 790)"), 1);
  EXPECT_EQ(compute_bound(R"(type = "shared", rate_kbit = 1e5, delay_ms = 800)"), 0);
}

const char* const kBulk =
    R"(flow = [{ class = "bulk", from = "drone-1", to = "post", message_bytes = 1000, rate_kbit = 80 }])";

TEST(BulkChecker, CountsEachKindOfViolation) {
  ScriptedTestbed testbed(make_scenario_text(kMesh, kBulk));
  Bytes delayed_body;
  testbed.on_message = [&](const Stream& stream, int index, const Bytes& body) {
    Experiment& experiment = testbed.experiment;
    experiment.handle_submit_result(stream,
                                    index == 5 || index == 6 ? SubmitResult::kRefused : SubmitResult::kConfirmed);
    if (index == 10) delayed_body = body;
    // Message 21 reports message 20 as expired long before its lifetime has passed.
    if (index != 6 && index != 10 && index != 20) experiment.handle_bulk_message(stream, body, {index == 21 ? 1U : 0U});
    if (index == 11) experiment.handle_bulk_message(stream, delayed_body, {});
    if (index == 30) experiment.handle_bulk_message(stream, body, {});
    if (index == 40) experiment.handle_bulk_message(stream, ByteView(body).first(999), {});
  };
  const Metrics metrics = testbed.run_scenario();
  EXPECT_EQ(metrics.at("bulk.refused_count"), 2);
  EXPECT_EQ(metrics.at("bulk.corrupt_count"), 2);
  EXPECT_EQ(metrics.at("bulk.reordered_count"), 1);
  EXPECT_EQ(metrics.at("bulk.duplicate_count"), 1);
  EXPECT_EQ(metrics.at("bulk.lost_count"), 1);
  EXPECT_EQ(metrics.at("bulk.expired_count"), 0);
  EXPECT_DOUBLE_EQ(metrics.at("bulk.goodput_kbit"), 97 * 0.8);
}

TEST(BulkChecker, ExcusesExpiryAndWipes) {
  ScriptedTestbed testbed(fmt::format(R"(duration_s = 10
    group = [{{ name = "drone", media = "air", bulk_lifetime_s = 3 }}, {{ name = "post", media = "air" }}]
    medium = [{{ name = "air", {} }}]
    event = [{{ at_s = 1, action = "kill", nodes = "post" }}, {{ at_s = 2, action = "start", wipe = true }}]
    {})",
                                      kMesh, kBulk));
  int failure_count = 0;
  testbed.on_message = [&](const Stream& stream, int index, const Bytes& body) {
    if (index == 90 && failure_count++ < 2) {
      return testbed.experiment.handle_submit_result(stream, SubmitResult::kFailed);
    }
    testbed.experiment.handle_submit_result(stream, SubmitResult::kConfirmed);
    if (index < 20 || index == 50) return;
    testbed.queue.schedule_event(testbed.queue.get_time() + 3s, [&, index, body] {
      testbed.experiment.handle_bulk_message(stream, body, {index == 51 ? 1U : 0U});
    });
  };
  const Metrics metrics = testbed.run_scenario();
  EXPECT_EQ(metrics.at("bulk.confirmed_count"), 100);
  EXPECT_EQ(metrics.at("bulk.expired_count"), 1);
  EXPECT_TRUE(has_passed(evaluate_report(testbed.topology.scenario, {metrics})));
}

TEST(Report, AMissingMetricFailsUnlessItIsUnmeasured) {
  const Scenario scenario{.expectations = {{"daemon.max_rss_mib", {}, 64}, {"a.b", 1, 2}}};
  Report report{.metrics = {{"a.b", 2}}};
  EXPECT_FALSE(has_passed(evaluate_report(scenario, report)));
  report.unmeasured_prefixes = {"daemon."};
  EXPECT_TRUE(has_passed(evaluate_report(scenario, report)));
  for (const double value : {0.99, 2.01}) {
    report.metrics["a.b"] = value;
    EXPECT_FALSE(has_passed(evaluate_report(scenario, report)));
  }
}

TEST(Report, ListsEachEventWithWhatItCost) {
  ScriptedTestbed testbed(
      add_events(kCommands, R"({ at_s = 3, action = "down", medium = "air", nodes = "drone", direction = "rx" },
                                                   { at_s = 3, action = "set", medium = "air", loss = 0.25 },
                                                   { at_s = 4, action = "up", medium = "air" })"));
  testbed.on_payload = [&](const Stream& stream, ByteView payload) {
    if (!is_between(testbed, 2960ms, 4200ms)) testbed.schedule_arrival(stream, payload, 20ms);
  };
  const Report report = testbed.run_and_report();
  ASSERT_EQ(report.events.size(), 2);
  EXPECT_THAT(report.events[0].descriptions,
              testing::ElementsAre("down air rx: drone-1..2", "set air loss=0.25: drone-1..2, post-1"));
  const std::string html = format_html_report(testbed.topology.scenario, report);
  EXPECT_THAT(html, HasSubstr(">104&nbsp;of&nbsp;110<"));
  EXPECT_THAT(html, HasSubstr(">20&nbsp;of&nbsp;600<"));
}

TEST(Report, HtmlKeepsTheDescriptionAsText) {
  const std::string html = format_html_report({.description = "<script>"}, {});
  EXPECT_THAT(html, HasSubstr("&#60;script&#62;"));
  EXPECT_THAT(html, testing::Not(HasSubstr("<script>")));
}

}  // namespace
}  // namespace kestrel::lab
