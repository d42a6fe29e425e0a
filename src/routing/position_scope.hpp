// The origin decides how far each of its positions travels, so a forwarder keeps no state for it.
#pragma once

#include "base/time.hpp"

namespace kestrel::routing {

enum class PositionScope : std::uint8_t { kNeighbors, kDivision, kEverywhere };

class PositionScopeSelector {
 public:
  // `phase`, from 0 to 1, spreads the origins over the intervals.
  PositionScopeSelector(Duration division_interval, Duration global_interval, double phase, TimePoint now)
      : division_interval_(division_interval),
        global_interval_(global_interval),
        division_time_(now + scale_duration(division_interval, phase)),
        global_time_(now + scale_duration(global_interval, phase)) {}

  PositionScope select_scope(TimePoint now) {
    if (now < division_time_ && now < global_time_) return PositionScope::kNeighbors;
    division_time_ = now + division_interval_;
    if (now < global_time_) return PositionScope::kDivision;
    global_time_ = now + global_interval_;
    return PositionScope::kEverywhere;
  }

 private:
  Duration division_interval_;
  Duration global_interval_;
  TimePoint division_time_;
  TimePoint global_time_;
};

}  // namespace kestrel::routing
