// The sources and checkers of every real-time stream.
#pragma once

#include <memory>

#include "lab/safety_checker.hpp"
#include "lab/testbed.hpp"
#include "lab/video_bound.hpp"
#include "lab/viewer_checker.hpp"

namespace kestrel::lab {

class RealTimeTraffic {
 public:
  RealTimeTraffic(const Topology& topology, const FleetState& fleet, EventQueue& queue, Testbed& testbed,
                  Recorder& recorder);

  void start_sending();
  // Call after each change of the fleet's state.
  void update_routes();
  void handle_send(const Stream& stream, ByteView payload, FramePosition position, LabTime send_time);
  std::optional<Duration> handle_payload(const Stream& stream, NodeIndex node, const Endpoint& source, ByteView payload,
                                         LabTime arrival_time);
  void handle_usable_video_rate(const Stream& stream, double rate_kbit);
  void handle_feedback(const Stream& stream, ByteView payload) {
    streams_[stream.index]->source->handle_feedback(payload);
  }
  StatusChecker& get_status_checker() { return status_checker_; }
  // Scores every outstanding packet.
  void add_results(Report& report);

 private:
  struct StreamState {
    std::optional<PacketSource> source;
    std::deque<PacketChecker> checkers;           // One for each listener of a multicast stream, and otherwise one.
    std::optional<SafetyChecker> safety_checker;  // Replaces `checkers` for a sender that is not sampled.
    NodeSet reachable_nodes;                      // Kept only with `safety_checker`.
    std::optional<PositionAges> position_ages;
    std::optional<ViewerChecker> viewer;  // Of a stream with a fallback.
  };
  struct FrameCounts {
    double offered = 0;
    double deliverable = 0;
  };

  void add_stream(const Stream& stream, bool is_sampled);
  [[nodiscard]] bool is_sender_report(const Stream& stream, ByteView payload) const;
  // Omits the RTP header if the sender's daemon may rewrite it.
  [[nodiscard]] ByteView get_invariant_bytes(const Stream& stream, ByteView payload) const;
  std::optional<Duration> handle_spliced_payload(const Stream& stream, NodeIndex node, const Endpoint& source,
                                                 ByteView payload, LabTime arrival_time);
  void update_position_listeners(const Stream& stream, StreamState& state);
  void sample_video_bounds();

  const Topology& topology_;
  const FleetState& fleet_;
  EventQueue& queue_;
  Testbed& testbed_;
  Recorder& recorder_;
  StatusChecker status_checker_;
  std::map<std::string, PacketScope> scopes_;
  std::vector<const PacketChecker*> priority_checkers_;  // Of the classes above video.
  std::map<std::string, FrameCounts> video_bounds_;      // By scope.
  std::vector<std::unique_ptr<StreamState>> streams_;    // By stream; null unless it is real-time.
};

}  // namespace kestrel::lab
