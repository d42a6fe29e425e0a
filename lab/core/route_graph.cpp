#include "lab/route_graph.hpp"

#include <cmath>
#include <queue>

namespace kestrel::lab {

RouteGraph::RouteGraph(std::function<EdgeList(NodeIndex)> list_edges, NodeSet relays)
    : list_edges_(std::move(list_edges)),
      relays_(std::move(relays)),
      edges_(relays_.size()),
      reachable_nodes_(relays_.size()),
      delays_ms_(relays_.size()) {}

const RouteGraph::EdgeList& RouteGraph::get_edges(NodeIndex node) {
  if (!edges_[node]) edges_[node] = list_edges_(node);
  return *edges_[node];
}

// The relays that `source` reaches, and that reach it, share its result. A connected fleet thus takes one search.
void RouteGraph::search_from_relay(NodeIndex source) {
  const auto reachable_nodes = std::make_shared<NodeSet>(relays_.size());
  std::vector<std::vector<NodeIndex>> predecessors(relays_.size());
  reachable_nodes->set(source);
  for (std::vector<NodeIndex> pending = {source}; !pending.empty();) {
    const NodeIndex relay = pending.back();
    pending.pop_back();
    for (const Edge& edge : get_edges(relay)) {
      predecessors[edge.node].push_back(relay);
      if (!reachable_nodes->test_set(edge.node) && relays_[edge.node]) pending.push_back(edge.node);
    }
  }
  reachable_nodes_[source] = reachable_nodes;
  for (std::vector<NodeIndex> pending = {source}; !pending.empty();) {
    const NodeIndex relay = pending.back();
    pending.pop_back();
    for (const NodeIndex predecessor : predecessors[relay]) {
      if (reachable_nodes_[predecessor]) continue;
      reachable_nodes_[predecessor] = reachable_nodes;
      pending.push_back(predecessor);
    }
  }
}

const NodeSet& RouteGraph::get_reachable_nodes(NodeIndex source) {
  if (!reachable_nodes_[source] && relays_[source]) search_from_relay(source);
  if (reachable_nodes_[source]) return *reachable_nodes_[source];
  NodeSet nodes(relays_.size());
  for (const Edge& edge : get_edges(source)) {
    nodes.set(edge.node);
    if (!relays_[edge.node]) continue;
    if (!reachable_nodes_[edge.node]) search_from_relay(edge.node);
    nodes |= *reachable_nodes_[edge.node];
  }
  return *(reachable_nodes_[source] = std::make_shared<NodeSet>(std::move(nodes)));
}

// Dijkstra's algorithm.
std::vector<double> RouteGraph::compute_delays_ms(NodeIndex source, std::optional<NodeIndex> skipped_neighbor) {
  using Entry = std::pair<double, NodeIndex>;
  std::vector<double> delays_ms(relays_.size(), INFINITY);
  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> pending;
  pending.emplace(delays_ms[source] = 0, source);
  while (!pending.empty()) {
    const auto [delay_ms, node] = pending.top();
    pending.pop();
    if (delay_ms > delays_ms[node]) continue;
    for (const Edge& edge : get_edges(node)) {
      if (delay_ms + edge.delay_ms >= delays_ms[edge.node] || (node == source && edge.node == skipped_neighbor)) {
        continue;
      }
      delays_ms[edge.node] = delay_ms + edge.delay_ms;
      if (relays_[edge.node]) pending.emplace(delays_ms[edge.node], edge.node);
    }
  }
  return delays_ms;
}

double RouteGraph::get_delay_ms(NodeIndex source, NodeIndex destination) {
  if (delays_ms_[source].empty()) delays_ms_[source] = compute_delays_ms(source, std::nullopt);
  return delays_ms_[source][destination];
}

double RouteGraph::compute_relayed_delay_ms(NodeIndex source, NodeIndex destination) {
  return compute_delays_ms(source, destination)[destination];
}

}  // namespace kestrel::lab
