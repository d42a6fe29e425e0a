// The state that the mailboxes of all peers share while the store is open.
#pragma once

#include <algorithm>

#include "base/random.hpp"
#include "bulk/settings.hpp"
#include "bulk/store.hpp"

namespace kestrel {

inline constexpr std::uint64_t kMaxMessageCost = get_message_cost(kMaxMessageBytes);
// While the disk is nearly full, a batch ends after this many page writes, so that its commit fits the reserve.
inline constexpr std::uint64_t kLowSpaceBatchPageCount = 128;
inline constexpr std::size_t kMessagesPerBatchCheck = 16;

struct StoreContext {
  Store& store;
  const BulkSettings& settings;
  RandomSource& random;
  BulkCounters& counters;
  bool is_read_only;

  TimePoint now{};
  Duration clock_offset{};  // Store time minus monotonic time.
  // As in StoreHeader.
  std::uint64_t next_key = 1;
  Duration downtime{};
  std::uint64_t recovery_key = 0;
  std::uint64_t lost_count = 0;
  StoreHistory history;
  std::uint32_t boot_hash = 0;
  Duration wall_time{};  // At `now`.
  // The wall clock minus the store time at the last commit before the store was opened, if that is known.
  std::optional<Duration> initial_wall_offset;
  TimePoint start_time{};         // When this process first opened the store.
  bool has_clock_lagged = false;  // As in RunRecord.

  std::size_t peer_count = 0;
  BulkUsage usage;
  std::uint64_t partial_cost = 0;      // Of messages that are being received, at their full size.
  std::uint64_t inbox_name_bytes = 0;  // Of the peer's and the stream's name, for each message of the inboxes.
  std::uint64_t disk_budget = 0;       // The payload bytes that the file system can take in this transaction.
  std::uint64_t unwritten_bytes =
      0;  // The rest of the messages that are being received, to which disk_budget is promised.
  std::uint64_t max_outbox_cost = kMaxMessageCost;  // An upper bound on the cost of each outbox message.
  bool is_max_outbox_cost_outdated = true;
  bool has_reserve = false;
  // In this transaction.
  std::size_t batch_message_count = 0;
  std::uint64_t batch_page_count = 0;

  [[nodiscard]] Duration get_store_time() const { return now.time_since_epoch() + clock_offset; }
  // Store time without the time between boots, which a wrong wall clock can overstate.
  [[nodiscard]] Duration get_uptime() const { return get_store_time() - downtime; }
  [[nodiscard]] TimePoint to_monotonic_time(Duration store_time) const { return TimePoint{store_time - clock_offset}; }

  // It changes only by a step of the wall clock.
  [[nodiscard]] Duration get_boot_wall_time() const { return wall_time - now.time_since_epoch(); }
  [[nodiscard]] bool is_rollback_recent() const {
    return history.rollback_key != 0 && get_uptime() < history.rollback_uptime + kUnknownStreamGapTime;
  }
  // For BulkEnvironment::save_sent_sequence. A recovery changes the tags, since it may follow runs that saved nothing.
  [[nodiscard]] std::uint64_t get_sent_tag(std::uint64_t epoch_id) const { return epoch_id + (recovery_key << 32); }
  [[nodiscard]] bool may_have_lost_posts() const { return lost_count > 0 || is_rollback_recent(); }
  // Whether a start without proof of a current store has followed the creation of `key`. An upgrade from format 1
  // within one boot is the only recovery that has such proof.
  [[nodiscard]] bool may_have_lost_posts_after(std::uint64_t key) const {
    return key < recovery_key && (history.trusted_key != 0 || downtime != Duration{});
  }

  [[nodiscard]] std::uint64_t get_used_bytes() const {
    return get_outbox_cost(usage) + get_total_cost(usage.inbox) + partial_cost;
  }
  [[nodiscard]] std::uint64_t get_free_bytes() const {
    return std::min(subtract_saturating(settings.max_bytes, get_used_bytes()), get_free_disk_bytes());
  }

  [[nodiscard]] std::uint64_t get_free_disk_bytes() const { return subtract_saturating(disk_budget, unwritten_bytes); }
  [[nodiscard]] bool is_disk_nearly_full() const { return disk_budget < 2 * kMaxMessageCost; }

  // Counts a message that a batch has changed. Returns whether the rest of the batch must wait for the next commit.
  bool count_batch_message() {
    if (is_disk_nearly_full() && ++batch_message_count % kMessagesPerBatchCheck == 0) {
      const std::uint64_t page_count = store.get_database().spill_pages();
      // The first reading includes earlier transactions.
      if (batch_message_count > kMessagesPerBatchCheck) batch_page_count += page_count;
    }
    return batch_page_count >= kLowSpaceBatchPageCount;
  }

  void charge_disk(std::uint64_t size) { disk_budget = subtract_saturating(disk_budget, size); }

  void write_payload(std::uint64_t payload_key, std::uint64_t offset, ByteView bytes) {
    store.get_payloads().write_payload(payload_key, offset, bytes);
    charge_disk(bytes.size());
  }
};

}  // namespace kestrel
