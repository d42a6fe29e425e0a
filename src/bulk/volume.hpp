// The storage that holds the files of a store.
#pragma once

#include <cstdint>
#include <string>

#include "base/result.hpp"

namespace kestrel {

class Volume {
 public:
  virtual ~Volume() = default;

  // Called before each attempt to open the database.
  virtual Result<> prepare_directory() = 0;
  // Syncs the closed database's write-ahead log and evicts it from the page cache, so that SQLite recovers only durable
  // commits. After a failed sync, Linux keeps pages that no later sync stores. Needs no free space.
  virtual Result<> reload_log() = 0;
  [[nodiscard]] virtual std::string get_database_path() const = 0;
  // Null selects SQLite's default.
  [[nodiscard]] virtual const char* get_vfs_name() const = 0;

  // The free space, which does not include the reserve.
  [[nodiscard]] virtual std::uint64_t get_available_bytes() const = 0;

  // The reserve is space that the store holds back, so that it can still commit deletions on a full file system.
  // Returns whether the reserve is now allocated.
  virtual bool allocate_reserve(std::uint64_t size) = 0;
  virtual void release_reserve() = 0;

  // Moves the closed database's files to a new name, and returns that name.
  virtual Result<std::string> quarantine_database() = 0;
};

}  // namespace kestrel
