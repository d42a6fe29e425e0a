// The storage that holds the files of a store. A method throws StoreError if it fails.
#pragma once

#include <memory>
#include <string>

#include "base/bytes.hpp"
#include "bulk/store_error.hpp"

namespace kestrel {

inline constexpr const char* kDatabaseName = "store.db";
inline constexpr const char* kLogName = "store.db-wal";
inline constexpr const char* kPayloadFileName = "payloads";

// A read-only store serves the peers while its disk cannot be written. It sends its messages and watermarks, records
// no acknowledgement, and receives no message.
enum class StoreAccess : std::uint8_t { kReadWrite, kReadOnly };

class VolumeFile {
 public:
  virtual ~VolumeFile() = default;

  [[nodiscard]] virtual std::uint64_t get_size() const = 0;
  // Returns false if the file ends before `output` is full.
  virtual bool read_bytes(std::uint64_t offset, MutableByteView output) = 0;
  virtual void write_bytes(std::uint64_t offset, ByteView bytes) = 0;
  virtual void sync_data() = 0;
  virtual void truncate_to(std::uint64_t size) = 0;
  // Frees the range's disk space, if the file system supports holes.
  virtual void punch_hole(std::uint64_t offset, std::uint64_t size) = 0;
};

class Volume {
 public:
  virtual ~Volume() = default;

  // Called before each attempt to open the database.
  virtual void prepare_directory() = 0;
  // Syncs the closed database's write-ahead log and evicts it from the page cache, so that SQLite recovers only durable
  // commits. After a failed sync, Linux keeps pages that no later sync stores. Needs no free space.
  virtual void reload_log() = 0;
  [[nodiscard]] virtual std::string get_path(const std::string& name) const = 0;
  // Null selects SQLite's default.
  [[nodiscard]] virtual const char* get_vfs_name(StoreAccess access) const = 0;

  // Creates a missing file if `access` is kReadWrite, and otherwise treats it as empty.
  virtual std::unique_ptr<VolumeFile> open_file(const std::string& name, StoreAccess access) = 0;
  // Returns 0 if there is no such file. The number changes if an open file is replaced.
  [[nodiscard]] virtual std::uint64_t find_file_id(const std::string& name) const = 0;
  // Describes the inode of `name`, which may be "." or "..". It lasts through a reboot, and changes if the file is
  // written, moved or replaced. It is empty if there is no such file.
  [[nodiscard]] virtual std::string get_change_stamp(const std::string& name) const = 0;
  // Describes when the file `name` was created, which no write changes. It is empty if there is no such file.
  [[nodiscard]] virtual std::string get_birth_stamp(const std::string& name) const = 0;
  // Both are durable when they return, and do nothing if there is no file `name`.
  virtual void rename_file(const std::string& name, const std::string& new_name) = 0;
  virtual void remove_file(const std::string& name) = 0;

  // The free space, which does not include the reserve.
  [[nodiscard]] virtual std::uint64_t get_available_bytes() const = 0;

  // The reserve is space that the store holds back, so that it can still commit deletions on a full file system.
  // Returns whether the reserve now has `size` bytes. Neither throws.
  virtual bool allocate_reserve(std::uint64_t size) = 0;
  virtual void release_reserve() = 0;
  [[nodiscard]] virtual std::uint64_t get_reserve_bytes() const = 0;
  // Makes the first `size` bytes of the reserve the closed database's log, which must hold nothing that the database
  // lacks, and releases the rest. No other program can take that space in between.
  virtual void replace_log_with_reserve(std::uint64_t size) = 0;
};

}  // namespace kestrel
