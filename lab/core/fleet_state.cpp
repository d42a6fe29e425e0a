#include "lab/fleet_state.hpp"

#include <algorithm>
#include <cmath>

namespace kestrel::lab {
namespace {

constexpr double kFastDelayFraction = 0.75;
// Above this round trip, a daemon cannot tell a fast direction from a slow one unless it has a slower link to compare.
constexpr double kMaxUnambiguousRoundTripMs = 450;
constexpr double kWireBytesPerPayloadByte = 1.08;
constexpr std::uint64_t kRelayedRouteBit = std::uint64_t{1} << kMaxNodeMediumCount;

}  // namespace

FleetState::FleetState(const Topology& topology)
    : daemons(topology.nodes.size()),
      revoked_nodes(topology.nodes.size()),
      motion(topology.scenario),
      topology_(topology) {
  for (const MediumSpec& medium : topology.scenario.media) media.emplace_back(medium, topology.nodes.size());
  for (const NodeIndex node : topology.scenario.joining_nodes) daemons[node] = DaemonState::kAbsent;
  move_nodes(0s);
  invalidate_routes();
}

void FleetState::invalidate_routes() {
  graphs_ = {};
  active_nodes_ = ~revoked_nodes;
  for (NodeIndex node = 0; node < daemons.size(); ++node) {
    if (daemons[node] != DaemonState::kRunning) active_nodes_.reset(node);
  }
}

void FleetState::move_nodes(Duration elapsed_time) {
  if (elapsed_time > 0s) motion.advance_nodes(elapsed_time);
  for (MediumState& medium : media) {
    if (medium.get_spec().range_m > 0) medium.set_neighbors(motion.find_neighbors(medium.get_spec()));
  }
}

double FleetState::get_fast_delay_ms(TrafficClass traffic_class) const {
  return kFastDelayFraction * to_milliseconds(topology_.scenario.classes[to_index(traffic_class)].deadline);
}

FleetState::Hop FleetState::describe_hop(NodeIndex source, NodeIndex destination, TrafficClass traffic_class) const {
  Hop hop{.delay_ms = INFINITY};
  double return_delay_ms = INFINITY;
  double min_return_delay_ms = INFINITY;  // Of any medium, since a receiver remembers one that has failed.
  bool has_slow_medium = false;
  const std::vector<MediumIndex>& source_media = topology_.scenario.nodes[source].media;
  for (std::size_t index = 0; index < source_media.size(); ++index) {
    const MediumState& medium = media[source_media[index]];
    if (!topology_.find_link(source, source_media[index], destination)) continue;
    const PathTruth forward = medium.describe_path(source, destination);
    hop.is_up |= forward.is_up;
    const PathTruth reverse = medium.describe_path(destination, source);
    min_return_delay_ms = std::min(min_return_delay_ms, reverse.min_delay_ms);
    if (reverse.is_moving) {
      hop.return_media |= std::uint64_t{1} << index;
      return_delay_ms = std::min(return_delay_ms, reverse.max_delay_ms);
    }
    if (!forward.is_moving) continue;
    has_slow_medium |= forward.min_delay_ms > get_fast_delay_ms(traffic_class);
    if (medium.get_spec().type == MediumType::kSerial && traffic_class != TrafficClass::kCommand) continue;
    hop.delay_ms = std::min(hop.delay_ms, forward.max_delay_ms);
    if (forward.max_delay_ms > get_fast_delay_ms(traffic_class)) continue;
    hop.fast_media |= std::uint64_t{1} << index;
    hop.goodput_kbit += forward.rate_kbit * (1 - forward.loss);
  }
  if (topology_.scenario.excuses_long_round_trips && std::isfinite(hop.delay_ms)) {
    if (!has_slow_medium && hop.delay_ms + return_delay_ms > kMaxUnambiguousRoundTripMs) hop.fast_media = 0;
    hop.age_error = from_seconds(std::max(hop.delay_ms - min_return_delay_ms, 0.0) / 2 / 1000);
  }
  if (hop.return_media == 0) hop.delay_ms = INFINITY;
  return hop;
}

RouteGraph::EdgeList FleetState::list_edges(NodeIndex node, TrafficClass traffic_class) const {
  const NodeList& peers = topology_.nodes[node].peers;
  NodeList candidates;
  for (const MediumIndex medium : topology_.scenario.nodes[node].media) {
    const NodeList& members = media[medium].list_candidates(node);
    const NodeList& longer_list = members.size() < peers.size() ? peers : members;
    std::ranges::copy_if(members.size() < peers.size() ? members : peers, std::back_inserter(candidates),
                         [&](NodeIndex other) { return std::ranges::binary_search(longer_list, other); });
    if (!topology_.scenario.uses_certificates) continue;
    // Certified nodes also find their neighbors on a medium with broadcasts, and the posts on any other.
    const auto is_post = [&](NodeIndex index) { return topology_.scenario.nodes[index].role == Role::kPost; };
    std::ranges::copy_if(members, std::back_inserter(candidates), [&](NodeIndex other) {
      return other != node && (media[medium].get_spec().has_broadcast || is_post(node) || is_post(other));
    });
  }
  std::ranges::sort(candidates);
  candidates.erase(std::unique(candidates.begin(), candidates.end()), candidates.end());
  RouteGraph::EdgeList edges;
  for (const NodeIndex other : candidates) {
    if (const Hop hop = describe_hop(node, other, traffic_class); hop.is_up) edges.push_back({other, hop.delay_ms});
  }
  return edges;
}

RouteGraph& FleetState::get_graph(TrafficClass traffic_class) const {
  std::optional<RouteGraph>& graph = graphs_[traffic_class == TrafficClass::kCommand ? 0 : 1];
  if (graph) return *graph;
  NodeSet relays(daemons.size());
  for (NodeIndex node = 0; node < daemons.size(); ++node) {
    relays[node] = active_nodes_[node] && topology_.scenario.nodes[node].relays_traffic;
  }
  return graph.emplace([this, traffic_class](NodeIndex node) { return list_edges(node, traffic_class); },
                       std::move(relays));
}

// Returns the delay of the quickest route.
double FleetState::add_relayed_routes(NodeIndex source, NodeIndex destination, TrafficClass traffic_class,
                                      const Hop& direct_hop, RouteState& state) const {
  RouteGraph& graph = get_graph(traffic_class);
  if (!direct_hop.is_up) state.has_route |= graph.get_reachable_nodes(source)[destination];
  // A quick direct hop gets here only if it is excused, and must then not count as a route either.
  const double delay_ms = direct_hop.delay_ms <= get_fast_delay_ms(traffic_class)
                              ? graph.compute_relayed_delay_ms(source, destination)
                              : graph.get_delay_ms(source, destination);
  if (delay_ms <= get_fast_delay_ms(traffic_class)) {
    state.fast_routes |= kRelayedRouteBit;
    state.return_routes |= kRelayedRouteBit;
  }
  return delay_ms;
}

NodeSet FleetState::find_reachable_nodes(NodeIndex source) const {
  if (!active_nodes_[source]) return NodeSet(daemons.size());
  return get_graph(TrafficClass::kPosition).get_reachable_nodes(source) & active_nodes_;
}

RouteState FleetState::find_routes(NodeIndex source, const NodeList& destinations, TrafficClass traffic_class,
                                   std::optional<VideoLoad> video) const {
  const auto is_running = [&](NodeIndex node) { return active_nodes_[node]; };
  const bool is_any_running = std::ranges::any_of(destinations, is_running);
  RouteState state{.are_daemons_running = is_running(source) && is_any_running};
  double min_delay_ms = INFINITY;
  for (const NodeIndex destination : destinations) {
    // A packet that waits in a paused host keeps the deadline that its links give it.
    if (is_any_running && !is_running(destination)) continue;
    Hop hop = describe_hop(source, destination, traffic_class);
    const double send_window_ms = get_fast_delay_ms(traffic_class) / kFastDelayFraction - hop.delay_ms;
    if (topology_.scenario.excuses_long_round_trips && video &&
        kWireBytesPerPayloadByte * video->rate_kbit < hop.goodput_kbit &&
        kWireBytesPerPayloadByte * 8 * video->keyframe_bytes > hop.goodput_kbit * send_window_ms) {
      hop.fast_media = 0;
    }
    state.fast_routes |= hop.fast_media;
    state.return_routes |= hop.return_media;
    state.has_route |= hop.is_up;
    state.age_error = std::max(state.age_error, hop.age_error);
    if (hop.fast_media == 0 || hop.return_media == 0) {
      min_delay_ms = std::min(min_delay_ms, add_relayed_routes(source, destination, traffic_class, hop, state));
    }
    min_delay_ms = std::min(min_delay_ms, hop.delay_ms);
  }
  if (traffic_class == TrafficClass::kCommand && !state.is_fast()) {
    state.slow_route_delay = std::isfinite(min_delay_ms) ? from_seconds(min_delay_ms / 1000) : kEndOfTime;
  }
  return state;
}

}  // namespace kestrel::lab
