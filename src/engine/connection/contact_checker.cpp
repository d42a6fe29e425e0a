#include "engine/connection/contact_checker.hpp"

namespace kestrel {
namespace {

// A shorter gap between frames belongs to traffic, and not to keepalives.
constexpr Duration kMinIdleGap = 400ms;

}  // namespace

TimePoint get_last_receive_time(const ConnectionState& state) {
  TimePoint time = kDistantPast;
  for (const auto& inbound : state.inbound_paths) {
    if (inbound) time = std::max(time, inbound->receive_time);
  }
  return time;
}

bool is_on_silent_link(const PeerPath& path, TimePoint now) {
  return path.link.get_first_hop_link().silence.is_silent(now);
}

TimePoint get_unanswered_time(const ConnectionState& state) {
  TimePoint failure_time = kDistantPast;
  for (const auto& path : state.paths) {
    if (path->is_alive() || !path->can_send() || path->link.is_relayed() || is_on_silent_link(*path, state.get_now())) {
      continue;
    }
    failure_time = std::max(failure_time, path->model.liveness.get_last_failure_time());
  }
  if (failure_time == kDistantPast) return kNever;
  const TimePoint receive_time = get_last_receive_time(state);
  return receive_time < failure_time ? std::max(failure_time, receive_time + kMinIdleGap) : kNever;
}

}  // namespace kestrel
