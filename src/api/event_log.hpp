// The newest events, in memory and in a file. Only a thread of its own touches the disk, so a full, missing or stalled
// disk delays no caller. The events then stay in memory, and are written when the disk returns.
#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "api/event_file.hpp"

namespace kestrel {

struct EventLogSettings {
  std::filesystem::path path;
  std::size_t max_bytes = std::size_t{4} << 20;  // Of the events that are kept. The file grows to twice this.
};

// Every method may be called from any thread.
class EventLog {
 public:
  // The thread inherits the caller's signal mask and scheduling policy.
  explicit EventLog(EventLogSettings settings);
  // Writes what remains, but does not wait for a stalled disk.
  ~EventLog();

  void add_event(const Event& event);
  // Adds an event with the current time.
  void add_event(EventKind kind, Topic topic, std::string message);

  // The file only grows from now on, so its directory no longer changes. Does not wait for a stalled disk.
  void stop_rotation();

  // Increases whenever the events change.
  [[nodiscard]] std::uint64_t get_revision() const;
  // Returns the body of GET /v1/events, with the newest `max_count` of the events from `start_time` on.
  [[nodiscard]] std::string format_events(EventTime start_time, std::size_t max_count) const;

 private:
  // Shared with the thread, which outlives the log if it is stalled.
  struct State {
    explicit State(EventLogSettings log_settings) : settings(std::move(log_settings)), file(settings.path) {}

    void run_writer();
    // These three are called with `mutex` locked.
    Result<> save_lines(std::unique_lock<std::mutex>& lock);
    void merge_stored_lines(std::vector<EventLine> stored_lines);
    void append_line(EventLine line, bool is_saved);

    const EventLogSettings settings;
    EventFile file;  // For the thread.
    std::mutex mutex;
    std::condition_variable changed;
    std::deque<EventLine> lines;  // In the order of their addition, which a step of the clock cannot change.
    std::size_t byte_count = 0;
    std::size_t unsaved_count = 0;  // Of the last lines.
    std::uint64_t revision = 0;
    std::string storage_error = "the stored events have not been read yet";
    bool may_rotate = true;
    bool is_rotating = false;
    bool is_stopping = false;
    bool has_stopped = false;
  };

  std::shared_ptr<State> state_;
  std::thread thread_;
};

}  // namespace kestrel
