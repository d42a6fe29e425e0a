// Routes of any length over the hops that are up at one instant. Each result is computed at its first use.
#pragma once

#include <functional>
#include <memory>

#include "lab/node_set.hpp"
#include "lab/scenario.hpp"

namespace kestrel::lab {

class RouteGraph {
 public:
  struct Edge {
    NodeIndex node = 0;
    double delay_ms = 0;  // Infinite if the hop is up but carries nothing, or has no way back.
  };
  using EdgeList = std::vector<Edge>;

  // `list_edges` returns the hops from a node. Only `relays` forward.
  RouteGraph(std::function<EdgeList(NodeIndex)> list_edges, NodeSet relays);

  const EdgeList& get_edges(NodeIndex node);
  // The nodes to which a route from `source` is up.
  const NodeSet& get_reachable_nodes(NodeIndex source);
  // The delay of the quickest route, or infinity.
  double get_delay_ms(NodeIndex source, NodeIndex destination);
  // The same, of the routes with at least one relay. The result is not kept.
  double compute_relayed_delay_ms(NodeIndex source, NodeIndex destination);

 private:
  std::vector<double> compute_delays_ms(NodeIndex source, std::optional<NodeIndex> skipped_neighbor);
  void search_from_relay(NodeIndex source);

  std::function<EdgeList(NodeIndex)> list_edges_;
  NodeSet relays_;
  // By node.
  std::vector<std::optional<EdgeList>> edges_;
  std::vector<std::shared_ptr<const NodeSet>> reachable_nodes_;
  std::vector<std::vector<double>> delays_ms_;
};

}  // namespace kestrel::lab
