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
  // The node has been wiped or rolled back.
  void record_disk_loss(std::size_t node);

  // Requires a healthy network. Reads and retries until every store is empty, then checks that nothing is lost.
  void drain_streams();

 private:
  struct Message {
    std::size_t size = 0;
    Duration post_time{};
    std::optional<MessageId> id;
    bool is_refused = false;
    bool is_received = false;
    bool is_retried = false;
    bool is_reposted = false;  // After a post whose outcome was unknown.
    bool has_two_ids = false;
    bool has_sender_lost_disk = false;
    bool has_receiver_lost_disk = false;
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
