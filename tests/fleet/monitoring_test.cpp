// What a post sees of a drone: summaries, problems, events and allowances.
#include <gmock/gmock.h>

#include "crypto/handshake_message.hpp"
#include "fleet_network.hpp"

namespace kestrel {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

// n0 and n3 are watching posts, n1 is a drone and n2 is a vehicle.
class MonitoringTest : public testing::Test {
 protected:
  MonitoringTest() {
    for (const std::size_t post_index : {0, 3}) {
      network.hosts[post_index].settings.is_watching = true;
      network.start_node(post_index);
      for (std::size_t index = 0; index < 4; ++index) network.add_peers(post_index, index);
    }
    drone.sample.engine.links.push_back({.name = "sat", .is_up = true, .is_metered = true});
    network.get_peer_status(1, 0).usable_video_rate_kbit = 2500;
    network.get_peer_status(1, 0).streams = {{.flow = "10.99.0.2:40000 > 10.99.0.1:5600", .offered_rate_kbit = 4000}};
    network.update_sample = [this](std::size_t index) {
      const bool does_arrive = has_input && is_sent && network.is_connected(0, 1);
      ClassCounters& sent = network.get_peer_status(1, 0).classes[to_index(TrafficClass::kVideo)];
      if (index == 1) sent.offered_packets += has_input ? 200 : 0;
      if (index == 1) sent.acknowledged_packets += does_arrive ? 200 : 0;
      if (index == 0 && does_arrive) {
        network.get_peer_status(0, 1).classes[to_index(TrafficClass::kVideo)].delivered_bytes += 250'000;
      }
    };
    network.run_for(8s);
  }

  std::vector<std::string> list_problems(std::string_view name) const {
    std::vector<std::string> messages;
    for (const Problem& problem : post.find_view(name).problems) messages.push_back(problem.message);
    return messages;
  }

  // Omits the daemon's starts.
  std::vector<std::string> list_events() const {
    std::vector<std::string> lines;
    for (const Event& event : post.node->get_event_log().get_events()) {
      if (event.topic == Topic::kDaemon) continue;
      lines.push_back(fmt::format("{} {} {}", event.node, kTopicNames[to_index(event.topic)],
                                  kTransitionNames[to_index(event.transition)]));
    }
    return lines;
  }

  void set_shed_reason(std::string reason) { network.get_peer_status(1, 0).streams[0].shed_reason = std::move(reason); }

