#include "fleet/metered_usage.hpp"

#include <fmt/core.h>

#include <numeric>

#include "base/strings.hpp"

// Each line of the text has the last day and the bytes of the current period and of the previous one, and a link's
// name. A day is counted from 1970.
namespace kestrel {
namespace {

using std::chrono::sys_days;

// These bound both the writes to a flash disk and the bytes that a crash leaves uncounted.
constexpr Duration kMinSaveInterval = 2s;
constexpr Duration kMaxSaveInterval = 60s;
constexpr std::uint64_t kMaxUnsavedBytes = 10'000'000;
constexpr std::uint64_t kSavesPerAllowance = 100;
constexpr std::int64_t kMaxDay = 1'000'000;

// Returns the first reset after `day`. A month that is too short resets on its last day.
sys_days get_next_reset(sys_days day, unsigned reset_day) {
  const std::chrono::year_month_day date(day);
  const auto get_reset = [&](std::chrono::year_month month) {
    return sys_days(month / std::min(std::chrono::day(reset_day), (month / std::chrono::last).day()));
  };
  const std::chrono::year_month month = date.year() / date.month();
  return get_reset(month) > day ? get_reset(month) : get_reset(month + std::chrono::months(1));
}

}  // namespace

MeteredUsage::MeteredUsage(std::string_view stored_text) {
  while (!stored_text.empty()) {
    std::string_view line = take_field(stored_text, '\n');
    const auto parse_period = [&]() -> std::optional<Period> {
      const auto day = parse_integer<std::int64_t>(take_field(line, ' '), 0, kMaxDay);
      const auto bytes = parse_integer<std::uint64_t>(take_field(line, ' '), 0, INT64_MAX);
      return day && bytes ? std::optional(Period{sys_days(std::chrono::days(*day)), *bytes}) : std::nullopt;
    };
    const std::optional<Period> current = parse_period();
    const std::optional<Period> previous = parse_period();
    if (current && previous && !line.empty()) accounts_[std::string(line)] = {*current, *previous};
  }
}

// A host without a clock battery starts in the past, which must not reset the total. A clock that was wrong in the
// other direction has already done so, and its correction undoes that.
void MeteredUsage::Account::set_date(sys_days today, unsigned reset_day) {
  if (today >= get_next_reset(current.last_day, reset_day)) {
    previous = std::exchange(current, {today});
  } else if (today >= current.last_day) {
    current.last_day = today;
  } else if (previous.last_day != sys_days() && today >= previous.last_day) {
    if (today < get_next_reset(previous.last_day, reset_day)) current.bytes += std::exchange(previous, {}).bytes;
    current.last_day = today;
  }
}

LinkUsages MeteredUsage::add_sample(const std::vector<LinkStatus>& links, sys_days today) {
  LinkUsages usages;
  auto old_totals = std::exchange(engine_totals_, {});
  for (const LinkStatus& link : links) {
    const std::uint64_t total = std::accumulate(link.sent_bytes.begin(), link.sent_bytes.end(), link.received_bytes);
    engine_totals_[link.name] = total;
    if (!link.is_metered) continue;
    // The engine's counter starts again if a reload replaces the link.
    const std::uint64_t increase = total >= old_totals[link.name] ? total - old_totals[link.name] : total;
    Account& account = accounts_.try_emplace(link.name, Account{{today}}).first->second;
    const sys_days old_day = account.current.last_day;
    account.set_date(today, link.allowance.reset_day);
    account.current.bytes += increase;
    unsaved_bytes_ += increase;
    has_changes_ |= increase > 0 || account.current.last_day != old_day;
    has_large_changes_ |= unsaved_bytes_ >= kMaxUnsavedBytes ||
                          (link.allowance.bytes > 0 && unsaved_bytes_ > link.allowance.bytes / kSavesPerAllowance);
    usages[link.name] = {account.current.bytes, link.allowance.bytes, account.previous.bytes,
                         get_next_reset(account.current.last_day, link.allowance.reset_day)};
  }
  return usages;
}

bool MeteredUsage::is_save_due(TimePoint now) const {
  return has_changes_ && now - save_time_ >= (has_large_changes_ ? kMinSaveInterval : kMaxSaveInterval);
}

std::string MeteredUsage::take_text(TimePoint now) {
  unsaved_bytes_ = 0;
  has_changes_ = has_large_changes_ = false;
  save_time_ = now;
  std::string text;
  for (const auto& [name, account] : accounts_) {
    for (const Period& period : {account.current, account.previous}) {
      text += fmt::format("{} {} ", period.last_day.time_since_epoch().count(), period.bytes);
    }
    text += name + '\n';
  }
  return text;
}

}  // namespace kestrel
