// The status of idle peers follows a failure long before each path's own keepalives would show it.
#include <gmock/gmock.h>

#include "engine_network.hpp"
#include "field_network.hpp"

namespace kestrel {
namespace {

using Datagram = FieldNetwork::Datagram;

constexpr std::size_t kSpokeCount = 52;

// Node 0 is the only peer of each other node. link0 is fast, and link1 is a satellite.
class IdleHubTest : public testing::Test {
 protected:
  IdleHubTest() {
    for (std::size_t node = 1; node <= kSpokeCount; ++node) network.hosts[node].settings.peers.resize(1);
    network.get_delay = [this](const Datagram& datagram) {
      return delay_if(datagram.link != 0 || !is_cut(datagram), datagram.link == 0 ? 10ms : 300ms);
    };
    network.start_nodes();
    network.run_for(10s);
  }

  [[nodiscard]] PeerStatus get_spoke_status(std::size_t node) const {
    const FieldNetwork::Host& hub = network.hosts[0];
    return *hub.engine->get_peer_status(*hub.engine->find_peer(network.hosts[node].settings.name), hub.get_now());
  }

  [[nodiscard]] std::size_t count_live_paths(std::size_t link) const {
    std::size_t count = 0;
    for (std::size_t node = 1; node <= kSpokeCount; ++node) {
      count += get_spoke_status(node).paths[link].state == PathState::kAlive ? 1 : 0;
    }
    return count;
  }

  FieldNetwork network{kSpokeCount + 1};
  std::function<bool(const Datagram&)> is_cut = [](const Datagram&) { return false; };
};

TEST_F(IdleHubTest, SilentLinkIsDeadForEveryPeerUntilOneAnswers) {
  ASSERT_EQ(count_live_paths(0), kSpokeCount);
  is_cut = [](const Datagram&) { return true; };
  network.run_for(15s);
  EXPECT_EQ(count_live_paths(0), 0);
  EXPECT_EQ(count_live_paths(1), kSpokeCount);
  for (std::size_t node = 1; node <= kSpokeCount; ++node) {
    const PeerStatus peer = get_spoke_status(node);
    EXPECT_TRUE(peer.is_connected) << peer.name;
    EXPECT_THAT(peer.command_warning, testing::HasSubstr("no fast link is alive")) << peer.name;
    EXPECT_GE(peer.paths[0].answer_age, 15s) << peer.name;
  }
  is_cut = [](const Datagram&) { return false; };
  network.run_for(4s);
  EXPECT_EQ(count_live_paths(0), kSpokeCount);
}

TEST_F(IdleHubTest, StoppedPeersAreDisconnectedAndTheirLinksStayAlive) {
  constexpr std::size_t kStoppedCount = 3;
  for (std::size_t node = 1; node <= kStoppedCount; ++node) network.hosts[node].engine.reset();
  for (int step = 0; step < 48; ++step) {
    network.run_for(250ms);
    ASSERT_GE(count_live_paths(0), kSpokeCount - kStoppedCount) << "step " << step;
  }
  for (std::size_t node = 1; node <= kStoppedCount; ++node) EXPECT_FALSE(get_spoke_status(node).is_connected);
}

class IdleMeteredPairTest : public testing::Test {
 protected:
  static constexpr std::size_t kSatellite = 1;

  IdleMeteredPairTest() {
    for (const std::size_t host : {0, 1}) network.get_host(host).settings.links[kSatellite].is_metered = true;
    network.start_engines(10s);
  }

  EngineNetwork network{2, {make_mesh(), make_satellite()}};
};

TEST_F(IdleMeteredPairTest, StoppedPeerIsSoonDisconnectedAndItsLinksAreNeverBlamed) {
  network.get_host(1).stop_engine();
  for (int step = 0; step < 100; ++step) {
    network.run_for(50ms);
    const PeerStatus peer = network.get_host(0).get_peer_status(1);
    ASSERT_TRUE(!peer.is_connected || peer.is_unanswered || peer.command_warning.empty()) << peer.command_warning;
  }
  EXPECT_FALSE(network.get_host(0).get_peer_status(1).is_connected);
}

TEST_F(IdleMeteredPairTest, FailedMeshCostsTheMeteredLinkOneCheck) {
  std::size_t frame_count = 0;
  network.filter_frame = [&](const WireFrame& frame) {
    frame_count += frame.medium == kSatellite ? 1 : 0;
    return true;
  };
  network.run_for(100s);
  const std::size_t idle_frame_count = std::exchange(frame_count, 0);
  network.media[0].is_up = {false, false};
  network.run_for(4s);
  const PeerStatus peer = network.get_host(0).get_peer_status(1);
  EXPECT_TRUE(peer.is_connected);
  EXPECT_FALSE(peer.is_unanswered);
  EXPECT_THAT(peer.command_warning, testing::HasSubstr("no fast link is alive"));
  network.run_for(96s);
  // One probe and its answer for each end.
  EXPECT_LE(frame_count, idle_frame_count + 4);
}

TEST(ReceivedDelayTest, EachClassHasTheDelayOfTheLinkThatCarriesIt) {
  EngineNetwork network(2, {make_radio(), make_mesh(), make_satellite()});
  network.start_engines();
  const std::vector<TestFlow> flows = {{0, 1, TrafficClass::kCommand}, {0, 1, TrafficClass::kVoice}};
  network.media[1].is_up = {false, false};
  network.run_traffic(flows, 60, 20ms, 3s);
  const auto previous_delays = network.get_host(1).get_peer_status(0).received_delays;
  network.run_traffic(flows, 60, 20ms, 3s);
  const auto delays = network.get_host(1).get_peer_status(0).received_delays;
  const auto get_mean_ms = [&](TrafficClass traffic_class) {
    const std::size_t index = to_index(traffic_class);
    return to_milliseconds(delays[index].delay_sum - previous_delays[index].delay_sum) /
           static_cast<double>(delays[index].packet_count - previous_delays[index].packet_count);
  };
  EXPECT_NEAR(get_mean_ms(TrafficClass::kCommand), 30, 20);
  EXPECT_NEAR(get_mean_ms(TrafficClass::kVoice), 300, 20);
}

}  // namespace
}  // namespace kestrel
