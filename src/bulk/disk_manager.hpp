// Keeps the store within the file system's free space, and returns the space that it no longer needs.
#pragma once

#include "bulk/store_context.hpp"

namespace kestrel {

// For a full disk, while the store is closed: gives the reserve's space to the log, so that deletions can commit even
// if another program takes all free space. Throws StoreError if it fails.
void spend_reserve(Volume& volume);

class DiskManager {
 public:
  DiskManager(StoreContext& context, Volume& volume) : context_(context), volume_(volume) {}

  // Sets StoreContext::disk_budget, and allocates the reserve.
  void update_budget();
  void record_write();
  // At the start of a transaction: on a nearly full disk, turns padding into free pages for its acknowledgements.
  void spend_padding();

  // Inside a transaction: prunes old records and shrinks the database. Returns whether the clock should be saved.
  bool run_maintenance();
  // After the commit.
  void finish_maintenance();
  [[nodiscard]] TimePoint get_next_timeout() const { return next_timeout_; }

 private:
  void update_reserve();
  void prune_records();
  // Returns what acknowledging all messages of the inboxes can add to the database.
  [[nodiscard]] std::uint64_t get_acknowledgement_bytes() const;
  // Returns the part of that which the padding does not hold.
  std::uint64_t get_padding_deficit();
  void grow_padding();
  void shrink_padding();
  [[nodiscard]] bool is_space_low() const;

  StoreContext& context_;
  Volume& volume_;

  bool is_log_empty_ = false;
  bool should_flush_log_ = false;
  bool is_shrinking_ = false;
  TimePoint write_time_ = kDistantPast;
  TimePoint next_timeout_ = kDistantPast;
};

}  // namespace kestrel
