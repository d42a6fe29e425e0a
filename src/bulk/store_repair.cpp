#include "bulk/store_repair.hpp"

#include <fmt/core.h>

#include <functional>

#include "bulk/disk_check.hpp"
#include "bulk/frames.hpp"
#include "bulk/peer_names.hpp"
#include "bulk/store.hpp"

namespace kestrel {
namespace {

// The new database gets the second name once it is complete and durable.
const std::string kPartialName = "repairing.db";
const std::string kCompleteName = "repaired.db";

// Past a damaged row, this many positions are tried one by one, and then at doubling distances.
constexpr std::uint64_t kLinearProbeCount = 4096;
constexpr std::uint64_t kMaxPosition = std::uint64_t{1} << 62;

// Calls `visit` with each row that `find_next` can read, and returns whether no row was damaged. `find_next` returns
// the first row at or after a position. `visit` returns the row's position.
template <typename Finder, typename Visitor>
bool scan_readable_rows(Finder find_next, Visitor visit) {
  std::invoke_result_t<Finder, std::uint64_t> row;
  const auto is_readable = [&](std::uint64_t position) { return try_reading([&] { row = find_next(position); }); };
  bool is_whole = true;
  for (std::uint64_t position = 0; position < kMaxPosition;) {
    if (is_readable(position)) {
      if (!row) break;
      position = visit(std::move(*row)) + 1;
      continue;
    }
    is_whole = false;
    std::uint64_t damaged_position = position;
    for (std::uint64_t count = 0, step = 1; position < kMaxPosition && !is_readable(position); ++count) {
      damaged_position = position;
      if (count >= kLinearProbeCount) step *= 2;
      position += step;
    }
    while (position < kMaxPosition && position - damaged_position > 1) {
      const std::uint64_t middle = damaged_position + (position - damaged_position) / 2;
      (is_readable(middle) ? position : damaged_position) = middle;
    }
  }
  return is_whole;
}

class StoreCopier {
 public:
  StoreCopier(Store& source, Store& target) : source_(source), target_(target) {}

  void copy_store() {
    std::optional<StoreHeader> header;
    for (const std::uint64_t index : {0, 1}) {
      if (!header) try_reading([&] { header = source_.load_header(index); });
    }
    header_ = header.value_or(StoreHeader{});
    std::map<std::uint64_t, StoredEpoch> epochs = load_epochs();
    find_hidden_messages(epochs);
    source_.get_payloads().find_hidden_chunks();
    for (auto entry = epochs.begin(); entry != epochs.end();) {
      entry = copy_messages(entry->second.mailbox, entry->second.epoch) ? std::next(entry) : epochs.erase(entry);
    }
    pass_marks_to_later_rows(epochs);
    for (auto& [key, stored] : epochs) {
      if (!header) {
        stored.epoch.outbound.start_downtime = stored.epoch.outbound.downtime_error = {};
        stored.epoch.outbound.downtime_bounds = {DowntimeBounds::kUnbounded, DowntimeBounds::kUnbounded};
        stored.epoch.outbound.wall_offset.reset();
      }
      target_.save_epoch(stored.peer, stored.mailbox, prepare_epoch(stored));
      if (stored.mailbox == Mailbox::kOutbox) target_.save_epoch_copy(stored.peer, stored.epoch);
    }
    for (const auto find_next : {find_next_name_copy, find_next_peer_name}) {
      scan_readable_rows(std::bind_front(find_next, std::ref(source_.get_database())), [&](const PeerName& record) {
        save_peer_name(target_.get_database(), record);
        // Only the evidence of the peer's wipes is kept. Its next answer supplies the rest.
        PeerRecord peer;
        try_reading([&] { peer = source_.load_peer(record.storage_name); });
        if (header && peer.store_id != 0) {
          target_.save_peer(record.storage_name, {.store_id = peer.store_id, .gap_timeout = peer.gap_timeout});
        }
        return record.key;
      });
    }
    copy_table("SELECT * FROM rollbacks WHERE key >= ? ORDER BY key",
               "INSERT OR IGNORE INTO rollbacks VALUES (?, ?, ?, ?, ?)");
    if (header) {
      copy_table("SELECT * FROM peer_clocks WHERE key >= ? ORDER BY key",
                 "INSERT OR IGNORE INTO peer_clocks VALUES (?, ?, ?, ?, ?, ?, ?)");
    }
    copy_table("SELECT * FROM pending_marks WHERE key >= ? ORDER BY key",
               "INSERT OR IGNORE INTO pending_marks VALUES (?, ?, ?, ?, ?)");
    scan_readable_rows(std::bind_front(&Store::find_next_finished_epoch, &source_), [&](StoredEpoch stored) {
      target_.save_finished_epoch(stored.peer, stored.mailbox, prepare_epoch(stored));
      return stored.position;
    });
    copy_table("SELECT * FROM idempotency_keys WHERE key >= ? ORDER BY key",
               "INSERT OR IGNORE INTO idempotency_keys VALUES (?, ?, ?, ?, ?, ?, ?, ?)");
    copy_table("SELECT * FROM acknowledged_keys WHERE key >= ? ORDER BY key",
               "INSERT OR IGNORE INTO acknowledged_keys VALUES (?, ?, ?, ?, ?, ?, ?)");
    copy_table("SELECT * FROM acknowledged_ids WHERE key >= ? ORDER BY key",
               "INSERT OR IGNORE INTO acknowledged_ids VALUES (?, ?, ?, ?, ?)");

    // Records of acknowledgements may be missing, so the new store counts as an old copy.
    header_.commit_number = 0;
    header_.lost_count += lost_count_;
    if (!header) {
      // The ages of the messages are unknown, so all expire and can be retried.
      header_.store_time = last_expiry_time_;
      header_.wall_time = kUnknownWallTime;
    }
    target_.save_header(header_);
  }

