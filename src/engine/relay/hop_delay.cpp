#include "engine/relay/hop_delay.hpp"

namespace kestrel {
namespace {

// Short queues look like jitter, and those of several hops add up to a deadline. Where many nodes share a medium they
// can last, so only as much counts as the calmest path on the link has shown.
Duration get_idle_raw_delay(const InboundPath& inbound, TimePoint now) {
  const ReferenceDelay& reference = inbound.reference;
  Duration jitter = reference.get_lasting_jitter();
  if (const PeerPath* path = inbound.reverse;
      path != nullptr && path->is_on_link() && path->get_budget().get_load().has_many_nodes()) {
    jitter = std::min(jitter, path->link.idle_jitter.get_minimum());
  }
  return inbound.verified.get_value(reference, now) - std::max(0us, reference.get_verified_jitter() - jitter);
}

// On a slow mesh, a large frame exceeds the idle delay by its own transmission, as the quickest such frame shows.
bool has_met_queue(InboundPath& inbound, Duration raw_delay, Duration idle_delay, std::size_t size, TimePoint now) {
  const PeerPath* path = inbound.reverse;
  if (path == nullptr || !path->is_on_link() || !path->get_budget().get_load().has_many_nodes()) return false;
  if (size >= kMinTrainFrameSize) {
    inbound.large_frame_delay.add_sample(raw_delay, now);
    idle_delay += std::max(0us, inbound.large_frame_delay.get_value(now) - inbound.reference.get_base(now));
  }
  return raw_delay > idle_delay + kMaxHopQueueDelay;
}

}  // namespace

RouteDelay measure_hop_delay(const ConnectionState& state, InboundPath& inbound, TimePoint receive_time,
                             const RelayRecord& record) {
  const TrafficClass traffic_class = record.traffic_class;
  const TimePoint now = state.get_now();
  const Duration raw_delay = inbound.reference.get_value(now) + inbound.excess_delay;
  const Duration own_delay = get_idle_raw_delay(inbound, now);
  const std::optional<OffsetBounds> bounds = state.clock.get_inbound_bounds(now);
  if (!bounds) return {.excess_delay = raw_delay - own_delay, .max_error = kUnknownDelayError};
  const DeadlinePolicy policy = state.make_policy(TrafficClass::kCommand, *bounds);
  Duration idle_delay = own_delay;
  for (const PathDelay& path : state.list_inbound_delays(policy, receive_time - raw_delay, now)) {
    const InboundPath& other = *state.inbound_paths[path.path_id];
    if (other.is_serial || other.route_delay) continue;
    idle_delay = std::min({idle_delay, path.reference, get_idle_raw_delay(other, now)});
  }
  if (is_real_time(traffic_class) &&
      raw_delay - own_delay > state.make_policy(traffic_class, *bounds).get_repair_window()) {
    inbound.late_relay_start = std::min(inbound.late_relay_start, now);
    inbound.late_relay_time = now;
  } else if (raw_delay - own_delay <= policy.get_repair_window()) {
    inbound.late_relay_start = kNever;
  }
  // Both directions of a mesh use one medium, so neither takes more than twice as long as the other.
  const bool is_symmetric =
      idle_delay >= own_delay - kMinExcess && inbound.reverse != nullptr && inbound.reverse->is_on_link();
  return {.excess_delay = raw_delay - idle_delay,
          .idle_delay = std::max(0us, idle_delay - bounds->delay + bounds->get_round_trip() / 2),
          .max_error = std::max(0us, bounds->get_round_trip()) / (is_symmetric ? 6 : 2),
          .has_met_queue = has_met_queue(inbound, raw_delay, own_delay, record.bytes.size(), now)};
}

}  // namespace kestrel
