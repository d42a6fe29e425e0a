// A drone's samples become summaries, and those become the post's view and problems.
#include <fmt/core.h>
#include <gmock/gmock.h>

#include "fleet/fleet_monitor.hpp"
#include "fleet/summary_builder.hpp"

namespace kestrel {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr const char* kDestination = "10.99.0.1:5600";

PeerStatus make_peer(const char* name, const char* link_name, std::optional<Role> role = {}) {
  return {.name = name,
          .is_connected = true,
          .paths = {{.link_name = link_name, .state = PathState::kAlive, .answer_age = 0us}},
          .role = role};
}

class SummaryTest : public testing::Test {
 protected:
  SummaryTest() {
    drone.engine.links = {{.name = "lte", .is_up = true}, {.name = "mesh", .is_up = true}};
    to_post.streams = {{.flow = fmt::format("10.99.0.2:40000 > {}", kDestination), .offered_rate_kbit = 4000}};
    from_drone.incoming_streams = {{.destination = kDestination}};
    run_for(3s);
    change_counts = {};
  }

  void run_for(Duration duration) {
    for (const TimePoint end_time = drone.time + duration; drone.time < end_time;) {
      post.time = drone.time += 500ms;
      for (PeerStatus& peer : drone.engine.peers) {
        ClassCounters& counters = peer.classes[to_index(TrafficClass::kVideo)];
        counters.acknowledged_packets = counters.offered_packets += peer.streams.size();
      }
      if (from_drone.summary) from_drone.summary->age += 500ms;
      updates = builder.add_sample(drone.engine, drone_monitor.add_sample(drone), drone.time);
      ++change_counts[to_index(updates.at(0).change)];
      has_change |= updates.at(0).change != SummaryChange::kNone;
      if (is_delivered && std::exchange(has_change, false)) {
        from_drone.summary = {std::make_shared<const Bytes>(updates.at(0).summary), 0us, true};
      }
      status = post_monitor.add_sample(post);
      std::ranges::copy(status.past_problems, std::back_inserter(past_problems));
    }
  }

  static void shed_stream(PeerStatus& peer, double ratio = 0.5) {
    peer.streams[0].shed_ratio = ratio;
    peer.streams[0].shed_reason = ratio > 0 ? "the usable links are slower than the stream" : "";
  }

  [[nodiscard]] std::vector<std::string> list_messages() const {
    std::vector<std::string> messages;
    std::ranges::transform(status.problems, std::back_inserter(messages), &Problem::message);
    return messages;
  }

