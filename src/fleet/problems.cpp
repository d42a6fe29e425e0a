#include "fleet/problems.hpp"

#include <fmt/format.h>

#include "fleet/stream_monitor.hpp"

namespace kestrel {
namespace {

constexpr ProblemTiming kStoppedStreamTiming = {.raise_delay = 400ms};
constexpr ProblemTiming kDegradedStreamTiming = {.raise_delay = 900ms, .clear_delay = 2s};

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
}

void report_streams(const NodeView& node, ProblemTracker& tracker) {
  for (const StreamSummary& stream : node.streams) {
    const StreamAdvice advice = get_stream_advice(stream.cause);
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
  if (!node.incoming_video || !node.incoming_video->is_stopped) return;
  tracker.report_problem({Topic::kVideo, node.name, "", Severity::kWarning, "video from it has stopped",
                          "run `kestrel status` on that node to see why"},
                         kStoppedStreamTiming);
}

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

void report_problems(const FleetStatus& status, ProblemTracker& tracker) {
  for (const NodeView& node : status.nodes) report_streams(node, tracker);
  report_host_drops(status, tracker);
}

}  // namespace kestrel
