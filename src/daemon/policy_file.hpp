// The file `policy` in the state directory. A thread of its own reads and writes it, so a stalled disk stops nothing
// else.
#pragma once

#include <condition_variable>
#include <filesystem>
#include <functional>
#include <future>
#include <mutex>
#include <thread>

#include "identity/trust_store.hpp"

namespace kestrel {

struct StoredPolicies {
  std::vector<Bytes> policies;  // Not verified.
  // The node's own authority when a post, two peers or the operator last confirmed its policies.
  std::optional<KeyId> confirmed_authority_id;
};

class PolicyFile {
 public:
  // Runs on the file's thread after each write, with the number that request_write gave its content.
  using WriteHandler = std::function<void(std::uint64_t write_number, Result<> result)>;

  PolicyFile(const std::filesystem::path& state_directory, WriteHandler handle_write);
  ~PolicyFile() { stop(); }

  // Starts the thread, which first reads the file, completes the result, and calls `handle_read`. A missing file has no
  // policies. A damaged one yields its whole blocks.
  std::future<StoredPolicies> start(std::function<void()> handle_read);
  // Replaces a request that has not started. A failed write is repeated. Returns a number that grows with each call.
  std::uint64_t request_write(const StoredPolicies& content);
  // Completes the last request. Later ones are ignored.
  void stop();

 private:
  [[nodiscard]] StoredPolicies read_content() const;
  void write_changes();

  const std::filesystem::path path_;
  const WriteHandler handle_write_;
  std::mutex mutex_;
  std::condition_variable condition_;
  std::string text_;
  std::uint64_t write_number_ = 0;
  bool is_stopping_ = false;
  std::thread thread_;
};

}  // namespace kestrel
