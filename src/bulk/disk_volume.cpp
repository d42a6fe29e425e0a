#include "bulk/disk_volume.hpp"

#include <fcntl.h>
#include <linux/fs.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <cerrno>
#include <utility>

namespace kestrel {
namespace {

constexpr const char* kReserveName = "reserve";

[[noreturn]] void report_system_error(std::string_view verb, const std::string& path) {
  const StoreFailure failure = classify_error_number(errno);
  throw StoreError(failure, make_system_error("cannot {} {}", verb, path).value().message);
}

void create_private_directory(const std::filesystem::path& directory) {
  std::error_code ignored;
  if (directory.empty() || std::filesystem::is_directory(directory, ignored)) return;
  create_private_directory(directory.parent_path());
  if (mkdir(directory.c_str(), S_IRWXU) != 0 && errno != EEXIST) report_system_error("create", directory);
}

// SQLite syncs only the directory of its files. Other code may have created the ancestors without a sync, and a power
// loss could then remove the store. Stops at another file system, and skips an ancestor that cannot be read.
void sync_ancestors(const std::filesystem::path& directory) {
  std::error_code error;
  std::filesystem::path path = std::filesystem::canonical(directory, error);
  struct stat store_status{};
  if (error || stat(path.c_str(), &store_status) != 0) report_system_error("resolve", directory);
  while (path.has_relative_path()) {
    path = path.parent_path();
    struct stat status{};
    if (stat(path.c_str(), &status) != 0 || status.st_dev != store_status.st_dev) break;
    const FileDescriptor ancestor(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    // A read-only file system has nothing to sync.
    if (ancestor.is_open() && fsync(ancestor.get_number()) != 0 && errno != EROFS && errno != EINVAL) {
      report_system_error("sync", path);
    }
  }
}

// On btrfs, the directory's new files are then overwritten in place, which a full disk allows. Other file systems
// refuse or ignore the flag.
void disable_copy_on_write(const FileDescriptor& directory) {
  int flags = 0;
  if (ioctl(directory.get_number(), FS_IOC_GETFLAGS, &flags) != 0) return;
  flags |= FS_NOCOW_FL;
  ioctl(directory.get_number(), FS_IOC_SETFLAGS, &flags);
}

// A descriptor that is not open stands for an empty file.
class DiskFile final : public VolumeFile {
 public:
  DiskFile(FileDescriptor descriptor, std::string path) : descriptor_(std::move(descriptor)), path_(std::move(path)) {}

  [[nodiscard]] std::uint64_t get_size() const override {
    struct stat status{};
    if (descriptor_.is_open() && fstat(descriptor_.get_number(), &status) != 0) report_system_error("examine", path_);
    return static_cast<std::uint64_t>(status.st_size);
  }

  bool read_bytes(std::uint64_t offset, MutableByteView output) override {
    while (!output.empty() && descriptor_.is_open()) {
      const ssize_t size = pread(descriptor_.get_number(), output.data(), output.size(), static_cast<off_t>(offset));
      if (size < 0) {
        throw StoreError(StoreFailure::kUnreadable, make_system_error("cannot read {}", path_).value().message);
      }
      if (size == 0) break;
      output = output.subspan(size);
      offset += size;
    }
    return output.empty();
  }

  void write_bytes(std::uint64_t offset, ByteView bytes) override {
    while (!bytes.empty()) {
      const ssize_t size = pwrite(descriptor_.get_number(), bytes.data(), bytes.size(), static_cast<off_t>(offset));
      if (size < 0) report_system_error("write", path_);
      bytes = bytes.subspan(size);
      offset += size;
    }
  }

  void sync_data() override {
    if (fdatasync(descriptor_.get_number()) != 0) report_system_error("sync", path_);
  }

  void truncate_to(std::uint64_t size) override {
    if (ftruncate(descriptor_.get_number(), static_cast<off_t>(size)) != 0) report_system_error("truncate", path_);
  }

  // Splitting an extent can itself need a block, so a full file system may refuse.
  void punch_hole(std::uint64_t offset, std::uint64_t size) override {
    if (fallocate(descriptor_.get_number(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, static_cast<off_t>(offset),
                  static_cast<off_t>(size)) != 0 &&
        errno != EOPNOTSUPP && errno != ENOSPC) {
      report_system_error("free space in", path_);
    }
  }

 private:
  FileDescriptor descriptor_;
  std::string path_;
};

}  // namespace

void DiskVolume::prepare_directory() {
  // The directory may have been deleted or remounted since it was locked.
  if (descriptor_.is_file_at(directory_.c_str())) return;
  descriptor_ = {};
  has_lock_conflict_ = false;
  create_private_directory(directory_);
  sync_ancestors(directory_);
  FileDescriptor directory(open(directory_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!directory.is_open()) report_system_error("open", directory_);
  if (flock(directory.get_number(), LOCK_EX | LOCK_NB) == 0) {
    descriptor_ = std::move(directory);
    if (find_file_id(kDatabaseName) == 0) disable_copy_on_write(descriptor_);
    return;
  }
  has_lock_conflict_ = errno == EWOULDBLOCK;
  if (!has_lock_conflict_) report_system_error("lock the bulk store", directory_);
  throw StoreError(StoreFailure::kOther,
                   fmt::format("cannot lock the bulk store {}: another daemon is using it, and each daemon needs its "
                               "own state_directory",
                               directory_.native()));
}

void DiskVolume::reload_log() {
  const std::string path = get_path(kLogName);
  const FileDescriptor log(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!log.is_open() && errno == ENOENT) return;
  if (!log.is_open() || fsync(log.get_number()) != 0) {
    throw StoreError(StoreFailure::kOther, make_system_error("cannot sync {}", path).value().message);
  }
  errno = posix_fadvise(log.get_number(), 0, 0, POSIX_FADV_DONTNEED);
  if (errno != 0) report_system_error("evict the cached pages of", path);
}

// SQLite's exclusive lock needs a writable descriptor, which a read-only mount refuses. The directory's lock remains.
const char* DiskVolume::get_vfs_name(StoreAccess access) const {
  return access == StoreAccess::kReadOnly ? "unix-none" : nullptr;
}

std::unique_ptr<VolumeFile> DiskVolume::open_file(const std::string& name, StoreAccess access) {
  const bool is_writable = access == StoreAccess::kReadWrite;
  const std::string path = get_path(name);
  FileDescriptor file(open(path.c_str(), (is_writable ? O_RDWR | O_CREAT : O_RDONLY) | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (!file.is_open() && (is_writable || errno != ENOENT)) report_system_error("open", path);
  if (is_writable) sync_directory();
  return std::make_unique<DiskFile>(std::move(file), path);
}

std::uint64_t DiskVolume::find_file_id(const std::string& name) const {
  const std::string path = get_path(name);
  struct stat status{};
  if (stat(path.c_str(), &status) == 0) return status.st_ino ^ std::uint64_t{status.st_dev} << 40;
  if (errno != ENOENT && errno != ENOTDIR) report_system_error("examine", path);
  return 0;
}

std::string DiskVolume::get_change_stamp(const std::string& name) const {
  struct stat status{};
  if (fstatat(descriptor_.get_number(), name.c_str(), &status, 0) != 0) return {};
  return fmt::format("{} {}.{}", status.st_ino, status.st_ctim.tv_sec, status.st_ctim.tv_nsec);
}

std::string DiskVolume::get_birth_stamp(const std::string& name) const {
  struct statx status{};
  if (statx(descriptor_.get_number(), name.c_str(), 0, STATX_BTIME, &status) != 0) {
    if (errno != ENOENT) report_system_error("examine", get_path(name));
    return {};
  }
  if ((status.stx_mask & STATX_BTIME) == 0) return "unknown";
  return fmt::format("{}.{}", status.stx_btime.tv_sec, status.stx_btime.tv_nsec);
}

void DiskVolume::rename_file(const std::string& name, const std::string& new_name) {
  if (renameat(descriptor_.get_number(), name.c_str(), descriptor_.get_number(), new_name.c_str()) != 0 &&
      errno != ENOENT) {
    report_system_error("rename", get_path(name));
  }
  sync_directory();
}

void DiskVolume::remove_file(const std::string& name) {
  if (unlinkat(descriptor_.get_number(), name.c_str(), 0) != 0 && errno != ENOENT) {
    report_system_error("delete", get_path(name));
  }
  sync_directory();
}

std::uint64_t DiskVolume::get_available_bytes() const {
  struct statvfs statistics{};
  // The directory is missing if it could not be created, so the space is that of the nearest ancestor.
  std::filesystem::path path = directory_;
  for (; statvfs(path.c_str(), &statistics) != 0; path = path.parent_path()) {
    if (!path.has_relative_path()) return 0;
  }
  return std::uint64_t{statistics.f_bavail} * statistics.f_frsize;
}

bool DiskVolume::allocate_reserve(std::uint64_t size) {
  const FileDescriptor file(
      openat(descriptor_.get_number(), kReserveName, O_RDWR | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR));
  return file.is_open() && posix_fallocate(file.get_number(), 0, static_cast<off_t>(size)) == 0 &&
         ftruncate(file.get_number(), static_cast<off_t>(size)) == 0;
}

void DiskVolume::release_reserve() { unlinkat(descriptor_.get_number(), kReserveName, 0); }

std::uint64_t DiskVolume::get_reserve_bytes() const {
  struct stat status{};
  if (fstatat(descriptor_.get_number(), kReserveName, &status, 0) != 0) return 0;
  // A copy can be sparse.
  return std::min<std::uint64_t>(status.st_size, std::uint64_t{512} * status.st_blocks);
}

void DiskVolume::replace_log_with_reserve(std::uint64_t size) {
  rename_file(kReserveName, kLogName);
  open_file(kLogName, StoreAccess::kReadWrite)->truncate_to(size);
}

void DiskVolume::sync_directory() const {
  if (fsync(descriptor_.get_number()) != 0) report_system_error("sync", directory_);
}

}  // namespace kestrel
