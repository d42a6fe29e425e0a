#include "engine/video/focus_service.hpp"

#include "engine/node/node.hpp"

namespace kestrel {
namespace {

constexpr Duration kRetryInterval = 200ms;
constexpr int kMaxBackoffCount = 5;
// A restart prolongs a focus that no other node remembers by the downtime and at most this.
constexpr Duration kReportInterval = 5s;
// Limits what any peer can add to the counter with one message, so that none can exhaust it.
constexpr std::uint64_t kMaxCounterStep = 1 << 20;

}  // namespace

FocusOutcome FocusService::set_focus(const std::string& node_name, Duration duration) {
  const EngineSettings& settings = node_.settings;
  if (!may_set_focus(settings.role)) return FocusOutcome::kNotPermitted;
  if (!node_name.empty() && node_name != settings.name && !node_.directory.find_peer(node_name)) {
    return FocusOutcome::kUnknownNode;
  }
  const FocusVersion version{replica_.focus.version.counter + 1,
                             static_cast<std::uint32_t>(node_.random.draw_integer())};
  update_replica({.focus = {version, node_name, settings.name, duration, node_.now}, .is_own = true});
  return FocusOutcome::kSet;
}

void FocusService::update_replica(const Replica& replica) {
  if (!merge_replica(replica)) return;
  node_.shards.post_to_others({.run = [replica = replica_](const ShardComponents& shard) {
    shard.node.get_focus_service().merge_replica(replica);
  }});
}

bool FocusService::merge_replica(const Replica& replica) {
  VideoFocus& focus = replica_.focus;
  if (replica.focus.version > focus.version) {
    if (const std::optional<PeerId> previous = node_.directory.find_peer(focus.node_name)) {
      states_[*previous].focus_end_time = focus.get_end_time();
    }
    replica_ = replica;
    for (auto& [id, state] : states_) {
      state.retry_time = kDistantPast;
      state.attempt_count = 0;
    }
  } else if (replica.focus.version == focus.version &&
             (replica.focus.issue_time < focus.issue_time || replica.state > replica_.state ||
              (replica.is_own && !replica_.is_own))) {
    // The time for which a node was stopped is missing from its age.
    focus.issue_time = std::min(focus.issue_time, replica.focus.issue_time);
    replica_.is_own |= replica.is_own;
    replica_.state = std::max(replica_.state, replica.state);
  } else {
    return false;
  }
  update_peers();
  report_focus();
  return true;
}

void FocusService::update_peers() {
  if (replica_.focus.version.counter == 0) return;
  node_.video_focus_end_time =
      replica_.focus.node_name == node_.settings.name ? replica_.focus.get_end_time() : kDistantPast;
  for (const auto& peer : peers_) {
    if (peer) schedule_peer(*peer);
  }
}

void FocusService::handle_connection(const Peer& peer) {
  if (const auto entry = states_.find(peer.get_id()); entry != states_.end()) {
    entry->second = {.focus_end_time = entry->second.focus_end_time};
  }
  schedule_peer(peer);
}

void FocusService::handle_message(Peer& peer, const Delivery& delivery) {
  // The message may have waited for seconds. Its ingress time is too early by at most a round trip.
  const auto bounds = peer.get_connection()->get_state().clock.get_inbound_bounds(node_.now);
  const TimePoint send_time =
      bounds ? std::min(node_.now, delivery.ingress_time + bounds->get_round_trip()) : node_.now;
  const std::optional<FocusMessage> message = parse_focus_message(delivery.bytes, send_time);
  if (!message) return;
  const VideoFocus& focus = message->focus;
  // The focused node may always say that its focus is older.
  const bool is_focused = peer.get_settings().name == replica_.focus.node_name;
  merge_focus(focus,
              may_set_focus(peer.get_settings().role) || (is_focused && focus.version == replica_.focus.version));
  PeerState& state = states_[peer.get_id()];
  if (focus.version >= state.reported_version) {
    state.reported_version = focus.version;
    state.focus_end_time = focus.get_end_time();
  }
  state.acknowledged_version = std::max(state.acknowledged_version, message->acknowledged_version);
  const FocusVersion version = replica_.focus.version;
  if (peer.get_settings().name == replica_.focus.node_name) {
    if (state.reported_version == version) {
      update_replica({.focus = replica_.focus, .state = FocusState::kConfirmed});
    } else if (state.reported_version > version) {
      // This node has missed a later focus. The focused node cannot set that one here, but it can give up its own.
      Replica expired{replica_.focus};
      expired.focus.issue_time = node_.now - expired.focus.duration;
      update_replica(expired);
    } else if (state.acknowledged_version == version) {
      update_replica({.focus = replica_.focus, .state = FocusState::kRefused});
    }
  }
  if (message->requests_reply) {
    send_message(peer, state);
    state.retry_time = std::max(state.retry_time, node_.now + kRetryInterval);
  }
  schedule_peer(peer);
}

// This node may have issued its focus without knowing an earlier one, after a partition or with an empty disk.
bool FocusService::reissue_focus(VideoFocus own_focus, const VideoFocus& other) {
  if (other.version <= own_focus.version || other.issue_time >= own_focus.issue_time ||
      other.version.counter - own_focus.version.counter >= kMaxCounterStep) {
    return false;
  }
  own_focus.version.counter = other.version.counter + 1;
  update_replica({own_focus, /*is_own=*/true});
  return true;
}

void FocusService::merge_focus(const VideoFocus& focus, bool is_trusted) {
  if (replica_.is_own && reissue_focus(replica_.focus, focus)) return;
  if (is_trusted) update_replica({focus});
}

// A peer's focus can arrive before the stored one has been read.
void FocusService::restore_focus(const VideoFocus& focus, bool is_same_boot) {
  if (replica_.is_own || !is_same_boot || focus.issuer_name != node_.settings.name) {
    merge_focus(focus, /*is_trusted=*/true);
  } else if (!reissue_focus(focus, replica_.focus)) {
    update_replica({focus, /*is_own=*/true});
  }
}

bool FocusService::is_affected(const Peer& peer, const PeerState& state) const {
  return (is_active() && peer.get_settings().name == replica_.focus.node_name) ||
         (node_.now < state.focus_end_time && state.reported_version != replica_.focus.version);
}

// In a fleet without roles every node may set the focus, and learns of it only from the focused node.
bool FocusService::needs_announcement(const Peer& peer, const PeerState& state) const {
  if (state.acknowledged_version >= replica_.focus.version) return false;
  const std::optional<Role> role = peer.get_settings().role;
  if (may_set_focus(role) && node_.has_video_focus()) return true;
  return may_set_focus(node_.settings.role) && (is_affected(peer, state) || (role && may_set_focus(role)));
}

void FocusService::schedule_peer(const Peer& peer) {
  const auto entry = states_.find(peer.get_id());
  if (!needs_announcement(peer, entry != states_.end() ? entry->second : PeerState())) return;
  states_.try_emplace(peer.get_id());
  send_timer_.schedule(node_.now);
}

void FocusService::serve_peers() {
  std::erase_if(states_, [&](const auto& entry) { return !peers_[to_index(entry.first)]; });
  for (auto& [id, state] : states_) {
    Peer& peer = *peers_[to_index(id)];
    if (!needs_announcement(peer, state)) continue;
    if (peer.get_connection() == nullptr && !is_affected(peer, state)) continue;
    if (state.retry_time <= node_.now) {
      if (peer.is_reachable()) {
        send_message(peer, state);
        state.retry_time = node_.now + kRetryInterval * (1 << state.attempt_count);
        state.attempt_count = std::min(state.attempt_count + 1, kMaxBackoffCount);
      } else {
        if (is_affected(peer, state)) peer.add_demand(TrafficClass::kPosition);
        state.retry_time = node_.now + kRetryInterval;
        state.attempt_count = 0;
      }
    }
    send_timer_.schedule(state.retry_time);
  }
}

void FocusService::send_message(Peer& peer, const PeerState& state) {
  const FocusMessage message{replica_.focus, state.reported_version, needs_announcement(peer, state)};
  peer.offer_service_packet({.service = Service::kVideoFocus,
                             .traffic_class = TrafficClass::kPosition,
                             .policy = Policy::kBest,
                             .payload = encode_focus_message(message, node_.now),
                             .ingress_time = node_.now,
                             .is_unordered = true,
                             .traits = {.is_deferrable = true}});
}

void FocusService::report_focus() {
  if (node_.shards.index != kPrimaryShard) return;
  node_.output.handle_video_focus(replica_.focus);
  if (is_active()) report_timer_.schedule(std::min(replica_.focus.get_end_time(), node_.now + kReportInterval));
}

std::optional<VideoFocusStatus> FocusService::get_status() const {
  if (!is_active()) return std::nullopt;
  const VideoFocus& focus = replica_.focus;
  return VideoFocusStatus{focus.node_name, focus.issuer_name, focus.get_end_time() - node_.now,
                          node_.has_video_focus() ? FocusState::kConfirmed : replica_.state};
}

}  // namespace kestrel
