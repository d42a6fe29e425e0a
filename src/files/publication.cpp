#include "files/publication.hpp"

#include <fcntl.h>
#include <sys/xattr.h>

#include <charconv>
#include <cstdio>

#include "base/strings.hpp"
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

// It depends only on `name`, so that the files of one directory stay together.
std::string make_alternative_directory_name(std::string_view name) {
  return make_alternative_name(name, compute_hash(to_bytes(name)), false);
}

}  // namespace

void mark_possible_repeat(const FileDescriptor& file) {
  fsetxattr(file.get_number(), kPossibleRepeatAttribute, "1", 1, 0);
}

std::optional<VerifiedFile> VerifiedFile::verify_file(const FileDescriptor& directory, std::string name,
                                                      const FileDescriptor& file, FileHasher hasher,
                                                      const FileRecord& record) {
  const FileVersion version = get_file_version(read_file_status(file));
  if (version.size != record.size || hasher.get_size() != record.size || hasher.finish_hash() != record.hash) {
    return std::nullopt;
  }
  return VerifiedFile(directory, std::move(name), version, record);
}

bool VerifiedFile::try_publish_file(const FileDescriptor& directory, const std::string& name,
                                    const std::stop_token& stop_token) const {
  if (const auto status = find_entry(directory_, name_);
      !status || !get_file_version(*status).has_same_size_and_modification_time(version_)) {
    throw FileError("the unfinished file was changed or deleted after its verification", EAGAIN);
  }
  const int result =
      renameat2(directory_.get_number(), name_.c_str(), directory.get_number(), name.c_str(), RENAME_NOREPLACE);
  if (result == 0) return true;
  if (errno != EEXIST) check_file_operation(result, "move the file into the inbox");
  if ((is_moved_ && !is_offered_again_) || !is_same_file(directory, name, stop_token)) return false;
  remove_entry(directory_, name_);
  return true;
}

bool VerifiedFile::is_same_file(const FileDescriptor& directory, const std::string& name,
                                const std::stop_token& stop_token) const try {
  const auto target = find_entry(directory, name);
  if (!target || !S_ISREG(target->st_mode)) return false;
  if (!get_file_version(*target).has_same_size_and_modification_time(version_)) return false;
  const FileDescriptor existing = open_entry(directory, name, O_RDONLY);
  // An outbox can send equal files, so one possible repeat does not stand for another.
  if (is_offered_again_ &&
      (fgetxattr(existing.get_number(), kPossibleRepeatAttribute, nullptr, 0) >= 0 || errno != ENODATA)) {
    return false;
  }
  // Another program may have written the existing file without a sync.
  return compute_file_hash(existing, version_.size, stop_token) == hash_ && fsync(existing.get_number()) == 0;
} catch (const FileError&) {
  return false;
}

// A counter would need one attempt for each earlier file with this name and hash.
std::string make_alternative_name(std::string_view name, const FileHash& hash, bool is_random) {
  std::string tag = format_hexadecimal(ByteView(hash).first(kShortHashBytes));
  if (is_random) tag += fmt::format("-{:08x}", static_cast<std::uint32_t>(SystemRandom().draw_integer()));
  return insert_tag(name, tag);
}

NameChange NameChange::parse_text(std::string_view text) {
  auto [mask_text, last_component] = split_last_component(text);
  NameChange change{.last_component = std::move(last_component)};
  std::from_chars(mask_text.data(), mask_text.data() + mask_text.size(), change.directory_mask, 16);
  return change;
}

std::string NameChange::format_text() const {
  return directory_mask == 0 ? last_component : fmt::format("{:x}/{}", directory_mask, last_component);
}

std::string NameChange::apply_to(std::string_view name) const {
  std::string result;
  for (std::uint64_t mask = directory_mask;; mask >>= 1) {
    const std::size_t separator = name.find('/');
    std::string_view component = name.substr(0, separator);
    if (separator == std::string_view::npos && !last_component.empty()) component = last_component;
    result += (mask & 1) != 0 ? make_alternative_directory_name(component) : component;
    if (separator == std::string_view::npos) return result;
    result += '/';
    name.remove_prefix(separator + 1);
  }
}

std::uint64_t find_directory_mask(const FileDescriptor& root, const std::string& peer, const std::string& path) {
  std::uint64_t mask = 0;
  try {
    FileDescriptor directory = open_entry(root, peer, O_RDONLY | O_DIRECTORY);
    std::uint64_t bit = 1;
    for (std::string name : std::filesystem::path(path)) {
      if (const auto status = find_entry(directory, name); status && S_ISREG(status->st_mode)) {
        mask |= bit;
        name = make_alternative_directory_name(name);
      }
      directory = open_entry(directory, name, O_RDONLY | O_DIRECTORY);
      bit <<= 1;
    }
  } catch (const FileError&) {
    return mask;  // The rest does not exist yet, or the publication reports the error.
  }
  return mask;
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
