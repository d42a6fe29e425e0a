// Sends a multicast packet to the members of its group: once on each link where members hear broadcasts, once to each
// gateway that repeats it, and by unicast to the rest.
#pragma once

#include "engine/multicast/copy_queue.hpp"
#include "engine/multicast/fan_out_limiter.hpp"
#include "engine/multicast/member_table.hpp"

namespace kestrel {

class GroupSender {
 public:
  GroupSender(NodeContext& node, const PeerList& peers, MemberTable& members)
      : node_(node), peers_(peers), members_(members), stream_count_(node.random.draw_integer() % (1 << 21)) {}

  // Returns kNoRoute if the group has no member. Counts the copies that it drops.
  std::optional<DropReason> offer_packet(ByteView packet, const PacketInfo& info, const Classification& classification,
                                         TimePoint ingress_time);
  // Sends a packet of `origin` to the targets that `origin` has named. `packet.origin` is set.
  void repeat_packet(PeerId origin, const GroupPacket& packet);

 private:
  struct Stream {
    std::uint64_t id = 0;
    std::uint64_t next_sequence = 0;
    TimePoint offer_time;
  };

  // Calls `send` with each shard's sender and `bytes` or a copy of them.
  template <typename Send>
  void send_on_all_shards(TrafficClass traffic_class, ByteView bytes, const Send& send);
  // These three reach the members on this shard.
  void send_unicast_packet(ByteView packet, const PacketInfo& info, const Classification& classification,
                           TimePoint ingress_time);
  void send_group_packet(GroupPacket packet, const IpAddress& group, PacketTraits traits, TimePoint ingress_time);
  void send_repeated_packet(const GroupPacket& packet, const IpAddress& group, const MemberTable::Audience& targets);

  // Of this shard.
  std::vector<PeerId> list_members(const IpAddress& group);
  Stream& find_stream(FlowKey key, TrafficClass traffic_class, bool is_urgent);
  // Sends `packet` in directed frames on each link with many of `members`, and removes those members.
  void send_directed(const GroupPacket& packet, const IpAddress& group, TimePoint ingress_time,
                     std::vector<PeerId>& members);
  // Broadcasts `packet` to the members that `is_target` accepts, and returns those of them that no broadcast reaches.
  std::vector<PeerId> broadcast_packet(const GroupPacket& packet, const IpAddress& group, TimePoint ingress_time,
                                       const std::function<bool(PeerId)>& is_target);
  // Removes from `members` those that must not get a copy of `size` bytes, and counts the drops.
  void limit_copies(std::vector<PeerId>& members, TrafficClass traffic_class, std::size_t size, bool is_urgent);
  void send_copies(std::vector<PeerId> members, const GroupPacket& packet, TimePoint ingress_time, PacketTraits traits);
  [[nodiscard]] Connection& get_connection(PeerId member) const { return *peers_[to_index(member)]->get_connection(); }

  NodeContext& node_;
  const PeerList& peers_;
  MemberTable& members_;
  std::array<FanOutLimiter, kClassCount> limiters_;
  CopyQueue copies_{node_, peers_, members_.get_load_detector()};
  std::map<std::tuple<FlowKey, TrafficClass, bool>, Stream> streams_;
  std::uint64_t stream_count_;  // Starts at random, so that members tell the streams of two processes apart.
  TimePoint retire_time_ = kDistantPast;
};

}  // namespace kestrel
