#include "bulk/store.hpp"

#include <fmt/core.h>
#include <isa-l/crc.h>

#include <algorithm>

#include "base/strings.hpp"
#include "bulk/settings.hpp"

namespace kestrel {
namespace {

constexpr std::uint64_t kApplicationId = 0x4b53544c;  // "KSTL"
constexpr std::uint64_t kFormatVersion = 1;
constexpr std::uint64_t kPageBytes = 4096;  // Larger pages write more for each commit (journal/bulk-store.md).

// A key is kept for kKeyRetention, or for the shorter time while more than kMaxRetainedKeyCount are newer.
constexpr Duration kKeyRetention = 24h;
constexpr Duration kMinKeyRetention = 1h;
constexpr std::uint64_t kMaxRetainedKeyCount = 100'000;

constexpr std::string_view kSchema = R"(
CREATE TABLE header (key INTEGER PRIMARY KEY, store_time INTEGER, wall_time INTEGER, monotonic_time INTEGER,
  boot_id TEXT, next_key INTEGER);
CREATE TABLE epochs (key INTEGER PRIMARY KEY, peer TEXT, mailbox INTEGER, stream TEXT, checksum INTEGER, state BLOB);
CREATE TABLE messages (epoch_key INTEGER, sequence INTEGER, origin_epoch INTEGER, origin_sequence INTEGER,
  payload_key INTEGER, size INTEGER, state INTEGER, expiry_time INTEGER, expired_count INTEGER, follows_gap INTEGER,
  checksum INTEGER, PRIMARY KEY (epoch_key, sequence)) WITHOUT ROWID;
CREATE INDEX retried_messages ON messages (epoch_key, origin_epoch, origin_sequence) WHERE origin_epoch != 0;
CREATE TABLE chunks (key INTEGER PRIMARY KEY, checksum INTEGER, data BLOB);
CREATE TABLE idempotency_keys (key INTEGER PRIMARY KEY, peer TEXT, stream TEXT, name TEXT, id_epoch INTEGER,
  id_sequence INTEGER, store_time INTEGER, UNIQUE (peer, stream, name));
)";

[[noreturn]] void report_corruption(const std::string& message) { throw StoreError(StoreFailure::kCorrupt, message); }

std::uint64_t encode_time(Duration time) { return static_cast<std::uint64_t>(time.count()); }
Duration decode_time(std::uint64_t value) { return Duration{static_cast<Duration::rep>(value)}; }

std::uint64_t make_chunk_key(std::uint64_t payload_key, std::uint64_t offset) {
  return payload_key * kMaxMessageBytes + offset;
}

// SQLite checks the structure of its pages but not their contents.
std::uint64_t compute_checksum(std::uint64_t seed, ByteView bytes) {
  return crc32_gzip_refl(static_cast<std::uint32_t>(seed ^ seed >> 32), bytes.data(), bytes.size());
}

std::uint64_t compute_epoch_checksum(std::uint64_t key, const std::string& peer, std::uint64_t mailbox,
                                     const std::string& stream, ByteView state) {
  const std::string name = fmt::format("{}/{}/{}", peer, mailbox, stream);
  return compute_checksum(compute_checksum(key, to_bytes(name)), state);
}

// The columns of `messages` before its checksum.
using MessageColumns = std::array<std::uint64_t, 10>;

std::uint64_t compute_message_checksum(const MessageColumns& columns) {
  std::array<std::uint8_t, sizeof(columns)> bytes{};
  ByteWriter writer(bytes);
  for (const std::uint64_t value : columns) writer.write_integer(value, sizeof(value));
  return compute_checksum(0, bytes);
}

MessageRow decode_message(const Query& query) {
  MessageColumns columns{};
  int index = 0;
  for (std::uint64_t& value : columns) value = query.get_integer(index++);
  const auto [epoch_key, sequence, origin_epoch, origin_sequence, payload_key, size, state, expiry_time, expired_count,
              follows_gap] = columns;
  if (query.get_integer(index) != compute_message_checksum(columns)) {
    report_corruption(fmt::format("message {} of epoch key {} has a wrong checksum", sequence, epoch_key));
  }
  return {sequence,
          {origin_epoch, origin_sequence},
          payload_key,
          size,
          static_cast<RowState>(state),
          decode_time(expiry_time),
          expired_count,
          follows_gap != 0};
}

std::optional<MessageRow> fetch_message(Query query) {
  if (!query.fetch_row()) return std::nullopt;
  return decode_message(query);
}

}  // namespace

