#include "engine/multicast/repeat_deadline.hpp"

#include "engine/relay/relay_link.hpp"

namespace kestrel {
namespace {

// Above the error of the three round trips.
constexpr Duration kMinDetourRoundTrip = 20ms;

// Returns the paths that count for a packet that arrives now.
PathDelays list_current_delays(const ConnectionState& state, const DeadlinePolicy& policy, OffsetBounds bounds) {
  return state.list_inbound_delays(policy.make_hop_policy(), state.get_now() - bounds.delay, state.get_now());
}

}  // namespace

// The repeater measures the first hop with each packet, and an idle route through it only every few minutes.
bool is_fast_alternative(const ConnectionState& state, const PeerPath& path, const GroupPacket& packet,
                         NodeTag repeater, bool can_wait) {
  const auto* route = dynamic_cast<const RelayLink*>(&path.link);
  if (route != nullptr && route->get_last_relay() == repeater) return false;
  // A rise of the delay fails an idle path at its first probes, so the failure must last before it extends a deadline.
  const Duration silence = path.model.liveness.get_unacknowledged_age(state.get_now());
  const bool is_in_doubt = can_wait && path.can_send() && path.get_state(state.get_now()) == PathState::kSuspect &&
                           silence > 0us && silence < kConfirmationTime;
  return (path.is_alive() || is_in_doubt) && state.is_fast(path, packet.traffic_class);
}

bool has_fast_path(const ConnectionState& state, const GroupPacket& packet, NodeTag repeater, bool can_wait) {
  const TrafficClass traffic_class = packet.traffic_class;
  const GroupPacket::Origin& first_hop = *packet.origin;
  const auto is_fast = [&](const auto& path) { return is_fast_alternative(state, *path, packet, repeater, can_wait); };
  if (std::ranges::none_of(state.paths, is_fast)) return false;
  // The minimum round trip outlasts a rise of the delay, which the inbound references follow.
  const std::optional<OffsetBounds> bounds = state.clock.get_inbound_bounds(state.get_now());
  if (!bounds) return true;
  const DeadlinePolicy policy = state.make_policy(traffic_class, *bounds);
  // A rise that the repeater has confirmed, and that a direct path's last frame met too, is that of the origin's
  // uplink.
  const PathDelays delays = state.list_inbound_delays(policy, state.get_now() - bounds->delay, state.get_now(),
                                                      first_hop.reference_delay - first_hop.round_trip);
  return policy.compute_limit(delays).deadline <= state.node.get_class(traffic_class).deadline;
}

std::optional<Duration> find_min_round_trip(const ConnectionState& state) {
  std::optional<Duration> round_trip;
  for (const auto& path : state.paths) {
    if (path->is_alive() && !path->link.is_serial()) keep_minimum(round_trip, state.estimate_round_trip(*path));
  }
  return round_trip;
}

bool is_detour(const ConnectionState& state, Duration round_trip) {
  return round_trip - kMinDetourRoundTrip > find_min_round_trip(state).value_or(Duration::max());
}

GroupPacket::Origin describe_first_hop(const ConnectionState& origin, const Delivery& delivery) {
  GroupPacket::Origin hop{.ingress_time = delivery.ingress_time};
  const std::optional<OffsetBounds> bounds = origin.clock.get_inbound_bounds(origin.get_now());
  if (!bounds) return hop;
  hop.round_trip = hop.reference_delay = bounds->get_round_trip();
  std::optional<Duration> reference;
  for (const PathDelay& path :
       list_current_delays(origin, origin.make_policy(delivery.traffic_class, *bounds), *bounds)) {
    keep_minimum(reference, path.is_confirmed ? path.reference : bounds->delay);
  }
  if (reference) hop.reference_delay = *reference + bounds->opposite_delay;
  return hop;
}

// The raw delays of the two hops add up, and so do their bounds.
bool set_repeated_times(Delivery& delivery, const GroupPacket::Origin& first_hop, const ConnectionState& repeater,
                        bool is_origin_fast) {
  const std::optional<OffsetBounds> bounds = repeater.clock.get_inbound_bounds(repeater.get_now());
  if (!bounds) return false;
  const DeadlinePolicy policy =
      repeater.make_policy(delivery.traffic_class, {bounds->delay + first_hop.round_trip, bounds->opposite_delay});
  PathDelays delays = list_current_delays(repeater, policy, *bounds);
  // A loaded second hop may never be confirmed. That cannot make a slow first hop fast.
  const bool is_first_hop_slow = repeater.make_policy(delivery.traffic_class, {first_hop.round_trip, 0us})
                                     .compute_limit(std::array{PathDelay{first_hop.reference_delay, true}})
                                     .is_extended;
  for (PathDelay& path : delays) {
    if (is_first_hop_slow && !std::exchange(path.is_confirmed, true)) path.reference = bounds->delay;
    path.reference += first_hop.reference_delay;
  }
  AgeLimit limit = policy.compute_limit(delays);
  // Two hops whose mean delay is fast for the class keep the repair window, however long their round trip is.
  const Duration deadline = repeater.node.get_class(delivery.traffic_class).deadline;
  if (limit.is_extended &&
      (first_hop.round_trip + bounds->get_round_trip()) / 2 <= deadline - policy.get_repair_window()) {
    const PathDelay& quickest = *std::ranges::min_element(delays, {}, &PathDelay::reference);
    if (!policy.is_certainly_slow(quickest)) {
      limit.raw_age =
          std::max(policy.compute_limit({}).raw_age, quickest.reference + policy.get_repair_window() - kDeliveryMargin);
    }
  }
  // The way through the repeater must not extend a deadline that the origin's own path can meet.
  if (limit.deadline > deadline && is_origin_fast) {
    limit = policy.compute_limit({});
  }
  delivery.ingress_time = first_hop.ingress_time - bounds->opposite_delay;
  delivery.expiry_time = first_hop.ingress_time + limit.raw_age;
  return true;
}

}  // namespace kestrel
