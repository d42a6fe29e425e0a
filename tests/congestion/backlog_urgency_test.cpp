#include "congestion/backlog_urgency.hpp"

#include <gtest/gtest.h>

namespace kestrel {
namespace {

TEST(BacklogUrgencyTest, OnlyUninterruptedReportsLastAndTheyOutlastAPause) {
  BacklogUrgency urgency;
  TimePoint now{1h};
  const auto add_reports = [&](int count, Duration interval) {
    for (int index = 0; index < count; ++index) urgency.add_report(now += interval);
  };
  add_reports(20, 3s);
  EXPECT_FALSE(urgency.is_lasting(now));
  add_reports(10, 1s);
  EXPECT_TRUE(urgency.is_lasting(now));
  add_reports(5, 20s);
  EXPECT_TRUE(urgency.is_lasting(now));
  EXPECT_FALSE(urgency.is_lasting(now + 30s));
}

}  // namespace
}  // namespace kestrel
