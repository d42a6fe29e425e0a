// What the monitor derives from the engine's status.
#include <gmock/gmock.h>

#include <set>

#include "crypto/handshake_message.hpp"
#include "fleet/fleet_monitor.hpp"

namespace kestrel {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

// The node exchanges video with one peer.
class MonitoringTest : public testing::Test {
 protected:
  MonitoringTest() {
    peer.streams = {{.flow = "10.99.0.2:40000 > 10.99.0.1:5600", .offered_rate_kbit = 4000}};
    run_for(8s);
  }

  void run_for(Duration duration) {
    for (const TimePoint end_time = sample.time + duration; sample.time < end_time;) {
      sample.time += 100ms;
      ClassCounters& counters = peer.classes[to_index(TrafficClass::kVideo)];
      counters.offered_packets += has_input ? 40 : 0;
      counters.acknowledged_packets += has_input && is_sent ? 40 : 0;
      frame_age = is_received ? 0us : frame_age + 100ms;
      peer.incoming_streams.clear();
      if (frame_age < kStreamLifetime) peer.incoming_streams = {{.frame_age = frame_age, .packet_age = frame_age}};
      status = monitor.add_sample(sample);
    }
  }

  [[nodiscard]] std::vector<std::string> list_problems() const {
    std::vector<std::string> messages;
    std::ranges::transform(status.problems, std::back_inserter(messages), &Problem::message);
    return messages;
  }

  FleetSample sample{.engine = {.peers = {{.name = "peer", .is_connected = true}}}};
  PeerStatus& peer = sample.engine.peers[0];
  FleetMonitor monitor;
  FleetStatus status;
  bool has_input = true;
  bool is_sent = true;
  bool is_received = true;
  Duration frame_age{};
};

TEST_F(MonitoringTest, LateWriteIsRecentForTenSecondsAndStaysCounted) {
  EXPECT_FALSE(status.has_recent_late_writes);
  sample.late_write_count = 2;
  run_for(9s);
  EXPECT_TRUE(status.has_recent_late_writes);
  run_for(2s);
  EXPECT_FALSE(status.has_recent_late_writes);
  EXPECT_EQ(status.late_write_count, 2);
}

TEST_F(MonitoringTest, EachCauseOfMissingPictureIsNamedWithinThreeSeconds) {
  EXPECT_THAT(list_problems(), IsEmpty());
  const auto expect_problem = [&](const char* text) {
    run_for(3s);
    EXPECT_THAT(list_problems(), ElementsAre(HasSubstr(text)));
    has_input = is_sent = is_received = true;
    peer.streams[0].shed_reason.clear();
    run_for(4s);
    EXPECT_THAT(list_problems(), IsEmpty());
  };
  has_input = false;
  expect_problem("stopped: its encoder sends nothing");
  is_sent = false;
  expect_problem("stopped: it is sent, but does not arrive");
  is_sent = false;
  peer.streams[0].shed_reason = "no live link is fast enough for video";
  expect_problem("stopped: no live link");
  peer.streams[0].shed_reason = "the usable links are slower than the stream";
  expect_problem("being shed: the usable links are slower");
  is_received = false;
  expect_problem("video from it has stopped");
}

TEST_F(MonitoringTest, EndedStreamStopsAlerting) {
  has_input = is_received = false;
  run_for(kStreamLifetime + 5s);
  EXPECT_THAT(list_problems(), IsEmpty());
}

TEST_F(MonitoringTest, OutgoingStreamThatMovesToAnotherPortHasNotStopped) {
  peer.streams.push_back({.flow = "10.99.0.2:40000 > 10.99.0.1:41000", .offered_rate_kbit = 4000});
  for (int step = 0; step < 200; ++step) {
    peer.streams[0].offered_rate_kbit *= 0.95;
    run_for(100ms);
    ASSERT_THAT(list_problems(), IsEmpty()) << "step " << step;
  }
  has_input = false;
  run_for(3s);
  EXPECT_THAT(list_problems(), ElementsAre(HasSubstr("its encoder sends nothing")));
}

TEST_F(MonitoringTest, RemedyForMissingVideoFollowsWhatTheReceiverKnows) {
  peer.streams.clear();
  peer.paths = {{.link_name = "mesh", .state = PathState::kAlive, .answer_age = 1s}};
  is_received = false;
  const auto get_remedy = [&] {
    run_for(3s);
    const auto problem = std::ranges::find(status.problems, "video from it has stopped", &Problem::message);
    return problem == status.problems.end() ? "" : std::string(problem->remedy);
  };
  EXPECT_THAT(get_remedy(), HasSubstr("check its camera"));
  peer.paths.push_back({.link_name = "lte", .answer_age = 5s});
  EXPECT_THAT(get_remedy(), HasSubstr("restore a link"));
  peer.is_connected = false;
  EXPECT_THAT(get_remedy(), HasSubstr("check the peer's power"));
}

TEST_F(MonitoringTest, DeadLinksAreNamedWithWhatCarriesTheCommands) {
  for (const char* name : {"mesh", "lte", "radio", "sat", "spare"}) {
    sample.engine.links.push_back({.name = name});
    peer.paths.push_back({.link_name = name, .state = PathState::kAlive, .answer_age = 1s});
  }
  peer.paths[3].avoidance_reasons[to_index(TrafficClass::kCommand)] = "too slow for the deadline";
  peer.paths[4] = {.link_name = "spare"};
  run_for(2s);
  EXPECT_THAT(list_problems(), IsEmpty());
  peer.paths[0].state = peer.paths[1].state = PathState::kDead;
  peer.is_unanswered = true;
  run_for(2s);
  EXPECT_THAT(list_problems(), IsEmpty());
  peer.is_unanswered = false;
  run_for(2s);
  EXPECT_THAT(list_problems(), ElementsAre("no answer on lte, mesh; commands use radio"));
}

TEST_F(MonitoringTest, OneWayFailureAndLostContactAreNeverConfused) {
  for (const bool is_heard : {true, false}) {
    peer.is_connected = false;
    std::set<Contact> contacts;
    for (Duration elapsed_time = 100ms; elapsed_time < 30s; elapsed_time += 100ms) {
      peer.silence = is_heard ? elapsed_time % 1s : elapsed_time;
      run_for(100ms);
      contacts.insert(status.nodes[0].contact);
    }
    EXPECT_THAT(contacts, ElementsAre(Contact::kUnanswered, is_heard ? Contact::kOneWay : Contact::kLost));
    peer.is_connected = true;
    run_for(1s);
  }
}

TEST_F(MonitoringTest, OtherProtocolVersionNamesTheNodeToUpgrade) {
  peer.is_connected = false;
  for (const auto& [version, remedy] : {std::pair(kProtocolVersion - 1, "upgrade Kestrel there"),
                                        std::pair(kProtocolVersion + 1, "upgrade Kestrel on this node")}) {
    peer.other_protocol_version = version;
    run_for(1s);
    const Problem problem = describe_lost_contact(peer.name, status.nodes[0].contact);
    EXPECT_THAT(problem.message, HasSubstr("wire protocol version"));
    EXPECT_THAT(problem.remedy, HasSubstr(remedy));
  }
}

}  // namespace
}  // namespace kestrel
