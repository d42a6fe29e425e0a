// Rekeying, restarts, pauses, reloads and long outages.
#include <set>

#include "engine/flow/flow_sender.hpp"
#include "faulty_peer.hpp"
#include "network_assertions.hpp"

namespace kestrel {
namespace {

using enum TrafficClass;

std::vector<TestFlow> list_flows(std::size_t first, std::size_t second) {
  std::vector<TestFlow> flows;
  for (const TrafficClass traffic_class : {kCommand, kVoice, kPosition, kVideo, kDefault}) {
    flows.push_back({first, second, traffic_class});
    flows.push_back({second, first, traffic_class});
  }
  return flows;
}

void run_load(EngineNetwork& network, Duration duration) { network.run_traffic(list_flows(0, 1), 40, 20ms, duration); }

// After `recovery_time` under load, no further packet is lost.
void expect_recovery(EngineNetwork& network, Duration recovery_time) {
  run_load(network, recovery_time);
  network.run_for(kDefaultLifetime);
  const DeliveryChecker& checker = network.checker;
  const std::size_t lost_count = checker.get_sent_count() - checker.get_delivered_count();
  run_load(network, 1s);
  network.run_for(kDefaultLifetime);
  EXPECT_EQ(checker.get_sent_count() - checker.get_delivered_count(), lost_count);
  EXPECT_THAT(checker.get_violations(), testing::IsEmpty());
}

TEST(LifecycleTest, RekeyingUnderLoadLosesNothingAndRepeatsNoNonce) {
  EngineNetwork network(2, {make_mesh(), make_satellite()});
  std::set<std::pair<std::size_t, std::uint32_t>> sessions;
  std::set<std::tuple<std::size_t, std::uint32_t, int, std::uint64_t>> nonces;
  network.filter_frame = [&](const WireFrame& frame) {
    if (const std::optional<FrameHeader> header = read_frame_header(frame.bytes)) {
      sessions.emplace(frame.source, header->session_index);
      EXPECT_TRUE(nonces.emplace(frame.source, header->session_index, header->path_id, header->packet_number).second);
    }
    return true;
  };
  for (std::size_t index = 0; index < 2; ++index) network.get_host(index).settings.rekey_interval = 2s;
  network.start_engines();
  network.get_host(0).set_channel_size(2'000'000);
  // Twenty removals reuse the path ids.
  const EngineSettings settings = network.get_host(0).settings;
  for (int round = 0; round < 20; ++round) {
    network.get_host(0).remove_link("satellite");
    network.get_host(0).settings = settings;
    network.get_host(0).reload_settings();
    run_load(network, 1s);
  }
  network.run_for(2s);
  EXPECT_GE(sessions.size(), 20);
  expect_delivery(network, 1);
  EXPECT_EQ(network.get_host(1).channels[0].received_bytes, 2'000'000);
}

class EitherSideTest : public testing::TestWithParam<std::size_t> {
 protected:
  void SetUp() override {
    network_.start_engines();
    run_load(network_, 1s);
  }

