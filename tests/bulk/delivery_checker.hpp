// Acts as the writer and the reader of streams in a TestNetwork, and records every violation of the guarantees.
//
// A confirmed message that the writer has not purged arrives once and within its lifetime, with two excuses:
// - A lost disk held the only copy of the message, or the only record of its acknowledgement.
// - The client asked for the repeat: it read before the inbox had caught up, or retried a message that was reported as
//   possibly arrived after a disk was lost.
// The gap or the repeat must be marked. If neither remaining disk has evidence of the sender's loss, the reader must be
// told that a gap cannot be ruled out, or that the stream starts anew. A lifetime changes by no more than the sender's
// wall clock jumps between boots, and must then be marked as unverified. Nothing is marked as unverified unless the
// sender has rebooted, or its disk was lost or damaged. Order is checked from the last acknowledgement that a disk
// records.
#pragma once

#include "test_network.hpp"

namespace kestrel {

class DeliveryChecker {
 public:
  explicit DeliveryChecker(TestNetwork& network) : network_(network) {}

  [[nodiscard]] const std::vector<std::string>& get_violations() const { return violations_; }
  [[nodiscard]] std::size_t get_stream_count() const { return streams_.size(); }
  void add_stream(std::size_t source, std::size_t destination, const std::string& name, bool has_keys = true);

  // Posts a new message, or repeats the last one if its outcome is unknown.
  void post_message(std::size_t stream_index, std::size_t size);
  // Posts a confirmed message again with its key. `choice` selects the message.
  void repeat_post(std::size_t stream_index, std::size_t choice, bool changes_body);
  // Reads and acknowledges a message, or repeats an acknowledgement that failed. Returns whether it made progress.
  bool read_message(std::size_t stream_index, InboxAccess access = InboxAccess::kAfterCatchUp);
  void retry_expired_messages(std::size_t stream_index);
  // Purges one of the messages that the inbox holds. `choice` selects it.
  void purge_received_message(std::size_t stream_index, std::size_t choice);
  // Purges one of the messages that the outbox holds. `choice` selects it.
  void purge_posted_message(std::size_t stream_index, std::size_t choice);
  // Stops the stream's sender or receiver, and flips a bit in the payload of one of the last messages if it holds that.
  void damage_payload(std::size_t stream_index, std::size_t choice);
  // Gives the node a new name in the configuration of all others.
  void rename_node(std::size_t node, const std::string& name);
  // Asks the sender for the state of each message that it has not reported as acknowledged.
  void check_states(std::size_t stream_index);

  // A copy of the node's disk has replaced the previous copy.
  void record_snapshot(std::size_t node);
  // The node has been wiped, or rolled back to its last copy. Its messages' states must have been checked just before.
  // `is_detectable` says that the node itself can tell.
  void record_disk_loss(std::size_t node, bool is_wiped, bool is_detectable);
  // The node's wall clock has advanced by `jump` more than the real time. Lifetimes may change by that much.
  void record_clock_jump(std::size_t node, Duration jump);

  // Requires a healthy network. Reads and retries until every store is empty, then checks that nothing is lost.
  void drain_streams();

 private:
  // What the two nodes can know of the losses of the sender's disk.
  struct SenderStore {
    std::size_t wipe_number = 0;  // Stands for the store id. It is 0 if the checker does not know that.
    bool is_rollback_detected = false;
  };

  struct Message {
    std::size_t size = 0;
    Duration post_time{};
    Duration clock_advance{};            // The stream's, at post_time.
    Duration clock_setback{};            // The stream's, at post_time.
    std::vector<Duration> append_times;  // Of each post or retry that may have started a lifetime.
    bool is_post_pending = true;
    bool is_refused = false;
    std::optional<MessageId> id;  // The last one confirmed.
    std::set<MessageId> confirmed_ids;

    bool is_in_snapshot = false;     // The sender's copy was taken after the confirmation.
    bool is_lost_by_sender = false;  // The sender has returned with a disk that may lack the message.
    bool was_lost_by_sender = false;
    bool needs_gap_mark = false;      // A disk that remains shows its loss, and the reader has not been told.
    bool needs_any_mark = false;      // It is lost, perhaps without evidence, and the reader has not been told.
    bool needs_history_mark = false;  // The sender has lost its disk since the read, and the reader has not been told.
    int sender_boot_count = 0;        // At post_time.
    bool has_sender_lost_disk = false;
    bool has_receiver_lost_disk = false;
    bool is_reported_acknowledged = false;

    bool is_retried = false;
    bool is_purged = false;            // From the inbox.
    bool is_purged_by_sender = false;  // And not posted again since.
    bool was_purged_by_sender = false;
    bool is_damaged = false;       // On either side.
    std::size_t retry_number = 0;  // Of the stream's last successful retry that listed it.
    bool is_repeat_requested = false;
    bool is_acknowledgement_lost = false;        // By the receiver.
    bool is_acknowledgement_unrecorded = false;  // By the sender, when the receiver lost it.
    std::optional<MessageId> received_id;
  };

  struct Stream {
    std::size_t source = 0;
    std::size_t destination = 0;
    StreamAddress outbox;
    StreamAddress inbox;
    bool has_keys = true;
    std::vector<Message> messages;
    std::optional<MessageId> unacknowledged_id;
    std::size_t next_index = 0;  // After the newest message received.
    bool is_expired_count_exact = true;
    std::size_t retry_count = 0;
    bool has_lost_disk = false;  // On either side, also by damage.
    bool has_read_message = false;
    int unverified_gap_count = 0;
    Duration clock_advance{};  // The sum of the forward jumps of the sender's wall clock.
    Duration clock_setback{};  // The sum of its backward jumps.
    SenderStore sender_store{1};
    std::size_t snapshot_wipe_number = 0;
    std::map<MessageId, SenderStore> posting_stores;  // At the first confirmation of each id.
    // Of the stores from which the receiver's disk, and its snapshot, have had a message.
    std::set<std::size_t> known_wipe_numbers;
    std::set<std::size_t> snapshot_known_wipe_numbers;
    std::map<std::size_t, std::size_t> last_retried_indexes;  // Of the last message received, by retry number.
  };

  [[nodiscard]] static bool is_post_pending(const Stream& stream);
  bool may_have_expired(const Stream& stream, const Message& message, bool is_unverified);
  BulkResult<PostReceipt> send_post(Stream& stream, std::size_t index, std::size_t size);
  void purge_outbox_message(Stream& stream, MessageId id);
  void replace_damaged_messages(std::size_t stream_index);
  void record_receipt(Stream& stream, std::size_t index, const PostReceipt& receipt);
  void check_delivery(Stream& stream, const InboxMessage& received, InboxAccess access);
  void check_repeat(const Stream& stream, std::size_t index, const InboxMessage& received, InboxAccess access);
  void check_lifetime(const Stream& stream, std::size_t index, const InboxMessage& received);
  void check_unverified_marks(Stream& stream, std::size_t index, const InboxMessage& received);
  bool has_sender_rebooted(const Stream& stream, const Message& message);
  static bool is_sender_loss_evident(const Stream& stream, MessageId first_id, MessageId id);
  void check_order(Stream& stream, std::size_t index, const InboxMessage& received, InboxAccess access);
  void add_violation(const Stream& stream, std::size_t index, std::string_view description);

  TestNetwork& network_;
  std::vector<Stream> streams_;
  std::size_t wipe_count_ = 1;
  // By the receiver and the sender.
  std::map<std::pair<std::size_t, std::size_t>, ArrivalRecorder::ArrivalTimes> snapshot_arrival_times_;
  std::vector<std::string> violations_;
};

}  // namespace kestrel
