#include "base/timer_queue.hpp"

#include <gmock/gmock.h>

#include <deque>

namespace kestrel {
namespace {

TEST(TimerQueue, RunsDueTimersInSlicesByTimeAndThenInTheOrderOfScheduling) {
  TimerQueue queue;
  std::vector<int> indexes;
  std::deque<Timer> timers;
  for (int index = 0; index < 5; ++index) timers.emplace_back(queue, [&, index] { indexes.push_back(index); });
  for (const int index : {2, 4, 0, 1}) timers[index].schedule(TimePoint{2s});
  timers[1].schedule(TimePoint{1s});
  timers[3].schedule(TimePoint{3s});
  timers.pop_back();
  queue.run_due_timers(TimePoint{2s}, 2);
  EXPECT_THAT(indexes, testing::ElementsAre(1, 2));
  queue.run_due_timers(TimePoint{2s}, 2);
  EXPECT_THAT(indexes, testing::ElementsAre(1, 2, 0));
  EXPECT_EQ(queue.get_next_time(), TimePoint{3s});
}

}  // namespace
}  // namespace kestrel
