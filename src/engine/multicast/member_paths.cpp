#include "engine/multicast/member_paths.hpp"

namespace kestrel {

bool has_left_link(const Peer& member, const Link& link) {
  const PeerPath* path = member.find_path(link);
  return path != nullptr && !path->is_alive() &&
         std::ranges::any_of(member.get_connection()->get_state().paths,
                             [](const auto& other) { return other->is_alive() && !other->link.is_relayed(); });
}

bool is_silent(const Peer& peer, Duration duration) {
  const ConnectionState& state = peer.get_connection()->get_state();
  bool is_overdue = false;
  for (const auto& path : state.paths) {
    const Liveness& liveness = path->model.liveness;
    if (state.get_now() - liveness.get_progress_time() < duration) return false;
    is_overdue |=
        path->get_state(state.get_now()) != PathState::kDead && liveness.get_stall_duration(state.get_now()) > 0us;
  }
  return is_overdue;
}

bool has_lost_best_path(const Peer& peer) {
  const ConnectionState& state = peer.get_connection()->get_state();
  const PeerPath* best = nullptr;
  for (const auto& path : state.paths) {
    if (path->link.is_relayed() || path->link.is_serial() || path->get_state(state.get_now()) == PathState::kDead) {
      continue;
    }
    if (best == nullptr || path->get_one_way_delay() < best->get_one_way_delay()) best = path.get();
  }
  return best != nullptr && !best->is_alive();
}

void ping_paths(Peer& peer, Duration min_idle_duration) {
  if (peer.get_connection() == nullptr) return;
  const ConnectionState& state = peer.get_connection()->get_state();
  for (const auto& path : state.paths) {
    if (!path->is_alive() || path->link.is_serial() ||
        state.get_now() - path->model.liveness.get_send_time() < min_idle_duration) {
      continue;
    }
    peer.get_connection()->request_ping(*path);
    peer.schedule_pass();
  }
}

}  // namespace kestrel
