// The fleet as one node sees it, for the status API.
#pragma once

#include "base/host_drops.hpp"
#include "fleet/command_monitor.hpp"
#include "fleet/node_summary.hpp"

namespace kestrel {

// What a problem is about.
enum class Topic : std::uint8_t { kPeer, kCommands, kLink, kVideo, kDaemon, kBulk };
inline constexpr std::array<std::string_view, 6> kTopicNames = {"peer", "commands", "link", "video", "daemon", "bulk"};

enum class Severity : std::uint8_t { kFailing, kWarning };
inline constexpr std::array<std::string_view, 2> kSeverityNames = {"failing", "warning"};

// Identifies a problem from one sample to the next.
using ProblemKey = std::tuple<Topic, std::string, std::string, std::string>;

struct Problem {
  Topic topic{};
  std::string node;     // The peer concerned, or empty.
  std::string subject;  // Tells the problems of one node and topic apart. If it is empty, the message does.
  Severity severity = Severity::kWarning;
  std::string message;  // Names neither the node nor any figure, so that equal problems of many nodes are one alert.
  std::string_view remedy;
  std::string detail;       // The figures.
  std::string link;         // The local link concerned, or empty.
  Duration min_duration{};  // It is known to have lasted this long already.

  [[nodiscard]] ProblemKey get_key() const { return {topic, node, link, subject.empty() ? message : subject}; }
};

// A problem that had ended before this node learned of it.
struct PastProblem {
  Problem problem;
  Duration duration{};
  Duration end_age{};
};

// kUnanswered lasts until the peer's packets show whether one direction has failed, or both.
enum class Contact : std::uint8_t {
  kConnected,
  kUnanswered,
  kOneWay,
  kLost,
  kNeverHeard,
  kOlderProtocol,
  kNewerProtocol,
  kIdle  // It is connected on demand, so its state is unknown.
};
inline constexpr std::array<std::string_view, 8> kContactNames = {
    "connected", "unanswered", "one_way", "lost", "never_heard", "older_protocol", "newer_protocol", "idle"};

struct NodeView {
  std::string name;
  bool is_connected = false;
  Contact contact = Contact::kConnected;
  CommandVerdict commands;                     // From this node to that one.
  std::vector<StreamSummary> streams;          // The same.
  bool has_recent_commands = false;            // The same.
  std::shared_ptr<const NodeSummary> summary;  // The last from that node, or null.
  Duration summary_age{};
  bool is_summary_current = false;  // The node is connected, and has not restarted since, so it can report a change.

  // Returns what the current summary says of the stream to this node's `destination`, or null.
  [[nodiscard]] const ReportedStream* find_reported_stream(std::string_view destination) const {
    if (!is_summary_current) return nullptr;
    const auto stream = std::ranges::find_if(summary->streams, [&](const ReportedStream& item) {
      return item.peer.empty() && item.destination == destination;
    });
    return stream == summary->streams.end() ? nullptr : &*stream;
  }
};

struct FleetStatus {
  std::vector<NodeView> nodes;  // The peers, in the order of the sample.
  std::vector<Problem> problems;
  std::vector<PastProblem> past_problems;  // Those that are new in this sample.
  // Of every problem of the node, and not only of those above.
  std::map<ProblemKey, std::chrono::steady_clock::time_point> problem_start_times;
  LinkUsages link_usages;
  HostDropCounts host_drops{};
  std::array<bool, kHostDropNames.size()> has_recent_host_drops{};
  std::uint64_t late_write_count = 0;  // Real-time packets whose write to the host ended after their deadline.
  bool has_recent_late_writes = false;
};

// What the daemon's control thread knows.
struct DaemonStatus {
  std::string config_digest;  // Of the configuration in force.
  std::vector<Problem> problems;
};

// `state` is not kWithin. The result names no link.
Problem describe_allowance(AllowanceState state);

// `contact` is neither kConnected nor kIdle.
Problem describe_lost_contact(const std::string& peer_name, Contact contact);

}  // namespace kestrel
