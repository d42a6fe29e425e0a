#include "api/event_log.hpp"

#include <sys/prctl.h>

#include <unordered_set>

namespace kestrel {
namespace {

constexpr Duration kStopTimeout = 5s;
// At a first start, the store creates the directory a moment after the first attempt.
constexpr Duration kMinRetryInterval = 50ms;
constexpr Duration kMaxRetryInterval = 5s;

// Calls `operation` with `lock` released.
template <typename Operation>
auto run_unlocked(std::unique_lock<std::mutex>& lock, Operation operation) {
  lock.unlock();
  auto result = operation();
  lock.lock();
  return result;
}

// Sorts by time, but not across a line that shows that the wall clock was set back.
std::vector<const EventLine*> sort_lines(const std::deque<EventLine>& lines) {
  std::vector<const EventLine*> sorted_lines;
  std::ptrdiff_t start_index = 0;
  EventTime max_time;
  const auto sort_remainder = [&] {
    std::ranges::stable_sort(sorted_lines.begin() + start_index, sorted_lines.end(), {}, &EventLine::time);
    start_index = std::ssize(sorted_lines);
  };
  for (const EventLine& line : lines) {
    const bool follows_step = !line.is_backdated && max_time - line.time >= kMinClockStep;
    if (follows_step) sort_remainder();
    max_time = follows_step ? line.time : std::max(max_time, line.time);
    sorted_lines.push_back(&line);
  }
  sort_remainder();
  return sorted_lines;
}

}  // namespace

EventLog::EventLog(EventLogSettings settings)
    : state_(std::make_shared<State>(std::move(settings))), thread_([state = state_] { state->run_writer(); }) {}

EventLog::~EventLog() {
  std::unique_lock lock(state_->mutex);
  state_->is_stopping = true;
  state_->changed.notify_all();
  const bool has_stopped = state_->changed.wait_for(lock, kStopTimeout, [&] { return state_->has_stopped; });
  lock.unlock();
  has_stopped ? thread_.join() : thread_.detach();
}

void EventLog::add_event(const Event& event) {
  EventLine line = encode_event(event);
  const std::lock_guard lock(state_->mutex);
  state_->append_line(std::move(line), /*is_saved=*/false);
  state_->changed.notify_all();
}

void EventLog::add_event(EventKind kind, Topic topic, std::string message) {
  add_event({read_event_time(), kind, topic, std::move(message)});
}

void EventLog::stop_rotation() {
  std::unique_lock lock(state_->mutex);
  state_->may_rotate = false;
  state_->changed.wait_for(lock, kStopTimeout, [&] { return !state_->is_rotating; });
}

std::uint64_t EventLog::get_revision() const {
  const std::lock_guard lock(state_->mutex);
  return state_->revision;
}

std::string EventLog::format_events(EventTime start_time, std::size_t max_count) const {
  const std::lock_guard lock(state_->mutex);
  std::vector<const EventLine*> lines;
  for (const EventLine* line : sort_lines(state_->lines)) {
    if (line->time >= start_time) lines.push_back(line);
  }
  lines.erase(lines.begin(), lines.end() - static_cast<std::ptrdiff_t>(std::min(lines.size(), max_count)));
  const std::string& error = state_->storage_error;
  std::string text = format_json({{"time_ms", read_event_time().time_since_epoch().count()},
                                  {"storage_error", error.empty() ? Json() : Json(error)},
                                  {"unsaved_count", state_->unsaved_count}});
  text.back() = ',';
  text += "\"events\":[";
  for (const EventLine* line : lines) text.append(line == lines.front() ? "" : ",").append(line->text);
  return text + "]}\n";
}

void EventLog::State::append_line(EventLine line, bool is_saved) {
  byte_count += line.text.size() + 1;
  lines.push_back(std::move(line));
  for (; byte_count > settings.max_bytes; lines.pop_front()) byte_count -= lines.front().text.size() + 1;
  unsaved_count = std::min(lines.size(), unsaved_count + (is_saved ? 0 : 1));
  ++revision;
}

// The lines that the file lacks follow its own, so a disk that is mounted late loses neither.
void EventLog::State::merge_stored_lines(std::vector<EventLine> stored_lines) {
  std::unordered_set<std::string_view> stored_texts;
  for (const EventLine& line : stored_lines) stored_texts.insert(line.text);
  std::deque<EventLine> other_lines = std::exchange(lines, {});
  std::erase_if(other_lines, [&](const EventLine& line) { return stored_texts.contains(line.text); });
  byte_count = unsaved_count = 0;
  for (EventLine& line : stored_lines) append_line(std::move(line), /*is_saved=*/true);
  for (EventLine& line : other_lines) append_line(std::move(line), /*is_saved=*/false);
}

Result<> EventLog::State::save_lines(std::unique_lock<std::mutex>& lock) {
  if (!run_unlocked(lock, [&] { return file.is_current(); })) {
    auto stored_lines = run_unlocked(lock, [&] { return file.open_file(2 * settings.max_bytes); });
    if (!stored_lines) return tl::unexpected(stored_lines.error());
    merge_stored_lines(std::move(*stored_lines));
  }
  if (unsaved_count == 0) return {};
  const auto join_lines = [&](std::size_t count) {
    std::string text;
    for (std::size_t index = lines.size() - count; index < lines.size(); ++index) {
      text.append(lines[index].text) += '\n';
    }
    return text;
  };
  std::string text = join_lines(unsaved_count);
  const bool is_replaced = is_rotating = may_rotate && file.get_size() + text.size() >= 2 * settings.max_bytes;
  if (is_replaced) text = join_lines(lines.size());
  const std::uint64_t saved_revision = revision;
  Result<> result = run_unlocked(lock, [&] { return is_replaced ? file.replace_text(text) : file.append_text(text); });
  if (std::exchange(is_rotating, false)) changed.notify_all();
  if (result) unsaved_count = std::min<std::size_t>(lines.size(), revision - saved_revision);
  return result;
}

void EventLog::State::run_writer() {
  prctl(PR_SET_NAME, "events");
  std::unique_lock lock(mutex);
  for (Duration retry_interval = kMinRetryInterval; !has_stopped;) {
    const bool is_last_attempt = is_stopping;
    const Result<> result = save_lines(lock);
    if (std::string error = result ? "" : result.error().message; error != storage_error) {
      storage_error = std::move(error);
      ++revision;
    }
    has_stopped = is_last_attempt;
    if (result) {
      retry_interval = kMinRetryInterval;
      changed.wait(lock, [&] { return is_stopping || unsaved_count > 0; });
    } else {
      changed.wait_for(lock, retry_interval, [&] { return is_stopping; });
      retry_interval = std::min(2 * retry_interval, kMaxRetryInterval);
    }
  }
  changed.notify_all();
}

}  // namespace kestrel
