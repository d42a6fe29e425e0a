// The messages that this node has received from one peer, and their state changes.
#pragma once

#include "base/result.hpp"
#include "bulk/epoch_set.hpp"
#include "bulk/frames.hpp"

namespace kestrel {

class Inbox {
 public:
  Inbox(StoreContext& context, const std::string& peer)
      : context_(context),
        epochs_(context, peer, Mailbox::kInbox),
        pending_watermarks_(context.pending_watermarks[peer]) {}

  EpochSet& get_epochs() { return epochs_; }
  [[nodiscard]] const EpochSet& get_epochs() const { return epochs_; }
  void restore_epoch(Epoch epoch);
  // What the peer's messages count toward max_bytes.
  [[nodiscard]] std::uint64_t get_used_bytes() const;

  BulkResult<std::optional<InboxMessage>> read_message(const std::string& stream, std::size_t max_size);
  void acknowledge_message(Epoch& epoch, const MessageRow& row);
  // Up to the result, every message has been acknowledged or skipped.
  std::uint64_t get_consumed_sequence(const Epoch& epoch);

  // Creates the epoch if it is new, and discards what the sender knows to have been consumed.
  Result<Epoch*> apply_watermarks(const EpochFrame& frame);
  // For a read-only store: keeps the consumed sequence in memory, if it covers a message of the inbox.
  void defer_watermarks(const EpochFrame& frame);
  // The first runs inside a transaction, and the second after its commit.
  void apply_pending_watermarks();
  void clear_pending_watermarks() { pending_watermarks_.clear(); }

  // These act on the message after `epoch.resolved_sequence`.
  void begin_message(Epoch& epoch, std::uint64_t size);
  void append_fragment(Epoch& epoch, ByteView bytes);
  void commit_message(Epoch& epoch, MessageId origin);
  void discard_partial_message(Epoch& epoch);
  Result<> skip_messages(Epoch& epoch, std::uint64_t last_sequence);

  // The streams that have gained a message, and the ids of the epochs that have lost one, since the last call.
  std::set<std::string> take_readable_streams() { return std::exchange(readable_streams_, {}); }
  std::set<std::uint64_t> take_consumed_epochs() { return std::exchange(consumed_ids_, {}); }

 private:
  bool has_consumed_message(const Epoch& epoch, std::uint64_t consumed_sequence);
  void discard_consumed_messages(Epoch& epoch, std::uint64_t consumed_sequence);
  MessageRow load_first_message(const Epoch& epoch);
  void set_partial_message(Epoch& epoch, PartialMessage partial);

  StoreContext& context_;
  EpochSet epochs_;
  PendingWatermarks::mapped_type& pending_watermarks_;
  std::uint64_t partial_cost_ = 0;
  std::set<std::string> readable_streams_;
  std::set<std::uint64_t> consumed_ids_;
};

}  // namespace kestrel
