// Sends this node's multicast packets to the peers that have subscribed: once on each link where members hear its
// broadcasts, and by unicast to the rest.
#pragma once

#include <set>

#include "engine/multicast/broadcaster.hpp"
#include "engine/peer.hpp"

namespace kestrel {

// Subscriptions and key grants are repeated this often until they are acknowledged.
inline constexpr Duration kGroupControlInterval = 700ms;

// Does nothing while `peer` is unreachable.
void send_group_control(NodeContext& node, Peer& peer, Service service, ByteView message);

class GroupSender {
 public:
  GroupSender(NodeContext& node, const PeerList& peers) : node_(node), peers_(peers), key_(node.random) {}

  // Call after a reload. `links` holds every link, and may have null entries. Removing a peer replaces the group key.
  void update_members(std::span<const std::unique_ptr<Link>> links);
  // The peer has restarted, and will subscribe again.
  void remove_member(PeerId peer);
  void handle_subscription(Peer& peer, ByteView message);

  // Returns the reason if no member gets the packet.
  std::optional<DropReason> offer_packet(ByteView packet, const PacketInfo& info, const Classification& classification,
                                         TimePoint ingress_time);

 private:
  struct Member {
    Member(TimerQueue& timers, std::function<void()> callback) : timer(timers, std::move(callback)) {}

    Subscription subscription;
    std::optional<LinkId> link;  // Unset if the member needs unicast copies.
    Timer timer;
  };
  // The members of one group that one link's broadcasts reach.
  struct Audience {
    std::set<PeerId> members;
    PeerId cursor{};
  };
  struct Stream {
    std::uint64_t id = 0;
    std::uint64_t next_sequence = 0;
    TimePoint offer_time;
  };

  [[nodiscard]] std::uint32_t get_key_id() const { return broadcasters_.empty() ? 0 : key_.id; }
  void replace_key();
  void update_audiences();
  void join_audiences(PeerId peer, Member& member);
  void leave_audiences(PeerId peer, const Member& member);
  void send_key_grant(PeerId peer);
  Stream& find_stream(FlowKey key, TrafficClass traffic_class);
  void sample_audience(Audience& audience, Broadcaster& broadcaster);

  NodeContext& node_;
  const PeerList& peers_;
  GroupKey key_;
  TimePoint key_use_time_ = kNever;  // Of the first packet under `key_`.
  std::size_t removed_peer_count_ = 0;
  std::map<LinkId, Broadcaster> broadcasters_;
  std::map<PeerId, Member> members_;
  std::map<IpAddress, std::map<std::optional<LinkId>, Audience>> groups_;
  std::map<std::pair<FlowKey, TrafficClass>, Stream> streams_;
  std::uint64_t stream_count_ = 0;
  TimePoint retire_time_ = kDistantPast;
};

}  // namespace kestrel