Store::Store(const Volume& volume) : database_(volume.get_database_path(), volume.get_vfs_name()) {
  // Exclusive locking keeps the log's index on the heap, so there is no shared-memory file.
  database_.execute_script("PRAGMA locking_mode = EXCLUSIVE; PRAGMA synchronous = FULL");
  const bool is_empty = database_.query_integer("SELECT count(*) FROM sqlite_schema") == 0;
  if (is_empty) {
    database_.execute_script(fmt::format("PRAGMA page_size = {}; PRAGMA auto_vacuum = INCREMENTAL", kPageBytes));
  } else if (database_.query_integer("PRAGMA application_id") != kApplicationId) {
    report_corruption("the database is not a Kestrel store");
  } else if (const auto version = database_.query_integer("PRAGMA user_version"); version != kFormatVersion) {
    throw StoreError(StoreFailure::kOther,
                     fmt::format("the store has format version {}, and this program reads only version {}", version,
                                 kFormatVersion));
  }
  database_.execute_script(fmt::format(
      "PRAGMA journal_mode = WAL; PRAGMA secure_delete = OFF; PRAGMA temp_store = MEMORY; PRAGMA cache_size = -2048;"
      "PRAGMA cell_size_check = ON; PRAGMA wal_autocheckpoint = {}; PRAGMA journal_size_limit = {}",
      kCheckpointBytes / kPageBytes, 8 * kCheckpointBytes));
  if (is_empty) {
    database_.execute_script(fmt::format("BEGIN; {} PRAGMA application_id = {}; PRAGMA user_version = {}; COMMIT",
                                         kSchema, kApplicationId, kFormatVersion));
  }
}

void Store::begin_transaction() { database_.execute_statement("BEGIN"); }
void Store::commit_transaction() { database_.execute_statement("COMMIT"); }
void Store::flush_log() { database_.flush_log(); }

std::optional<StoreHeader> Store::load_header() {
  Query query = database_.start_query("SELECT store_time, wall_time, monotonic_time, boot_id, next_key FROM header");
  if (!query.fetch_row()) return std::nullopt;
  return StoreHeader{decode_time(query.get_integer(0)), decode_time(query.get_integer(1)),
                     decode_time(query.get_integer(2)), query.get_text(3), query.get_integer(4)};
}

void Store::save_header(const StoreHeader& header) {
  database_.execute_statement("REPLACE INTO header VALUES (1, ?, ?, ?, ?, ?)", encode_time(header.store_time),
                              encode_time(header.wall_time), encode_time(header.monotonic_time), header.boot_id,
                              header.next_key);
}

void Store::load_epochs(const std::function<void(const std::string&, Mailbox, Epoch)>& visitor) {
  Query query = database_.start_query("SELECT key, peer, mailbox, stream, checksum, state FROM epochs ORDER BY key");
  while (query.fetch_row()) {
    const std::uint64_t key = query.get_integer(0);
    const std::string peer = query.get_text(1);
    const std::uint64_t mailbox = query.get_integer(2);
    const std::string stream = query.get_text(3);
    const ByteView state = query.get_blob(5);
    std::optional<Epoch> epoch = decode_epoch(state);
    if (!epoch || query.get_integer(4) != compute_epoch_checksum(key, peer, mailbox, stream, state)) {
      report_corruption(fmt::format("epoch key {} has a wrong checksum", key));
    }
    epoch->key = key;
    epoch->stream = stream;
    visitor(peer, static_cast<Mailbox>(mailbox), std::move(*epoch));
  }
}

void Store::save_epoch(const std::string& peer, Mailbox mailbox, const Epoch& epoch) {
  const Bytes state = encode_epoch(epoch);
  database_.execute_statement("REPLACE INTO epochs VALUES (?, ?, ?, ?, ?, ?)", epoch.key, peer, to_index(mailbox),
                              epoch.stream,
                              compute_epoch_checksum(epoch.key, peer, to_index(mailbox), epoch.stream, state), state);
}

void Store::delete_epoch(std::uint64_t epoch_key) {
  database_.execute_statement("DELETE FROM epochs WHERE key = ?", epoch_key);
}

std::vector<MessageRow> Store::load_messages(std::uint64_t epoch_key, SequenceRange range, std::size_t max_count) {
  Query query =
      database_.start_query("SELECT * FROM messages WHERE epoch_key = ? AND sequence BETWEEN ? AND ? ORDER BY sequence",
                            epoch_key, range.first, range.last);
  std::vector<MessageRow> rows;
  while (rows.size() < max_count && query.fetch_row()) rows.push_back(decode_message(query));
  return rows;
}

std::optional<MessageRow> Store::find_message(std::uint64_t epoch_key, std::uint64_t sequence) {
  return fetch_message(
      database_.start_query("SELECT * FROM messages WHERE epoch_key = ? AND sequence = ?", epoch_key, sequence));
}

std::optional<MessageRow> Store::find_retried_message(std::uint64_t epoch_key, MessageId origin) {
  return fetch_message(
      database_.start_query("SELECT * FROM messages INDEXED BY retried_messages WHERE epoch_key = ? AND "
                            "origin_epoch = ? AND origin_sequence = ? AND origin_epoch != 0",
                            epoch_key, origin.epoch, origin.sequence));
}

std::uint64_t Store::sum_message_costs(std::uint64_t epoch_key, SequenceRange range) {
  Query query =
      database_.start_query("SELECT sum(size + ?) FROM messages WHERE epoch_key = ? AND sequence BETWEEN ? AND ?",
                            get_message_cost(0), epoch_key, range.first, range.last);
  return query.fetch_row() ? query.get_integer(0) : 0;
}

