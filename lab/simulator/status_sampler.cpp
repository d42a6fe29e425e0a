#include "simulator/status_sampler.hpp"

#include <fmt/core.h>

namespace kestrel::lab {
namespace {

// Reading the status is costly, so a guarantee is reused for this long.
constexpr Duration kGuaranteeLifetime = 100ms;

}  // namespace

StatusSampler::StatusSampler(const Topology& topology, EventQueue& queue, const std::deque<SimulatedHost>& hosts,
                             Experiment& experiment)
    : topology_(topology), queue_(queue), hosts_(hosts), experiment_(experiment), guarantees_(topology.streams.size()) {
  for (const Stream& stream : topology.streams) {
    const bool is_unicast = topology.scenario.flows[stream.flow_index].addressing == Addressing::kUnicast;
    if (stream.traffic_class == TrafficClass::kCommand && is_unicast) {
      monitors_.try_emplace({stream.source, stream.destinations[0]});
    }
  }
}

PeerStatus StatusSampler::read_peer_status(NodeIndex node, NodeIndex peer) const {
  const Engine& engine = *hosts_[node].get_engine();
  const std::optional<PeerId> id = engine.find_peer(topology_.scenario.nodes[peer].name);
  return id ? *engine.get_peer_status(*id, hosts_[node].read_clock()) : PeerStatus{};
}

// No guarantee is below the class's deadline. The status is read, through const methods only, while the engine
// delivers: a packet later in the same instant can lower the guarantee.
void StatusSampler::check_age(const Stream& stream, NodeIndex node, Duration age) {
  const std::size_t class_index = to_index(stream.traffic_class);
  if (age <= topology_.scenario.classes[class_index].deadline || stream.destinations.size() > 1) return;
  const LabTime now = queue_.get_time();
  Guarantee& guarantee = guarantees_[stream.index];
  if (now - guarantee.time <= kGuaranteeLifetime && age <= guarantee.age) return;
  // Without a guarantee the status makes no claim.
  guarantee = {now, read_peer_status(node, stream.source).guaranteed_ages[class_index].value_or(age)};
  if (age <= guarantee.age) return;
  if (++false_age_count_ > 1) return;
  first_false_age_ = fmt::format("status guarantee exceeded at {:.3f} s: {}, {} age {:.2f} ms, guarantee {:.2f} ms",
                                 to_seconds(now), topology_.format_pair(stream.source, node), kClassNames[class_index],
                                 to_milliseconds(age), to_milliseconds(guarantee.age));
}

void StatusSampler::add_results(Report& report) const {
  report.metrics["status.false_age_count"] = static_cast<double>(false_age_count_);
  if (false_age_count_ > 0) report.incidents.push_back(first_false_age_);
}

void StatusSampler::schedule_sample(LabTime time) {
  if (time >= topology_.scenario.duration) return;
  queue_.schedule_event(time, [this, time] {
    for (auto& [pair, monitor] : monitors_) sample_pair(pair.first, pair.second, monitor);
    schedule_sample(time + kStatusSampleInterval);
  });
}

void StatusSampler::sample_pair(NodeIndex source, NodeIndex destination, CommandMonitor& monitor) {
  const SimulatedHost& host = hosts_[source];
  if (host.get_engine() == nullptr) monitor = {};
  if (!host.is_running()) return;
  const PeerStatus peer = read_peer_status(source, destination);
  const Duration deadline = topology_.scenario.classes[to_index(TrafficClass::kCommand)].deadline;
  // The true time, because the host's clock starts anew with its daemon.
  const CommandVerdict& verdict = monitor.add_sample(peer, deadline, TimePoint(queue_.get_time()));
  CommandStatus status = verdict.is_suspect ? CommandStatus::kSuspect : CommandStatus::kHolding;
  if (!verdict.failure.empty()) status = CommandStatus::kFailing;
  experiment_.handle_command_status(source, destination, peer.is_connected ? status : CommandStatus::kDisconnected);
}

}  // namespace kestrel::lab
