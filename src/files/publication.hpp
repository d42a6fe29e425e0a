// Moves a verified file to its name in the inbox.
#pragma once

#include "files/file_hasher.hpp"

namespace kestrel {

struct VerifiedFile {
  const FileDescriptor& directory;
  std::string name;
  FileHash hash{};
  bool is_moved = false;  // The sender deletes its source, so an equal file in the inbox is a different file.
};

// Renames `file` to `name` in `directory`, and never replaces an entry. If `name` is taken, it inserts a part of the
// hash before the extension, and then a random part too. Unless `file.is_moved`, an entry with the same content and
// modification time is the same file, and `file` is deleted. Returns the name used.
std::string publish_file(const VerifiedFile& file, const FileDescriptor& directory, const std::string& name,
                         const std::stop_token& stop_token);

}  // namespace kestrel
