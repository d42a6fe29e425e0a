#include "lab/video_bound.hpp"

#include <algorithm>
#include <cmath>
#include <set>

namespace kestrel::lab {
namespace {

// IPv4 and UDP, a 16-byte authentication tag, and the least that a frame's and a record's header can take.
constexpr double kPacketHeaderBytes = 28 + 16 + 12;
constexpr double kSerialHeaderBytes = 12;
// A parity block fails with a probability of 1%, which is this many standard deviations.
constexpr double kBlockMarginDeviations = 2.33;
constexpr double kCommandMissRatio = 1e-3;
constexpr double kOtherMissRatio = 1e-2;

// The medium, the sender and the receiver. An end is kAnyNode if the transmitter serves many.
using TransmitterKey = std::tuple<MediumIndex, NodeIndex, NodeIndex>;
constexpr NodeIndex kAnyNode = ~NodeIndex{0};

struct Route {
  TransmitterKey transmitter;
  bool is_shared = false;
  double load = 0;  // The share of the transmitter's time that the whole stream takes.
};

struct Demand {
  const FlowSpec* flow = nullptr;
  std::vector<Route> routes;  // Private transmitters first, and then by load.
};

Route find_transmitter(const MediumState& state, MediumIndex index, NodeIndex source, NodeIndex destination) {
  const MediumSpec& medium = state.get_spec();
  if (medium.type == MediumType::kShared || medium.is_multipoint) return {{index, kAnyNode, kAnyNode}, true};
  if (medium.type == MediumType::kSerial) return {{index, source, destination}};
  const bool is_downlink = state.get_member(source).is_wired;
  const NodeIndex node = is_downlink ? destination : source;
  const NodeIndex owner = medium.is_shared_cell ? medium.members[0] : node;
  return {{index, is_downlink ? kAnyNode : owner, is_downlink ? owner : kAnyNode}, medium.is_shared_cell};
}

// The packets to send for each one that must arrive. Video has parity over `block_size` packets, and the other classes
// have copies.
double compute_redundancy(TrafficClass traffic_class, double loss, double block_size) {
  if (traffic_class != TrafficClass::kVideo) {
    const double miss_ratio = traffic_class == TrafficClass::kCommand ? kCommandMissRatio : kOtherMissRatio;
    return loss > miss_ratio ? std::log(miss_ratio) / std::log(loss) : 1;
  }
  // Solves n (1 - loss) - margin sqrt(n) = block_size for sqrt(n).
  const double margin = kBlockMarginDeviations * std::sqrt(loss * (1 - loss));
  const double root = (margin + std::sqrt(margin * margin + 4 * (1 - loss) * block_size)) / (2 * (1 - loss));
  return root * root / block_size;
}

// Returns nothing if the path cannot meet the deadline.
std::optional<double> compute_load(const MediumSpec& medium, const PathTruth& path, const FlowSpec& flow,
                                   double rate_factor, double deadline_ms) {
  if (!path.is_moving || path.loss >= 1) return std::nullopt;
  const bool is_video = flow.traffic_class == TrafficClass::kVideo;
  const auto payload_bytes = static_cast<double>(is_video ? kVideoPacketBytes : flow.payload_bytes);
  const double video_kbit = flow.min_rate_kbit > 0 ? flow.min_rate_kbit : flow.rate_kbit * rate_factor;
  const double rate_hz =
      is_video ? video_kbit * 125 / payload_bytes : flow.rate_hz * rate_factor * flow.get_duty_cycle();
  const double header_bytes = medium.type == MediumType::kSerial ? kSerialHeaderBytes : kPacketHeaderBytes;
  const double byte_time_ms = (payload_bytes + header_bytes) * 8 / path.rate_kbit;
  const double slack_ms = deadline_ms - path.min_delay_ms - byte_time_ms;
  if (slack_ms <= 0) return std::nullopt;
  const double block_size = std::max(rate_hz * slack_ms / 1000, 1.0);
  const double aggregate_size =
      is_video ? std::clamp(to_milliseconds(medium.max_aggregate_time) / byte_time_ms, 1.0, block_size) : 1;
  // Each retry takes a turn of its own.
  const double turn_count = 1 / aggregate_size + path.attempt_count - 1;
  const double airtime_ms = path.attempt_count * byte_time_ms + turn_count * to_milliseconds(medium.packet_airtime);
  return rate_hz * compute_redundancy(flow.traffic_class, path.loss, block_size) * airtime_ms / 1000;
}

Demand make_demand(const Topology& topology, const FleetState& fleet, const PacketChecker& checker) {
  const Stream& stream = checker.get_stream();
  const FlowSpec& flow = topology.scenario.flows[stream.flow_index];
  const ClassSettings& settings = topology.scenario.classes[to_index(stream.traffic_class)];
  const Duration deadline = checker.get_routes().is_fast() ? settings.deadline : settings.max_deadline;
  // A broadcast reaches all listeners at once, so each listener of a multicast stream bears a part of its cost.
  const std::size_t listener_count = flow.count_listeners(stream.destinations);
  // Only the first hop of a relayed route is considered.
  Demand demand{&flow};
  NodeList neighbors;
  if (stream.traffic_class == TrafficClass::kVideo) {
    std::ranges::transform(fleet.list_neighbors(stream.source), std::back_inserter(neighbors), &RouteGraph::Edge::node);
  }
  const auto is_distant = [&](NodeIndex receiver) { return std::ranges::find(neighbors, receiver) == neighbors.end(); };
  const bool may_be_relayed = !neighbors.empty() && std::ranges::any_of(checker.get_receivers(), is_distant);
  for (const NodeIndex peer : may_be_relayed ? neighbors : checker.get_receivers()) {
    for (const MediumIndex index : topology.scenario.nodes[stream.source].media) {
      if (!topology.find_link(stream.source, index, peer)) continue;
      const MediumState& medium = fleet.media[index];
      const std::optional<double> load = compute_load(medium.get_spec(), medium.describe_path(stream.source, peer),
                                                      flow, stream.rate_factor, to_milliseconds(deadline));
      if (!load) continue;
      demand.routes.push_back(find_transmitter(medium, index, stream.source, peer));
      demand.routes.back().load = *load / static_cast<double>(listener_count);
    }
  }
  std::ranges::sort(demand.routes, {}, [](const Route& route) { return std::pair(route.is_shared, route.load); });
  return demand;
}

std::vector<Demand> list_demands(const Topology& topology, const FleetState& fleet,
                                 const std::vector<const PacketChecker*>& streams, LabTime time) {
  std::vector<Demand> demands;
  for (const PacketChecker* checker : streams) {
    const FlowSpec& flow = topology.scenario.flows[checker->get_stream().flow_index];
    const RouteState& routes = checker->get_routes();
    if (time < flow.start_time || time >= flow.stop_time || !routes.has_route || !routes.are_daemons_running) continue;
    demands.push_back(make_demand(topology, fleet, *checker));
  }
  return demands;
}

// Takes time from the demand's transmitters in their order. Returns the share of the stream that fits.
double reserve_airtime(const Demand& demand, std::map<TransmitterKey, double>& loads) {
  double remaining_share = 1;
  for (const Route& route : demand.routes) {
    double& load = loads[route.transmitter];
    const double share = route.load > 0 ? std::clamp((1 - load) / route.load, 0.0, remaining_share) : remaining_share;
    load += share * route.load;
    remaining_share -= share;
  }
  return 1 - remaining_share;
}

}  // namespace

FrameRates compute_video_bound(const Topology& topology, const FleetState& fleet,
                               const std::vector<const PacketChecker*>& video_streams,
                               const std::vector<const PacketChecker*>& priority_streams, LabTime time) {
  std::vector<Demand> demands = list_demands(topology, fleet, video_streams, time);
  std::set<TransmitterKey> video_transmitters;
  for (const Demand& demand : demands) {
    for (const Route& route : demand.routes) video_transmitters.insert(route.transmitter);
  }
  std::map<TransmitterKey, double> loads;
  for (Demand& demand : list_demands(topology, fleet, priority_streams, time)) {
    std::ranges::stable_partition(demand.routes,
                                  [&](const Route& route) { return !video_transmitters.contains(route.transmitter); });
    reserve_airtime(demand, loads);
  }
  // The streams whose frames take the least airtime go first, which gives the most frames.
  std::ranges::stable_sort(demands, {}, [](const Demand& demand) {
    return demand.routes.empty() ? 0 : demand.routes.back().load / demand.flow->fps;
  });
  FrameRates rates;
  for (const Demand& demand : demands) {
    // Part of a stream is the first part of each GOP, which begins with its largest frame.
    const auto gop_frames = static_cast<double>(demand.flow->gop_frames);
    const double keyframe_excess = demand.flow->keyframe_ratio - 1;
    const double frame_count = reserve_airtime(demand, loads) * (gop_frames + keyframe_excess) - keyframe_excess;
    rates.offered_hz += demand.flow->fps;
    rates.deliverable_hz += demand.flow->fps * std::max(frame_count, 0.0) / gop_frames;
  }
  return rates;
}

}  // namespace kestrel::lab
