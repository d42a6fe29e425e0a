// Waits for file descriptors, one timeout, and tasks from other threads.
#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <vector>

#include "base/file_descriptor.hpp"
#include "base/time.hpp"
#include "bulk/realtime_sync.hpp"

namespace kestrel {

// Only post_task may be called from another thread.
class EventLoop {
 public:
  using Callback = std::function<void()>;

  // Throws std::system_error if the process has no free file descriptors.
  EventLoop();

  // Level-triggered. `callback` also runs on an error or a hang-up, and may run spuriously.
  void watch_descriptor(int descriptor, Callback callback);
  // Whether the callback of `descriptor` also runs while it is writable.
  void set_write_interest(int descriptor, bool is_interested);
  // Must precede the close of `descriptor`. May be called from any callback.
  void unwatch_descriptor(int descriptor);

  // Tasks run in order, inside dispatch_events or run_tasks.
  void post_task(Callback task);
  void run_tasks();

  // Blocks until an event occurs or read_clock reaches `timeout`, and runs each ready callback once. May return early.
  // Returns false if there was no event.
  bool dispatch_events(TimePoint timeout, TimePoint now);
  // When the last dispatch_events stopped waiting.
  [[nodiscard]] TimePoint get_wake_time() const { return wake_time_; }

 private:
  void control_epoll(int operation, int descriptor, std::uint32_t events);
  void arm_timer(TimePoint timeout, TimePoint now);

  FileDescriptor epoll_;
  FileDescriptor timer_;
  FileDescriptor task_event_;
  TimePoint armed_timeout_ = kNever;
  TimePoint wake_time_;
  std::vector<std::shared_ptr<Callback>> callbacks_;  // Indexed by descriptor.
  PriorityMutex task_mutex_;
  std::vector<Callback> tasks_;
};

}  // namespace kestrel
