#include "bulk/outbox.hpp"

namespace kestrel {
namespace {

// A finished epoch answers state queries, and tells a receiver with an old disk what it has already consumed.
constexpr std::size_t kKeptEpochCount = 256;
constexpr Duration kMinExpiryInterval = 1s;

}  // namespace

void Outbox::restore_epoch(Epoch epoch) {
  epoch.outbound.sent_sequence = epoch.last_sequence;
  if (epoch.usage.stored.count > 0 && !context_.is_read_only) expiry_timeout_ = context_.now;
  epochs_.restore_epoch(std::move(epoch));
}

std::optional<MessageId> Outbox::append_message(const std::string& stream, ByteView payload) {
  Epoch* epoch = open_current_epoch(stream);
  if (epoch == nullptr) return std::nullopt;
  const MessageRow row{.payload_key = context_.next_key++, .size = payload.size()};
  context_.write_payload(row.payload_key, 0, payload);
  append_row(*epoch, row);
  ++context_.counters.posted.count;
  context_.counters.posted.bytes += payload.size();
  return MessageId{epoch->id, epoch->last_sequence};
}

bool Outbox::retry_message(Epoch& epoch, const MessageRow& row) {
  // Until the receiver has skipped the message, a second copy could be a duplicate.
  if (row.state != RowState::kExpired) {
    epochs_.set_message_state(epoch, row, RowState::kRetryPending);
    return true;
  }
  Epoch* current = open_current_epoch(epoch.stream);
  if (current == nullptr) return false;
  epochs_.detach_message(epoch, row);
  append_row(*current, {.origin = epoch.get_message_id(row), .payload_key = row.payload_key, .size = row.size});
  return true;
}

void Outbox::purge_message(Epoch& epoch, const MessageRow& row) {
  const MessageId id = epoch.get_message_id(row);
  if (Epoch* origin = epochs_.find_epoch(id.epoch)) {
    origin->outbound.purged_sequence = std::max(origin->outbound.purged_sequence, id.sequence);
    epochs_.mark_modified(*origin);
  }
  epochs_.delete_message(epoch, row);
}

bool Outbox::is_acknowledged(const std::string& stream, MessageId id) {
  const Epoch* epoch = epochs_.find_epoch(id.epoch);
  return epoch != nullptr && epoch->stream == stream && id.sequence > epoch->outbound.purged_sequence &&
         id.sequence <= epoch->last_sequence;
}

void Outbox::mark_delivered(Epoch& epoch, const MessageRow& row) {
  epochs_.set_message_state(epoch, row, RowState::kDelivered);
  ++context_.counters.delivered.count;
  context_.counters.delivered.bytes += row.size;
}

void Outbox::mark_skipped(Epoch& epoch, const MessageRow& row) {
  if (row.state == RowState::kExpired) return;
  if (row.state == RowState::kStored || row.state == RowState::kDelivered) ++context_.counters.outbox_expired_count;
  epochs_.set_message_state(epoch, row, RowState::kExpired);
  if (row.state != RowState::kRetryPending) return;
  MessageRow expired_row = row;
  expired_row.state = RowState::kExpired;
  retry_message(epoch, expired_row);
}

void Outbox::expire_messages() {
  if (context_.now < expiry_timeout_) return;
  TimePoint next_expiry = kNever;
  std::size_t budget = kMessageBatchCount;
  for (const auto& [stream, epochs] : epochs_.get_streams()) {
    for (Epoch* epoch : epochs) {
      std::uint64_t& sequence = epoch->outbound.overdue_sequence;
      sequence = std::max(sequence, epoch->resolved_sequence);
      for (; sequence < epoch->last_sequence && epoch->usage.stored.count > 0; ++sequence) {
        if (budget == 0) return;
        const auto row = context_.store.find_message(epoch->key, sequence + 1);
        if (row && row->state == RowState::kStored) {
          if (row->expiry_time > context_.get_store_time()) {
            next_expiry = std::min(next_expiry, context_.to_monotonic_time(row->expiry_time));
            break;
          }
          epochs_.set_message_state(*epoch, *row, RowState::kOverdue);
          ++context_.counters.outbox_expired_count;
        }
        --budget;
      }
    }
  }
  expiry_timeout_ = std::max(next_expiry, context_.now + kMinExpiryInterval);
}

Epoch* Outbox::open_current_epoch(const std::string& stream) {
  const auto previous = epochs_.get_stream_epochs(stream);
  if (!previous.empty() && previous.back()->outbound.is_current) return previous.back();
  const MessageId predecessor =
      previous.empty() ? MessageId{} : MessageId{previous.back()->id, previous.back()->last_sequence};

  // At the limit, an epoch whose messages have all been purged is evicted although the receiver has not been told.
  const bool is_at_limit = epochs_.get_epoch_count() >= kMaxOutboundEpochCount;
  const auto is_idle = [&](const Epoch& epoch) {
    return is_at_limit || epoch.outbound.consumed_sequence == epoch.last_sequence;
  };
  for (const std::uint64_t id : epochs_.evict_epochs(is_at_limit ? 0 : kKeptEpochCount, is_idle)) {
    if (evicted_ids_.size() < kMaxOutboundEpochCount) evicted_ids_.push_back(id);
  }
  if (epochs_.get_epoch_count() >= kMaxOutboundEpochCount) return nullptr;

  std::uint64_t id = 0;
  while (id == 0 || epochs_.find_epoch(id) != nullptr) id = context_.random.draw_integer();
  Epoch& epoch = epochs_.create_epoch(id, stream);
  epoch.outbound.is_current = true;
  epoch.outbound.predecessor = predecessor;
  return &epoch;
}

void Outbox::append_row(Epoch& epoch, MessageRow row) {
  row.sequence = ++epoch.last_sequence;
  row.state = RowState::kStored;
  row.expiry_time = context_.get_store_time() + context_.settings.lifetime;
  epochs_.insert_message(epoch, row);
  expiry_timeout_ = std::min(expiry_timeout_, context_.now + context_.settings.lifetime);
  appended_ids_.insert(epoch.id);
}

}  // namespace kestrel
