// What a relayed route shares with the other paths on the link of its first hop.
#pragma once

#include "engine/connection/connection_state.hpp"
#include "engine/link/radio_range.hpp"

namespace kestrel {

inline constexpr double kMaxThinLinkLoad = 150'000;  // In bytes per second.

// True for a route without a serial hop whose first link has a standing queue.
inline bool is_congested_route(const PeerPath& path) {
  return path.link.is_relayed() && !path.link.is_serial() && path.link.get_overhead_budget().is_congested();
}

// Returns when the last frame arrived from where `path` leads.
inline TimePoint get_receive_time(const ConnectionState& state, const PeerPath& path) {
  TimePoint time = kDistantPast;
  for (const auto& inbound : state.inbound_paths) {
    if (inbound && inbound->reverse == &path) time = std::max(time, inbound->receive_time);
  }
  return time;
}

// True if the peer's frames have stopped on `path` and still arrive on a route. Reports alone would not show that
// `path` has failed, because nothing answers them.
inline bool is_silent_beside_route(const ConnectionState& state, const PeerPath& path) {
  return std::ranges::any_of(state.paths, [&](const auto& route) {
    return route->link.is_relayed() && route->link.receive_time > get_receive_time(state, path) + kSlowPathDelay;
  });
}

// True if `path` is dead on a mesh with beacons, and nothing of the peer has arrived there after `time`. The peer has
// then probably moved out of range, and its beacons would show its return.
inline bool has_left_range(const ConnectionState& state, const PeerPath& path, TimePoint time) {
  return path.get_state(state.get_now()) == PathState::kDead && has_beacons(path.link, state.get_now()) &&
         std::max(path.group_frame_time, get_receive_time(state, path)) <= time;
}

// True if `path` is a dead direct path, and its frames would only take airtime from a route on the same link. A queue
// on that link also fails the route, or makes it slow.
inline bool is_replaced_by_route(const ConnectionState& state, const PeerPath& path) {
  if (path.link.is_relayed() || path.link.is_serial() || path.get_state(state.get_now()) != PathState::kDead) {
    return false;
  }
  return std::ranges::any_of(state.paths, [&](const auto& route) {
    if (!route->link.is_relayed() || !route->can_send() || &route->link.get_first_hop_link() != &path.link) {
      return false;
    }
    // Beside a higher load the frames cost little, and they find a returning path sooner than its pings do.
    const double load = route->model.get_send_rate(state.get_now()) + path.link.inbound_bytes.get_rate(state.get_now());
    return path.link.get_overhead_budget().is_congested() ||
           (load < kMaxThinLinkLoad && route->is_alive() && !route->link.is_serial() &&
            state.is_fast(*route, TrafficClass::kCommand));
  });
}

}  // namespace kestrel
