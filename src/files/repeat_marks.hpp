// Empty files in a peer's outbox directory, which record through a restart that its files may have arrived before. An
// extended attribute would need the right to write to each file, and FAT has none.
#pragma once

#include <set>

#include "files/file_io.hpp"
#include "files/protocol.hpp"

namespace kestrel {

// Marks the file with this status as a possible repeat, under any name below `directory`. Throws FileError.
void add_repeat_mark(const FileDescriptor& directory, const struct stat& status);
// The same, but the mark is durable only after the sync of `sync_batch`.
void add_repeat_mark(const FileDescriptor& directory, const struct stat& status, SyncBatch& sync_batch);
// Throws FileError.
bool has_repeat_mark(const FileDescriptor& directory, const FileVersion& version);
// Deletes the marks of all files. Throws FileError.
void remove_repeat_marks(const FileDescriptor& directory);
bool is_repeat_mark(std::string_view name);

// The inboxes at which a file of the directory may have arrived without a durable confirmation.
class UnconfirmedInboxes {
 public:
  // Returns the merged ids. Throws FileError.
  InboxId load_ids(const FileDescriptor& directory);
  [[nodiscard]] bool has_id(InboxId id) const { return ids_.contains(id); }
  [[nodiscard]] bool is_empty() const { return ids_.empty(); }
  // Both throw FileError. A failure is not repeated.
  void add_id(const FileDescriptor& directory, InboxId id);
  void remove_ids(const FileDescriptor& directory);

 private:
  std::set<InboxId> ids_;
};

}  // namespace kestrel
