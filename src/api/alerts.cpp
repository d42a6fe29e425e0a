#include <fmt/core.h>

#include <algorithm>
#include <map>
#include <set>

#include "api/snapshot.hpp"

namespace kestrel {
namespace {

struct Alert {
  Severity severity{};
  Topic topic{};
  std::string message;
  std::string_view remedy;

  auto operator<=>(const Alert&) const = default;
};

struct Subjects {
  std::vector<std::string_view> peers;
  std::vector<std::string_view> links;

  void add_peer(std::string_view name) {
    if (peers.empty() || peers.back() != name) peers.push_back(name);
  }
};

using Alerts = std::map<Alert, Subjects>;

Subjects& add_problem(const Problem& problem, Alerts& alerts) {
  return alerts[{problem.severity, problem.topic, problem.message, problem.remedy}];
}

void add_peer_alerts(const Snapshot& snapshot, const PeerStatus& peer, Alerts& alerts) {
  if (!peer.is_connected) {
    return add_problem(describe_lost_contact(peer.name, snapshot.get_contact(peer)), alerts).add_peer(peer.name);
  }
  if (snapshot.get_verdict(peer).is_suspect) {
    alerts[{Severity::kWarning, Topic::kCommands, "over 0.1% of recent commands were not delivered in time",
            "restore another fast link, or send fewer or smaller commands"}]
        .add_peer(peer.name);
  }
  for (const StreamStatus& stream : peer.streams) {
    if (stream.meets_minimum_protection) continue;
    alerts[{Severity::kWarning, Topic::kVideo, "a stream to it would not survive the loss of one link",
            "restore another link that meets the deadline, or lower the encoder's bit rate"}]
        .add_peer(peer.name);
  }
}

// Each peer's failure has its own figures, so one alert names all peers, worst first, and quotes the worst.
void add_command_alert(const Snapshot& snapshot, Alerts& alerts) {
  std::vector<const PeerStatus*> peers;
  for (const PeerStatus& peer : snapshot.engine.peers) {
    if (peer.is_connected && !snapshot.holds_command_promise(peer)) peers.push_back(&peer);
  }
  if (peers.empty()) return;
  std::ranges::stable_sort(peers, {}, [&](const PeerStatus* peer) {
    return snapshot.get_verdict(*peer).delivered_ratio.value_or(1 - peer->predicted_command_miss_ratio);
  });
  const PeerStatus& worst = *peers.front();
  Subjects& subjects =
      alerts[{Severity::kFailing, Topic::kCommands,
              fmt::format("P1 cannot hold{}: {}", peers.size() > 1 ? "; the worst is " + worst.name : "",
                          snapshot.get_verdict(worst).failure),
              "restore a fast link, or send fewer or smaller commands"}];
  for (const PeerStatus* peer : peers) subjects.add_peer(peer->name);
}

void add_bulk_alerts(const Snapshot& snapshot, Alerts& alerts) {
  const BulkStatus& bulk = snapshot.bulk;
  if (!bulk.is_available && !bulk.last_error.empty()) {
    alerts[{Severity::kFailing, Topic::kBulk, "bulk is unavailable: " + bulk.last_error,
            "repair the disk of state_directory or free space on it; live traffic is not affected"}];
  }
  std::set<std::string_view> configured_names;
  for (const PeerStatus& peer : snapshot.engine.peers) configured_names.insert(peer.name);
  for (const BulkPeerStatus& peer : bulk.peers) {
    if (peer.usage.stored.count + peer.usage.expired.count > 0 && !configured_names.contains(peer.name)) {
      alerts[{Severity::kWarning, Topic::kBulk, "messages wait for a peer that is not configured",
              "configure it again, or purge them; after a restore, start with the peer names that the backup had"}]
          .peers.push_back(peer.name);
    }
    if (peer.usage.inbox.count > 0 && !configured_names.contains(peer.name)) {
      alerts[{Severity::kWarning, Topic::kBulk, "unread messages are from a peer that is not configured",
              "read them under that name, or purge them; `kestrel bulk list` names their streams"}]
          .peers.push_back(peer.name);
    }
    if (peer.is_inbox_closed) {
      alerts[{Severity::kWarning, Topic::kBulk,
              "the inbox is closed until the peer confirms that this disk is not an old copy",
              "restore contact, or read with allow_repeats=true"}]
          .peers.push_back(peer.name);
    }
    if (peer.is_at_stream_limit) {
      alerts[{Severity::kWarning, Topic::kBulk,
              "too many streams hold unread or expired messages, so new streams are refused",
              "read them on the peer, or purge them; `kestrel bulk list` names them"}]
          .peers.push_back(peer.name);
    }
  }
}

}  // namespace

Json encode_alerts(const Snapshot& snapshot) {
  const EngineStatus& engine = snapshot.engine;
  Alerts alerts;
  add_bulk_alerts(snapshot, alerts);
  add_command_alert(snapshot, alerts);
  for (const PeerStatus& peer : engine.peers) add_peer_alerts(snapshot, peer, alerts);
  for (const Problem& problem : snapshot.fleet->problems) {
    Subjects& subjects = add_problem(problem, alerts);
    if (!problem.node.empty()) subjects.add_peer(problem.node);
  }
  for (const Problem& problem : snapshot.daemon.problems) add_problem(problem, alerts);
  for (const LinkStatus& link : engine.links) {
    if (link.is_up || link.type == LinkType::kRelay) continue;
    alerts[{Severity::kWarning, Topic::kLink, "link is down",
            "check its cable and its interface or device; `kestrel doctor` names the cause"}]
        .links.push_back(link.name);
  }
  Json result = Json::array();
  for (const auto& [alert, subjects] : alerts) {
    result.push_back({{"severity", kSeverityNames[to_index(alert.severity)]},
                      {"topic", kTopicNames[to_index(alert.topic)]},
                      {"message", alert.message},
                      {"remedy", alert.remedy},
                      {"peers", subjects.peers},
                      {"links", subjects.links}});
  }
  return result;
}

}  // namespace kestrel
