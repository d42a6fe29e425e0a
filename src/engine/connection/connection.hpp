// Everything between one incarnation of this node and one incarnation of a peer.
#pragma once

#include "engine/connection/allocation_reporter.hpp"
#include "engine/connection/deadline_reporter.hpp"
#include "engine/connection/metering_reporter.hpp"
#include "engine/connection/path_prober.hpp"
#include "engine/connection/path_table.hpp"
#include "engine/flow/inbound_flows.hpp"
#include "engine/flow/outbound_flows.hpp"
#include "engine/relay/hop_sender.hpp"

namespace kestrel {

struct ReceivedFrame {
  Link& link;
  Endpoint source;
  ByteView bytes;
  TimePoint receive_time;
  bool is_on_alternate_port = false;
  // Of a relayed frame.
  RouteDelay route_delay;
  std::size_t relay_count = 0;
};

class Connection final : private FrameWriter::Piggyback {
 public:
  Connection(NodeContext& node, Session& session, const std::string& peer_name,
             std::array<ClassCounters, kClassCount>& counters);

  [[nodiscard]] bool owns_session(const Session& session) const { return session.get_incarnations() == incarnations_; }
  // True once a clock has stopped or jumped. No age can be judged, so the connection drops every frame.
  [[nodiscard]] bool has_clock_step() const { return has_clock_step_; }
  // Returns a local time at which the peer's daemon had certainly started.
  [[nodiscard]] TimePoint estimate_peer_start_time() const {
    return state_.session->get_peer_start_time() + inbound_delay_.get_value(state_.get_now());
  }
  [[nodiscard]] const ConnectionState& get_state() const { return state_; }
  [[nodiscard]] PathTable& get_path_table() { return path_table_; }
  [[nodiscard]] OutboundFlows& get_outbound_flows() { return outbound_; }
  [[nodiscard]] HopSender& get_hop_sender() { return hop_sender_; }
  // Pings `path` in the next pass.
  void request_ping(const PeerPath& path) { prober_.request_ping(path); }
  void set_retry_interval(Duration interval) { prober_.set_retry_interval(interval); }
  const ClassPaths& get_paths(TrafficClass traffic_class);

  // Sends `record` once on each live path, or on every path if none is alive. Call outside a pass.
  void send_extension(const ExtensionRecord& record);

  // For a packet of the peer that other nodes have forwarded.
  void record_delivery_window(TrafficClass traffic_class, const DeliveryWindow& window) {
    state_.record_guaranteed_age(traffic_class, window);
  }

  // For a packet that the peer has forwarded, and that was late by the sum of its hops.
  void record_discard(TrafficClass traffic_class) {
    state_.discards[to_index(traffic_class)].record_time(state_.get_now());
  }
  // Tells the peer that the node has refused a real-time packet which a flow had passed on.
  void report_discard(TrafficClass traffic_class) {
    if (is_real_time(traffic_class)) state_.discards[to_index(traffic_class)].add_discard(state_.get_now());
  }

  // Frames are sealed with `session` from now on.
  void set_session(Session& session);

  // For expand_frame_header.
  [[nodiscard]] std::uint64_t get_largest_received(std::uint8_t path_id) const;
  // Returns a lower bound on the peer's clock, from the frames so far and from the handshake of `session`.
  [[nodiscard]] TimePoint estimate_peer_time(const Session& session) const;

  // `plaintext` has been authenticated. Returns the reason if the frame is dropped, in which case no state changes.
  std::optional<FrameError> handle_frame(const ReceivedFrame& frame, const FrameHeader& header, ByteView plaintext);
  // A handshake or a broadcast of the peer has arrived on `link`.
  void handle_contact(const Link& link);

  // The same for a group frame, which also shows the link's queue.
  void handle_group_frame(LinkId link, std::size_t wire_size, Duration raw_delay, bool has_voice);

  // Runs the timers and sends what is due. Returns when to call again.
  TimePoint run_pass();

  // Starts to load what a pass reads into the CPU's cache.
  void prefetch_state() const;

  void fill_status(PeerStatus& status);

 private:
  void extend_frame(PeerPath& path) override;
  void handle_ack(const AckRecord& ack, const FrameHeader& header, TimePoint receive_time);
  void log_command_warning();

  const IncarnationPair incarnations_;
  ConnectionState state_;
  FrameWriter writer_;
  PathSelector selector_;
  AckScheduler acks_;
  OutboundFlows outbound_;
  AllocationReporter allocation_reporter_;
  InboundFlows inbound_;
  PathTable path_table_;
  PathProber prober_;
  DeadlineReporter deadline_reporter_{state_, writer_};
  MeteringReporter metering_reporter_{state_, writer_};
  HopSender hop_sender_{state_, writer_};
  DriftingMinimum inbound_delay_{400e-6};
  TimePoint resume_time_ = kDistantPast;
  TimePoint warning_check_time_ = kDistantPast;
  bool has_command_warning_ = false;
  bool has_clock_step_ = false;
};

}  // namespace kestrel
