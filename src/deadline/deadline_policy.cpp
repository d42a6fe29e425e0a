#include "deadline/deadline_policy.hpp"

#include <algorithm>

#include "deadline/reference_delay.hpp"

namespace kestrel {
namespace {

// Above this round trip, a path counts as slow unless a slower one in the same direction suggests asymmetry, or
// half of it is fast for the class. The promise is 450 ms; a measurement also has serialization and drift.
constexpr Duration kMaxFastRoundTrip = 470ms;
// In deadlines, beyond the delay that the path certainly has. Covers the detection of a failure and the resend on a
// slow path, a radio's turn, and a keyframe.
constexpr int kExtendedWindowFactor = 4;
// Holds the copies of a command or of speech.
constexpr Duration kMinUrgentWindow = 80ms;
// A class with a longer deadline is late only behind a longer queue, which takes longer to drain.
constexpr Duration kMaxConfirmationTime = 1s;
constexpr Duration kCrowdedConfirmationTime = 2500ms;

}  // namespace

Duration DeadlinePolicy::get_confirmation_time(bool is_crowded) const {
  if (traffic_class_ == TrafficClass::kCommand) return kConfirmationTime;
  return is_crowded ? kCrowdedConfirmationTime : std::clamp(3 * deadline_, kConfirmationTime, kMaxConfirmationTime);
}

bool DeadlinePolicy::sets_reference(const PathDelay& path) const {
  return !path.is_serial || traffic_class_ == TrafficClass::kCommand;
}

bool DeadlinePolicy::is_certainly_slow(const PathDelay& path) const {
  return !sets_reference(path) ||
         (path.is_confirmed && path.reference - bounds_.delay > deadline_ - get_repair_window());
}

Duration DeadlinePolicy::get_max_reference(Duration verified_delay, Duration max_round_trip) const {
  // Each direction is taken to have at least a third of the lowest round trip.
  const Duration third = bounds_.get_round_trip() / 3;
  // A path that is barely slow can be fast again when its rate rises, and a queue would hide that.
  const bool is_slow =
      verified_delay - bounds_.delay + third > deadline_ && max_round_trip / 3 > deadline_ - get_repair_window();
  if (!is_slow && is_one_hop_) return verified_delay;
  // On a slow path, only max_deadline is left to exceed.
  return std::max(verified_delay, std::min(bounds_.delay, verified_delay) - 2 * third +
                                      (is_slow ? max_deadline_ : deadline_) - get_repair_window());
}

Duration DeadlinePolicy::adjust_route_reference(Duration reference, const IdleRouteDelay& route) const {
  const Duration slack = deadline_ - get_repair_window() - route.one_way_delay;
  if (slack > route.max_error) return std::max(reference, route.raw_delay + slack - route.max_error);
  // A route of several relays that is barely slow may have a shortcut, or hops that were measured behind short queues.
  const bool may_be_fast = route.relay_count > 1 && slack < 0us && -slack < get_repair_window() * 3 / 4;
  return may_be_fast ? std::min(reference, route.raw_delay + slack) : reference;
}

const PathDelay* DeadlinePolicy::find_reference_path(std::span<const PathDelay> live_paths) const {
  const auto quickest = std::ranges::min_element(
      live_paths, {}, [&](const PathDelay& path) { return std::pair(!sets_reference(path), path.reference); });
  return quickest == live_paths.end() ? nullptr : &*quickest;
}

AgeLimit DeadlinePolicy::compute_limit(std::span<const PathDelay> live_paths, Duration allowance) const {
  const AgeLimit limit = compute_class_limit(live_paths);
  const Duration added = std::max(0us, std::min(allowance, max_deadline_ - limit.guaranteed_age));
  return {limit.raw_age + added, limit.deadline + added, limit.guaranteed_age + added, limit.is_extended};
}

AgeLimit DeadlinePolicy::compute_class_limit(std::span<const PathDelay> live_paths) const {
  const PathDelay* path = find_reference_path(live_paths);
  // A new path that is little quicker than a confirmed one gives no reason to doubt that delay.
  const auto confirms_delay = [&](const PathDelay& other) {
    return other.is_confirmed &&
           (&other == path || (sets_reference(other) && other.reference - path->reference < deadline_ / 2));
  };
  if (path == nullptr || std::ranges::none_of(live_paths, confirms_delay)) return make_limit(nullptr, 0us, false);
  const bool is_long =
      std::min(bounds_.get_round_trip(), path->max_round_trip) >
          std::max(kMaxFastRoundTrip, 2 * (deadline_ - get_repair_window())) &&
      std::ranges::none_of(live_paths, [&](const PathDelay& other) { return other.reference > path->reference; });
  if (is_long || is_certainly_slow(*path)) {
    return make_limit(path, kExtendedWindowFactor * deadline_ + (path->reference - bounds_.delay), true);
  }
  return make_limit(path, get_repair_window(), false);
}

AgeLimit DeadlinePolicy::compute_deferred_limit(std::span<const PathDelay> live_paths) const {
  return make_limit(find_reference_path(live_paths), max_deadline_, true);
}

AgeLimit DeadlinePolicy::make_limit(const PathDelay* path, Duration window, bool is_extended) const {
  const Duration round_trip = std::max(0us, bounds_.get_round_trip());
  const Duration estimated_offset = bounds_.delay - round_trip / 2;
  Duration raw_age = deadline_ - bounds_.opposite_delay;
  if (path != nullptr) {
    // max_deadline holds under as much asymmetry as leaves the packet a useful window, and at least under symmetry.
    const Duration min_window =
        traffic_class_ == TrafficClass::kVideo ? 2 * deadline_ : std::min(deadline_, kMinUrgentWindow);
    const Duration max_raw_age = std::clamp(path->reference + min_window, max_deadline_ + bounds_.delay - round_trip,
                                            max_deadline_ + estimated_offset);
    raw_age = std::max(raw_age, std::min(path->reference + window, max_raw_age));
    // estimated_offset assumes symmetry at the lowest delays, which a rise in this direction may only have restored.
    // The rise itself is a delay that the path certainly has.
    const Duration max_delay = max_deadline_ - get_repair_window();
    if (path->reference + bounds_.opposite_delay <= 2 * max_delay && path->reference - bounds_.delay <= max_delay) {
      raw_age = std::max(raw_age, path->reference + get_repair_window());
    }
  }
  return {.raw_age = raw_age - kDeliveryMargin,
          .deadline = std::max(deadline_, raw_age - estimated_offset),
          .guaranteed_age = raw_age + bounds_.opposite_delay,
          .is_extended = is_extended};
}

}  // namespace kestrel
