#include "bulk/identity_tables.hpp"

namespace kestrel {
namespace {

// A key outlives its message by this much, however many keys are newer.
constexpr Duration kMinKeyRetention = 1h;
// A message can be retried at any later time, so ids are limited only in number.
constexpr std::uint64_t kMaxRetainedIdCount = 1'000'000;

struct KeyTableStatements {
  const char* select_newest;
  const char* select_all;
  const char* delete_oldest;
};

constexpr std::array<KeyTableStatements, 2> kKeyTables = {
    {{"SELECT max(key) FROM idempotency_keys", "SELECT key, store_time FROM idempotency_keys ORDER BY key",
      "DELETE FROM idempotency_keys WHERE key <= ?"},
     {"SELECT max(key) FROM acknowledged_keys", "SELECT key, uptime FROM acknowledged_keys ORDER BY key",
      "DELETE FROM acknowledged_keys WHERE key <= ?"}}};

std::optional<Duration> prune_table(Database& database, const KeyTableStatements& table, Duration uptime,
                                    Duration lifetime, std::uint64_t kept_count, std::size_t max_count) {
  const std::uint64_t newest_key = database.query_integer(table.select_newest);
  std::uint64_t last_due_key = 0;
  std::optional<Duration> next_due_time;
  {
    Query query = database.start_query(table.select_all);
    for (std::size_t count = 0; !next_due_time && query.fetch_row(); ++count) {
      const std::uint64_t key = query.get_integer(0);
      if (newest_key - key < kept_count) break;
      // The column has no checksum, so it is limited to the times that can have been written.
      const Duration due_time = std::clamp(decode_time(query.get_integer(1)), {}, uptime) + lifetime + kMinKeyRetention;
      if (due_time > uptime || count == max_count) {
        next_due_time = due_time;
      } else {
        last_due_key = key;
      }
    }
  }
  if (last_due_key != 0) database.execute_statement(table.delete_oldest, last_due_key);
  return next_due_time;
}

}  // namespace

std::optional<PostedKey> IdentityTables::find_posted_key(const StreamAddress& address, std::string_view name) {
  Query query = database_.start_query("SELECT * FROM idempotency_keys WHERE peer = ? AND stream = ? AND name = ?",
                                      address.peer, address.stream, name);
  if (!query.fetch_row()) return std::nullopt;
  return PostedKey{
      {query.get_integer(4), query.get_integer(5)}, query.get_integer(7), decode_time(query.get_integer(6))};
}

void IdentityTables::save_posted_key(const StreamAddress& address, std::string_view name, const PostedKey& key) {
  database_.execute_statement("REPLACE INTO idempotency_keys VALUES (NULL, ?, ?, ?, ?, ?, ?, ?)", address.peer,
                              address.stream, name, key.id.epoch, key.id.sequence, encode_time(key.uptime),
                              key.body_hash);
}

void IdentityTables::move_posted_keys(const std::string& peer, const std::string& new_peer) {
  database_.execute_statement("UPDATE OR IGNORE idempotency_keys SET peer = ? WHERE peer = ?", new_peer, peer);
}

bool IdentityTables::has_acknowledged_key(const StreamAddress& address, const MessageKey& key) {
  Query query = database_.start_query(
      "SELECT post_time_s FROM acknowledged_keys WHERE peer = ? AND stream = ? AND name_hash = ? AND body_hash = ?",
      address.peer, address.stream, key.name_hash, key.body_hash);
  return query.fetch_row() && key.post_time_s < query.get_integer(0) + kKeyRetention / 1s;
}

void IdentityTables::save_acknowledged_key(const StreamAddress& address, const MessageKey& key, Duration uptime) {
  database_.execute_statement("REPLACE INTO acknowledged_keys VALUES (NULL, ?, ?, ?, ?, ?, ?)", address.peer,
                              address.stream, key.name_hash, key.body_hash, key.post_time_s, encode_time(uptime));
}

bool IdentityTables::has_acknowledged_id(const StreamAddress& address, MessageId id) {
  return database_
      .start_query("SELECT 1 FROM acknowledged_ids WHERE peer = ? AND stream = ? AND id_epoch = ? AND id_sequence = ?",
                   address.peer, address.stream, id.epoch, id.sequence)
      .fetch_row();
}

void IdentityTables::save_acknowledged_id(const StreamAddress& address, MessageId id) {
  database_.execute_statement("INSERT OR IGNORE INTO acknowledged_ids VALUES (NULL, ?, ?, ?, ?)", address.peer,
                              address.stream, id.epoch, id.sequence);
  database_.execute_statement("DELETE FROM acknowledged_ids WHERE key <= (SELECT max(key) FROM acknowledged_ids) - ?",
                              kMaxRetainedIdCount);
}

std::optional<Duration> IdentityTables::prune_keys(Duration uptime, Duration lifetime, std::uint64_t kept_count,
                                                   std::size_t max_count) {
  std::optional<Duration> next_due_time;
  for (const KeyTableStatements& table : kKeyTables) {
    if (const auto due_time = prune_table(database_, table, uptime, lifetime, kept_count, max_count)) {
      next_due_time = std::min(*due_time, next_due_time.value_or(*due_time));
    }
  }
  return next_due_time;
}

}  // namespace kestrel
