// Decides when stored messages may pass the limits by which elastic traffic yields to other nodes.
//
// The store reports an urgent backlog about once a second while the rate is below the one that its messages need. That
// also happens while a path starts, and during a short yield, which cost the messages little of their lifetime.
#pragma once

#include <utility>

#include "base/time.hpp"

namespace kestrel {

class BacklogUrgency {
 public:
  void add_report(TimePoint now) {
    if (now - std::exchange(report_time_, now) > kMaxReportGap) start_time_ = now;
    if (is_lasting(now) || now - start_time_ >= kMinDuration) lasting_time_ = now;
  }
  [[nodiscard]] bool is_lasting(TimePoint now) const { return now - lasting_time_ < kMemory; }

 private:
  static constexpr Duration kMaxReportGap = 2500ms;
  static constexpr Duration kMinDuration = 10s;
  // The reports stop while the messages have their rate.
  static constexpr Duration kMemory = 30s;

  TimePoint report_time_ = kDistantPast;
  TimePoint start_time_ = kNever;
  TimePoint lasting_time_ = kDistantPast;
};

}  // namespace kestrel
