#include "engine/multicast/group_sender.hpp"

namespace kestrel {
namespace {

// Further flows share one stream for each class, and so one order.
constexpr std::size_t kMaxStreamCount = 256;
constexpr Duration kIdleStreamLifetime = 20s;
// Far below the volume that one key may encrypt, at any rate that the broadcasters' policers allow.
constexpr Duration kGroupKeyLifetime = 1h;

}  // namespace

void send_group_control(NodeContext& node, Peer& peer, Service service, ByteView message) {
  if (peer.is_reachable()) {
    peer.offer_service_packet({service, TrafficClass::kPosition, Policy::kBest, message, node.now});
  }
}

void GroupSender::update_members(std::span<const std::unique_ptr<Link>> links) {
  const auto can_broadcast = [](const std::unique_ptr<Link>& link) {
    return link && link->get_settings().broadcast_endpoint && !link->get_settings().is_metered;
  };
  std::erase_if(broadcasters_, [&](const auto& entry) { return !can_broadcast(links[to_index(entry.first)]); });
  for (const auto& link : links) {
    if (can_broadcast(link)) broadcasters_.try_emplace(link->get_id(), node_, *link, key_);
  }
  const auto removed_count = static_cast<std::size_t>(std::ranges::count(peers_, std::unique_ptr<Peer>{}));
  if (std::exchange(removed_peer_count_, removed_count) != removed_count) replace_key();
  std::erase_if(members_, [&](const auto& entry) { return !peers_[to_index(entry.first)]; });
  update_audiences();
}

void GroupSender::replace_key() {
  key_ = GroupKey(node_.random);
  key_use_time_ = kNever;
}

// A member gets unicast copies until it has confirmed the current key.
void GroupSender::update_audiences() {
  groups_.clear();
  for (auto& [peer, member] : members_) {
    join_audiences(peer, member);
    if (member.subscription.key_id != get_key_id()) member.timer.schedule(node_.now);
  }
}

void GroupSender::join_audiences(PeerId peer, Member& member) {
  const Subscription& subscription = member.subscription;
  const bool hears_broadcasts =
      subscription.key_id == key_.id && subscription.link && broadcasters_.contains(*subscription.link);
  member.link = hears_broadcasts ? subscription.link : std::nullopt;
  for (const IpAddress& group : subscription.groups) groups_[group][member.link].members.insert(peer);
  for (auto& [link, broadcaster] : broadcasters_) broadcaster.start_beacons();
}

void GroupSender::leave_audiences(PeerId peer, const Member& member) {
  for (const IpAddress& group : member.subscription.groups) {
    auto& audiences = groups_[group];
    audiences[member.link].members.erase(peer);
    if (audiences[member.link].members.empty()) audiences.erase(member.link);
    if (audiences.empty()) groups_.erase(group);
  }
}

void GroupSender::remove_member(PeerId peer) {
  const auto member = members_.find(peer);
  if (member == members_.end()) return;
  leave_audiences(peer, member->second);
  members_.erase(member);
}

void GroupSender::handle_subscription(Peer& peer, ByteView message) {
  std::optional<Subscription> subscription = decode_subscription(message);
  if (!subscription) return node_.count_rejected_frame(FrameError::kMalformed);
  const PeerId id = peer.get_id();
  const auto repeat_grant = [this, id] {
    if (members_.at(id).subscription.key_id != get_key_id()) send_key_grant(id);
  };
  Member& member = members_.try_emplace(id, node_.timers, repeat_grant).first->second;
  leave_audiences(id, member);
  member.subscription = std::move(*subscription);
  join_audiences(id, member);
  send_key_grant(id);
}

void GroupSender::send_key_grant(PeerId peer) {
  Member& member = members_.at(peer);
  send_group_control(
      node_, *peers_[to_index(peer)], Service::kKeyGrant,
      encode_key_grant({member.subscription.version, get_key_id(), key_.secret, key_.counter, node_.now}));
  member.timer.schedule(node_.now + kGroupControlInterval);
}

GroupSender::Stream& GroupSender::find_stream(FlowKey key, TrafficClass traffic_class) {
  if (node_.now >= retire_time_) {
    retire_time_ = node_.now + kIdleStreamLifetime / 4;
    std::erase_if(streams_,
                  [&](const auto& entry) { return node_.now - entry.second.offer_time > kIdleStreamLifetime; });
  }
  if (streams_.size() >= kMaxStreamCount && !streams_.contains({key, traffic_class})) key = {};
  const auto [entry, is_new] = streams_.try_emplace({key, traffic_class});
  if (is_new) entry->second.id = stream_count_++;
  entry->second.offer_time = node_.now;
  return entry->second;
}

void GroupSender::sample_audience(Audience& audience, Broadcaster& broadcaster) {
  const auto next = audience.members.upper_bound(audience.cursor);
  audience.cursor = next != audience.members.end() ? *next : *audience.members.begin();
  broadcaster.sample_member(peers_[to_index(audience.cursor)]->get_connection()->get_state());
}

std::optional<DropReason> GroupSender::offer_packet(ByteView packet, const PacketInfo& info,
                                                    const Classification& classification, TimePoint ingress_time) {
  key_use_time_ = std::min(key_use_time_, node_.now);
  if (node_.now - key_use_time_ >= kGroupKeyLifetime) {
    replace_key();
    update_audiences();
  }
  const auto group = groups_.find(info.key.destination);
  if (group == groups_.end()) return DropReason::kNoRoute;
  const TrafficClass traffic_class = classification.traffic_class;
  if (!is_broadcast_class(traffic_class)) {
    for (const auto& [link, audience] : group->second) {
      for (const PeerId peer : audience.members) {
        peers_[to_index(peer)]->offer_ip_packet(packet, info, classification, ingress_time);
      }
    }
    return std::nullopt;
  }

  Stream& stream = find_stream(info.key, traffic_class);
  const GroupPacket group_packet{traffic_class, stream.id, stream.next_sequence++, packet};
  const Bytes message = encode_group_packet(group_packet);
  std::optional<DropReason> reason = DropReason::kPoliced;
  for (auto& [link, audience] : group->second) {
    if (Broadcaster* broadcaster = link ? &broadcasters_.at(*link) : nullptr;
        broadcaster != nullptr && broadcaster->can_carry(group_packet)) {
      sample_audience(audience, *broadcaster);
      if (broadcaster->offer_packet(group_packet, ingress_time)) reason.reset();
      continue;
    }
    reason.reset();
    for (const PeerId peer : audience.members) {
      peers_[to_index(peer)]->offer_service_packet(
          {Service::kGroupPacket, traffic_class, node_.get_class(traffic_class).policy, message, ingress_time});
    }
  }
  return reason;
}

}  // namespace kestrel