  FleetNetwork network{4};
  FleetNetwork::Host& post = network.hosts[0];
  FleetNetwork::Host& drone = network.hosts[1];
  bool has_input = true;
  bool is_sent = true;
};

TEST_F(MonitoringTest, SteadyStreamIsShownAndCostsNoMessages) {
  const StreamView stream = post.find_view("n1").streams.at(0);
  EXPECT_EQ(stream.summary, (StreamSummary{"n0", "10.99.0.1:5600", StreamCause::kNone, false, 4000, 2500}));
  EXPECT_NEAR(stream.received_rate_kbit.value(), 4000, 100);
  EXPECT_TRUE(post.find_view("n1").links.at(0).summary.carries_commands);
  network.take_sent_count();
  network.run_for(60s);
  EXPECT_EQ(network.take_sent_count(), 0);
  EXPECT_THAT(list_events(), IsEmpty());
}

TEST_F(MonitoringTest, ReceiverSeesStreamWithoutWatching) {
  post.settings.is_watching = false;
  network.start_node(0);
  network.run_for(3s);
  EXPECT_TRUE(post.find_view("n1").streams.at(0).is_reported);
  EXPECT_FALSE(post.find_view("n2").summary_age);
}

TEST_F(MonitoringTest, EachCauseOfMissingPictureIsNamedWithinThreeSeconds) {
  const auto expect_problem = [&](const char* text) {
    network.run_for(3s);
    EXPECT_THAT(list_problems("n1"), ElementsAre(HasSubstr(text)));
    has_input = is_sent = true;
    set_shed_reason("");
    network.run_for(4s);
    EXPECT_THAT(list_problems("n1"), IsEmpty());
  };
  has_input = false;
  expect_problem("stopped: its encoder sends nothing");
  is_sent = false;
  expect_problem("stopped: it is sent, but does not arrive");
  is_sent = false;
  set_shed_reason("no live link is fast enough for video");
  expect_problem("stopped: no live link");
  set_shed_reason("the usable links are slower than the stream");
  expect_problem("being shed: the usable links are slower");
  post.node->change_priorities({.focus = {{"n2"}}}).value();
  is_sent = false;
  set_shed_reason("the usable links are congested");
  expect_problem("has the focus");
  EXPECT_EQ(std::ranges::count(list_events(), "n1 stream lost"), 4);
  EXPECT_EQ(std::ranges::count(list_events(), "n1 stream returned"), 4);
}

TEST_F(MonitoringTest, EndedStreamStopsAlertingWithoutReturning) {
  has_input = false;
  network.run_for(StreamMonitor::kStreamLifetime + 5s);
  EXPECT_THAT(list_problems("n1"), IsEmpty());
  EXPECT_THAT(list_events(), ElementsAre("n1 stream lost"));
}

TEST_F(MonitoringTest, LostSummaryIsRepeated) {
  network.loss_ratio = 1;
  drone.sample.engine.links[1].is_up = false;
  network.run_for(4s);
  network.loss_ratio = 0;
  network.run_for(9s);
  EXPECT_THAT(list_problems("n1"), ElementsAre("link sat is down there"));
}

TEST_F(MonitoringTest, OutagesHaveClockTimesAcrossRestart) {
  PathStatus& path = network.get_peer_status(0, 2).paths[0];
  path.state = PathState::kDead;  // Too short to report.
  network.run_for(900ms);
  path.state = PathState::kAlive;
  network.run_for(2s);
  const WallTime loss_time = network.get_wall_time();
  path.state = PathState::kDead;
  network.run_for(10s);
  EXPECT_THAT(list_problems("n2"), ElementsAre("link mesh is dead"));
  post.storage.files.at("events.jsonl") += "{\"id\": 9";  // A torn line.
  network.start_node(0);
  network.run_for(10s);
  path.state = PathState::kAlive;
  network.run_for(3s);
  network.start_node(0);
  EXPECT_THAT(list_events(), ElementsAre("n2 link lost", "n2 link returned"));
  const auto& events = post.node->get_event_log().get_events();
  EXPECT_NEAR(std::ranges::find(events, Transition::kLost, &Event::transition)->time, loss_time, 500);
  EXPECT_NEAR(*std::ranges::find(events, Transition::kReturned, &Event::transition)->duration_ms, 20'000, 500);
}

TEST_F(MonitoringTest, OneWayFailureAndLostContactAreNeverConfused) {
  for (const bool is_heard : {true, false}) {
    network.set_blocked(0, 2, true);
    std::set<Contact> contacts;
    for (Duration elapsed_time = 100ms; elapsed_time < 30s; elapsed_time += 100ms) {
      network.get_peer_status(0, 2).silence = is_heard ? elapsed_time % 1s : elapsed_time;
      network.run_for(100ms);
      contacts.insert(post.find_view("n2").contact);
    }
    contacts.erase(Contact::kConnected);
    EXPECT_THAT(contacts, ElementsAre(Contact::kUnanswered, is_heard ? Contact::kOneWay : Contact::kLost));
    network.set_blocked(0, 2, false);
    network.run_for(1s);
  }
}

TEST_F(MonitoringTest, SplitBetweenPostsIsShown) {
  network.set_blocked(0, 2, true);
  network.run_for(4s);
  EXPECT_THAT(list_problems("n2"), ElementsAre("the fleet is split: reachable from n3, but not from here"));
  network.hosts[2].node.reset();
  network.run_for(4s);
  EXPECT_THAT(list_problems("n2"), IsEmpty());
  EXPECT_THAT(post.find_view("n2").reachable_from, IsEmpty());
}

TEST_F(MonitoringTest, NodesThatUseDifferentStandbyPostsAreShown) {
  const IpPrefix prefix = *parse_prefix("10.99.1.1/32");
  for (const std::size_t index : {1, 2}) {
    FleetNetwork::Host& host = network.hosts[index];
    host.settings.shared_prefixes =
        list_shared_prefixes({{"n0", {}, {*parse_prefix("10.99.0.1/32"), prefix}}, {"n3", {}, {prefix}}});
    host.node->update_settings(host.settings);
  }
  for (const std::size_t post_index : {3, 0}) {
    for (int second = 0; second < 12; ++second) {
      ++network.get_peer_status(2, post_index).classes[to_index(TrafficClass::kPosition)].offered_packets;
      network.run_for(1s);
    }
    EXPECT_THAT(post.find_view("n2").routes,
                ElementsAre(RouteSummary{"10.99.1.1/32", FleetNetwork::get_name(post_index)}));
    EXPECT_EQ(list_problems("n2").size(), post_index == 3 ? 1 : 0);
    EXPECT_THAT(list_problems("n1"), IsEmpty());
  }
}

TEST_F(MonitoringTest, OtherProtocolVersionNamesTheNodeToUpgrade) {
  network.set_blocked(0, 2, true);
  for (const auto& [version, remedy] : {std::pair(kProtocolVersion - 1, "upgrade Kestrel there"),
                                        std::pair(kProtocolVersion + 1, "upgrade Kestrel on this node")}) {
    network.get_peer_status(0, 2).other_protocol_version = version;
    network.run_for(1s);
    const Problem problem = describe_lost_contact("n2", post.find_view("n2").contact);
    EXPECT_THAT(problem.message, HasSubstr("wire protocol version"));
    EXPECT_THAT(problem.remedy, HasSubstr(remedy));
  }
}

TEST_F(MonitoringTest, AllowanceWarnsStopsSurvivesCrashAndResets) {
  drone.settings.allowances = {{"sat", 10'000'000, TrafficClass::kVoice}};
  drone.node->update_settings(drone.settings);
  LinkStatus& link = drone.sample.engine.links[1];
  link.sent_bytes[0] = 8'000'000;
  link.received_bytes = 500'000;
  network.run_for(3s);
  EXPECT_THAT(list_problems("n1"), ElementsAre(HasSubstr("over 80%")));
  EXPECT_EQ(post.find_view("n1").links.at(1).summary.used_bytes, 8'500'000);
  EXPECT_THAT(drone.controls.spent_allowances, IsEmpty());

  link = {.name = "sat", .is_up = true, .is_metered = true, .received_bytes = 1'500'000};
  network.start_node(1);
  network.run_for(3s);
  EXPECT_THAT(list_problems("n1"), ElementsAre(HasSubstr("has spent its allowance")));
  link.received_bytes = 0;
  network.start_node(1);
  EngineSettings settings{.links = {{"mesh"}, {"sat"}}};
  drone.controls.apply_to(settings);
  EXPECT_EQ(settings.links[0].lowest_class, TrafficClass::kBulk);
  EXPECT_EQ(settings.links[1].lowest_class, TrafficClass::kVoice);

  EXPECT_FALSE(drone.node->reset_allowance("mesh"));
  EXPECT_TRUE(drone.node->reset_allowance("sat"));
  EXPECT_THAT(drone.controls.spent_allowances, IsEmpty());
  network.start_node(1);
  network.run_for(3s);
  EXPECT_THAT(list_problems("n1"), IsEmpty());
}

// Returns the bytes per second that a node sends while one of its links changes in every sample.
double measure_flapping_rate(std::size_t watcher_count, bool is_metered) {
  FleetNetwork network(watcher_count + 1);
  for (std::size_t index = 1; index <= watcher_count; ++index) {
    network.hosts[index].settings.is_watching = true;
    network.start_node(index);
    network.add_peers(0, index);
  }
  std::vector<LinkStatus>& links = network.hosts[0].sample.engine.links;
  links[0].is_metered = is_metered;
  links.push_back({.name = "lte"});
  network.update_sample = [&](std::size_t index) { links[1].is_up ^= index == 0; };
  network.run_for(5s);
  network.hosts[0].sent_bytes = 0;
  network.run_for(100s);
  return static_cast<double>(network.hosts[0].sent_bytes) / 100;
}

TEST(SummaryRateTest, IsBoundedWhateverTheWatchersAndLowerOnCostlyLinks) {
  const double rate = measure_flapping_rate(2, false);
  EXPECT_GT(rate, 0);
  EXPECT_LT(rate, 200);
  EXPECT_LT(measure_flapping_rate(30, false), 1.3 * rate);
  EXPECT_LT(measure_flapping_rate(2, true), 0.2 * rate);
}

TEST(EventLogTest, KeepsNewestEventsInBoundedFile) {
  MemoryStorage storage;
  FleetStore store(storage);
  EventLog log("");
  for (std::size_t index = 0; index < 4 * EventLog::kMaxEventCount; ++index) {
    log.add_event({.node = "a\n\"b\""});
    if (index % 100 == 99) store.flush_files(log, {});
  }
  const std::string text = storage.read_file(FleetStore::kEventsFileName);
  EXPECT_LE(std::ranges::count(text, '\n'), 2 * EventLog::kMaxEventCount);
  EXPECT_EQ(log.get_events().size(), EventLog::kMaxEventCount);
  EXPECT_EQ(log.get_events().back().id, 4 * EventLog::kMaxEventCount);
  EXPECT_TRUE(EventLog(text).get_events() == log.get_events());
}

}  // namespace
}  // namespace kestrel
