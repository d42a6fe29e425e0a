#include "fleet/metered_usage.hpp"

#include <gmock/gmock.h>

#include <random>

namespace kestrel {
namespace {

using namespace std::chrono_literals;
using std::chrono::sys_days;

class MeteredUsageTest : public testing::Test {
 protected:
  LinkUsage add_bytes(std::uint64_t size, std::chrono::year_month_day date) {
    links[0].received_bytes += size / 2;
    links[0].sent_bytes[to_index(ByteUse::kHeader)] += size / 2;
    return usage.add_sample(links, date).at("my lte");
  }

  void restart_daemon() {
    usage = MeteredUsage(usage.take_text({}));
    links[0].received_bytes = 0;
    links[0].sent_bytes = {};
  }

  std::vector<LinkStatus> links = {{.name = "my lte", .is_metered = true, .allowance = {1000, 15}}};
  MeteredUsage usage{""};
};

TEST_F(MeteredUsageTest, TotalOfBothDirectionsSurvivesRestartsUntilTheResetDay) {
  EXPECT_EQ(add_bytes(700, 2027y / 1 / 20).get_state(), AllowanceState::kWithin);
  restart_daemon();
  EXPECT_EQ(add_bytes(100, 2027y / 2 / 1).get_state(), AllowanceState::kNear);
  restart_daemon();
  const LinkUsage spent = add_bytes(200, 2027y / 2 / 14);
  EXPECT_EQ(spent.get_state(), AllowanceState::kSpent);
  EXPECT_EQ(spent.reset_date, sys_days(2027y / 2 / 15));
  restart_daemon();
  const LinkUsage next = add_bytes(10, 2027y / 2 / 15);
  EXPECT_EQ(next.used_bytes, 10);
  EXPECT_EQ(next.previous_bytes, 1000);
}

TEST_F(MeteredUsageTest, ShortMonthResetsOnItsLastDay) {
  links[0].allowance.reset_day = 31;
  add_bytes(100, 2027y / 1 / 31);
  EXPECT_EQ(add_bytes(0, 2027y / 2 / 27).used_bytes, 100);
  EXPECT_EQ(add_bytes(0, 2027y / 2 / 28).used_bytes, 0);
  EXPECT_EQ(add_bytes(0, 2027y / 3 / 30).reset_date, sys_days(2027y / 3 / 31));
}

TEST_F(MeteredUsageTest, WrongClockAndNewResetDayLoseNoBytes) {
  add_bytes(2, 2027y / 1 / 1);
  add_bytes(100, 2027y / 1 / 20);
  restart_daemon();
  EXPECT_EQ(add_bytes(100, 1970y / 1 / 1).used_bytes, 200);
  EXPECT_EQ(add_bytes(100, 2027y / 1 / 21).used_bytes, 300);
  add_bytes(100, 2046y / 9 / 1);
  restart_daemon();
  EXPECT_EQ(add_bytes(100, 2027y / 1 / 22).used_bytes, 500);
  links[0].allowance.reset_day = 21;
  EXPECT_EQ(add_bytes(0, 2027y / 1 / 22).used_bytes, 500);
  EXPECT_EQ(add_bytes(0, 2027y / 2 / 21).used_bytes, 0);
}

TEST_F(MeteredUsageTest, ClockThatIsSetBackIntoTheLastPeriodChangesNoTotal) {
  add_bytes(900, 2027y / 2 / 14);
  add_bytes(200, 2027y / 2 / 20);
  EXPECT_EQ(add_bytes(2, 2027y / 2 / 1).used_bytes, 202);
  EXPECT_EQ(add_bytes(2, 2027y / 2 / 20).used_bytes, 204);
}

TEST_F(MeteredUsageTest, TotalResetsAfterAFirstStartInTheFuture) {
  add_bytes(2, 2037y / 1 / 1);
  EXPECT_EQ(add_bytes(400, 2027y / 1 / 20).reset_date, sys_days(2027y / 2 / 15));
  EXPECT_EQ(add_bytes(10, 2027y / 2 / 15).used_bytes, 10);
}

// Each start has the same wrong date, or a random one in another year, until the clock is corrected.
TEST_F(MeteredUsageTest, RandomWrongDatesAtStartsKeepEachPeriodsTotal) {
  using std::chrono::days;
  for (unsigned seed = 0; seed < 300; ++seed) {
    std::mt19937 random(seed);
    const auto draw_wrong_date = [&] {
      return sys_days(random() % 2 == 0 ? 1990y / 1 / 1 : 2040y / 1 / 1) + days(random() % 9000);
    };
    const sys_days fixed_date = draw_wrong_date();
    const unsigned reset_day = links[0].allowance.reset_day = 1 + random() % 31;
    usage = MeteredUsage("");
    restart_daemon();
    sys_days today = 2027y / 1 / 1;
    std::uint64_t expected_bytes = 0;
    for (int step = 0; step < 200; ++step) {
      const sys_days reset_date = get_next_reset(today, reset_day);
      today += days(random() % 20 == 0 ? random() % 70 : random() % 3);
      if (today >= reset_date) expected_bytes = 0;
      if (random() % 2 == 0) {
        restart_daemon();
        add_bytes(0, seed % 2 == 0 ? fixed_date : draw_wrong_date());
      }
      const std::uint64_t size = 2 * (random() % 100);
      expected_bytes += size;
      ASSERT_EQ(add_bytes(size, today).used_bytes, expected_bytes) << "seed=" << seed << " step=" << step;
    }
  }
}

TEST_F(MeteredUsageTest, UnsetClockAtEachBootShowsOnlyTheLastPeriodsTotal) {
  // The first pair starts on the last day of a period.
  for (const auto& [boot_date, first_date] :
       {std::pair(1970y / 1 / 1, 2027y / 1 / 14), {2026y / 6 / 1, 2027y / 1 / 1}}) {
    usage = MeteredUsage("");
    std::uint64_t used_bytes = 0;
    for (sys_days today = first_date; today < sys_days(2027y / 5 / 1); today += std::chrono::days(1)) {
      restart_daemon();
      ASSERT_EQ(add_bytes(0, boot_date).used_bytes, used_bytes);
      used_bytes = add_bytes(20, today).used_bytes;
      ASSERT_LE(used_bytes, 31 * 20);
    }
  }
}

TEST_F(MeteredUsageTest, WrongClockThatPassesOneMidnightAtEachBootKeepsTheTotal) {
  add_bytes(500, 2027y / 1 / 20);
  for (int count = 0; count < 5; ++count) {
    restart_daemon();
    add_bytes(2, 2020y / 3 / 1);
    add_bytes(2, 2020y / 3 / 2);
  }
  EXPECT_EQ(add_bytes(0, 2027y / 1 / 20).used_bytes, 520);
}

TEST_F(MeteredUsageTest, FileThatAppearsLaterOnlyRaisesTheTotal) {
  add_bytes(100, 2027y / 1 / 20);
  usage.merge_stored_text("20838 500 0 0 my lte\n");
  EXPECT_EQ(add_bytes(2, 2027y / 1 / 20).used_bytes, 602);
  usage.merge_stored_text("20838 40 0 0 my lte\n");
  EXPECT_EQ(add_bytes(2, 2027y / 1 / 20).used_bytes, 604);
}

TEST_F(MeteredUsageTest, RenamedLinkIsChargedOnlyItsNewBytes) {
  links[0].name = "former name";
  links[0].received_bytes = 5000;
  usage.add_sample(links, 2027y / 1 / 20);
  links[0].name = "my lte";
  EXPECT_EQ(add_bytes(100, 2027y / 1 / 20).used_bytes, 100);
  links[0] = {.name = "my lte", .is_metered = true, .received_bytes = 9000, .allowance = {1000, 15}, .id = LinkId{1}};
  EXPECT_EQ(add_bytes(0, 2027y / 1 / 20).used_bytes, 9100);
}

TEST_F(MeteredUsageTest, BothPeriodsOfTheFormerFormatAreKept) {
  usage = MeteredUsage("28000 30 20838 500 my lte\n");
  EXPECT_EQ(add_bytes(0, 2027y / 1 / 21).used_bytes, 530);
}

TEST_F(MeteredUsageTest, LinkCountsOnlyWhileItIsMetered) {
  links[0].is_metered = false;
  links[0].received_bytes = 5000;
  EXPECT_THAT(usage.add_sample(links, 2027y / 1 / 20), testing::IsEmpty());
  links[0].is_metered = true;
  EXPECT_EQ(add_bytes(100, 2027y / 1 / 20).used_bytes, 100);
}

TEST_F(MeteredUsageTest, LargeChangeIsSavedSoonerThanASmallOne) {
  const TimePoint start_time;
  usage.take_text(start_time);
  add_bytes(0, 2027y / 1 / 20);
  EXPECT_FALSE(usage.is_save_due(start_time + 1h));
  add_bytes(2, 2027y / 1 / 20);
  EXPECT_FALSE(usage.is_save_due(start_time + 59s));
  EXPECT_TRUE(usage.is_save_due(start_time + 60s));
  add_bytes(20, 2027y / 1 / 20);
  EXPECT_TRUE(usage.is_save_due(start_time + 1s));
}

TEST_F(MeteredUsageTest, DamagedLineCostsOnlyItself) {
  usage = MeteredUsage("x\n99999999999 1 0 0 sat\n20838 500 0 0 my lte\n20838 7");
  EXPECT_EQ(add_bytes(0, 2027y / 1 / 20).used_bytes, 500);
}

}  // namespace
}  // namespace kestrel
