#include "fleet/billing_account.hpp"

#include <algorithm>

namespace kestrel {
namespace {

using std::chrono::days;
using std::chrono::sys_days;

constexpr std::size_t kMaxPeriodCount = 8;
// An earlier date precedes this program, and so is that of an unset clock.
constexpr sys_days kMinValidDay = std::chrono::year(2025) / 1 / 1;

// A wrong clock passes midnight at another time than a correct one, so it may count one day more.
bool is_continued_on(const BillingPeriod& period, sys_days today) {
  return today >= std::max(period.last_day, kMinValidDay) &&
         period.later_day_count <= std::uint64_t((today - period.last_day).count()) + 1;
}

}  // namespace

sys_days get_next_reset(sys_days day, unsigned reset_day) {
  const std::chrono::year_month_day date(day);
  const auto get_reset = [&](std::chrono::year_month month) {
    return sys_days(month / std::min(std::chrono::day(reset_day), (month / std::chrono::last).day()));
  };
  const std::chrono::year_month month = date.year() / date.month();
  return get_reset(month) > day ? get_reset(month) : get_reset(month + std::chrono::months(1));
}

void BillingAccount::add_bytes(std::uint64_t bytes, sys_days today, unsigned reset_day) {
  const auto is_todays_period = [&](const BillingPeriod& period) {
    return get_next_reset(period.last_day, reset_day) == get_next_reset(today, reset_day);
  };
  BillingPeriod current = periods.empty() ? BillingPeriod{today, today} : periods.back();
  const bool is_forward_step = !is_todays_period(current) && today > current.last_day;
  const auto known = std::find_if(periods.rbegin(), periods.rend(), is_todays_period);
  std::uint64_t later_day_count = known != periods.rend() ? known->later_day_count : 0;
  const bool is_repeated_day = known != periods.rend() && today < known->last_day;
  if (is_todays_period(current) || (known != periods.rend() && is_continued_on(*known, today))) {
    // Two wrong dates can fall into one period by chance, so a return proves at most one day.
    const std::uint64_t max_day_count = is_todays_period(current) ? UINT64_MAX : 1;
    if (known != periods.rend()) current = *known;
    const auto day_count = static_cast<std::uint64_t>(std::max(today - current.last_day, days(0)).count());
    const std::uint64_t explained_count = std::min(day_count, later_day_count);
    later_day_count -= explained_count;
    for (BillingPeriod& period : periods) {
      period.later_day_count += std::min(day_count - explained_count, max_day_count);
    }
  } else if (today >= get_next_reset(current.earliest_day, reset_day)) {
    current = {.earliest_day = today, .previous_bytes = current.bytes};
  }
  current.last_day = today;
  // A clock that falls back to one date at each boot never makes up the days, and so gets no total of its own back.
  current.later_day_count = is_forward_step ? 0 : later_day_count;
  // A midnight that such a clock passes at each boot is one day.
  if (is_repeated_day) current.later_day_count = std::max<std::uint64_t>(current.later_day_count, 1);
  std::erase_if(periods, is_todays_period);
  if (periods.size() >= kMaxPeriodCount) periods.erase(periods.begin());
  periods.push_back(current);
  for (BillingPeriod& period : periods) {
    period.bytes += bytes;
    period.earliest_day = std::min(period.earliest_day, today);
  }
}

}  // namespace kestrel
