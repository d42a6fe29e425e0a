#include "fleet/problems.hpp"

#include <fmt/format.h>

#include "fleet/stream_monitor.hpp"

namespace kestrel {
namespace {

// Handshakes and first probes end within this time, even by satellite.
constexpr Duration kStartupTime = 5s;
// Documents reach every connected node well within this time.
constexpr Duration kSpreadTime = 10s;
// The API raises the alerts of peers, commands and local devices from its own, newer status of the engine.
constexpr ProblemTiming kEventOnly = {.has_alert = false};
// When a node fails, its links die one after another. The delay keeps them out of the alerts and the history.
constexpr ProblemTiming kLinkTiming = {1500ms, 1s};
// A stream's cause comes from its sender, and may arrive after the gap was seen.
constexpr ProblemTiming kStoppedStreamTiming = {.raise_delay = 400ms, .max_cause_event_count = 2};
constexpr ProblemTiming kDegradedStreamTiming = {.raise_delay = 900ms, .clear_delay = 2s, .has_events = false};

class ProblemFinder {
 public:
  ProblemFinder(const FleetStatus& status, Duration uptime, ProblemTracker& tracker)
      : status_(status), is_starting_(uptime < kStartupTime), tracker_(tracker) {}

  void check_contact(const NodeView& node) {
    if (node.is_connected) {
      tracker_.report_health(Topic::kPeer, node.name, "");
      check_condition(!node.commands.failure.empty(),
                      {Topic::kCommands, node.name, "", Severity::kFailing, node.commands.failure}, kEventOnly);
    } else if (node.contact != Contact::kNeverHeard || !is_starting_) {
      // Most peers that stop answering are lost, which needs no second event.
      const Contact contact = node.contact == Contact::kLost ? Contact::kUnanswered : node.contact;
      tracker_.report_problem(describe_lost_contact(node.name, contact),
                              {.has_alert = false, .max_cause_event_count = 1});
    }
    if (node.reachable_from.empty()) return tracker_.report_health(Topic::kRoute, node.name, "");
    tracker_.report_problem(
        {Topic::kRoute, node.name, "", Severity::kWarning,
         fmt::format("the fleet is split: reachable from {}, but not from here", fmt::join(node.reachable_from, ", ")),
         "direct these nodes from there, or restore a link or a relay between them and this node"},
        kLinkTiming);
  }

  void check_node(const NodeView& node) {
    for (const StreamView& stream : node.streams) check_stream(node, stream.summary);
    if (!node.is_connected) return;
    for (const LinkView& link : node.links) check_link(node, link.summary);
    check_condition(node.has_failing_commands,
                    {Topic::kCommands, node.name, "inbound", Severity::kWarning,
                     "its commands and telemetry to this node miss their deadline",
                     "restore a fast link, or send fewer or smaller commands from that node"});
    check_condition(
        !node.refused_source.empty(),
        {Topic::kRole, node.name, "", Severity::kWarning,
         fmt::format("packets from {} to its command ports are refused", node.refused_source),
         "stop that sender, or add roles = [\"pilot\"] to its node in the fleet file and apply the new roster"});
    check_condition(node.summary_age && node.roster_version > 0 && node.roster_version < status_.roster_version,
                    {Topic::kRoster, node.name, "", Severity::kWarning, "runs an older roster",
                     "check that its operator_key is this fleet's, and that a link to it has room for messages"},
                    {kSpreadTime});
  }

  // With a standby pair, every node should use the same one of the two.
  void check_routes() {
    std::map<std::string_view, std::map<std::string_view, std::vector<const NodeView*>>> users_by_prefix;
    for (const NodeView& node : status_.nodes) {
      if (!node.is_connected) continue;
      for (const RouteSummary& route : node.routes) users_by_prefix[route.prefix][route.peer].push_back(&node);
    }
    for (const auto& [prefix, users_by_peer] : users_by_prefix) {
      const std::string_view usual_peer =
          std::ranges::max_element(users_by_peer, {}, [](const auto& entry) { return entry.second.size(); })->first;
      for (const auto& [peer, users] : users_by_peer) {
        const std::string message = fmt::format(
            "the fleet is split: of the nodes that serve {}, it uses {} and others use {}", prefix, peer, usual_peer);
        for (const NodeView* node : users) {
          check_condition(
              peer != usual_peer,
              {Topic::kRoute, node->name, std::string(prefix), Severity::kWarning, message,
               "staff both posts, or stop the daemon of one for a few seconds to move all nodes to the other"},
              kLinkTiming);
        }
      }
    }
  }

  // The other kinds of drop are how the daemon slows a sender or finds a dead link.
  void check_host_drops() {
    const auto check_reason = [&](HostDrop reason, Severity severity, const char* message, std::string_view remedy) {
      check_condition(status_.has_recent_host_drops[to_index(reason)],
                      {is_command_drop(reason) ? Topic::kCommands : Topic::kDaemon, status_.nodes.front().name,
                       std::string(kHostDropNames[to_index(reason)]), severity, message, remedy});
    };
    check_reason(HostDrop::kCommandQueue, Severity::kFailing, "commands overflow the tunnel's queue",
                 "send fewer commands, or free a CPU for the daemon");
    check_reason(HostDrop::kReceiveQueue, Severity::kWarning, "datagrams arrive faster than the daemon reads them",
                 "free a CPU for the daemon, and permit it real-time scheduling");
    check_reason(HostDrop::kDeliveryError, Severity::kWarning, "the tunnel device refuses packets",
                 "run `kestrel doctor`");
    check_reason(HostDrop::kRoutingLoop, Severity::kWarning, "the daemon's own datagrams are routed into the tunnel",
                 "set `interface` on each link, or keep the peers' endpoints out of `allowed_ips`");
  }