  [[nodiscard]] std::string describe_result() const {
    return fmt::format("messages kept: {}, with a damaged payload: {}, lost from the outbox: {} or more", kept_count_,
                       damaged_count_, lost_count_);
  }

 private:
  // Returns the unfinished epochs by key. An outbox epoch that only its copy describes lacks its latest progress, which
  // the rows and the receiver supply.
  std::map<std::uint64_t, StoredEpoch> load_epochs() {
    std::map<std::uint64_t, StoredEpoch> epochs;
    const bool are_epochs_whole = scan_readable_rows(
        std::bind_front(&Store::find_next_epoch, &source_),
        [&](const StoredEpoch& stored) { return epochs.emplace(stored.position, stored).first->first; });
    const bool are_copies_whole =
        scan_readable_rows(std::bind_front(&Store::find_next_epoch_copy, &source_), [&](StoredEpoch copy) {
          copy.epoch.usage = {};
          copy.epoch.outbound.wall_offset.reset();
          copy.epoch.resolved_sequence = copy.epoch.outbound.consumed_sequence;
          if (epochs.emplace(copy.position, copy).second) has_rebuilt_epochs_ = true;
          return copy.position;
        });
    // How many messages a lost epoch held is unknown.
    if (!are_epochs_whole && !are_copies_whole) ++lost_count_;
    return epochs;
  }

  // A damaged key misleads the lookups of its neighbors, so this finds those in page order.
  void find_hidden_messages(const std::map<std::uint64_t, StoredEpoch>& epochs) {
    bool are_rows_whole = true;
    const auto examine_row = [&](const std::optional<StoredMessage>& message) {
      are_rows_whole &= message.has_value();
      if (!message) return;
      const std::uint64_t sequence = message->row.sequence;
      if (!epochs.contains(message->epoch_key) && message->row.state != RowState::kReceived) ++lost_count_;
      std::vector<MessageRow> rows;
      try_reading([&] { rows = source_.load_messages(message->epoch_key, {sequence, kMaxSequence}, 1); });
      if (rows.empty() || rows.front().sequence != sequence) hidden_rows_[message->epoch_key][sequence] = message->row;
    };
    const bool is_table_whole = try_reading([&] { source_.scan_messages(examine_row); });
    // A rebuilt epoch has no count that would show a missing row.
    if (has_rebuilt_epochs_ && !(is_table_whole && are_rows_whole)) ++lost_count_;
  }

