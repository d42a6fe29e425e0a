#include "group/route_deadline.hpp"

#include "deadline/deadline_policy.hpp"

namespace kestrel {

// The route counts as one path, to which the rule for unicast applies. That rule assumes the quickest path, so a route
// that may be a detour gets less.
TimePoint compute_expiry_time(const StreamHeader& stream, const RouteState& route, ClassDeadlines deadlines,
                              Duration quickest_delay) {
  const DeadlinePolicy policy(stream.traffic_class, deadlines.deadline, deadlines.max_deadline,
                              {route.round_trip, 0us});
  const std::array path{PathDelay{route.reference_delay, true}};
  if (stream.kind != StreamKind::kOrdered) return route.ingress_time + policy.compute_deferred_limit(path).raw_age;
  const AgeLimit limit = policy.compute_limit(path);
  const Duration delay = estimate_route_delay(route);
  const Duration symmetric_age = route.round_trip / 2 + deadlines.deadline - kDeliveryMargin;
  // Only the quickest path may exceed max_deadline, which a route of several hops cannot prove to be.
  Duration age = route.is_forwarded
                     ? std::min(limit.raw_age, route.round_trip / 2 + deadlines.max_deadline - kDeliveryMargin)
                     : limit.raw_age;
  // The trees' route can be some hops longer than the quickest one, which may then be fast although this one is not.
  if (quickest_delay <= deadlines.deadline - policy.get_repair_window() / 2) {
    age = std::min(symmetric_age, route.reference_delay + policy.get_repair_window() - kDeliveryMargin);
    // A much quicker route may be fast under an asymmetry that makes this one slow.
    if (delay - quickest_delay > policy.get_repair_window()) age = 0us;
  }
  return route.ingress_time + std::max(age, deadlines.deadline - kDeliveryMargin);
}

}  // namespace kestrel
