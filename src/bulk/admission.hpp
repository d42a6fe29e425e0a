// Decides whether the outbox confirms a new message.
#pragma once

#include "bulk/store_context.hpp"

namespace kestrel {

// An upper bound on what the frames of a small message add to its payload.
inline constexpr std::uint64_t kFrameBytesPerMessage = 64;

constexpr double get_channel_bytes(const MessageTotals& totals) {
  return static_cast<double>(totals.bytes + totals.count * kFrameBytesPerMessage);
}

struct Backlog {
  MessageTotals peer_messages;
  MessageTotals stream_messages;
  double rate = 0;            // Bytes per second, or 0 if the peer is unreachable or the rate is unknown.
  bool is_contended = false;  // Other senders share the links.
};

// As BulkStatus::outbox_fill_ratio.
double get_outbox_fill_ratio(const StoreContext& context);
// The cost of new messages that the file system leaves for the outbox.
std::uint64_t get_outbox_disk_bytes(const StoreContext& context);

// Counts a refusal in `context.counters`.
BulkResult<> admit_message(StoreContext& context, std::uint64_t size, const Backlog& backlog);

// Makes StoreContext::max_outbox_cost exact if it limits the outbox, which reads every row.
void update_max_outbox_cost(StoreContext& context);

}  // namespace kestrel
