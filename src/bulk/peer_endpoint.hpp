// Everything that the open store keeps for one peer: its two mailboxes and the current session.
#pragma once

#include "bulk/channel_buffers.hpp"
#include "bulk/core.hpp"
#include "bulk/receiver.hpp"
#include "bulk/sender.hpp"
#include "bulk/watermark_responder.hpp"

namespace kestrel {

class PeerEndpoint {
 public:
  PeerEndpoint(StoreContext& context, ChannelBuffers& buffers, const BulkEnvironment& environment, std::string name,
               const std::string& storage_name);

  [[nodiscard]] const std::string& get_name() const { return name_; }
  // Nothing if the peer is not configured.
  [[nodiscard]] std::optional<PeerId> get_id() const { return id_; }
  void set_id(std::optional<PeerId> id);
  Outbox& get_outbox() { return outbox_; }
  Inbox& get_inbox() { return inbox_; }
  EpochSet& get_epochs(Mailbox mailbox);
  [[nodiscard]] BulkPeerStatus get_status() const;
  [[nodiscard]] ChannelSnapshot get_channel() const;
  // As BulkCore::is_measuring_rate. The first true result starts the timeout of the measurement.
  bool is_measuring_rate(bool counts_unqueued_messages);

  // As Outbox::adopt_messages. `source` must not be configured.
  bool adopt_messages(PeerEndpoint& source);

  void restore_epoch(Mailbox mailbox, Epoch epoch);

  // Inside the transaction: handles up to `max_input_bytes` and the timers, and saves the epochs.
  void update_store(std::size_t max_input_bytes);
  // After the commit: brings `watermarks` up to date.
  void copy_watermarks(OutboxWatermarks& watermarks);
  // After the commit: queues frames, and notifies the engine and the readers.
  void publish_changes();

  [[nodiscard]] TimePoint get_next_timeout() const;
  [[nodiscard]] bool is_credit_low() const { return session_ && session_->receiver.is_credit_low(); }

 private:
  struct Session {
    Session(std::uint64_t session_number, StoreContext& context, Outbox& outbox, Inbox& inbox)
        : number(session_number),
          sender(context, outbox),
          receiver(context, inbox),
          needs_wall_time(outbox.get_clock().needs_wall_time()) {}

    std::uint64_t number;
    BulkSender sender;
    BulkReceiver receiver;
    bool needs_wall_time;  // The peer's.
    bool has_received_clock_query = false;
    bool has_sent_clock = false;
    bool has_sent_sync_end = false;
    bool has_received_sync_end = false;
    bool has_sent_sync_reply = false;
    bool has_more_output = false;
    TimePoint refill_time{};  // When the output queue last had room.
  };

  void update_session(const ChannelSnapshot& channel);
  void reset_session();
  Result<> handle_input(std::size_t max_bytes);
  Result<> handle_frame(const BulkFrame& frame, TimePoint peer_time);
  void update_required_rate();
  // Must precede the queuing of the frames that the numbers cover.
  void save_sent_sequences();
  void write_output();

  StoreContext& context_;
  ChannelBuffers& buffers_;
  const BulkEnvironment& environment_;
  std::string name_;
  std::optional<PeerId> id_;
  Outbox outbox_;
  Inbox inbox_;

  std::unique_ptr<Session> session_;
  bool is_session_delayed_ = false;
  TimePoint stall_timeout_ = kNever;
  TimePoint measurement_timeout_ = kNever;
  TimePoint required_rate_time_ = kDistantPast;  // Of its next update.
  TimePoint next_session_time_ = kDistantPast;
  TimePoint next_log_time_ = kDistantPast;
};

}  // namespace kestrel
