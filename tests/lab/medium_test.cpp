#include <bit>

#include "scripted_testbed.hpp"

namespace kestrel::lab {
namespace {

using testing::ElementsAre;

TEST(SharedMedium, SendersShareOneQueue) {
  ScriptedTestbed testbed(
      make_scenario_text(R"(type = "shared", rate_kbit = 800, delay_ms = 20, buffer_bytes = 2000)"));
  testbed.schedule_packets(0s, 0, get_endpoint(kPost), 1000, 2);
  testbed.schedule_packets(0s, 1, get_endpoint(kPost), 1000, 2);
  testbed.schedule_packets(1s, 1, get_endpoint(kPost), 1501);
  const Metrics metrics = testbed.run_scenario();
  EXPECT_THAT(list_times_ms(testbed), ElementsAre(30, 40, 50));
  EXPECT_EQ(metrics.at("air.overflow_count"), 1);
  EXPECT_EQ(metrics.at("air.oversize_count"), 1);
  EXPECT_EQ(metrics.at("air.queue_p999_ms"), 20);
  EXPECT_DOUBLE_EQ(metrics.at("air.wire_kbit"), 5501 * 8 / 10'000.0);
}

TEST(SharedMedium, RateOfZeroStallsThePacketInService) {
  ScriptedTestbed testbed(make_scenario_text(R"(type = "shared", rate_kbit = 800)", R"(event = [
    { at_s = 0.004, action = "set", medium = "air", nodes = "drone-2", rate_kbit = 0 },
    { at_s = 1, action = "set", medium = "air", rate_kbit = 1600 }])"));
  testbed.schedule_packets(0s, 0, get_endpoint(kPost), 1000, 2);
  testbed.run_scenario();
  EXPECT_THAT(list_times_ms(testbed), ElementsAre(1003, 1008));
}

TEST(SharedMedium, FadesHaveTheDeclaredLossAndLength) {
  ScriptedTestbed testbed(make_scenario_text(R"(type = "shared", rate_kbit = 1e6, loss = 0.3, fade_ms = 20)", "", 200));
  testbed.schedule_packets(0s, 0, get_endpoint(kPost), 100, 200'000, 1ms);
  testbed.run_scenario();
  const std::vector<double> times = list_times_ms(testbed);
  double fade_count = 0;
  for (std::size_t index = 1; index < times.size(); ++index) fade_count += times[index] - times[index - 1] > 1.5;
  const double lost_count = 200'000 - static_cast<double>(times.size());
  EXPECT_NEAR(lost_count / 200'000, 0.3, 0.02);
  EXPECT_NEAR(lost_count / fade_count, 20, 2);
}

TEST(SharedMedium, BroadcastPaysAirtimeOnceAndCommonFadesHitEveryListener) {
  ScriptedTestbed testbed(make_scenario_text(
      R"(type = "shared", rate_kbit = 800, broadcast = true, loss = 0.5, fade_ms = 20, common_fades = true)"));
  testbed.schedule_packets(0s, kPost, {get_broadcast_address(0), kLinkPort}, 1000, 900, 10ms);
  const Metrics metrics = testbed.run_scenario();
  EXPECT_EQ(metrics.at("air.queue_p999_ms"), 0);
  EXPECT_NEAR(testbed.deliveries.size(), 900, 150);
  for (std::size_t index = 0; index < testbed.deliveries.size(); ++index) {
    EXPECT_EQ(testbed.deliveries[index].node, index % 2);
  }
}

TEST(SharedMedium, NodeQueuesShareAirtimeIncludingThePacketCost) {
  ScriptedTestbed testbed(
      make_scenario_text(R"(type = "shared", rate_kbit = 8000, node_queues = true, packet_airtime_ms = 0.4)"));
  testbed.schedule_packets(0s, 0, get_endpoint(kPost), 100, 4000);
  testbed.schedule_packets(0s, kPost, get_endpoint(1), 600, 1500);
  testbed.run_scenario();
  const auto count_deliveries = [&](NodeIndex node) {
    return std::ranges::count_if(testbed.deliveries,
                                 [&](const auto& item) { return item.node == node && item.time <= 2s; });
  };
  EXPECT_NEAR(count_deliveries(kPost), 2000, 5);
  EXPECT_NEAR(count_deliveries(1), 1000, 5);
}

TEST(SharedMedium, BitErrorsLoseLargePacketsMoreOften) {
  for (const auto& [size, expected_count] : {std::pair(100, 9231), {1000, 4493}}) {
    ScriptedTestbed testbed(make_scenario_text(R"(type = "shared", rate_kbit = 1e6, bit_error_rate = 1e-4)"));
    testbed.schedule_packets(0s, 0, get_endpoint(kPost), size, 10'000, 500us);
    testbed.run_scenario();
    EXPECT_NEAR(testbed.deliveries.size(), expected_count, 200);
  }
}

TEST(SharedMedium, JitterKeepsOrderAndReorderingDoesNot) {
  for (const bool reorders : {false, true}) {
    ScriptedTestbed testbed(make_scenario_text(fmt::format(
        R"(type = "shared", rate_kbit = 1e6, jitter_ms = 10, duplicate = 0.2, reorder = {})", reorders ? 0.1 : 0)));
    testbed.schedule_packets(0s, 0, get_endpoint(kPost), 100, 5000, 1ms);
    testbed.run_scenario();
    EXPECT_NEAR(testbed.deliveries.size(), 6000, 120);
    EXPECT_NE(std::ranges::is_sorted(list_identifications(testbed)), reorders);
  }
}

TEST(SharedMedium, FaultsDropOrHoldPackets) {
  ScriptedTestbed testbed(make_scenario_text(R"(type = "shared", rate_kbit = 1e8, delay_ms = 100)", R"(event = [
    { at_s = 0.01, action = "down", medium = "air", nodes = "post", direction = "rx" },
    { at_s = 0.02, action = "up", medium = "air" },
    { at_s = 0.5, action = "down", medium = "air", nodes = "post", direction = "tx" },
    { at_s = 1.5, action = "hold", medium = "air" },
    { at_s = 3.5, action = "release", medium = "air" },
    { at_s = 3.6, action = "block", medium = "air", nodes = "post", peers = "drone-1" },
    { at_s = 4.5, action = "unblock", medium = "air", nodes = "drone", peers = "post" },
    { at_s = 5.5, action = "block_ports", medium = "air", nodes = "post" },
    { at_s = 6.5, action = "unblock_ports", medium = "air" },
    { at_s = 6.5, action = "set", medium = "air", path_mtu = 99 },
    { at_s = 7.5, action = "set", medium = "air", nodes = "post", path_mtu = 100, delay_ms = 7 },
    { at_s = 8.5, action = "unplug", medium = "air", nodes = "drone-1" }])"));
  testbed.schedule_packets(0s, 0, get_endpoint(kPost), 100, 10, 1s);
  testbed.run_scenario();
  EXPECT_THAT(list_times_ms(testbed), ElementsAre(1100, 3500, 3500, 5100, 8007));
  EXPECT_THAT(testbed.host_calls, ElementsAre("0 plugged false", "0 plugged true"));
}

TEST(SharedMedium, OnlyNodesInRangeHearEachOther) {
  ScriptedTestbed testbed(
      make_scenario_text(R"(type = "shared", rate_kbit = 1e8, hears = [{ nodes = "post", peers = "drone" }])"));
  testbed.schedule_packets(1s, 0, get_endpoint(1), 100);
  testbed.schedule_packets(2s, 0, get_endpoint(kPost), 100);
  testbed.run_scenario();
  EXPECT_THAT(list_times_ms(testbed), ElementsAre(2000));
}

TEST(AccessMedium, EachEndThatIsNotWiredAddsAHop) {
  for (const bool is_shared_cell : {false, true}) {
    ScriptedTestbed testbed(make_scenario_text(fmt::format(
        R"(type = "access", wired = "post", rate_kbit = 800, delay_ms = 30, shared_cell = {})", is_shared_cell)));
    testbed.schedule_packets(0s, 0, get_endpoint(kPost), 1000);
    testbed.schedule_packets(0s, 1, get_endpoint(kPost), 1000);
    testbed.schedule_packets(1s, 0, get_endpoint(1), 1000);
    testbed.run_scenario();
    EXPECT_THAT(list_times_ms(testbed), ElementsAre(40, is_shared_cell ? 50 : 40, 1080));
  }
}

TEST(AccessMedium, PolicerPassesABurstAndThenItsRateWithoutDelay) {
  ScriptedTestbed testbed(
      make_scenario_text(R"(type = "access", wired = "post", rate_kbit = 800, policer_burst_bytes = 50000)"));
  testbed.schedule_packets(0s, 0, get_endpoint(kPost), 1000, 5000, 1ms);
  testbed.run_scenario();
  EXPECT_NEAR(testbed.deliveries.size(), 50 + 500, 1);
  EXPECT_EQ(testbed.deliveries[49].time, 49ms);
}

TEST(AccessMedium, NatAdmitsOnlyRepliesToTheCurrentMapping) {
  ScriptedTestbed testbed(make_scenario_text(R"(type = "access", wired = "post", nat = "drone", rate_kbit = 1e8)",
                                             R"(event = [{ at_s = 3, action = "rebind", medium = "air" }])"));
  std::vector<Endpoint> public_endpoints;
  testbed.on_delivery = [&](const LinkDelivery& delivery) {
    const Ipv4View packet = *parse_ipv4_packet(delivery.bytes);
    EXPECT_TRUE(has_valid_checksums(delivery.bytes));
    EXPECT_EQ(packet.destination, get_endpoint(delivery.node));
    if (delivery.node != kPost) return;
    public_endpoints.push_back(packet.source);
    testbed.schedule_packets(delivery.time + 1s, kPost, packet.source, 100, 2, 2s);
    testbed.schedule_packets(delivery.time + 100ms, 1, packet.source, 100);
  };
  testbed.schedule_packets(0s, kPost, get_endpoint(0), 100);
  testbed.schedule_packets(1s, 0, get_endpoint(kPost), 100, 2, 4s);
  testbed.run_scenario();
  EXPECT_THAT(list_times_ms(testbed), ElementsAre(1000, 2000, 5000, 6000, 8000));
  ASSERT_EQ(public_endpoints.size(), 2);
  EXPECT_NE(public_endpoints[0].address, public_endpoints[1].address);
  EXPECT_NE(public_endpoints[0].port, public_endpoints[1].port);
}

TEST(SerialMedium, SplitsTheStreamIntoAirPacketsAndDropsOverflow) {
  ScriptedTestbed testbed(make_scenario_text(
      R"(type = "serial", hub = "post", rate_kbit = 80, delay_ms = 5, air_packet_bytes = 100, buffer_bytes = 250)"));
  testbed.schedule_link_bytes(0s, 0, Bytes(300));
  testbed.schedule_link_bytes(0s, kPost, Bytes(10));
  EXPECT_EQ(testbed.run_scenario().at("air.overflow_count"), 1);
  EXPECT_THAT(list_times_ms(testbed), ElementsAre(6, 15, 25, 30));
}

TEST(SerialMedium, HalfDuplexRadiosSendOnlyInTheirSlots) {
  ScriptedTestbed testbed(make_scenario_text(R"(type = "serial", hub = "post", rate_kbit = 80, slot_ms = 10)"));
  testbed.schedule_link_bytes(5ms, kPost, Bytes(80));
  testbed.schedule_link_bytes(5ms, 0, Bytes(20));
  testbed.run_scenario();
  EXPECT_THAT(list_times_ms(testbed), ElementsAre(10, 12, 23));
  EXPECT_EQ(testbed.topology.scenario.media[0].configured_rate_kbit, 40);
}

TEST(SerialMedium, MultipointRadiosTakeTurnsAndAllListen) {
  ScriptedTestbed testbed(make_scenario_text(R"(type = "serial", multipoint = true, rate_kbit = 80)"));
  testbed.schedule_link_bytes(0s, 0, Bytes(100));
  testbed.schedule_link_bytes(0s, 1, Bytes(100));
  testbed.run_scenario();
  EXPECT_THAT(list_times_ms(testbed), ElementsAre(10, 10, 20, 20));
}

TEST(SerialMedium, FlipsBitsAndInsertsRadioStatus) {
  ScriptedTestbed testbed(make_scenario_text(
      R"(type = "serial", hub = "post", rate_kbit = 800, bit_error_rate = 0.01, radio_status_hz = 1)"));
  for (int index = 0; index < 1000; ++index) testbed.schedule_link_bytes(index * 5ms, 0, Bytes(100));
  testbed.run_scenario();
  int flip_count = 0;
  int status_count = 0;
  for (const LinkDelivery& delivery : testbed.deliveries) {
    if (delivery.bytes.size() == 100) {
      for (const std::uint8_t byte : delivery.bytes) flip_count += std::popcount(byte);
    } else if (delivery.node == 0 && delivery.bytes[0] == 0xfe && delivery.bytes[5] == 109) {
      ++status_count;
    }
  }
  EXPECT_NEAR(flip_count, 8000, 300);
  EXPECT_NEAR(status_count, 13, 3);
}

}  // namespace
}  // namespace kestrel::lab
