// The radio models, each against arithmetic.
#include <filesystem>

#include "lab/statistics.hpp"
#include "lab/text_file.hpp"
#include "scripted_testbed.hpp"

namespace kestrel::lab {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

TEST(Retries, TurnLossIntoAirtime) {
  ScriptedTestbed testbed(make_scenario_text(
      R"(type = "shared", rate_kbit = 8000, loss = 0.5, retries = 2, packet_airtime_ms = 0.1, buffer_bytes = 10000000)"));
  testbed.schedule_packets(0s, 0, get_endpoint(kPost), 100, 20'000);
  testbed.run_scenario();
  EXPECT_NEAR(testbed.deliveries.size(), 20'000 * (1 - 0.125), 200);
  // 1 + 0.5 + 0.25 attempts of 0.2 ms for each packet.
  EXPECT_NEAR(to_seconds(testbed.deliveries.back().time), 20'000 * 1.75 * 0.2e-3, 0.1);
}

TEST(Retries, DelayUsesNoAirtimeAndKeepsOrder) {
  ScriptedTestbed testbed(make_scenario_text(
      R"(type = "access", wired = "post", rate_kbit = 1e8, loss = 0.5, retries = 3, retry_delay_ms = 8)", "", 400));
  testbed.schedule_packets(0s, 0, get_endpoint(kPost), 100, 8000, 40ms);
  testbed.schedule_packets(350s, 0, get_endpoint(kPost), 100, 1000, 1ms);
  const Metrics metrics = testbed.run_scenario();
  std::map<Duration, double> counts;
  for (const LinkDelivery& delivery : testbed.deliveries) counts[delivery.time % 40ms] += delivery.time < 350s ? 1 : 0;
  for (int retry_count = 0; retry_count <= 3; ++retry_count) {
    EXPECT_NEAR(counts[retry_count * 8ms], 8000 >> (retry_count + 1), 150);
  }
  EXPECT_EQ(metrics.at("air.queue_p999_ms"), 0);
  const std::vector<int> identifications = list_identifications(testbed);
  EXPECT_TRUE(std::is_sorted(identifications.end() - 850, identifications.end()));
}

TEST(Aggregation, PacketsForOneReceiverShareATurn) {
  ScriptedTestbed testbed(
      make_scenario_text(R"(type = "shared", rate_kbit = 8000, packet_airtime_ms = 1, aggregation_ms = 4)"));
  testbed.schedule_packets(0s, kPost, get_endpoint(0), 1000, 2);
  testbed.schedule_packets(1ms, kPost, get_endpoint(1), 1000);
  testbed.schedule_packets(1ms, kPost, get_endpoint(0), 1000, 3);
  testbed.run_scenario();
  // The second packet entered at the instant of the first turn. The packet for node 1 takes the second turn alone.
  EXPECT_THAT(list_times_ms(testbed), ElementsAre(2, 3, 5, 7, 8, 9));
}

TEST(Aggregation, ATurnEndsAtItsLimit) {
  ScriptedTestbed testbed(
      make_scenario_text(R"(type = "shared", rate_kbit = 8000, packet_airtime_ms = 1, aggregation_ms = 4)"));
  testbed.schedule_packets(0s, 0, get_endpoint(kPost), 1000, 5);
  testbed.run_scenario();
  EXPECT_THAT(list_times_ms(testbed), ElementsAre(2, 3, 4, 6, 7));
}

TEST(RateScale, ASlowNodeGetsEqualAirtimeAndFewerBytes) {
  for (const char* keys :
       {R"(type = "shared", node_queues = true)", R"(type = "access", wired = "post", shared_cell = true)"}) {
    ScriptedTestbed testbed(make_scenario_text(
        fmt::format("{}, rate_kbit = 8000, buffer_bytes = 10000000", keys),
        R"(event = [{ at_s = -1, action = "set", medium = "air", nodes = "drone-1", rate_scale = 0.1 }])"));
    for (const NodeIndex node : {0, 1}) testbed.schedule_packets(0s, node, get_endpoint(kPost), 1000, 3000);
    testbed.run_scenario();
    EXPECT_NEAR(count_packets_from(testbed, 0, 4s), 200, 3);
    EXPECT_NEAR(count_packets_from(testbed, 1, 4s), 2000, 15);
  }
}

TEST(SharedCell, ARateForOneDirectionLeavesTheOther) {
  ScriptedTestbed testbed(make_scenario_text(
      R"(type = "access", wired = "post", shared_cell = true, rate_kbit = 8000)",
      R"(event = [{ at_s = -1, action = "set", medium = "air", nodes = "drone-2", direction = "tx", rate_kbit = 800 }])"));
  testbed.schedule_packets(0s, 0, get_endpoint(kPost), 1000);
  testbed.schedule_packets(0s, kPost, get_endpoint(0), 1000);
  testbed.run_scenario();
  EXPECT_THAT(list_times_ms(testbed), ElementsAre(1, 10));
}

TEST(Broadcast, UsesItsOwnRateAndIsNeverRepeated) {
  ScriptedTestbed testbed(make_scenario_text(
      R"(type = "shared", rate_kbit = 80000, broadcast = true, broadcast_rate_kbit = 4000, loss = 0.5, retries = 7)"));
  testbed.schedule_packets(0s, kPost, {get_broadcast_address(0), kLinkPort}, 500, 2000);
  testbed.run_scenario();
  EXPECT_NEAR(testbed.deliveries.size(), 2000, 120);
  EXPECT_NEAR(to_milliseconds(testbed.deliveries.back().time), 2000, 10);
}

TEST(DscpPriority, EachCategoryWinsItsShareOfContentions) {
  // The probability that AIFS + window x U is below best effort's 3 + 16 V, for uniform U and V.
  for (const auto& [dscp, expected_share] : {std::pair(48, 119.0 / 128), {34, 207.0 / 256}, {8, 9.0 / 32}}) {
    ScriptedTestbed testbed(make_scenario_text(
        R"(type = "shared", rate_kbit = 8000, node_queues = true, dscp_priority = true, buffer_bytes = 10000000)"));
    testbed.schedule_packets(0s, 0, get_endpoint(kPost), 100, 20'000, {}, dscp);
    testbed.schedule_packets(0s, 1, get_endpoint(kPost), 100, 20'000);
    testbed.run_scenario();
    EXPECT_NEAR(count_packets_from(testbed, 0, 2s) / 20'000.0, expected_share, 0.01) << "dscp=" << dscp;
  }
}

TEST(DscpPriority, AMarkedPacketPassesItsSendersBacklog) {
  for (const bool has_priority : {false, true}) {
    ScriptedTestbed testbed(make_scenario_text(
        fmt::format(R"(type = "shared", rate_kbit = 8000, node_queues = true, dscp_priority = {})", has_priority)));
    testbed.schedule_packets(0s, 0, get_endpoint(kPost), 1000, 500);
    testbed.schedule_packets(0s, 0, get_endpoint(1), 100, 1, {}, 48);
    testbed.run_scenario();
    EXPECT_EQ(std::ranges::find(testbed.deliveries, 1, &LinkDelivery::node)->time < 10ms, has_priority);
  }
}

// A SiK radio at an air speed of 64 kbit/s with the factory's window.
constexpr std::string_view kSikRadio =
    R"(type = "serial", hub = "post", rate_kbit = 64, slot_ms = 118.4, slot_gap_ms = 4.2, yield_slots = true, )"
    R"(air_packet_bytes = 250, air_overhead_bytes = 17, buffer_bytes = 1850)";

TEST(SikRadio, ABusyEndAlsoGetsTheIdleEndsWindow) {
  // A window has airtime for 913 bytes. Four packets spend 68 of them on overhead, and a yield 17 more.
  for (const auto& [is_post_busy, expected_bytes] : {std::pair(true, 845), {false, 845 + 828}}) {
    ScriptedTestbed testbed(make_scenario_text(kSikRadio, "", 100));
    for (LabTime time = -1s; time < 100s; time += 10ms) {
      testbed.schedule_link_bytes(time, 0, Bytes(100));
      if (is_post_busy) testbed.schedule_link_bytes(time, kPost, Bytes(100));
    }
    testbed.run_scenario();
    double byte_count = 0;
    for (const LinkDelivery& delivery : testbed.deliveries) {
      if (delivery.node == kPost && delivery.time >= 0s && delivery.time < 400 * 236'800us) {
        byte_count += static_cast<double>(delivery.bytes.size());
      }
    }
    EXPECT_NEAR(byte_count / 400, expected_bytes, 2);
  }
}

TEST(SikRadio, ALightLoadWaitsForTheNextWindowOfEitherEnd) {
  ScriptedTestbed testbed(make_scenario_text(kSikRadio, "", 1000));
  for (int index = 0; index < 1000; ++index) testbed.schedule_link_bytes(index * 1s + 1ms, 0, Bytes(23));
  testbed.run_scenario();
  std::vector<double> delays_ms;
  for (const double time_ms : list_times_ms(testbed)) delays_ms.push_back(std::fmod(time_ms - 1, 1000));
  ASSERT_EQ(delays_ms.size(), 1000);
  // A uniform wait, 5 ms of airtime, and in every second window 2.1 ms for the other end's yield.
  EXPECT_NEAR(compute_quantile(delays_ms, 0.5), 118.4 / 2 + 5 + 1, 2);
  EXPECT_NEAR(compute_quantile(delays_ms, 1), 118.4 + 5 + 2.1, 1);
}

TEST(SikRadio, BytesWrittenBetweenTwoTurnsShareOneAirPacket) {
  ScriptedTestbed testbed(make_scenario_text(kSikRadio));
  for (int index = 1; index <= 5; ++index) testbed.schedule_link_bytes(-3s + index * 20ms, 0, Bytes(23));
  testbed.run_scenario();
  ASSERT_EQ(testbed.deliveries.size(), 1);
  EXPECT_EQ(testbed.deliveries[0].bytes.size(), 5 * 23);
}

TEST(LinkTrace, AcceptsAFileAsEditorsSaveIt) {
  const Result<LinkTrace> trace = parse_link_trace("\xef\xbb\xbftime_s, rate_kbit\r\n5,100 # start\r\n\r\n5.25, 0\r\n");
  ASSERT_TRUE(trace) << trace.error().message;
  ASSERT_EQ(trace->steps.size(), 2);
  EXPECT_EQ(trace->steps[0].rate_kbit, 100);
  EXPECT_EQ(trace->steps[0].length, 250ms);
  EXPECT_EQ(trace->steps[1].length, 250ms);
}

TEST(LinkTrace, NamesTheFaultyLine) {
  for (const char* row : {"1", "1,-2", "1,nan", "1,2,3", "0.0005,1", "x,1"}) {
    EXPECT_THAT(parse_link_trace(fmt::format("0,1\n{}\n", row)).error().message, HasSubstr("line 2")) << row;
  }
  EXPECT_THAT(parse_link_trace("0,1\n").error().message, HasSubstr("at least 2 rows"));
}

TEST(LinkTrace, ReadsTheColumnsThatItsHeaderNames) {
  const Result<LinkTrace> both = parse_link_trace("time_s,rate_kbit,delay_ms\n0,100,7.5\n1,200,9\n");
  ASSERT_TRUE(both) << both.error().message;
  EXPECT_TRUE(both->has_rate && both->has_delay);
  EXPECT_EQ(both->steps[1].rate_kbit, 200);
  EXPECT_EQ(both->steps[1].delay_ms, 9);
  const Result<LinkTrace> delay = parse_link_trace("time_s,delay_ms\n0,7.5\n1,9\n");
  ASSERT_TRUE(delay) << delay.error().message;
  EXPECT_FALSE(delay->has_rate);
  EXPECT_EQ(delay->steps[0].delay_ms, 7.5);
  for (const char* row : {"1", "1,2", "1,2,-3", "1,2,3,4", "1,2,1e9", "time_s,delay_ms"}) {
    EXPECT_THAT(parse_link_trace(fmt::format("time_s,rate_kbit,delay_ms\n0,1,1\n{}\n", row)).error().message,
                HasSubstr("line 3"))
        << row;
  }
}

TEST(LinkTrace, DelaysPacketsUntilAnEventSetsTheDelay) {
  const std::string path = fmt::format("{}/delay-trace-{}.csv", testing::TempDir(), getpid());
  ASSERT_TRUE(write_text_file(path, "time_s,delay_ms\n0,10\n0.5,30\n"));
  for (const char* type : {R"(type = "access", wired = "post")", R"(type = "shared")"}) {
    ScriptedTestbed testbed(
        make_scenario_text(fmt::format(R"({}, rate_kbit = 1e8, trace = "{}")", type, path),
                           R"(event = [{ at_s = 5, action = "set", medium = "air", delay_ms = 2 }])"));
    testbed.schedule_packets(50ms, 0, get_endpoint(kPost), 100, 80, 100ms);
    testbed.run_scenario();
    std::map<Duration, int> packet_counts;  // By delay.
    for (const LinkDelivery& delivery : testbed.deliveries) {
      ++packet_counts[std::chrono::round<std::chrono::milliseconds>((delivery.time - 50ms) % 100ms)];
    }
    EXPECT_EQ(packet_counts, (std::map<Duration, int>{{2ms, 30}, {10ms, 25}, {30ms, 25}})) << type;
  }
  std::filesystem::remove(path);
}

TEST(LinkTrace, RepeatsUntilAnEventSetsTheRateOfThatDirection) {
  const std::string path = fmt::format("{}/trace-{}.csv", testing::TempDir(), getpid());
  ASSERT_TRUE(write_text_file(path, "0,1600\n0.3,0\n0.4,3200\n0.45,3200\n"));
  ScriptedTestbed testbed(make_scenario_text(
      fmt::format(R"(type = "access", wired = "post", rate_kbit = 1, buffer_bytes = 100000000, trace = "{}")", path),
      R"(event = [{ at_s = 5, action = "set", medium = "air", nodes = "drone-1", direction = "tx", rate_kbit = 80 }])"));
  std::filesystem::remove(path);
  for (const NodeIndex node : {0, 1}) testbed.schedule_packets(1us, node, get_endpoint(kPost), 1000, 2001);
  testbed.schedule_packets(1us, kPost, get_endpoint(0), 1000, 2001);
  testbed.run_scenario();
  // Each period of 0.5 s carries 100 packets.
  EXPECT_NEAR(count_packets_from(testbed, 0, 9s), 1000 + 40, 1);
  EXPECT_NEAR(count_packets_from(testbed, 1, 9s), 1800, 1);
  EXPECT_NEAR(count_packets_from(testbed, kPost, 9s), 1800, 1);
  EXPECT_NE(count_packets_from(testbed, 0, 250ms), count_packets_from(testbed, 1, 250ms));
  EXPECT_EQ(count_packets_from(testbed, 0, 250ms), count_packets_from(testbed, kPost, 250ms));
}

}  // namespace
}  // namespace kestrel::lab
