#include "files/file_io.hpp"

#include <dirent.h>
#include <fcntl.h>
#include <sched.h>

#include <algorithm>
#include <csignal>
#include <cstdio>
#include <memory>
#include <thread>

namespace kestrel {
namespace {

// syncfs also waits for other programs' writes, so it pays only for many files.
constexpr std::size_t kMaxFsyncCount = 8;
constexpr std::size_t kPageBytes = 4096;
// Starting a write costs about as much for this size as for a smaller one.
constexpr std::uint64_t kWritebackBytes = std::uint64_t{1} << 20;
// O_NONBLOCK keeps the open of a FIFO from blocking.
constexpr int kOpenFlags = O_CLOEXEC | O_NOCTTY | O_NONBLOCK;

std::int64_t to_nanoseconds(const timespec& time) {
  return static_cast<std::int64_t>(static_cast<std::uint64_t>(time.tv_sec) * 1'000'000'000 + time.tv_nsec);
}

FileDescriptor duplicate_descriptor(const FileDescriptor& file) {
  FileDescriptor copy(fcntl(file.get_number(), F_DUPFD_CLOEXEC, 0));
  check_file_operation(copy.get_number(), "duplicate a file descriptor");
  return copy;
}

FileDescriptor open_at(int directory, const std::string& path, int flags) {
  FileDescriptor file(openat(directory, path.c_str(), flags | kOpenFlags, 0600));
  if (const int number = errno; !file.is_open()) {
    throw FileError(make_system_error("cannot open {:?}", path).value().message, number);
  }
  return file;
}

// Returns false if `name` exists. A directory inherits S_ISGID, but a later chmod cannot keep that bit under systemd's
// RestrictSUIDSGID or outside the directory's group. So mkdirat sets the whole mode, in a thread with its own umask.
bool create_directory(const FileDescriptor& parent, const std::string& name, mode_t mode) {
  int error_number = 0;
  const auto call_mkdir = [&](mode_t initial_mode) {
    if (mkdirat(parent.get_number(), name.c_str(), initial_mode) < 0) error_number = errno;
  };
  if ((mode & S_ISGID) == 0) {
    call_mkdir(S_IRWXU);
  } else if (find_entry(parent, name)) {
    return false;
  } else {
    std::thread([&] {
      if (unshare(CLONE_FS) == 0) umask(0);
      call_mkdir((mode & ACCESSPERMS) | S_IRWXU);
    }).join();
  }
  errno = error_number;
  if (error_number != 0 && error_number != EEXIST) check_file_operation(-1, "create a directory");
  return error_number == 0;
}

mode_t read_inheritable_mode(const FileDescriptor& directory) {
  return read_file_status(directory).st_mode & (S_ISGID | ACCESSPERMS);
}

}  // namespace

void check_file_operation(std::int64_t result, std::string_view action) {
  if (const int number = errno; result < 0) {
    throw FileError(make_system_error("cannot {}", action).value().message, number);
  }
}

FileVersion get_file_version(const struct stat& status) {
  return {static_cast<std::uint64_t>(status.st_size), to_nanoseconds(status.st_mtim), to_nanoseconds(status.st_ctim),
          status.st_ino};
}

struct stat read_file_status(const FileDescriptor& file) {
  struct stat status{};
  check_file_operation(fstat(file.get_number(), &status), "read a file's status");
  return status;
}

struct statvfs read_file_system_status(const FileDescriptor& file) {
  struct statvfs status{};
  check_file_operation(fstatvfs(file.get_number(), &status), "read the free space");
  return status;
}

std::int64_t read_birth_time_ns(const FileDescriptor& file) {
  struct statx status{};
  check_file_operation(statx(file.get_number(), "", AT_EMPTY_PATH, STATX_BTIME, &status), "read a file's status");
  return (status.stx_mask & STATX_BTIME) == 0 ? 0 : to_nanoseconds({status.stx_btime.tv_sec, status.stx_btime.tv_nsec});
}

std::optional<struct stat> find_entry(const FileDescriptor& directory, const std::string& name) {
  struct stat status{};
  const int result = fstatat(directory.get_number(), name.c_str(), &status, AT_SYMLINK_NOFOLLOW);
  if (result < 0 && errno == ENOENT) return std::nullopt;
  check_file_operation(result, "read a file's status");
  return status;
}

bool try_acquire_read_lease(const FileDescriptor& file) {
  // A writer's open would otherwise raise SIGIO, which ends the process. SIGURG is ignored by default.
  check_file_operation(fcntl(file.get_number(), F_SETSIG, SIGURG), "set the lease's signal");
  const int result = fcntl(file.get_number(), F_SETLEASE, F_RDLCK);
  if (result < 0 && errno == EAGAIN) return false;
  check_file_operation(
      result, "check for writers, which needs the file's ownership or CAP_LEASE, and a file system with leases");
  return true;
}

FileDescriptor open_path(const std::string& path, int flags) { return open_at(AT_FDCWD, path, flags); }

FileDescriptor create_root_directory(const std::filesystem::path& path) {
  const bool is_created = std::filesystem::create_directories(path);
  FileDescriptor directory = open_path(path, O_RDONLY | O_DIRECTORY);
  if (is_created) fchmod(directory.get_number(), 0700);  // Fails where there are no modes.
  return directory;
}

FileDescriptor open_entry(const FileDescriptor& directory, const std::string& name, int flags) {
  return open_at(directory.get_number(), name, flags | O_NOFOLLOW);
}

void remove_entry(const FileDescriptor& directory, const std::string& name) {
  const int result = unlinkat(directory.get_number(), name.c_str(), 0);
  if (result < 0 && errno != ENOENT) check_file_operation(result, "delete the file");
}

void rename_private_entry(const FileDescriptor& directory, const std::string& name, const FileDescriptor& new_directory,
                          const std::string& new_name) {
  if (find_entry(new_directory, new_name)) throw FileError(fmt::format("{:?} exists", new_name), EEXIST);
  check_file_operation(renameat2(directory.get_number(), name.c_str(), new_directory.get_number(), new_name.c_str(), 0),
                       "rename the file");
}

void visit_entries(const FileDescriptor& directory, const std::function<bool(const std::string&)>& visitor) {
  // fdopendir takes the descriptor, which must have a position of its own.
  const int number = openat(directory.get_number(), ".", O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  check_file_operation(number, "list a directory");
  // NOLINTNEXTLINE(clang-analyzer-unix.StdCLibraryFunctions): the check above throws if `number` is negative.
  const std::unique_ptr<DIR, int (*)(DIR*)> stream(fdopendir(number), closedir);
  if (!stream) throw std::bad_alloc();
  while (true) {
    errno = 0;
    const dirent* entry = readdir(stream.get());
    if (entry == nullptr) return check_file_operation(-errno, "list a directory");
    const std::string name = entry->d_name;
    if (name != "." && name != ".." && !visitor(name)) return;
  }
}

std::pair<std::string, std::string> split_last_component(std::string_view name) {
  const std::size_t separator = name.rfind('/');
  if (separator == std::string_view::npos) return {"", std::string(name)};
  return {std::string(name.substr(0, separator)), std::string(name.substr(separator + 1))};
}

std::string replace_last_component(const std::string& name, const std::string& component) {
  return name.substr(0, name.rfind('/') + 1) + component;
}

bool read_range(const FileDescriptor& file, std::uint64_t offset, MutableByteView output) {
  while (!output.empty()) {
    const ssize_t size = pread(file.get_number(), output.data(), output.size(), static_cast<off_t>(offset));
    check_file_operation(size, "read the file");
    if (size == 0) return false;
    output = output.subspan(size);
    offset += size;
  }
  return true;
}

std::vector<ByteView> find_nonzero_ranges(std::uint64_t offset, ByteView bytes) {
  static constexpr std::array<std::uint8_t, kPageBytes> kZeroBlock{};
  std::vector<ByteView> ranges;
  for (std::size_t start = 0; start < bytes.size();) {
    const std::size_t size = std::min(kZeroBlock.size() - (offset + start) % kZeroBlock.size(), bytes.size() - start);
    const ByteView block = bytes.subspan(start, size);
    start += size;
    if (std::memcmp(block.data(), kZeroBlock.data(), size) == 0) continue;
    if (!ranges.empty() && ranges.back().end() == block.begin()) {
      ranges.back() = ByteView(ranges.back().begin(), block.end());
    } else {
      ranges.push_back(block);
    }
  }
  return ranges;
}

void start_writeback(const FileDescriptor& file, std::uint64_t offset, std::uint64_t size) {
  const auto start = static_cast<off_t>(offset / kWritebackBytes * kWritebackBytes);
  const auto end = static_cast<off_t>((offset + size) / kWritebackBytes * kWritebackBytes);
  if (start < end) sync_file_range(file.get_number(), start, end - start, SYNC_FILE_RANGE_WRITE);
}

void resize_file(const FileDescriptor& file, std::uint64_t size) {
  check_file_operation(ftruncate(file.get_number(), static_cast<off_t>(size)), "resize the file");
}

void write_range(const FileDescriptor& file, std::uint64_t offset, ByteView bytes) {
  while (!bytes.empty()) {
    const ssize_t size = pwrite(file.get_number(), bytes.data(), bytes.size(), static_cast<off_t>(offset));
    check_file_operation(size, "write the file");
    bytes = bytes.subspan(size);
    offset += size;
  }
}

void SyncBatch::add_file(const FileDescriptor& file) {
  const struct stat status = read_file_status(file);
  auto& files = files_[status.st_dev];
  if (files.size() <= kMaxFsyncCount &&
      std::ranges::none_of(files, [&](const auto& entry) { return entry.first == status.st_ino; })) {
    files.emplace_back(status.st_ino, duplicate_descriptor(file));
  }
}

void SyncBatch::sync_files() {
  for (const auto& [device, files] : std::exchange(files_, {})) {
    if (files.size() > kMaxFsyncCount) {
      check_file_operation(syncfs(files.front().second.get_number()), "sync the file system");
      continue;
    }
    for (const auto& [inode, file] : files) check_file_operation(fsync(file.get_number()), "sync a file");
  }
}

FileDescriptor open_directory_beneath(const FileDescriptor& root, std::string_view path, SyncBatch* creation_batch) {
  FileDescriptor directory = duplicate_descriptor(root);
  for (std::size_t start = 0; start < path.size();) {
    const std::string name(path.substr(start, path.find('/', start) - start));
    start += name.size() + 1;
    const mode_t mode = creation_batch != nullptr ? read_inheritable_mode(directory) : 0;
    const bool is_created = creation_batch != nullptr && create_directory(directory, name, mode);
    FileDescriptor child = open_entry(directory, name, O_RDONLY | O_DIRECTORY);
    if (is_created) {
      if (read_inheritable_mode(child) != mode && fchmod(child.get_number(), mode) < 0) {
        fchmod(child.get_number(), mode & ACCESSPERMS);  // Fails where there are no modes.
      }
      creation_batch->add_file(directory);
      creation_batch->add_file(child);
    }
    directory = std::move(child);
  }
  return directory;
}

}  // namespace kestrel
