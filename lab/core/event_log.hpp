// The events of a run, with the packets and frames that each one cost.
#pragma once

#include "lab/report.hpp"

namespace kestrel::lab {

// "down mesh tx: drone-1..3"
std::string describe_event(const Scenario& scenario, const EventSpec& event);

class EventLog {
 public:
  // Times must not decrease. Events of one instant share an entry.
  void add_event(LabTime time, Action action, const std::string& description);
  // Counts a packet, or for video a frame, toward the last event before `send_time`. Outages are not left out.
  void add_outcome(TrafficClass traffic_class, LabTime send_time, bool is_delivered);

  [[nodiscard]] const std::vector<EventCost>& get_costs() const { return costs_; }

 private:
  std::vector<EventCost> costs_;
  std::vector<LabTime> start_times_;  // Of the send times that count toward each entry.
  LabTime end_time_ = kEndOfTime;     // Of the first event that did not fit.
};

}  // namespace kestrel::lab
