// The best and stripe policies. Each packet takes one path, and is sent again when it is lost.
#pragma once

#include <deque>

#include "engine/flow/flow_sender.hpp"

namespace kestrel {

class RetransmitSender final : public FlowSender {
 public:
  using FlowSender::FlowSender;

  void offer_packet(const OfferedPacket& offered) override;
  void start_pass() override;
  bool send_next() override;
  [[nodiscard]] bool has_full_frame() const override;

 private:
  void handle_outcome(PeerPath& path, const SentItem& item, bool has_arrived) override;
  void handle_extension(std::uint64_t sequence) override { queue_resend(sequence); }

  void handle_timeout(std::uint64_t sequence);
  void queue_resend(std::uint64_t sequence);
  void drop_if_stale(Packet& packet);
  // Returns true if a frame was appended. Clears the packet's unsent units if it cannot arrive in time.
  bool send_packet(std::uint64_t sequence, bool is_resend);
  void finish_attempt(Packet& packet, const PathOption& option);
  bool send_spare_parity();
  [[nodiscard]] bool is_superseded(std::uint64_t sequence) const;

  std::uint64_t next_new_ = 0;
  std::deque<std::uint64_t> resends_;
  std::size_t new_bytes_ = 0;
  // The packets from next_unprotected_ on are in no parity window yet.
  std::uint64_t next_unprotected_ = 0;
  std::uint64_t window_first_ = 0;
  std::size_t window_size_ = 0;
  std::size_t pending_parity_ = 0;
  TimePoint window_time_ = kDistantPast;
  TimePoint backlog_start_;
  TimePoint drain_time_ = kDistantPast;  // When the last new packet left.
  TimePoint timeout_ = kNever;           // No packet's timeout is earlier.
  std::uint64_t newest_cumulative_ = 0;  // The sequence number of the newest TCP acknowledgement.
};

}  // namespace kestrel
