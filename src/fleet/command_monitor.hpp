// The verdict on P1 for one peer, from the commands that it delivered.
#pragma once

#include <array>
#include <deque>

#include "engine/status.hpp"

namespace kestrel {

struct CommandVerdict {
  std::string failure;                    // Why P1 fails. Empty if it does not.
  bool is_suspect = false;                // Too few misses for a failure, but more than P1 allows.
  std::optional<double> delivered_ratio;  // Of the recent commands. Absent without any.
};

class CommandMonitor {
 public:
  // `deadline` is the configured one. Call it at intervals of at most a second.
  const CommandVerdict& add_sample(const PeerStatus& peer, Duration deadline, TimePoint now);

 private:
  struct Sample {
    TimePoint time;
    std::uint64_t delivered_count = 0;
    std::uint64_t missed_count = 0;

    [[nodiscard]] std::uint64_t get_total_count() const { return delivered_count + missed_count; }
  };

  [[nodiscard]] Sample count_outcomes(Duration window) const;
  std::string find_failure(const PeerStatus& peer, Duration deadline, TimePoint now);
  void update_failure(std::string failure, TimePoint now);

  std::deque<Sample> totals_;
  CommandVerdict verdict_;
  TimePoint prediction_time_ = kNever;                               // Since when the engine has predicted a failure.
  TimePoint failure_time_ = kDistantPast;                            // When a failure was last seen or cleared.
  std::array<TimePoint, 2> miss_times_{kDistantPast, kDistantPast};  // Of the last samples with a miss, newest first.
  bool has_many_misses_ = false;
  bool is_steady_ = false;
};

}  // namespace kestrel
