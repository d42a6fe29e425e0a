// Turns samples of problems into alerts that do not flicker.
#pragma once

#include <map>

#include "fleet/status.hpp"

namespace kestrel {

// For how long a problem must be present before it is raised, and then absent before it is cleared.
struct ProblemTiming {
  Duration raise_delay{};
  Duration clear_delay{};
};

class ProblemTracker {
 public:
  void start_sample(TimePoint now) { now_ = now; }
  void report_problem(Problem problem, const ProblemTiming& timing);
  // Returns the raised problems.
  std::vector<Problem> finish_sample();

 private:
  struct Entry {
    Problem problem;
    ProblemTiming timing;
    TimePoint start_time = kNever;
    TimePoint report_time;

    [[nodiscard]] bool is_raised() const { return report_time - start_time >= timing.raise_delay; }
  };

  TimePoint now_;
  std::map<ProblemKey, Entry> entries_;
};

}  // namespace kestrel
