// A lone, idle and lossless link delivers every real-time class, whatever its delay, at up to 25 ms of jitter.
#include <fmt/core.h>

#include "network_assertions.hpp"
#include "seed_range.hpp"

namespace kestrel {
namespace {

class SteadyLinkTest : public testing::TestWithParam<std::uint64_t> {};

TEST_P(SteadyLinkTest, DeliversEveryClass) {
  SeededRandom random(GetParam());
  TestMedium medium = make_mesh();
  medium.delay = from_seconds(0.002 * std::pow(300, random.draw_uniform()));
  medium.jitter = from_seconds(0.025 * random.draw_uniform());
  medium.asymmetry = std::pow(2, 2 * random.draw_uniform() - 1);
  medium.delay = std::min<Duration>(medium.delay, scale_duration(600ms, 1 / medium.asymmetry));
  const bool is_metered = random.draw_uniform() < 0.25;
  const bool has_other_settings = random.draw_uniform() < 0.25;
  SCOPED_TRACE(fmt::format("delay {} us, jitter {} us, asymmetry {:.2f}, metered {}, other settings {}",
                           medium.delay.count(), medium.jitter.count(), medium.asymmetry, is_metered,
                           has_other_settings));
  EngineNetwork network(2, {medium}, GetParam());
  for (const std::size_t index : {0, 1}) network.get_host(index).settings.links[0].is_metered = is_metered;
  if (has_other_settings) network.get_host(0).settings.classes[to_index(TrafficClass::kCommand)].deadline = 500ms;
  std::vector<TestFlow> flows(kRealTimeClassCount);
  for (std::size_t index = 0; index < kRealTimeClassCount; ++index) {
    flows[index].traffic_class = static_cast<TrafficClass>(index);
  }
  network.start_engines(4s);
  network.run_traffic(flows, 30, 20ms, 5s);
  for (TestFlow& flow : flows) ++flow.source_port;
  std::array<int, kRealTimeClassCount> counts{};
  network.observe_delivery = [&](ByteView packet) {
    const FlowKey key = parse_ip_packet(packet).value().key;
    counts.at(key.destination_port - get_class_port(TrafficClass::kCommand)) += key.source_port == flows[0].source_port;
  };
  network.run_traffic(flows, 30, 20ms, 20s);
  network.run_for(3s);
  EXPECT_THAT(counts, testing::Each(testing::Ge(999)));
  EXPECT_THAT(network.checker.get_violations(), testing::IsEmpty());
}

// An open bug; see tests/cases/deadline-large-jitter.sh.
TEST(LargeJitterTest, DISABLED_DeliversCommands) {
  EngineNetwork network(2, {make_mesh()});
  network.media[0].jitter = 70ms;
  network.start_engines(10s);
  network.run_traffic({{0, 1}, {0, 1, TrafficClass::kVoice}, {0, 1, TrafficClass::kVideo}}, 30, 20ms, 60s);
  network.run_for(3s);
  expect_delivery(network, 0.999);
}

INSTANTIATE_TEST_SUITE_P(Seeds, SteadyLinkTest, make_seed_range(30), testing::PrintToStringParamName());

}  // namespace
}  // namespace kestrel
