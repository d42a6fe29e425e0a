#include "bulk/commit_counter.hpp"

#include <fcntl.h>

#include <fstream>

namespace kestrel {

CommitCounter::CommitCounter(std::filesystem::path path, std::string boot_id)
    : path_(std::move(path)), boot_id_(std::move(boot_id)) {}

std::optional<std::uint64_t> CommitCounter::load_number() const {
  std::ifstream file(path_);
  std::uint64_t number = 0;
  std::string boot_id;
  if (file >> number >> std::ws && std::getline(file, boot_id) && boot_id == boot_id_) return number;
  return std::nullopt;
}

void CommitCounter::save_number(std::uint64_t number) {
  if (path_.empty()) return;
  if (!file_.is_open()) {
    file_ = FileDescriptor(open(path_.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC | O_NOFOLLOW, S_IRUSR | S_IWUSR));
  }
  const std::string text = fmt::format("{:020} {}\n", number, boot_id_);
  if (pwrite(file_.get_number(), text.data(), text.size(), 0) == std::ssize(text)) return;
  // An outdated number would vouch for an old copy.
  unlink(path_.c_str());
  file_ = {};
}

}  // namespace kestrel
