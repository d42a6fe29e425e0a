// Turns samples of the node's problems into the events that start and end them. It reads no clock.
#pragma once

#include <map>

#include "api/event.hpp"

namespace kestrel {

class AlertHistory {
 public:
  // A problem that returns within this time has not ended. A flapping one then cannot push older events out of the log.
  static constexpr Duration kEndDelay = 5s;
  // A problem that ends this soon after the first sample is part of starting.
  static constexpr Duration kStartDelay = 5s;

  // Returns the new events. Equal problems of several peers that start or end together are one.
  std::vector<Event> add_sample(const std::vector<Problem>& problems, TimePoint now, EventTime wall_time);

  // Returns the start and the end of each. Call it after add_sample, whose time their ages count from.
  [[nodiscard]] std::vector<Event> describe_past_problems(const std::vector<PastProblem>& problems) const;

  // Returns the ends that are still within kEndDelay. Call it after the last sample.
  std::vector<Event> flush_events() { return collect_events(0us); }

  // Of the problems of the last sample.
  [[nodiscard]] std::map<ProblemKey, Duration> list_durations() const;

 private:
  struct Episode {
    Problem problem;
    TimePoint start_time;
    TimePoint end_time = kNever;                       // Of the first sample without it.
    std::map<std::string, std::size_t> sample_counts;  // For each message that has been logged.
  };

  std::vector<Event> collect_events(Duration end_delay);

  std::map<ProblemKey, Episode> episodes_;
  std::optional<TimePoint> first_time_;
  TimePoint now_;
  EventTime wall_time_;
};

}  // namespace kestrel