  // Returns whether the epoch is kept.
  bool copy_messages(Mailbox mailbox, Epoch& epoch) {
    std::vector<std::uint64_t> sequences;
    const auto find_next = [&](std::uint64_t sequence) -> std::optional<MessageRow> {
      const std::map<std::uint64_t, MessageRow>& hidden_rows = hidden_rows_[epoch.key];
      const auto hidden = hidden_rows.lower_bound(sequence);
      if (hidden != hidden_rows.end() && hidden->first == sequence) return hidden->second;
      const std::vector<MessageRow> rows = source_.load_messages(epoch.key, {sequence, kMaxSequence}, 1);
      if (hidden != hidden_rows.end() && (rows.empty() || hidden->first < rows.front().sequence)) return hidden->second;
      if (rows.empty()) return std::nullopt;
      return rows.front();
    };
    const std::uint64_t expected_count = count_messages(std::exchange(epoch.usage, {}));
    std::vector<SequenceRange> damaged_ranges;
    std::vector<SequenceRange> absent_ranges;
    std::uint64_t row_count = 0;
    std::uint64_t next_sequence = 1;
    StreamMarks marks;  // For the next row of an inbox.
    scan_readable_rows(find_next, [&](MessageRow row) {
      ++row_count;
      if (row.sequence > next_sequence) absent_ranges.push_back({next_sequence, row.sequence - 1});
      next_sequence = row.sequence + 1;
      epoch.last_sequence = std::max(epoch.last_sequence, row.sequence);
      if (mailbox == Mailbox::kInbox) epoch.resolved_sequence = std::max(epoch.resolved_sequence, row.sequence);
      if (!copy_payload(row) && mailbox == Mailbox::kInbox) {
        append_range(damaged_ranges, {row.sequence, row.sequence});
        marks += row.marks;
        ++marks.expired_count;
        return row.sequence;
      }
      row.marks += std::exchange(marks, {});
      sequences.push_back(row.sequence);
      target_.save_message(epoch.key, row);
      add_usage(epoch.usage, get_row_usage(row));
      return row.sequence;
    });
    if (mailbox == Mailbox::kOutbox) {
      if (row_count >= expected_count) return true;
      lost_count_ += expected_count - row_count;
      // A repeated key stores these again. The ranges already have the consumed ones that were not acknowledged.
      const OutboundProgress& progress = epoch.outbound;
      const std::uint64_t recorded_sequence =
          progress.has_complete_ranges ? progress.consumed_sequence : progress.acknowledged_sequence;
      absent_ranges.push_back({next_sequence, epoch.last_sequence});
      for (SequenceRange& range : absent_ranges) {
        range.first = std::max(range.first, recorded_sequence + 1);
      }
      std::erase_if(absent_ranges, [](SequenceRange range) { return range.first > range.last; });
      merge_ranges(epoch.outbound.unacknowledged_ranges, std::move(absent_ranges));
      return true;
    }

    // The sender still holds what the application has not acknowledged. It keeps a skipped message for a retry.
    epoch.inbound.partial = {};
    epoch.inbound.marks += marks;
    if (sequences.size() < expected_count) epoch.inbound.lost_sequence = epoch.resolved_sequence;
    merge_ranges(epoch.inbound.skipped_ranges, std::move(damaged_ranges));
    if (row_count < expected_count) {
      if (next_sequence <= epoch.resolved_sequence) absent_ranges.push_back({next_sequence, epoch.resolved_sequence});
      for (const SequenceRange& range : absent_ranges) mark_gap(epoch, range.last + 1);
      merge_ranges(epoch.inbound.skipped_ranges, std::move(absent_ranges));
    }
    if (epoch.inbound.skipped_ranges.size() < kMaxSkippedRangeCount) return true;
    // The damage cannot be reported, so the sender must treat the epoch as one that this node has lost.
    for (const std::uint64_t sequence : sequences) {
      target_.get_payloads().delete_payload(target_.find_message(epoch.key, sequence).value().payload_key);
      target_.delete_message(epoch.key, sequence);
    }
    kept_count_ -= sequences.size();
    return false;
  }

  // The marks of an epoch's last messages belong to the stream's next message, which a later epoch may already hold.
  void pass_marks_to_later_rows(std::map<std::uint64_t, StoredEpoch>& epochs) {
    std::map<StreamAddress, std::vector<Epoch*>> earlier_epochs;
    for (auto& [key, stored] : epochs) {
      if (stored.mailbox != Mailbox::kInbox) continue;
      std::vector<Epoch*>& earlier = earlier_epochs[{stored.peer, stored.epoch.stream}];
      for (MessageRow& row : target_.load_messages(key, {0, kMaxSequence}, 1)) {
        for (Epoch* epoch : std::exchange(earlier, {})) row.marks += std::exchange(epoch->inbound.marks, {});
        target_.save_message(key, row);
      }
      earlier.push_back(&stored.epoch);
    }
  }

  // Marks the first message of `epoch` from `sequence` on as following a gap.
  void mark_gap(Epoch& epoch, std::uint64_t sequence) {
    std::vector<MessageRow> rows = target_.load_messages(epoch.key, {sequence, kMaxSequence}, 1);
    if (rows.empty()) {
      epoch.inbound.marks.has_gap = true;
      return;
    }
    rows.front().marks.has_gap = true;
    target_.save_message(epoch.key, rows.front());
  }

  // Returns false, and marks `row` as damaged, if its payload is not readable.
  bool copy_payload(MessageRow& row) {
    header_.next_key = std::max(header_.next_key, row.payload_key + 1);
    last_expiry_time_ = std::max(last_expiry_time_, row.expiry_time);
    std::vector<PayloadTable::Chunk> chunks;
    if (row.is_damaged ||
        !try_reading([&] { chunks = source_.get_payloads().export_payload(row.payload_key, row.size); })) {
      ++damaged_count_;
      row.is_damaged = true;
      if (row.state == RowState::kStored || row.state == RowState::kRetryPending) row.state = RowState::kOverdue;
      return false;
    }
    target_.get_payloads().import_payload(chunks);
    ++kept_count_;
    count_written_bytes(get_message_cost(row.size));
    return true;
  }

