#include "group/stream_table.hpp"

#include <gtest/gtest.h>

namespace kestrel {
namespace {

TEST(StreamRecordTest, CountsEachPacketBehindTheWindowAsSeen) {
  StreamRecord record;
  record.mark_seen(3);
  EXPECT_TRUE(record.has_seen(3));
  EXPECT_FALSE(record.has_seen(2));
  record.mark_seen(5000);
  EXPECT_TRUE(record.has_seen(2));
  for (std::uint64_t sequence = 4600; sequence < 5000; ++sequence) EXPECT_FALSE(record.has_seen(sequence));
}

TEST(PositionLevelerTest, EachObjectKeepsOnePositionInEachPeriodOfEveryLevel) {
  PositionLeveler leveler(300ms);
  std::array<std::array<int, kMaxPositionLevel + 1>, 2> counts{};
  for (Duration time = 0s; time < 160s; time += 200ms) {
    for (std::size_t object = 0; object < counts.size(); ++object) {
      const int level = leveler.assign_level(object, TimePoint(time));
      for (int min_level = 0; min_level <= level; ++min_level) ++counts[object][min_level];
    }
  }
  for (const auto& object_counts : counts) {
    EXPECT_EQ(object_counts[0], 800);
    for (int level = 1; level <= kMaxPositionLevel; ++level) EXPECT_NEAR(object_counts[level], 160 >> level, 1);
  }
}

TEST(StreamTableTest, ThinsRemotePositionsBeforeLocalOnes) {
  StreamTable table;
  const auto add_origins = [&](std::uint32_t count, TimePoint now) {
    for (std::uint32_t index = 0; index < count; ++index) {
      table.find_record({.traffic_class = TrafficClass::kPosition, .origin = NodeTag{index}}, now)->is_remote =
          index >= 50;
    }
    table.find_record({TrafficClass::kVoice}, now + 1s);
  };
  add_origins(60, TimePoint(1h));
  EXPECT_EQ(table.get_min_remote_level(), 0);
  EXPECT_FALSE(table.has_many_origins());
  add_origins(kMaxOriginRate, TimePoint(1h + 2s));
  EXPECT_EQ(table.get_min_remote_level(), 0);
  add_origins(500, TimePoint(1h + 4s));
  EXPECT_EQ(table.get_min_local_level(), 0);
  EXPECT_EQ(table.get_min_remote_level(), 3);
  EXPECT_TRUE(table.has_many_origins());
  add_origins(5000, TimePoint(1h + 6s));
  EXPECT_EQ(table.get_min_remote_level(), kMaxPositionLevel);
  add_origins(60, TimePoint(2h));
  EXPECT_EQ(table.get_min_remote_level(), 0);
}

}  // namespace
}  // namespace kestrel
