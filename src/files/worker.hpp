// What the threads of the FileService have in common.
#pragma once

#include <pthread.h>

#include <filesystem>
#include <set>
#include <thread>

#include "files/file_hasher.hpp"
#include "platform/clock.hpp"
#include "platform/event_loop.hpp"

namespace kestrel {

struct FileSettings {
  static constexpr Duration kDefaultKeepDuration = 1h;

  std::filesystem::path inbox_directory;
  std::filesystem::path outbox_directory;  // Empty: there is no outbox.
  std::set<std::string> peers;
  Duration keep_duration = kDefaultKeepDuration;  // Of the files that the outbox has sent.
  std::string counter_path;                       // Of the inbox's RollbackDetector.
};

// Called on the workers' threads.
using FileLogger = std::function<void(std::string_view)>;

// Calls `run_step` whenever `loop` has had an event or the time that it last returned has come.
inline std::jthread start_worker_thread(const char* name, EventLoop& loop,
                                        std::function<TimePoint(const std::stop_token&)> run_step) {
  return std::jthread([name, &loop, run_step = std::move(run_step)](const std::stop_token& stop_token) {
    pthread_setname_np(pthread_self(), name);
    const std::stop_callback wake_loop(stop_token, [&loop] { loop.post_task([] {}); });
    try {
      while (!stop_token.stop_requested()) {
        const TimePoint timeout = run_step(stop_token);
        loop.dispatch_events(timeout, read_clock());
      }
    } catch (const OperationStopped&) {
      return;
    }
  });
}

}  // namespace kestrel
