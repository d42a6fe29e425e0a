// Finds damage that SQLite does not report as such. Unless noted, a function requires a closed store, and throws
// StoreError if it fails.
#pragma once

#include <functional>

#include "bulk/volume.hpp"

namespace kestrel {

// Reads the database and the payload file whole, and overwrites with zeros each block that never reads although the
// rest of its file does. The device then replaces the sector, and the store's checksums find what it held. Changes
// nothing if the errors are not confined to a few blocks. Returns the number of blocks.
std::size_t erase_unreadable_blocks(Volume& volume);

// Returns whether the store's files can be written and synced. It changes no contents, so the store may be open
// read-only. Does not throw.
bool can_write_files(Volume& volume);

// The first page holds the schema, without which no row can be read. `template_name` is a new database. Wherever the
// store's first page differs from that one's in only a few bytes that never change, this restores them.
void restore_first_page(Volume& volume, const std::string& template_name);

// SQLite silently ignores the write-ahead log from a damaged frame on, as it does the incomplete commit of a power
// loss. If that would lose confirmed commits, this gives their frames valid checksums and returns true. The store then
// needs a repair, whose own checksums find what the frame held. If only the last commit is damaged, it counts as
// confirmed if `is_last_commit_confirmed` returns true.
bool salvage_log(Volume& volume, const std::function<bool()>& is_last_commit_confirmed);

}  // namespace kestrel
