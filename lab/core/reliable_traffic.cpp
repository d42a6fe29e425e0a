#include "lab/reliable_traffic.hpp"

#include "lab/statistics.hpp"

namespace kestrel::lab {
namespace {

constexpr Duration kDrainTimeout = 20s;

Duration get_final_duration(const Topology& topology) { return topology.scenario.duration / 3; }

}  // namespace

ReliableTraffic::ReliableTraffic(const Topology& topology, EventQueue& queue, Testbed& testbed, Recorder& recorder)
    : topology_(topology), queue_(queue), testbed_(testbed), progress_time_(topology.scenario.duration) {
  for (const Stream& stream : topology.streams) {
    if (is_real_time(stream.traffic_class)) continue;
    const std::string label = topology.scenario.flows[stream.flow_index].get_label();
    StreamState& state = streams_[stream.index];
    state.stream = &stream;
    state.goodput_series = &recorder.get_series(kGoodputChart, label + ".kbit", Aggregation::kRateKbit);
    if (stream.traffic_class != TrafficClass::kBulk) continue;
    state.bulk = std::make_unique<BulkStream>(topology, stream, queue, testbed, recorder);
  }
}

void ReliableTraffic::start_sending() {
  for (auto& [index, state] : streams_) {
    const Stream* stream = state.stream;
    const FlowSpec& flow = topology_.scenario.flows[stream->flow_index];
    if (state.bulk) {
      state.bulk->start_sending();
    } else if (flow.start_time < flow.stop_time) {
      queue_.schedule_event(flow.start_time, [this, stream] { testbed_.set_tcp_running(*stream, true); });
      queue_.schedule_event(flow.stop_time, [this, stream] { testbed_.set_tcp_running(*stream, false); });
    }
  }
}

void ReliableTraffic::record_goodput(StreamState& state, std::size_t byte_count) {
  const Duration remaining_time = topology_.scenario.duration - queue_.get_time();
  if (remaining_time > 0us) state.received_bytes += byte_count;
  if (remaining_time > 0us && remaining_time <= get_final_duration(topology_)) state.final_bytes += byte_count;
  state.goodput_series->add_sample(queue_.get_time(), static_cast<double>(byte_count));
}

void ReliableTraffic::handle_tcp_bytes(const Stream& stream, std::size_t byte_count, bool is_corrupt) {
  StreamState& state = streams_.at(stream.index);
  state.corrupt_read_count += is_corrupt ? 1 : 0;
  record_goodput(state, byte_count);
}

void ReliableTraffic::handle_submit_result(const Stream& stream, SubmitResult result) {
  streams_.at(stream.index).bulk->handle_submit_result(result);
}

void ReliableTraffic::handle_bulk_message(const Stream& stream, ByteView body, const BulkArrival& arrival) {
  StreamState& state = streams_.at(stream.index);
  if (!state.bulk->handle_message(body, arrival)) return;
  record_goodput(state, body.size());
  progress_time_ = std::max(progress_time_, queue_.get_time());
}

void ReliableTraffic::handle_wipe(NodeIndex node) {
  for (auto& [index, state] : streams_) {
    if (state.bulk && (state.stream->source == node || std::ranges::count(state.stream->destinations, node) > 0)) {
      state.bulk->handle_wipe();
    }
  }
}

void ReliableTraffic::handle_destruction(NodeIndex node) {
  for (auto& [index, state] : streams_) {
    if (state.bulk) state.bulk->handle_destruction(node);
  }
}

bool ReliableTraffic::poll_drain() {
  bool is_drained = true;
  for (auto& [index, state] : streams_) {
    if (!state.bulk) continue;
    if (state.bulk->poll_expired_messages()) progress_time_ = queue_.get_time();
    is_drained &= state.bulk->is_drained();
  }
  return is_drained || queue_.get_time() - progress_time_ >= kDrainTimeout;
}

void ReliableTraffic::add_metrics(Metrics& metrics) {
  std::map<std::string, std::vector<double>> shares;
  for (auto& [index, state] : streams_) {
    const Metrics counts = state.bulk ? state.bulk->finish_counts()
                                      : Metrics{{"corrupt_count", static_cast<double>(state.corrupt_read_count)}};
    const double goodput_kbit = compute_rate_kbit(state.received_bytes, topology_.scenario.duration);
    for (const std::string& scope : topology_.scenario.flows[state.stream->flow_index].list_scopes()) {
      const std::string prefix = scope + '.';
      for (const auto& [name, count] : counts) metrics[prefix + name] += count;
      metrics[prefix + "goodput_kbit"] += goodput_kbit;
      double& worst_kbit = metrics.try_emplace(prefix + "worst_final_goodput_kbit", HUGE_VAL).first->second;
      worst_kbit = std::min(worst_kbit, compute_rate_kbit(state.final_bytes, get_final_duration(topology_)));
      shares[scope].push_back(goodput_kbit / state.stream->rate_factor);
    }
  }
  for (const auto& [scope, values] : shares) metrics[scope + ".jain_index"] = compute_jain_index(values);
}

}  // namespace kestrel::lab
