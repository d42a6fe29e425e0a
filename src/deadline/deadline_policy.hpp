// The one rule for how old a real-time packet may be at delivery. docs/promises.md explains it.
//
// The receiver applies it to its inbound paths. The sender applies it to its own measurements of the same paths, to
// know which copies can still be delivered.
#pragma once

#include <algorithm>
#include <span>

#include "base/identifiers.hpp"
#include "deadline/clock_offset_estimator.hpp"
#include "deadline/route_delay.hpp"

namespace kestrel {

// The receiver keeps this much of each deadline for the host to deliver the packet.
inline constexpr Duration kDeliveryMargin = 3ms;

struct PathDelay {
  Duration reference{};  // Raw delay plus jitter.
  bool is_confirmed = false;
  bool is_serial = false;
  std::uint8_t path_id = 0;  // Only set for an inbound path.
  // Of a route, by its hops. Its ends may have measured every frame behind a queue.
  Duration max_round_trip = Duration::max();
};

struct AgeLimit {
  Duration raw_age{};         // The latest delivery on the receiver's clock, less the ingress time on the sender's.
  Duration deadline{};        // The same as a one-way age, if both directions take equally long.
  Duration guaranteed_age{};  // The same under any asymmetry.
  bool is_extended = false;   // No live path can be fast.
};

class DeadlinePolicy {
 public:
  DeadlinePolicy(TrafficClass traffic_class, Duration deadline, Duration max_deadline, OffsetBounds bounds)
      : traffic_class_(traffic_class), deadline_(deadline), max_deadline_(max_deadline), bounds_(bounds) {}

  // Returns the policy for one of two hops. Unverified delays that are harmless on each could add up.
  [[nodiscard]] DeadlinePolicy make_hop_policy() const {
    DeadlinePolicy policy = *this;
    policy.is_one_hop_ = true;
    return policy;
  }

  // Returns how long a longer delay or an outage must last before it extends this class's deadline. On a crowded
  // medium, a silent sender may only be waiting for its turn.
  [[nodiscard]] Duration get_confirmation_time(bool is_crowded = false) const;
  // False if packets get no longer deadline once a fast path has returned. Positions are too sparse for a failed path
  // to be probed often, so its link may have been up for a second by then.
  [[nodiscard]] bool has_grace_period() const { return traffic_class_ != TrafficClass::kPosition; }
  // A fast path's delay leaves at least this much of the deadline.
  [[nodiscard]] Duration get_repair_window() const { return deadline_ / 4; }
  // The same for `path`, which leaves more if the causal bound shows so.
  [[nodiscard]] Duration get_repair_window(const PathDelay& path) const {
    return std::max(get_repair_window(), deadline_ - path.reference - bounds_.opposite_delay);
  }
  // True if `path` is not fast whatever the clock offset is.
  [[nodiscard]] bool is_certainly_slow(const PathDelay& path) const;
  // Returns the highest reference that makes no packet late on a path that certainly has only `verified_delay`.
  [[nodiscard]] Duration get_max_reference(Duration verified_delay, Duration max_round_trip = Duration::max()) const;
  // Returns `reference`, raised as far as the route's hops prove to be safe, or lowered if a fast route may exist.
  [[nodiscard]] Duration adjust_route_reference(Duration reference, const IdleRouteDelay& route) const;

  // `live_paths` are those that work in the packet's direction. `allowance` is its stream's KeyframeAllowance.
  [[nodiscard]] AgeLimit compute_limit(std::span<const PathDelay> live_paths, Duration allowance = {}) const;
  // Returns the limit of a packet that is worth delivering until max_deadline on any path.
  [[nodiscard]] AgeLimit compute_deferred_limit(std::span<const PathDelay> live_paths) const;

 private:
  [[nodiscard]] AgeLimit compute_class_limit(std::span<const PathDelay> live_paths) const;
  [[nodiscard]] bool sets_reference(const PathDelay& path) const;
  [[nodiscard]] const PathDelay* find_reference_path(std::span<const PathDelay> live_paths) const;
  [[nodiscard]] AgeLimit make_limit(const PathDelay* path, Duration window, bool is_extended) const;

  TrafficClass traffic_class_;
  Duration deadline_;
  Duration max_deadline_;
  OffsetBounds bounds_;
  bool is_one_hop_ = false;
};

}  // namespace kestrel
