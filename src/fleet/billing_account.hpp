// One metered link's total for its billing period, on a wall clock that can be wrong in either direction.
// See journal/allowances.md.
#pragma once

#include <chrono>
#include <cstdint>
#include <vector>

namespace kestrel {

// Returns the first reset after `day`. A month that is too short resets on its last day.
std::chrono::sys_days get_next_reset(std::chrono::sys_days day, unsigned reset_day);

// A billing period that the clock has shown.
struct BillingPeriod {
  std::chrono::sys_days last_day;      // The date on which the clock last showed it.
  std::chrono::sys_days earliest_day;  // The earliest date on which any of `bytes` were counted.
  std::uint64_t bytes = 0;             // Includes all that were counted since the clock left the period.
  std::uint64_t previous_bytes = 0;    // The total that its reset ended.
  std::uint64_t later_day_count = 0;   // The days that have passed in other periods, less its own progress since.
};

// A change of the period may be a clock error, so it merges nothing: the total is restored if the clock returns.
struct BillingAccount {
  void add_bytes(std::uint64_t bytes, std::chrono::sys_days today, unsigned reset_day);

  std::vector<BillingPeriod> periods;  // In the order in which the clock last showed them. The last is current.
};

}  // namespace kestrel
