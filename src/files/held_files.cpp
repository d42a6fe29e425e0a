#include "files/held_files.hpp"

#include <fcntl.h>

#include <set>

#include "base/strings.hpp"
#include "files/outbox_file.hpp"

namespace kestrel {
namespace {

// Each path in it ends with a zero byte.
constexpr const char* kListName = ".kestrel-held";
constexpr const char* kUnfinishedListName = ".kestrel-held-new";
// Whoever can write to the directory can replace the list.
constexpr std::size_t kMaxListBytes = std::size_t{64} << 20;

void list_files(const FileDescriptor& directory, const std::string& prefix, std::vector<std::string>& paths) {
  visit_entries(directory, [&](const std::string& name) {
    const auto status = find_entry(directory, name);
    if (!status) return true;
    if (S_ISREG(status->st_mode) && (!name.starts_with('.') || name.starts_with(kStagedFilePrefix))) {
      paths.push_back(prefix + name);
    } else if (S_ISDIR(status->st_mode) && !name.starts_with('.') && check_file_name(prefix + name)) {
      list_files(open_entry(directory, name, O_RDONLY | O_DIRECTORY), prefix + name + "/", paths);
    }
    return true;
  });
}

}  // namespace

void save_held_files(const FileDescriptor& directory) try {
  if (find_entry(directory, kListName)) return;
  std::string text;
  for (const std::string& path : list_held_files(directory)) text.append(path) += '\0';
  remove_entry(directory, kUnfinishedListName);
  const FileDescriptor file = open_entry(directory, kUnfinishedListName, O_WRONLY | O_CREAT | O_EXCL);
  write_range(file, 0, to_bytes(text));
  SyncBatch sync_batch;
  sync_batch.add_file(file);
  sync_batch.sync_files();
  rename_private_entry(directory, kUnfinishedListName, directory, kListName);
} catch (const FileError&) {
  return;
}

std::vector<std::string> list_held_files(const FileDescriptor& directory) {
  std::vector<std::string> paths;
  list_files(directory, "", paths);
  const auto status = find_entry(directory, kListName);
  if (!status || get_file_version(*status).size > kMaxListBytes) return paths;
  Bytes bytes(get_file_version(*status).size);
  if (!read_range(open_entry(directory, kListName, O_RDONLY), 0, bytes)) return paths;
  std::set<std::string_view> listed_paths;
  for (std::string_view rest = to_text(bytes); !rest.empty();) listed_paths.insert(take_field(rest, '\0'));
  std::erase_if(paths, [&](const std::string& path) { return !listed_paths.contains(path); });
  return paths;
}

void clear_held_files(const FileDescriptor& directory) {
  if (find_entry(directory, kListName)) remove_entry(directory, kListName);
}

}  // namespace kestrel
