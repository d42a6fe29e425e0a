// Lists the files that the arguments of `kestrel send` name, without holding the list in memory.
#pragma once

#include <filesystem>

#include "files/source_reader.hpp"

namespace kestrel {

struct TreeEntry {
  OutgoingFile file;
  std::string error;  // Not empty if the entry cannot be sent.
};

// An argument is named by its last component, and may be a symbolic link. Inside a directory no link is followed.
class TreeWalker {
 public:
  explicit TreeWalker(const std::vector<std::string>& paths) : paths_(paths) {}

  // Fails if a path has no name, or if two paths have the same name.
  [[nodiscard]] Result<> check_paths() const;

  // Returns files and empty directories, and nothing at the end.
  std::optional<TreeEntry> read_entry();

 private:
  struct OpenDirectory {
    std::filesystem::directory_iterator iterator;
    OutgoingFile file;
  };

  // Returns nothing if it has entered a directory.
  std::optional<TreeEntry> visit_path(OutgoingFile file);

  const std::vector<std::string>& paths_;
  std::size_t path_index_ = 0;
  std::vector<OpenDirectory> directories_;
};

}  // namespace kestrel
