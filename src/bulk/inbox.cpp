#include "bulk/inbox.hpp"

namespace kestrel {
namespace {

// Twice the sender's limit, which leaves room for the epochs of a store that the sender has lost.
constexpr std::size_t kMaxInboundEpochCount = 2048;
// Skipped ranges outlive the sender's record of them, in case the sender returns with an old disk.
constexpr std::size_t kKeptSkippedRangeCount = 16;

std::uint64_t get_partial_cost(const PartialMessage& partial) {
  return partial.payload_key == 0 ? 0 : get_message_cost(partial.size);
}

}  // namespace

void Inbox::restore_epoch(Epoch epoch) {
  partial_cost_ += get_partial_cost(epoch.inbound.partial);
  context_.partial_cost += get_partial_cost(epoch.inbound.partial);
  if (epoch.usage.inbox.count > 0) readable_streams_.insert(epoch.stream);
  epochs_.restore_epoch(std::move(epoch));
}

std::uint64_t Inbox::get_used_bytes() const { return get_total_cost(epochs_.get_usage().inbox) + partial_cost_; }

BulkResult<std::optional<InboxMessage>> Inbox::read_message(const std::string& stream, std::size_t max_size) {
  for (const Epoch* epoch : epochs_.get_stream_epochs(stream)) {
    if (epoch->usage.inbox.count == 0) continue;
    const MessageRow row = load_first_message(*epoch);
    if (row.size > max_size) {
      return tl::unexpected(BulkError{BulkErrorCode::kTooLarge,
                                      fmt::format("the message has {} bytes, and max_size is {}", row.size, max_size)});
    }
    InboxMessage message{epoch->get_message_id(row), Bytes(row.size), row.expired_count, row.follows_gap};
    context_.store.read_payload(row.payload_key, 0, message.payload);
    return message;
  }
  return std::nullopt;
}

void Inbox::acknowledge_message(Epoch& epoch, const MessageRow& row) {
  epochs_.delete_message(epoch, row);
  consumed_ids_.insert(epoch.id);
}

std::uint64_t Inbox::get_consumed_sequence(const Epoch& epoch) {
  return epoch.usage.inbox.count == 0 ? epoch.resolved_sequence : load_first_message(epoch).sequence - 1;
}

Result<Epoch*> Inbox::apply_watermarks(const EpochFrame& frame) {
  Epoch* epoch = epochs_.find_epoch(frame.epoch);
  if (epoch == nullptr) {
    if (epochs_.get_epoch_count() >= kMaxInboundEpochCount) return make_error("too many epochs");
    const auto earlier = epochs_.get_stream_epochs(frame.stream);
    const bool has_gap = !earlier.empty() && (frame.predecessor.epoch != earlier.back()->id ||
                                              frame.predecessor.sequence < earlier.back()->last_sequence);
    epoch = &epochs_.create_epoch(frame.epoch, frame.stream);
    epoch->inbound.has_gap = has_gap;
  }
  if (epoch->stream != frame.stream) return make_error("an epoch changed its stream");
  epoch->last_sequence = std::max(epoch->last_sequence, frame.last_sequence);
  epochs_.mark_modified(*epoch);

  discard_consumed_messages(*epoch, frame.consumed_sequence);
  const bool is_behind = epoch->resolved_sequence < frame.consumed_sequence;
  if (is_behind || frame.last_sequence <= epoch->resolved_sequence) discard_partial_message(*epoch);
  if (is_behind) epoch->resolved_sequence = frame.consumed_sequence;

  std::vector<SequenceRange>& ranges = epoch->inbound.skipped_ranges;
  while (ranges.size() > kKeptSkippedRangeCount && ranges.front().last <= frame.resolved_sequence) {
    ranges.erase(ranges.begin());
  }
  return epoch;
}

void Inbox::defer_watermarks(const EpochFrame& frame) {
  const Epoch* epoch = epochs_.find_epoch(frame.epoch);
  if (epoch == nullptr || !has_consumed_message(*epoch, frame.consumed_sequence)) return;
  std::uint64_t& sequence = pending_watermarks_[frame.epoch];
  sequence = std::max(sequence, frame.consumed_sequence);
}

void Inbox::apply_pending_watermarks() {
  for (const auto& [id, consumed_sequence] : pending_watermarks_) {
    if (Epoch* epoch = epochs_.find_epoch(id)) discard_consumed_messages(*epoch, consumed_sequence);
  }
}

void Inbox::begin_message(Epoch& epoch, std::uint64_t size) {
  discard_partial_message(epoch);
  set_partial_message(epoch, {.payload_key = context_.next_key++, .size = size});
  epoch.last_sequence = std::max(epoch.last_sequence, epoch.resolved_sequence + 1);
}

void Inbox::append_fragment(Epoch& epoch, ByteView bytes) {
  PartialMessage& partial = epoch.inbound.partial;
  context_.write_payload(partial.payload_key, partial.offset, bytes);
  partial.offset += bytes.size();
  epochs_.mark_modified(epoch);
}

void Inbox::commit_message(Epoch& epoch, MessageId origin) {
  MessageRow row{.sequence = ++epoch.resolved_sequence,
                 .origin = origin,
                 .payload_key = epoch.inbound.partial.payload_key,
                 .size = epoch.inbound.partial.size,
                 .state = RowState::kReceived};
  for (Epoch* earlier : epochs_.get_stream_epochs(epoch.stream)) {
    if (earlier->key > epoch.key) break;
    InboundProgress& progress = earlier->inbound;
    if (progress.expired_count == 0 && !progress.has_gap) continue;
    row.expired_count += std::exchange(progress.expired_count, 0);
    row.follows_gap |= std::exchange(progress.has_gap, false);
    epochs_.mark_modified(*earlier);
  }
  set_partial_message(epoch, {});
  epochs_.insert_message(epoch, row);
  readable_streams_.insert(epoch.stream);
  ++context_.counters.received.count;
  context_.counters.received.bytes += row.size;
}

void Inbox::discard_partial_message(Epoch& epoch) {
  if (epoch.inbound.partial.payload_key == 0) return;
  context_.store.delete_payload(epoch.inbound.partial.payload_key);
  set_partial_message(epoch, {});
}

Result<> Inbox::skip_messages(Epoch& epoch, std::uint64_t last_sequence) {
  discard_partial_message(epoch);
  std::vector<SequenceRange>& ranges = epoch.inbound.skipped_ranges;
  if (!ranges.empty() && ranges.back().last == epoch.resolved_sequence) {
    ranges.back().last = last_sequence;
  } else if (ranges.size() < kMaxSkippedRangeCount) {
    ranges.push_back({epoch.resolved_sequence + 1, last_sequence});
  } else {
    return make_error("too many skipped ranges");
  }
  epoch.inbound.expired_count += last_sequence - epoch.resolved_sequence;
  context_.counters.inbox_expired_count += last_sequence - epoch.resolved_sequence;
  epoch.resolved_sequence = last_sequence;
  epoch.last_sequence = std::max(epoch.last_sequence, last_sequence);
  epochs_.mark_modified(epoch);
  return {};
}

// This node is behind the sender's consumed watermark only after a wipe or a rollback.
bool Inbox::has_consumed_message(const Epoch& epoch, std::uint64_t consumed_sequence) {
  return epoch.usage.inbox.count > 0 && get_consumed_sequence(epoch) < consumed_sequence;
}

void Inbox::discard_consumed_messages(Epoch& epoch, std::uint64_t consumed_sequence) {
  while (has_consumed_message(epoch, consumed_sequence)) epochs_.delete_message(epoch, load_first_message(epoch));
}

MessageRow Inbox::load_first_message(const Epoch& epoch) {
  const std::vector<MessageRow> rows = context_.store.load_messages(epoch.key, {0, kMaxSequence}, 1);
  if (rows.empty()) throw StoreError(StoreFailure::kCorrupt, fmt::format("epoch key {} has lost its rows", epoch.key));
  return rows.front();
}

void Inbox::set_partial_message(Epoch& epoch, PartialMessage partial) {
  for (std::uint64_t* total : {&partial_cost_, &context_.partial_cost}) {
    *total = *total - get_partial_cost(epoch.inbound.partial) + get_partial_cost(partial);
  }
  epoch.inbound.partial = partial;
  epochs_.mark_modified(epoch);
}

}  // namespace kestrel
