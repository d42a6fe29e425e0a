// The node's state at one time, and its representations.
#pragma once

#include <unordered_map>

#include "api/json.hpp"
#include "bulk/status.hpp"
#include "engine/status.hpp"
#include "fleet/status.hpp"

namespace kestrel {

class Snapshot {
 public:
  Snapshot(EngineStatus engine_status, std::shared_ptr<const FleetStatus> fleet_status)
      : engine(std::move(engine_status)), fleet(std::move(fleet_status)) {
    for (const NodeView& node : fleet->nodes) nodes_by_name_.emplace(node.name, &node);
  }

  // Returns null for a peer that was added after the fleet's last sample.
  [[nodiscard]] const NodeView* find_node(std::string_view name) const {
    const auto entry = nodes_by_name_.find(name);
    return entry == nodes_by_name_.end() ? nullptr : entry->second;
  }

  [[nodiscard]] const CommandVerdict& get_verdict(const PeerStatus& peer) const {
    static const CommandVerdict kNoVerdict;
    const NodeView* node = find_node(peer.name);
    return node != nullptr && peer.is_connected ? node->commands : kNoVerdict;
  }

  [[nodiscard]] Contact get_contact(const PeerStatus& peer) const {
    if (peer.is_connected) {
      // The links are not to blame until the peer has shown that it still runs.
      return peer.is_unanswered && !holds_command_promise(peer) ? Contact::kUnanswered : Contact::kConnected;
    }
    if (peer.is_idle) return Contact::kIdle;
    const NodeView* node = find_node(peer.name);
    if (node != nullptr && !node->is_connected) return node->contact;
    return peer.silence ? Contact::kUnanswered : Contact::kNeverHeard;
  }

  [[nodiscard]] bool holds_command_promise(const PeerStatus& peer) const {
    return peer.is_connected && get_verdict(peer).failure.empty();
  }

  EngineStatus engine;
  const std::shared_ptr<const FleetStatus> fleet;  // Up to one sample older than `engine`.
  BulkStatus bulk;
  DaemonStatus daemon;
  Duration uptime{};
  std::uint64_t event_revision = 0;

 private:
  std::unordered_map<std::string_view, const NodeView*> nodes_by_name_;
};

// docs/api.md describes the fields.
std::string format_status_json(const Snapshot& snapshot);
Json encode_peer(const Snapshot& snapshot, const PeerStatus& peer);
// Null for a peer that has sent none.
Json encode_peer_summary(const Snapshot& snapshot, const PeerStatus& peer);
// Has the fields that a summary carries.
Json encode_link_usage(const LinkUsage& usage);
Json encode_bulk_usage(const BulkUsage& usage);
// Null on a node without a certificate.
Json encode_membership(const EngineStatus& engine);
void add_membership_problems(const EngineStatus& engine, std::vector<Problem>& problems);
// The standing of the four promises.
Json encode_promises(const Snapshot& snapshot);
// Everything that needs the operator's attention now, with one entry for each peer or link.
std::vector<Problem> list_problems(const Snapshot& snapshot);
// The same, most severe first. Equal problems of several nodes are one entry.
Json encode_alerts(const Snapshot& snapshot);

// The Prometheus text format. Every label value is an enumerator, or the name of a node or of a node's link.
std::string format_metrics(const Snapshot& snapshot);

}  // namespace kestrel
