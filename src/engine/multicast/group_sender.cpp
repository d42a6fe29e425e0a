#include "engine/multicast/group_sender.hpp"

#include "engine/multicast/member_paths.hpp"

namespace kestrel {
namespace {

// Further flows share one stream for each class, and so one order.
constexpr std::size_t kMaxStreamCount = 256;
constexpr Duration kIdleStreamLifetime = 20s;
// With more members, voice goes in directed frames, and other copies are sent once and resent on loss.
constexpr std::size_t kMaxDuplicatedCount = 4;
// What the queues of all members together may hold of default traffic, which does not expire.
constexpr std::size_t kMaxHeldBytes = std::size_t{8} << 20;

GroupPacket replace_bytes(GroupPacket packet, ByteView bytes) {
  packet.bytes = bytes;
  return packet;
}

}  // namespace

GroupSender::Stream& GroupSender::find_stream(FlowKey key, TrafficClass traffic_class, bool is_urgent) {
  if (node_.now >= retire_time_) {
    retire_time_ = node_.now + kIdleStreamLifetime / 4;
    std::erase_if(streams_,
                  [&](const auto& entry) { return node_.now - entry.second.offer_time > kIdleStreamLifetime; });
  }
  if (streams_.size() >= kMaxStreamCount && !streams_.contains({key, traffic_class, is_urgent})) key = {};
  const auto [entry, is_new] = streams_.try_emplace({key, traffic_class, is_urgent});
  if (is_new) entry->second.id = 2 * stream_count_++ + (is_urgent ? 1 : 0);
  entry->second.offer_time = node_.now;
  return entry->second;
}

void GroupSender::send_directed(const GroupPacket& packet, const IpAddress& group, TimePoint ingress_time,
                                std::vector<PeerId>& members) {
  // A sparse packet costs less with an acknowledgement than with repeats in frames of their own.
  if (packet.traffic_class != TrafficClass::kVoice || members.size() <= kMaxDuplicatedCount) return;
  std::map<std::optional<LinkId>, std::vector<PeerId>> members_by_link;
  for (const PeerId member : std::exchange(members, {})) {
    members_by_link[members_.find_directed_link(member)].push_back(member);
  }
  for (const auto& [link, targets] : members_by_link) {
    Broadcaster* broadcaster = link ? members_.find_broadcaster(*link, true) : nullptr;
    if (broadcaster != nullptr && broadcaster->can_carry(packet)) {
      broadcaster->offer_packet(packet, group, targets, false, ingress_time);
    } else {
      members.insert(members.end(), targets.begin(), targets.end());
    }
  }
}

std::vector<PeerId> GroupSender::broadcast_packet(const GroupPacket& packet, const IpAddress& group,
                                                  TimePoint ingress_time,
                                                  const std::function<bool(PeerId)>& is_target) {
  MemberTable::Audiences& audiences = *members_.find_audiences(group);
  std::size_t member_count = 0;
  for (const auto& [link, audience] : audiences) member_count += audience.size();
  std::vector<PeerId> unreached_members;
  for (auto& [link, audience] : audiences) {
    Broadcaster* broadcaster = link ? members_.find_broadcaster(*link) : nullptr;
    const bool can_broadcast = broadcaster != nullptr && broadcaster->can_carry(packet);
    std::vector<PeerId> listeners;
    for (const PeerId member : audience) {
      if (!is_target(member)) continue;
      (can_broadcast && broadcaster->can_carry(packet, member) ? listeners : unreached_members).push_back(member);
    }
    if (!can_broadcast || listeners.empty()) continue;
    broadcaster->offer_packet(packet, group, listeners, member_count == members_.get_member_count(), ingress_time);
    // A member's own request for unicast can take a second over a satellite, or wait behind its overload. An alert is
    // sent once, so it must also outlast a fade or a failure that nobody has noticed yet.
    std::ranges::copy_if(listeners, std::back_inserter(unreached_members), [&](PeerId member) {
      return is_urgent_stream(packet.stream_id) || has_left_link(*peers_[to_index(member)], broadcaster->get_link());
    });
  }
  send_directed(packet, group, ingress_time, unreached_members);
  return unreached_members;
}

void GroupSender::limit_copies(std::vector<PeerId>& members, TrafficClass traffic_class, std::size_t size,
                               bool is_urgent) {
  FanOutLimiter& limiter = limiters_[to_index(traffic_class)];
  // An unreachable member's copy only waits in its queue, so it takes no share of the rate.
  const auto is_reachable = [&](PeerId member) { return members_.is_reachable(member); };
  const auto reachable_count = static_cast<std::size_t>(std::ranges::count_if(members, is_reachable));
  std::size_t remaining_count = limiter.admit_copies(traffic_class, size, is_urgent, reachable_count, node_.now);
  std::vector<PeerId> admitted_members;
  for (const PeerId member : members) {
    Connection& connection = get_connection(member);
    if (!is_real_time(traffic_class) &&
        connection.get_outbound_flows().get_held_bytes() > kMaxHeldBytes / members_.get_member_count()) {
      count_copy_drop(connection.get_state(), traffic_class, DropReason::kPoliced);
    } else if (!is_reachable(member)) {
      admitted_members.push_back(member);
    } else if (remaining_count > 0) {
      --remaining_count;
      limiter.sample_member(connection.get_state(),
                            traffic_class == TrafficClass::kVideo && connection.get_outbound_flows().is_shedding());
      admitted_members.push_back(member);
    } else {
      count_copy_drop(connection.get_state(), traffic_class, DropReason::kShed);
    }
  }
  members = std::move(admitted_members);
}

void GroupSender::send_copies(std::vector<PeerId> members, const GroupPacket& packet, TimePoint ingress_time,
                              PacketTraits traits) {
  if (members.empty()) return;
  // Only the last node puts a repeated stream in order, so a loss delays the later packets once.
  const bool is_urgent = is_urgent_stream(packet.stream_id);
  const bool is_unordered = packet.origin || packet.requests_repeat || is_urgent;
  traits.is_urgent |= is_urgent;
  traits.is_deferrable = is_urgent;
  const Bytes message = encode_group_packet(packet);
  // The streams that a gateway repeats share one flow, and so their frames and parity. Alerts must overtake them.
  const std::size_t prefix_size = packet.origin && !is_urgent ? 0 : get_prefix_size(packet);
  const Policy policy =
      members.size() > kMaxDuplicatedCount ? Policy::kBest : node_.get_class(packet.traffic_class).policy;
  // One copy is like any unicast packet, which its own path limits.
  const bool is_paced = members.size() > 1 && !packet.requests_repeat;
  if (!packet.requests_repeat) limit_copies(members, packet.traffic_class, packet.bytes.size(), traits.is_urgent);
  copies_.offer_copies(members,
                       {.service = Service::kGroupPacket,
                        .traffic_class = packet.traffic_class,
                        .policy = policy,
                        .payload = message,
                        .ingress_time = ingress_time,
                        .is_unordered = is_unordered,
                        .traits = traits,
                        .prefix_size = prefix_size,
                        .has_counter = policy != Policy::kFec},
                       packet.stream_id, is_paced);
}

template <typename Send>
void GroupSender::send_on_all_shards(TrafficClass traffic_class, ByteView bytes, const Send& send) {
  send(*this, bytes);
  if (node_.shards.count == 1) return;
  node_.shards.post_to_others({traffic_class, [send, copy = copy_bytes(bytes)](const ShardComponents& shard) {
                                 send(shard.group_sender, copy);
                               }});
}

std::optional<DropReason> GroupSender::offer_packet(ByteView packet, const PacketInfo& info,
                                                    const Classification& classification, TimePoint ingress_time) {
  const FlowKey key = info.key;
  const TrafficClass traffic_class = classification.traffic_class;
  const bool needs_own_copies = classification.needs_own_copies;
  if (!is_broadcast_class(traffic_class) || needs_own_copies) members_.connect_targets(traffic_class);
  if (traffic_class == TrafficClass::kVoice) members_.connect_unknown_peers();
  if (members_.find_audiences(key.destination) == nullptr && !members_.has_remote_member(key.destination)) {
    return DropReason::kNoRoute;
  }
  if (!is_broadcast_class(traffic_class)) {
    send_on_all_shards(traffic_class, packet, [=](GroupSender& sender, ByteView bytes) {
      PacketInfo copy_info = *parse_ip_packet(bytes);
      copy_info.key = key;  // The classifier has filled in the ports of a later fragment.
      sender.send_unicast_packet(bytes, copy_info, classification, ingress_time);
    });
    return std::nullopt;
  }

  // All shards use one stream, because a member may also hear the copy that another shard's repeater broadcasts.
  Stream& stream = find_stream(key, traffic_class, classification.is_urgent && classification.is_unordered);
  GroupPacket header{traffic_class, stream.id, stream.next_sequence++};
  header.udp_template = extract_udp_template(packet, info);
  // A member discards a packet that another of its stream has overtaken, so each stream stays in order.
  const PacketTraits traits{.supersession_key = classification.supersession_key,
                            .is_urgent = classification.is_urgent || needs_own_copies,
                            .replaces_queued_state = classification.is_unordered && !classification.is_urgent};
  if (traits.replaces_queued_state) header.supersession_key = traits.supersession_key;
  send_on_all_shards(
      traffic_class, header.udp_template ? info.payload : packet, [=](GroupSender& sender, ByteView bytes) {
        const GroupPacket copy = replace_bytes(header, bytes);
        needs_own_copies ? sender.send_copies(sender.list_members(key.destination), copy, ingress_time, traits)
                         : sender.send_group_packet(copy, key.destination, traits, ingress_time);
      });
  return std::nullopt;
}

std::vector<PeerId> GroupSender::list_members(const IpAddress& group) {
  std::vector<PeerId> members;
  if (const MemberTable::Audiences* audiences = members_.find_audiences(group)) {
    for (const auto& [link, audience] : *audiences) std::ranges::copy(audience, std::back_inserter(members));
  }
  return members;
}

void GroupSender::send_unicast_packet(ByteView packet, const PacketInfo& info, const Classification& classification,
                                      TimePoint ingress_time) {
  std::vector<PeerId> members = list_members(info.key.destination);
  if (members.empty()) return;
  limit_copies(members, classification.traffic_class, packet.size(), classification.is_urgent);
  for (const PeerId member : members) {
    if (classification.traffic_class == TrafficClass::kVideo && members.size() > 1) {
      for (const auto& path : get_connection(member).get_state().paths) path->link.shared_queue.mark_fan_out(node_.now);
    }
    peers_[to_index(member)]->offer_ip_packet(packet, info, classification, ingress_time);
  }
}

void GroupSender::send_group_packet(GroupPacket packet, const IpAddress& group, PacketTraits traits,
                                    TimePoint ingress_time) {
  members_.renew_keys();
  if (members_.find_audiences(group) == nullptr) return;
  std::vector<PeerId> members = broadcast_packet(packet, group, ingress_time, [](PeerId) { return true; });
  const std::vector<PeerId> repeaters = members_.extract_repeaters(members, group);
  if (packet.traffic_class == TrafficClass::kVoice) {
    for (const PeerId repeater : repeaters) members_.monitor_repeater(repeater);
  }
  send_copies(members, packet, ingress_time, traits);
  packet.requests_repeat = true;
  send_copies(repeaters, packet, ingress_time, traits);
}

void GroupSender::repeat_packet(PeerId origin, const GroupPacket& packet) {
  const Bytes ip_packet = build_ip_packet(packet);
  const std::optional<PacketInfo> info = parse_ip_packet(ip_packet);
  const std::shared_ptr<const MemberTable::Audience> targets = members_.find_served_members(origin);
  if (!info || !targets) return;
  if (packet.traffic_class == TrafficClass::kVoice) members_.monitor_targets(origin);
  send_on_all_shards(packet.traffic_class, packet.bytes,
                     [packet, targets, group = info->key.destination](GroupSender& sender, ByteView bytes) {
                       sender.send_repeated_packet(replace_bytes(packet, bytes), group, *targets);
                     });
}

// Each member checks the age from the origin's ingress time, so the deadline of this hop only bounds the effort.
void GroupSender::send_repeated_packet(const GroupPacket& packet, const IpAddress& group,
                                       const MemberTable::Audience& targets) {
  members_.renew_keys();
  if (members_.find_audiences(group) == nullptr) return;
  std::vector<PeerId> members =
      broadcast_packet(packet, group, node_.now, [&](PeerId member) { return targets.contains(member); });
  send_copies(members, packet, node_.now, {});
}

}  // namespace kestrel
