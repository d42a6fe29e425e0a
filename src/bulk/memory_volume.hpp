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
  [[nodiscard]] std::uint64_t get_used_bytes() const;

  // `injector` decides the outcome of each operation. Truncation and deletion count as writes.
  void set_fault_injector(std::function<DiskOutcome(DiskOperation)> injector);

  // Each write since its file's last sync survives with `survival_probability`.
  void drop_unsynced_writes(SeededRandom& random, double survival_probability);

  [[nodiscard]] Snapshot take_snapshot() const;
  void restore_snapshot(const Snapshot& snapshot);

  Result<> prepare_directory() override { return {}; }
  Result<> reload_log() override;
  [[nodiscard]] std::string get_database_path() const override { return "store.db"; }
  [[nodiscard]] const char* get_vfs_name() const override;
  [[nodiscard]] std::uint64_t get_available_bytes() const override;
  bool allocate_reserve(std::uint64_t size) override;
  void release_reserve() override;
  Result<std::string> quarantine_database() override;

 private:
  struct FileSystem;
  std::unique_ptr<FileSystem> file_system_;
};

}  // namespace kestrel
