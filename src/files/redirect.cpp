#include "files/redirect.hpp"

#include <fcntl.h>

#include "files/held_files.hpp"
#include "files/repeat_marks.hpp"

namespace kestrel {
namespace {

std::uint64_t move_waiting_files(const OutboxContext& context, const std::string& source, const std::string& target) {
  const FileDescriptor source_directory = open_directory_beneath(context.root, source);
  check_outside_inbox(source_directory, context.inbox_directory, true);
  const std::vector<std::string> paths = list_held_files(source_directory);
  if (source == target || paths.empty()) return paths.size();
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
  if (find_entry(context.root, name)) {
    const FileDescriptor directory = open_directory_beneath(context.root, name);
    if (name == source || is_for_other_key(directory, name, *context.peers)) {
      count = move_waiting_files(context, name, target);
      clear_addressee(directory);
    }
  }
  return count + kept_files.redirect_files(name, target);
}

void follow_rename(const OutboxContext& context, KeptFiles& kept_files, const std::string& name) try {
  const FileDescriptor directory = open_entry(context.root, name, O_RDONLY | O_DIRECTORY);
  const std::optional<Addressee> addressee = load_addressee(directory);
  if (!addressee || addressee->name != name) return;
  const BulkPeer* peer = find_addressee(*context.peers, addressee->key, name);
  if (peer == nullptr || peer->name == name) return;
  // Without its release, a file counts as lost, so the peer is asked for it again.
  std::vector<ReleasedFile> files;
  for (const std::string& path : list_held_files(directory)) {
    if (const std::optional<StagedName> staged = parse_staged_name(split_last_component(path).second)) {
      files.push_back({path, {staged->name}, staged->ids.version_id});
    }
  }
  kept_files.keep_files(name, files, false, addressee->key);
  if (find_regular_file(context.root, name, true).empty()) clear_addressee(directory);
} catch (const FileError&) {
  return;
}

}  // namespace kestrel