 private:
  void check_condition(bool is_present, Problem problem, const ProblemTiming& timing = {}) {
    if (is_present) {
      tracker_.report_problem(std::move(problem), timing);
    } else {
      tracker_.report_health(problem.topic, problem.node, problem.subject);
    }
  }

  void check_link(const NodeView& node, const LinkSummary& link) {
    // A hub has a serial link for each peer, and one alert names all of those peers.
    const auto get_label = [&] { return link.type == LinkType::kSerial ? "the serial link" : "link " + link.name; };
    if (link.health == LinkHealth::kAlive) {
      tracker_.report_health(Topic::kLink, node.name, link.name);
    } else if (link.health == LinkHealth::kDown && !is_starting_) {
      tracker_.report_problem({Topic::kLink, node.name, link.name, Severity::kWarning, get_label() + " is down there",
                               "check its cable and its interface or device; `kestrel doctor` there names the cause"},
                              node.is_local ? kEventOnly : kLinkTiming);
    } else if (link.health == LinkHealth::kDead && !node.is_local && !is_starting_) {
      tracker_.report_problem({Topic::kLink, node.name, link.name, Severity::kWarning, get_label() + " is dead",
                               "check the radios, antennas and coverage at both ends; other links carry the traffic"},
                              kLinkTiming);
    }
    if (!link.is_metered) return;
    check_condition(link.allowance_state == AllowanceState::kSpent,
                    {Topic::kAllowance, node.name, link.name, Severity::kWarning,
                     get_label() + " has spent its allowance, so only its highest classes use it",
                     "raise allowance_bytes, or run `kestrel allowance reset LINK` on that node"});
    if (link.allowance_state != AllowanceState::kNear) return;
    tracker_.report_problem({Topic::kAllowance, node.name, link.name + "/near", Severity::kWarning,
                             get_label() + " has used over 80% of its allowance",
                             "restore an unmetered link, lower the video rate, or raise allowance_bytes"},
                            {.has_events = false});
  }

  void check_stream(const NodeView& node, const StreamSummary& stream) {
    const StreamAdvice advice = get_stream_advice(stream.cause);
    // A stream that the operator has set aside is expected to stop.
    const Severity severity = stream.cause == StreamCause::kUnfocused ? Severity::kWarning : Severity::kFailing;

    const std::string subject = "to " + stream.receiver;
    const auto is_sibling = [&](const StreamView& other) { return other.summary.receiver == stream.receiver; };
    const bool has_siblings = std::ranges::count_if(node.streams, is_sibling) > 1;
    const std::string name = has_siblings ? subject + " at " + stream.destination : subject;
    check_condition(
        stream.is_stopped,
        {Topic::kStream, node.name, name, severity, fmt::format("video has stopped: {}", advice.reason), advice.remedy},
        kStoppedStreamTiming);
    if (stream.is_stopped) return;
    check_condition(stream.cause != StreamCause::kNone,
                    {Topic::kVideo, node.name, name, Severity::kWarning,
                     fmt::format("video is being shed: {}", advice.reason), advice.remedy},
                    kDegradedStreamTiming);
  }

  const FleetStatus& status_;
  bool is_starting_;
  ProblemTracker& tracker_;
};

}  // namespace

Problem describe_lost_contact(const std::string& peer_name, Contact contact) {
  Problem problem{Topic::kPeer,
                  peer_name,
                  "",
                  Severity::kFailing,
                  contact == Contact::kLost ? "contact lost on every link" : "stopped answering",
                  "check the peer's power, its daemon and its radio coverage"};
  if (contact == Contact::kOneWay) {
    problem.message = "one-way contact: its packets arrive, but it does not answer this node's";
    problem.remedy = "check this node's transmitters and the peer's receivers, and any firewall between them";
  } else if (contact == Contact::kNeverHeard) {
    problem.message = "never heard since this daemon started";
    problem.remedy =
        "check that the peer runs the same release, that each side has the other's public key, and that one side has a "
        "path with the right endpoint and an open UDP port";
  } else if (contact == Contact::kOlderProtocol) {
    problem.message = "cannot connect: it uses an older wire protocol version";
    problem.remedy = "upgrade Kestrel there to this node's release; stored data is kept";
  } else if (contact == Contact::kNewerProtocol) {
    problem.message = "cannot connect: it uses a newer wire protocol version";
    problem.remedy = "upgrade Kestrel on this node to the peer's release; stored data is kept";
  }
  return problem;
}

void report_problems(const FleetStatus& status, Duration uptime, ProblemTracker& tracker) {
  ProblemFinder finder(status, uptime, tracker);
  for (const NodeView& node : status.nodes) {
    if (!node.is_local) finder.check_contact(node);
    finder.check_node(node);
  }
  finder.check_routes();
  finder.check_host_drops();
}

}  // namespace kestrel
