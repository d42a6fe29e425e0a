// The fleet as one node sees it, for the status API.
#pragma once

#include "base/host_drops.hpp"
#include "fleet/command_monitor.hpp"
#include "fleet/event_log.hpp"
#include "fleet/priorities.hpp"
#include "fleet/summary.hpp"

namespace kestrel {

enum class Severity : std::uint8_t { kFailing, kWarning };
inline constexpr std::array<std::string_view, 2> kSeverityNames = {"failing", "warning"};

struct Problem {
  Topic topic{};
  std::string node;
  std::string subject;
  Severity severity = Severity::kWarning;
  std::string message;  // Names neither the node nor any figure, so that equal problems of many nodes are one alert.
  std::string_view remedy;
};

// kUnanswered lasts until the peer's packets show whether one direction has failed, or both.
enum class Contact : std::uint8_t {
  kConnected,
  kUnanswered,
  kOneWay,
  kLost,
  kNeverHeard,
  kOlderProtocol,
  kNewerProtocol
};
inline constexpr std::array<std::string_view, 7> kContactNames = {
    "connected", "unanswered", "one_way", "lost", "never_heard", "older_protocol", "newer_protocol"};

struct LinkView {
  LinkSummary summary;               // Its carries_commands is the direction from the node to this one.
  bool is_reported = false;          // False: only this node's own path on the link is known.
  bool carries_commands_to = false;  // From this node to that one.
};

struct StreamView {
  StreamSummary summary;
  bool is_reported = false;                  // False: only its arrival is known.
  std::optional<double> received_rate_kbit;  // Of all video from its sender, if this node is the receiver.
};

struct NodeView {
  std::string name;
  bool is_local = false;
  bool is_connected = false;
  Contact contact = Contact::kConnected;
  std::optional<std::uint64_t> roster_version;  // 0: it has none.
  std::optional<std::uint64_t> priorities_version;
  std::optional<Duration> summary_age;
  CommandVerdict commands;            // From this node to that one.
  bool has_failing_commands = false;  // From that node to this one.
  std::string refused_source;
  std::vector<LinkView> links;
  std::vector<StreamView> streams;
  std::vector<RouteSummary> routes;
  std::vector<std::string> reachable_from;  // The other watchers that reach it, while this node does not.
  std::vector<Problem> problems;
};

struct FleetStatus {
  bool is_watching = false;
  std::uint64_t roster_version = 0;
  std::size_t revoked_key_count = 0;
  std::uint64_t refused_packet_count = 0;
  VideoPriorities priorities;
  std::vector<NodeView> nodes;  // This node, and then its peers.
  std::uint64_t last_event_id = 0;
  HostDropCounts host_drops{};
  std::array<bool, kHostDropNames.size()> has_recent_host_drops{};
};

// `contact` is not kConnected.
Problem describe_lost_contact(const std::string& peer_name, Contact contact);

}  // namespace kestrel