  FleetSample drone{.engine = {.peers = {make_peer("post", "lte", Role::kPost), make_peer("crew", "mesh")}}};
  FleetSample post{.engine = {.peers = {make_peer("drone", "wan")}}};
  PeerStatus& to_post = drone.engine.peers[0];
  PeerStatus& to_crew = drone.engine.peers[1];
  PeerStatus& from_drone = post.engine.peers[0];
  FleetMonitor drone_monitor;
  FleetMonitor post_monitor;
  SummaryBuilder builder;
  std::vector<SummaryUpdate> updates;
  FleetStatus status;
  std::vector<PastProblem> past_problems;
  std::array<int, 4> change_counts{};  // By SummaryChange.
  bool has_change = false;
  bool is_delivered = true;
};

TEST_F(SummaryTest, OnlyLargeMovesOfFiguresAreChangesAndSlowDriftAddsUp) {
  run_for(60s);
  EXPECT_THAT(change_counts, ElementsAre(120, 0, 0, 0));
  EXPECT_LT(updates[0].summary.size(), 60);
  for (int step = 0; step < 20; ++step) {
    to_post.streams[0].offered_rate_kbit += 100;
    run_for(500ms);
  }
  EXPECT_THAT(change_counts, ElementsAre(139, 1, 0, 0));
  EXPECT_THAT(list_messages(), IsEmpty());
}

TEST_F(SummaryTest, AlertAboutIncomingVideoGetsTheSendersReasonAndRemedy) {
  shed_stream(to_post);
  from_drone.incoming_streams[0].frame_age = 6s;
  from_drone.incoming_streams[0].packet_age = 6s;
  run_for(2s);
  EXPECT_EQ(change_counts[to_index(SummaryChange::kUrgent)], 1);
  EXPECT_THAT(list_messages(),
              ElementsAre("video from it has stopped; it reports that the usable links are slower than the stream"));
  EXPECT_EQ(status.problems.at(0).remedy, get_stream_advice(StreamCause::kTooSlow).remedy);

  from_drone.summary->is_of_this_connection = false;
  run_for(1s);
  EXPECT_THAT(list_messages(), ElementsAre("video from it has stopped"));
}

TEST_F(SummaryTest, StreamToAnotherNodeIsAProblemOnlyIfMuchIsShed) {
  to_crew.streams = {{.flow = "10.99.0.2:40000 > 10.99.0.3:5600", .offered_rate_kbit = 4000}};
  shed_stream(to_crew, 0.02);
  run_for(2s);
  EXPECT_THAT(list_messages(), IsEmpty());
  shed_stream(to_crew);
  run_for(2s);
  EXPECT_THAT(list_messages(), ElementsAre(HasSubstr("its video is being shed: the usable links are slower")));
  EXPECT_EQ(status.problems.at(0).detail, "the stream to crew at 10.99.0.3:5600");
}

TEST_F(SummaryTest, FlowingStreamIsTooFastOnlyAboveItsUsableRate) {
  shed_stream(to_post, 0.02);
  for (const auto& [rate_kbit, cause] : {std::pair(3000, StreamCause::kTooSlow), {24000, StreamCause::kNone}}) {
    to_post.usable_video_rate_kbit = rate_kbit;
    run_for(2s);
    EXPECT_EQ(parse_summary(updates.at(0).summary).value().streams.at(0).cause, cause);
  }
}

TEST_F(SummaryTest, FocusAndFallbackAreUrgentAndAFallbackIsAProblem) {
  to_post.streams[0].is_focused = true;
  run_for(1s);
  EXPECT_EQ(change_counts[to_index(SummaryChange::kUrgent)], 1);
  EXPECT_TRUE(status.nodes[0].summary->streams.at(0).is_focused);
  shed_stream(to_post);
  to_post.streams[0].is_on_fallback = true;
  run_for(1s);
  EXPECT_THAT(list_messages(), ElementsAre(HasSubstr("is replaced by its fallback: the usable links are slower")));
}

TEST_F(SummaryTest, PeerThatIsNoPostLearnsOnlyOfItsOwnStreamsAndOfTheirEnd) {
  EXPECT_EQ(updates.size(), 1);
  to_crew.streams = {{.flow = "10.99.0.2:40000 > 10.99.0.3:5600", .offered_rate_kbit = 4000}};
  to_post.command_link = "lte";
  run_for(1s);
  const NodeSummary summary = *parse_summary(updates.at(1).summary);
  EXPECT_EQ(summary.links.size() + summary.commands.size(), 0);
  EXPECT_THAT(summary.streams, ElementsAre(testing::Field(&ReportedStream::destination, "10.99.0.3:5600")));

  to_crew.streams.clear();
  for (int step = 0; step < 2000 && !updates.at(1).summary.empty(); ++step) run_for(500ms);
  EXPECT_NE(updates.at(1).change, SummaryChange::kNone);
  run_for(500ms);
  EXPECT_EQ(updates.size(), 1);
}

TEST_F(SummaryTest, LinksAreProblemsUnlessThePostSeesThemItself) {
  to_post.paths[0].state = PathState::kDead;
  to_crew.paths[0].state = PathState::kDead;
  run_for(5s);
  EXPECT_THAT(list_messages(), ElementsAre("reports no answer from any peer on a link: mesh"));
  EXPECT_EQ(status.problems.at(0).min_duration, 4500ms);
  to_crew.paths[0].state = PathState::kAlive;
  drone.engine.links[0].is_up = false;
  run_for(1s);
  EXPECT_THAT(list_messages(), ElementsAre("reports a link down: lte"));

  from_drone.is_connected = false;
  run_for(1s);
  EXPECT_THAT(list_messages(), IsEmpty());
  EXPECT_FALSE(status.nodes[0].is_summary_current);
}

TEST_F(SummaryTest, CommandsAndVideoBetweenOtherNodesAreReported) {
  to_crew.command_link = "mesh";
  run_for(1s);
  EXPECT_EQ(status.nodes[0].summary->commands.at(0).link, "mesh");
  EXPECT_THAT(list_messages(), IsEmpty());
  to_crew.is_connected = false;
  ++to_crew.classes[to_index(TrafficClass::kCommand)].offered_packets;
  to_crew.incoming_streams = {{.destination = "10.99.0.2:5600", .frame_age = 6s}};
  run_for(1s);
  EXPECT_THAT(list_messages(), ElementsAre("reports that its commands are not delivered in time",
                                           "reports that the video from crew has stopped"));
}

TEST_F(SummaryTest, OutageIsReportedAfterwardsOnlyIfThePostMissedIt) {
  for (const bool is_heard : {true, false, true}) {
    past_problems.clear();
    is_delivered = is_heard;
    shed_stream(to_post);
    drone.engine.links[1].is_up = false;
    run_for(13s);
    shed_stream(to_post, 0);
    drone.engine.links[1].is_up = true;
    run_for(4s);
    is_delivered = true;
    run_for(10s);
    ASSERT_EQ(past_problems.size(), is_heard ? 0 : 2);
    for (const PastProblem& past : past_problems) {
      EXPECT_THAT(past.problem.message, testing::AnyOf("reports a link down: mesh", HasSubstr("links are slower")));
      EXPECT_EQ(past.duration, 13s);
      EXPECT_EQ(past.end_age, 4s);
    }
  }
}

TEST_F(SummaryTest, OutageIsReportedAfterwardsIfThePostSawOnlyItsRecovery) {
  is_delivered = false;
  to_post.is_connected = false;
  run_for(13s);
  is_delivered = to_post.is_connected = true;
  shed_stream(to_post);
  run_for(1s);
  shed_stream(to_post, 0);
  run_for(1s);
  ASSERT_EQ(past_problems.size(), 1);
  EXPECT_THAT(past_problems[0].problem.message, HasSubstr("has stopped: its sender and its receiver have no contact"));
  EXPECT_EQ(past_problems[0].duration, 14s);
}

TEST_F(SummaryTest, LargeSummaryKeepsItsProblemsAndCountsTheRest) {
  for (int index = 0; index < 1000; ++index) {
    drone.engine.links.push_back({.name = fmt::format("radio-{}", index), .is_up = index != 777});
  }
  run_for(1s);
  EXPECT_LE(updates[0].summary.size(), kMaxSummarySize);
  EXPECT_THAT(list_messages(), ElementsAre("reports a link down: radio-777"));
  EXPECT_EQ(status.nodes[0].summary->links.size() + status.nodes[0].summary->omitted_count, 1002);
}

TEST(SummaryFormatTest, RefusesMalformedInput) {
  const Bytes bytes = encode_summary({.links = {{.name = "lte"}}});
  for (std::size_t size = 1; size < bytes.size(); ++size) EXPECT_FALSE(parse_summary(ByteView(bytes).first(size)));
  for (const std::string& name : {std::string("a\x1b[2J"), std::string("\xff"), std::string(129, 'a')}) {
    EXPECT_FALSE(parse_summary(encode_summary({.links = {{.name = name}}})));
  }
  EXPECT_FALSE(parse_summary(encode_summary({.links = {{.name = "lte"}, {.name = "lte"}}})));
}

TEST(SummaryFormatTest, SkipsWhatALaterReleaseAdds) {
  Bytes bytes = encode_summary({.streams = {{.destination = kDestination, .cause = static_cast<StreamCause>(100)}}});
  ++bytes[1];
  bytes.insert(bytes.end(), {/* a further field */ 9, /* an unknown item */ 99, 2, 1, 1});
  const std::optional<NodeSummary> summary = parse_summary(bytes);
  ASSERT_TRUE(summary);
  EXPECT_THAT(summary->streams, ElementsAre(testing::Field(&ReportedStream::cause, StreamCause::kUnknown)));
}

}  // namespace
}  // namespace kestrel
