#include "lab/real_time_traffic.hpp"

#include <algorithm>

#include "traffic/rtp.hpp"

namespace kestrel::lab {
namespace {

constexpr Duration kBoundSampleInterval = 100ms;

}  // namespace

RealTimeTraffic::RealTimeTraffic(const Topology& topology, const FleetState& fleet, EventQueue& queue, Testbed& testbed,
                                 Recorder& recorder)
    : topology_(topology),
      fleet_(fleet),
      queue_(queue),
      testbed_(testbed),
      recorder_(recorder),
      status_checker_(topology, recorder),
      streams_(topology.streams.size()) {
  std::vector<std::size_t> stream_counts(topology.scenario.flows.size());
  for (const Stream& stream : topology.streams) {
    if (!is_real_time(stream.traffic_class)) continue;
    add_stream(stream,
               stream_counts[stream.flow_index]++ < topology.scenario.flows[stream.flow_index].sampled_sender_count);
  }
  update_routes();
}

void RealTimeTraffic::add_stream(const Stream& stream, bool is_sampled) {
  const FlowSpec& flow = topology_.scenario.flows[stream.flow_index];
  std::vector<PacketScope*> scopes;
  for (const std::string& name : flow.list_scopes()) {
    scopes.push_back(&scopes_[name]);
    if (stream.traffic_class == TrafficClass::kVideo) video_bounds_.try_emplace(name);
  }
  StreamState& state = *(streams_[stream.index] = std::make_unique<StreamState>());
  if (stream.traffic_class == TrafficClass::kPosition) {
    state.position_ages.emplace(flow.count_listeners(stream.destinations),
                                std::max(flow.start_time, topology_.scenario.warmup), flow.stop_time);
    for (PacketScope* scope : scopes) scope->position_ages.emplace_back(&stream, &*state.position_ages);
  }
  if (stream.fallback_index) state.viewer.emplace(std::max(flow.start_time, topology_.scenario.warmup), flow.stop_time);
  if (!is_sampled) {
    state.safety_checker.emplace(topology_, stream, scopes, recorder_);
  } else if (flow.addressing == Addressing::kMulticast) {
    for (const NodeIndex node : stream.destinations) {
      state.checkers.emplace_back(topology_, stream, NodeList{node}, scopes, recorder_, status_checker_);
    }
  } else {
    state.checkers.emplace_back(topology_, stream, stream.destinations, scopes, recorder_, status_checker_);
  }
  if (stream.traffic_class != TrafficClass::kVideo) {
    for (const PacketChecker& checker : state.checkers) priority_checkers_.push_back(&checker);
  }
  state.source.emplace(
      topology_, stream, queue_,
      [this, &stream](ByteView payload, FramePosition position) {
        testbed_.send_udp_payload(stream, payload, position);
      },
      [this, &stream] { testbed_.request_usable_video_rate(stream); });
}

void RealTimeTraffic::handle_send(const Stream& stream, ByteView payload, FramePosition position, LabTime send_time) {
  if (is_sender_report(stream, payload)) return;
  StreamState& state = *streams_[stream.index];
  if (state.safety_checker) state.safety_checker->record_send(payload, send_time);
  for (PacketChecker& checker : state.checkers) {
    checker.record_send(get_invariant_bytes(stream, payload), position, send_time);
  }
}

bool RealTimeTraffic::is_sender_report(const Stream& stream, ByteView payload) const {
  return topology_.scenario.flows[stream.flow_index].answers_keyframe_requests && is_rtcp_packet(payload);
}

ByteView RealTimeTraffic::get_invariant_bytes(const Stream& stream, ByteView payload) const {
  const bool is_spliced = stream.fallback_index || topology_.scenario.flows[stream.flow_index].main_flow_index;
  return payload.subspan(is_spliced ? std::min(kRtpHeaderBytes, payload.size()) : 0);
}

std::optional<Duration> RealTimeTraffic::handle_spliced_payload(const Stream& stream, NodeIndex node,
                                                                const Endpoint& source, ByteView payload,
                                                                LabTime arrival_time) {
  StreamState& origin = *streams_[is_fallback_payload(payload) ? *stream.fallback_index : stream.index];
  const bool is_genuine = node == stream.destinations[0] && source == stream.source_endpoint;
  const std::optional<std::uint32_t> sequence = is_genuine ? origin.source->read_sequence(payload) : std::nullopt;
  if (sequence) streams_[stream.index]->viewer->record_arrival(payload, *sequence, arrival_time);
  return origin.checkers[0].record_arrival(node, sequence, get_invariant_bytes(stream, payload), arrival_time);
}

// The rate is for all video to the peer, so the streams of one pair take equal parts.
void RealTimeTraffic::handle_usable_video_rate(const Stream& stream, double rate_kbit) {
  const LabTime now = queue_.get_time();
  const auto stream_count = std::ranges::count_if(topology_.streams, [&](const Stream& other) {
    const FlowSpec& flow = topology_.scenario.flows[other.flow_index];
    return other.traffic_class == TrafficClass::kVideo && other.source == stream.source &&
           other.destinations == stream.destinations && now >= flow.start_time && now < flow.stop_time;
  });
  if (stream_count > 0) streams_[stream.index]->source->set_usable_rate(rate_kbit / static_cast<double>(stream_count));
}

void RealTimeTraffic::start_sending() {
  for (const auto& state : streams_) {
    if (state) state->source->start_sending();
  }
  if (video_bounds_.empty()) return;
  queue_.schedule_event(topology_.scenario.warmup + kBoundSampleInterval / 2, [this] { sample_video_bounds(); });
}

void RealTimeTraffic::sample_video_bounds() {
  const LabTime now = queue_.get_time();
  if (now >= topology_.scenario.duration) return;
  for (auto& [name, counts] : video_bounds_) {
    const FrameRates rates = compute_video_bound(topology_, fleet_, scopes_.at(name).checkers, priority_checkers_, now);
    counts.offered += rates.offered_hz;
    counts.deliverable += rates.deliverable_hz;
    if (name != kClassNames[to_index(TrafficClass::kVideo)] || rates.offered_hz == 0) continue;
    recorder_.get_series(kRatioChart, name + ".bound", Aggregation::kMean)
        .add_sample(now, rates.deliverable_hz / rates.offered_hz);
  }
  queue_.schedule_event(now + kBoundSampleInterval, [this] { sample_video_bounds(); });
}

void RealTimeTraffic::update_routes() {
  for (const Stream& stream : topology_.streams) {
    const auto& state = streams_[stream.index];
    if (!state) continue;
    for (PacketChecker& checker : state->checkers) checker.update_routes(fleet_, queue_.get_time());
    if (state->position_ages) update_position_listeners(stream, *state);
  }
}

void RealTimeTraffic::update_position_listeners(const Stream& stream, StreamState& state) {
  const LabTime now = queue_.get_time();
  for (std::size_t index = 0; index < state.checkers.size(); ++index) {
    const RouteState& routes = state.checkers[index].get_routes();
    state.position_ages->set_connected(index, routes.has_route && routes.are_daemons_running, now);
  }
  if (!state.safety_checker) return;
  NodeSet reachable_nodes = fleet_.find_reachable_nodes(stream.source);
  if (reachable_nodes == state.reachable_nodes) return;
  for (std::size_t index = 0; index < stream.destinations.size(); ++index) {
    state.position_ages->set_connected(index, reachable_nodes[stream.destinations[index]], now);
  }
  state.reachable_nodes = std::move(reachable_nodes);
}

std::optional<Duration> RealTimeTraffic::handle_payload(const Stream& stream, NodeIndex node, const Endpoint& source,
                                                        ByteView payload, LabTime arrival_time) {
  if (is_sender_report(stream, payload)) return std::nullopt;
  if (stream.fallback_index) return handle_spliced_payload(stream, node, source, payload, arrival_time);
  StreamState& state = *streams_[stream.index];
  const auto destination = std::ranges::lower_bound(stream.destinations, node);
  const bool is_addressee = destination != stream.destinations.end() && *destination == node;
  const bool is_multicast = topology_.scenario.flows[stream.flow_index].addressing == Addressing::kMulticast;
  const std::size_t index = is_addressee && is_multicast ? destination - stream.destinations.begin() : 0;
  const bool is_genuine = is_addressee && source == stream.source_endpoint;
  const std::optional<std::uint32_t> sequence = is_genuine ? state.source->read_sequence(payload) : std::nullopt;
  const std::optional<Duration> age =
      state.safety_checker
          ? state.safety_checker->record_arrival(index, sequence, payload, arrival_time)
          : state.checkers[index].record_arrival(node, sequence, get_invariant_bytes(stream, payload), arrival_time);
  if (age && state.position_ages) state.position_ages->record_delivery(index, *age, arrival_time);
  return age;
}

void RealTimeTraffic::add_results(Report& report) {
  Metrics& metrics = report.metrics;
  std::uint64_t useful_bytes = 0;
  for (const auto& state : streams_) {
    if (!state) continue;
    for (PacketChecker& checker : state->checkers) {
      checker.score_packets(kEndOfTime);
      if (topology_.scenario.flows[checker.get_stream().flow_index].is_in_class_totals) {
        useful_bytes += checker.get_totals().useful_bytes;
      }
    }
  }
  for (const Stream& stream : topology_.streams) {
    const FlowSpec& flow = topology_.scenario.flows[stream.flow_index];
    if (!stream.fallback_index) continue;
    streams_[stream.index]->viewer->add_metrics(flow.name, flow.fps, flow.pair_count, metrics);
  }
  metrics["total.useful_kbit"] = compute_rate_kbit(useful_bytes, topology_.scenario.duration);
  status_checker_.add_metrics(metrics);
  for (const auto& [name, scope] : scopes_) scope.add_results(name, topology_, report);
  for (const auto& [name, counts] : video_bounds_) {
    if (counts.offered > 0) metrics[name + ".decodable_bound"] = counts.deliverable / counts.offered;
  }
}

}  // namespace kestrel::lab
