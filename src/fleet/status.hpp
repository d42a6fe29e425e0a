// The fleet as one node sees it, for the status API.
#pragma once

#include "base/host_drops.hpp"
#include "fleet/command_monitor.hpp"
#include "fleet/stream_monitor.hpp"

namespace kestrel {

// What a problem is about.
enum class Topic : std::uint8_t { kPeer, kCommands, kLink, kVideo, kDaemon, kBulk };
inline constexpr std::array<std::string_view, 6> kTopicNames = {"peer", "commands", "link", "video", "daemon", "bulk"};

enum class Severity : std::uint8_t { kFailing, kWarning };
inline constexpr std::array<std::string_view, 2> kSeverityNames = {"failing", "warning"};

struct Problem {
  Topic topic{};
  std::string node;  // The peer concerned, or empty.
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

struct NodeView {
  std::string name;
  bool is_connected = false;
  Contact contact = Contact::kConnected;
  CommandVerdict commands;             // From this node to that one.
  std::vector<StreamSummary> streams;  // The same.
  std::optional<IncomingVideo> incoming_video;
};

struct FleetStatus {
  std::vector<NodeView> nodes;  // The peers.
  std::vector<Problem> problems;
  HostDropCounts host_drops{};
  std::array<bool, kHostDropNames.size()> has_recent_host_drops{};
};

// What the daemon's control thread knows.
struct DaemonStatus {
  std::string config_digest;  // Of the configuration in force.
  std::vector<Problem> problems;
};

// `contact` is not kConnected.
Problem describe_lost_contact(const std::string& peer_name, Contact contact);

}  // namespace kestrel
