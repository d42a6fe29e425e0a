// The evidence that the store's files are those which a clean stop left, and not a restored copy. It is a hash of the
// last commit's header and of the files' inodes and change times, which no copy of a file keeps.
#pragma once

#include "bulk/records.hpp"
#include "bulk/volume.hpp"

namespace kestrel {

// Takes the space of the record, so that a stop on a full disk can save it.
void allocate_stop_record(Volume& volume);

// After the last write to the store. Throws StoreError if it fails.
void save_stop_record(Volume& volume, const StoreHeader& header);

// Before the first write to the store. Returns get_commit_hash of the header that was saved if the files are
// unchanged, and otherwise a number that matches no header, or 0 if the record is missing or unreadable.
std::uint64_t load_stop_record(Volume& volume);

std::uint64_t get_commit_hash(const StoreHeader& header);

}  // namespace kestrel
