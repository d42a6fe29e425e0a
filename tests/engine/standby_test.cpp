#include <gmock/gmock.h>

#include "field_network.hpp"
#include "network_assertions.hpp"

namespace kestrel {
namespace {

using Datagram = FieldNetwork::Datagram;

constexpr auto kSharedAddress = "10.99.1.1";
constexpr std::array kPorts = {FieldNetwork::kCommandPort, FieldNetwork::kVoicePort, FieldNetwork::kPositionPort,
                               FieldNetwork::kVideoPort, FieldNetwork::kDefaultPort};

// Node 0 sends to an address of the posts 1 and 2, which do not hear each other.
class StandbyTest : public testing::Test {
 protected:
  void start_network(std::size_t node_count = 3) {
    network_.emplace(node_count);
    for (const int post : {0, 1}) {
      network_->hosts[0].settings.peers[post].allowed_ips.push_back(*parse_prefix(kSharedAddress));
    }
    network_->get_delay = [this](const Datagram& datagram) -> std::optional<Duration> {
      if (datagram.link != 0 || (datagram.source != 0 && datagram.destination != 0)) return std::nullopt;
      return delays_[datagram.source + datagram.destination - 1];
    };
  }

  void expect_only_post(std::size_t post, std::uint16_t port, std::size_t count, std::size_t min_count) {
    network_->send_stream(0, kSharedAddress, port, count);
    EXPECT_GE(network_->hosts[post].arrivals.size(), min_count) << "port " << port;
    EXPECT_EQ(network_->hosts[3 - post].arrivals.size(), 0) << "port " << port;
  }

