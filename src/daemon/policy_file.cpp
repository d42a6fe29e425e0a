#include "daemon/policy_file.hpp"

#include <spdlog/spdlog.h>
#include <sys/prctl.h>

#include <fstream>

#include "base/file_output.hpp"
#include "base/time.hpp"
#include "config/identity_files.hpp"
#include "identity/armor.hpp"

namespace kestrel {
namespace {

constexpr Duration kRetryDelay = 5s;
constexpr std::string_view kConfirmationPrefix = "confirmed ";

}  // namespace

PolicyFile::PolicyFile(const std::filesystem::path& state_directory, WriteHandler handle_write)
    : path_(state_directory / kPolicyFileName), handle_write_(std::move(handle_write)) {}

std::future<StoredPolicies> PolicyFile::start(std::function<void()> handle_read) {
  std::promise<StoredPolicies> promise;
  std::future<StoredPolicies> content = promise.get_future();
  thread_ = std::thread([this, promise = std::move(promise), handle_read = std::move(handle_read)]() mutable {
    prctl(PR_SET_NAME, "policy");
    promise.set_value(read_content());
    handle_read();
    write_changes();
  });
  return content;
}

StoredPolicies PolicyFile::read_content() const {
  StoredPolicies content;
  bool is_damaged = false;
  std::string block;
  const auto add_block = [&] {
    const Result<std::vector<Bytes>> policies = decode_armor(kPolicyLabel, std::exchange(block, {}));
    is_damaged |= !policies;
    if (policies) content.policies.insert(content.policies.end(), policies->begin(), policies->end());
  };
  std::ifstream file(path_);
  for (std::string line; std::getline(file, line);) {
    if (line.starts_with("-----BEGIN")) add_block();
    if (line.starts_with(kConfirmationPrefix)) {
      content.confirmed_authority_id = KeyId{std::strtoull(line.c_str() + kConfirmationPrefix.size(), nullptr, 16)};
    } else {
      block += line + '\n';
    }
  }
  add_block();
  if (is_damaged) {
    spdlog::warn("{} is damaged; the peers will supply the policies that it has lost", path_.native());
    content.confirmed_authority_id.reset();
  }
  return content;
}

std::uint64_t PolicyFile::request_write(const StoredPolicies& content) {
  const std::lock_guard lock(mutex_);
  text_.clear();
  for (const Bytes& policy : content.policies) text_ += encode_armor(kPolicyLabel, policy);
  // It comes last, so that a truncated file does not count as confirmed.
  if (content.confirmed_authority_id) {
    text_ += fmt::format("{}{}\n", kConfirmationPrefix, format_key_id(*content.confirmed_authority_id));
  }
  condition_.notify_one();
  return ++write_number_;
}

void PolicyFile::stop() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  condition_.notify_one();
  if (thread_.joinable()) thread_.join();
}

void PolicyFile::write_changes() {
  std::unique_lock lock(mutex_);
  std::uint64_t number = 0;
  for (bool has_failed = false;;) {
    const auto has_work = [&] { return write_number_ != number || is_stopping_; };
    if (has_failed) {
      condition_.wait_for(lock, kRetryDelay, has_work);
    } else {
      condition_.wait(lock, has_work);
    }
    if (is_stopping_ && write_number_ == number) return;
    number = write_number_;
    const std::string text = text_;
    lock.unlock();
    Result<> result = write_file(path_, text, kPublicFileMode, ExistingFile::kReplace);
    has_failed = !result;
    handle_write_(number, std::move(result));
    lock.lock();
  }
}

}  // namespace kestrel
