#include "fleet/metered_usage.hpp"

#include <fmt/core.h>

#include <numeric>

#include "base/strings.hpp"

// Each line of the text is one BillingPeriod: "period", last_day, bytes, earliest_day, previous_bytes, later_day_count
// and the link's name. A day is counted from 1970. A line that version 0.3.0 has stored has no label: the last day and
// the bytes of the current period and of the previous one, and the name.
namespace kestrel {
namespace {

using std::chrono::sys_days;

constexpr std::string_view kPeriodLabel = "period ";
// These bound both the writes to a flash disk and the bytes that a crash leaves uncounted. A save waits for the next
// sample, which adds up to one sample interval.
constexpr Duration kMinSaveInterval = 1s;
constexpr Duration kMaxSaveInterval = 60s;
constexpr std::uint64_t kMaxUnsavedBytes = 10'000'000;
constexpr std::uint64_t kSavesPerAllowance = 100;
constexpr std::int64_t kMaxDay = 1'000'000;

std::optional<std::uint64_t> take_count(std::string_view& line) {
  return parse_integer<std::uint64_t>(take_field(line, ' '), 0, INT64_MAX);
}

std::optional<sys_days> take_day(std::string_view& line) {
  const auto day = parse_integer<std::int64_t>(take_field(line, ' '), 0, kMaxDay);
  return day ? std::optional(sys_days(std::chrono::days(*day))) : std::nullopt;
}

// Removes all but the link's name from `line`. Returns nothing if the line is damaged.
std::vector<BillingPeriod> take_periods(std::string_view& line) {
  const bool has_label = line.starts_with(kPeriodLabel);
  if (has_label) line.remove_prefix(kPeriodLabel.size());
  const auto last_day = take_day(line);
  const auto bytes = take_count(line);
  const auto other_day = take_day(line);
  const auto previous_bytes = take_count(line);
  const auto later_day_count = has_label ? take_count(line) : 0;
  if (!last_day || !bytes || !other_day || !previous_bytes || !later_day_count || line.empty()) return {};
  if (has_label) return {{*last_day, *other_day, *bytes, *previous_bytes, *later_day_count}};
  const BillingPeriod current{*last_day, *last_day, *bytes, *previous_bytes};
  if (*other_day == sys_days()) return {current};
  return {{*other_day, *other_day, *previous_bytes + *bytes}, current};
}

}  // namespace

MeteredUsage::MeteredUsage(std::string_view stored_text) {
  while (!stored_text.empty()) {
    std::string_view line = take_field(stored_text, '\n');
    for (const BillingPeriod& period : take_periods(line)) accounts_[std::string(line)].periods.push_back(period);
  }
}

void MeteredUsage::merge_stored_text(std::string_view stored_text) {
  other_accounts_ = MeteredUsage(stored_text).accounts_;
  accounts_.merge(other_accounts_);
}

LinkUsages MeteredUsage::add_sample(const std::vector<LinkStatus>& links, sys_days today) {
  LinkUsages usages;
  auto old_totals = std::exchange(engine_totals_, {});
  for (const LinkStatus& link : links) {
    const std::uint64_t total = std::accumulate(link.sent_bytes.begin(), link.sent_bytes.end(), link.received_bytes);
    // A sample can lack the counters of a shard that has not yet applied a rename.
    engine_totals_[link.id] = std::max(total, old_totals[link.id]);
    if (!link.is_metered) continue;
    const std::uint64_t increase = engine_totals_[link.id] - old_totals[link.id];
    BillingAccount& account = accounts_[link.name];
    has_changes_ |= increase > 0 || (!account.periods.empty() && account.periods.back().last_day != today);
    account.add_bytes(increase, today, link.allowance.reset_day);
    if (auto other = other_accounts_.extract(link.name)) {
      const std::uint64_t bytes = account.periods.back().bytes;
      other.mapped().add_bytes(std::min(total, bytes), today, link.allowance.reset_day);
      if (other.mapped().periods.back().bytes >= bytes) account = std::move(other.mapped());
      has_changes_ = true;
    }
    unsaved_bytes_ += increase;
    has_large_changes_ |= unsaved_bytes_ >= kMaxUnsavedBytes ||
                          (link.allowance.bytes > 0 && unsaved_bytes_ > link.allowance.bytes / kSavesPerAllowance);
    const BillingPeriod& period = account.periods.back();
    usages[link.name] = {period.bytes, link.allowance.bytes, period.previous_bytes,
                         get_next_reset(today, link.allowance.reset_day)};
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
    for (const BillingPeriod& period : account.periods) {
      text += fmt::format("{}{} {} {} {} {} {}\n", kPeriodLabel, period.last_day.time_since_epoch().count(),
                          period.bytes, period.earliest_day.time_since_epoch().count(), period.previous_bytes,
                          period.later_day_count, name);
    }
  }
  return text;
}

}  // namespace kestrel
