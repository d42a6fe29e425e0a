// The payload file: an array of slots, each of which holds one large chunk. A chunk is written here once, where the
// database would write it to its log and then to its pages. Every method throws StoreError if it fails.
//
// A slot is synced before the commit that refers to it, and is reused only after the commit that frees it.
#pragma once

#include <set>

#include "bulk/database.hpp"
#include "bulk/volume.hpp"

namespace kestrel {

inline constexpr std::size_t kSlotBytes = std::size_t{32} << 10;

class SlotFile {
 public:
  SlotFile(Database& database, Volume& volume, StoreAccess access);

  // Returns the slot that now holds `bytes`.
  std::uint64_t write_slot(ByteView bytes);
  // Returns false if the file ends before `output` is full.
  bool read_slot(std::uint64_t slot, MutableByteView output) { return file_->read_bytes(slot * kSlotBytes, output); }
  void free_slot(std::uint64_t slot) { freed_slots_.push_back(slot); }
  // Takes a slot that another database has written.
  void claim_slot(std::uint64_t slot) { set_slot_state(slot, SlotState::kUsed); }

  // Must directly precede each commit.
  void prepare_commit();

  // The disk space of the free slots, and of all slots.
  [[nodiscard]] std::uint64_t get_free_bytes() const { return free_count_ * kSlotBytes; }
  [[nodiscard]] std::uint64_t get_file_bytes() const { return states_.size() * kSlotBytes; }
  // Returns up to `max_bytes` of the last free slots to the file system.
  void release_free_slots(std::uint64_t max_bytes);

 private:
  enum class SlotState : std::uint8_t { kHole, kFree, kUsed };

  void load_slot_map();
  void set_slot_state(std::uint64_t slot, SlotState state);

  Database& database_;
  std::unique_ptr<VolumeFile> file_;
  std::vector<SlotState> states_;
  std::uint64_t free_count_ = 0;
  std::uint64_t first_unused_slot_ = 0;  // Every earlier slot is used.
  std::vector<std::uint64_t> freed_slots_;
  std::set<std::uint64_t> modified_map_keys_;
  bool has_unsynced_writes_ = false;
};

}  // namespace kestrel
