#include "bulk/disk_volume.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <cerrno>
#include <utility>

namespace kestrel {
namespace {

constexpr const char* kReserveName = "reserve";

Result<> create_private_directory(const std::filesystem::path& directory) {
  std::error_code ignored;
  if (directory.empty() || std::filesystem::is_directory(directory, ignored)) return {};
  if (Result<> result = create_private_directory(directory.parent_path()); !result) return result;
  if (mkdir(directory.c_str(), S_IRWXU) == 0 || errno == EEXIST) return {};
  return make_system_error("cannot create {}", directory.native());
}

// SQLite syncs only the directory of its files. Other code may have created the ancestors without a sync, and a power
// loss could then remove the store. Stops at another file system, and skips an ancestor that cannot be read.
Result<> sync_ancestors(const std::filesystem::path& directory) {
  std::error_code error;
  std::filesystem::path path = std::filesystem::canonical(directory, error);
  struct stat store_status{};
  if (error || stat(path.c_str(), &store_status) != 0) return make_error("cannot resolve {}", directory.string());
  while (path.has_relative_path()) {
    path = path.parent_path();
    struct stat status{};
    if (stat(path.c_str(), &status) != 0 || status.st_dev != store_status.st_dev) break;
    const FileDescriptor ancestor(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    if (ancestor.is_open() && fsync(ancestor.get_number()) != 0) {
      return make_system_error("cannot sync {}", path.native());
    }
  }
  return {};
}

}  // namespace

Result<> DiskVolume::prepare_directory() {
  // The directory may have been deleted or remounted since it was locked.
  if (descriptor_.is_file_at(directory_.c_str())) return {};
  descriptor_ = {};
  has_lock_conflict_ = false;
  if (Result<> result = create_private_directory(directory_); !result) return result;
  if (access(get_database_path().c_str(), F_OK) != 0) {
    if (Result<> result = sync_ancestors(directory_); !result) return result;
  }
  FileDescriptor directory(open(directory_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!directory.is_open()) return make_system_error("cannot open {}", directory_.native());
  if (flock(directory.get_number(), LOCK_EX | LOCK_NB) == 0) {
    descriptor_ = std::move(directory);
    return {};
  }
  has_lock_conflict_ = errno == EWOULDBLOCK;
  if (!has_lock_conflict_) return make_system_error("cannot lock the bulk store {}", directory_.native());
  return make_error("cannot lock the bulk store {}: another daemon is using it", directory_.native());
}

Result<> DiskVolume::reload_log() {
  const std::string path = get_database_path() + "-wal";
  const FileDescriptor log(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!log.is_open() && errno == ENOENT) return {};
  if (!log.is_open() || fsync(log.get_number()) != 0) return make_system_error("cannot sync {}", path);
  errno = posix_fadvise(log.get_number(), 0, 0, POSIX_FADV_DONTNEED);
  if (errno != 0) return make_system_error("cannot evict {} from the page cache", path);
  return {};
}

std::uint64_t DiskVolume::get_available_bytes() const {
  struct statvfs statistics{};
  if (fstatvfs(descriptor_.get_number(), &statistics) != 0) return 0;
  return std::uint64_t{statistics.f_bavail} * statistics.f_frsize;
}

bool DiskVolume::allocate_reserve(std::uint64_t size) {
  const FileDescriptor file(
      openat(descriptor_.get_number(), kReserveName, O_RDWR | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR));
  return file.is_open() && posix_fallocate(file.get_number(), 0, static_cast<off_t>(size)) == 0;
}

void DiskVolume::release_reserve() { unlinkat(descriptor_.get_number(), kReserveName, 0); }

Result<std::string> DiskVolume::quarantine_database() {
  const std::string path = get_database_path();
  std::string new_path;
  std::error_code error;
  for (int index = 1; new_path.empty() || std::filesystem::exists(new_path, error); ++index) {
    new_path = directory_ / fmt::format("corrupt-{}.db", index);
  }
  // The log moves first. SQLite would delete a log that it found beside a new database.
  for (const char* suffix : {"-wal", "-journal", ""}) {
    if (rename((path + suffix).c_str(), (new_path + suffix).c_str()) != 0 && errno != ENOENT) {
      return make_system_error("cannot move it to {}", new_path);
    }
  }
  if (fsync(descriptor_.get_number()) != 0) return make_system_error("cannot sync {}", directory_.native());
  return new_path;
}

}  // namespace kestrel
