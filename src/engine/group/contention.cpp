#include "engine/group/contention.hpp"

namespace kestrel {
namespace {

// What each node's backlog can add to another's wait for the medium.
constexpr Duration kMaxStallPerPeer = 60ms;
constexpr Duration kMaxMediumSilence = 3s;

}  // namespace

bool discount_stalls(const ConnectionState& state, const DeadlinePolicy& policy, PathDelays& delays) {
  const TimePoint now = state.get_now();
  bool has_changed = false;
  for (PathDelay& delay : delays) {
    const InboundPath& inbound = *state.inbound_paths[delay.path_id];
    if (inbound.reverse == nullptr || now - inbound.reverse->link.prompt_broadcast_time > kMaxMediumSilence) continue;
    const auto peer_count = static_cast<std::int64_t>(inbound.reverse->link.get_overhead_budget().get_peer_count());
    const Duration max_stall =
        std::min(kMaxStallPerPeer * peer_count, policy.get_confirmation_time(/*is_crowded=*/true));
    if (max_stall <= kConfirmationTime) continue;  // The reference itself ignores so short a stall.
    // Every frame of a new connection may have met the stall, and recurring stalls resemble another program's bursts.
    const bool is_new = now - state.start_time < max_stall;
    const Duration reference = inbound.reference.get_value(now);
    has_changed |= is_new || reference < delay.reference;
    delay.is_confirmed &= !is_new;
    delay.reference = std::min(delay.reference, reference);
  }
  return has_changed;
}

TimePoint compute_copy_expiry_time(const ConnectionState& origin, const Delivery& delivery) {
  const std::optional<OffsetBounds> bounds = origin.clock.get_inbound_bounds(origin.get_now());
  if (!bounds) return delivery.expiry_time;
  const DeadlinePolicy policy = origin.make_policy(delivery.traffic_class, *bounds);
  const TimePoint ingress_time = delivery.ingress_time + bounds->opposite_delay;
  PathDelays delays = origin.list_inbound_delays(policy, ingress_time, origin.get_now());
  if (!discount_stalls(origin, policy, delays)) return delivery.expiry_time;
  return std::min(delivery.expiry_time, ingress_time + policy.compute_limit(delays).raw_age);
}

}  // namespace kestrel
