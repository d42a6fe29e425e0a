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

bool needs_relays(const Scenario& scenario) {
  const auto limits_reach = [](const MediumSpec& medium) { return !medium.hears.empty() || !medium.nat_nodes.empty(); };
  return !scenario.extra_peers.empty() || std::ranges::any_of(scenario.media, limits_reach) ||
         std::ranges::count(scenario.events, Action::kBlock, &EventSpec::action) > 0;
}

}  // namespace

FleetState::FleetState(const Topology& topology)
    : daemons(topology.nodes.size()), topology_(topology), counts_relays_(needs_relays(topology.scenario)) {
  for (const MediumSpec& medium : topology.scenario.media) media.emplace_back(medium, topology.nodes.size());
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

// Considers every route through one or two relays.
void FleetState::add_relayed_routes(NodeIndex source, NodeIndex destination, TrafficClass traffic_class,
                                    RouteState& state) const {
  const auto list_relays = [&](NodeIndex end, bool is_source) {
    std::vector<std::pair<NodeIndex, double>> relays;
    for (const NodeIndex relay : topology_.nodes[end].peers) {
      if (relay == source || relay == destination || daemons[relay] != DaemonState::kRunning) continue;
      if (!topology_.scenario.nodes[relay].relays_traffic) continue;
      const Hop hop = is_source ? describe_hop(end, relay, traffic_class) : describe_hop(relay, end, traffic_class);
      if (hop.is_up) relays.emplace_back(relay, hop.delay_ms);
    }
    return relays;
  };
  const auto last_relays = list_relays(destination, false);
  for (const auto& [first, first_delay_ms] : list_relays(source, true)) {
    for (const auto& [last, last_delay_ms] : last_relays) {
      if (first != last && !std::ranges::binary_search(topology_.nodes[first].peers, last)) continue;
      const Hop middle = first == last ? Hop{.is_up = true} : describe_hop(first, last, traffic_class);
      state.has_route |= middle.is_up;
      if (first_delay_ms + middle.delay_ms + last_delay_ms > get_fast_delay_ms(traffic_class)) continue;
      state.fast_routes |= kRelayedRouteBit;
      state.return_routes |= kRelayedRouteBit;
      return;
    }
  }
}

RouteState FleetState::find_routes(NodeIndex source, const NodeList& destinations, TrafficClass traffic_class,
                                   std::optional<VideoLoad> video) const {
  const auto is_running = [&](NodeIndex node) { return daemons[node] == DaemonState::kRunning; };
  const bool is_any_running = std::ranges::any_of(destinations, is_running);
  RouteState state{.are_daemons_running = is_running(source) && is_any_running};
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
    if (counts_relays_ && (hop.fast_media == 0 || hop.return_media == 0)) {
      add_relayed_routes(source, destination, traffic_class, state);
    }
  }
  return state;
}

}  // namespace kestrel::lab
