// The state that the mailboxes of all peers share while the store is open.
#pragma once

#include <algorithm>

#include "base/random.hpp"
#include "bulk/settings.hpp"
#include "bulk/store.hpp"

namespace kestrel {

inline constexpr std::uint64_t kMaxMessageCost = get_message_cost(kMaxMessageBytes);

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

  std::size_t peer_count = 0;
  BulkUsage usage;
  std::uint64_t partial_cost = 0;  // Of messages that are being received, at their full size.
  std::uint64_t disk_budget = 0;   // The payload bytes that the file system can take in this transaction.

  [[nodiscard]] Duration get_store_time() const { return now.time_since_epoch() + clock_offset; }
  // Store time without the time between boots, which a wrong wall clock can overstate.
  [[nodiscard]] Duration get_uptime() const { return get_store_time() - downtime; }
  [[nodiscard]] TimePoint to_monotonic_time(Duration store_time) const { return TimePoint{store_time - clock_offset}; }

  [[nodiscard]] std::uint64_t get_used_bytes() const {
    return get_outbox_cost(usage) + get_total_cost(usage.inbox) + partial_cost;
  }
  [[nodiscard]] std::uint64_t get_free_bytes() const {
    return std::min(subtract_saturating(settings.max_bytes, get_used_bytes()), disk_budget);
  }

  void write_payload(std::uint64_t payload_key, std::uint64_t offset, ByteView bytes) {
    store.get_payloads().write_payload(payload_key, offset, bytes);
    disk_budget = subtract_saturating(disk_budget, bytes.size());
  }
};

}  // namespace kestrel
