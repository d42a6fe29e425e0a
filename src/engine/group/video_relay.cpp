#include "engine/group/video_relay.hpp"

#include "engine/node/node.hpp"

namespace kestrel {
namespace {

// Outlasts two lost solicitations.
constexpr Duration kSubscriptionLifetime = 7s;
// A sender solicits only when it has a packet, and a post cannot resend those that precede the subscription.
constexpr Duration kDefaultSubscriptionLifetime = 10min;
// A hub keeps forwarding until it has the hello that ends the subscription.
constexpr Duration kEndedSubscriptionLifetime = 60s;
// For a viewer's connection to the hub, and for the look-up of a sender.
constexpr Duration kHubTimeout = 1s;
constexpr Duration kReportInterval = 2s;
// Spans two solicitations.
constexpr Duration kSheddingMemory = 4s;
// Of all video to the hub. Direct copies would harm the streams that take turns on an uplink.
constexpr double kMinStarvedRatio = 0.75;
// As many as the flows that a member tracks.
constexpr std::size_t kMaxSubscriptionCount = 16'384;

const std::optional<VideoRoute>& get_route(const GroupSession* session) {
  static constexpr std::optional<VideoRoute> kNoRoute;
  return session != nullptr ? session->report.video_route : kNoRoute;
}

// Two such hops together must be fast.
bool is_quick(const VideoRoute& route, const NodeContext& node) {
  return route.delay < node.get_class(TrafficClass::kVideo).deadline * 3 / 8;
}

// The session's best path is one hop on a medium that the two nodes share.
bool is_adjacent(const GroupSession& session) {
  const std::optional<VideoRoute>& route = session.report.video_route;
  return route && (session.is_neighbor || (session.report.shared_link && route->is_local && !route->is_relayed));
}

bool is_local(const GroupSession* session) {
  return get_route(session) && (get_route(session)->is_local || session->is_neighbor);
}

double compute_shed_ratio(const std::vector<StreamStatus>& streams) {
  double offered_rate = 0;
  double shed_rate = 0;
  for (const StreamStatus& stream : streams) {
    offered_rate += stream.offered_rate_kbit;
    shed_rate += stream.offered_rate_kbit * stream.shed_ratio;
  }
  return offered_rate > 0 ? shed_rate / offered_rate : 0;
}

// A local sender's copy is no better than that of such a hub.
bool is_preferred_hub(const GroupSession* hub, const NodeContext& node) {
  const std::optional<VideoRoute>& route = get_route(hub);
  return route && !route->is_relayed && !route->is_metered && is_quick(*route, node);
}

}  // namespace

bool VideoRelay::can_forward(const GroupSession& session) const {
  // Any forwarder can forge a solicitation, and a hub can forge video.
  return state_.is_post(session.edge.tag) && session.report.video_route && !sessions_.is_excluded(session) &&
         (session.remote.instance == 0 || session.remote.rank != RootRank::kLeaf);
}

const GroupSession* VideoRelay::select_hub(const IpAddress& group, Publication& publication) {
  if (state_.get_rank() == RootRank::kPost) return nullptr;
  const auto may_be_hub = [&](const GroupSession& session) {
    return session.is_member(group) && can_forward(session) && is_quick(*session.report.video_route, state_.node);
  };
  const GroupSession* hub = publication.hub ? sessions_.find_session(*publication.hub) : nullptr;
  if (hub != nullptr && !may_be_hub(*hub)) hub = nullptr;
  // A post that has failed may still seem to have a route through relays.
  const auto is_direct = [](const GroupSession& session) { return !session.report.video_route->is_relayed; };
  for (const auto& [peer, session] : sessions_.get_table()) {
    if (hub != nullptr && is_direct(*hub)) break;
    if (!may_be_hub(*session)) continue;
    if (is_direct(*session) ? session->report.state == PathState::kAlive : hub == nullptr) hub = session.get();
  }
  publication.hub = hub != nullptr ? std::optional(hub->peer) : std::nullopt;
  return hub;
}

const GroupSession* VideoRelay::publish_packet(const FlowKey& key, const Classification& classification) {
  Publication& publication = publications_[key.destination];
  publication.end_time = state_.node.now + kSubscriptionLifetime;
  // A group's fallback stream is not sent.
  if (classification.main_port == 0 || classification.main_port == key.destination_port) ++publication.packet_count;
  if (classification.priority != 0) {
    publication.streams[key.destination_port] = {classification.priority, publication.end_time};
  } else {
    publication.streams.erase(key.destination_port);
  }
  const GroupSession* hub = select_hub(key.destination, publication);
  return publication.suspension.is_active() ? nullptr : hub;
}

void VideoRelay::write_progress(ByteWriter& writer, const IpAddress& group) const {
  writer.write_varint(publications_.at(group).packet_count);
  writer.write_byte(state_.node.now - shed_time_ < kSheddingMemory ? 1 : 0);
}

bool VideoRelay::is_subscriber(const GroupSession& session, StreamSelector selector) const {
  const std::vector<StreamSelector>& selectors = session.remote.video.subscriptions;
  if (std::ranges::binary_search(selectors, selector)) return true;
  return std::exchange(selector.origin, kAnyOrigin) != state_.tag && std::ranges::binary_search(selectors, selector);
}

bool VideoRelay::needs_own_copy(const GroupSession& session, const IpAddress& group, TrafficClass traffic_class,
                                const GroupSession* hub) const {
  const auto has_subscription = [&] {
    return !session.remote.video.subscriptions.empty() &&
           is_subscriber(session, {hash_group(group), traffic_class, state_.tag});
  };
  if (!session.is_member(group)) return has_subscription() && can_forward(session);
  // On a medium that all three share, the hub's copy would take the same airtime as the sender's, and arrive later.
  return hub == nullptr || (hub != &session && ((is_adjacent(*hub) && is_adjacent(session)) || has_subscription()));
}

void VideoRelay::handle_solicitation(NodeTag origin, GroupHash group, const Solicitation& solicitation) {
  const NodeContext& node = state_.node;
  const std::optional<PeerId> origin_peer = node.directory.find_peer(origin);
  const bool is_video = solicitation.traffic_class == TrafficClass::kVideo;
  const bool is_accepted = origin_peer ? is_video
                                       : (is_video || solicitation.traffic_class == TrafficClass::kDefault) &&
                                             node.settings.certificate && origin != kAnyOrigin;
  if (!is_accepted || std::ranges::count(state_.groups, group, hash_group) == 0) return;
  const StreamSelector selector{group, solicitation.traffic_class, origin};
  if (subscriptions_.size() >= kMaxSubscriptionCount && !subscriptions_.contains(selector)) {
    return state_.node.count_rejected_frame(FrameError::kRateLimited);
  }
  Subscription& subscription = subscriptions_[selector];
  if (std::exchange(subscription.hub, solicitation.hub) != solicitation.hub || node.now >= subscription.end_time) {
    subscription.hub_time = node.now;
    subscription.bypass = {};
  }
  subscription.end_time = node.now + (is_video ? kSubscriptionLifetime : kDefaultSubscriptionLifetime);
  if (solicitation.hub && origin_peer && subscription.source) {
    const auto is_delivered = [&](const auto& entry) {
      const Subscription& other = entry.second;
      return &other != &subscription && other.source == subscription.source && other.bypass.is_hub_delivering();
    };
    using enum HubBypass::Sender;
    const HubBypass::Sender sender = is_local(sessions_.find_session(origin))            ? kLocal
                                     : solicitation.is_shedding                          ? kCongested
                                     : std::ranges::any_of(subscriptions_, is_delivered) ? kOutranked
                                                                                         : kDistant;
    subscription.bypass.end_interval(solicitation.packet_count, subscription.source != origin_peer, sender, state_.tag,
                                     node.now);
  }
  update_source(selector, subscription);
  request_routes(origin_peer, subscription);
  state_.schedule_update();
}

// Connects the sources that `select_source` may prefer, and has their routes measured again.
void VideoRelay::request_routes(std::optional<PeerId> origin, const Subscription& subscription) {
  const auto add_demand = [&](PeerId peer) {
    state_.agent.run_with_peer(peer, TrafficClass::kPosition,
                               [](Peer& target) { target.add_unicast_demand(TrafficClass::kVideo); });
  };
  const GroupSession* sender = origin ? sessions_.find_session(*origin) : nullptr;
  const std::optional<PeerId> hub = subscription.hub && state_.is_post(*subscription.hub)
                                        ? state_.node.directory.find_peer(*subscription.hub)
                                        : std::nullopt;
  const GroupSession* hub_session = hub ? sessions_.find_session(*hub) : nullptr;
  bool needs_sender = subscription.source == origin || subscription.bypass.is_active();
  if (hub) {
    const bool has_direct_sender = is_local(sender) || (get_route(sender) && !get_route(sender)->is_relayed);
    if (!get_route(hub_session) && !has_direct_sender && subscription.hub_time < state_.node.now) {
      add_demand(*hub);
    } else if (hub_session == nullptr) {
      state_.agent.run_with_peer(*hub, TrafficClass::kPosition, &Peer::request_contact);
    }
    const bool may_be_local =
        !state_.ports.empty() && (!is_preferred_hub(hub_session, state_.node) || subscription.bypass.is_hub_poor() ||
                                  (origin && state_.is_heard(state_.node.directory.get_tag(*origin))));
    needs_sender |= hub_session == nullptr || may_be_local;
    state_.agent.refresh_report(*hub);
    if (origin) state_.agent.refresh_report(*origin);
  }
  if (origin && needs_sender && (sender == nullptr || !sender->report.is_reachable)) add_demand(*origin);
}

// A post that lists the group has its packets already.
std::optional<PeerId> VideoRelay::find_post(GroupHash group) const {
  const auto address = std::ranges::find(state_.groups, group, hash_group);
  if (address == state_.groups.end()) return std::nullopt;
  std::optional<PeerId> post;
  for (const auto& [peer, session] : sessions_.get_table()) {
    if (!can_forward(*session)) continue;
    if (session->is_member(*address)) return peer;
    if (!post) post = peer;
  }
  return post;
}

// Returns nothing while no source is connected.
std::optional<PeerId> VideoRelay::select_source(const StreamSelector& selector,
                                                const Subscription& subscription) const {
  const NodeContext& node = state_.node;
  if (node.now >= subscription.end_time) return std::nullopt;
  const std::optional<PeerId> origin = node.directory.find_peer(selector.origin);
  const GroupSession* hub = subscription.hub ? sessions_.find_session(*subscription.hub) : nullptr;
  const bool has_hub = hub != nullptr && can_forward(*hub);
  const bool is_connecting = node.now - subscription.hub_time < kHubTimeout;
  if (!origin) {
    if (!node.settings.certificate || state_.is_revoked(selector.origin)) return std::nullopt;
    if (has_hub) return hub->peer;
    return is_connecting ? std::nullopt : find_post(selector.group);
  }
  const GroupSession* sender = sessions_.find_session(*origin);
  if (!has_hub) {
    const bool awaits_hub = is_connecting && hub == nullptr && subscription.hub && subscription.hub != state_.tag &&
                            state_.is_post(*subscription.hub) && !is_local(sender);
    return awaits_hub ? std::nullopt : origin;
  }
  // A viewer whose own link is slow must not add a copy to the sender's uplink.
  if (!get_route(sender)) return hub->peer;
  const bool is_sender_nearer = (is_adjacent(*sender) && is_adjacent(*hub)) ||
                                (is_local(sender) && !is_preferred_hub(hub, node)) ||
                                (get_route(hub)->is_relayed && !get_route(sender)->is_relayed);
  return is_sender_nearer || subscription.bypass.is_active() ? *origin : hub->peer;
}

void VideoRelay::update_source(const StreamSelector& selector, Subscription& subscription) const {
  const std::optional<PeerId> source = select_source(selector, subscription);
  if (std::exchange(subscription.source, source) != source) subscription.bypass.handle_source_change();
}

void VideoRelay::sample_shedding(const IpAddress& group, const Publication& publication) {
  const auto sample_peer = [group](Peer& peer) {
    Connection* connection = peer.get_connection();
    if (connection == nullptr) return;
    const OutboundFlows& flows = connection->get_outbound_flows();
    const bool is_shed = flows.is_shedding();
    const bool is_starved = is_shed && compute_shed_ratio(flows.list_streams()) > kMinStarvedRatio;
    connection->get_state().node.shards.run_on_primary({.run = [=](const ShardComponents& shard) {
      shard.groups.find_video_relay()->handle_shedding_sample(group, is_shed, is_starved);
    }});
  };
  for (const auto& [peer, session] : sessions_.get_table()) {
    const bool is_hub = peer == publication.hub;
    if (publication.suspension.is_active() ? !is_hub && session->is_member(group) && session->report.is_reachable
                                           : is_hub) {
      state_.agent.run_with_peer(peer, TrafficClass::kPosition, sample_peer);
    }
  }
}

void VideoRelay::handle_shedding_sample(const IpAddress& group, bool is_shed, bool is_starved) {
  if (is_shed) shed_time_ = state_.node.now;
  if (const auto entry = publications_.find(group); entry != publications_.end()) {
    HubSuspension& suspension = entry->second.suspension;
    suspension.add_sample(suspension.is_active() ? is_shed : is_starved);
  }
}

void VideoRelay::update_publications() {
  const TimePoint now = state_.node.now;
  std::erase_if(publications_, [&](const auto& entry) { return now >= entry.second.end_time; });
  for (auto& [group, publication] : publications_) {
    std::erase_if(publication.streams, [&](const auto& entry) { return now >= entry.second.end_time; });
    publication.suspension.run_timeouts(now);
    sample_shedding(group, publication);
    for (const auto& [peer, session] : sessions_.get_table()) {
      const bool is_proxy =
          !session->is_member(group) && needs_own_copy(*session, group, TrafficClass::kVideo, nullptr);
      if (peer != publication.hub && !is_proxy) continue;
      session->video.has_focus = state_.node.has_video_focus();
      for (const auto& [port, stream] : publication.streams) {
        if (session->video.priorities.size() == kMaxStreamPriorityCount) break;
        session->video.priorities.push_back({hash_group(group), port, stream.priority});
      }
    }
  }
  if (publications_.empty() || now - report_time_ < kReportInterval) return;
  report_time_ = now;
  for (const auto& [peer, session] : sessions_.get_table()) {
    if (session->report.is_relayed && state_.is_post(session->edge.tag)) state_.agent.refresh_report(peer);
  }
}

void VideoRelay::update_proxy_selectors() {
  proxy_selectors_.clear();
  if (state_.get_rank() != RootRank::kPost) return;
  std::vector<GroupHash> own_groups;
  for (const auto& [peer, session] : sessions_.get_table()) {
    if (session->remote.video.subscriptions.empty() || !session->report.is_reachable ||
        sessions_.is_excluded(*session)) {
      continue;
    }
    if (own_groups.empty()) std::ranges::transform(state_.groups, std::back_inserter(own_groups), hash_group);
    for (const StreamSelector& selector : session->remote.video.subscriptions) {
      if (std::ranges::count(own_groups, selector.group) == 0 && selector.origin != state_.tag) {
        proxy_selectors_.insert(selector);
      }
    }
  }
}

void VideoRelay::update_subscriptions() {
  const bool was_proxy = !proxy_selectors_.empty();
  update_proxy_selectors();
  if (subscriptions_.empty() && publications_.empty() && proxy_selectors_.empty() && !was_proxy) return;
  const NodeContext& node = state_.node;
  for (const auto& [peer, session] : sessions_.get_table()) session->video = {};
  update_publications();
  for (auto& [selector, subscription] : subscriptions_) {
    update_source(selector, subscription);
    const std::optional<PeerId> source = subscription.source;
    GroupSession* session = source ? sessions_.find_session(*source) : nullptr;
    if (session == nullptr) continue;
    const bool is_from_hub = session->edge.tag != selector.origin;
    if (is_from_hub) subscription.used_hubs.insert(*source);
    if (is_from_hub || (subscription.hub && subscription.hub != state_.tag)) {
      session->video.subscriptions.push_back(selector);
    }
    sessions_.introduce_node(*session);
  }
  for (const StreamSelector& selector : proxy_selectors_) {
    GroupSession* session = sessions_.find_session(selector.origin);
    if (session != nullptr && session->video.subscriptions.size() < kMaxExactSelectorCount) {
      session->video.subscriptions.push_back(selector);
    }
  }
  for (const auto& [peer, session] : sessions_.get_table()) merge_selectors(session->video.subscriptions);
  std::erase_if(subscriptions_,
                [&](const auto& entry) { return node.now >= entry.second.end_time + kEndedSubscriptionLifetime; });
}

bool VideoRelay::is_proxy(const Delivery& delivery, const IpAddress& group) const {
  return proxy_selectors_.contains(
      {hash_group(group), delivery.traffic_class, state_.node.directory.get_tag(delivery.peer)});
}

void VideoRelay::forward_packet(const Delivery& delivery, TimePoint ingress_time) {
  NodeContext& node = state_.node;
  std::optional<PacketInfo> info = parse_ip_packet(delivery.bytes);
  const GroupSession* sender = sessions_.find_session(delivery.peer);
  if (!info || sender == nullptr || state_.get_rank() == RootRank::kLeaf) return;
  const bool is_video = delivery.traffic_class == TrafficClass::kVideo;
  const StreamSelector selector{hash_group(info->key.destination), delivery.traffic_class, sender->edge.tag};
  // Those with a link of their own need no common limit.
  std::array<std::vector<PeerId>, 2> viewers;
  for (const auto& [peer, session] : sessions_.get_table()) {
    if (peer != delivery.peer && is_subscriber(*session, selector) && session->is_member(info->key.destination) &&
        !sessions_.is_excluded(*session)) {
      viewers[!is_video || is_adjacent(*session) ? 1 : 0].push_back(peer);
    }
  }
  if (viewers[0].empty() && viewers[1].empty()) return;
  // The classifier fills in the ports of a later fragment. Its rules give a priority to a stream that has none.
  Classification classification{.traffic_class = delivery.traffic_class,
                                .priority = node.classifier.classify_packet(*info, node.now).priority,
                                .is_forwarded = true};
  for (const StreamPriority& stream : sender->remote.video.priorities) {
    if (stream.group == selector.group && stream.port == info->key.destination_port) {
      classification.priority = stream.priority;
    }
  }
  if (is_video && sender->remote.video.has_focus) classification.priority = kFocusPriority;
  for (const bool shares_link : {false, true}) {
    fan_out_.send_copies(viewers[shares_link ? 1 : 0], delivery.bytes, *info, classification,
                         is_video ? ingress_time : node.now, shares_link);
  }
}

bool VideoRelay::is_hub(PeerId peer, const IpAddress& group, TrafficClass traffic_class,
                        std::optional<PeerId> origin) const {
  const GroupHash hash = hash_group(group);
  if (origin) {
    const auto entry = subscriptions_.find({hash, traffic_class, state_.node.directory.get_tag(*origin)});
    return entry != subscriptions_.end() && entry->second.used_hubs.contains(peer);
  }
  return std::any_of(subscriptions_.lower_bound({hash, traffic_class, kAnyOrigin}),
                     subscriptions_.upper_bound({hash, traffic_class, NodeTag{UINT32_MAX}}),
                     [&](const auto& entry) { return entry.second.used_hubs.contains(peer); });
}

void VideoRelay::count_delivery(PeerId origin, const IpAddress& group) {
  const auto entry =
      subscriptions_.find({hash_group(group), TrafficClass::kVideo, state_.node.directory.get_tag(origin)});
  if (entry != subscriptions_.end()) entry->second.bypass.count_delivery();
}

}  // namespace kestrel