  EngineNetwork network_{2, {make_radio(), make_mesh(), make_satellite()}};
  TestHost& host_ = network_.get_host(GetParam());
};

TEST_P(EitherSideTest, RestartDeliversNothingTwiceAndSuppressesNothingFresh) {
  for (const Duration downtime : {0ms, 30ms, 400ms, 3000ms}) {
    host_.stop_engine();
    run_load(network_, downtime);
    host_.start_engine();
    expect_recovery(network_, 1s);
  }
}

TEST_P(EitherSideTest, PauseDeliversNothingLate) {
  for (const Duration pause : {60ms, 140ms, 400ms, 3000ms}) {
    host_.pause_engine();
    run_load(network_, pause);
    host_.resume_engine();
    expect_recovery(network_, 2s);
  }
}

TEST_P(EitherSideTest, RestartReplacesTheChannel) {
  for (std::size_t index = 0; index < 2; ++index) network_.get_host(index).set_channel_size(1'000'000);
  const auto get_received_bytes = [&] { return host_.channels[1 - GetParam()].received_bytes; };
  for (int step = 0; step < 1000 && get_received_bytes() < 100'000; ++step) network_.run_for(1ms);
  ASSERT_GE(get_received_bytes(), 100'000);
  ASSERT_LT(get_received_bytes(), 1'000'000);
  host_.start_engine();
  network_.run_for(20s);
  for (std::size_t index = 0; index < 2; ++index) {
    EXPECT_EQ(network_.get_host(index).channels[1 - index].received_bytes, 1'000'000);
  }
  expect_delivery(network_, 1);
}

INSTANTIATE_TEST_SUITE_P(Nodes, EitherSideTest, testing::Values(0, 1));

// A peer's index from before a restart can name another peer's new session, whose key then fails.
TEST(LifecycleTest, FrameWithAnotherPeersSessionIndexPromptsAHandshake) {
  EngineNetwork network(3, {make_mesh()});
  network.start_engines();
  std::size_t hint_count = 0;
  network.filter_frame = [&](const WireFrame& frame) {
    if (frame.source == 1) {
      hint_count += frame.destination == 2 && frame.bytes[0] == kUnknownSessionType ? 1 : 0;
    }
    if (frame.source != 0 || frame.destination != 1) return true;
    WireFrame corrupted = frame;
    corrupted.source = 2;
    corrupted.bytes.back() ^= 1;
    network.schedule_action(20ms, [&network, corrupted] { network.inject_frame(corrupted); });
    return true;
  };
  network.run_traffic({{0, 1}}, 23, 20ms, 100ms);
  EXPECT_GT(hint_count, 0);
}

TEST(LifecycleTest, LinkThatHoldsFramesDeliversNothingLate) {
  for (const TestMedium& medium : {make_radio(), make_mesh()}) {
    EngineNetwork network(2, {medium});
    network.start_engines();
    // The first two are one and two periods of the short timestamp.
    for (const Duration hold : {524ms, 1049ms, 3000ms}) {
      network.media[0].hold_end = network.get_time() + hold;
      network.run_traffic({{0, 1}, {1, 0}}, 23, 20ms, hold + 10s);
    }
    expect_delivery(network, 0.75);
  }
}

// The long timestamp wraps every 18 minutes, and in 30 days the bound on drift grows to more than half of that.
TEST(LifecycleTest, ReconnectsAfterAnOutageOfAnyLength) {
  EngineNetwork network(2, {make_radio(), make_mesh()});
  network.get_host(0).drift = 200e-6;
  network.get_host(1).drift = -200e-6;
  network.start_engines();
  for (const Duration outage : std::initializer_list<Duration>{9min, 1074s, 24h, 30 * 24h, 400 * 24h}) {
    SCOPED_TRACE(outage.count());
    for (std::size_t index = 0; index < 2; ++index) network.get_host(index).pause_engine();
    network.run_for(outage);
    for (std::size_t index = 0; index < 2; ++index) network.get_host(index).resume_engine();
    expect_recovery(network, 5s);
  }
}

TEST(LifecycleTest, ReloadAddsAndRemovesAPeerUnderLoad) {
  EngineNetwork network(3, {make_mesh(), make_lte()});
  network.start_engines();
  TestHost& host = network.get_host(0);
  const PeerSettings removed = host.settings.peers.back();
  for (int round = 0; round < 3; ++round) {
    host.settings.peers.pop_back();
    host.reload_settings();
    const std::size_t delivered_count = network.checker.get_delivered_count();
    network.run_traffic({{0, 1}, {1, 0}, {0, 2}, {2, 0}}, 23, 20ms, 2s);
    network.run_for(1s);
    EXPECT_EQ(network.checker.get_delivered_count() - delivered_count, 200);

    host.settings.peers.push_back(removed);
    host.reload_settings();
    network.run_for(1s);
    network.run_traffic({{0, 1}, {1, 0}, {0, 2}, {2, 0}}, 23, 20ms, 2s);
    network.run_for(1s);
    EXPECT_EQ(network.checker.get_delivered_count() - delivered_count, 600);
  }
  expect_delivery(network, 0.75);
}

TEST(LifecycleTest, ReloadRemovesAndAddsLinksUnderLoad) {
  EngineNetwork network(2, {make_radio(), make_mesh(), make_lte()});
  TestHost& host = network.get_host(0);
  host.settings.classes[to_index(kBulk)].policy = Policy::kDuplicate;
  network.start_engines();
  host.set_channel_size(5'000'000);
  const EngineSettings settings = host.settings;
  for (const TestMedium& medium : network.media) {
    host.remove_link(medium.name);
    run_load(network, 2s);
    host.settings = settings;
    host.reload_settings();
    expect_recovery(network, 2s);
  }
  network.run_for(20s);
  EXPECT_EQ(network.get_host(1).channels[0].received_bytes, 5'000'000);
}

TEST(LifecycleTest, ReloadAppliesRulesAndPoliciesToRunningFlows) {
  EngineNetwork network(2, {make_mesh()});
  network.start_engines();
  TestHost& host = network.get_host(0);
  const TestFlow flow{0, 1, kDefault};
  network.run_traffic({flow}, 40, 20ms, 1s);
  host.settings.rules.push_back({.traffic_class = kVoice, .source_ports = {{flow.source_port, flow.source_port}}});
  for (const Policy policy : {Policy::kFec, Policy::kBest, Policy::kFec, Policy::kDuplicate}) {
    host.settings.classes[to_index(kVoice)].policy = policy;
    host.reload_settings();
    network.run_traffic({flow}, 40, 20ms, 1s);
  }
  network.run_for(1s);
  expect_delivery(network, 1);
  EXPECT_EQ(network.get_host(1).get_peer_status(0).classes[to_index(kVoice)].delivered_packets, 200);
}

TEST(LifecycleTest, MemoryStaysFlatThroughRekeysRestartsAndNewFlows) {
  EngineNetwork network(2, {make_radio(0.1), make_mesh(0.1), make_satellite(0.1)});
  network.get_host(0).settings.rekey_interval = 5s;
  network.start_engines();
  std::vector<std::size_t> heap_sizes;
  for (std::uint16_t round = 0; round < 60; ++round) {
    std::vector<TestFlow> flows = list_flows(0, 1);
    for (TestFlow& flow : flows) flow.source_port = round;
    if (round % 20 == 0) network.get_host(1).start_engine();
    network.run_traffic(flows, 100, 200ms, 20s);
    network.run_for(10s);
    expect_delivery(network, 0.9);
    network.checker = {};
    heap_sizes.push_back(get_heap_bytes());
  }
  EXPECT_LT(heap_sizes[59], heap_sizes[19] + 100'000);
}

}  // namespace
}  // namespace kestrel
