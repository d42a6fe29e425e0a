// The true state of every link and daemon, and the routes that follow from it.
#pragma once

#include "lab/medium_state.hpp"
#include "lab/motion.hpp"
#include "lab/route_graph.hpp"
#include "lab/topology.hpp"

namespace kestrel::lab {

enum class DaemonState : std::uint8_t { kRunning, kPaused, kKilled, kAbsent, kDestroyed };

// What a sender's real-time packets can expect.
struct RouteState {
  // One bit for each medium of the sender, and one for all relayed routes.
  std::uint64_t fast_routes = 0;    // Fast in the packet's direction.
  std::uint64_t return_routes = 0;  // Working in the other direction, at any speed.
  bool has_route = false;
  bool are_daemons_running = false;
  // With Scenario::excuses_long_round_trips: by how much half of the round trip understates the delay.
  Duration age_error{};
  // Commands without a fast route only: the delay of the quickest route, or kEndOfTime if none works in both
  // directions.
  Duration slow_route_delay{};

  [[nodiscard]] bool is_fast() const { return fast_routes != 0 && return_routes != 0; }
  bool operator==(const RouteState&) const = default;
};

// A stream of a fixed rate.
struct VideoLoad {
  double rate_kbit = 0;
  double keyframe_bytes = 0;
};

class FleetState {
 public:
  explicit FleetState(const Topology& topology);
  FleetState(const FleetState&) = delete;
  FleetState& operator=(const FleetState&) = delete;

  // Advances `motion`, and updates who hears whom.
  void move_nodes(Duration elapsed_time);
  // Call after each change of the media, the daemons or the revoked nodes.
  void invalidate_routes();

  // Combines the routes to every running node of `destinations`.
  [[nodiscard]] RouteState find_routes(NodeIndex source, const NodeList& destinations, TrafficClass traffic_class,
                                       std::optional<VideoLoad> video = {}) const;
  // The active nodes to which a route from `source` is up. Empty if `source` is not active.
  [[nodiscard]] NodeSet find_reachable_nodes(NodeIndex source) const;
  // The peers to which a link from `node` is up, in the order of their indexes.
  [[nodiscard]] const RouteGraph::EdgeList& list_neighbors(NodeIndex node) const {
    return get_graph(TrafficClass::kVideo).get_edges(node);
  }

  std::vector<MediumState> media;
  std::vector<DaemonState> daemons;  // By node.
  NodeSet revoked_nodes;
  Motion motion;

 private:
  struct Hop {
    bool is_up = false;
    std::uint64_t fast_media = 0;
    std::uint64_t return_media = 0;
    Duration age_error{};
    double goodput_kbit = 0;  // Of the fast media together, after their loss.
    double delay_ms = 0;      // Of the fastest working medium; infinite if there is none, or no way back.
  };

  [[nodiscard]] Hop describe_hop(NodeIndex source, NodeIndex destination, TrafficClass traffic_class) const;
  [[nodiscard]] double get_fast_delay_ms(TrafficClass traffic_class) const;
  [[nodiscard]] RouteGraph::EdgeList list_edges(NodeIndex node, TrafficClass traffic_class) const;
  [[nodiscard]] RouteGraph& get_graph(TrafficClass traffic_class) const;
  double add_relayed_routes(NodeIndex source, NodeIndex destination, TrafficClass traffic_class, const Hop& direct_hop,
                            RouteState& state) const;

  const Topology& topology_;
  // For commands, which may use serial links, and for the other classes.
  mutable std::array<std::optional<RouteGraph>, 2> graphs_;
  NodeSet active_nodes_;  // Those that run and are not revoked.
};

}  // namespace kestrel::lab
