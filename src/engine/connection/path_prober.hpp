// Sends the frames that keep each path measured: pings, packet trains and MTU probes.
#pragma once

#include "engine/connection/contact_checker.hpp"
#include "engine/connection/path_selector.hpp"
#include "engine/node/activity_tracker.hpp"

namespace kestrel {

class PathProber {
 public:
  // What the connection's traffic asks of the probes in one pass.
  struct Needs {
    double video_demand = 0;
    bool is_shedding = false;
    bool is_every_path_overdue = false;
    bool is_active = false;  // The peer has more than sparse traffic, so its probes are outside the link's budget.
  };

  PathProber(ConnectionState& state, FrameWriter& writer, PathSelector& selector);

  // Updates liveness. Call at the start of a pass.
  void check_paths();
  // `video_demand` is the pacing rate that video wants, and `is_shedding` says that video is being dropped.
  [[nodiscard]] Needs assess_needs(double video_demand, bool is_shedding) const;
  void send_pings(const Needs& needs);
  // Probes the MTU and the capacity. Call after the pass has sent its other frames.
  void send_padding_probes(const Needs& needs);

  // Call before a frame leaves on `path`.
  void extend_frame(PeerPath& path);

  // Pings every path soon, for example to confirm a new session.
  void request_pings();
  void request_ping(const PeerPath& path) { schedules_[path.id].is_ping_requested = true; }
  // A failed path without traffic is pinged no more often than once in `interval`.
  void set_retry_interval(Duration interval) { retry_interval_ = interval; }

 private:
  struct Schedule {
    TimePoint train_time = kDistantPast;
    TimePoint ping_time = kDistantPast;
    TimePoint delay_report_time = kDistantPast;
    TimePoint inbound_ping_time = kDistantPast;
    TimePoint peer_count_time = kDistantPast;
    std::int64_t ping_balance = 0;  // The pings received less those sent.
    double phase = 0;               // In [0, 1), to keep peers from probing at the same time.
    bool is_ping_requested = false;
    bool is_peer_count_due = false;
    bool is_logged_alive = false;
  };

  [[nodiscard]] bool has_recent_offer(TrafficClass last_class, Duration age) const;
  [[nodiscard]] bool may_replace_slow_path(const PeerPath& path) const;
  [[nodiscard]] Duration get_evidence_interval(const PeerPath& path) const;
  [[nodiscard]] TimePoint get_ping_time(const PeerPath& path, const Needs& needs) const;
  [[nodiscard]] TimePoint get_silence_probe_time(const PeerPath& path) const;
  [[nodiscard]] TimePoint get_budget_time(const PeerPath& path, const Needs& needs) const;
  [[nodiscard]] bool is_active() const;
  void track_activity();
  void report_queue_delay(PeerPath& path);
  bool acquire_turn(PeerPath& path, const Needs& needs);
  void send_ping(PeerPath& path, const Needs& needs);
  void send_train(PeerPath& path, const Needs& needs);
  void send_elastic_trains();
  void log_state_change(const PeerPath& path);

  ConnectionState& state_;
  FrameWriter& writer_;
  PathSelector& selector_;
  ContactChecker contact_{state_};
  std::array<Schedule, kPathIdCount> schedules_;
  Duration retry_interval_{};
  TimePoint resume_time_ = kDistantPast;
  TimePoint command_time_ = kDistantPast;  // Of the last one in either direction.
  ActivityTracker inbound_packets_;
  ActivityTracker unicast_packets_;                 // Of both directions.
  TimePoint urgent_packet_time_ = kDistantPast;     // Of the last command, voice or video packet.
  std::array<TimePoint, kClassCount> offer_times_;  // Of the programs' packets only.
  std::uint64_t initial_bulk_bytes_;
  std::array<std::uint64_t, kClassCount> offered_counts_{};
  std::array<std::uint64_t, kClassCount> received_counts_{};
};

}  // namespace kestrel
