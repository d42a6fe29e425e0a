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

// Renames `file` to `name` in `directory`, or returns false if that name is taken. Unless `file.is_moved`, an entry
// with the same content and modification time is the same file, and `file` is deleted.
bool try_publish_file(const VerifiedFile& file, const FileDescriptor& directory, const std::string& name,
                      const std::stop_token& stop_token);

// Inserts a part of `hash` before the extension of `name`, and with `is_random` a random part too.
std::string make_alternative_name(std::string_view name, const FileHash& hash, bool is_random);

// Throws the FileError that a publication in the directory `path` would, as far as the existing directories show.
void check_destination(const FileDescriptor& root, std::string path);

}  // namespace kestrel
