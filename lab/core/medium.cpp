#include "lab/medium.hpp"

#include <utility>

namespace kestrel::lab {

MediumStatistics::MediumStatistics(const std::string& name, Duration duration, Recorder& recorder)
    : name_(name),
      duration_(duration),
      load_series_(recorder.get_series(kLoadChart, name + ".kbit", Aggregation::kRateKbit)),
      queue_series_(recorder.get_series(kQueueChart, name + ".queue_ms", Aggregation::kMax)) {}

void MediumStatistics::record_offer(LabTime time, std::size_t byte_count) {
  if (!is_counted(time)) return;
  offered_bytes_ += byte_count;
  ++offered_count_;
  load_series_.add_sample(time, static_cast<double>(byte_count));
}

void MediumStatistics::record_queue_wait(LabTime time, Duration wait) {
  if (!is_counted(time)) return;
  queue_waits_.add_sample(wait);
  queue_series_.add_sample(time, to_milliseconds(wait));
}

void MediumStatistics::add_metrics(Metrics& metrics) const {
  metrics[name_ + ".wire_kbit"] = compute_rate_kbit(offered_bytes_, duration_);
  metrics[name_ + ".packet_hz"] = static_cast<double>(offered_count_) / to_seconds(duration_);
  metrics[name_ + ".queue_p50_ms"] = queue_waits_.get_quantile_ms(0.5);
  metrics[name_ + ".queue_p999_ms"] = queue_waits_.get_quantile_ms(0.999);
  metrics[name_ + ".overflow_count"] = static_cast<double>(overflow_count_);
  metrics[name_ + ".oversize_count"] = static_cast<double>(oversize_count_);
}

Medium::Medium(const MediumContext& context)
    : context_(context),
      spec_(context.state.get_spec()),
      random_(context.topology.scenario.seed, SeedDomain::kMedium, {context.index}),
      statistics_(spec_.name, context.topology.scenario.duration, context.recorder),
      reported_ports_(context.topology.nodes.size()) {}

void Medium::handle_state_change(const EventSpec* event) {
  update_transmitters(event);
  report_port_changes();
  for (AirPacket& packet : std::exchange(held_packets_, {})) deliver_packet(std::move(packet));
}

void Medium::report_port_changes() {
  for (const NodeIndex node : spec_.members) {
    const MediumState::Member& member = context_.state.get_member(node);
    const PortState old_state = std::exchange(reported_ports_[node], {member.is_unplugged, member.is_port_stalled});
    const std::vector<LinkPlan>& links = context_.topology.nodes[node].links;
    for (LinkIndex link = 0; link < links.size(); ++link) {
      if (links[link].medium != context_.index) continue;
      if (member.is_unplugged != old_state.is_unplugged) {
        context_.output.set_link_plugged(node, link, !member.is_unplugged);
      }
      if (member.is_port_stalled != old_state.is_stalled) {
        context_.output.set_port_stalled(node, link, member.is_port_stalled);
      }
    }
  }
}

// A fade is a two-state Markov process. Its transition probability has a closed form, so it is sampled only when a
// packet passes, and an idle hop costs nothing.
bool Medium::draw_loss(Fade& fade, const Conditions& conditions) {
  const double loss = conditions[Condition::kLoss];
  const double fade_ms = conditions[Condition::kFadeMs];
  if (fade_ms == 0 || loss == 0 || loss == 1) return random_.draw_bernoulli(loss);
  const LabTime now = context_.queue.get_time();
  const double correlation = std::exp(-to_milliseconds(now - fade.sample_time) / (fade_ms * (1 - loss)));
  fade = {random_.draw_bernoulli(std::lerp(loss, fade.is_active ? 1.0 : 0.0, correlation)), now};
  return fade.is_active;
}

std::optional<LabTime> Medium::draw_arrival_time(NodeIndex source, NodeIndex destination, const Conditions& conditions,
                                                 Duration extra_delay) {
  Hop& hop = hops_[std::uint64_t{source} << 32 | destination];
  if (draw_loss(spec_.has_common_fades ? common_fade_ : hop.fade, conditions)) return std::nullopt;
  const double delay_ms = conditions[Condition::kDelayMs] + conditions[Condition::kJitterMs] * random_.draw_uniform();
  const LabTime arrival_time = context_.queue.get_time() + extra_delay + Duration{std::llround(delay_ms * 1000)};
  hop.last_arrival_time = std::max(hop.last_arrival_time, arrival_time);
  return hop.last_arrival_time;
}

void Medium::deliver_packet(AirPacket packet) {
  if (!context_.state.can_deliver(packet.source, packet.destination, packet.send_time)) return;
  if (context_.state.is_held(packet.source, packet.destination)) {
    held_packets_.push_back(std::move(packet));
  } else {
    context_.output.deliver_link_bytes(packet.destination, packet.destination_link, packet.bytes);
  }
}

}  // namespace kestrel::lab
