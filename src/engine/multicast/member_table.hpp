// The peers that have subscribed at this node: their groups, their keys, and the way by which each gets a packet.
#pragma once

#include <set>

#include "engine/multicast/broadcaster.hpp"
#include "engine/multicast/control_sender.hpp"

namespace kestrel {

class MemberTable {
 public:
  // The members of one group that one link's broadcasts reach, or that none reach.
  using Audience = std::set<PeerId>;
  using Audiences = std::map<std::optional<LinkId>, Audience>;

  // `handle_change` is called with each peer that must learn of a new result of get_gateway or list_served_targets, and
  // with nothing for a new result of get_clients.
  MemberTable(NodeContext& node, const PeerList& peers, std::function<void(std::optional<PeerId>)> handle_change);

  // Call after a reload. `links` holds every link, and may have null entries. Removing a peer replaces the keys.
  void update_members(std::span<const std::unique_ptr<Link>> links);
  // The peer has restarted, and will subscribe again.
  void remove_member(PeerId peer);
  void handle_subscription(Peer& peer, ByteView message);
  [[nodiscard]] bool is_own_key_set(std::uint32_t id) const { return id == keys_.get_id(); }
  // Call for each broadcast frame of another node, under any key.
  void handle_broadcast();
  // Call before each packet. Replaces the keys if they have been in use for too long.
  void renew_keys();

  ControlSender& get_control_sender() { return control_sender_; }
  LoadDetector& get_load_detector() { return load_detector_; }
  // Returns null if `group` has no member.
  Audiences* find_audiences(const IpAddress& group);
  // Returns null if `link` does not broadcast.
  Broadcaster* find_broadcaster(LinkId link, bool is_directed = false);
  // Returns the link on which the member `peer` can get directed frames, if there is one.
  [[nodiscard]] std::optional<LinkId> find_directed_link(PeerId peer) const;
  [[nodiscard]] std::size_t get_member_count() const { return members_.size(); }
  // True if `group` has a member on another shard.
  [[nodiscard]] bool has_remote_member(const IpAddress& group) const;
  [[nodiscard]] bool is_reachable(PeerId peer) const;
  [[nodiscard]] std::optional<PeerId> get_gateway() const { return gateway_; }
  [[nodiscard]] const std::vector<NodeTag>& get_clients() const { return clients_; }
  // Returns the repeaters that are to get a packet for `group`, and removes them and their targets from `members`.
  // The targets of a repeater that has stopped acknowledging stay, and so do those that need their own copies.
  [[nodiscard]] std::vector<PeerId> extract_repeaters(std::vector<PeerId>& members, const IpAddress& group) const;
  // Call for each packet of a class that no repeater forwards. Seeks a route to each member that only a repeater knows.
  void connect_targets(TrafficClass traffic_class);
  // Call for each voice packet of this node. Seeks the peers whose groups it has not learned since it started.
  void connect_unknown_peers();
  // Call for each voice packet to `repeater`. Probes its targets while the way to it stalls or is late.
  void monitor_repeater(PeerId repeater);

  // Sets the members to which `origin` asks this node to repeat its packets.
  void set_targets(PeerId origin, std::vector<NodeTag> targets);
  // Call for each repeated voice packet of `origin`, which must have named its targets.
  void monitor_targets(PeerId origin);
  // Returns, for each target of `origin`, whether this node can reach it.
  [[nodiscard]] std::vector<bool> list_served_targets(PeerId origin) const;
  // Returns the targets of `origin` that this node can reach, or null if it has named none. The set is immutable.
  [[nodiscard]] std::shared_ptr<const Audience> find_served_members(PeerId origin) const;

 private:
  struct Member {
    Member(TimerQueue& timers, std::function<void()> callback) : timer(timers, std::move(callback)) {}

    Subscription subscription;
    std::optional<LinkId> link;  // Unset if the member needs unicast copies.
    // The peers to which this member is asked to repeat this node's packets.
    std::vector<PeerId> targets;
    std::uint64_t target_version = 0;
    TimePoint target_probe_end = kDistantPast;
    bool is_answer_due = false;  // The last subscription has had no grant.
    ControlRetry retry;
    Timer timer;
  };
  struct LinkBroadcasters {
    LinkBroadcasters(NodeContext& node, const PeerList& peers, LoadDetector& load_detector, Link& link,
                     GroupKeySet& keys)
        : broadcast(node, peers, load_detector, link, keys, false),
          directed(node, peers, load_detector, link, keys, true) {}

    Broadcaster broadcast;
    Broadcaster directed;
  };
  // A peer whose packets this node repeats.
  struct Origin {
    std::vector<NodeTag> targets;
    std::vector<bool> is_served;
    std::shared_ptr<const Audience> served_members;
    TimePoint voice_time = kDistantPast;  // Of the last review for a voice packet.
  };
  // What the other shards know about one shard's members.
  struct Summary {
    std::vector<IpAddress> groups;          // Sorted.
    std::vector<PeerId> reachable_members;  // Sorted.
    std::vector<NodeTag> clients;

    bool operator==(const Summary&) const = default;
  };

  [[nodiscard]] std::uint32_t get_key_set_id(const Member& member) const;
  [[nodiscard]] bool is_grant_acknowledged(const Member& member) const;
  void replace_keys();
  void update_audiences();
  void join_audiences(PeerId peer, Member& member);
  void leave_audiences(PeerId peer, const Member& member);
  void schedule_grant(Member& member);
  void send_grant(PeerId peer);
  [[nodiscard]] Grant make_grant(const Member& member) const;
  void review_members();
  void plan_repeats();
  void update_summary();
  void update_clients();
  bool update_origin(Origin& origin) const;

  NodeContext& node_;
  const PeerList& peers_;
  std::function<void(std::optional<PeerId>)> handle_change_;
  ControlSender control_sender_{node_};
  LoadDetector load_detector_{node_, peers_};
  GroupKeySet keys_;
  TimePoint key_use_time_ = kNever;  // Of the first packet under `keys_`.
  std::vector<PeerId> known_peers_;  // Of this shard, as of the last reload.
  std::map<LinkId, LinkBroadcasters> broadcasters_;
  std::map<PeerId, Member> members_;
  std::vector<Summary> summaries_{node_.shards.count};  // By shard.
  std::map<IpAddress, Audiences> groups_;
  std::map<PeerId, Origin> origins_;
  std::map<PeerId, std::set<PeerId>> served_targets_;  // By repeater, as it has confirmed them.
  std::vector<NodeTag> clients_;
  std::optional<PeerId> gateway_;
  TimePoint gateway_confirmation_time_;  // When the selection last agreed with `gateway_`.
  TimePoint first_voice_time_ = kNever;
  TimePoint peer_search_time_ = kDistantPast;
  std::optional<TimePoint> broadcast_receive_time_;
  bool is_isolated_ = false;  // Other nodes' broadcasts have stopped arriving, so this node's do not arrive either.
  Timer review_timer_;
};

}  // namespace kestrel
