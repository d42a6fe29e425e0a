#include "bulk/admission.hpp"

#include <fmt/core.h>

namespace kestrel {
namespace {

// The backlog may take this fraction of the lifetime. A stream with little backlog may go further, since it does not
// wait behind the others. Both must be below the share that BulkSender gives to urgent messages.
constexpr double kMaxBacklogFraction = 0.5;
constexpr double kShortStreamFraction = 1.0 / 32;
constexpr double kMaxShortStreamBacklogFraction = 0.75;
// A share of a medium can fall to a small part of itself, so beside other senders a stream is refused once this
// fraction of the lifetime is waiting, or kMinContendedBacklogTime if that is more.
constexpr double kMaxContendedBacklogFraction = 1.0 / 16;
constexpr Duration kMinContendedBacklogTime = 30s;

// Two nodes whose outboxes filled their stores could never receive from each other.
std::uint64_t get_outbox_limit(std::uint64_t max_bytes) {
  return max_bytes - std::min(max_bytes / 4, 2 * kMaxMessageCost);
}

std::uint64_t get_outbox_free_bytes(const StoreContext& context) {
  const std::uint64_t max_bytes = context.settings.max_bytes;
  return std::min(subtract_saturating(max_bytes, context.get_used_bytes()),
                  subtract_saturating(get_outbox_limit(max_bytes), get_outbox_cost(context.usage)));
}

// Returns the cost that the outbox must leave free with a new message of `cost`, or 0 if it does leave that. It is that
// of its largest message, so that of two full nodes the one with the larger message can receive all of the other's.
std::uint64_t get_missing_headroom(const StoreContext& context, std::uint64_t cost) {
  const std::uint64_t headroom = subtract_saturating(context.settings.max_bytes, get_outbox_cost(context.usage) + cost);
  const std::uint64_t max_cost = std::max(context.max_outbox_cost, cost);
  return max_cost > headroom ? max_cost : 0;
}

}  // namespace

void update_max_outbox_cost(StoreContext& context) {
  const std::uint64_t max_bytes = context.settings.max_bytes;
  context.max_outbox_cost = std::min(context.max_outbox_cost, get_outbox_cost(context.usage));
  // Otherwise the outbox limit leaves enough, whatever the exact cost is.
  const bool is_limiting = context.max_outbox_cost > max_bytes - get_outbox_limit(max_bytes);
  if (is_limiting && !context.is_read_only && std::exchange(context.is_max_outbox_cost_outdated, false)) {
    context.max_outbox_cost = std::min(get_message_cost(context.store.find_max_outbox_size()), kMaxMessageCost);
  }
}

// To keep receiving, the outbox also leaves disk space: an eighth of its cost, and at least that of its mean message,
// so that of two full nodes the one with the larger messages can receive. It also leaves what its rows gain by a retry.
std::uint64_t get_outbox_disk_bytes(const StoreContext& context) {
  constexpr std::uint64_t kGrowthBytesPerMessage = 48;
  const std::uint64_t message_count = count_messages(context.usage) - context.usage.inbox.count;
  const std::uint64_t inbox_bytes =
      std::min(get_outbox_cost(context.usage) / std::clamp<std::uint64_t>(message_count, 1, 8), kMaxMessageCost);
  return subtract_saturating(context.get_free_disk_bytes(), inbox_bytes + message_count * kGrowthBytesPerMessage);
}

double get_outbox_fill_ratio(const StoreContext& context) {
  const auto get_payload_bytes = [](std::uint64_t cost) {
    return static_cast<double>(subtract_saturating(cost, kMessageOverheadBytes));
  };
  const double limit = std::max(get_payload_bytes(get_outbox_limit(context.settings.max_bytes)), 1.0);
  const std::uint64_t headroom = std::max(context.max_outbox_cost, get_message_cost(1));
  const std::uint64_t free_bytes =
      subtract_saturating(context.settings.max_bytes, get_outbox_cost(context.usage) + headroom);
  return 1 - get_payload_bytes(std::min(get_outbox_free_bytes(context), free_bytes)) / limit;
}

BulkResult<> admit_message(StoreContext& context, std::uint64_t size, const Backlog& backlog) {
  const std::uint64_t cost = get_message_cost(size);
  const std::uint64_t max_bytes = context.settings.max_bytes;
  const bool is_disk_full = cost > get_outbox_disk_bytes(context);
  if (is_disk_full || cost > get_outbox_free_bytes(context)) {
    ++context.counters.storage_refusal_count;
    return tl::unexpected(BulkError{
        BulkErrorCode::kStorageFull,
        is_disk_full
            ? fmt::format("the file system has no space for a message of {} bytes", size)
            : fmt::format("no space for a message of {} bytes: the store holds {} bytes, bulk.max_bytes is {}, and "
                          "the outbox may use {}",
                          size, context.get_used_bytes(), max_bytes, get_outbox_limit(max_bytes))});
  }

  update_max_outbox_cost(context);
  if (const std::uint64_t headroom = get_missing_headroom(context, cost); headroom > 0) {
    ++context.counters.storage_refusal_count;
    return tl::unexpected(BulkError{
        BulkErrorCode::kStorageFull,
        fmt::format("no space for a message of {} bytes: the outbox holds {} bytes, bulk.max_bytes is {}, and {} must "
                    "stay free to receive a message as large as the outbox's largest",
                    size, get_outbox_cost(context.usage), max_bytes, headroom)});
  }

  const double capacity = backlog.rate * to_seconds(context.settings.lifetime);
  const bool is_short_stream =
      get_channel_bytes(backlog.stream_messages) + static_cast<double>(size) <= capacity * kShortStreamFraction;
  const double limit = capacity * (is_short_stream ? kMaxShortStreamBacklogFraction : kMaxBacklogFraction);
  const double backlog_bytes = get_channel_bytes(backlog.peer_messages) + static_cast<double>(size);
  const double contended_limit =
      std::max(capacity * kMaxContendedBacklogFraction, backlog.rate * to_seconds(kMinContendedBacklogTime));
  const bool is_exempt =
      is_short_stream && get_channel_bytes(backlog.stream_messages) <= contended_limit * kShortStreamFraction;
  const bool exceeds_share =
      backlog.is_contended && !is_exempt && get_channel_bytes(backlog.peer_messages) > contended_limit;
  if (backlog.rate > 0 && (backlog_bytes > limit || exceeds_share)) {
    ++context.counters.backlog_refusal_count;
    return tl::unexpected(BulkError{
        BulkErrorCode::kBacklogFull,
        fmt::format("a backlog of {:.0f} bytes at {:.0f} bytes/s{} might not arrive within the lifetime of {} s",
                    backlog_bytes, backlog.rate, backlog.is_contended ? " beside other senders" : "",
                    to_seconds(context.settings.lifetime))});
  }
  return {};
}

}  // namespace kestrel
