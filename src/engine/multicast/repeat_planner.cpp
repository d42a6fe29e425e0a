#include "engine/multicast/repeat_planner.hpp"

#include "engine/multicast/group_message.hpp"

namespace kestrel {
namespace {

constexpr Duration kMinDelayDifference = 10ms;
constexpr Duration kSerialDelay = 1s;
constexpr Duration kIndirectDelay = 1h;

// Of a peer's quickest direct path.
struct Distance {
  Duration delay = kIndirectDelay;
  bool is_metered = false;
};

Distance measure_distance(const Peer& peer) {
  Distance distance;
  if (peer.get_connection() == nullptr) return distance;
  const ConnectionState& state = peer.get_connection()->get_state();
  for (const auto& path : state.paths) {
    if (path->link.is_relayed() || path->get_state(state.get_now()) == PathState::kDead) continue;
    const std::optional<Duration> round_trip = path->model.delay.get_min_round_trip();
    if (!round_trip) continue;
    const Duration delay = *round_trip / 2 + (path->link.get_traits().is_reserved_for_commands ? kSerialDelay : 0s);
    if (delay < distance.delay) distance = {delay, path->link.get_settings().is_metered};
  }
  return distance;
}

bool is_clearly_farther(const Distance& distance, const Distance& reference) {
  return distance.delay - reference.delay >= std::max(kMinDelayDifference, reference.delay / 4);
}

}  // namespace

std::optional<PeerId> select_gateway(std::span<const RepeatCandidate> peers, std::optional<PeerId> current) {
  std::vector<Distance> distances;
  std::optional<PeerId> nearest;
  Distance nearest_distance;
  Distance current_distance;
  std::size_t listener_count = 0;
  std::size_t connected_count = 0;
  for (const RepeatCandidate& candidate : peers) {
    if (candidate.hears_broadcasts) {
      ++listener_count;
      continue;
    }
    // A peer that only a repeater reaches has no session.
    if (candidate.peer->is_reachable() || candidate.gateway) ++connected_count;
    const Distance distance = distances.emplace_back(measure_distance(*candidate.peer));
    if (!candidate.repeats_packets) continue;
    if (candidate.peer->get_id() == current) current_distance = distance;
    if (distance.delay >= nearest_distance.delay) continue;
    nearest = candidate.peer->get_id();
    nearest_distance = distance;
  }
  if (!nearest || (listener_count > 0 && listener_count >= connected_count && !nearest_distance.is_metered)) {
    return std::nullopt;
  }
  const auto median = distances.begin() + std::ssize(distances) / 2;
  std::ranges::nth_element(distances, median, {}, &Distance::delay);
  if (!nearest_distance.is_metered && !is_clearly_farther(*median, nearest_distance)) return std::nullopt;
  return is_clearly_farther(current_distance, nearest_distance) ? nearest : current;
}

std::map<PeerId, std::vector<PeerId>> assign_targets(std::span<const RepeatCandidate> peers,
                                                     std::optional<PeerId> gateway) {
  const auto measure_repeater = [&](std::optional<PeerId> id) {
    if (!id) return Distance{};
    const auto repeater =
        std::ranges::lower_bound(peers, *id, {}, [](const RepeatCandidate& other) { return other.peer->get_id(); });
    return repeater != peers.end() && repeater->peer->get_id() == id ? measure_distance(*repeater->peer) : Distance{};
  };
  const Distance gateway_distance = measure_repeater(gateway);
  std::map<PeerId, std::vector<PeerId>> targets_by_repeater;
  for (const RepeatCandidate& candidate : peers) {
    if (candidate.hears_broadcasts) continue;
    const Distance other_distance = measure_repeater(candidate.gateway);
    const bool uses_own_gateway = is_clearly_farther(other_distance, gateway_distance);
    const std::optional<PeerId> repeater = uses_own_gateway ? gateway : candidate.gateway;
    const Distance& repeater_distance = uses_own_gateway ? gateway_distance : other_distance;
    if (!repeater || repeater == candidate.peer->get_id() || repeater_distance.delay == kIndirectDelay) continue;
    const Distance distance = measure_distance(*candidate.peer);
    const bool saves_metered_copy = distance.is_metered && !is_clearly_farther(repeater_distance, distance);
    if (!saves_metered_copy && !is_clearly_farther(distance, repeater_distance)) continue;
    std::vector<PeerId>& targets = targets_by_repeater[*repeater];
    if (targets.size() < kMaxTargetCount) targets.push_back(candidate.peer->get_id());
  }
  return targets_by_repeater;
}

}  // namespace kestrel
