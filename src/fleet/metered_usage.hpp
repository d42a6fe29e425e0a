// The bytes that each metered link has carried in its billing period, across restarts. It reads no clock.
#pragma once

#include <chrono>
#include <map>

#include "fleet/billing_account.hpp"
#include "fleet/link_health.hpp"

namespace kestrel {

class MeteredUsage {
 public:
  // `stored_text` is an earlier result of take_text. A line that cannot be read is skipped.
  explicit MeteredUsage(std::string_view stored_text);
  // `stored_text` is of another run, and has appeared since. It may be that of a late disk, or an old one below a mount
  // point, so each link keeps the larger total.
  void merge_stored_text(std::string_view stored_text);

  // Returns the usage of each metered link, by name. `today` is the date on the wall clock, in UTC.
  LinkUsages add_sample(const std::vector<LinkStatus>& links, std::chrono::sys_days today);

  [[nodiscard]] bool is_save_due(TimePoint now) const;
  [[nodiscard]] bool has_changes() const { return has_changes_; }
  std::string take_text(TimePoint now);

 private:
  std::map<std::string, BillingAccount> accounts_;
  std::map<std::string, BillingAccount> other_accounts_;  // Until the next sample compares them.
  std::map<LinkId, std::uint64_t> engine_totals_;         // Of all links, at the last sample.
  std::uint64_t unsaved_bytes_ = 0;
  bool has_changes_ = false;
  bool has_large_changes_ = false;
  TimePoint save_time_ = kDistantPast;
};

}  // namespace kestrel
