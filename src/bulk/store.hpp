// The tables of the store. Every method throws StoreError if it fails.
#pragma once

#include <functional>

#include "bulk/database.hpp"
#include "bulk/records.hpp"
#include "bulk/volume.hpp"

namespace kestrel {

// The log is copied into the database when it reaches this size.
inline constexpr std::uint64_t kCheckpointBytes = std::uint64_t{1} << 20;
// A chunk of this size fills whole pages almost exactly, and fits in one frame.
inline constexpr std::size_t kMaxChunkBytes = 32'000;
// The most messages that one step of a long operation handles, which bounds its time and the size of its commit.
inline constexpr std::size_t kMessageBatchCount = 1024;

class Store {
 public:
  // Creates the tables if the database is empty.
  explicit Store(const Volume& volume);

  void begin_transaction();
  void commit_transaction();
  [[nodiscard]] bool has_uncommitted_writes() const { return database_.has_uncommitted_writes(); }
  // Syncs the log, copies it into the database, and truncates it. Not inside a transaction.
  void flush_log();
  void make_read_only() { database_.execute_script("PRAGMA query_only = ON"); }

  std::optional<StoreHeader> load_header();
  void save_header(const StoreHeader& header);

  // In order of their keys.
  void load_epochs(const std::function<void(const std::string& peer, Mailbox, Epoch)>& visitor);
  void save_epoch(const std::string& peer, Mailbox mailbox, const Epoch& epoch);
  void delete_epoch(std::uint64_t epoch_key);

  // Returns the first `max_count` rows of `range`.
  std::vector<MessageRow> load_messages(std::uint64_t epoch_key, SequenceRange range, std::size_t max_count);
  std::optional<MessageRow> find_message(std::uint64_t epoch_key, std::uint64_t sequence);
  std::optional<MessageRow> find_retried_message(std::uint64_t epoch_key, MessageId origin);
  // What the rows of `range` count toward max_bytes.
  std::uint64_t sum_message_costs(std::uint64_t epoch_key, SequenceRange range);
  void save_message(std::uint64_t epoch_key, const MessageRow& row);
  void delete_message(std::uint64_t epoch_key, std::uint64_t sequence);

  void write_payload(std::uint64_t payload_key, std::uint64_t offset, ByteView bytes);
  // Fills `output`, after verifying the checksum of each chunk.
  void read_payload(std::uint64_t payload_key, std::uint64_t offset, MutableByteView output);
  void delete_payload(std::uint64_t payload_key);

  std::optional<MessageId> find_idempotency_key(const StreamAddress& address, std::string_view key);
  void save_idempotency_key(const StreamAddress& address, std::string_view key, MessageId id, Duration store_time);
  // Deletes one batch of the keys that are due. Returns the store time at which the oldest remaining one is due.
  std::optional<Duration> prune_idempotency_keys(Duration store_time, Duration lifetime);

  std::uint64_t get_file_bytes();
  std::uint64_t get_free_page_bytes();
  // Returns up to `max_bytes` of free pages to the file system at the next checkpoint.
  void release_free_pages(std::uint64_t max_bytes);

 private:
  Database database_;
};

}  // namespace kestrel
