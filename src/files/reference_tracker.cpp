#include "files/reference_tracker.hpp"

#include <fcntl.h>
#include <sys/inotify.h>

#include <algorithm>

namespace kestrel {
namespace {

bool try_move_entry(const FileDescriptor& source, const FileDescriptor& target, const std::string& name) try {
  rename_private_entry(source, name, target, name);
  return true;
} catch (const FileError&) {
  return false;
}

}  // namespace

bool ReferenceTracker::track_entry(const FileDescriptor& directory, const std::string& name,
                                   const struct stat& status) {
  if (mkdirat(directory.get_number(), kDirectoryName, 0700) < 0) return false;
  int watch = -1;
  {
    const FileDescriptor child = open_entry(directory, kDirectoryName, O_RDONLY | O_DIRECTORY);
    watch = add_watch(child, IN_DELETE_SELF);
    // The entry must not be replaced without a watch, because no later attempt could see its references.
    const bool is_replaced = watch >= 0 && try_move_entry(directory, child, name) &&
                             linkat(child.get_number(), name.c_str(), directory.get_number(), name.c_str(), 0) == 0;
    if (is_replaced) files_by_watch_[watch] = {status.st_dev, status.st_ino};
  }
  const bool is_tracked = files_by_watch_.contains(watch);
  remove_directory(directory);
  read_events();
  return is_tracked;
}

void ReferenceTracker::delete_entry(const FileDescriptor& directory, const std::string& name,
                                    const FileDescriptor& file, const std::string& original_name) {
  read_events();
  const int watch = read_file_status(file).st_nlink == 1 ? add_watch(file, IN_MODIFY | IN_ONESHOT) : -1;
  remove_entry(directory, name);
  if (watch >= 0) deleted_names_by_watch_[watch] = original_name;
}

std::vector<std::string> ReferenceTracker::take_late_writes() {
  read_events();
  return std::exchange(written_names_, {});
}

int ReferenceTracker::add_watch(const FileDescriptor& file, std::uint32_t events) {
  if (!inotify_.is_open()) inotify_ = FileDescriptor(inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
  return inotify_add_watch(inotify_.get_number(), fmt::format("/proc/self/fd/{}", file.get_number()).c_str(), events);
}

bool ReferenceTracker::is_referenced(const struct stat& status) {
  read_events();
  return std::ranges::any_of(
      files_by_watch_, [&](const auto& entry) { return entry.second == std::pair(status.st_dev, status.st_ino); });
}

void ReferenceTracker::remove_directory(const FileDescriptor& directory) {
  const FileDescriptor child = open_entry(directory, kDirectoryName, O_RDONLY | O_DIRECTORY);
  visit_entries(child, [&](const std::string& name) {
    const auto status = find_entry(child, name);
    const auto link_status = find_entry(directory, name);
    if (status && link_status && status->st_ino == link_status->st_ino) {
      remove_entry(child, name);
    } else {
      rename_private_entry(child, name, directory, name);
    }
    return true;
  });
  check_file_operation(unlinkat(directory.get_number(), kDirectoryName, AT_REMOVEDIR), "delete a directory");
}

void ReferenceTracker::read_events() {
  // The events of a watch without a name have no variable part.
  for (inotify_event event{}; inotify_.is_open() && read(inotify_.get_number(), &event, sizeof event) > 0;) {
    // The end of any reference may have been dropped, and its file would never be deleted.
    if ((event.mask & IN_Q_OVERFLOW) != 0) files_by_watch_.clear();
    files_by_watch_.erase(event.wd);
    if (auto node = deleted_names_by_watch_.extract(event.wd); node && (event.mask & IN_MODIFY) != 0) {
      written_names_.push_back(std::move(node.mapped()));
    }
  }
}

}  // namespace kestrel
