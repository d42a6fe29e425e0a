#include "files/repeat_marks.hpp"

#include <fcntl.h>
#include <fmt/core.h>

#include <charconv>

namespace kestrel {
namespace {

constexpr std::string_view kRepeatPrefix = ".kestrel-repeat-";
constexpr std::string_view kUnconfirmedPrefix = ".kestrel-unconfirmed-";

// The inode is left out, because it changes at each mount of a FAT file system.
std::string format_repeat_name(const FileVersion& version) {
  return fmt::format("{}{}-{}", kRepeatPrefix, version.size, version.modification_time_ns);
}

std::string format_unconfirmed_name(InboxId id) { return fmt::format("{}{}", kUnconfirmedPrefix, id); }

void create_mark(const FileDescriptor& directory, const std::string& name) {
  SyncBatch sync_batch;
  open_entry(directory, name, O_RDONLY | O_CREAT);
  sync_batch.add_file(directory);
  sync_batch.sync_files();
}

}  // namespace

void add_repeat_mark(const FileDescriptor& directory, const struct stat& status) {
  create_mark(directory, format_repeat_name(get_file_version(status)));
}

void add_repeat_mark(const FileDescriptor& directory, const struct stat& status, SyncBatch& sync_batch) {
  open_entry(directory, format_repeat_name(get_file_version(status)), O_RDONLY | O_CREAT);
  sync_batch.add_file(directory);
}

bool has_repeat_mark(const FileDescriptor& directory, const FileVersion& version) {
  return find_entry(directory, format_repeat_name(version)).has_value();
}

void remove_repeat_marks(const FileDescriptor& directory) {
  visit_entries(directory, [&](const std::string& name) {
    if (is_repeat_mark(name)) remove_entry(directory, name);
    return true;
  });
}

bool is_repeat_mark(std::string_view name) { return name.starts_with(kRepeatPrefix); }

InboxId UnconfirmedInboxes::load_ids(const FileDescriptor& directory) {
  ids_.clear();
  InboxId merged_id = kNoInbox;
  visit_entries(directory, [&](const std::string& name) {
    InboxId id = kNoInbox;
    if (name.starts_with(kUnconfirmedPrefix)) {
      std::from_chars(name.data() + kUnconfirmedPrefix.size(), name.data() + name.size(), id);
      ids_.insert(id);
    }
    merged_id = merge_inbox_ids(merged_id, id);
    return true;
  });
  return merged_id;
}

void UnconfirmedInboxes::add_id(const FileDescriptor& directory, InboxId id) {
  ids_.insert(id);
  create_mark(directory, format_unconfirmed_name(id));
}

void UnconfirmedInboxes::remove_ids(const FileDescriptor& directory) {
  for (const InboxId id : std::exchange(ids_, {})) remove_entry(directory, format_unconfirmed_name(id));
}

}  // namespace kestrel
