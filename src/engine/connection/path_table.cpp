#include "engine/connection/path_table.hpp"

#include "engine/connection/route_load.hpp"

namespace kestrel {
namespace {

constexpr Duration kChallengeInterval = 40ms;
constexpr int kMaxChallengeRetryCount = 2;
constexpr Duration kReplaceableOutage = 30s;
// Two ends that follow each other at once could swap ports forever. A random delay lets one of them lead.
constexpr Duration kMaxSettleDuration = 1s;
constexpr Duration kMinPortProbeOutage = 1s;
constexpr Duration kMinPortProbeInterval = 300ms;
constexpr Duration kMaxPortProbeInterval = 5s;
constexpr Duration kMeteredPortProbeInterval = 60s;

}  // namespace

PeerPath* PathTable::add_path(Link& link) {
  if (state_.paths.size() == kMaxPathsPerPeer) {
    const auto stale = std::ranges::find_if(state_.paths, [&](const auto& path) {
      return !path->is_configured && !path->is_alive() &&
             state_.get_now() - path->model.get_acknowledged_send_time() > kReplaceableOutage;
    });
    if (stale == state_.paths.end()) return nullptr;
    remove_path(**stale);
  }
  link.get_overhead_budget().add_peer(state_.peer);
  // The id that has been used least is the one that the peer is least likely to have frames in flight for.
  std::optional<std::uint8_t> path_id;
  for (std::uint8_t id = 0; id < kPathIdCount; ++id) {
    if (state_.find_path(id) == nullptr && (!path_id || last_packet_numbers_[id] < last_packet_numbers_[*path_id])) {
      path_id = id;
    }
  }
  const auto& path = state_.paths.emplace_back(
      std::make_unique<PeerPath>(*path_id, last_packet_numbers_[*path_id] + 1, link, listener_));
  if (link.is_relayed()) path->model.congestion.mark_relayed();
  return path.get();
}

void PathTable::remove_path(PeerPath& path) {
  path.model.mark_failed(state_.get_now());
  selector_.invalidate_cache();
  last_packet_numbers_[path.id] = path.model.log.get_next_packet_number();
  for (const auto& inbound : state_.inbound_paths) {
    if (inbound && inbound->reverse == &path) inbound->reverse = nullptr;
  }
  std::erase_if(state_.paths, [&](const auto& candidate) { return candidate.get() == &path; });
}

void PathTable::remove_paths(const Link& link) {
  std::erase_if(challenges_, [&](const Challenge& challenge) { return challenge.link == &link; });
  for (std::size_t index = state_.paths.size(); index-- > 0;) {
    if (&state_.paths[index]->link == &link) remove_path(*state_.paths[index]);
  }
}

void PathTable::set_configured_paths(std::span<const ConfiguredPath> configured_paths) {
  for (std::size_t index = state_.paths.size(); index-- > 0;) {
    PeerPath& path = *state_.paths[index];
    if (path.is_configured &&
        std::ranges::find(configured_paths, &path.link, &ConfiguredPath::link) == configured_paths.end()) {
      remove_path(path);
    }
  }
  for (const ConfiguredPath& configured : configured_paths) {
    const auto existing =
        std::ranges::find_if(state_.paths, [&](const auto& path) { return &path->link == configured.link; });
    PeerPath* path = existing != state_.paths.end() ? existing->get() : add_path(*configured.link);
    if (path == nullptr) continue;
    path->is_configured = true;
    if (std::exchange(path->configured_endpoint, configured.endpoint) != configured.endpoint && configured.endpoint) {
      path->endpoint = configured.endpoint;
    }
  }
}

void PathTable::handle_source(std::uint8_t inbound_id, Link& link, const Endpoint& source) {
  InboundPath& inbound = *state_.inbound_paths[inbound_id];
  const auto leads_to_source = [&](const PeerPath& path) { return &path.link == &link && path.endpoint == source; };
  if (inbound.reverse != nullptr && leads_to_source(*inbound.reverse)) return;
  for (const auto& path : state_.paths) {
    if (!leads_to_source(*path)) continue;
    inbound.reverse = path.get();
    return;
  }
  if (link.get_settings().type != LinkType::kUdp) {
    inbound.reverse = add_path(link);
    return;
  }
  if (inbound.reverse != nullptr && inbound.reverse->is_alive() &&
      state_.get_now() < settle_times_[inbound.reverse->id]) {
    return;
  }
  auto challenge = std::ranges::find(challenges_, inbound_id, &Challenge::inbound_id);
  if (challenge == challenges_.end()) challenge = challenges_.insert(challenge, {.inbound_id = inbound_id});
  if (state_.get_now() - challenge->send_time < kChallengeInterval) return;
  if (challenge->link != &link || challenge->endpoint != source) {
    *challenge = {&link, source, inbound_id, state_.node.random.draw_integer()};
  }
  challenge->is_due = true;
  challenge->remaining_retry_count = kMaxChallengeRetryCount;
}

// One local link can have several paths, for a peer with several uplinks. Each belongs to one of the peer's path ids.
PeerPath* PathTable::find_path_to_move(const Challenge& challenge) {
  InboundPath& inbound = *state_.inbound_paths[challenge.inbound_id];
  if (inbound.reverse != nullptr && &inbound.reverse->link == challenge.link) return inbound.reverse;
  for (const auto& path : state_.paths) {
    const auto is_owner = [&](const auto& other) { return other && other->reverse == path.get(); };
    if (&path->link == challenge.link && !path->is_alive() && std::ranges::none_of(state_.inbound_paths, is_owner)) {
      return path.get();
    }
  }
  return add_path(*challenge.link);
}

void PathTable::handle_challenge(const ChallengeRecord& record, std::uint8_t inbound_id) {
  if (!record.is_response) {
    if (responses_.size() < kPathIdCount) responses_.emplace_back(inbound_id, record.token);
    return;
  }
  const auto challenge = std::ranges::find(challenges_, record.token, &Challenge::token);
  if (challenge == challenges_.end() || challenge->link == nullptr) return;
  if (PeerPath* path = find_path_to_move(*challenge)) {
    path->endpoint = challenge->endpoint;
    settle_times_[path->id] = state_.get_now() + scale_duration(kMaxSettleDuration, state_.node.jitter.draw_uniform());
    state_.inbound_paths[challenge->inbound_id]->reverse = path;
  }
  challenges_.erase(challenge);
}

// Only a configured endpoint is known to accept datagrams from any port.
void PathTable::probe_other_ports() {
  const TimePoint now = state_.get_now();
  for (const auto& path : state_.paths) {
    if (path->is_alive() || !path->configured_endpoint || !path->can_send() ||
        path->link.get_settings().type != LinkType::kUdp) {
      continue;
    }
    const Duration outage = now - std::max(path->model.liveness.get_last_failure_time(), state_.start_time);
    if (outage < kMinPortProbeOutage || now < port_probe_times_[path->id]) continue;
    // A port can be blocked only toward a peer that is still in range.
    if (has_left_range(state_, *path, now - outage + kMinPortProbeOutage)) continue;
    // At most one for each ping, so that the link's overhead budget limits both.
    if (path->model.liveness.get_send_time() <= port_probe_send_times_[path->id]) continue;
    port_probe_send_times_[path->id] = now;
    port_probe_times_[path->id] = now + (path->link.get_settings().is_metered
                                             ? kMeteredPortProbeInterval
                                             : std::clamp(outage / 4, kMinPortProbeInterval, kMaxPortProbeInterval));
    writer_.flush_frame(*path);
    writer_.reserve_space(*path, kMaxControlRecordSize);
    writer_.append_control(*path, PingRecord{});
    path->link.ports.use_other_ports(*path->configured_endpoint, port_probe_counts_[path->id]++,
                                     [&](const Endpoint& endpoint) { writer_.flush_frame(*path, &endpoint); });
  }
}

void PathTable::send_challenges() {
  probe_other_ports();
  for (const auto& [inbound_id, token] : std::exchange(responses_, {})) {
    const PeerPath* reverse = state_.inbound_paths[inbound_id]->reverse;
    for (const auto& path : state_.paths) {
      if (!path->can_send() || path->link.get_traits().is_byte_stream ||
          (reverse != nullptr && path.get() != reverse)) {
        continue;
      }
      writer_.reserve_space(*path, kMaxControlRecordSize);
      writer_.append_control(*path, ChallengeRecord{true, token});
      writer_.flush_frame(*path);
    }
  }
  for (Challenge& challenge : challenges_) {
    if (challenge.link == nullptr) continue;
    // The acknowledgements beside a challenge revive the peer's path. If its response is lost, an idle peer on a
    // metered link sends no further frame for a long time.
    const PeerPath* reverse = state_.inbound_paths[challenge.inbound_id]->reverse;
    if (!challenge.is_due && challenge.remaining_retry_count > 0 && reverse != nullptr && !reverse->is_alive()) {
      const TimePoint retry_time = challenge.send_time + reverse->model.get_feedback_delay() + kChallengeInterval;
      challenge.is_due = retry_time <= state_.get_now();
      challenge.remaining_retry_count -= challenge.is_due ? 1 : 0;
      state_.schedule_wakeup(std::max(retry_time, state_.get_now() + kChallengeInterval));
    }
    if (!std::exchange(challenge.is_due, false)) continue;
    state_.schedule_wakeup(state_.get_now() + kChallengeInterval);
    PeerPath* path = find_path_to_move(challenge);
    if (path == nullptr) continue;
    // The new path is reserved for this inbound path. It has no endpoint yet, so nothing else is sent on it.
    if (!path->endpoint) state_.inbound_paths[challenge.inbound_id]->reverse = path;
    challenge.send_time = state_.get_now();
    writer_.reserve_space(*path, kMaxControlRecordSize);
    writer_.append_control(*path, ChallengeRecord{false, challenge.token});
    acks_.append_acks(*path, false);
    writer_.flush_frame(*path, &challenge.endpoint);
  }
}

}  // namespace kestrel
