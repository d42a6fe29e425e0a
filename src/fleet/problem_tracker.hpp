// Turns samples of problems into alerts that do not flicker, and into events.
#pragma once

#include <map>

#include "fleet/status.hpp"

namespace kestrel {

struct ProblemTiming {
  Duration raise_delay{};  // For how long a problem must be present, and then absent.
  Duration clear_delay{};
  bool has_alert = true;
  bool has_events = true;
  int max_cause_event_count = 0;  // For each outage: how many changes of its message are events.
};

// In each sample, a subject has a problem, is healthy, or is not mentioned. Then its state is unknown: it has no alert,
// and an outage in the history stays open.
class ProblemTracker {
 public:
  // Continues the outages that `log` leaves open.
  ProblemTracker(EventLog& log, TimePoint now);

  void start_sample(TimePoint now, WallTime wall_time);
  void report_problem(Problem problem, const ProblemTiming& timing);
  void report_health(Topic topic, std::string_view node, std::string_view subject);
  // Returns the problems that have an alert.
  std::vector<Problem> finish_sample();

 private:
  struct Entry {
    Problem problem;
    ProblemTiming timing{.has_alert = false};
    bool is_raised = false;
    TimePoint report_time;
    TimePoint change_time = kNever;  // Since when the samples have contradicted is_raised.
    WallTime start_time = 0;
    int cause_event_count = 0;
  };

  // Returns the wall time at which the change began, once it has lasted for `delay`.
  std::optional<WallTime> confirm_change(Entry& entry, Duration delay) const;

  EventLog& log_;
  TimePoint now_;
  WallTime wall_time_ = 0;
  std::map<std::tuple<Topic, std::string, std::string>, Entry, std::less<>> entries_;
};

}  // namespace kestrel
