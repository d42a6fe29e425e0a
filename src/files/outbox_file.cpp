#include "files/outbox_file.hpp"

#include <fcntl.h>
#include <sys/xattr.h>

#include <cstdio>

#include "base/strings.hpp"
#include "files/file_hasher.hpp"

namespace kestrel {
namespace {

// How long a file must have been unchanged.
constexpr Duration kSettleTime = 500ms;
// Added where timestamps are whole seconds. FAT rounds them to this, so a file can be that much younger than they say.
constexpr Duration kCoarseTimeResolution = 2s;
// An extended attribute of a peer's directory: the key and the name of the peer to which it was last sent.
constexpr const char* kPeerAttribute = "user.kestrel.peer";
constexpr std::size_t kStagingHashBytes = 8;
constexpr std::size_t kIdDigitCount = 2 * sizeof(FileId);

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

std::string format_short_hash(const FileHash& hash) { return format_hexadecimal(ByteView(hash).first(sizeof(FileId))); }

// Ignores the change time, which a rename updates.
bool is_same_file(const struct stat& status, const FileVersion& version) {
  return status.st_ino == version.inode && get_file_version(status).has_same_size_and_modification_time(version);
}

bool has_sent_content(const FileDescriptor& file, const std::string& staged_name, const SentFile& sent,
                      const std::stop_token& stop_token) {
  const struct stat status = read_file_status(file);
  if (!parse_staged_name(staged_name) && !staged_name.starts_with(kReleasedFilePrefix)) {
    return staged_name.ends_with(hash_file_identity(status));
  }
  return (sent.version && is_same_file(status, *sent.version)) ||
         staged_name.ends_with(format_short_hash(compute_file_hash(file, status.st_size, stop_token)));
}

void restore_staged_file(const FileDescriptor& directory, const std::string& staged_name, const std::string& name,
                         const struct stat& status) {
  if (name.empty() || rename_entry(directory, staged_name, name) < 0) {
    check_file_operation(rename_entry(directory, staged_name, "recovered-" + hash_file_identity(status)),
                         "restore the changed file");
  }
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

std::optional<Duration> get_settle_time(const FileDescriptor& file, WallTime now) {
  if (!try_acquire_read_lease(file)) return std::nullopt;
  const std::chrono::nanoseconds change_time(get_file_version(read_file_status(file)).change_time_ns);
  const auto age =
      std::chrono::duration_cast<Duration>(now.time_since_epoch()) - std::chrono::duration_cast<Duration>(change_time);
  const Duration settle_time = kSettleTime + (change_time % 1s == 0s ? kCoarseTimeResolution : 0s);
  // The age is negative after the clock has been set back.
  return std::max(settle_time - std::chrono::abs(age), Duration{});
}

void check_outside_inbox(const FileDescriptor& directory, const std::filesystem::path& inbox_path,
                         bool checks_ancestors) {
  const auto is_same_directory = [](const struct stat& first, const struct stat& second) {
    return first.st_dev == second.st_dev && first.st_ino == second.st_ino;
  };
  struct stat inbox{};
  if (stat(inbox_path.c_str(), &inbox) < 0) return;
  struct stat status = read_file_status(directory);
  for (std::string path = ".."; !is_same_directory(status, inbox); path += "/..") {
    if (!checks_ancestors) return;
    const struct stat child = status;
    if (fstatat(directory.get_number(), path.c_str(), &status, 0) < 0 || is_same_directory(status, child)) return;
  }
  throw FileError("it is part of inbox_directory, so received files would be sent again; use a directory of its own");
}

std::string find_regular_file(const FileDescriptor& directory, const std::string& name,
                              std::size_t max_path_bytes) try {
  const auto status = name.starts_with('.') ? std::nullopt : find_entry(directory, name);
  if (!status || !S_ISDIR(status->st_mode)) return status && S_ISREG(status->st_mode) ? name : "";
  if (name.size() >= max_path_bytes) return name;
  const FileDescriptor child = open_entry(directory, name, O_RDONLY | O_DIRECTORY);
  std::string path;
  visit_entries(child, [&](const std::string& child_name) {
    path = find_regular_file(child, child_name, max_path_bytes - name.size() - 1);
    return path.empty();
  });
  return path.empty() ? "" : name + "/" + path;
} catch (const FileError& error) {
  return error.error_number == ENOENT ? "" : name;
}

void check_addressee(const FileDescriptor& root, const FileDescriptor& directory, const std::string& peer,
                     const std::vector<BulkPeer>& peers) {
  const auto format_addressee = [&](const BulkPeer& owner) { return format_hexadecimal(owner.public_key) + peer; };
  const auto addressee = std::ranges::find(peers, peer, &BulkPeer::name);
  if (addressee == peers.end()) return;
  std::string recorded(2 * sizeof(Key) + kMaxNameComponentBytes, '\0');
  recorded.resize(
      std::max<ssize_t>(0, fgetxattr(directory.get_number(), kPeerAttribute, recorded.data(), recorded.size())));
  const std::string current = format_addressee(*addressee);
  if (recorded == current) return;
  if (const auto owner = std::ranges::find(peers, recorded, format_addressee);
      owner != peers.end() && !find_regular_file(root, peer).empty()) {
    throw FileError(
        fmt::format("its files are for the peer that is now named {:?}; rename the directory", owner->name));
  }
  fsetxattr(directory.get_number(), kPeerAttribute, current.data(), current.size(), 0);  // FAT has no attributes.
}

std::string format_staged_name(const FileIds& ids, const FileHash& hash) {
  return fmt::format("{}{}{}{}", kStagedFilePrefix, format_hexadecimal(ids.id), format_hexadecimal(ids.version_id),
                     format_short_hash(hash));
}

std::optional<FileIds> parse_staged_name(std::string_view staged_name) {
  if (staged_name.size() != kStagedFilePrefix.size() + 3 * kIdDigitCount) return std::nullopt;
  staged_name.remove_prefix(kStagedFilePrefix.size());
  return FileIds{parse_file_id(staged_name), parse_file_id(staged_name.substr(kIdDigitCount))};
}

std::string mark_released_file(const FileDescriptor& directory, const std::string& staged_name) {
  const std::string name = std::string(kReleasedFilePrefix) + staged_name.substr(kStagedFilePrefix.size());
  return rename_entry(directory, staged_name, name) == 0 ? name : staged_name;
}

bool stage_sent_file(const FileDescriptor& directory, const std::string& name, const FileVersion& version,
                     const std::string& staged_name) {
  const FileDescriptor file = open_entry(directory, name, O_RDONLY);
  if (!try_acquire_read_lease(file) || get_file_version(read_file_status(file)) != version) return false;
  // unlink cannot be made conditional, and another process can open or replace `name` at any time.
  if (rename_entry(directory, name, staged_name) < 0) {
    // Only a deletion frees the space.
    if (errno != ENOSPC && errno != EDQUOT) check_file_operation(-1, "delete the file");
    const auto status = find_entry(directory, name);
    if (!status || get_file_version(*status) != version || fcntl(file.get_number(), F_GETLEASE) != F_RDLCK) {
      return false;
    }
    remove_entry(directory, name);
    return true;
  }
  const auto status = find_entry(directory, staged_name);
  if (!status) return true;
  // A writer's open has begun to break the lease if its type has changed.
  if (!is_same_file(*status, version) || fcntl(file.get_number(), F_GETLEASE) != F_RDLCK) {
    restore_staged_file(directory, staged_name, name, *status);
    return false;
  }
  return true;
}

bool finish_removal(const FileDescriptor& directory, const std::string& staged_name, SentFile& sent,
                    ReferenceTracker& tracker, const std::stop_token& stop_token) {
  const auto status = find_entry(directory, staged_name);
  if (!status) return true;
  // A change belongs to the other link, where it stays. If that is a sent file too, it waits for these references.
  const bool has_other_link = sent.version && status->st_ino == sent.version->inode && status->st_nlink > 1;
  const bool was_referenced = tracker.is_referenced(*status);
  if (S_ISREG(status->st_mode) && (has_other_link || !was_referenced)) {
    tracker.track_entry(directory, staged_name, *status);
  }
  // A reference that ends after this has become a writer or made a change, which the later checks show.
  const bool is_referenced = was_referenced || tracker.is_referenced(*status);
  if (has_other_link) {
    remove_entry(directory, staged_name);
    return true;
  }
  if (S_ISREG(status->st_mode) &&
      (!sent.version || get_file_version(*status).has_same_size_and_modification_time(*sent.version))) {
    const FileDescriptor file = open_outbox_file(directory, staged_name);
    if (!try_acquire_read_lease(file)) return false;
    if (has_sent_content(file, staged_name, sent, stop_token)) {
      if (fcntl(file.get_number(), F_GETLEASE) != F_RDLCK) return false;
      if (!sent.version) sent.version = get_file_version(read_file_status(file));
      if (is_referenced) return false;
      remove_entry(directory, staged_name);
      return true;
    }
  }
  restore_staged_file(directory, staged_name, sent.name, *status);
  return false;
}

}  // namespace kestrel
