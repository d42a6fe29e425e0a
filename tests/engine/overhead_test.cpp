// What idle, offline and restarted peers cost.
#include <fmt/core.h>

#include <set>

#include "crypto/keys.hpp"
#include "engine/link/port_selector.hpp"
#include "network_assertions.hpp"

namespace kestrel {
namespace {

using enum TrafficClass;

struct FrameCounts {
  std::size_t total = 0;
  std::size_t max_at_once = 0;
};

// Counts the frames of host 0, whose peers are all offline, after ten minutes.
FrameCounts count_offline_frames(std::size_t peer_count) {
  EngineNetwork network(2, {make_mesh()});
  std::vector<PeerSettings>& peers = network.get_host(0).settings.peers;
  while (peers.size() < peer_count) {
    peers.push_back(
        {fmt::format("offline-{}", peers.size()), generate_private_key(network.random), {}, peers[0].paths});
  }
  std::map<Duration, std::size_t> counts_by_time;
  network.filter_frame = [&](const WireFrame&) {
    ++counts_by_time[network.get_time()];
    return false;
  };
  network.get_host(0).start_engine();
  network.run_for(660s);
  FrameCounts counts;
  for (const auto& [time, count] : counts_by_time) {
    counts.total += time > 600s ? count : 0;
    counts.max_at_once = std::max(counts.max_at_once, count);
  }
  return counts;
}

TEST(OverheadTest, OfflinePeersShareOneBudget) {
  const FrameCounts few = count_offline_frames(50);
  const FrameCounts many = count_offline_frames(1000);
  EXPECT_GT(many.total, 0U);
  EXPECT_LE(many.total, 3 * few.total);
  EXPECT_LE(many.max_at_once, 4U);
}

// Counts the frames that host 0 sends in a minute. It is the only peer of each other host.
std::size_t count_hub_frames(std::size_t spoke_count) {
  EngineNetwork network(spoke_count + 1, {make_lte()});
  for (std::size_t spoke = 1; spoke <= spoke_count; ++spoke) network.get_host(spoke).settings.peers.resize(1);
  network.start_engines(30s);
  std::size_t frame_count = 0;
  network.filter_frame = [&](const WireFrame& frame) {
    frame_count += frame.source == 0 ? 1 : 0;
    return true;
  };
  network.run_for(60s);
  EXPECT_EQ(network.get_host(spoke_count).get_peer_status(0).paths.at(0).state, PathState::kAlive);
  return frame_count;
}

TEST(OverheadTest, AHubsAnswersDoNotGrowWithItsSpokes) {
  EXPECT_LE(count_hub_frames(200), count_hub_frames(50) * 3 / 2);
}

TEST(OverheadTest, IdlePeersStayAliveAndSparsePacketsWakeNoProbes) {
  constexpr std::size_t kHostCount = 30;
  EngineNetwork network(kHostCount, {make_mesh()});
  network.start_engines(20s);
  std::size_t frame_count = 0;
  network.filter_frame = [&](const WireFrame&) {
    ++frame_count;
    return true;
  };
  std::vector<TestFlow> flows;
  for (std::size_t peer = 1; peer < kHostCount; ++peer) flows.push_back({0, peer, kPosition});
  network.run_traffic(flows, 200, 10s, 30s);
  EXPECT_EQ(network.checker.get_delivered_count(), network.checker.get_sent_count());
  // 100 pings a second, their answers, and a few frames for each packet.
  EXPECT_LE(frame_count, 30 * 220 + 4 * network.checker.get_sent_count());
  for (std::size_t peer = 1; peer < kHostCount; ++peer) {
    EXPECT_EQ(network.get_host(peer).get_peer_status(0).paths.at(0).state, PathState::kAlive);
  }
}

TEST(OverheadTest, FirstPacketAfterEitherEndRestartedArrivesOnce) {
  for (const std::size_t restarted_host : {0, 1}) {
    EngineNetwork network(2, {make_mesh()});
    network.start_engines();
    network.get_host(restarted_host).stop_engine();
    network.get_host(restarted_host).start_engine();
    network.send_udp_packet({0, 1, kPosition}, 200);
    network.run_for(3s);
    EXPECT_EQ(network.checker.get_delivered_count(), 1U) << "restarted_host " << restarted_host;
    EXPECT_THAT(network.checker.get_violations(), testing::IsEmpty());
  }
}

TEST(OverheadTest, PortProbesCoverEveryOtherPairOfPorts) {
  const Endpoint configured{get_node_address(0, false), 7470};
  for (const bool is_alternate : {false, true}) {
    PortSelector ports;
    ports.select_port(configured, is_alternate);
    std::set<std::pair<bool, std::uint16_t>> pairs = {{is_alternate, configured.port}};
    for (unsigned attempt = 0; attempt < 3; ++attempt) {
      ports.use_other_ports(configured, attempt, [&](const Endpoint& endpoint) {
        pairs.emplace(ports.uses_alternate_port(endpoint), endpoint.port);
      });
    }
    EXPECT_EQ(pairs.size(), 4U);
    EXPECT_EQ(ports.uses_alternate_port(configured), is_alternate);
  }
}

}  // namespace
}  // namespace kestrel
