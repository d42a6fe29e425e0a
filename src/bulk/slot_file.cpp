#include "bulk/slot_file.hpp"

#include <fmt/core.h>

#include "bulk/checksum.hpp"

namespace kestrel {
namespace {

// One row of slot_map has a bit for each of this many slots.
constexpr std::size_t kSlotsPerMapRow = 2048;

}  // namespace

SlotFile::SlotFile(Database& database, Volume& volume, StoreAccess access)
    : database_(database), file_(volume.open_file(kPayloadFileName, access)) {
  if (access == StoreAccess::kReadOnly) return;
  // A restored file may exist only in the page cache.
  file_->sync_data();
  load_slot_map();
}

// Which free slots are holes is not stored, so each is released once more after a start.
void SlotFile::load_slot_map() {
  free_count_ = (file_->get_size() + kSlotBytes - 1) / kSlotBytes;
  states_.assign(free_count_, SlotState::kFree);
  for (Query query = database_.start_query("SELECT key, checksum, bits FROM slot_map"); query.fetch_row();) {
    const std::uint64_t key = query.get_integer(0);
    const ByteView bits = query.get_blob(2);
    if (query.get_integer(1) != compute_checksum(key, bits) || key > UINT32_MAX) {
      report_corruption(fmt::format("row {} of the slot map has a wrong checksum", key));
    }
    for (std::size_t index = 0; index < 8 * bits.size(); ++index) {
      if ((bits[index / 8] >> index % 8 & 1) != 0) claim_slot(key * kSlotsPerMapRow + index);
    }
  }
  modified_map_keys_.clear();
}

std::uint64_t SlotFile::write_slot(ByteView bytes) {
  while (first_unused_slot_ < states_.size() && states_[first_unused_slot_] == SlotState::kUsed) ++first_unused_slot_;
  // A write that ends inside a page would make the kernel read that page first.
  std::array<std::uint8_t, kSlotBytes> padded_bytes;
  copy_bytes(bytes, padded_bytes);
  std::ranges::fill(std::span(padded_bytes).subspan(bytes.size()), 0);
  file_->write_bytes(first_unused_slot_ * kSlotBytes, padded_bytes);
  has_unsynced_writes_ = true;
  claim_slot(first_unused_slot_);
  return first_unused_slot_;
}

void SlotFile::prepare_commit() {
  if (std::exchange(has_unsynced_writes_, false)) file_->sync_data();
  for (const std::uint64_t slot : std::exchange(freed_slots_, {})) {
    set_slot_state(slot, SlotState::kFree);
    first_unused_slot_ = std::min(first_unused_slot_, slot);
  }
  for (const std::uint64_t key : std::exchange(modified_map_keys_, {})) {
    std::array<std::uint8_t, kSlotsPerMapRow / 8> bits{};
    const std::uint64_t first_slot = key * kSlotsPerMapRow;
    for (std::size_t index = 0; index < kSlotsPerMapRow && first_slot + index < states_.size(); ++index) {
      if (states_[first_slot + index] == SlotState::kUsed) bits[index / 8] |= 1 << index % 8;
    }
    database_.execute_statement("REPLACE INTO slot_map VALUES (?, ?, ?)", key, compute_checksum(key, ByteView(bits)),
                                ByteView(bits));
  }
}

void SlotFile::release_free_slots(std::uint64_t max_bytes) {
  const std::uint64_t kept_count = free_count_ - std::min(free_count_, max_bytes / kSlotBytes);
  const auto is_releasable = [&](std::uint64_t slot) {
    return free_count_ > kept_count && states_[slot] != SlotState::kUsed;
  };
  for (std::uint64_t end = states_.size(); end > 0 && free_count_ > kept_count;) {
    const std::uint64_t previous_count = free_count_;
    std::uint64_t start = end;
    for (; start > 0 && is_releasable(start - 1); --start) {
      if (std::exchange(states_[start - 1], SlotState::kHole) == SlotState::kFree) --free_count_;
    }
    if (start < end && end == states_.size()) {
      file_->truncate_to(start * kSlotBytes);
      states_.resize(start);
    } else if (free_count_ < previous_count) {
      file_->punch_hole(start * kSlotBytes, (end - start) * kSlotBytes);
    }
    end = std::min(start, end - 1);
  }
}

void SlotFile::set_slot_state(std::uint64_t slot, SlotState state) {
  if (slot >= states_.size()) states_.resize(slot + 1, SlotState::kHole);
  if (std::exchange(states_[slot], state) == SlotState::kFree) --free_count_;
  if (state == SlotState::kFree) ++free_count_;
  modified_map_keys_.insert(slot / kSlotsPerMapRow);
}

}  // namespace kestrel
