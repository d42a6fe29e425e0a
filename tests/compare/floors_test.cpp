#include "compare/floors.hpp"

#include <gmock/gmock.h>

namespace kestrel::lab {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

RunResult make_failed_run(double decodable_ratio, double gap_ms) {
  return {{{"video.decodable_ratio", decodable_ratio}, {"command.max_gap_ms", gap_ms}},
          {},
          {"video.decodable_ratio", "command.max_gap_ms"}};
}

TEST(Floors, ForgiveAMissButNotARegression) {
  Floors floors = {{{"other", "bulk.goodput_kbit"}, 5}, {{"case", "voice.on_time_ratio"}, 0.5}};
  update_floors({"case", 1, {make_failed_run(0.7, 200), make_failed_run(0.75, 210), make_failed_run(0.8, 220)}},
                floors);
  EXPECT_THAT(format_floors(floors), testing::EndsWith("\ncase command.max_gap_ms 240\ncase video.decodable_ratio 0.6\n"
                                                       "other bulk.goodput_kbit 5\n"));
  CaseResults results{"case", 1, {make_failed_run(0.6, 240), make_failed_run(0.59, 100), make_failed_run(0.9, 241)}};
  apply_floors(*parse_floors(format_floors(floors)), results);
  EXPECT_THAT(results.candidate[0].failed_metrics, IsEmpty());
  EXPECT_THAT(results.candidate[1].failed_metrics, ElementsAre("video.decodable_ratio"));
  EXPECT_THAT(results.candidate[2].failed_metrics, ElementsAre("command.max_gap_ms"));
}

TEST(Floors, ASafetyCountHasNone) {
  Floors floors;
  update_floors({"case", 1, {{{{"command.late_count", 3}}, {}, {"command.late_count"}}}}, floors);
  EXPECT_THAT(floors, IsEmpty());
  EXPECT_THAT(parse_floors("case command.late_count 3").error().message, HasSubstr("safety count"));
}

TEST(Floors, AMalformedLineIsNamed) {
  for (const char* line : {"case", "case a.b", "case a.b x", "case a.b 1 2"}) {
    EXPECT_THAT(parse_floors(fmt::format("case a.b 1\r\n{}\n", line)).error().message, HasSubstr("line 2")) << line;
  }
}

}  // namespace
}  // namespace kestrel::lab
