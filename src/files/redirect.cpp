#include "files/redirect.hpp"

#include <fcntl.h>

#include "files/repeat_marks.hpp"

namespace kestrel {
namespace {

// Appends the path of each file below `directory` that a scan would send or recover.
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

std::uint64_t move_waiting_files(const OutboxContext& context, const std::string& source, const std::string& target) {
  const FileDescriptor source_directory = open_directory_beneath(context.root, source);
  check_outside_inbox(source_directory, context.inbox_directory, true);
  std::vector<std::string> paths;
  list_files(source_directory, "", paths);
  if (source == target) {
    clear_addressee(source_directory);
    return paths.size();
  }
  if (paths.empty()) return 0;
  SyncBatch sync_batch;
  const FileDescriptor target_directory = open_directory_beneath(context.root, target, &sync_batch);
  check_addressee(context.root, target_directory, target, *context.peers);
  if (const InboxId id = UnconfirmedInboxes().load_ids(source_directory); id != kNoInbox) {
    UnconfirmedInboxes().add_id(target_directory, id);
  }
  for (const std::string& path : paths) {
    const auto [parent_path, name] = split_last_component(path);
    const FileDescriptor parent = open_directory_beneath(source_directory, parent_path);
    check_outside_inbox(parent, context.inbox_directory, false);
    if (const auto status = find_entry(parent, name);
        status && has_repeat_mark(source_directory, get_file_version(*status))) {
      add_repeat_mark(target_directory, *status);
    }
    move_outbox_file(parent, name, open_directory_beneath(target_directory, parent_path, &sync_batch), name,
                     sync_batch);
  }
  sync_batch.sync_files();
  return paths.size();
}

}  // namespace

std::uint64_t redirect_files(const OutboxContext& context, KeptFiles& kept_files, const std::string& source,
                             const std::string& target) {
  // The role's messages can be listed under a name with a slash, which no directory has.
  if (!check_file_name(source) || source.starts_with('.') || source.find('/') != std::string::npos) return 0;
  const std::string name(find_entry(context.root, source) ? source : remove_name_suffix(source));
  std::uint64_t count = 0;
  if (find_entry(context.root, name) &&
      (name == source || is_for_absent_key(open_directory_beneath(context.root, name), name, *context.peers))) {
    count = move_waiting_files(context, name, target);
  }
  return count + kept_files.redirect_files(name, target);
}

}  // namespace kestrel
