// One run of a scenario: its links, events, traffic and checkers. The testbed supplies the hosts.
//
// A driver starts every daemon but those of Scenario::joining_nodes, creates a queue at -Scenario::settle, calls
// start_scenario, advances the queue until is_finished, and calls build_report. All calls come from one thread. With
// real hosts, call EventQueue::run_until with the current time before each batch of inputs.
#pragma once

#include <memory>

#include "lab/report.hpp"
#include "lab/status_checker.hpp"
#include "lab/testbed.hpp"

namespace kestrel::lab {

enum class SubmitResult : std::uint8_t {
  kConfirmed,  // 200 or 201.
  kRefused,    // 429 or 507.
  kFailed,     // No answer: the daemon is stopped, or died during the request.
};

struct BulkArrival {
  std::uint64_t expired_count = 0;
  bool is_possible_repeat = false;
  NodeIndex node = 0;
};

class Experiment {
 public:
  // The arguments must outlive the experiment. The links carry packets from now on.
  Experiment(const Topology& topology, EventQueue& queue, Testbed& testbed);
  ~Experiment();

  // Schedules the flows and the events. At Scenario::duration every link and daemon is restored, and bulk drains.
  void start_scenario();
  // Applies one event now. It works without start_scenario too.
  void apply_event(const EventSpec& event);
  [[nodiscard]] bool is_finished() const;

  // A host transmitted one IPv4 packet, or wrote to a serial port.
  void send_link_bytes(NodeIndex node, LinkIndex link, Bytes bytes);

  void handle_udp_send(const Stream& stream, ByteView payload, FramePosition position, LabTime send_time);
  // A datagram from `source` reached the destination port of `stream` on `node`. Returns its age, unless it is
  // corrupt or a duplicate.
  std::optional<Duration> handle_udp_payload(const Stream& stream, NodeIndex node, const Endpoint& source,
                                             ByteView payload, LabTime arrival_time);
  void handle_usable_video_rate(const Stream& stream, double rate_kbit);
  // A datagram reached the source port of `stream`, whose encoder answers keyframe requests.
  void handle_encoder_feedback(const Stream& stream, ByteView payload);
  // The receiving application read `byte_count` bytes. The testbed checks their content.
  void handle_tcp_bytes(const Stream& stream, std::size_t byte_count, bool is_corrupt);
  void handle_submit_result(const Stream& stream, SubmitResult result);
  // The receiving application read a message. Leave out a repeat of a message whose deletion was not confirmed.
  void handle_bulk_message(const Stream& stream, ByteView body, const BulkArrival& arrival);
  // What the daemon of `source` now says about its commands. Call it at each multiple of kStatusSampleInterval.
  void handle_command_status(NodeIndex source, NodeIndex destination, CommandStatus status);

  // One line about the last whole second, for a progress display.
  [[nodiscard]] std::string format_progress() const;
  // The mean radio loss that a packet from `source` to `destination` now meets on `medium`; 1 if it is down.
  [[nodiscard]] double get_true_loss(MediumIndex medium, NodeIndex source, NodeIndex destination) const;
  // The testbed adds its own metrics, such as daemon.crash_count, to the result.
  [[nodiscard]] Report build_report() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace kestrel::lab
