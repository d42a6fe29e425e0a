#include "lab/membership.hpp"

#include <algorithm>
#include <ranges>
#include <set>

#include "lab/credentials.hpp"

namespace kestrel::lab {

Membership::Membership(const Topology& topology, Testbed& testbed)
    : topology_(topology), testbed_(testbed), unlisted_nodes_(topology.scenario.joining_nodes) {}

void Membership::add_nodes(const NodeList& nodes, LabTime now) {
  NodeList added_nodes;
  for (const NodeIndex node : nodes) {
    if (revocation_times_.contains(node) || std::erase(unlisted_nodes_, node) == 0) continue;
    added_nodes.push_back(node);
    Join& join = joins_[node] = {now, now, now};
    for (const Stream& stream : topology_.streams) {
      if (!is_real_time(stream.traffic_class) || topology_.scenario.flows[stream.flow_index].stop_time <= now) continue;
      if (stream.source == node) join.outbound_time = kEndOfTime;
      if (std::ranges::binary_search(stream.destinations, node)) join.inbound_time = kEndOfTime;
    }
  }
  if (topology_.scenario.uses_certificates) return;
  for (const NodeIndex node : added_nodes) testbed_.set_unlisted_nodes(node, unlisted_nodes_);
  edit_peers(added_nodes);
}

void Membership::revoke_nodes(const NodeList& nodes, LabTime now) {
  for (const NodeIndex node : nodes) {
    revocation_times_.try_emplace(node, now);
    const auto position = std::ranges::lower_bound(unlisted_nodes_, node);
    if (position == unlisted_nodes_.end() || *position != node) unlisted_nodes_.insert(position, node);
  }
  if (topology_.scenario.uses_certificates) return apply_policy();
  edit_peers(nodes);
}

void Membership::apply_policy() {
  NodeList revoked_nodes;
  for (const auto& [node, time] : revocation_times_) revoked_nodes.push_back(node);
  const auto nodes = std::views::iota(NodeIndex{0}, static_cast<NodeIndex>(topology_.nodes.size()));
  const NodeIndex first_node = std::ranges::min(nodes, {}, [&](NodeIndex node) {
    return std::pair(std::ranges::binary_search(unlisted_nodes_, node),
                     topology_.scenario.nodes[node].role != Role::kPost);
  });
  testbed_.apply_policy(first_node, make_policy(topology_, revoked_nodes));
  max_edit_count_ = 1;
}

// A revoked node keeps its configuration, as a stolen vehicle does.
void Membership::edit_peers(const NodeList& changed_nodes) {
  std::set<NodeIndex> peers;
  for (const NodeIndex node : changed_nodes) {
    peers.insert(topology_.nodes[node].peers.begin(), topology_.nodes[node].peers.end());
  }
  std::erase_if(peers, [&](NodeIndex peer) {
    return std::ranges::binary_search(unlisted_nodes_, peer) || std::ranges::binary_search(changed_nodes, peer);
  });
  for (const NodeIndex peer : peers) testbed_.set_unlisted_nodes(peer, unlisted_nodes_);
  max_edit_count_ = std::max(max_edit_count_, peers.size());
}

void Membership::record_delivery(NodeIndex source, NodeIndex destination, LabTime send_time, LabTime arrival_time) {
  for (const auto& [node, first_time] :
       {std::pair(source, &Join::outbound_time), std::pair(destination, &Join::inbound_time)}) {
    if (const auto join = joins_.find(node); join != joins_.end()) {
      join->second.*first_time = std::min(join->second.*first_time, arrival_time);
    }
  }
  const auto source_entry = revocation_times_.find(source);
  const auto destination_entry = revocation_times_.find(destination);
  // Two revoked nodes may go on talking to each other.
  if ((source_entry == revocation_times_.end()) == (destination_entry == revocation_times_.end())) return;
  const LabTime revocation_time = (source_entry != revocation_times_.end() ? source_entry : destination_entry)->second;
  max_revocation_delay_ = std::max(max_revocation_delay_, send_time - revocation_time);
}

void Membership::add_metrics(Metrics& metrics) const {
  if (joins_.empty() && revocation_times_.empty()) return;
  metrics["membership.max_edit_count"] = static_cast<double>(max_edit_count_);
  if (!revocation_times_.empty()) metrics["membership.max_revocation_ms"] = to_milliseconds(max_revocation_delay_);
  for (const auto& [node, join] : joins_) {
    const LabTime end_time = std::min(std::max(join.outbound_time, join.inbound_time), topology_.scenario.duration);
    double& max_join_ms = metrics["membership.max_join_ms"];
    max_join_ms = std::max(max_join_ms, to_milliseconds(end_time - join.start_time));
  }
}

}  // namespace kestrel::lab
