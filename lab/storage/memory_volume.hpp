// A volume in memory, for simulations: an SQLite VFS that tracks which writes have been synced.
//
// To simulate a kill, destroy the BulkCore and build another on the same volume. Between the two, drop_unsynced_writes
// makes it a power loss, and restore_snapshot a rollback or, with an empty snapshot, a wipe.
#pragma once

#include <functional>
#include <map>
#include <memory>

#include "base/random.hpp"
#include "bulk/volume.hpp"

namespace kestrel {

enum class DiskOperation : std::uint8_t { kRead, kWrite, kSync };
// kFailAndMarkClean differs from kFail only for a sync. As on Linux, the writes stay readable from the page cache, and
// no later sync stores them.
enum class DiskOutcome : std::uint8_t { kSucceed, kFail, kFailAndMarkClean, kIgnore };

class MemoryVolume final : public Volume {
 public:
  using Snapshot = std::map<std::string, Bytes>;  // File contents by name.

  MemoryVolume();
  ~MemoryVolume() override;

  void set_capacity(std::uint64_t bytes);
  // As on Btrfs, a write then needs free space also where the file has some.
  void enable_copy_on_write();
  [[nodiscard]] std::uint64_t get_used_bytes() const;

  // `injector` decides the outcome of each operation. Truncation, renaming and deletion count as writes.
  void set_fault_injector(std::function<DiskOutcome(DiskOperation)> injector);

  // Reads of the 4 KiB block that holds `offset` fail until it is written.
  void make_block_unreadable(const std::string& name, std::size_t offset);

  // Each write since its file's last sync survives with `survival_probability`.
  void drop_unsynced_writes(SeededRandom& random, double survival_probability);

  [[nodiscard]] Snapshot take_snapshot() const;
  // As a copy of the files, which changes their inodes.
  void restore_snapshot(const Snapshot& snapshot);
  // An image of the whole disk, which unlike a copy of the files keeps their stamps.
  struct Image {
    Snapshot files;
    std::uint64_t stamp = 0;
  };
  [[nodiscard]] Image take_image() const;
  void restore_image(const Image& image);
  // As a copy that only the page cache holds: a power loss leaves each file empty until it is synced.
  void restore_unsynced_snapshot(const Snapshot& snapshot);

  void prepare_directory() override {}
  void reload_log() override;
  [[nodiscard]] std::string get_path(const std::string& name) const override { return name; }
  [[nodiscard]] const char* get_vfs_name(StoreAccess access) const override;
  std::unique_ptr<VolumeFile> open_file(const std::string& name, StoreAccess access) override;
  [[nodiscard]] std::uint64_t find_file_id(const std::string& name) const override;
  [[nodiscard]] std::string get_change_stamp(const std::string& name) const override;
  [[nodiscard]] std::string get_birth_stamp(const std::string& name) const override;
  void rename_file(const std::string& name, const std::string& new_name) override;
  void remove_file(const std::string& name) override;
  [[nodiscard]] std::uint64_t get_available_bytes() const override;
  bool allocate_reserve(std::uint64_t size) override;
  void release_reserve() override;
  [[nodiscard]] std::uint64_t get_reserve_bytes() const override;
  void replace_log_with_reserve(std::uint64_t size) override;

 private:
  struct FileSystem;
  std::unique_ptr<FileSystem> file_system_;
};

}  // namespace kestrel
