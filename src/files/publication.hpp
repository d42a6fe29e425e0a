// Moves a verified file to its name in the inbox.
#pragma once

#include "files/file_hasher.hpp"

namespace kestrel {

inline constexpr const char* kPossibleRepeatAttribute = "user.kestrel.possible_repeat";

// Sets kPossibleRepeatAttribute, if the file system has extended attributes.
void mark_possible_repeat(const FileDescriptor& file);

// An entry that had the expected size and hash. The inbox gets a file only through try_publish_file.
class VerifiedFile {
 public:
  // `file` is the entry `name` of `directory`, which must outlive the result, and `hasher` has read its contents.
  // Returns nothing unless they have the size and the hash of `record`.
  static std::optional<VerifiedFile> verify_file(const FileDescriptor& directory, std::string name,
                                                 const FileDescriptor& file, FileHasher hasher,
                                                 const FileRecord& record);

  // Renames the file to `name` in `directory`, or returns false if that name is taken. For a command's file or one
  // that is offered again, an entry with the same content and modification time is the same file, and this one is
  // deleted. Throws FileError if the file has changed since its verification.
  [[nodiscard]] bool try_publish_file(const FileDescriptor& directory, const std::string& name,
                                      const std::stop_token& stop_token) const;

 private:
  VerifiedFile(const FileDescriptor& directory, std::string name, const FileVersion& version, const FileRecord& record)
      : directory_(directory),
        name_(std::move(name)),
        version_(version),
        hash_(record.hash),
        is_moved_(record.is_moved),
        is_offered_again_(record.is_offered_again) {}

  [[nodiscard]] bool is_same_file(const FileDescriptor& directory, const std::string& name,
                                  const std::stop_token& stop_token) const;

  const FileDescriptor& directory_;
  std::string name_;
  FileVersion version_;
  FileHash hash_;
  bool is_moved_;
  bool is_offered_again_;
};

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