  std::optional<FieldNetwork> network_;
  std::array<std::optional<Duration>, 2> delays_{20ms, 20ms};
};

TEST_F(StandbyTest, StaysWithTheFirstPostUnderLoss) {
  for (const std::uint16_t port : kPorts) {
    start_network();
    network_->start_nodes();
    network_->loss = 0.3;
    expect_only_post(1, port, 4000, 3000);
  }
}

TEST_F(StandbyTest, StaysWithTheFirstPostAfterARestartOfTheSender) {
  for (const Duration delay : {11ms, 25ms, 50ms}) {
    for (const Duration pause : {0ms, 30ms, 60ms}) {
      delays_ = {delay, 10ms};
      start_network();
      network_->start_nodes();
      network_->start_node(0);
      network_->run_for(pause);
      expect_only_post(1, FieldNetwork::kCommandPort, 200, 170);
    }
  }
}

TEST_F(StandbyTest, StaysWithTheFirstPostAfterAnOutageOfBoth) {
  for (const std::size_t outage_count : {10, 100, 400}) {
    start_network();
    network_->start_nodes();
    delays_ = {};
    network_->send_stream(0, kSharedAddress, FieldNetwork::kCommandPort, outage_count);
    delays_ = {40ms, 5ms};
    expect_only_post(1, FieldNetwork::kCommandPort, 200, 180);
  }
}

TEST_F(StandbyTest, MovesEveryClassWhenThePostFailsAndDoesNotReturn) {
  start_network();
  network_->start_nodes();
  delays_[0].reset();
  expect_only_post(2, FieldNetwork::kCommandPort, 200, 155);
  delays_[0] = 5ms;
  network_->run_for(10s);
  for (const std::uint16_t port : kPorts) expect_only_post(2, port, 50, 45);
}

TEST_F(StandbyTest, ARenameOfThePostInUseLosesNoCommandOrVoicePacket) {
  for (const std::uint16_t port : {FieldNetwork::kCommandPort, FieldNetwork::kVoicePort}) {
    for (const Duration delay : {10ms, 25ms, 45ms}) {
      SCOPED_TRACE(testing::Message() << "delay_ms=" << delay / 1ms);
      delays_ = {delay, delay};
      start_network();
      network_->start_nodes();
      expect_only_post(1, port, 100, 100);
      FieldNetwork::Host& host = network_->hosts[0];
      host.settings.peers[0].name = "renamed";
      host.engine->update_settings(host.settings, host.get_now());
      expect_only_post(2, port, 100, 100);
      expect_only_post(1, FieldNetwork::kDefaultPort, 50, 50);
    }
  }
}

TEST_F(StandbyTest, ARenameMovesNoCommandToASlowStandby) {
  for (const Duration delay : {5ms, 10ms, 20ms}) {
    delays_ = {delay, 300ms};
    start_network();
    network_->start_nodes();
    expect_only_post(1, FieldNetwork::kCommandPort, 100, 100);
    FieldNetwork::Host& host = network_->hosts[0];
    host.settings.peers[0].name = "renamed";
    host.engine->update_settings(host.settings, host.get_now());
    expect_only_post(1, FieldNetwork::kCommandPort, 100, 95);
  }
}

TEST_F(StandbyTest, StaysWithTheStandbyAfterAReloadWithANewPrivateKey) {
  start_network();
  network_->start_nodes();
  delays_[0].reset();
  expect_only_post(2, FieldNetwork::kCommandPort, 250, 200);
  delays_[0] = 5ms;
  network_->run_for(10s);
  Key& private_key = network_->hosts[0].settings.private_key;
  private_key[1] ^= 1;
  for (const int post : {1, 2}) network_->hosts[post].settings.peers[0].public_key = derive_public_key(private_key);
  for (FieldNetwork::Host& host : network_->hosts) host.engine->update_settings(host.settings, host.get_now());
  network_->run_for(3s);
  for (const std::uint16_t port : kPorts) expect_only_post(2, port, 50, 50);
}

TEST_F(StandbyTest, AFadeThatMovesCommandsMovesNoClassWithALongerFailoverDelay) {
  for (const bool is_active : {true, false}) {
    for (const Duration fade : {800ms, 1500ms, 2500ms}) {
      SCOPED_TRACE(testing::Message() << "is_active=" << is_active << " fade_ms=" << fade / 1ms);
      start_network();
      network_->start_nodes();
      for (Duration time = -1s; time < fade + 1s; time += 20ms) {
        delays_[0] = delay_if(time < 0s || time >= fade, 20ms);
        network_->send_packet(0, kSharedAddress, FieldNetwork::kCommandPort);
        if (is_active) network_->send_packet(0, kSharedAddress, FieldNetwork::kDefaultPort);
        network_->run_for(20ms);
      }
      network_->run_for(3s);
      expect_only_post(2, FieldNetwork::kCommandPort, 50, 50);
      expect_only_post(1, FieldNetwork::kDefaultPort, 50, 50);
      expect_only_post(1, FieldNetwork::kPositionPort, 50, 50);
    }
  }
}

TEST_F(StandbyTest, ACarrierLossMovesDefaultTrafficOnlyAfterItsFailoverDelay) {
  for (const std::size_t command_count : {1, 25, 100, 200}) {
    SCOPED_TRACE(testing::Message() << "command_count=" << command_count);
    start_network();
    network_->get_delay = [](const Datagram& datagram) {
      return delay_if(datagram.source + datagram.destination == datagram.link + 1, 20ms);
    };
    network_->start_nodes();
    FieldNetwork::Host& host = network_->hosts[0];
    host.engine->set_link_state(LinkId{0}, false, 0, host.get_now());
    expect_only_post(2, FieldNetwork::kCommandPort, command_count, command_count);
    host.engine->set_link_state(LinkId{0}, true, 1500, host.get_now());
    network_->run_for(4s);
    expect_only_post(20ms * command_count < 3s ? 1 : 2, FieldNetwork::kDefaultPort, 50, 50);
  }
}

TEST_F(StandbyTest, StaysWithTheStandbyThatAReloadRenames) {
  start_network();
  network_->start_nodes();
  delays_[0].reset();
  expect_only_post(2, FieldNetwork::kCommandPort, 250, 200);
  delays_[0] = 5ms;
  network_->run_for(10s);
  FieldNetwork::Host& host = network_->hosts[0];
  host.settings.peers[1].name = "renamed";
  host.engine->update_settings(host.settings, host.get_now());
  expect_only_post(2, FieldNetwork::kDefaultPort, 50, 50);
  for (const std::uint16_t port : kPorts) expect_only_post(2, port, 50, 50);
}

// The first post has no fast path, so nothing else moves commands and voice during the handshake.
TEST_F(StandbyTest, FlowingPacketsStayWithARenamedStandbyBesideASlowFirstPost) {
  for (const std::uint16_t port : {FieldNetwork::kCommandPort, FieldNetwork::kVoicePort}) {
    start_network();
    network_->start_nodes();
    delays_ = {std::nullopt, 20ms};
    expect_only_post(2, port, 250, 50);
    delays_[0] = 300ms;
    expect_only_post(2, port, 500, 500);
    FieldNetwork::Host& host = network_->hosts[0];
    host.settings.peers[1].name = "renamed";
    host.engine->update_settings(host.settings, host.get_now());
    expect_only_post(2, port, 50, 45);
  }
}

TEST_F(StandbyTest, AnOutageOfBothPostsMovesNoIdleClassWithALongerFailoverDelay) {
  start_network();
  network_->start_nodes();
  delays_ = {};
  network_->send_stream(0, kSharedAddress, FieldNetwork::kCommandPort, 400);
  delays_[1] = 20ms;
  expect_only_post(2, FieldNetwork::kCommandPort, 60, 10);
  delays_[0] = 20ms;
  network_->run_for(5s);
  expect_only_post(1, FieldNetwork::kDefaultPort, 50, 50);
}

TEST_F(StandbyTest, LeavesAPostThatFailsJustAfterItsConnection) {
  for (const Duration lifetime : {300ms, 700ms}) {
    start_network();
    network_->start_nodes();
    network_->start_node(1);
    network_->run_for(lifetime);
    network_->hosts[1].engine.reset();
    expect_only_post(2, FieldNetwork::kCommandPort, 100, 75);
  }
}

TEST_F(StandbyTest, SendsALoneCommandToTheStandbyOfAPostThatFailedEarlier) {
  start_network();
  network_->start_nodes();
  delays_[0].reset();
  network_->run_for(10s);
  expect_only_post(2, FieldNetwork::kCommandPort, 1, 1);
}

TEST_F(StandbyTest, FindsTheStandbyBehindAMeteredRelay) {
  start_network(4);
  for (FieldNetwork::Host& host : network_->hosts) host.settings.links[1].is_metered = true;
  network_->get_delay = [](const Datagram& datagram) {
    const auto [low, high] = std::minmax(datagram.source, datagram.destination);
    return delay_if(high == 3 && datagram.link == (low == 0 ? 0 : 1));
  };
  network_->start_nodes();
  network_->send_stream(0, kSharedAddress, FieldNetwork::kCommandPort, 200);
  expect_only_post(1, FieldNetwork::kCommandPort, 100, 100);
  network_->hosts[1].engine.reset();
  network_->send_stream(0, kSharedAddress, FieldNetwork::kCommandPort, 150);
  expect_only_post(2, FieldNetwork::kCommandPort, 100, 100);
}

// Node 0 is behind the relays 3 to 6, and only node 6 hears the posts. Node 7 replaces relay 4 before the post dies.
TEST_F(StandbyTest, LosesUnderHalfASecondWhenAPostBehindALongRouteDies) {
  for (const std::uint16_t port : {FieldNetwork::kCommandPort, FieldNetwork::kVoicePort}) {
    start_network(8);
    network_->get_delay = [](const Datagram& datagram) {
      constexpr std::array kRanks = {0, 5, 5, 1, 2, 3, 4, 2};
      const int distance = std::abs(kRanks[datagram.source] - kRanks[datagram.destination]);
      return delay_if(datagram.link == 0 && distance == 1, 11ms);
    };
    network_->start_nodes();
    network_->hosts[7].engine.reset();
    network_->send_stream(0, kSharedAddress, port, 400);
    network_->start_node(7);
    network_->send_stream(0, kSharedAddress, port, 500);
    network_->hosts[4].engine.reset();
    network_->send_stream(0, kSharedAddress, port, 100);
    expect_only_post(1, port, 100, 100);
    network_->hosts[1].engine.reset();
    expect_only_post(2, port, 100, 76);
  }
}

// Node 0 reaches post 1 only by radio, and post 2 only by satellite.
TEST(UnequalStandbyTest, EachClassStaysWithThePostThatCanCarryIt) {
  EngineNetwork network(3, {make_radio(), make_satellite()});
  const std::size_t shared_index = 9;
  for (PeerSettings& peer : network.get_host(0).settings.peers) {
    peer.allowed_ips.push_back({get_node_address(shared_index, false), 32});
  }
  network.filter_frame = [](const WireFrame& frame) {
    return frame.medium == 0 || (frame.source != 1 && frame.destination != 1);
  };
  network.start_engines(6s);
  std::vector<TestFlow> flows;
  for (const auto traffic_class :
       {TrafficClass::kCommand, TrafficClass::kDefault, TrafficClass::kVideo, TrafficClass::kPosition}) {
    flows.push_back({.destination = shared_index, .traffic_class = traffic_class});
  }
  network.run_traffic(flows, 40, 100ms, 10s);
  for (const TestFlow& flow : flows) {
    const std::size_t post = flow.traffic_class == TrafficClass::kCommand ? 1 : 2;
    EXPECT_EQ(network.get_host(0).get_peer_status(post).classes[to_index(flow.traffic_class)].offered_packets, 100)
        << to_index(flow.traffic_class);
  }
}

}  // namespace
}  // namespace kestrel
