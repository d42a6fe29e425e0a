// A queue of the sender's own urgent traffic must not pass for the link's delay.
#include <fmt/core.h>

#include "../traffic/packet_builder.hpp"
#include "network_assertions.hpp"
#include "seed_range.hpp"

namespace kestrel {
namespace {

using enum TrafficClass;

class OwnQueueTest : public testing::TestWithParam<std::uint64_t> {};

// One copy of each packet fits the lower rate, and the copies that were planned for the higher one may not.
TEST_P(OwnQueueTest, FallOfTheRateMakesNoPacketLate) {
  SeededRandom random(GetParam());
  const auto draw_between = [&](double low, double high) { return low + (high - low) * random.draw_uniform(); };
  TestMedium medium = make_mesh(draw_between(0, 0.3));
  medium.delay = from_seconds(draw_between(0.002, 0.04));
  medium.jitter = from_seconds(draw_between(0, 0.01));
  medium.buffer_duration = from_seconds(draw_between(0.2, 2));
  std::vector<TestFlow> flows = {{0, 1, kCommand}};
  for (std::uint16_t count = GetParam() % 3; count > 0; --count) flows.push_back({0, 1, kVoice, count});
  const double rate_kbit = draw_between(60, 160) * static_cast<double>(flows.size());
  SCOPED_TRACE(fmt::format("loss {:.2f}, delay {} us, jitter {} us, {} flows, {:.0f} kbit/s", medium.loss,
                           medium.delay.count(), medium.jitter.count(), flows.size(), rate_kbit));
  EngineNetwork network(2, {medium}, GetParam());
  network.start_engines();
  network.run_traffic(flows, 40, 20ms, 4s);
  network.media[0].rate_kbit = rate_kbit;
  network.run_traffic(flows, 40, 20ms, 15s);
  network.run_for(3s);
  expect_delivery(network, 0);
}

TEST_P(OwnQueueTest, FallOfTheRateUnderMulticastVoiceMakesNoPacketLate) {
  SeededRandom random(GetParam());
  TestMedium medium = make_mesh(0.2 * random.draw_uniform());
  medium.delay = 12ms;
  medium.jitter = 3ms;
  medium.buffer_duration = 2s;
  EngineNetwork network(2, {medium}, GetParam());
  network.enable_multicast(0);
  for (const std::size_t index : {0, 1}) {
    if (GetParam() % 2 == 0) network.get_host(index).settings.links[0].broadcast_endpoint.reset();
  }
  network.start_engines();
  UdpTemplate header = TestFlow{0, 1, kVoice}.make_template();
  header.key.destination = get_group_address();
  for (int step = 0; step < 1000; ++step) {
    if (step == 200) network.media[0].rate_kbit = 120 + 150 * random.draw_uniform();
    network.send_packet(0, make_udp_packet(header, network.make_payload(60)));
    network.run_traffic({{0, 1}}, 23, 20ms, 20ms);
  }
  network.run_for(3s);
  expect_delivery(network, 0);
}

// Node 2 hears node 0 only through node 1.
bool has_late_relayed_voice(std::uint64_t seed) {
  SeededRandom random(seed);
  TestMedium medium = make_mesh(0.1);
  medium.delay = 12ms;
  medium.jitter = 3ms;
  medium.buffer_duration = 2s;
  EngineNetwork network(3, {medium}, seed);
  network.enable_multicast(0);
  for (const std::size_t index : {0, 1, 2}) {
    if (seed % 2 == 0) network.get_host(index).settings.links[0].broadcast_endpoint.reset();
  }
  network.filter_frame = [](const WireFrame& frame) { return frame.source == 1 || frame.destination == 1; };
  network.start_engines();
  UdpTemplate header = TestFlow{0, 1, kVoice}.make_template();
  header.key.destination = get_group_address();
  for (int step = 0; step < 1000; ++step, network.run_for(20ms)) {
    if (step == 200) network.media[0].rate_kbit = 80 + 120 * random.draw_uniform();
    network.send_packet(0, make_udp_packet(header, network.make_payload(60)));
  }
  network.run_for(3s);
  return !network.checker.get_violations().empty();
}

TEST_P(OwnQueueTest, FallOfTheRateUnderRelayedGroupVoiceMakesNoPacketLate) {
  EXPECT_FALSE(has_late_relayed_voice(GetParam()));
}

// Every sample of the new path may have met a queue.
TEST_P(OwnQueueTest, StartUnderOverloadMakesNoPacketLate) {
  SeededRandom random(GetParam());
  const auto draw_between = [&](double low, double high) { return low + (high - low) * random.draw_uniform(); };
  TestMedium medium = make_mesh(draw_between(0, 0.3));
  medium.delay = from_seconds(draw_between(0.005, 0.045));
  medium.jitter = from_seconds(draw_between(0, 0.01));
  medium.rate_kbit = draw_between(200, 800);
  const auto payload_size = static_cast<std::size_t>(20 * std::pow(50, random.draw_uniform()));
  std::vector<TestFlow> flows = {{0, 1, kCommand}, {0, 1, kVoice}};
  if (GetParam() % 2 == 0) flows.push_back({0, 1, kPosition});
  SCOPED_TRACE(fmt::format("loss {:.2f}, delay {} us, jitter {} us, {} flows of {} bytes, {:.0f} kbit/s", medium.loss,
                           medium.delay.count(), medium.jitter.count(), flows.size(), payload_size, medium.rate_kbit));
  EngineNetwork network(2, {medium}, GetParam());
  network.start_engines(0s);
  network.run_traffic(flows, payload_size, 20ms, 10s);
  network.run_for(3s);
  expect_delivery(network, 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, OwnQueueTest, make_seed_range(30), testing::PrintToStringParamName());

}  // namespace
}  // namespace kestrel
