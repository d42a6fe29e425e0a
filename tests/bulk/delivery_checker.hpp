// Acts as the writer and the reader of streams in a TestNetwork, and records every violation of the guarantees.
#pragma once

#include "test_network.hpp"

namespace kestrel {

class DeliveryChecker {
 public:
  explicit DeliveryChecker(TestNetwork& network) : network_(network) {}

  [[nodiscard]] const std::vector<std::string>& get_violations() const { return violations_; }
  [[nodiscard]] std::size_t get_stream_count() const { return streams_.size(); }
  void add_stream(std::size_t source, std::size_t destination, const std::string& name);

  // Posts a new message, or repeats the last one if its outcome is unknown.
  void post_message(std::size_t stream_index, std::size_t size);
  // Reads and acknowledges a message, or repeats an acknowledgement that failed. Returns whether it made progress.
  bool read_message(std::size_t stream_index);
  void retry_expired_messages(std::size_t stream_index);
  // A copy of the node's disk has replaced the previous copy.
  void record_snapshot(std::size_t node);
  // The node's disk may have lost writes that were not synced.
  void record_write_loss(std::size_t node);
  // The node has been wiped, or rolled back to its last copy.
  void record_disk_loss(std::size_t node, bool is_wiped);

  // Requires a healthy network. Reads and retries until every store is empty, then checks that nothing is lost.
  void drain_streams();

 private:
  // The only events, in order, that give a message a second id. The first two occur while its post is unconfirmed.
  enum class SecondIdStage : std::uint8_t { kNone, kCopied, kWriteLost, kReposted, kRestored };

  struct Message {
    std::size_t size = 0;
    Duration post_time{};
    std::optional<MessageId> id;
    bool is_refused = false;
    bool is_retried = false;
    std::set<MessageId> received_ids;
    SecondIdStage second_id_stage = SecondIdStage::kNone;
    bool has_sender_lost_disk = false;
    bool has_receiver_lost_disk = false;

    void advance_stage(SecondIdStage previous_stage, SecondIdStage next_stage) {
      if (second_id_stage == previous_stage) second_id_stage = next_stage;
    }
  };

  struct Stream {
    std::size_t source = 0;
    std::size_t destination = 0;
    StreamAddress outbox;
    StreamAddress inbox;
    std::vector<Message> messages;
    std::optional<MessageId> unacknowledged_id;
    std::size_t next_index = 0;  // After the newest message received.
    bool is_expired_count_exact = true;
  };

  [[nodiscard]] static bool is_post_pending(const Stream& stream);
  void check_delivery(Stream& stream, const InboxMessage& received);
  void add_violation(const Stream& stream, std::size_t index, std::string_view description);

  TestNetwork& network_;
  std::vector<Stream> streams_;
  std::vector<std::string> violations_;
};

}  // namespace kestrel
