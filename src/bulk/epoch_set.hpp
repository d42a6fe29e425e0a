// The epochs of one peer's outbox or inbox. Every change to a message row goes through this class, which keeps the
// usage totals in step with the rows.
#pragma once

#include <map>
#include <set>

#include "bulk/store_context.hpp"

namespace kestrel {

struct MessageLocation {
  Epoch* epoch = nullptr;
  MessageRow row;
};

class EpochSet {
 public:
  using StreamMap = std::map<std::string, std::vector<Epoch*>>;  // Each stream's epochs, oldest first.

  EpochSet(StoreContext& context, std::string peer, Mailbox mailbox)
      : context_(context), peer_(std::move(peer)), mailbox_(mailbox) {}

  [[nodiscard]] const std::string& get_peer() const { return peer_; }
  [[nodiscard]] const BulkUsage& get_usage() const { return usage_; }
  [[nodiscard]] std::size_t get_epoch_count() const { return epochs_.size(); }
  [[nodiscard]] const StreamMap& get_streams() const { return streams_; }
  [[nodiscard]] std::span<Epoch* const> get_stream_epochs(const std::string& stream) const;
  [[nodiscard]] BulkUsage get_stream_usage(const std::string& stream) const;
  Epoch* find_epoch(std::uint64_t id);
  // Returns a copy, also of a finished epoch.
  std::optional<Epoch> load_epoch(std::uint64_t id);
  std::optional<Epoch> load_last_epoch(const std::string& stream);

  Epoch& restore_epoch(Epoch epoch);
  Epoch& create_epoch(std::uint64_t id, const std::string& stream);
  // Removes all epochs from memory, and leaves their rows. The caller must restore and save them in another set.
  std::vector<Epoch> extract_epochs();
  // Removes an epoch that holds no message from memory. It stays on the disk, for a peer that returns with an old one.
  void finish_epoch(Epoch& epoch);
  // Of the epochs that hold no message and satisfy `is_idle`, finishes all but the `kept_count` newest. Returns the
  // ids.
  std::vector<std::uint64_t> evict_epochs(std::size_t kept_count, const std::function<bool(const Epoch&)>& is_idle);

  // Required after a change to a stored field. The methods for messages call it themselves.
  void mark_modified(const Epoch& epoch) { modified_ids_.insert(epoch.id); }
  void save_modified_epochs();
  // The ids of the epochs that have been restored, saved or finished since the last call.
  std::set<std::uint64_t> take_changed_epochs() { return std::exchange(changed_ids_, {}); }

  // A lookup misses a row whose key is damaged, so no checksum is compared. This reads all rows of `epoch`, and throws
  // unless they match its usage. It must precede any conclusion from a missing row. Its result stands for a time in
  // proportion to the number of rows.
  void verify_messages(Epoch& epoch);
  // Both verify the epochs before they return nothing.
  std::optional<MessageRow> find_message(Epoch& epoch, std::uint64_t sequence);
  std::optional<MessageLocation> find_message(const std::string& stream, MessageId id);
  void insert_message(Epoch& epoch, const MessageRow& row);
  // `new_row` has the same sequence number.
  void replace_message(Epoch& epoch, const MessageRow& row, const MessageRow& new_row);
  // Keeps the payload.
  void detach_message(Epoch& epoch, const MessageRow& row);
  void delete_message(Epoch& epoch, const MessageRow& row);

 private:
  // Returns the epoch's part of StoreContext::inbox_name_bytes.
  [[nodiscard]] std::uint64_t get_name_bytes(const Epoch& epoch) const {
    return epoch.usage.inbox.count * (peer_.size() + epoch.stream.size());
  }
  void update_usage(Epoch& epoch, const MessageRow& row, void (*operation)(BulkUsage&, const BulkUsage&));

  StoreContext& context_;
  std::string peer_;
  Mailbox mailbox_;
  std::map<std::uint64_t, Epoch> epochs_;  // By id.
  StreamMap streams_;
  std::set<std::uint64_t> modified_ids_;
  std::set<std::uint64_t> changed_ids_;
  BulkUsage usage_;
};

}  // namespace kestrel
