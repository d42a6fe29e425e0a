// The messages that this node has received from one peer, and their state changes.
#pragma once

#include "base/result.hpp"
#include "bulk/epoch_set.hpp"
#include "bulk/frames.hpp"

namespace kestrel {

class Inbox {
 public:
  Inbox(StoreContext& context, const std::string& peer)
      : context_(context), epochs_(context, peer, Mailbox::kInbox), record_(context.store.load_peer(peer)) {}

  EpochSet& get_epochs() { return epochs_; }
  [[nodiscard]] const EpochSet& get_epochs() const { return epochs_; }
  void restore_epoch(Epoch epoch);
  // What the peer's messages count toward max_bytes.
  [[nodiscard]] std::uint64_t get_used_bytes() const;

  // An old copy of the disk can hold messages that the application has already acknowledged. After a start without
  // proof that the store is current, the inbox opens when the peer has sent its watermarks. After a clean stop it also
  // opens at a timeout.
  [[nodiscard]] bool is_caught_up() const { return has_watermarks() || has_timed_out_; }
  // Whether the peer has not answered since a start that followed neither a commit of its boot nor a clean stop.
  [[nodiscard]] bool may_be_old_copy() const { return record_.recovery_key < context_.history.trusted_key; }
  void update_catch_up_timeout(bool is_peer_reachable);
  void record_store_id(std::uint64_t store_id);
  void finish_catch_up(const SyncReplyFrame& frame);
  [[nodiscard]] SyncEndFrame make_sync_end() const { return {record_.last_retry}; }
  // Returns AckFrame::uncertain_number.
  [[nodiscard]] std::uint64_t get_uncertain_number() const {
    return has_watermarks() ? record_.uncertain_number : kMaxSequence;
  }

  // The next three cover the stream with this plain name and the one that was addressed to the role.
  // Deletes the second copies that precede each first message. Returns whether there were any.
  bool discard_duplicates(const std::string& stream);
  std::optional<MessageLocation> find_message(const std::string& stream, MessageId id);
  BulkResult<std::optional<InboxMessage>> read_message(const std::string& stream, std::size_t max_size);
  void acknowledge_message(Epoch& epoch, const MessageRow& row);
  // For a message that the inbox does not hold. It may have been read before a purge, or from a disk that is lost, and
  // arrive again.
  void acknowledge_absent_message(const std::string& stream, MessageId id);
  // Turns a received message into a skipped one. Returns false if that needs a range and the epoch has too many.
  bool purge_message(Epoch& epoch, std::uint64_t sequence);
  // Up to the result, every message has been acknowledged or skipped.
  std::uint64_t get_consumed_sequence(Epoch& epoch);

  // The sequence numbers above the consumed one that have been acknowledged. Reads all rows if there are any.
  std::vector<SequenceRange> find_deleted_ranges(Epoch& epoch);
  // Deletes the messages that the sender knows to have been acknowledged out of order.
  void release_messages(Epoch& epoch, SequenceRange range);

  // Creates the epoch if it is new, and discards what the sender knows to have been consumed.
  Result<Epoch*> apply_watermarks(EpochFrame frame);
  // As SettledFrame and RewindFrame describe.
  void record_settled_epoch(std::uint64_t id);
  Result<> undo_skips(Epoch& epoch, std::uint64_t resolved_sequence);

  // These act on the message after `epoch.resolved_sequence`.
  void begin_message(Epoch& epoch, std::uint64_t size);
  void set_partial_timeout(Epoch& epoch, Duration remaining_lifetime);
  void append_fragment(Epoch& epoch, ByteView bytes);
  void commit_message(Epoch& epoch, const BeginFrame& frame, bool is_age_unverified);
  void discard_partial_message(Epoch& epoch);
  Result<> skip_messages(Epoch& epoch, const SkipFrame& frame);

  // Discards the partial messages of `stream`, or of all if it is empty, whose timeout is at or before `time`.
  void discard_partial_messages(const std::string& stream, TimePoint time);
  [[nodiscard]] TimePoint get_next_timeout() const {
    return std::min(partial_cost_ == 0 ? kNever : partial_timeout_, catch_up_timeout_);
  }

  // The streams that have gained a message, and the ids of the epochs that have lost one, since the last call.
  std::set<std::string> take_readable_streams() { return std::exchange(readable_streams_, {}); }
  std::set<std::uint64_t> take_consumed_epochs() { return std::exchange(consumed_ids_, {}); }
  // The lowest sequence number that has been purged since the last call, by epoch id.
  std::map<std::uint64_t, std::uint64_t> take_purged_sequences() { return std::exchange(purged_sequences_, {}); }
  // The sequence numbers that have been acknowledged out of order since the last call, by epoch id.
  std::map<std::uint64_t, std::vector<SequenceRange>> take_deleted_ranges() {
    return std::exchange(deleted_ranges_, {});
  }

 private:
  // What the epoch of an id records about the first copy of its message.
  enum class FirstCopy : std::uint8_t { kAbsent, kSkipped, kForgotten, kHeld, kAcknowledged };

  [[nodiscard]] bool has_watermarks() const { return record_.recovery_key == context_.recovery_key; }
  FirstCopy find_first_copy(const std::string& stream, MessageId id);
  bool may_have_lost_first_copy(const std::string& stream, MessageId id);
  // Whether the peer had sent anything before a start of this node that may have followed the loss of a disk.
  [[nodiscard]] bool may_have_lost_records() const { return record_.uncertain_number > 0 || record_.held_number > 0; }
  bool discard_stream_duplicates(const std::string& stream);
  bool is_duplicate(const Epoch& epoch, const MessageRow& row);
  [[nodiscard]] bool may_be_in_lost_disk(const MessageRow& row) const;
  std::optional<MessageLocation> find_first_message(const std::string& stream);
  void delete_message(Epoch& epoch, const MessageRow& row);
  MessageRow load_first_message(Epoch& epoch);
  Result<Epoch*> open_epoch(const EpochFrame& frame);
  void restore_marks(Epoch& epoch, std::uint64_t missing_count, bool are_marks_outdated);
  // Takes the unreported marks of `epoch` and of the stream's earlier epochs. A `first_key` above 0 leaves out the
  // epochs below that key, and the finished ones.
  StreamMarks take_marks(const Epoch& epoch, std::uint64_t first_key = 0);
  // Deletes a message that the reader does not get, and passes its marks and `marks` to the stream's next message.
  void discard_message(Epoch& epoch, const MessageRow& row, StreamMarks marks);
  // For an acknowledged message that is not the first of its stream, so the reader has not seen its marks.
  void delete_out_of_order(Epoch& epoch, const MessageRow& row);
  void set_partial_message(Epoch& epoch, PartialMessage partial);

  StoreContext& context_;
  EpochSet epochs_;
  PeerRecord record_;
  TimePoint catch_up_timeout_ = kNever;
  bool has_timed_out_ = false;
  bool has_store_id_ = true;        // The peer's store has one. A read-only store that has never committed has none.
  std::uint64_t new_store_id_ = 0;  // The peer's, if it has changed. It is saved with that store's posting number.
  std::uint64_t partial_cost_ = 0;
  TimePoint partial_timeout_ = kNever;  // No partial message has an earlier one.
  std::map<std::uint64_t, std::uint64_t> purged_sequences_;
  std::map<std::uint64_t, std::vector<SequenceRange>> deleted_ranges_;
  std::set<std::string> readable_streams_;
  std::set<std::uint64_t> consumed_ids_;
};

}  // namespace kestrel
