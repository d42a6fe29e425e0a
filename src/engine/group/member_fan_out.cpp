#include "engine/group/member_fan_out.hpp"

namespace kestrel {
namespace {

// What the queues of all members together may hold of default traffic, which does not expire.
constexpr std::size_t kMaxHeldBytes = std::size_t{8} << 20;

void count_copy_drop(const ConnectionState& member, TrafficClass traffic_class, DropReason reason) {
  for (auto* totals : {&member.counters, &member.node.counters}) {
    ++(*totals)[to_index(traffic_class)].dropped_packets[to_index(reason)];
  }
}

// Such a packet was for an earlier run of the member's daemon.
bool precedes_start(Connection& connection, TimePoint ingress_time) {
  return ingress_time < connection.get_state().start_time && ingress_time < connection.estimate_peer_start_time();
}

}  // namespace

std::vector<Peer*> MemberFanOut::admit_members(const std::vector<Peer*>& members, const Classification& classification,
                                               std::size_t size) {
  const TrafficClass traffic_class = classification.traffic_class;
  FanOutLimiter& limiter = limiters_[to_index(traffic_class)];
  // An unreachable member's copy only waits in its queue, so it takes no share of the rate.
  const auto reachable_count = static_cast<std::size_t>(std::ranges::count_if(members, &Peer::is_reachable));
  std::size_t remaining_count =
      limiter.admit_copies(traffic_class, size, classification.is_urgent, reachable_count, node_.now);
  std::vector<Peer*> admitted_members;
  for (Peer* member : members) {
    Connection& connection = *member->get_connection();
    if (!is_real_time(traffic_class) &&
        connection.get_outbound_flows().get_held_bytes() > kMaxHeldBytes / members.size()) {
      count_copy_drop(connection.get_state(), traffic_class, DropReason::kPoliced);
    } else if (!member->is_reachable()) {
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
  return admitted_members;
}

void MemberFanOut::send_copies(const std::vector<PeerId>& members, ByteView packet, const PacketInfo& info,
                               const Classification& classification, TimePoint ingress_time, bool has_common_limit) {
  std::vector<Peer*> own_members;
  std::map<std::size_t, std::vector<PeerId>> members_by_shard;
  for (const PeerId id : members) {
    if (!node_.shards.owns_peer(id)) {
      members_by_shard[node_.shards.get_owner(id)].push_back(id);
    } else if (Peer* peer = to_index(id) < peers_.size() ? peers_[to_index(id)].get() : nullptr;
               peer != nullptr && peer->get_connection() != nullptr &&
               !precedes_start(*peer->get_connection(), ingress_time)) {
      own_members.push_back(peer);
    }
  }
  for (auto& [shard_index, shard_members] : members_by_shard) {
    // The classifier has filled in the ports of a later fragment.
    const auto send = [ids = std::move(shard_members), bytes = copy_bytes(packet), key = info.key, classification,
                       ingress_time, has_common_limit](const ShardComponents& shard) {
      PacketInfo copy_info = *parse_ip_packet(bytes);
      copy_info.key = key;
      shard.member_fan_out.send_copies(ids, bytes, copy_info, classification, ingress_time, has_common_limit);
    };
    node_.shards.post_task(shard_index, {classification.traffic_class, send});
  }
  if (own_members.empty()) return;
  const std::vector<Peer*> admitted_members =
      has_common_limit ? admit_members(own_members, classification, packet.size()) : own_members;
  for (Peer* member : admitted_members) {
    if (has_common_limit && classification.traffic_class == TrafficClass::kVideo && admitted_members.size() > 1) {
      for (const auto& path : member->get_connection()->get_state().paths) {
        path->link.shared_queue.mark_fan_out(node_.now);
      }
    }
    if (!has_common_limit && members.size() > 1) {
      for (const auto& path : member->get_connection()->get_state().paths) path->link.hub_video_time = node_.now;
    }
    member->offer_ip_packet(packet, info, classification, ingress_time);
  }
}

}  // namespace kestrel
