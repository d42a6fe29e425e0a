#include "api/alert_history.hpp"

#include <fmt/format.h>
#include <gmock/gmock.h>

namespace kestrel {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class AlertHistoryTest : public testing::Test {
 protected:
  // Returns "SECONDS KIND PEERS: MESSAGE", and the duration of an end.
  static std::vector<std::string> describe_events(const std::vector<Event>& events) {
    std::vector<std::string> texts;
    texts.reserve(events.size());
    for (const Event& event : events) {
      texts.push_back(fmt::format("{} {} {}: {}{}", event.time.time_since_epoch() / 1s,
                                  kEventKindNames[to_index(event.kind)], fmt::join(event.peers, ","), event.message,
                                  event.duration ? fmt::format(" {} s", *event.duration / 1s) : ""));
    }
    return texts;
  }

  std::vector<std::string> run_for(Duration duration, const std::vector<Problem>& problems = {}) {
    std::vector<Event> events;
    for (const Duration end = time + duration; time < end; time += 500ms) {
      std::ranges::move(history.add_sample(problems, TimePoint(time + 1h), EventTime((time + clock_step) / 1ms * 1ms)),
                        std::back_inserter(events));
    }
    return describe_events(events);
  }

  static Problem make_problem(std::string node, std::string message = "lost", std::string detail = "") {
    return {.node = std::move(node), .subject = "contact", .message = std::move(message), .detail = std::move(detail)};
  }

  AlertHistory history;
  Duration time{};
  Duration clock_step{};
};

TEST_F(AlertHistoryTest, ProblemOfTheStartIsNotPartOfALaterOutage) {
  run_for(2s, {make_problem("a")});
  run_for(4s);
  EXPECT_THAT(run_for(1s, {make_problem("a")}), ElementsAre("6 raised a: lost"));
}

TEST_F(AlertHistoryTest, OutageHasItsTrueStartEachNewMessageAndItsEnd) {
  run_for(20s);
  Problem problem = make_problem("a", "no answer");
  problem.min_duration = 3s;
  EXPECT_THAT(run_for(2s, {problem}), ElementsAre("17 raised a: no answer"));
  EXPECT_THAT(run_for(10s, {make_problem("a")}), ElementsAre("22 raised a: lost"));
  EXPECT_THAT(run_for(1s, {problem}), IsEmpty());
  EXPECT_EQ(history.list_durations().at(problem.get_key()), 15500ms);
  EXPECT_THAT(run_for(10s), ElementsAre("33 cleared a: lost 16 s"));
  EXPECT_THAT(history.list_durations(), IsEmpty());
}

TEST_F(AlertHistoryTest, FlappingProblemWithChangingFiguresIsOneOutage) {
  run_for(10s);
  EXPECT_THAT(run_for(1s, {make_problem("a", "P1", "5 missed")}), ElementsAre("10 raised a: P1: 5 missed"));
  for (int index = 0; index < 10; ++index) {
    EXPECT_THAT(run_for(2s), IsEmpty());
    EXPECT_THAT(run_for(1s, {make_problem("a", "P1", std::to_string(index))}), IsEmpty());
  }
  run_for(1s);
  EXPECT_THAT(describe_events(history.flush_events()), ElementsAre("41 cleared a: P1 31 s"));
}

TEST_F(AlertHistoryTest, PeersThatFailTogetherShareAnEventAndEndSeparately) {
  run_for(10s);
  const Problem last = make_problem("c", "P1", "1 missed");
  EXPECT_THAT(run_for(4s, {make_problem("a", "P1", "9 missed"), make_problem("b", "P1"), last}),
              ElementsAre("10 raised a,b,c: P1"));
  EXPECT_THAT(run_for(10s, {last}), ElementsAre("14 cleared a,b: P1 4 s"));
}

TEST_F(AlertHistoryTest, OnlyProblemsThatOutlastTheStartAreLogged) {
  EXPECT_THAT(run_for(1s, {make_problem("a"), make_problem("b")}), IsEmpty());
  EXPECT_THAT(run_for(20s, {make_problem("b")}), ElementsAre("0 raised b: lost"));
}

TEST_F(AlertHistoryTest, StepOfTheWallClockIsLoggedAndChangesNoDuration) {
  run_for(10s, {make_problem("a")});
  clock_step = 1000s;
  EXPECT_THAT(run_for(6s), ElementsAre("1010 daemon : the wall clock was set by +1000 s", "1010 cleared a: lost 10 s"));
}

}  // namespace
}  // namespace kestrel