void Store::save_message(std::uint64_t epoch_key, const MessageRow& row) {
  const MessageColumns columns = {epoch_key,           row.sequence,
                                  row.origin.epoch,    row.origin.sequence,
                                  row.payload_key,     row.size,
                                  to_index(row.state), encode_time(row.expiry_time),
                                  row.expired_count,   row.follows_gap ? 1U : 0U};
  Query query = database_.start_query("REPLACE INTO messages VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?)");
  int index = 0;
  for (const std::uint64_t value : columns) query.bind_parameter(++index, value);
  query.bind_parameter(++index, compute_message_checksum(columns));
  query.fetch_row();
}

void Store::delete_message(std::uint64_t epoch_key, std::uint64_t sequence) {
  database_.execute_statement("DELETE FROM messages WHERE epoch_key = ? AND sequence = ?", epoch_key, sequence);
}

void Store::write_payload(std::uint64_t payload_key, std::uint64_t offset, ByteView bytes) {
  for (std::size_t start = 0; start < bytes.size(); start += kMaxChunkBytes) {
    const ByteView chunk = bytes.subspan(start, std::min(kMaxChunkBytes, bytes.size() - start));
    const std::uint64_t key = make_chunk_key(payload_key, offset + start);
    database_.execute_statement("INSERT INTO chunks VALUES (?, ?, ?)", key, compute_checksum(key, chunk), chunk);
  }
}

void Store::read_payload(std::uint64_t payload_key, std::uint64_t offset, MutableByteView output) {
  for (ByteWriter writer(output); writer.get_remaining_size() > 0;) {
    const std::uint64_t position = make_chunk_key(payload_key, offset + writer.get_size());
    Query query =
        database_.start_query("SELECT key, checksum, data FROM chunks WHERE key <= ? ORDER BY key DESC", position);
    if (!query.fetch_row()) report_corruption(fmt::format("payload {} is missing a chunk", payload_key));
    const std::uint64_t key = query.get_integer(0);
    const ByteView chunk = query.get_blob(2);
    if (position - key >= chunk.size() || query.get_integer(1) != compute_checksum(key, chunk)) {
      report_corruption(fmt::format("payload {} is missing a chunk or has a wrong checksum", payload_key));
    }
    const ByteView rest = chunk.subspan(position - key);
    writer.write_bytes(rest.first(std::min(rest.size(), writer.get_remaining_size())));
  }
}

void Store::delete_payload(std::uint64_t payload_key) {
  database_.execute_statement("DELETE FROM chunks WHERE key >= ? AND key < ?", make_chunk_key(payload_key, 0),
                              make_chunk_key(payload_key + 1, 0));
}

std::optional<MessageId> Store::find_idempotency_key(const StreamAddress& address, std::string_view key) {
  Query query = database_.start_query(
      "SELECT id_epoch, id_sequence FROM idempotency_keys WHERE peer = ? AND stream = ? AND name = ?", address.peer,
      address.stream, key);
  if (!query.fetch_row()) return std::nullopt;
  return MessageId{query.get_integer(0), query.get_integer(1)};
}

void Store::save_idempotency_key(const StreamAddress& address, std::string_view key, MessageId id,
                                 Duration store_time) {
  database_.execute_statement("INSERT INTO idempotency_keys VALUES (NULL, ?, ?, ?, ?, ?, ?)", address.peer,
                              address.stream, key, id.epoch, id.sequence, encode_time(store_time));
}

std::optional<Duration> Store::prune_idempotency_keys(Duration store_time, Duration lifetime) {
  const std::uint64_t newest_key = database_.query_integer("SELECT max(key) FROM idempotency_keys");
  std::uint64_t last_due_key = 0;
  std::optional<Duration> next_due_time;
  {
    Query query = database_.start_query("SELECT key, store_time FROM idempotency_keys ORDER BY key");
    for (std::size_t count = 0; !next_due_time && query.fetch_row(); ++count) {
      const std::uint64_t key = query.get_integer(0);
      const Duration retention = newest_key - key > kMaxRetainedKeyCount ? kMinKeyRetention : kKeyRetention;
      const Duration due_time = decode_time(query.get_integer(1)) + lifetime + retention;
      if (due_time > store_time || count == kMessageBatchCount) {
        next_due_time = due_time;
      } else {
        last_due_key = key;
      }
    }
  }
  if (last_due_key != 0) database_.execute_statement("DELETE FROM idempotency_keys WHERE key <= ?", last_due_key);
  return next_due_time;
}

std::uint64_t Store::get_file_bytes() { return database_.query_integer("PRAGMA page_count") * kPageBytes; }
std::uint64_t Store::get_free_page_bytes() { return database_.query_integer("PRAGMA freelist_count") * kPageBytes; }

void Store::release_free_pages(std::uint64_t max_bytes) {
  database_.execute_script(fmt::format("PRAGMA incremental_vacuum({})", max_bytes / kPageBytes));
}

}  // namespace kestrel
