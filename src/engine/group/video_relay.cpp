#include "engine/group/video_relay.hpp"

#include "engine/node/node.hpp"

namespace kestrel {
namespace {

// Outlasts two lost solicitations.
constexpr Duration kSubscriptionLifetime = 7s;
// For a viewer's connection to the hub.
constexpr Duration kHubTimeout = 1s;

// Two such hops together must be fast.
bool is_quick(const GroupSession& session, const NodeContext& node) {
  return session.report.state != PathState::kDead && !session.report.is_metered &&
         session.report.cost < node.get_class(TrafficClass::kVideo).deadline * 3 / 8;
}

}  // namespace

const GroupSession* VideoRelay::select_hub(const IpAddress& group) {
  // On a shared link, the hub's copies would take the same airtime as the sender's.
  const auto may_be_hub = [&](const GroupSession& session) {
    return is_quick(session, state_.node) && !session.report.shared_link && !session.is_neighbor &&
           session.is_member(group) && !sessions_.is_excluded(session) && state_.is_post(session.edge.tag);
  };
  if (const auto entry = hubs_.find(group); entry != hubs_.end()) {
    const GroupSession* hub = sessions_.find_session(entry->second);
    if (hub != nullptr && may_be_hub(*hub)) return hub;
    hubs_.erase(entry);
  }
  for (const auto& [peer, session] : sessions_.get_table()) {
    if (!may_be_hub(*session) || session->report.state != PathState::kAlive || state_.get_rank() == RootRank::kPost) {
      continue;
    }
    hubs_[group] = peer;
    return session.get();
  }
  return nullptr;
}

void VideoRelay::handle_solicitation(PeerId origin, std::optional<NodeTag> hub) {
  if (subscriptions_.size() >= kMaxVideoOriginCount && !subscriptions_.contains(origin)) return;
  Subscription& subscription = subscriptions_[origin];
  if (std::exchange(subscription.hub, hub) != hub) subscription.hub_time = state_.node.now;
  subscription.end_time = state_.node.now + kSubscriptionLifetime;
  const std::optional<PeerId> hub_peer = hub ? state_.node.directory.find_peer(*hub) : std::nullopt;
  const bool is_connecting =
      hub_peer && sessions_.find_session(*hub_peer) == nullptr && subscription.hub_time == state_.node.now;
  if (is_connecting) state_.agent.run_with_peer(*hub_peer, TrafficClass::kPosition, &Peer::request_contact);
  update_subscriptions();
  const GroupSession* session = sessions_.find_session(origin);
  if ((subscription.source == origin || is_connecting) && (session == nullptr || !session->report.is_reachable)) {
    state_.agent.run_with_peer(origin, TrafficClass::kPosition,
                               [](Peer& peer) { peer.add_unicast_demand(TrafficClass::kVideo); });
  }
  state_.schedule_update();
}

// Returns nothing while the hub is connecting.
std::optional<PeerId> VideoRelay::select_source(PeerId origin, const Subscription& subscription) const {
  // Any forwarder can forge a solicitation, and a hub can forge video.
  if (!subscription.hub || subscription.hub == state_.tag || !state_.is_post(*subscription.hub)) return origin;
  const GroupSession* hub = sessions_.find_session(*subscription.hub);
  if (hub != nullptr) {
    // A viewer whose own link is slow must not add a copy to the sender's uplink.
    const GroupSession* sender = sessions_.find_session(origin);
    const bool is_sender_nearer = sender != nullptr && sender->report.shared_link && !is_quick(*hub, state_.node);
    return hub->report.state == PathState::kDead || is_sender_nearer ? origin : hub->peer;
  }
  return state_.node.now - subscription.hub_time < kHubTimeout ? std::nullopt : std::optional(origin);
}

void VideoRelay::update_subscriptions() {
  if (subscriptions_.empty()) return;
  const NodeContext& node = state_.node;
  for (const auto& [peer, session] : sessions_.get_table()) session->video_origins.clear();
  for (auto& [origin, subscription] : subscriptions_) {
    const bool has_ended = node.now >= subscription.end_time || !node.directory.get_entries().contains(origin);
    const std::optional<PeerId> source = has_ended ? std::nullopt : select_source(origin, subscription);
    if (subscription.source != source) subscription.previous_source = std::exchange(subscription.source, source);
    GroupSession* session = source ? sessions_.find_session(*source) : nullptr;
    if (session == nullptr) continue;
    if (subscription.hub && subscription.hub != state_.tag) {
      session->video_origins.push_back(node.directory.get_tag(origin));
    }
    sessions_.introduce_node(*session);
  }
  std::erase_if(subscriptions_, [&](const auto& entry) { return node.now >= entry.second.end_time; });
}

void VideoRelay::forward_packet(PeerId origin, ByteView packet, TimePoint ingress_time) {
  NodeContext& node = state_.node;
  std::optional<PacketInfo> info = parse_ip_packet(packet);
  if (!info || state_.get_rank() == RootRank::kLeaf || !node.directory.get_entries().contains(origin)) return;
  const NodeTag tag = node.directory.get_tag(origin);
  // Those with a link of their own need no common limit.
  std::array<std::vector<PeerId>, 2> viewers;
  for (const auto& [peer, session] : sessions_.get_table()) {
    if (std::ranges::count(session->remote.video_origins, tag) > 0 && peer != origin &&
        session->is_member(info->key.destination) && !sessions_.is_excluded(*session)) {
      viewers[session->report.shared_link ? 1 : 0].push_back(peer);
    }
  }
  if (viewers[0].empty() && viewers[1].empty()) return;
  const Classification classification = node.classifier.classify_packet(*info, node.now);
  if (classification.traffic_class != TrafficClass::kVideo) return;
  for (const bool shares_link : {false, true}) {
    fan_out_.send_copies(viewers[shares_link ? 1 : 0], packet, *info, classification, ingress_time, shares_link);
  }
}

bool VideoRelay::is_hub(PeerId origin, PeerId peer) const {
  const auto entry = subscriptions_.find(origin);
  return entry != subscriptions_.end() && (entry->second.source == peer || entry->second.previous_source == peer);
}

}  // namespace kestrel
