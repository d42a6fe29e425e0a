#include "fleet/problems.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "fleet/summary_monitor.hpp"

namespace kestrel {
namespace {

constexpr ProblemTiming kStoppedStreamTiming = {.raise_delay = 400ms};
constexpr ProblemTiming kDegradedStreamTiming = {.raise_delay = 900ms, .clear_delay = 2s};
constexpr ProblemTiming kDeadPathTiming = {.raise_delay = 900ms};
constexpr std::string_view kLostPeerRemedy = "check the peer's power, its daemon and its radio coverage";

// Relayed routes come and go, and a path that has never answered may be out of range by design.
bool has_failed(const PathStatus& path) {
  return path.state == PathState::kDead && path.answer_age && !path.is_relayed;
}

// The other kinds of drop are how the daemon slows a sender or finds a dead link.
void report_host_drops(const FleetStatus& status, ProblemTracker& tracker) {
  const auto check_reason = [&](HostDrop reason, Severity severity, const char* message, std::string_view remedy) {
    if (!status.has_recent_host_drops[to_index(reason)]) return;
    tracker.report_problem({is_command_drop(reason) ? Topic::kCommands : Topic::kDaemon, "",
                            std::string(kHostDropNames[to_index(reason)]), severity, message, remedy},
                           {});
  };
  check_reason(HostDrop::kCommandQueue, Severity::kFailing, "commands overflow the tunnel's queue",
               "send fewer commands, or free a CPU for the daemon");
  check_reason(HostDrop::kReceiveQueue, Severity::kWarning, "datagrams arrive faster than the daemon reads them",
               "free a CPU for the daemon, and permit it real-time scheduling");
  check_reason(HostDrop::kDeliveryError, Severity::kWarning, "the tunnel device refuses packets",
               "run `kestrel doctor`");
  check_reason(HostDrop::kRoutingLoop, Severity::kWarning, "the daemon's own datagrams are routed into the tunnel",
               "set `interface` on each link, or keep the peers' endpoints out of `allowed_ips`");
  check_reason(HostDrop::kLinkFilter, Severity::kWarning,
               "packets between the hosts on a link and the overlay are dropped",
               "if every host on that link's interface is trusted, name the interface as `lan`");
}

void report_outgoing_streams(const NodeView& node, ProblemTracker& tracker) {
  for (const StreamSummary& stream : node.streams) {
    const StreamAdvice advice = get_stream_advice(stream.cause);
    if (!stream.fallback_problem.empty()) {
      tracker.report_problem({Topic::kVideo, node.name, "fallback of " + stream.destination, Severity::kWarning,
                              fmt::format("video to it cannot use its fallback: {}", stream.fallback_problem),
                              "correct the camera's second stream, or the rule that names it"},
                             kDegradedStreamTiming);
    }
    if (stream.is_stopped) {
      tracker.report_problem({Topic::kVideo, node.name, stream.destination, Severity::kWarning,
                              fmt::format("video to it has stopped: {}", advice.reason), advice.remedy},
                             kStoppedStreamTiming);
    } else if (stream.cause != StreamCause::kNone) {
      tracker.report_problem({Topic::kVideo, node.name, stream.destination, Severity::kWarning,
                              fmt::format("video is being shed: {}", advice.reason), advice.remedy},
                             kDegradedStreamTiming);
    }
  }
}

std::string_view get_incoming_stream_remedy(const PeerStatus& peer, const IncomingStreamStatus& stream) {
  const auto can_carry_video = [](const PathStatus& path) {
    return path.state == PathState::kAlive && path.avoidance_reasons[to_index(TrafficClass::kVideo)].empty();
  };
  if (std::ranges::any_of(peer.paths, has_failed) || std::ranges::none_of(peer.paths, can_carry_video)) {
    return "restore a link to it that can carry video, or lower its encoder's bit rate";
  }
  if (judge_incoming_stream(stream) == VideoState::kDegraded || has_recent_packets(stream)) {
    return "lower its encoder's bit rate, or give the stream a higher priority";
  }
  return "its links work, so check its camera and encoder";
}

void report_incoming_streams(const PeerStatus& peer, const NodeView& node, ProblemTracker& tracker) {
  for (const IncomingStreamStatus& stream : peer.incoming_streams) {
    const VideoState state = judge_incoming_stream(stream);
    if (state == VideoState::kFlowing) continue;
    const char* message = state == VideoState::kDegraded ? "video from it is often frozen, because frames are missing"
                          : has_recent_packets(stream)   ? "video from it has stopped: only incomplete frames arrive"
                                                         : "video from it has stopped";
    Problem problem{.topic = Topic::kVideo,
                    .node = peer.name,
                    .subject = "from " + stream.destination,
                    .message = message,
                    .remedy = peer.is_connected ? get_incoming_stream_remedy(peer, stream) : kLostPeerRemedy,
                    .min_duration = stream.frame_age};
    const ReportedStream* reported = node.find_reported_stream(stream.destination);
    if (reported != nullptr && reported->cause != StreamCause::kNone) {
      const StreamAdvice advice = get_stream_advice(reported->cause);
      problem.message += fmt::format("; it reports that {}", advice.reason);
      problem.remedy = advice.remedy;
    }
    tracker.report_problem(std::move(problem),
                           state == VideoState::kStopped ? kStoppedStreamTiming : kDegradedStreamTiming);
  }
}

// A hub has a serial link for each peer. They share one name here, so that equal problems are one alert.
using LinkLabels = std::map<std::string_view, std::string_view>;

LinkLabels list_link_labels(const std::vector<LinkStatus>& links) {
  const bool has_several_radios = std::ranges::count(links, LinkType::kSerial, &LinkStatus::type) > 1;
  LinkLabels labels;
  for (const LinkStatus& link : links) {
    labels[link.name] = link.type == LinkType::kSerial && has_several_radios ? std::string_view("serial") : link.name;
  }
  return labels;
}

void report_dead_paths(const PeerStatus& peer, const LinkLabels& labels, ProblemTracker& tracker) {
  if (!peer.is_connected || peer.is_unanswered) return;
  std::set<std::string_view> dead_links;
  std::set<std::string_view> live_links;
  std::set<std::string_view> command_links;
  for (const PathStatus& path : peer.paths) {
    const auto label = labels.find(path.link_name);
    const std::string_view name = label != labels.end() ? label->second : "a relay";
    if (has_failed(path)) dead_links.insert(name);
    if (path.state != PathState::kAlive) continue;
    live_links.insert(name);
    if (path.avoidance_reasons[to_index(TrafficClass::kCommand)].empty()) command_links.insert(name);
  }
  std::erase_if(dead_links, [&](std::string_view name) { return live_links.contains(name); });
  if (dead_links.empty()) return;
  tracker.report_problem({Topic::kLink, peer.name, "paths", Severity::kWarning,
                          fmt::format("no answer on {}; commands use {}", fmt::join(dead_links, ", "),
                                      fmt::join(command_links.empty() ? live_links : command_links, ", ")),
                          "check the coverage, the antennas and the modems of those links at both ends"},
                         kDeadPathTiming);
}

}  // namespace

Problem describe_lost_contact(const std::string& peer_name, Contact contact) {
  Problem problem{Topic::kPeer,
                  peer_name,
                  "contact",
                  Severity::kFailing,
                  contact == Contact::kLost ? "contact lost on every link" : "stopped answering",
                  kLostPeerRemedy};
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

Problem describe_allowance(AllowanceState state) {
  const bool is_spent = state == AllowanceState::kSpent;
  return {.topic = Topic::kLink,
          .subject = "allowance",
          .severity = is_spent ? Severity::kFailing : Severity::kWarning,
          .message = is_spent ? "the allowance is spent, so the link carries only commands, voice and positions"
                              : "80% of the allowance is used",
          .remedy = "restore another link, or raise allowance_bytes on that node and reload"};
}

void report_problems(const EngineStatus& engine, const FleetStatus& status, ProblemTracker& tracker) {
  const LinkLabels labels = list_link_labels(engine.links);
  for (std::size_t index = 0; index < engine.peers.size(); ++index) {
    const PeerStatus& peer = engine.peers[index];
    const NodeView& node = status.nodes[index];
    report_dead_paths(peer, labels, tracker);
    report_incoming_streams(peer, node, tracker);
    report_outgoing_streams(node, tracker);
    report_summary_problems(peer, node, tracker);
  }
  for (const auto& [name, usage] : status.link_usages) {
    if (usage.get_state() == AllowanceState::kWithin) continue;
    Problem problem = describe_allowance(usage.get_state());
    problem.link = name;
    tracker.report_problem(std::move(problem), {});
  }
  report_host_drops(status, tracker);
}

}  // namespace kestrel
