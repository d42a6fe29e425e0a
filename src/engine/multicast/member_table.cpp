#include "engine/multicast/member_table.hpp"

#include "engine/multicast/member_paths.hpp"
#include "engine/multicast/repeat_planner.hpp"

namespace kestrel {
namespace {

// Far below the volume that one key may encrypt, at any rate that the broadcasters' policers allow.
constexpr Duration kGroupKeyLifetime = 1h;
constexpr Duration kReviewInterval = 500ms;
// Changes within this time share one review.
constexpr Duration kReviewDelay = 50ms;
// A gateway tells every peer of a new client, so a shorter change of the delays is ignored.
constexpr Duration kGatewayChangeDelay = 1s;
// Longer than most fades, which must not start a copy for each target.
constexpr Duration kMaxRepeaterSilence = 150ms;
// A shorter silence is the jitter of acknowledgements.
constexpr Duration kMinRepeaterSilence = 80ms;
// Lasts until the repeater has confirmed a longer delay.
constexpr Duration kTargetProbeDuration = 2 * kConfirmationTime;
constexpr Duration kTargetProbeInterval = kConfirmationTime / 2;
// Outlasts the direct handshake attempts and several rounds of relay queries.
constexpr Duration kPeerSearchDuration = 5s;

NodeTag get_tag(const Peer& peer) { return make_node_tag(peer.get_settings().public_key); }

}  // namespace

MemberTable::MemberTable(NodeContext& node, const PeerList& peers,
                         std::function<void(std::optional<PeerId>)> handle_change)
    : node_(node),
      peers_(peers),
      handle_change_(std::move(handle_change)),
      keys_(node.random),
      review_timer_(node.timers, [this] { review_members(); }) {}

void MemberTable::update_members(std::span<const std::unique_ptr<Link>> links) {
  const auto can_broadcast = [](const std::unique_ptr<Link>& link) {
    return link && link->get_settings().broadcast_endpoint && !link->get_settings().is_metered;
  };
  std::erase_if(broadcasters_, [&](const auto& entry) { return !can_broadcast(links[to_index(entry.first)]); });
  for (const auto& link : links) {
    if (can_broadcast(link)) broadcasters_.try_emplace(link->get_id(), node_, peers_, load_detector_, *link, keys_);
  }
  const auto is_removed = [&](const auto& entry) { return !peers_[to_index(entry.first)]; };
  std::erase_if(members_, is_removed);
  std::erase_if(origins_, is_removed);
  std::erase_if(served_targets_, is_removed);
  // A repeater stops sending to a removed peer as soon as it has the new targets.
  review_timer_.schedule(node_.now);
  if (std::ranges::any_of(known_peers_, [&](PeerId peer) { return !peers_[to_index(peer)]; })) replace_keys();
  known_peers_.clear();
  for (const auto& peer : peers_) {
    if (peer) known_peers_.push_back(peer->get_id());
  }
  update_audiences();
}

void MemberTable::replace_keys() {
  keys_ = GroupKeySet(node_.random);
  key_use_time_ = kNever;
}

void MemberTable::renew_keys() {
  key_use_time_ = std::min(key_use_time_, node_.now);
  if (node_.now - key_use_time_ < kGroupKeyLifetime) return;
  replace_keys();
  update_audiences();
}

std::uint32_t MemberTable::get_key_set_id(const Member& member) const {
  return broadcasters_.empty() || !member.subscription.accepts_keys ? 0 : keys_.get_id();
}

bool MemberTable::is_grant_acknowledged(const Member& member) const {
  return member.subscription.key_set_id == get_key_set_id(member) &&
         member.subscription.target_version == member.target_version;
}

// A member gets unicast copies until it has confirmed the current keys.
void MemberTable::update_audiences() {
  groups_.clear();
  for (auto& [peer, member] : members_) {
    join_audiences(peer, member);
    if (!is_grant_acknowledged(member)) schedule_grant(member);
  }
}

void MemberTable::join_audiences(PeerId peer, Member& member) {
  const Subscription& subscription = member.subscription;
  const bool hears_broadcasts = !is_isolated_ && subscription.key_set_id == keys_.get_id() && subscription.link &&
                                broadcasters_.contains(*subscription.link);
  member.link = hears_broadcasts ? subscription.link : std::nullopt;
  for (const IpAddress& group : subscription.groups) groups_[group][member.link].insert(peer);
  review_timer_.schedule(node_.now + kReviewDelay);
}

void MemberTable::leave_audiences(PeerId peer, const Member& member) {
  for (const IpAddress& group : member.subscription.groups) {
    auto& audiences = groups_[group];
    audiences[member.link].erase(peer);
    if (audiences[member.link].empty()) audiences.erase(member.link);
    if (audiences.empty()) groups_.erase(group);
  }
}

void MemberTable::remove_member(PeerId peer) {
  origins_.erase(peer);
  const auto member = members_.find(peer);
  if (member == members_.end()) return;
  leave_audiences(peer, member->second);
  members_.erase(member);
  served_targets_.erase(peer);
}

void MemberTable::handle_subscription(Peer& peer, ByteView message) {
  std::optional<Subscription> subscription = decode_subscription(message);
  if (!subscription) return node_.count_rejected_frame(FrameError::kMalformed);
  const PeerId id = peer.get_id();
  if (!subscription->has_groups && !members_.contains(id)) return;
  // A copy on a slow path can arrive after a newer version.
  if (members_.contains(id) && subscription->version < members_.at(id).subscription.version) return;
  if (members_.empty()) gateway_confirmation_time_ = node_.now;
  Member& member = members_.try_emplace(id, node_.timers, [this, id] { send_grant(id); }).first->second;
  if (!subscription->has_groups) subscription->groups = member.subscription.groups;
  if (subscription->key_set_id == keys_.get_id() && member.subscription.key_set_id != keys_.get_id()) {
    for (auto& [link, senders] : broadcasters_) senders.broadcast.send_early_beacons();
  }
  // The member's other links may have failed together with the one that broadcasts.
  if (const Broadcaster* broadcaster = member.link ? find_broadcaster(*member.link) : nullptr;
      broadcaster != nullptr && !subscription->link && broadcaster->is_sending_voice()) {
    ping_paths(peer, 0us);
  }
  leave_audiences(id, member);
  member.subscription = std::move(*subscription);
  join_audiences(id, member);
  const std::vector<bool>& is_served = member.subscription.is_target_served;
  if (member.subscription.target_version == member.target_version && is_served.size() == member.targets.size()) {
    served_targets_.erase(id);
    for (std::size_t index = 0; index < is_served.size(); ++index) {
      if (is_served[index]) served_targets_[id].insert(member.targets[index]);
    }
  }
  member.is_answer_due = true;
  schedule_grant(member);
  // The other shards drop a group's packets until they know that it has a member.
  if (groups_.size() != summaries_[node_.shards.index].groups.size()) update_summary();
}

void MemberTable::schedule_grant(Member& member) {
  member.retry = {};
  member.timer.schedule(node_.now);
}

void MemberTable::send_grant(PeerId peer) {
  Member& member = members_.at(peer);
  if (!member.is_answer_due && is_grant_acknowledged(member)) return;
  if (control_sender_.send_message(*peers_[to_index(peer)], Service::kKeyGrant, member.retry,
                                   [&] { return encode_grant(make_grant(member)); })) {
    member.is_answer_due = false;
  }
  member.timer.schedule(member.retry.due_time);
}

Grant MemberTable::make_grant(const Member& member) const {
  const Subscription& subscription = member.subscription;
  Grant grant{.version = subscription.version,

              .time = node_.now,
              .key_set_id = get_key_set_id(member),
              .counter = keys_.counter,
              .target_version = subscription.target_version};
  // Seeds and targets together could exceed the largest message.
  if (grant.key_set_id != 0 && grant.key_set_id != subscription.key_set_id) {
    grant.seeds.push_back(keys_.derive_seed(std::nullopt));
    for (const IpAddress& group : subscription.groups) grant.seeds.push_back(keys_.derive_seed(group));
  } else if (subscription.target_version != member.target_version) {
    grant.target_version = member.target_version;
    for (const PeerId target : member.targets) {
      grant.targets.push_back(peers_[to_index(target)] ? get_tag(*peers_[to_index(target)]) : NodeTag{});
    }
  }
  return grant;
}

MemberTable::Audiences* MemberTable::find_audiences(const IpAddress& group) {
  const auto entry = groups_.find(group);
  return entry == groups_.end() ? nullptr : &entry->second;
}

Broadcaster* MemberTable::find_broadcaster(LinkId link, bool is_directed) {
  const auto entry = broadcasters_.find(link);
  if (entry == broadcasters_.end()) return nullptr;
  return is_directed ? &entry->second.directed : &entry->second.broadcast;
}

// A suspect path counts unless another is alive, so that congestion does not start the costlier flows.
std::optional<LinkId> MemberTable::find_directed_link(PeerId peer) const {
  if (members_.at(peer).subscription.key_set_id != keys_.get_id()) return std::nullopt;
  const Peer& member = *peers_[to_index(peer)];
  const PeerPath* best = nullptr;
  for (const auto& [link, senders] : broadcasters_) {
    const PeerPath* path = member.find_path(senders.directed.get_link());
    if (path == nullptr || path->get_state(node_.now) == PathState::kDead ||
        (!path->is_alive() && member.is_reachable()) ||
        path->get_one_way_delay() > node_.get_class(TrafficClass::kVoice).deadline / 4 ||
        path->model.mtu.get_mtu() < path->link.get_mtu()) {
      continue;
    }
    if (best == nullptr || path->get_one_way_delay() < best->get_one_way_delay()) best = path;
  }
  return best != nullptr ? std::optional(best->link.get_id()) : std::nullopt;
}

bool MemberTable::has_remote_member(const IpAddress& group) const {
  return std::ranges::any_of(summaries_, [&](const Summary& summary) {
    return &summary != &summaries_[node_.shards.index] && std::ranges::binary_search(summary.groups, group);
  });
}

// A path that is only suspect counts, so that a fade does not start a copy for each member.
bool MemberTable::is_reachable(PeerId peer) const {
  if (!node_.shards.owns_peer(peer)) {
    return std::ranges::binary_search(summaries_[node_.shards.get_owner(peer)].reachable_members, peer);
  }
  return members_.contains(peer) &&
         std::ranges::any_of(peers_[to_index(peer)]->get_connection()->get_state().paths,
                             [&](const auto& path) { return path->get_state(node_.now) != PathState::kDead; });
}

std::vector<PeerId> MemberTable::extract_repeaters(std::vector<PeerId>& members, const IpAddress& group) const {
  std::vector<PeerId> repeaters;
  for (const auto& entry : served_targets_) {
    const PeerId repeater = entry.first;
    if (!is_reachable(repeater) || !std::ranges::binary_search(members_.at(repeater).subscription.groups, group)) {
      continue;
    }
    // Only the repeater knows the groups of a target that has not subscribed here.
    const auto is_served = [&](PeerId member) { return entry.second.contains(member); };
    const auto has_subscribed = [&](PeerId target) { return members_.contains(target); };
    if (std::ranges::none_of(members, is_served) && std::ranges::all_of(entry.second, has_subscribed)) continue;
    if (!is_silent(*peers_[to_index(repeater)], kMaxRepeaterSilence)) {
      std::erase_if(members, [&](PeerId member) {
        return is_served(member) && !members_.at(member).subscription.needs_own_copies;
      });
    }
    std::erase(members, repeater);
    repeaters.push_back(repeater);
  }
  return repeaters;
}

void MemberTable::connect_targets(TrafficClass traffic_class) {
  for (const auto& [repeater, targets] : served_targets_) {
    for (const PeerId target : targets) {
      if (peers_[to_index(target)] && !members_.contains(target)) peers_[to_index(target)]->add_demand(traffic_class);
    }
  }
}

// Most of them may be switched off, so the demand is that of positions, which stays within the overhead budget.
void MemberTable::connect_unknown_peers() {
  first_voice_time_ = std::min(first_voice_time_, node_.now);
  if (node_.now - first_voice_time_ > kPeerSearchDuration || node_.now - peer_search_time_ < kReviewInterval) return;
  peer_search_time_ = node_.now;
  for (const auto& peer : peers_) {
    if (peer && peer->get_connection() == nullptr) peer->add_demand(TrafficClass::kPosition);
  }
}

// A target discards slow repeats while it takes its idle paths from this node for fast.
void MemberTable::monitor_repeater(PeerId repeater) {
  Member& member = members_.at(repeater);
  const Peer& peer = *peers_[to_index(repeater)];
  const auto is_paused = [&](const auto& path) { return path->is_paused(node_.now); };
  if (is_silent(peer, kMinRepeaterSilence) ||
      std::ranges::any_of(peer.get_connection()->get_state().paths, is_paused)) {
    member.target_probe_end = node_.now + kTargetProbeDuration;
  }
  if (node_.now >= member.target_probe_end) return;
  for (const PeerId target : member.targets) {
    if (peers_[to_index(target)]) ping_paths(*peers_[to_index(target)], kTargetProbeInterval);
  }
}

void MemberTable::handle_broadcast() {
  broadcast_receive_time_ = node_.now;
  if (std::exchange(is_isolated_, false)) update_audiences();
}

void MemberTable::review_members() {
  if (broadcast_receive_time_ && node_.now - *broadcast_receive_time_ > kMaxMediumSilence &&
      !std::exchange(is_isolated_, true)) {
    update_audiences();
  }
  std::map<std::optional<LinkId>, std::size_t> listener_counts;
  for (const auto& [peer, member] : members_) ++listener_counts[member.link];
  for (auto& [link, senders] : broadcasters_) {
    senders.broadcast.set_node_count(listener_counts[link] > 0 ? listener_counts[link] : members_.size());
  }
  load_detector_.measure_own_load();
  plan_repeats();
  update_summary();
  update_clients();
  for (auto& [peer, origin] : origins_) {
    if (update_origin(origin)) handle_change_(peer);
  }
  if (!members_.empty()) review_timer_.schedule(node_.now + kReviewInterval);
}

void MemberTable::plan_repeats() {
  std::map<NodeTag, PeerId> gateways_by_client;
  for (const auto& [peer, member] : members_) {
    for (const NodeTag client : member.subscription.clients) {
      if (is_reachable(peer)) gateways_by_client.emplace(client, peer);
    }
  }
  std::vector<RepeatCandidate> candidates;
  for (const auto& peer : peers_) {
    if (!peer) continue;
    RepeatCandidate& candidate = candidates.emplace_back(RepeatCandidate{peer.get()});
    if (const auto member = members_.find(peer->get_id()); member != members_.end()) {
      candidate.hears_broadcasts = member->second.link.has_value();
      candidate.repeats_packets = member->second.subscription.repeats_packets;
    }
    if (const auto entry = gateways_by_client.find(get_tag(*peer)); entry != gateways_by_client.end()) {
      candidate.gateway = entry->second;
    }
  }
  const std::optional<PeerId> gateway = select_gateway(candidates, gateway_);
  if (gateway == gateway_ || node_.now - gateway_confirmation_time_ >= kGatewayChangeDelay) {
    gateway_confirmation_time_ = node_.now;
    const std::optional<PeerId> previous = std::exchange(gateway_, gateway);
    for (const std::optional<PeerId> peer : {previous, gateway}) {
      if (peer && previous != gateway) handle_change_(peer);
    }
  }
  std::map<PeerId, std::vector<PeerId>> targets_by_repeater = assign_targets(candidates, gateway_);
  for (auto& [peer, member] : members_) {
    std::vector<PeerId>& targets = targets_by_repeater[peer];
    if (targets == member.targets) continue;
    if (const auto served = served_targets_.find(peer); served != served_targets_.end()) {
      std::erase_if(served->second, [&](PeerId target) { return !std::ranges::binary_search(targets, target); });
    }
    member.targets = std::move(targets);
    ++member.target_version;
    schedule_grant(member);
  }
}

void MemberTable::update_summary() {
  Summary summary;
  for (const auto& [group, audiences] : groups_) summary.groups.push_back(group);
  for (const auto& [peer, member] : members_) {
    if (!is_reachable(peer)) continue;
    summary.reachable_members.push_back(peer);
    if (member.subscription.is_client) summary.clients.push_back(get_tag(*peers_[to_index(peer)]));
  }
  if (std::exchange(summaries_[node_.shards.index], summary) == summary) return;
  node_.shards.post_to_others({.run = [index = node_.shards.index, summary](const ShardComponents& shard) {
    MemberTable& members = shard.group_members;
    members.summaries_[index] = summary;
    members.review_timer_.schedule(members.node_.now + kReviewDelay);
  }});
}

void MemberTable::update_clients() {
  std::vector<NodeTag> clients;
  for (const Summary& summary : summaries_) std::ranges::copy(summary.clients, std::back_inserter(clients));
  clients.resize(std::min(clients.size(), kMaxTargetCount));
  if (std::exchange(clients_, clients) != clients) handle_change_(std::nullopt);
}

void MemberTable::set_targets(PeerId origin, std::vector<NodeTag> targets) {
  update_origin(origins_[origin] = {.targets = std::move(targets)});
}

// Returns true if the served targets have changed.
bool MemberTable::update_origin(Origin& origin) const {
  std::vector<bool> is_served;
  std::vector<PeerId> served_members;
  for (const NodeTag tag : origin.targets) {
    const std::optional<PeerId> member = node_.directory.find_peer(tag);
    // The target discards slower repeats until a talker has found the failure on its own paths, by using them.
    const bool is_failing_over = member && node_.now - origin.voice_time < kReviewInterval &&
                                 members_.contains(*member) && peers_[to_index(*member)]->is_reachable() &&
                                 has_lost_best_path(*peers_[to_index(*member)]);
    is_served.push_back(node_.settings.relays_traffic && member && is_reachable(*member) && !is_failing_over);
    if (is_served.back()) served_members.push_back(*member);
  }
  if (is_served == origin.is_served) return false;
  origin.is_served = std::move(is_served);
  origin.served_members = std::make_shared<const Audience>(served_members.begin(), served_members.end());
  return true;
}

void MemberTable::monitor_targets(PeerId origin) {
  Origin& entry = origins_.at(origin);
  if (node_.now - entry.voice_time < kReviewDelay) return;
  entry.voice_time = node_.now;
  if (update_origin(entry)) handle_change_(origin);
}

std::vector<bool> MemberTable::list_served_targets(PeerId origin) const {
  const auto entry = origins_.find(origin);
  return entry == origins_.end() ? std::vector<bool>{} : entry->second.is_served;
}

std::shared_ptr<const MemberTable::Audience> MemberTable::find_served_members(PeerId origin) const {
  const auto entry = origins_.find(origin);
  return entry != origins_.end() ? entry->second.served_members : nullptr;
}

}  // namespace kestrel
