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

// How the name of a file in the inbox differs from the sender's.
struct NameChange {
  // Bit N is set if a file has the name of directory N, from the top. The directory then has its alternative name.
  std::uint64_t directory_mask = 0;
  std::string last_component;  // Empty if it is unchanged.

  // The text is `last_component`, after a hexadecimal `directory_mask` and a slash unless that mask is 0.
  static NameChange parse_text(std::string_view text);
  [[nodiscard]] std::string format_text() const;
  [[nodiscard]] std::string apply_to(std::string_view name) const;
};

// Returns the directory_mask for the directory `path` in `root`/`peer`.
std::uint64_t find_directory_mask(const FileDescriptor& root, const std::string& peer, const std::string& path);

// Throws the FileError that a publication in the directory `path` would, as far as the existing directories show.
void check_destination(const FileDescriptor& root, std::string path);

}  // namespace kestrel
