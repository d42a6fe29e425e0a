#include "daemon/state_file.hpp"

#include <spdlog/spdlog.h>
#include <sys/prctl.h>

#include "base/file_output.hpp"
#include "config/text_file.hpp"

namespace kestrel {
namespace {

constexpr Duration kRetryDelay = 10s;

}  // namespace

StateFile::StateFile(std::filesystem::path path, std::string failure_effect, Duration write_delay)
    : StateFile(
          std::move(path), write_delay,
          [effect = std::move(failure_effect), has_failed = false](std::uint64_t, const Result<>& result) mutable {
            if (!std::exchange(has_failed, !result) && !result) spdlog::warn("{}; {}", result.error().message, effect);
          }) {}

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

std::uint64_t StateFile::set_content(std::string content) {
  const std::lock_guard lock(mutex_);
  pending_content_ = std::move(content);
  condition_.notify_one();
  return ++content_number_;
}

void StateFile::write_changes() {
  bool has_failed = false;
  std::string content;
  std::uint64_t number = 0;
  for (bool is_last_write = false; !is_last_write;) {
    {
      std::unique_lock lock(mutex_);
      const auto has_work = [this] { return pending_content_ || is_stopping_; };
      if (has_failed) {
        condition_.wait_for(lock, kRetryDelay, has_work);
      } else {
        condition_.wait(lock, has_work);
      }
      is_last_write = condition_.wait_for(lock, write_delay_, [this] { return is_stopping_; });
      if (!pending_content_ && !has_failed) return;
      if (pending_content_) content = *std::exchange(pending_content_, std::nullopt);
      number = content_number_;
    }
    Result<> result = write_file(path_, content, kPrivateFileMode, ExistingFile::kReplace);
    has_failed = !result;
    handle_write_(number, std::move(result));
  }
}

}  // namespace kestrel
