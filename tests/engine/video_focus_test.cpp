#include <gmock/gmock.h>

#include "certified_network.hpp"

namespace kestrel {
namespace {

using testing::Each;

constexpr std::size_t kPost = 0;
constexpr std::size_t kPilot = 1;
constexpr std::size_t kDrone = 2;
constexpr std::size_t kOtherDrone = 3;
constexpr std::size_t kCrew = 4;
constexpr std::array kRoles = {Role::kPost, Role::kPilot, Role::kDrone, Role::kDrone, Role::kCrew};

class VideoFocusTest : public testing::Test {
 protected:
  // Each node has a [[peer]] entry for each other one.
  void create_network(bool has_roles = true) {
    network = std::make_shared<EngineNetwork>(kRoles.size(), std::vector{make_mesh(0.3)});
    for (std::size_t index = 0; has_roles && index < kRoles.size(); ++index) {
      EngineSettings& settings = get_host(index).settings;
      settings.role = kRoles[index];
      for (std::size_t peer = 0; peer < settings.peers.size(); ++peer) {
        settings.peers[peer].role = kRoles[peer + (peer >= index ? 1 : 0)];
      }
    }
    network->start_engines();
  }

  TestHost& get_host(std::size_t index) { return network->get_host(index); }

  FocusOutcome set_focus(std::size_t issuer, std::optional<std::size_t> camera, Duration duration = 10min) {
    TestHost& host = get_host(issuer);
    return host.get_engine().set_video_focus(camera ? get_node_name(*camera) : "", duration, host.get_time());
  }

  std::optional<VideoFocusStatus> get_focus(std::size_t index) {
    return get_host(index).get_engine().get_node_status().video_focus;
  }
  FocusState get_state(std::size_t index) { return get_focus(index).value_or(VideoFocusStatus()).state; }

  // Returns the nodes that put their own video first.
  std::vector<std::size_t> list_focused_nodes() {
    std::vector<std::size_t> nodes;
    for (std::size_t index = 0; index < network->get_host_count(); ++index) {
      if (get_focus(index).value_or(VideoFocusStatus()).node_name == get_node_name(index)) nodes.push_back(index);
    }
    return nodes;
  }

  void isolate_node(std::optional<std::size_t> index) {
    network->filter_frame = [=](const WireFrame& frame) { return frame.source != index && frame.destination != index; };
  }

