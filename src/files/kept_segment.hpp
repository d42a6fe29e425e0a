// Sent files on disk. A segment is the directory .kestrel-kept/RANDOM. It has a manifest, and up to kMaxFileCount files
// of one peer, each named by its index in that manifest. An entry is synced before its file is moved in, so a crash
// leaves at most an entry without a file, which is the same as a deleted one. Every function throws FileError.
#pragma once

#include "base/time.hpp"
#include "files/file_hasher.hpp"

namespace kestrel {

inline constexpr const char* kKeepDirectoryName = ".kestrel-kept";

// The times are on the clock of the keep directory, which runs only while the daemon does.
struct SegmentHeader {
  LedgerPosition position;  // A ledger that has reached it has every file. Its count is 0 if the peer has lost them.
  Duration offer_time{};    // Of the last time that the peer has confirmed them again.
  Key peer_key{};
  std::string peer;                                // Empty if the header is missing or damaged.
  std::optional<Duration> save_time = Duration{};  // Of the header. Format 1 has none.
};

struct KeptFile {
  std::string name;  // Relative to the peer's directory.
  FileId version_id{};
  FileHash hash{};
  std::uint64_t size = 0;
  std::int64_t modification_time_ns = 0;
  std::uint64_t allocated_bytes = 0;
  // It had a hard link that is not a kept file. Its space and any later change belong to that link.
  bool has_other_link = false;
  Duration keep_time{};
};

// Compares the size and the modification time.
inline bool has_same_version(const struct stat& status, const KeptFile& file) {
  return get_file_version(status).has_same_size_and_modification_time({file.size, file.modification_time_ns});
}

// Compares the size and the hash.
inline bool has_kept_contents(const FileDescriptor& descriptor, const KeptFile& file,
                              const std::stop_token& stop_token) {
  return get_file_version(read_file_status(descriptor)).size == file.size &&
         compute_file_hash(descriptor, file.size, stop_token) == file.hash;
}

struct Manifest {
  SegmentHeader header;
  std::vector<KeptFile> files;  // Ends before the first damaged entry.
};

// Returns the path from `root` of a keep directory into which the entries of the directory `path` can be renamed, after
// creating it. It is in the highest directory of `path` that is on the same mount and writable.
std::string create_keep_directory(const FileDescriptor& root, const std::string& path, SyncBatch& sync_batch);
// Returns the paths of the segments in the keep directory `path`, which may be missing.
std::vector<std::string> list_segments(const FileDescriptor& root, const std::string& path);

// An open segment. It is held only during an operation, so that its disk can be unmounted.
class KeptSegment {
 public:
  static constexpr std::size_t kMaxFileCount = 1024;
  static constexpr const char* kManifestName = "manifest";

  KeptSegment(const FileDescriptor& root, const std::string& path);
  // Returns the path of a new segment with an empty manifest.
  static std::string create_segment(const FileDescriptor& root, const std::string& keep_path, SyncBatch& sync_batch);

  [[nodiscard]] const FileDescriptor& get_directory() const { return directory_; }
  [[nodiscard]] Manifest read_manifest() const;
  // Replaces the header, whose peer must stay the same, and appends `files`. Returns the manifest's new size. Fails
  // unless it has `expected_size`, because an entry after a damaged one could not be read.
  std::uint64_t append_files(const SegmentHeader& header, std::span<const KeptFile> files, std::uint64_t expected_size,
                             SyncBatch& sync_batch) const;
  // Overwrites the header, which needs no free space on most file systems.
  void save_header(const SegmentHeader& header) const;
  // Records, if the disk allows, that a file has a reference which a later run cannot see.
  void mark_referenced() const;
  [[nodiscard]] bool is_marked_referenced() const;
  // Returns the names of the entries that are named by an index.
  [[nodiscard]] std::vector<std::string> list_files() const;
  // Deletes the segment unless it has more than its manifest, and the keep directory if that is then empty.
  [[nodiscard]] bool try_delete_segment() const;

 private:
  const FileDescriptor& root_;
  std::string path_;
  FileDescriptor keep_directory_;
  FileDescriptor directory_;
};

}  // namespace kestrel
