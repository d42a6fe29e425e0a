// Decides when to acknowledge the peer's frames, and on which path.
//
// Every report covers all inbound paths, so a path that works in one direction is still measured. Reports cost a fixed
// share of the traffic that they describe.
#pragma once

#include <bitset>

#include "engine/connection/path_selector.hpp"

namespace kestrel {

// What a frame asks of the receiver.
struct AckRequest {
  std::optional<Tier> tier;  // The tier of its data that wants the earliest report.
  std::optional<PingRecord> ping;
  bool has_command = false;
  bool has_group_probe = false;  // An empty packet, with which a sender to a group measures the queue of its class.
};

class AckScheduler {
 public:
  AckScheduler(ConnectionState& state, FrameWriter& writer) : state_(state), writer_(writer) {}

  void handle_frame(InboundPath& inbound, const AckRequest& request, std::size_t wire_size);

  // Marks the paths on which a report is due, so that it shares any frame that leaves on them.
  void select_due_paths();
  // Sends the due reports that no other frame has carried.
  void send_due_acks();
  void schedule_wakeup() { state_.schedule_wakeup(std::min(due_time_, slow_due_time_)); }
  // Adds the pending reports to the open frame of `path`, if that is worthwhile.
  void extend_frame(PeerPath& path);
  // Adds every report that fits to the open frame of `path`.
  bool append_acks(PeerPath& path, bool only_serial);

 private:
  // Returns the live UDP paths of lowest and second lowest cost, or null.
  [[nodiscard]] std::array<PeerPath*, 2> find_best_paths() const;
  // Returns the path for the answer to a ping that came from where `reverse` leads.
  [[nodiscard]] const PeerPath& select_reply_path(const PeerPath& reverse) const;
  [[nodiscard]] Duration get_serial_ack_delay(const InboundPath& inbound, Tier tier) const;
  void append_radio_delay(PeerPath& path, InboundPath& inbound, std::uint8_t path_id);
  // Postpones a deferrable report for as long as the airtime budget has no room for it.
  void defer_report();
  void finish_report();
  void request_serial_report();

  ConnectionState& state_;
  FrameWriter& writer_;
  TimePoint due_time_ = kNever;
  TimePoint report_time_ = kDistantPast;
  TimePoint video_time_ = kDistantPast;
  TimePoint allocated_video_time_ = kDistantPast;  // On a medium that this node allocates.
  Duration report_spacing_{};
  double budget_bytes_ = 0;
  int unreported_count_ = 0;
  int repeat_count_ = 0;
  bool uses_second_path_ = false;
  std::bitset<kPathIdCount> reply_paths_;  // Each must carry a report.
  std::bitset<kPathIdCount> slow_paths_;   // Each must carry a report at slow_due_time_.
  TimePoint slow_due_time_ = kNever;
  TimePoint serial_report_time_ = kDistantPast;
  TimePoint command_time_ = kDistantPast;     // Of the last frame with one.
  bool is_deferrable_ = true;                 // Of every frame since the last report.
  bool has_announced_deferral_ = false;       // In the last acknowledgement.
  TimePoint deferrable_time_ = kDistantPast;  // When a deferrable report was last due.
};

}  // namespace kestrel
