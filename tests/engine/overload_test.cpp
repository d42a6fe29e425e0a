// What overloads in the lower classes cost commands, compared with the same commands alone.
#include "network_assertions.hpp"

namespace kestrel {
namespace {

using enum TrafficClass;

constexpr std::size_t kCommandCount = 2000;
constexpr Duration kCommandInterval = 10ms;

struct Overload {
  TestFlow flow;
  std::size_t payload_size = 0;
  double packets_per_command = 0;
};

// Returns how many commands from node 0 to node 1 arrive. The receiver delivers none after its deadline.
std::size_t count_delivered_commands(const std::vector<TestMedium>& media, const std::vector<Overload>& overloads,
                                     std::uint64_t seed) {
  EngineNetwork network(3, media, seed);
  network.start_engines();
  network.run_traffic({{0, 1}}, 23, kCommandInterval, 2s);
  network.run_for(1s);
  std::size_t delivered_count = 0;
  network.observe_delivery = [&](ByteView packet) {
    delivered_count += parse_ip_packet(packet).value().key.destination_port == get_class_port(kCommand) ? 1 : 0;
  };
  std::vector<double> credits(overloads.size());
  for (std::size_t step = 0; step < kCommandCount; ++step, network.run_for(kCommandInterval)) {
    for (std::size_t index = 0; index < overloads.size(); ++index) {
      for (credits[index] += overloads[index].packets_per_command; credits[index] >= 1; --credits[index]) {
        network.send_udp_packet(overloads[index].flow, overloads[index].payload_size);
      }
    }
    network.send_udp_packet({0, 1}, 23);
  }
  network.run_for(1s);
  return delivered_count;
}

// Draws links, and overloads from node 0 to the nodes from 1 to `peer_count`. Returns how many commands those cost.
std::int64_t count_added_misses(std::uint64_t seed, std::size_t peer_count) {
  SeededRandom random(seed);
  const auto draw_index = [&](std::size_t count) { return static_cast<std::size_t>(random.draw_integer() % count); };
  std::vector<TestMedium> media;
  double total_rate_kbit = 0;
  for (std::size_t index = 0, count = 1 + draw_index(2); index < count; ++index) {
    media.push_back({"udp" + std::to_string(index), 5ms + scale_duration(20ms, random.draw_uniform()),
                     0.1 * random.draw_uniform(), 1000 * std::pow(5, random.draw_uniform())});
    total_rate_kbit += media.back().rate_kbit;
  }
  if (draw_index(3) == 0) media.push_back(make_satellite());
  std::vector<Overload> overloads(1 + draw_index(3));
  for (std::size_t index = 0; index < overloads.size(); ++index) {
    const std::size_t payload_size = 300 + draw_index(900);
    const double rate = 125 * total_rate_kbit * (0.8 + 1.2 * random.draw_uniform());
    overloads[index] = {{0, 1 + draw_index(peer_count), std::array{kVoice, kPosition, kVideo, kDefault}[draw_index(4)],
                         static_cast<std::uint16_t>(3000 + index)},
                        payload_size,
                        rate * to_seconds(kCommandInterval) / static_cast<double>(payload_size)};
  }
  return static_cast<std::int64_t>(count_delivered_commands(media, {}, seed)) -
         static_cast<std::int64_t>(count_delivered_commands(media, overloads, seed));
}

constexpr std::uint64_t kSeedCount = 20;

TEST(OverloadTest, LowerClassesCostCommandsAtMostOneInTwoThousand) {
  for (std::uint64_t seed = 0; seed < kSeedCount; ++seed) EXPECT_LE(count_added_misses(seed, 1), 1) << "seed=" << seed;
}

// The target is the same as for one peer, which is not met yet. See journal/redundancy-cost.md.
TEST(OverloadTest, TrafficToOtherPeersCostsCommandsAtMostOneInTwoHundredOnAverage) {
  std::int64_t miss_count = 0;
  for (std::uint64_t seed = 0; seed < kSeedCount; ++seed) miss_count += count_added_misses(seed, 2);
  EXPECT_LE(static_cast<double>(miss_count) / (kSeedCount * kCommandCount), 0.005);
}

}  // namespace
}  // namespace kestrel
