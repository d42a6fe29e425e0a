// Detects an `open` that has resolved a file's name and has no write access yet, which no lease shows.
//
// Such a call references the directory entry, and the entry references its directory, also after both are deleted.
// So the entry is moved to a new directory, a hard link takes its place, and the entry and the directory are deleted.
// The kernel removes the directory's inotify watch when the last reference ends, and the link still has the data.
#pragma once

#include "files/file_io.hpp"

namespace kestrel {

// For one thread.
class ReferenceTracker {
 public:
  // Exists only during track_entry, or after a crash in it.
  static constexpr const char* kDirectoryName = ".kestrel-sent-references";

  // Tracks the present references to the entry `name`, of which the caller must hold none. Does nothing if the file
  // cannot be linked, or if the disk or inotify has no space. Throws FileError.
  void track_entry(const FileDescriptor& directory, const std::string& name, const struct stat& status);
  // Whether a tracked entry of this file is still referenced. A reader or an O_PATH descriptor counts too.
  [[nodiscard]] bool is_referenced(const struct stat& status);

  // Gives the entries in `directory`/kDirectoryName their names back, and deletes it. Throws FileError.
  static void remove_directory(const FileDescriptor& directory);

 private:
  void read_events();

  FileDescriptor inotify_;
  std::map<int, std::pair<dev_t, ino_t>> files_by_watch_;
};

}  // namespace kestrel