  std::shared_ptr<EngineNetwork> network;
};

using Nodes = std::vector<std::size_t>;

TEST_F(VideoFocusTest, AnotherOperatorMovesItAndEndsIt) {
  for (const bool has_roles : {true, false}) {
    create_network(has_roles);
    ASSERT_EQ(set_focus(kPost, kDrone), FocusOutcome::kSet);
    EXPECT_EQ(get_state(kPost), FocusState::kPending);
    network->run_for(2s);
    EXPECT_EQ(list_focused_nodes(), Nodes{kDrone});
    EXPECT_EQ(get_state(kPost), FocusState::kConfirmed);

    set_focus(kPilot, kOtherDrone);
    network->run_for(2s);
    EXPECT_EQ(list_focused_nodes(), Nodes{kOtherDrone});
    EXPECT_EQ(get_focus(kPost).value().issuer_name, get_node_name(kPilot));

    set_focus(kPost, std::nullopt);
    network->run_for(2s);
    for (std::size_t index = 0; index < kRoles.size(); ++index) EXPECT_FALSE(get_focus(index)) << index;
  }
}

TEST_F(VideoFocusTest, RaisesThePriorityOfTheNodesStreamsUntilItExpires) {
  create_network();
  const auto measure_priority = [&](std::size_t drone) {
    network->run_traffic({{drone, kPost, TrafficClass::kVideo}}, 1000, 20ms, 1s);
    return get_host(drone).get_peer_status(kPost).streams.at(0).priority;
  };
  set_focus(kPost, kDrone, 5s);
  get_host(kDrone).wall_clock_error = 5h;
  EXPECT_EQ(measure_priority(kOtherDrone), 0);
  EXPECT_EQ(measure_priority(kDrone), 4);
  isolate_node(kPost);
  network->run_for(4s);
  EXPECT_EQ(measure_priority(kDrone), 0);
  EXPECT_FALSE(get_focus(kPost));
}

TEST_F(VideoFocusTest, RefusesOtherRolesAndUnknownNames) {
  create_network();
  EXPECT_EQ(set_focus(kCrew, kDrone), FocusOutcome::kNotPermitted);
  EXPECT_EQ(set_focus(kDrone, kDrone), FocusOutcome::kNotPermitted);
  EXPECT_EQ(set_focus(kPost, 9), FocusOutcome::kUnknownNode);
  network->run_for(2s);
  EXPECT_EQ(list_focused_nodes(), Nodes{});
}

TEST_F(VideoFocusTest, PeersIgnoreANodeThatOverstatesItsRole) {
  create_network();
  set_focus(kPost, kOtherDrone);
  network->run_for(2s);
  get_host(kCrew).settings.role = Role::kPost;
  get_host(kCrew).reload_settings();
  for (int count = 0; count < 3; ++count) ASSERT_EQ(set_focus(kCrew, kDrone), FocusOutcome::kSet);
  network->run_for(3s);
  EXPECT_EQ(list_focused_nodes(), Nodes{kOtherDrone});
  EXPECT_EQ(get_state(kCrew), FocusState::kRefused);
}

TEST_F(VideoFocusTest, SurvivesRestartsAndEndsOnTime) {
  create_network();
  set_focus(kPost, kDrone, 40s);
  network->run_for(2s);
  get_host(kDrone).stored_focus.clear();
  get_host(kDrone).start_engine();
  network->run_for(4s);
  EXPECT_EQ(list_focused_nodes(), Nodes{kDrone});

  get_host(kPilot).stop_engine();
  get_host(kPost).stop_engine();
  network->run_for(20s);
  get_host(kPost).start_engine();
  EXPECT_GT(get_focus(kPost).value().remaining_time, 30s);
  network->run_for(4s);
  EXPECT_EQ(get_state(kPost), FocusState::kConfirmed);
  EXPECT_NEAR(to_seconds(get_focus(kPost).value().remaining_time), 10, 1);

  get_host(kPilot).start_engine();
  network->run_for(11s);
  for (const std::size_t index : {kPost, kPilot, kDrone}) EXPECT_FALSE(get_focus(index)) << index;
}

TEST_F(VideoFocusTest, ADroneThatWasStoppedLearnsThatTheFocusHasMoved) {
  create_network();
  set_focus(kPost, kDrone);
  network->run_for(2s);
  get_host(kDrone).stop_engine();
  set_focus(kPost, kOtherDrone);
  network->run_for(2s);
  for (const std::size_t index : {kPost, kPilot, kDrone}) get_host(index).start_engine();
  EXPECT_EQ(list_focused_nodes(), (Nodes{kDrone, kOtherDrone}));
  network->run_for(5s);
  EXPECT_EQ(list_focused_nodes(), Nodes{kOtherDrone});
}

TEST_F(VideoFocusTest, TheLaterChoiceWinsAfterAPartition) {
  create_network();
  isolate_node(kPilot);
  for (int count = 0; count < 3; ++count) set_focus(kPost, kDrone);
  network->run_for(3s);
  set_focus(kPilot, kOtherDrone);
  network->run_for(1s);
  isolate_node(std::nullopt);
  network->run_for(10s);
  EXPECT_EQ(list_focused_nodes(), Nodes{kOtherDrone});
  EXPECT_EQ(get_focus(kPost).value().node_name, get_node_name(kOtherDrone));
}

// The stored focus is read before the partition ends, or after it.
TEST_F(VideoFocusTest, OnlyTheLaterChoiceWinsAfterItsIssuerRestarts) {
  for (const bool is_later : {true, false}) {
    for (const Duration read_delay : {0s, 5s}) {
      create_network();
      isolate_node(kPilot);
      const auto set_post_focus = [&] {
        for (int count = 0; count < 3; ++count) set_focus(kPost, kDrone);
        network->run_for(3s);
      };
      if (is_later) set_post_focus();
      set_focus(kPilot, kOtherDrone);
      TestHost& pilot = get_host(kPilot);
      const Bytes stored_focus = std::exchange(pilot.stored_focus, {});
      const Duration save_time = network->get_time();
      pilot.stop_engine();
      network->run_for(3s);
      if (!is_later) set_post_focus();
      pilot.start_engine();
      isolate_node(std::nullopt);
      network->run_for(read_delay);
      pilot.submit_input([&](ShardedEngine& engine, TimePoint now) {
        const auto message = parse_focus_message(stored_focus, now - (network->get_time() - save_time));
        engine.restore_video_focus(message.value().focus, /*is_same_boot=*/true, now);
      });
      network->run_for(10s);
      EXPECT_EQ(list_focused_nodes(), Nodes{is_later ? kOtherDrone : kDrone}) << read_delay.count();
    }
  }
}

TEST_F(VideoFocusTest, AMessageThatWaitedDoesNotPassForALaterChoice) {
  create_network();
  network->media[0].loss = 0;
  network->media[0].hold_end = network->get_time() + 900ms;
  for (int count = 0; count < 2; ++count) set_focus(kPilot, kOtherDrone);
  network->run_for(400ms);
  set_focus(kPost, kDrone);
  network->run_for(5s);
  EXPECT_EQ(list_focused_nodes(), Nodes{kDrone});
}

TEST_F(VideoFocusTest, APostWithAnEmptyDiskEndsIt) {
  create_network();
  get_host(kPilot).stop_engine();
  for (int count = 0; count < 3; ++count) set_focus(kPost, kDrone);
  network->run_for(2s);
  get_host(kPost).stored_focus.clear();
  get_host(kPost).start_engine();
  network->run_for(4s);
  ASSERT_TRUE(get_focus(kDrone));
  set_focus(kPost, std::nullopt);
  network->run_for(3s);
  EXPECT_FALSE(get_focus(kDrone));
}

TEST_F(VideoFocusTest, APostWithAnOldDiskDoesNotShowAFocusThatHasEnded) {
  create_network();
  get_host(kPilot).stop_engine();
  set_focus(kPost, kDrone);
  network->run_for(2s);
  const Bytes old_focus = get_host(kPost).stored_focus;
  set_focus(kPost, std::nullopt);
  network->run_for(2s);
  get_host(kPost).stored_focus = old_focus;
  get_host(kPost).start_engine();
  network->run_for(4s);
  EXPECT_FALSE(get_focus(kPost));
  EXPECT_FALSE(get_focus(kDrone));
}

TEST_F(VideoFocusTest, ReachesACertifiedDroneFromItsPilot) {
  const auto certified = std::make_shared<CertifiedNetwork>(kRoles.size(), std::vector{make_mesh(0.1)});
  network = certified;
  for (std::size_t index = 0; index < kRoles.size(); ++index) {
    certified->set_certificate(index, certified->make_fields(index, kRoles[index]));
  }
  network->start_engines(10s);
  EXPECT_EQ(set_focus(kCrew, kDrone), FocusOutcome::kNotPermitted);
  ASSERT_EQ(set_focus(kPilot, kDrone), FocusOutcome::kSet);
  network->run_for(2s);
  EXPECT_EQ(list_focused_nodes(), Nodes{kDrone});
  EXPECT_THAT((std::array{get_state(kPost), get_state(kPilot)}), Each(FocusState::kConfirmed));
  EXPECT_FALSE(get_focus(kCrew));
}

TEST(FocusMessageTest, KeepsTheAgeAndRejectsTruncationAndInvalidNames) {
  const TimePoint now{100s};
  FocusMessage message{.focus = {{7, 9}, "drone-1", "post-1", 60s, now - 20s}};
  const Bytes bytes = encode_focus_message(message, now);
  EXPECT_EQ(parse_focus_message(bytes, TimePoint{5s}).value().focus.get_end_time(), TimePoint{45s});
  for (std::size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_FALSE(parse_focus_message(ByteView(bytes).first(size), now)) << size;
  }
  message.focus.issuer_name = "post\x1b[2J";
  EXPECT_FALSE(parse_focus_message(encode_focus_message(message, now), now));
}

}  // namespace
}  // namespace kestrel
