#include "bulk/epoch_set.hpp"

#include <fmt/core.h>

namespace kestrel {
namespace {

// Reading a row takes about a thousandth of this.
constexpr Duration kVerificationIntervalPerRow = 1ms;

}  // namespace

std::span<Epoch* const> EpochSet::get_stream_epochs(const std::string& stream) const {
  const auto entry = streams_.find(stream);
  if (entry == streams_.end()) return {};
  return entry->second;
}

BulkUsage EpochSet::get_stream_usage(const std::string& stream) const {
  BulkUsage usage;
  for (const Epoch* epoch : get_stream_epochs(stream)) add_usage(usage, epoch->usage);
  return usage;
}

Epoch* EpochSet::find_epoch(std::uint64_t id) {
  const auto entry = epochs_.find(id);
  return entry == epochs_.end() ? nullptr : &entry->second;
}

std::optional<Epoch> EpochSet::load_epoch(std::uint64_t id) {
  if (const Epoch* epoch = find_epoch(id)) return *epoch;
  return context_.store.find_finished_epoch(peer_, mailbox_, id);
}

std::optional<Epoch> EpochSet::load_last_epoch(const std::string& stream) {
  std::optional<Epoch> finished = context_.store.find_last_finished_epoch(peer_, mailbox_, stream);
  const auto epochs = get_stream_epochs(stream);
  if (epochs.empty() || (finished && finished->key > epochs.back()->key)) return finished;
  return *epochs.back();
}

Epoch& EpochSet::restore_epoch(Epoch epoch) {
  Epoch& restored = epochs_[epoch.id];
  restored = std::move(epoch);
  std::vector<Epoch*>& stream_epochs = streams_[restored.stream];
  stream_epochs.insert(std::ranges::upper_bound(stream_epochs, restored.key, {}, &Epoch::key), &restored);
  changed_ids_.insert(restored.id);
  add_usage(usage_, restored.usage);
  add_usage(context_.usage, restored.usage);
  context_.inbox_name_bytes += get_name_bytes(restored);
  return restored;
}

Epoch& EpochSet::create_epoch(std::uint64_t id, const std::string& stream) {
  modified_ids_.insert(id);
  return restore_epoch({.key = context_.next_key++, .id = id, .stream = stream});
}

std::vector<Epoch> EpochSet::extract_epochs() {
  std::vector<Epoch> epochs;
  for (auto& [id, epoch] : std::exchange(epochs_, {})) {
    changed_ids_.insert(id);
    context_.inbox_name_bytes -= get_name_bytes(epoch);
    epochs.push_back(std::move(epoch));
  }
  subtract_usage(context_.usage, std::exchange(usage_, {}));
  streams_.clear();
  modified_ids_.clear();
  return epochs;
}

void EpochSet::finish_epoch(Epoch& epoch) {
  const std::uint64_t id = epoch.id;
  context_.store.delete_epoch(epoch.key);
  if (epoch.inbound.marks != StreamMarks{}) {
    context_.store.add_pending_marks({peer_, epoch.stream}, std::exchange(epoch.inbound.marks, {}));
  }
  context_.store.save_finished_epoch(peer_, mailbox_, epoch);
  changed_ids_.insert(id);
  const auto stream = streams_.find(epoch.stream);
  std::erase(stream->second, &epoch);
  if (stream->second.empty()) streams_.erase(stream);
  modified_ids_.erase(id);
  epochs_.erase(id);
}

std::vector<std::uint64_t> EpochSet::evict_epochs(std::size_t kept_count,
                                                  const std::function<bool(const Epoch&)>& is_idle) {
  if (epochs_.size() <= kept_count) return {};
  std::vector<Epoch*> candidates;
  for (auto& [id, epoch] : epochs_) {
    if (count_messages(epoch.usage) == 0 && is_idle(epoch)) candidates.push_back(&epoch);
  }
  std::ranges::sort(candidates, {}, &Epoch::key);
  std::vector<std::uint64_t> ids;
  for (Epoch* epoch : std::span(candidates).first(subtract_saturating(candidates.size(), kept_count))) {
    ids.push_back(epoch->id);
    finish_epoch(*epoch);
  }
  return ids;
}

void EpochSet::save_modified_epochs() {
  for (const std::uint64_t id : modified_ids_) {
    Epoch& epoch = epochs_.at(id);
    context_.store.save_epoch(peer_, mailbox_, epoch);
    if (std::exchange(epoch.outbound.is_copy_outdated, false)) context_.store.save_epoch_copy(peer_, epoch);
  }
  changed_ids_.merge(modified_ids_);
  modified_ids_.clear();
}

void EpochSet::verify_messages(Epoch& epoch) {
  const std::uint64_t expected_count = count_messages(epoch.usage);
  if (expected_count == 0 || context_.now < epoch.next_verification_time) return;
  std::uint64_t row_count = 0;
  for (std::uint64_t sequence = 0;;) {
    const auto rows = context_.store.load_messages(epoch.key, {sequence, kMaxSequence}, kMessageBatchCount);
    row_count += std::ranges::count_if(rows, [&](const MessageRow& row) {
      return row.origin.epoch == 0 || context_.store.find_retried_message(epoch.key, row.origin);
    });
    if (rows.size() < kMessageBatchCount) break;
    sequence = rows.back().sequence + 1;
  }
  if (row_count != expected_count) {
    report_corruption(fmt::format("epoch key {} has {} rows, expected {}", epoch.key, row_count, expected_count));
  }
  epoch.next_verification_time = context_.now + static_cast<Duration::rep>(row_count) * kVerificationIntervalPerRow;
}

std::optional<MessageRow> EpochSet::find_message(Epoch& epoch, std::uint64_t sequence) {
  const std::optional<MessageRow> row = context_.store.find_message(epoch.key, sequence);
  if (!row) verify_messages(epoch);
  return row;
}

std::optional<MessageLocation> EpochSet::find_message(const std::string& stream, MessageId id) {
  for (Epoch* epoch : get_stream_epochs(stream)) {
    if (count_messages(epoch->usage) == 0) continue;
    if (epoch->id == id.epoch) {
      const auto row = context_.store.find_message(epoch->key, id.sequence);
      if (row && epoch->get_message_id(*row) == id) return MessageLocation{epoch, *row};
    }
    if (const auto row = context_.store.find_retried_message(epoch->key, id)) return MessageLocation{epoch, *row};
  }
  for (Epoch* epoch : get_stream_epochs(stream)) verify_messages(*epoch);
  return std::nullopt;
}

void EpochSet::insert_message(Epoch& epoch, const MessageRow& row) {
  context_.store.save_message(epoch.key, row);
  update_usage(epoch, row, add_usage);
}

void EpochSet::replace_message(Epoch& epoch, const MessageRow& row, const MessageRow& new_row) {
  update_usage(epoch, row, subtract_usage);
  insert_message(epoch, new_row);
}

void EpochSet::detach_message(Epoch& epoch, const MessageRow& row) {
  context_.store.delete_message(epoch.key, row.sequence);
  update_usage(epoch, row, subtract_usage);
}

void EpochSet::delete_message(Epoch& epoch, const MessageRow& row) {
  context_.store.get_payloads().delete_payload(row.payload_key);
  context_.is_max_outbox_cost_outdated |=
      mailbox_ == Mailbox::kOutbox && get_message_cost(row.size) >= context_.max_outbox_cost;
  detach_message(epoch, row);
}

void EpochSet::update_usage(Epoch& epoch, const MessageRow& row, void (*operation)(BulkUsage&, const BulkUsage&)) {
  const BulkUsage change = get_row_usage(row);
  context_.inbox_name_bytes -= get_name_bytes(epoch);
  for (BulkUsage* total : {&epoch.usage, &usage_, &context_.usage}) operation(*total, change);
  context_.inbox_name_bytes += get_name_bytes(epoch);
  mark_modified(epoch);
}

}  // namespace kestrel
