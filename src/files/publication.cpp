#include "files/publication.hpp"

#include <fcntl.h>

#include <cstdio>

#include "crypto/keys.hpp"

namespace kestrel {
namespace {

constexpr std::size_t kMaxExtensionBytes = 16;
constexpr std::size_t kShortHashBytes = 4;

std::string insert_tag(std::string_view name, std::string_view tag) {
  std::size_t dot = name.rfind('.');
  if (dot == 0 || dot == std::string_view::npos || name.size() - dot > kMaxExtensionBytes) dot = name.size();
  const std::string suffix = fmt::format(".{}{}", tag, name.substr(dot));
  return std::string(name.substr(0, std::min(dot, kMaxNameComponentBytes - suffix.size()))) + suffix;
}

bool is_same_file(const VerifiedFile& file, const FileDescriptor& directory, const std::string& name,
                  const std::stop_token& stop_token) try {
  const auto source = find_entry(file.directory, file.name);
  const auto target = find_entry(directory, name);
  if (!source || !target || !S_ISREG(target->st_mode) || source->st_size != target->st_size) return false;
  if (get_file_version(*source).modification_time_ns != get_file_version(*target).modification_time_ns) return false;
  const FileDescriptor existing = open_entry(directory, name, O_RDONLY);
  // Another program may have written the existing file without a sync.
  return compute_file_hash(existing, source->st_size, stop_token) == file.hash && fsync(existing.get_number()) == 0;
} catch (const FileError&) {
  return false;
}

}  // namespace

bool try_publish_file(const VerifiedFile& file, const FileDescriptor& directory, const std::string& name,
                      const std::stop_token& stop_token) {
  const int result =
      renameat2(file.directory.get_number(), file.name.c_str(), directory.get_number(), name.c_str(), RENAME_NOREPLACE);
  if (result == 0) return true;
  if (errno != EEXIST) check_file_operation(result, "move the file into the inbox");
  if (file.is_moved || !is_same_file(file, directory, name, stop_token)) return false;
  remove_entry(file.directory, file.name);
  return true;
}

// A counter would need one attempt for each earlier file with this name and hash.
std::string make_alternative_name(std::string_view name, const FileHash& hash, bool is_random) {
  std::string tag = format_hexadecimal(ByteView(hash).first(kShortHashBytes));
  if (is_random) tag += fmt::format("-{:08x}", static_cast<std::uint32_t>(SystemRandom().draw_integer()));
  return insert_tag(name, tag);
}

void check_destination(const FileDescriptor& root, std::string path) {
  for (;; path = split_last_component(path).first) {
    try {
      const FileDescriptor directory = open_directory_beneath(root, path);
      return check_file_operation(faccessat(directory.get_number(), ".", W_OK, AT_EACCESS),
                                  "write to the file's directory");
    } catch (const FileError& error) {
      if (error.error_number != ENOENT || path.empty()) throw;
    }
  }
}

}  // namespace kestrel
