// Detects an `open` that has resolved a file's name and has no write access yet, which no lease shows.
//
// Such a call references the directory entry, and the entry references its directory, also after both are deleted.
// So the entry is moved to a new directory, a hard link takes its place, and the entry and the directory are deleted.
// The kernel removes the directory's inotify watch when the last reference ends, and the link still has the data.
//
// A file that cannot be linked has no such check. Its deletion is watched instead, so that a late write is reported.
#pragma once

#include "files/file_io.hpp"

namespace kestrel {

// For one thread.
class ReferenceTracker {
 public:
  // Exists only during track_entry, or after a crash in it.
  static constexpr const char* kDirectoryName = ".kestrel-sent-references";

  // Tracks the present references to the entry `name`, of which the caller must hold none. Returns false if the file
  // cannot be linked, or if the disk or inotify has no space. Throws FileError.
  bool track_entry(const FileDescriptor& directory, const std::string& name, const struct stat& status);
  // Whether a tracked entry of this file is still referenced. A reader or an O_PATH descriptor counts too.
  [[nodiscard]] bool is_referenced(const struct stat& status);

  // Deletes the entry `name` of `file`. If that is its last link, watches the file until its last reference ends.
  // Throws FileError.
  void delete_entry(const FileDescriptor& directory, const std::string& name, const FileDescriptor& file,
                    const std::string& original_name);
  // Returns the original names of the deleted files that have been written since the last call.
  std::vector<std::string> take_late_writes();
  // Call it for each file that was deleted although a reference could not be ruled out.
  void count_unverified_deletion() { ++unverified_deletion_count_; }
  [[nodiscard]] std::uint64_t get_unverified_deletion_count() const { return unverified_deletion_count_; }

  // Gives the entries in `directory`/kDirectoryName their names back, and deletes it. Throws FileError.
  static void remove_directory(const FileDescriptor& directory);

 private:
  // Returns the watch descriptor, or -1.
  int add_watch(const FileDescriptor& file, std::uint32_t events);
  void read_events();

  FileDescriptor inotify_;
  std::map<int, std::pair<dev_t, ino_t>> files_by_watch_;
  std::map<int, std::string> deleted_names_by_watch_;
  std::vector<std::string> written_names_;
  std::uint64_t unverified_deletion_count_ = 0;
};

}  // namespace kestrel
