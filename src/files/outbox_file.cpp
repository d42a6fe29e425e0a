#include "files/outbox_file.hpp"

#include <fcntl.h>

#include <csignal>
#include <cstdio>

#include "base/strings.hpp"
#include "files/file_hasher.hpp"

namespace kestrel {
namespace {

// How long a file must have been unchanged.
constexpr Duration kSettleTime = 500ms;
// Added where timestamps are whole seconds. FAT rounds them to this, and a file that follows another of its name and
// size within that time would have the same version, so the receiver would take it for the earlier one.
constexpr Duration kCoarseTimeResolution = 2s;
constexpr std::size_t kStagingHashBytes = 8;

// Returns false while the file is open for writing. The lease blocks later writers' opens until `file` is closed.
bool try_acquire_read_lease(const FileDescriptor& file) {
  // A writer's open would otherwise raise SIGIO, which ends the process. SIGURG is ignored by default.
  check_file_operation(fcntl(file.get_number(), F_SETSIG, SIGURG), "set the lease's signal");
  const int result = fcntl(file.get_number(), F_SETLEASE, F_RDLCK);
  if (result < 0 && errno == EAGAIN) return false;
  check_file_operation(
      result, "check for writers, which needs the file's ownership or CAP_LEASE, and a file system with leases");
  return true;
}

// Omits the change time, which a rename updates.
std::string hash_file_identity(const struct stat& status) {
  const std::string identity =
      fmt::format("{} {} {}", status.st_ino, status.st_size, get_file_version(status).modification_time_ns);
  return format_hexadecimal(ByteView(compute_hash(to_bytes(identity))).first(kStagingHashBytes));
}

int rename_entry(const FileDescriptor& directory, const std::string& old_name, const std::string& new_name) {
  return renameat2(directory.get_number(), old_name.c_str(), directory.get_number(), new_name.c_str(),
                   RENAME_NOREPLACE);
}

}  // namespace

bool is_readable_by_writers(const struct stat& file, const struct stat& directory) {
  if ((file.st_mode & S_IROTH) != 0) return true;
  if ((directory.st_mode & S_IWOTH) != 0) return false;
  const bool is_group_reader = (file.st_mode & S_IRGRP) != 0 && file.st_gid == directory.st_gid;
  if ((directory.st_mode & S_IWGRP) != 0) return is_group_reader;
  return directory.st_uid == file.st_uid || directory.st_uid == 0 || directory.st_uid == geteuid();
}

FileDescriptor open_outbox_file(const FileDescriptor& directory, const std::string& name) {
  FileDescriptor file = open_entry(directory, name, O_RDONLY);
  const struct stat status = read_file_status(file);
  if (!S_ISREG(status.st_mode)) throw FileError("it is not a regular file");
  if (!is_readable_by_writers(status, read_file_status(directory))) {
    throw FileError("not every user who can write to its directory can read it; change the mode of one of them");
  }
  return file;
}

std::optional<Duration> get_settle_time(const FileDescriptor& file) {
  if (!try_acquire_read_lease(file)) return std::nullopt;
  const std::chrono::nanoseconds change_time(get_file_version(read_file_status(file)).change_time_ns);
  const auto age = std::chrono::duration_cast<Duration>(std::chrono::system_clock::now().time_since_epoch()) -
                   std::chrono::duration_cast<Duration>(change_time);
  const Duration settle_time = kSettleTime + (change_time % 1s == 0s ? kCoarseTimeResolution : 0s);
  // The age is negative after the clock has been set back.
  return std::max(settle_time - std::chrono::abs(age), Duration{});
}

bool remove_sent_file(const FileDescriptor& directory, const std::string& name, const FileVersion& version) {
  const FileDescriptor file = open_entry(directory, name, O_RDONLY);
  if (!try_acquire_read_lease(file)) return false;
  const struct stat status = read_file_status(file);
  if (get_file_version(status) != version) return false;
  // unlink cannot be made conditional, and another process can open or replace `name` at any time.
  const std::string staged_name = std::string(kStagedFilePrefix) + hash_file_identity(status);
  check_file_operation(rename_entry(directory, name, staged_name), "delete the file");
  return finish_removal(directory, staged_name, name);
}

bool finish_removal(const FileDescriptor& directory, const std::string& staged_name, const std::string& original_name) {
  const auto status = find_entry(directory, staged_name);
  if (!status) return false;
  const std::string hash = hash_file_identity(*status);
  if (staged_name.substr(kStagedFilePrefix.size()) == hash) {
    const FileDescriptor file = open_entry(directory, staged_name, O_RDONLY);
    if (try_acquire_read_lease(file) && hash_file_identity(read_file_status(file)) == hash) {
      remove_entry(directory, staged_name);
      return true;
    }
  }
  if (original_name.empty() || rename_entry(directory, staged_name, original_name) < 0) {
    check_file_operation(rename_entry(directory, staged_name, "recovered-" + hash), "restore the changed file");
  }
  return false;
}

}  // namespace kestrel
