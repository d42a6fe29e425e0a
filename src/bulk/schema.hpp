// Opens a store's database, and creates or migrates its tables. schema.cpp describes them.
#pragma once

#include "bulk/database.hpp"
#include "bulk/volume.hpp"

namespace kestrel {

// Larger pages write more for each commit (journal/bulk-store.md).
inline constexpr std::uint64_t kPageBytes = 4096;
// The log is copied into the database when it reaches this size.
inline constexpr std::uint64_t kCheckpointBytes = std::uint64_t{1} << 20;

// The least reserve: enough for a full log and a batch of deletions.
inline constexpr std::uint64_t kMinReserveBytes = 2 * kCheckpointBytes;
// Left free for the log, beyond the reserve.
inline constexpr std::uint64_t kMarginBytes = kCheckpointBytes;

// As Database::flush_log, but without a reserve the log keeps kCheckpointBytes of its space.
void flush_log(Database& database, Volume& volume);
std::uint64_t get_log_bytes(Volume& volume);
// Fills an empty log with zeros, so that a copy of the store without the reserve can commit on a full disk.
void allocate_empty_log(Volume& volume);

// Throws StoreError if it fails. A read-only database of format 1 is not migrated: the later tables are empty, and
// `SELECT *` reads the later columns as 0.
Database open_database(Volume& volume, const std::string& name, StoreAccess access);

}  // namespace kestrel
