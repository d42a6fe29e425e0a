#include "fleet/problem_tracker.hpp"

namespace kestrel {

void ProblemTracker::report_problem(Problem problem, const ProblemTiming& timing) {
  Entry& entry = entries_[problem.get_key()];
  entry = {std::move(problem), timing, std::min(entry.start_time, now_), now_};
}

std::vector<Problem> ProblemTracker::finish_sample() {
  std::erase_if(entries_, [&](const auto& item) {
    const Entry& entry = item.second;
    return now_ - entry.report_time > (entry.is_raised() ? entry.timing.clear_delay : Duration());
  });
  std::vector<Problem> problems;
  for (const auto& [key, entry] : entries_) {
    if (!entry.is_raised()) continue;
    Problem& problem = problems.emplace_back(entry.problem);
    problem.min_duration = std::max(problem.min_duration, now_ - entry.start_time);
  }
  return problems;
}

}  // namespace kestrel
