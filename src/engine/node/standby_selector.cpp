#include "engine/node/standby_selector.hpp"

namespace kestrel {
namespace {

// By class. Each spans enough frames on a failed path to end a false alarm at 30% loss: commands and voice are still
// sent on it, video probes it every 50 ms, and the other classes every 150 ms.
constexpr std::array<Duration, kClassCount> kFailoverDelays = {300ms, 300ms, 3s, 600ms, 3s, 3s};
// Peers that are equally reachable finish their handshakes and first probes within this time of each other.
constexpr Duration kConnectionDuration = 1500ms;
constexpr Duration kStandbyPingInterval = 50ms;

enum class PathQuality : std::uint8_t { kUnusable, kSlow, kAdequate };

Duration get_failover_delay(TrafficClass traffic_class) { return kFailoverDelays[to_index(traffic_class)]; }

// A path that failed less than `grace` ago counts as alive.
PathQuality get_quality(const Peer& peer, TrafficClass traffic_class, Duration grace = {}) {
  PathQuality quality = PathQuality::kUnusable;
  Connection* connection = peer.get_connection();
  if (connection == nullptr) return quality;
  const ConnectionState& state = connection->get_state();
  const ClassPaths& paths = connection->get_paths(traffic_class);
  for (const auto& path : state.paths) {
    const bool is_radio = path->link.get_traits().is_reserved_for_commands;
    // Commands and voice are still sent on a failed path, unless its link is down. The next pass records that failure.
    const Liveness& liveness = path->model.liveness;
    const TimePoint failure_time = liveness.is_alive() ? state.get_now() : liveness.get_last_failure_time();
    const bool is_suspect = !path->is_alive() && (path->can_send() || traffic_class > TrafficClass::kVoice) &&
                            state.get_now() - failure_time < grace;
    if ((!is_suspect && (!path->is_alive() || paths.usable.empty())) ||
        (is_radio && traffic_class == TrafficClass::kVideo)) {
      continue;
    }
    // A change of peer ends a TCP connection, so delay alone does not move elastic traffic.
    const bool is_adequate = is_real_time(traffic_class)
                                 ? state.is_fast(*path, traffic_class) && (is_suspect || !paths.is_extended)
                                 : !is_radio;
    quality = std::max(quality, is_adequate ? PathQuality::kAdequate : PathQuality::kSlow);
  }
  return quality;
}

// Returns since when an answer has been overdue on a failed path while none came on any other, or kNever. A peer's
// death fails its paths one after another, because each is tried only when the traffic has left the one before.
TimePoint get_silence_start(const Peer& peer) {
  if (peer.get_connection() == nullptr) return kNever;
  const auto& paths = peer.get_connection()->get_state().paths;
  TimePoint answer_time = kDistantPast;
  for (const auto& path : paths) answer_time = std::max(answer_time, path->model.liveness.get_progress_time());
  TimePoint start_time = kNever;
  for (const auto& path : paths) {
    const Liveness& liveness = path->model.liveness;
    if (!liveness.is_alive() && liveness.get_last_failure_time() > answer_time &&
        liveness.get_overdue_time() > answer_time) {
      start_time = std::min(start_time, liveness.get_overdue_time());
    }
  }
  return start_time;
}

// Returns true if a fast path of `standby` has worked throughout a silence that began at `start_time`, which is then no
// outage of this node's own link. Pings the paths that have yet to show it.
bool confirm_standby(Peer& standby, TrafficClass traffic_class, TimePoint start_time, TimePoint now) {
  Connection* connection = standby.get_connection();
  if (connection == nullptr) return false;
  for (const PathOption& option : connection->get_paths(traffic_class).usable) {
    const Liveness& liveness = option.path->model.liveness;
    if (liveness.get_last_failure_time() > start_time || option.path->link.is_serial()) continue;
    if (liveness.get_progress_time() > start_time) return get_quality(standby, traffic_class) == PathQuality::kAdequate;
    if (now - liveness.get_send_time() < kStandbyPingInterval) continue;
    connection->request_ping(*option.path);
    standby.schedule_pass();
  }
  return false;
}

// For commands and voice, the failover delay runs from the first missing answer if another peer is known to work.
std::optional<std::size_t> find_replacement(const RouteTable::Route& route, const PeerList& peers,
                                            TrafficClass traffic_class, TimePoint now) {
  if (traffic_class > TrafficClass::kVoice) return std::nullopt;
  const std::size_t active_index = route.selections[to_index(traffic_class)].active_index;
  const TimePoint start_time = get_silence_start(*peers[to_index(route.peers[active_index])]);
  for (std::size_t index = 0; index < route.peers.size() && start_time != kNever; ++index) {
    if (index != active_index &&
        confirm_standby(*peers[to_index(route.peers[index])], traffic_class, start_time, now)) {
      return now - start_time >= get_failover_delay(traffic_class) ? std::optional(index) : std::nullopt;
    }
  }
  return std::nullopt;
}

bool is_connecting(const Peer& peer, TimePoint now) {
  if (peer.get_connection() == nullptr) return false;
  const ConnectionState& state = peer.get_connection()->get_state();
  const auto has_failed = [](const auto& path) { return path->model.liveness.get_last_failure_time() > kDistantPast; };
  return now - state.start_time < kConnectionDuration &&
         (peer.is_reachable() || std::ranges::none_of(state.paths, has_failed));
}

// A peer that has just restarted, or whose handshake is slower than the candidate's, is not the worse one.
bool is_better(const Peer& candidate, const Peer& active, TrafficClass traffic_class, TimePoint now) {
  if (is_connecting(active.get_connection() != nullptr ? active : candidate, now)) return false;
  return get_quality(candidate, traffic_class) > get_quality(active, traffic_class, get_failover_delay(traffic_class));
}

struct Assessment {
  std::size_t next_index = 0;  // Of the peer that the class must use from now on.
  PathQuality active_quality = PathQuality::kUnusable;
  PathQuality best_quality = PathQuality::kUnusable;
};

// Updates the class's confirmation time, and does not move it.
Assessment assess_peers(RouteTable::Route& route, const PeerList& peers, TrafficClass traffic_class, TimePoint now) {
  const auto get_peer = [&](std::size_t index) -> const Peer& { return *peers[to_index(route.peers[index])]; };
  RouteTable::Selection& selection = route.selections[to_index(traffic_class)];
  const Peer& active = get_peer(selection.active_index);
  const PathQuality active_quality = get_quality(active, traffic_class);
  std::size_t best_index = selection.active_index;
  PathQuality best_quality = active_quality;
  for (std::size_t index = 0; index < route.peers.size() && best_quality != PathQuality::kAdequate; ++index) {
    if (const PathQuality quality = get_quality(get_peer(index), traffic_class); quality > best_quality) {
      best_index = index;
      best_quality = quality;
    }
  }
  // After an outage of this node's own link, the peers return in any order.
  if (best_index == selection.active_index) selection = {best_index, now};
  const bool is_prompt = selection.skips_failover_delay && best_quality == PathQuality::kAdequate;
  const bool is_move_due = (is_prompt || now - selection.confirmation_time >= get_failover_delay(traffic_class)) &&
                           is_better(get_peer(best_index), active, traffic_class, now);
  return {is_move_due ? best_index : selection.active_index, active_quality, best_quality};
}

// All classes stay with the first peer that has a connection. The peer that was known first has a head start, because a
// second holder can move it to another shard, where it connects anew.
Peer& select_address_holder(RouteTable::Route& route, const PeerList& peers, TrafficClass traffic_class,
                            TimePoint now) {
  const RouteTable::Selection& selection = route.selections.front();
  for (std::size_t index = 0; index < route.peers.size() && selection.confirmation_time == kDistantPast; ++index) {
    Connection* connection = peers[to_index(route.peers[index])]->get_connection();
    if (connection != nullptr && (index == 0 || now - connection->get_state().start_time >= 2 * kConnectionDuration)) {
      route.selections.fill({index, now});
    }
  }
  // The first peer may be a drone that the next has replaced.
  for (std::size_t index = 1; index < route.peers.size() && selection.confirmation_time == kDistantPast; ++index) {
    peers[to_index(route.peers[index])]->add_unicast_demand(traffic_class);
  }
  return *peers[to_index(route.peers[selection.active_index])];
}

}  // namespace

Peer& select_peer(RouteTable::Route& route, const PeerList& peers, TrafficClass traffic_class, TimePoint now) {
  const auto get_peer = [&](std::size_t index) -> Peer& { return *peers[to_index(route.peers[index])]; };
  if (route.peers.size() == 1) return get_peer(0);
  if (route.is_drone_address) return select_address_holder(route, peers, traffic_class, now);
  RouteTable::Selection& selection = route.selections[to_index(traffic_class)];
  const auto [assessed_index, active_quality, best_quality] = assess_peers(route, peers, traffic_class, now);
  const std::size_t next_index = find_replacement(route, peers, traffic_class, now).value_or(assessed_index);
  // Metered and serial hops are offered only for a peer that has traffic.
  if (best_quality == PathQuality::kUnusable) {
    for (std::size_t index = 0; index < route.peers.size(); ++index) {
      if (index != selection.active_index) get_peer(index).add_unicast_demand(traffic_class);
    }
  }
  if (next_index != selection.active_index) {
    get_peer(selection.active_index).end_demand(traffic_class);
    selection = {next_index, now};
  }
  if (traffic_class <= TrafficClass::kVoice) get_peer(next_index).set_prefix_peers(route.peers);
  // An idle class must not start later with a peer that the others have left. It may have an open TCP connection, so it
  // follows only when a packet of its own would move it.
  for (std::size_t index = 0; index < kClassCount; ++index) {
    RouteTable::Selection& other = route.selections[index];
    const bool is_settled = other.active_index == next_index && active_quality == PathQuality::kAdequate;
    if (&other == &selection || is_settled) continue;
    const Assessment assessment = assess_peers(route, peers, static_cast<TrafficClass>(index), now);
    if (other.active_index != next_index && assessment.next_index == next_index) other = {next_index, now};
  }
  return get_peer(next_index);
}

}  // namespace kestrel
