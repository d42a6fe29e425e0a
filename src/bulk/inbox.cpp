#include "bulk/inbox.hpp"

namespace kestrel {
namespace {

// Above the sender's limit, which leaves room for the epochs of a store that the sender has lost.
constexpr std::size_t kMaxInboundEpochCount = 2048;
// Skipped ranges outlive the sender's record of them, in case the sender returns with an old disk.
constexpr std::size_t kKeptSkippedRangeCount = 64;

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

void Inbox::finish_catch_up(const SyncReplyFrame& frame) {
  // The number falls if the sender has lost its own disk, and would then cover its new messages.
  const PeerRecord record{context_.recovery_key,
                          is_caught_up() ? std::min(record_.uncertain_number, frame.sent_number) : frame.sent_number};
  if (std::exchange(record_, record) != record) context_.store.save_peer(epochs_.get_peer(), record);
}

// A second copy is kept until the first is acknowledged, so that the sender keeps its payload for as long.
bool Inbox::discard_duplicates(const std::string& stream) {
  bool has_discarded = false;
  for (auto first = find_first_message(stream); first && is_duplicate(*first->epoch, first->row);) {
    const MessageLocation duplicate = *first;
    delete_message(*duplicate.epoch, duplicate.row);
    has_discarded = true;
    first = find_first_message(stream);
    if (first) {
      MessageRow row = first->row;
      row.expired_count += duplicate.row.expired_count;
      row.follows_gap |= duplicate.row.follows_gap;
      epochs_.replace_message(*first->epoch, std::exchange(first->row, row), row);
    } else {
      duplicate.epoch->inbound.expired_count += duplicate.row.expired_count;
      duplicate.epoch->inbound.has_gap |= duplicate.row.follows_gap;
    }
  }
  return has_discarded;
}

BulkResult<std::optional<InboxMessage>> Inbox::read_message(const std::string& stream, std::size_t max_size) {
  const std::optional<MessageLocation> first = find_first_message(stream);
  if (!first) return std::nullopt;
  const MessageRow& row = first->row;
  if (row.size > max_size) {
    return tl::unexpected(BulkError{BulkErrorCode::kTooLarge,
                                    fmt::format("the message has {} bytes, and max_size is {}", row.size, max_size)});
  }
  const bool is_possible_repeat =
      may_be_in_lost_disk(row) ||
      (row.origin.epoch != 0 && find_first_copy(stream, row.origin) == FirstCopy::kForgotten);
  InboxMessage message{first->epoch->get_message_id(row), Bytes(row.size), row.expired_count, row.follows_gap,
                       is_possible_repeat};
  context_.store.get_payloads().read_payload(row.payload_key, 0, message.payload);
  return message;
}

void Inbox::acknowledge_message(Epoch& epoch, const MessageRow& row) {
  IdentityTables& identities = context_.store.get_identities();
  const StreamAddress address{epochs_.get_peer(), epoch.stream};
  if (row.key.name_hash != 0) identities.save_acknowledged_key(address, row.key, context_.get_uptime());
  // The epoch's watermarks record the acknowledgement of a first copy.
  if (row.origin.epoch != 0) identities.save_acknowledged_id(address, row.origin);
  delete_message(epoch, row);
}

void Inbox::acknowledge_absent_message(const std::string& stream, MessageId id) {
  const bool is_recovering = !is_caught_up() || record_.uncertain_number > 0;
  if (is_recovering && find_first_copy(stream, id) != FirstCopy::kAcknowledged) {
    context_.store.get_identities().save_acknowledged_id({epochs_.get_peer(), stream}, id);
  }
}

std::uint64_t Inbox::get_consumed_sequence(const Epoch& epoch) {
  return epoch.usage.inbox.count == 0 ? epoch.resolved_sequence : load_first_message(epoch).sequence - 1;
}

Result<Epoch*> Inbox::apply_watermarks(const EpochFrame& frame) {
  Epoch* epoch = epochs_.find_epoch(frame.epoch);
  if (epoch == nullptr) {
    if (epochs_.get_epoch_count() >= kMaxInboundEpochCount) return make_error("too many epochs");
    if (std::optional<Epoch> finished = epochs_.load_epoch(frame.epoch)) {
      epoch = &epochs_.restore_epoch(std::move(*finished));
    }
  }
  if (epoch == nullptr) {
    const auto earlier = epochs_.get_stream_epochs(frame.stream);
    const bool has_gap = !earlier.empty() && (frame.predecessor.epoch != earlier.back()->id ||
                                              frame.predecessor.sequence < earlier.back()->last_sequence);
    epoch = &epochs_.create_epoch(frame.epoch, frame.stream);
    epoch->inbound.has_gap = has_gap;
  }
  if (epoch->stream != frame.stream) return make_error("an epoch changed its stream");
  epoch->last_sequence = std::max(epoch->last_sequence, frame.last_sequence);
  epochs_.mark_modified(*epoch);

  InboundProgress& progress = epoch->inbound;
  const auto forget_up_to = [&](std::uint64_t sequence) {
    progress.forgotten_sequence = std::max(progress.forgotten_sequence, sequence);
  };
  // This node is behind the sender's consumed watermark only after a wipe or a rollback. The watermark does not say
  // which of its messages expired.
  if (get_consumed_sequence(*epoch) < frame.consumed_sequence) forget_up_to(frame.consumed_sequence);
  while (epoch->usage.inbox.count > 0 && get_consumed_sequence(*epoch) < frame.consumed_sequence) {
    epochs_.delete_message(*epoch, load_first_message(*epoch));
  }
  const bool is_behind = epoch->resolved_sequence < frame.consumed_sequence;
  if (is_behind || frame.last_sequence <= epoch->resolved_sequence) discard_partial_message(*epoch);
  if (is_behind) epoch->resolved_sequence = frame.consumed_sequence;

  if (std::exchange(progress.is_format_1, false)) forget_up_to(frame.consumed_sequence);
  std::vector<SequenceRange>& ranges = progress.skipped_ranges;
  // While the reader is slow, a range outlasts the sender's consumed watermark for as long as there is room.
  const auto is_discardable = [&](SequenceRange range) {
    return range.last <=
           (ranges.size() > kMaxSkippedRangeCount / 2 ? frame.resolved_sequence : frame.consumed_sequence);
  };
  while (ranges.size() > kKeptSkippedRangeCount && is_discardable(ranges.front())) {
    forget_up_to(ranges.front().last);
    ranges.erase(ranges.begin());
  }
  return epoch;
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

void Inbox::commit_message(Epoch& epoch, const BeginFrame& frame) {
  MessageRow row{.sequence = ++epoch.resolved_sequence,
                 .origin = frame.origin,
                 .key = frame.key,
                 .payload_key = epoch.inbound.partial.payload_key,
                 .size = epoch.inbound.partial.size,
                 .state = RowState::kReceived,
                 .posting_number = frame.posting_number};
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
  if (row.origin.epoch != 0 || row.key.name_hash != 0) discard_duplicates(epoch.stream);
  readable_streams_.insert(epoch.stream);
  ++context_.counters.received.count;
  context_.counters.received.bytes += row.size;
}

void Inbox::discard_partial_message(Epoch& epoch) {
  if (epoch.inbound.partial.payload_key == 0) return;
  context_.store.get_payloads().delete_payload(epoch.inbound.partial.payload_key);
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

Inbox::FirstCopy Inbox::find_first_copy(const std::string& stream, MessageId id) {
  const std::optional<Epoch> epoch = epochs_.load_epoch(id.epoch);
  if (!epoch || epoch->stream != stream || id.sequence > epoch->resolved_sequence) return FirstCopy::kAbsent;
  if (contains_sequence(epoch->inbound.skipped_ranges, id.sequence)) return FirstCopy::kSkipped;
  if (epoch->inbound.is_format_1 || id.sequence <= epoch->inbound.forgotten_sequence) return FirstCopy::kForgotten;
  return context_.store.find_message(epoch->key, id.sequence) ? FirstCopy::kHeld : FirstCopy::kAcknowledged;
}

bool Inbox::is_duplicate(const Epoch& epoch, const MessageRow& row) {
  IdentityTables& identities = context_.store.get_identities();
  const StreamAddress address{epochs_.get_peer(), epoch.stream};
  const bool is_retried = row.origin.epoch != 0;
  return (row.key.name_hash != 0 && identities.has_acknowledged_key(address, row.key)) ||
         (is_retried && find_first_copy(epoch.stream, row.origin) == FirstCopy::kAcknowledged) ||
         ((is_retried || may_be_in_lost_disk(row)) &&
          identities.has_acknowledged_id(address, epoch.get_message_id(row)));
}

bool Inbox::may_be_in_lost_disk(const MessageRow& row) const {
  return !is_caught_up() || row.payload_key < context_.recovery_key || row.posting_number <= record_.uncertain_number;
}

std::optional<MessageLocation> Inbox::find_first_message(const std::string& stream) {
  for (Epoch* epoch : epochs_.get_stream_epochs(stream)) {
    if (epoch->usage.inbox.count > 0) return MessageLocation{epoch, load_first_message(*epoch)};
  }
  return std::nullopt;
}

void Inbox::delete_message(Epoch& epoch, const MessageRow& row) {
  epochs_.delete_message(epoch, row);
  consumed_ids_.insert(epoch.id);
}

MessageRow Inbox::load_first_message(const Epoch& epoch) {
  const std::vector<MessageRow> rows = context_.store.load_messages(epoch.key, {0, kMaxSequence}, 1);
  if (rows.empty()) report_corruption(fmt::format("epoch key {} has lost its rows", epoch.key));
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
