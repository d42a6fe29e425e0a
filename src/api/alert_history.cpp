#include "api/alert_history.hpp"

#include <fmt/core.h>

namespace kestrel {
namespace {

// A problem's message changes as more is known, but one with a changing text must not fill the log.
constexpr std::size_t kMaxMessageCount = 6;

class EventBatch {
 public:
  void add_event(EventKind kind, const Problem& problem, EventTime time, std::optional<Duration> duration) {
    const Key key{time.time_since_epoch() / 1s, kind, problem.severity, problem.topic, problem.message,
                  duration.value_or(0us) / 1s};
    const auto [entry, is_new] =
        events_.try_emplace(key, Event{time, kind, problem.topic, problem.message, problem.severity, {}, {}, duration});
    Event& event = entry->second;
    // The figures of one peer do not describe another.
    event.message = is_new && !problem.detail.empty() ? problem.message + ": " + problem.detail : problem.message;
    if (!problem.node.empty() && (event.peers.empty() || event.peers.back() != problem.node)) {
      event.peers.push_back(problem.node);
    }
    if (!problem.link.empty()) event.links.push_back(problem.link);
  }

  std::vector<Event> take_events() {
    std::vector<Event> events;
    events.reserve(events_.size());
    for (auto& [key, event] : events_) events.push_back(std::move(event));
    return events;
  }

 private:
  using Key = std::tuple<std::int64_t, EventKind, Severity, Topic, std::string, std::int64_t>;

  std::map<Key, Event> events_;
};

}  // namespace

std::vector<Event> AlertHistory::add_sample(const std::vector<Problem>& problems, TimePoint now, EventTime wall_time) {
  std::vector<Event> events;
  if (const double step = to_seconds(wall_time - wall_time_) - to_seconds(now - now_);
      first_time_ && std::abs(step) >= to_seconds(kMinClockStep)) {
    events.push_back({.time = wall_time, .message = fmt::format("the wall clock was set by {:+.0f} s", step)});
  }
  first_time_ = first_time_.value_or(now);
  now_ = now;
  wall_time_ = wall_time;
  for (auto& [key, episode] : episodes_) episode.end_time = std::min(episode.end_time, now);
  for (const Problem& problem : problems) {
    const TimePoint start_time = std::max(now - problem.min_duration, *first_time_);
    Episode& episode = episodes_.try_emplace(problem.get_key(), Episode{problem, start_time}).first->second;
    episode.problem = problem;
    episode.end_time = kNever;
  }
  std::ranges::move(collect_events(kEndDelay), std::back_inserter(events));
  return events;
}

std::vector<Event> AlertHistory::describe_past_problems(const std::vector<PastProblem>& problems) const {
  EventBatch batch;
  for (const PastProblem& past : problems) {
    const EventTime end_time = wall_time_ - std::chrono::round<EventTime::duration>(past.end_age);
    batch.add_event(EventKind::kRaised, past.problem, end_time - std::chrono::round<EventTime::duration>(past.duration),
                    {});
    batch.add_event(EventKind::kCleared, past.problem, end_time, past.duration);
  }
  return batch.take_events();
}

std::vector<Event> AlertHistory::collect_events(Duration end_delay) {
  const auto to_wall_time = [&](TimePoint time) {
    return wall_time_ - std::chrono::round<EventTime::duration>(now_ - time);
  };
  const bool has_started = first_time_ && now_ - *first_time_ >= kStartDelay;
  EventBatch batch;
  for (auto entry = episodes_.begin(); entry != episodes_.end();) {
    Episode& episode = entry->second;
    auto& counts = episode.sample_counts;
    const std::string& message = episode.problem.message;
    if (has_started && episode.end_time == kNever && (counts.size() < kMaxMessageCount || counts.contains(message)) &&
        ++counts[message] == 1) {
      batch.add_event(EventKind::kRaised, episode.problem, to_wall_time(counts.size() == 1 ? episode.start_time : now_),
                      {});
    }
    // A problem that was only part of starting must not lend its start time to a later one.
    const bool has_ended = episode.end_time <= now_ - (counts.empty() ? 0us : end_delay);
    if (has_ended && !counts.empty()) {
      // The last message may only describe the recovery.
      episode.problem.message =
          std::ranges::max_element(counts, {}, [](const auto& count) { return count.second; })->first;
      episode.problem.detail.clear();
      batch.add_event(EventKind::kCleared, episode.problem, to_wall_time(episode.end_time),
                      episode.end_time - episode.start_time);
    }
    entry = has_ended ? episodes_.erase(entry) : std::next(entry);
  }
  return batch.take_events();
}

std::map<ProblemKey, Duration> AlertHistory::list_durations() const {
  std::map<ProblemKey, Duration> durations;
  for (const auto& [key, episode] : episodes_) {
    if (episode.end_time == kNever) durations.emplace_hint(durations.end(), key, now_ - episode.start_time);
  }
  return durations;
}

}  // namespace kestrel
