// A file in the state directory whose loss costs only time.
#pragma once

#include <condition_variable>
#include <filesystem>
#include <functional>
#include <mutex>
#include <optional>
#include <thread>

namespace kestrel {

// Writes on a thread of its own, so that a stalled disk delays nothing else.
class StateFile {
 public:
  // `failure_effect` completes the warning about a failed write.
  StateFile(std::filesystem::path path, std::string failure_effect)
      : path_(std::move(path)), failure_effect_(std::move(failure_effect)) {}
  ~StateFile() { stop(); }

  // Returns an empty string if the file cannot be read.
  [[nodiscard]] std::string read_content() const;
  // Calls `prepare` once, on the file's thread and before the first write.
  void start(std::function<void()> prepare = [] {});
  // Writes a pending change first.
  void stop();
  // May be called from any thread.
  void set_content(std::string content);

 private:
  void write_changes();

  const std::filesystem::path path_;
  const std::string failure_effect_;
  std::mutex mutex_;
  std::condition_variable condition_;
  std::optional<std::string> pending_content_;
  bool is_stopping_ = false;
  std::thread thread_;
};

}  // namespace kestrel
