#include "daemon/state_file.hpp"

#include <spdlog/spdlog.h>
#include <sys/prctl.h>

#include "base/file_output.hpp"
#include "base/time.hpp"
#include "config/text_file.hpp"

namespace kestrel {
namespace {

// The changes within this time share one write.
constexpr Duration kWriteDelay = 500ms;
constexpr Duration kRetryDelay = 10s;

}  // namespace

std::string StateFile::read_content() const { return read_text_file(path_).value_or(""); }

void StateFile::start(std::function<void()> prepare) {
  thread_ = std::thread([this, prepare = std::move(prepare)] {
    prctl(PR_SET_NAME, path_.filename().c_str());
    prepare();
    write_changes();
  });
}

void StateFile::stop() {
  if (!thread_.joinable()) return;
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  condition_.notify_one();
  thread_.join();
}

void StateFile::set_content(std::string content) {
  const std::lock_guard lock(mutex_);
  pending_content_ = std::move(content);
  condition_.notify_one();
}

// A failed write is repeated, and logged once.
void StateFile::write_changes() {
  bool has_failed = false;
  std::string content;
  for (bool is_last_write = false; !is_last_write;) {
    {
      std::unique_lock lock(mutex_);
      condition_.wait(lock, [&] { return pending_content_ || has_failed || is_stopping_; });
      is_last_write =
          condition_.wait_for(lock, has_failed ? kRetryDelay : kWriteDelay, [this] { return is_stopping_; });
      if (!pending_content_ && !has_failed) return;
      if (pending_content_) content = *std::exchange(pending_content_, std::nullopt);
    }
    const Result<> result = write_file(path_, content, kPrivateFileMode, ExistingFile::kReplace);
    if (!std::exchange(has_failed, !result) && !result) spdlog::warn("{}; {}", result.error().message, failure_effect_);
  }
}

}  // namespace kestrel
