// What a connection must not inherit from another process or another clock.
#include "crypto/handshake_message.hpp"
#include "network_assertions.hpp"

namespace kestrel {
namespace {

using enum TrafficClass;

// Returns the number of packets that arrive, of one every 20 ms in each flow.
std::size_t count_deliveries(EngineNetwork& network, const std::vector<TestFlow>& flows, Duration duration) {
  const std::size_t previous_count = network.checker.get_delivered_count();
  network.run_traffic(flows, 23, 20ms, duration);
  network.run_for(500ms);
  return network.checker.get_delivered_count() - previous_count;
}

// Host 2 is a spare with the settings of host 1. The parameter says whether host 0 has a configured path to them.
class SpareTest : public testing::TestWithParam<bool> {
 protected:
  void SetUp() override {
    for (std::size_t index = 0; index < 2; ++index) network_.get_host(index).settings.peers.pop_back();
    network_.get_host(2).settings = network_.get_host(1).settings;
    if (!GetParam()) network_.get_host(0).settings.peers[0].paths.clear();
    network_.filter_frame = [this](const WireFrame& frame) {
      return frame.source + frame.destination == connected_index_;
    };
    network_.start_engines();
  }

  EngineNetwork network_{3, {make_mesh()}};
  std::size_t connected_index_ = 1;
};

TEST_P(SpareTest, ProcessThatReturnsGetsEachFlowAtOnceAndUnchanged) {
  for (std::uint16_t round = 0; round < 6; ++round) {
    SCOPED_TRACE(round);
    // The order of the first packets decides the flow ids.
    const std::vector<TestFlow> flows = {{0, 1, kCommand, round}, {0, 1, kCommand, 100}, {0, 1, kDefault, 101}};
    network_.run_for(round == 0 ? 0s : 4s);
    EXPECT_EQ(count_deliveries(network_, flows, 4s), 600U);
    connected_index_ = 3 - connected_index_;
  }
  EXPECT_THAT(network_.checker.get_violations(), testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Paths, SpareTest, testing::Bool());

TEST(IncarnationTest, ReconnectsAfterAnyNumberOfRestarts) {
  EngineNetwork network(2, {make_mesh()});
  network.start_engines();
  for (int count = 0; count < 300; ++count) {
    network.get_host(1).start_engine();
    network.run_for(500ms);
    ASSERT_EQ(count_deliveries(network, {{0, 1}, {1, 0}}, 20ms), 2U) << "count=" << count;
  }
}

TEST(IncarnationTest, PacketsThatWaitForAHandshakeReachOnlyTheProcessThatWasRunning) {
  for (const TrafficClass traffic_class : {kDefault, kPosition}) {
    for (const Duration downtime : {0ms, 100ms, 1000ms}) {
      for (const std::size_t initiator : {0, 1}) {
        SCOPED_TRACE(testing::Message() << "downtime=" << downtime.count() << " initiator=" << initiator);
        EngineNetwork network(2, {make_mesh()});
        for (std::size_t index = 0; index < 2; ++index) {
          ClassSettings& settings = network.get_host(index).settings.classes[to_index(kPosition)];
          settings.deadline = settings.max_deadline = 5s;
        }
        network.filter_frame = [&](const WireFrame& frame) {
          return frame.bytes[0] != kInitiationType || frame.source == initiator;
        };
        network.media[0].is_up = {false, false};
        network.start_engines(1s);
        network.run_traffic({{0, 1, traffic_class, 1}}, 23, 100ms, 500ms);
        network.get_host(1).stop_engine();
        network.run_for(downtime);
        network.get_host(1).start_engine();
        network.run_for(100ms);
        network.run_traffic({{0, 1, traffic_class, 2}}, 23, 100ms, 500ms);
        std::map<std::uint16_t, int> counts;
        network.observe_delivery = [&](ByteView packet) { ++counts[parse_ip_packet(packet).value().key.source_port]; };
        network.media[0].is_up = {true, true};
        network.run_for(3s);
        EXPECT_THAT(counts, testing::ElementsAre(testing::Pair(2, 5)));
      }
    }
  }
}

// As when a virtual machine is paused.
TEST(IncarnationTest, ClockThatStopsCausesNoBlackoutAndNoLatePacket) {
  for (const Duration duration : std::initializer_list<Duration>{100ms, 1s, 19s, 25s, 5min, 1h}) {
    for (const TestMedium& medium : {make_mesh(), make_radio()}) {
      SCOPED_TRACE(testing::Message() << "duration=" << duration.count() << " medium=" << medium.name);
      EngineNetwork network(2, {medium});
      network.start_engines();
      const std::vector<TestFlow> flows = {{0, 1}, {1, 0}};
      count_deliveries(network, flows, 1s);
      TestHost& host = network.get_host(1);
      network.media[0].is_up = {false, false};
      network.run_for(100ms);
      host.pause_engine();
      network.run_for(duration);
      host.step_clock(-duration);
      host.resume_engine();
      network.media[0].is_up = {true, true};
      count_deliveries(network, flows, 4s);
      EXPECT_EQ(count_deliveries(network, flows, 2s), 200U);
      host.pause_engine();
      network.run_traffic({flows[0]}, 23, 20ms, 300ms);
      host.resume_engine();
      network.run_for(1s);
      EXPECT_THAT(network.checker.get_violations(), testing::IsEmpty());
    }
  }
}

}  // namespace
}  // namespace kestrel
