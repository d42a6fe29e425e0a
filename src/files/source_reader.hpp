// Reads one version of a file for a FileSender.
#pragma once

#include "files/file_hasher.hpp"

namespace kestrel {

// A file as the receiver has confirmed it.
struct EarlierTransfer {
  FileId version_id{};
  FileHash hash{};
};

struct OutgoingFile {
  std::string path;  // Only the FileOpener interprets it.
  std::string name;  // At the receiver.
  FileVersion version;
  std::uint64_t hole_size = 0;
  std::int64_t birth_time_ns = 0;  // Only of a moved file.
  bool is_directory = false;       // An empty one, with size 0.
  bool is_moved = false;           // It is deleted once it has arrived.
  bool was_possibly_sent = false;  // Only of a moved file: the outbox of an earlier version may have sent it.
  bool is_possible_repeat = false;
  InboxId earlier_inbox_id = kNoInbox;              // That inbox may have it, so it is a possible repeat at any other.
  std::optional<EarlierTransfer> earlier_transfer;  // If set, it gives the id, and other contents count as changed.
  std::optional<Bytes> snapshot;                    // If set, the contents, and the file is not opened.

  void set_status(const struct stat& status);
};

// Opens the file for reading, or throws FileError.
using FileOpener = std::function<FileDescriptor(const OutgoingFile&)>;

struct FileChangedError : FileError {
  FileChangedError() : FileError("the file changed while it was being sent") {}
};

struct FileContentState {
  FileVersion version;  // Before the file was read.
  FileHash hash{};
};

inline constexpr std::size_t kMaxSnapshotBytes = std::size_t{16} << 20;

// A file that is generated when it is read, as in /proc and /sys, reports a size that is not its length. Sets
// `file.snapshot` for such a file, and gives it a version with the current time. Throws FileError.
void take_snapshot_if_generated(OutgoingFile& file, const FileOpener& open_file);

// Holds no file descriptor between calls, so any number of readers can exist.
class SourceReader {
 public:
  SourceReader(OutgoingFile file, const FileOpener& open_file, const std::stop_token& stop_token)
      : file_(std::move(file)), open_file_(open_file), stop_token_(stop_token) {
    if (file_.earlier_transfer) require_hash(file_.earlier_transfer->hash);
  }

  [[nodiscard]] const OutgoingFile& get_file() const { return file_; }

  // These throw FileError, FileChangedError or OperationStopped.
  // Reads the bytes before `offset` too, unless it has already.
  void read_bytes(std::uint64_t offset, MutableByteView output);
  // Reads the whole file again.
  [[nodiscard]] FileContentState read_current_state() const;
  // Checks only the size and the modification time.
  void check_version() const;

  // Of the bytes that read_bytes has read, once it has reached the end.
  [[nodiscard]] const std::optional<FileHash>& get_hash() const { return hash_; }
  void reset_hash();
  // From now on, contents with another hash count as changed.
  void require_hash(const FileHash& hash) { required_hash_ = hash; }

 private:
  void check_version(const FileDescriptor& file) const;
  [[nodiscard]] bool may_have_changed() const;

  OutgoingFile file_;
  const FileOpener& open_file_;
  const std::stop_token& stop_token_;
  FileHasher hasher_;
  std::optional<FileHash> hash_;
  std::optional<FileHash> required_hash_;
};

}  // namespace kestrel
