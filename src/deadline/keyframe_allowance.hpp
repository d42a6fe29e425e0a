// The time that one video stream adds to its deadline if its keyframes could not meet it even on idle links.
// See journal/deadline-rule.md.
#pragma once

#include <array>
#include <cmath>

#include "base/time.hpp"

namespace kestrel {

class KeyframeAllowance {
 public:
  // Rates are in payload bytes per second.
  struct Conditions {
    double idle_capacity = 0;                  // Of all live paths together; 0 if unknown.
    double capacity_error = 1;                 // The factor by which that may be too low.
    double mean_rate = 0;                      // Of the stream.
    Duration one_way_delay = Duration::max();  // Half of the shortest round trip, with the jitter.
    Duration accepted_window{};  // For how long after its ingress a packet can leave without an allowance.
    Duration deadline{};         // Of the class, or 0 if it is extended.
  };

  void add_packet(std::size_t size, const Conditions& conditions, TimePoint now);

  // Returns what the transmission of the largest recurring burst needs beyond accepted_window. Returns 0 if mean_rate
  // does not fit in idle_capacity.
  [[nodiscard]] Duration get_value() const { return value_; }

 private:
  // A simulated queue that has idle_capacity to itself.
  double backlog_bytes_ = 0;
  double min_capacity_ = HUGE_VAL;
  TimePoint packet_time_ = kNever;
  TimePoint interval_start_ = kNever;
  std::array<double, 12> peak_bytes_{};  // Of backlog_bytes_, in each recent interval, with the newest first.
  Duration value_{};
};

}  // namespace kestrel
