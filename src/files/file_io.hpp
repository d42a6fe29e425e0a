// File system calls that throw FileError.
#pragma once

#include <sys/stat.h>
#include <sys/statvfs.h>

#include <cerrno>
#include <filesystem>
#include <functional>
#include <map>
#include <optional>
#include <stdexcept>
#include <vector>

#include "base/bytes.hpp"
#include "base/file_descriptor.hpp"

namespace kestrel {

class FileError : public std::runtime_error {
 public:
  explicit FileError(const std::string& message, int number = 0) : std::runtime_error(message), error_number(number) {}

  // Whether it says nothing about the file, so that the same call may succeed later.
  [[nodiscard]] bool is_transient() const {
    return error_number == EIO || error_number == EMFILE || error_number == ENFILE || error_number == ENOMEM;
  }

  int error_number;  // errno, or 0.
};

// Throws "cannot ACTION: " and the description of errno if `result` is negative.
void check_file_operation(std::int64_t result, std::string_view action);

// An equal version does not prove equal contents: timestamps are coarse, and a write through mmap may set none.
struct FileVersion {
  std::uint64_t size = 0;
  std::int64_t modification_time_ns = 0;
  // These also change while the contents stay: with the file's links, and at each mount of a FAT file system.
  std::int64_t change_time_ns = 0;
  std::uint64_t inode = 0;

  [[nodiscard]] bool has_same_size_and_modification_time(const FileVersion& other) const {
    return size == other.size && modification_time_ns == other.modification_time_ns;
  }
  bool operator==(const FileVersion&) const = default;
};

FileVersion get_file_version(const struct stat& status);
inline std::uint64_t get_allocated_bytes(const struct stat& status) {
  return static_cast<std::uint64_t>(status.st_blocks) * S_BLKSIZE;
}
struct stat read_file_status(const FileDescriptor& file);
struct statvfs read_file_system_status(const FileDescriptor& file);
// Returns 0 if the file system does not record it.
std::int64_t read_birth_time_ns(const FileDescriptor& file);
// Does not follow a symbolic link. Returns nothing if the entry does not exist.
std::optional<struct stat> find_entry(const FileDescriptor& directory, const std::string& name);

// Returns false while the file is open for writing. The lease blocks later writers' opens until `file` is closed.
// Fails if the kernel does not reveal the writers.
bool try_acquire_read_lease(const FileDescriptor& file);

// Follows symbolic links.
FileDescriptor open_path(const std::string& path, int flags);
// Opens the directory. If it is missing, creates it with mode 0700, whatever the umask.
FileDescriptor create_root_directory(const std::filesystem::path& path);
// `name` is one component, and must not be a symbolic link. A created file has mode 0600.
FileDescriptor open_entry(const FileDescriptor& directory, const std::string& name, int flags);
// Succeeds if the entry does not exist.
void remove_entry(const FileDescriptor& directory, const std::string& name);
// For a `new_name` that no other process creates. It fails if that exists, and needs no RENAME_NOREPLACE, which many
// FUSE file systems lack.
void rename_private_entry(const FileDescriptor& directory, const std::string& name, const FileDescriptor& new_directory,
                          const std::string& new_name);
// Calls `visitor` with each name other than "." and "..", until it returns false.
void visit_entries(const FileDescriptor& directory, const std::function<bool(const std::string&)>& visitor);

// Splits "a/b/c" into "a/b" and "c", and "c" into "" and "c".
std::pair<std::string, std::string> split_last_component(std::string_view name);
std::string replace_last_component(const std::string& name, const std::string& component);

// Returns false if the file ends before `output` is full.
[[nodiscard]] bool read_range(const FileDescriptor& file, std::uint64_t offset, MutableByteView output);
// Returns `bytes`, which belong at `offset`, as ranges that omit the aligned blocks of zeros.
std::vector<ByteView> find_nonzero_ranges(std::uint64_t offset, ByteView bytes);
void write_range(const FileDescriptor& file, std::uint64_t offset, ByteView bytes);
// Starts writing the aligned megabytes that the range completes. Does not wait, and leaves errors to the next sync.
void start_writeback(const FileDescriptor& file, std::uint64_t offset, std::uint64_t size);
void resize_file(const FileDescriptor& file, std::uint64_t size);

// Makes files and directories durable: a few of a file system with fsync, and more with one syncfs.
class SyncBatch {
 public:
  void add_file(const FileDescriptor& file);
  void sync_files();

 private:
  std::map<dev_t, std::vector<std::pair<ino_t, FileDescriptor>>> files_;
};

// Opens the directory at the relative `path`, one component at a time, so that no symbolic link is followed. `path`
// must be empty or pass check_file_name. With `creation_batch`, creates missing directories with their parent's mode.
FileDescriptor open_directory_beneath(const FileDescriptor& root, std::string_view path,
                                      SyncBatch* creation_batch = nullptr);

}  // namespace kestrel
