// Finds damage that SQLite does not report as such. Both functions require a closed store, and throw StoreError if they
// fail.
#pragma once

#include "bulk/volume.hpp"

namespace kestrel {

// Reads the database and the payload file whole, and overwrites with zeros each block that never reads although the
// rest of its file does. The device then replaces the sector, and the store's checksums find what it held. Changes
// nothing if the errors are not confined to a few blocks. Returns the number of blocks.
std::size_t erase_unreadable_blocks(Volume& volume);

// Returns whether the write-ahead log has confirmed commits after a damaged frame. SQLite ignores them silently, as it
// does the incomplete commit of a power loss.
bool has_unreachable_commits(Volume& volume);

}  // namespace kestrel
