#include "fleet/problem_tracker.hpp"

namespace kestrel {
namespace {

constexpr Duration kUnknownStateLifetime = 24h;
// Peers name the subjects. Beyond this count, those in an unknown state are forgotten at once.
constexpr std::size_t kMaxEntryCount = 20'000;

}  // namespace

ProblemTracker::ProblemTracker(EventLog& log, TimePoint now) : log_(log), now_(now) {
  for (const Event& event : log.get_events()) {
    const std::tuple key(event.topic, event.node, event.subject);
    if (event.transition == Transition::kReturned) entries_.erase(key);
    if (event.transition != Transition::kLost) continue;
    entries_[key] = {
        .problem = {.topic = event.topic, .node = event.node, .subject = event.subject, .message = event.detail},
        .is_raised = true,
        .report_time = now,
        .start_time = event.time};
  }
}

void ProblemTracker::start_sample(TimePoint now, WallTime wall_time) {
  now_ = now;
  wall_time_ = wall_time;
}

std::optional<WallTime> ProblemTracker::confirm_change(Entry& entry, Duration delay) const {
  entry.change_time = std::min(entry.change_time, now_);
  if (now_ - entry.change_time < delay) return std::nullopt;
  return wall_time_ - (now_ - std::exchange(entry.change_time, kNever)) / 1ms;
}

void ProblemTracker::report_problem(Problem problem, const ProblemTiming& timing) {
  Entry& entry = entries_[{problem.topic, problem.node, problem.subject}];
  if (entry.is_raised && problem.message != entry.problem.message &&
      entry.cause_event_count < timing.max_cause_event_count) {
    ++entry.cause_event_count;
    log_.add_event(
        {0, wall_time_, problem.topic, Transition::kChanged, problem.node, problem.subject, problem.message});
  }
  entry.problem = std::move(problem);
  entry.timing = timing;
  entry.report_time = now_;
  if (entry.is_raised) {
    entry.change_time = kNever;
    return;
  }
  const std::optional<WallTime> time = confirm_change(entry, timing.raise_delay);
  if (!time) return;
  entry.is_raised = true;
  entry.start_time = *time;
  if (!timing.has_events) return;
  const Problem& raised = entry.problem;
  log_.add_event({0, *time, raised.topic, Transition::kLost, raised.node, raised.subject, raised.message});
}

void ProblemTracker::report_health(Topic topic, std::string_view node, std::string_view subject) {
  const auto position = entries_.find(std::tuple(topic, node, subject));
  if (position == entries_.end()) return;
  Entry& entry = position->second;
  entry.report_time = now_;
  if (entry.is_raised) {
    const std::optional<WallTime> time = confirm_change(entry, entry.timing.clear_delay);
    if (!time) return;
    if (entry.timing.has_events) {
      log_.add_event({0, *time, topic, Transition::kReturned, std::string(node), std::string(subject), "",
                      std::max<std::int64_t>(0, *time - entry.start_time)});
    }
  }
  entries_.erase(position);
}

std::vector<Problem> ProblemTracker::finish_sample() {
  const Duration lifetime = entries_.size() > kMaxEntryCount ? Duration() : kUnknownStateLifetime;
  std::erase_if(entries_, [&](const auto& item) {
    const Entry& entry = item.second;
    return now_ - entry.report_time > (entry.is_raised && entry.timing.has_events ? lifetime : 0s);
  });
  std::vector<Problem> problems;
  for (const auto& [key, entry] : entries_) {
    if (entry.is_raised && entry.timing.has_alert && entry.report_time == now_) problems.push_back(entry.problem);
  }
  std::ranges::stable_sort(problems, {}, &Problem::severity);
  return problems;
}

}  // namespace kestrel
