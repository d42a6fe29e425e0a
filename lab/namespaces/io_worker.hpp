// A thread that reads and writes the devices and sockets of some nodes. These system calls are four fifths of the
// emulator's work, and the link models and checkers stay on the main thread. See journal/namespace-lab.md.
#pragma once

#include <atomic>
#include <future>

#include "namespaces/lag_statistics.hpp"
#include "namespaces/task_queue.hpp"

namespace kestrel::lab::namespaces {

class IoWorker {
 public:
  // Without a thread of its own, it works in `main_reactor`.
  IoWorker(Reactor& main_reactor, bool has_thread);

  // Until this call, the main thread may use the worker's reactor.
  void start_thread();
  // Afterward the main thread may use it again. Call before destroying anything that the worker's handlers use.
  void stop_thread();
  // Throws the exception that ended the thread, if there is one.
  void check_thread();

  // Of the worker's own thread, as of at most 0.1 s ago.
  [[nodiscard]] Duration get_cpu_time() const { return cpu_time_; }
  Reactor& get_reactor() { return reactor_; }
  TaskQueue& get_worker_queue() { return worker_queue_; }
  TaskQueue& get_main_queue() { return main_queue_; }
  // A second queue to the main thread, which reports sends. The main thread empties it before it checks an arrival.
  TaskQueue& get_send_queue() { return send_queue_; }
  // For the worker's thread while it runs.
  LagStatistics& get_lag_statistics() { return lag_statistics_; }

 private:
  std::unique_ptr<Reactor> own_reactor_;
  Reactor& reactor_;
  TaskQueue worker_queue_;
  TaskQueue main_queue_;
  TaskQueue send_queue_;
  LagStatistics lag_statistics_;
  std::atomic<bool> is_stopping_ = false;
  std::atomic<bool> has_failed_ = false;
  std::atomic<Duration> cpu_time_{};
  std::future<void> thread_;
};

}  // namespace kestrel::lab::namespaces
