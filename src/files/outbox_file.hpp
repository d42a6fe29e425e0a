// Decides whether a file in the outbox directory may be read and is finished, and deletes it. All throw FileError.
#pragma once

#include "base/time.hpp"
#include "bulk/settings.hpp"
#include "files/reference_tracker.hpp"
#include "files/sender.hpp"

namespace kestrel {

using WallTime = std::chrono::system_clock::time_point;

// A sent file has this prefix between its rename and its deletion.
inline constexpr std::string_view kStagedFilePrefix = ".kestrel-sent-";
// Replaces it on a file that stays after its release.
inline constexpr std::string_view kReleasedFilePrefix = ".kestrel-sent-released-";

// Whether everyone who can add an entry to `directory` can also read `file`, as the modes and owners show. If not, a
// user could have the daemon send a file by linking or renaming it.
bool is_readable_by_writers(const struct stat& file, const struct stat& directory);

// Fails unless the entry is a regular file that passes is_readable_by_writers.
FileDescriptor open_outbox_file(const FileDescriptor& directory, const std::string& name);

// Returns how long to wait before `file` counts as finished, or nothing while a process has it open for writing.
// Fails if the kernel does not reveal the writers.
std::optional<Duration> get_settle_time(const FileDescriptor& file, WallTime now = std::chrono::system_clock::now());

// Fails if `directory` is `inbox_path`, or with `checks_ancestors` lies inside it, whatever links or mounts lead there.
void check_outside_inbox(const FileDescriptor& directory, const std::filesystem::path& inbox_path,
                         bool checks_ancestors);

// Returns the relative path of a regular file at or below `name`, or an empty string. An entry that cannot be read
// counts as a file, and so does a directory whose path exceeds `max_path_bytes`, which bounds the recursion.
std::string find_regular_file(const FileDescriptor& directory, const std::string& name,
                              std::size_t max_path_bytes = kMaxNameComponentBytes + kMaxFileNameBytes);

// Fails while `directory`, which is `root`/`peer`, has files and was last sent under that name to a key that another of
// `peers` has now. Otherwise records the present key.
void check_addressee(const FileDescriptor& root, const FileDescriptor& directory, const std::string& peer,
                     const std::vector<BulkPeer>& peers);

// The name holds all that the deletion needs after a restart.
std::string format_staged_name(const FileIds& ids, const FileHash& hash);
// Returns nothing for a name of version 0.1, or of a released file.
std::optional<FileIds> parse_staged_name(std::string_view staged_name);

// Records in the entry's name that the receiver has released the file, if the disk allows. Returns its name.
std::string mark_released_file(const FileDescriptor& directory, const std::string& staged_name);

// Renames the entry to `staged_name` if it still has `version` and no writer, and returns false otherwise. On a disk
// that is too full for the rename, deletes it.
bool stage_sent_file(const FileDescriptor& directory, const std::string& name, const FileVersion& version,
                     const std::string& staged_name);

// A staged file as it was sent. Both are empty after a restart.
struct SentFile {
  std::string name;
  std::optional<FileVersion> version;
};

// Deletes the staged entry if it has another link, or is the sent file and has neither a writer nor, for `tracker`, a
// reference. If it has changed, renames it to `sent.name`, or to recovered-HASH if that name is empty or in use.
// Returns false if the file still exists. Sets a missing `sent.version` once it has verified the contents.
bool finish_removal(const FileDescriptor& directory, const std::string& staged_name, SentFile& sent,
                    ReferenceTracker& tracker, const std::stop_token& stop_token = {});

}  // namespace kestrel
