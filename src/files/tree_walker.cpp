#include "files/tree_walker.hpp"

#include <fcntl.h>

#include <map>

namespace kestrel {
namespace {

std::string get_argument_name(const std::string& path) {
  if (path.empty()) return "";
  std::filesystem::path absolute = std::filesystem::absolute(path);
  while (absolute.has_relative_path() && (!absolute.has_filename() || absolute.filename() == ".")) {
    absolute = absolute.parent_path();
  }
  // After a symbolic link, ".." is the parent of the link's target.
  std::error_code error;
  return (absolute.filename() == ".." ? std::filesystem::canonical(absolute, error) : absolute).filename();
}

}  // namespace

Result<> TreeWalker::check_paths() const {
  std::map<std::string, std::string_view> paths_by_name;
  for (const std::string& path : paths_) {
    // read_entry reports it, and the others are still sent.
    if (access(path.c_str(), F_OK) < 0) continue;
    const auto [entry, is_new] = paths_by_name.emplace(get_argument_name(path), path);
    if (entry->first.empty()) return make_error("{:?} has no name; list the entries to send", path);
    if (!is_new) {
      return make_error("{:?} and {:?} have the same name; send their directories instead", entry->second, path);
    }
  }
  return {};
}

std::optional<TreeEntry> TreeWalker::read_entry() {
  std::optional<TreeEntry> entry;
  while (!entry) {
    if (directories_.empty()) {
      if (path_index_ == paths_.size()) break;
      const std::string& path = paths_[path_index_++];
      entry = visit_path({path, get_argument_name(path)});
      continue;
    }
    OpenDirectory& directory = directories_.back();
    if (directory.iterator == std::filesystem::directory_iterator()) {
      directories_.pop_back();
      continue;
    }
    const std::filesystem::path path = directory.iterator->path();
    std::error_code error;
    directory.iterator.increment(error);
    if (error) return TreeEntry{directory.file, "cannot list the directory: " + error.message()};
    entry = visit_path({path, directory.file.name + "/" + path.filename().native()});
  }
  return entry;
}

std::optional<TreeEntry> TreeWalker::visit_path(OutgoingFile file) {
  struct stat status{};
  if (fstatat(AT_FDCWD, file.path.c_str(), &status, directories_.empty() ? 0 : AT_SYMLINK_NOFOLLOW) < 0) {
    return TreeEntry{file, make_system_error("cannot read its status").value().message};
  }
  if (S_ISREG(status.st_mode)) {
    file.set_status(status);
    return TreeEntry{std::move(file)};
  }
  if (!S_ISDIR(status.st_mode)) return TreeEntry{file, "it is neither a regular file nor a directory"};
  file.is_directory = true;
  std::error_code error;
  std::filesystem::directory_iterator iterator(file.path, error);
  if (error) return TreeEntry{file, "cannot list the directory: " + error.message()};
  if (iterator == std::filesystem::directory_iterator()) return TreeEntry{std::move(file)};
  directories_.push_back({std::move(iterator), std::move(file)});
  return std::nullopt;
}

}  // namespace kestrel
