#include "simulator/engine_monitor.hpp"

#include <fmt/core.h>

#include "lab/statistics.hpp"

namespace kestrel::lab {
namespace {

constexpr std::int64_t kMaxSampleCount = 100;
// A fleet of mutual peers is sampled less often, so that the cost does not grow with the square of its size.
constexpr Duration kMinIntervalPerPeer = 20us;

const LinkPlan* find_link_plan(const NodePlan& plan, const std::string& name) {
  const auto link = std::ranges::find(plan.links, name, &LinkPlan::name);
  return link != plan.links.end() ? &*link : nullptr;
}

}  // namespace

EngineMonitor::EngineMonitor(const Topology& topology, EventQueue& queue, const std::deque<SimulatedHost>& hosts,
                             const Experiment& experiment)
    : topology_(topology),
      queue_(queue),
      hosts_(hosts),
      experiment_(experiment),
      wakeup_rates_hz_(topology.nodes.size()) {
  for (NodeIndex node = 0; node < topology.nodes.size(); ++node) {
    node_indexes_[topology.scenario.nodes[node].name] = node;
  }
}

void EngineMonitor::start_sampling() {
  queue_.schedule_event(0s, [this] { add_all_counters(-1); });
  queue_.schedule_event(topology_.scenario.duration, [this] { add_all_counters(1); });
  queue_.schedule_event(topology_.scenario.warmup + 500ms, [this] { sample_loss_errors(); });
}

void EngineMonitor::save_counters(NodeIndex node) {
  if (is_counting_) add_counters(node, 1);
}

// The counters at the start of the traffic period are subtracted, and those at its end are added.
void EngineMonitor::add_all_counters(double sign) {
  is_counting_ = sign < 0;
  for (NodeIndex node = 0; node < hosts_.size(); ++node) {
    add_counters(node, sign);
    wakeup_rates_hz_[node] +=
        sign * static_cast<double>(hosts_[node].get_wakeup_count()) / to_seconds(topology_.scenario.duration);
  }
}

void EngineMonitor::add_counters(NodeIndex node, double sign) {
  const Engine* engine = hosts_[node].get_engine();
  if (engine == nullptr) return;
  const EngineStatus status = engine->get_node_status();
  for (const LinkStatus& link : status.links) {
    const LinkPlan* plan = find_link_plan(topology_.nodes[node], link.name);
    for (std::size_t use = 0; plan != nullptr && use < kByteUseNames.size(); ++use) {
      counters_[fmt::format("{}.{}_kbit", topology_.scenario.media[plan->medium].name, kByteUseNames[use])] +=
          sign * compute_rate_kbit(link.sent_bytes[use], topology_.scenario.duration);
    }
    if (plan == nullptr) continue;
    counters_[topology_.scenario.media[plan->medium].name + ".control_packet_hz"] +=
        sign * static_cast<double>(link.sent_frame_count - link.load_frame_count) /
        to_seconds(topology_.scenario.duration);
  }
  for (std::size_t index = 0; index < kClassCount; ++index) {
    for (std::size_t reason = 0; reason < kDropReasonNames.size(); ++reason) {
      counters_[fmt::format("{}.drop_{}_count", kClassNames[index], kDropReasonNames[reason])] +=
          sign * static_cast<double>(status.classes[index].dropped_packets[reason]);
    }
  }
  for (std::size_t error = 0; error < kFrameErrorNames.size(); ++error) {
    counters_[fmt::format("engine.rejected_{}_count", kFrameErrorNames[error])] +=
        sign * static_cast<double>(status.rejected_frames[error]);
  }
}

void EngineMonitor::sample_loss_errors() {
  if (!is_counting_) return;
  std::int64_t peer_count = 0;
  for (NodeIndex node = 0; node < hosts_.size(); ++node) {
    const Engine* engine = hosts_[node].get_engine();
    if (engine == nullptr) continue;
    for (const PeerId peer : engine->list_peers()) {
      sample_loss_errors(node, *engine->get_peer_status(peer, hosts_[node].read_clock()));
      ++peer_count;
    }
  }
  const Duration interval =
      std::max<Duration>({1s, topology_.scenario.duration / kMaxSampleCount, peer_count * kMinIntervalPerPeer});
  queue_.schedule_event(queue_.get_time() + interval, [this] { sample_loss_errors(); });
}

void EngineMonitor::sample_loss_errors(NodeIndex node, const PeerStatus& peer) {
  for (const PathStatus& path : peer.paths) {
    const LinkPlan* link = find_link_plan(topology_.nodes[node], path.link_name);
    if (link == nullptr || path.state != PathState::kAlive || path.send_rate_kbit == 0) continue;
    const double true_loss = experiment_.get_true_loss(link->medium, node, node_indexes_.at(peer.name));
    if (true_loss == 1) continue;
    const double error = path.radio_loss - true_loss;
    LossErrors& errors = loss_errors_[link->medium];
    errors.weight_sum += path.send_rate_kbit;
    errors.error_sum += path.send_rate_kbit * error;
    errors.absolute_error_sum += path.send_rate_kbit * std::abs(error);
    errors.absolute_errors.push_back(std::abs(error));
  }
}

void EngineMonitor::add_metrics(Metrics& metrics) const {
  metrics.insert(counters_.begin(), counters_.end());
  for (const auto& [medium, errors] : loss_errors_) {
    const std::string& name = topology_.scenario.media[medium].name;
    metrics[name + ".loss_bias"] = errors.error_sum / errors.weight_sum;
    metrics[name + ".loss_error"] = errors.absolute_error_sum / errors.weight_sum;
    metrics[name + ".loss_error_p95"] = compute_quantile(errors.absolute_errors, 0.95);
  }
  metrics["engine.p90_wakeup_hz"] = compute_quantile(wakeup_rates_hz_, 0.9);
  metrics["engine.max_wakeup_hz"] = compute_quantile(wakeup_rates_hz_, 1);
}

}  // namespace kestrel::lab