  const Epoch& prepare_epoch(StoredEpoch& stored) {
    Epoch& epoch = stored.epoch;
    header_.next_key = std::max(header_.next_key, epoch.key + 1);
    // A missing row is no longer evidence of an acknowledgement. A retry can have moved it to any later epoch.
    if ((lost_count_ > 0 || has_rebuilt_epochs_) && stored.mailbox == Mailbox::kOutbox) {
      epoch.outbound.purged_sequence = epoch.last_sequence;
    }
    return epoch;
  }

  void copy_table(const char* select_sql, const char* insert_sql) {
    const auto find_next = [&](std::uint64_t key) -> std::optional<Query> {
      Query query = source_.get_database().start_query(select_sql, key);
      if (!query.fetch_row()) return std::nullopt;
      if (query.get_integer(0) < key) report_corruption("the rows are out of order");
      return query;
    };
    // The statement is shared, so each row is fetched again for its copy.
    const auto find_next_key = [&](std::uint64_t key) -> std::optional<std::uint64_t> {
      const std::optional<Query> query = find_next(key);
      return query ? std::optional(query->get_integer(0)) : std::nullopt;
    };
    scan_readable_rows(find_next_key, [&](std::uint64_t key) {
      try_reading([&] {
        if (const std::optional<Query> row = find_next(key)) {
          Query insertion = target_.get_database().start_query(insert_sql);
          insertion.bind_columns(*row);
          insertion.fetch_row();
        }
      });
      count_written_bytes(kMessageOverheadBytes);
      return std::min(key, kMaxPosition);
    });
  }

  // Bounds the log of the new database.
  void count_written_bytes(std::uint64_t size) {
    uncommitted_bytes_ += size;
    if (uncommitted_bytes_ < 16 * kCheckpointBytes) return;
    uncommitted_bytes_ = 0;
    target_.commit_transaction();
    target_.begin_transaction();
  }

  Store& source_;
  Store& target_;
  std::uint64_t lost_count_ = 0;
  bool has_rebuilt_epochs_ = false;
  std::map<std::uint64_t, std::map<std::uint64_t, MessageRow>> hidden_rows_;  // By epoch key and sequence.
  StoreHeader header_;
  Duration last_expiry_time_{};
  std::uint64_t uncommitted_bytes_ = 0;
  std::uint64_t kept_count_ = 0;
  std::uint64_t damaged_count_ = 0;
};

std::string find_quarantine_name(const Volume& volume) {
  for (int index = 1;; ++index) {
    std::string name = fmt::format("corrupt-{}.db", index);
    if (volume.find_file_id(name) == 0) return name;
  }
}

void remove_partial_database(Volume& volume) {
  for (const char* suffix : {"-wal", "-journal", ""}) {
    if (volume.find_file_id(kPartialName + suffix) != 0) volume.remove_file(kPartialName + suffix);
  }
}

// Returns the description of the result.
std::string build_database(Volume& volume, const std::string& quarantine_name) {
  open_database(volume, kPartialName, StoreAccess::kReadWrite);
  restore_first_page(volume, kPartialName);
  std::optional<Store> source;
  // Without a database, nothing refers to the slots. They are moved so that they are not overwritten.
  if (!try_reading([&] { source.emplace(volume, StoreAccess::kReadOnly); })) {
    volume.rename_file(kPayloadFileName, quarantine_name + "-payloads");
  }
  Store target(volume, StoreAccess::kReadWrite, kPartialName);
  target.begin_transaction();
  std::string result = "nothing in it was readable";
  if (source) {
    StoreCopier copier(*source, target);
    copier.copy_store();
    result = copier.describe_result();
  } else {
    target.save_header({.wall_time = kUnknownWallTime, .lost_count = 1});
  }
  target.commit_transaction();
  target.flush_log();
  return result;
}

}  // namespace

std::string repair_store(Volume& volume) {
  const std::string quarantine_name = find_quarantine_name(volume);
  std::string result;
  try {
    result = build_database(volume, quarantine_name);
  } catch (const StoreError&) {
    remove_partial_database(volume);
    throw;
  }
  volume.rename_file(kPartialName, kCompleteName);
  finish_repair(volume);
  return fmt::format("the damaged store has been moved to {}; {}", volume.get_path(quarantine_name), result);
}

void finish_repair(Volume& volume) {
  if (volume.find_file_id(kCompleteName) != 0) {
    // The log moves first. SQLite would apply or delete a log that it found beside the new database.
    const std::string quarantine_name = find_quarantine_name(volume);
    for (const char* suffix : {"-wal", "-journal", ""}) {
      volume.rename_file(std::string(kDatabaseName) + suffix, quarantine_name + suffix);
    }
    volume.rename_file(kCompleteName, kDatabaseName);
  }
  remove_partial_database(volume);
}

}  // namespace kestrel
