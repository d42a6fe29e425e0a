#include "api/event_file.hpp"

#include <fcntl.h>
#include <sys/statvfs.h>

#include "base/file_output.hpp"

namespace kestrel {
namespace {

// The last space belongs to the bulk store, which frees its reserve on a full disk to record acknowledgements.
constexpr std::uint64_t kMinFreeBytes = std::uint64_t{16} << 20;
constexpr int kOpenFlags = O_APPEND | O_CLOEXEC | O_NONBLOCK;

}  // namespace

Result<std::vector<EventLine>> EventFile::open_file(std::size_t max_size) {
  file_ = {};
  FileDescriptor file(open(path_.c_str(), O_RDWR | O_CREAT | kOpenFlags, kPrivateFileMode));
  // The history is readable on a read-only disk. Once that is writable, a failed write opens the file again.
  if (!file.is_open() && errno == EROFS) file = FileDescriptor(open(path_.c_str(), O_RDONLY | kOpenFlags));
  struct stat status{};
  if (!file.is_open() || fstat(file.get_number(), &status) != 0) {
    return make_system_error("cannot open {:?}", path_.string());
  }
  if (!S_ISREG(status.st_mode)) return make_error("{:?} is not a regular file", path_.string());
  size_ = status.st_size;
  std::string text(std::min(size_, max_size), '\0');
  const ssize_t read_size = pread(file.get_number(), text.data(), text.size(), static_cast<off_t>(size_ - text.size()));
  if (read_size < 0) return make_system_error("cannot read {:?}", path_.string());
  text.resize(read_size);
  // A new file's name must survive a power loss too.
  const FileDescriptor directory(open(path_.parent_path().c_str(), O_RDONLY | O_CLOEXEC));
  if (size_ == 0 && directory.is_open()) fsync(directory.get_number());
  file_ = std::move(file);
  has_partial_line_ = !text.empty() && text.back() != '\n';
  std::vector<EventLine> lines;
  for (std::string_view remainder = text; !remainder.empty();) {
    if (auto line = parse_event_line(take_field(remainder, '\n'))) lines.push_back(std::move(*line));
  }
  return lines;
}

Result<> EventFile::check_space() const {
  struct statvfs space{};
  if (fstatvfs(file_.get_number(), &space) != 0) return make_system_error("cannot inspect {:?}", path_.string());
  if ((space.f_flag & ST_RDONLY) != 0) return make_error("the disk of {:?} is read-only", path_.string());
  if (std::uint64_t{space.f_bavail} * space.f_frsize >= kMinFreeBytes) return {};
  return make_error("the disk of {:?} has less than {} MiB free", path_.string(), kMinFreeBytes >> 20);
}

Result<> EventFile::append_text(std::string_view text) {
  if (Result<> result = check_space(); !result) return result;
  const std::string bytes = (has_partial_line_ ? "\n" : "") + std::string(text);
  errno = ENOSPC;  // A short write sets none.
  if (write(file_.get_number(), bytes.data(), bytes.size()) != std::ssize(bytes) ||
      fdatasync(file_.get_number()) != 0) {
    auto error = make_system_error("cannot write {:?}", path_.string());
    file_ = {};
    return error;
  }
  has_partial_line_ = false;
  size_ += bytes.size();
  return {};
}

Result<> EventFile::replace_text(std::string_view text) {
  return check_space().and_then([&] { return write_file(path_, text, kPrivateFileMode, ExistingFile::kReplace); });
}

}  // namespace kestrel
