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
  double rate = 0;  // Bytes per second, or 0 if the peer is unreachable or the rate is unknown.
};

// Counts a refusal in `context.counters`.
BulkResult<> admit_message(StoreContext& context, std::uint64_t size, const Backlog& backlog);

}  // namespace kestrel
