// A small file in the state directory.
#pragma once

#include <condition_variable>
#include <filesystem>
#include <functional>
#include <mutex>
#include <optional>
#include <thread>

#include "base/result.hpp"
#include "base/time.hpp"

namespace kestrel {

// Writes on a thread of its own, so that a stalled disk delays nothing else.
class StateFile {
 public:
  // Runs on the file's thread after each write, with the number that set_content gave its content.
  using WriteHandler = std::function<void(std::uint64_t content_number, Result<> result)>;

  // For a file whose loss costs only time. `failure_effect` completes the warning about a failed write.
  StateFile(std::filesystem::path path, std::string failure_effect, Duration write_delay = 500ms);
  // The changes within `write_delay` share one write. A failed write is repeated.
  StateFile(std::filesystem::path path, Duration write_delay, WriteHandler handle_write)
      : path_(std::move(path)), write_delay_(write_delay), handle_write_(std::move(handle_write)) {}
  ~StateFile() { stop(); }

  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }
  // Returns an empty string if the file cannot be read.
  [[nodiscard]] std::string read_content() const;
  // Calls `prepare` once, on the file's thread and before the first write.
  void start(std::function<void()> prepare = [] {});
  // Writes a pending change first.
  void stop();
  // May be called from any thread. Returns a number that grows with each call.
  std::uint64_t set_content(std::string content);

 private:
  void write_changes();

  const std::filesystem::path path_;
  const Duration write_delay_;
  const WriteHandler handle_write_;
  std::mutex mutex_;
  std::condition_variable condition_;
  std::optional<std::string> pending_content_;
  std::uint64_t content_number_ = 0;
  bool is_stopping_ = false;
  std::thread thread_;
};

}  // namespace kestrel
