#include "engine/multicast/repeat_deadline.hpp"

#include "engine/multicast/contention.hpp"

namespace kestrel {
namespace {

// Returns the paths that count for a packet that arrives now.
PathDelays list_current_delays(const ConnectionState& state, const DeadlinePolicy& policy, OffsetBounds bounds) {
  PathDelays delays =
      state.list_inbound_delays(policy.make_hop_policy(), state.get_now() - bounds.delay, state.get_now());
  discount_stalls(state, policy, delays);
  return delays;
}

}  // namespace

GroupPacket::Origin describe_first_hop(const ConnectionState& origin, const Delivery& delivery) {
  GroupPacket::Origin hop{.ingress_time = delivery.ingress_time};
  const std::optional<OffsetBounds> bounds = origin.clock.get_inbound_bounds(origin.get_now());
  if (!bounds) return hop;
  hop.set_origin_time(delivery.ingress_time + bounds->opposite_delay);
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
std::optional<Repeat> describe_repeat(const GroupPacket& packet, const ConnectionState& repeater) {
  const GroupPacket::Origin& first_hop = *packet.origin;
  const ClassSettings& settings = repeater.node.get_class(packet.traffic_class);
  const std::optional<OffsetBounds> bounds = repeater.clock.get_inbound_bounds(repeater.get_now());
  if (!bounds) return std::nullopt;
  const DeadlinePolicy policy =
      repeater.make_policy(packet.traffic_class, {bounds->delay + first_hop.round_trip, bounds->opposite_delay});
  PathDelays delays = list_current_delays(repeater, policy, *bounds);
  // The repeats can keep a new path loaded, so that it is never confirmed. The lowest delay then stands in for it,
  // unless the whole connection may have met one queue. Such a queue cannot make a slow first hop fast.
  const bool is_established = repeater.get_now() - repeater.start_time > settings.max_deadline;
  const bool is_first_hop_slow = repeater.make_policy(packet.traffic_class, {first_hop.round_trip, 0us})
                                     .compute_limit(std::array{PathDelay{first_hop.reference_delay, true}})
                                     .is_extended;
  for (PathDelay& path : delays) {
    if ((is_established || is_first_hop_slow) && !std::exchange(path.is_confirmed, true)) {
      path.reference = bounds->delay;
    }
    path.reference += first_hop.reference_delay;
  }
  AgeLimit limit = policy.compute_limit(delays);
  const Duration min_delay = first_hop.round_trip + bounds->delay;
  const PathDelay quickest =
      delays.empty() ? PathDelay{min_delay} : std::ranges::min(delays, {}, &PathDelay::reference);
  // Two hops whose mean delay is fast for the class keep the repair window, however long their round trip is.
  if (limit.is_extended &&
      (first_hop.round_trip + bounds->get_round_trip()) / 2 <= settings.deadline - policy.get_repair_window()) {
    if (!policy.is_certainly_slow(quickest)) {
      limit.raw_age =
          std::max(policy.compute_limit({}).raw_age, quickest.reference + policy.get_repair_window() - kDeliveryMargin);
    }
  }
  const TimePoint ingress_time = first_hop.ingress_time - bounds->opposite_delay;
  const TimePoint min_expiry_time =
      ingress_time + (is_urgent_stream(packet.stream_id) ? settings.max_deadline : settings.deadline) - kDeliveryMargin;
  return Repeat{.delivery = {.traffic_class = packet.traffic_class,
                             .bytes = packet.bytes,
                             .ingress_time = ingress_time,
                             .expiry_time = std::max(min_expiry_time, first_hop.ingress_time + limit.raw_age)},
                .min_expiry_time = min_expiry_time,
                .min_arrival_time = first_hop.ingress_time + min_delay,
                .delay_rise = quickest.reference - min_delay,
                .is_slow = limit.deadline > settings.deadline};
}

}  // namespace kestrel
