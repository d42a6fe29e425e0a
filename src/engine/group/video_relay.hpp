// Lets a group's video cross its sender's uplink once: a post that is a member is its hub, and sends
// each viewer a flow of its own. See journal/video-hub.md.
//
// The sender names the hub in its solicitations. Each viewer then subscribes there or at the sender, for that group and
// origin. A member that is no peer of a sender gets its video and `default` packets from any post, which subscribes in
// turn if it does not list the group.
#pragma once

#include "engine/group/group_sessions.hpp"
#include "engine/group/hub_bypass.hpp"
#include "engine/group/hub_suspension.hpp"
#include "engine/group/member_fan_out.hpp"

namespace kestrel {

// What a sender of unicast copies tells a group's members along the trees.
struct Solicitation {
  TrafficClass traffic_class{};
  std::optional<NodeTag> hub;
  std::uint64_t packet_count = 0;  // Only with `hub`: the running total of the sender's video packets to the group.
  bool is_shedding = false;        // The sender has recently shed video to a hub.
};

// Runs on the primary shard.
class VideoRelay {
 public:
  VideoRelay(GroupState& state, GroupSessions& sessions, MemberFanOut& fan_out)
      : state_(state), sessions_(sessions), fan_out_(fan_out) {}

  // At the sender, for each video packet to a group. Returns the hub, or null if each member gets its own copy.
  const GroupSession* publish_packet(const FlowKey& key, const Classification& classification);
  // At the sender. Returns true if the peer gets a copy from this node, other than that for `hub`, which may be null.
  [[nodiscard]] bool needs_own_copy(const GroupSession& session, const IpAddress& group, TrafficClass traffic_class,
                                    const GroupSession* hub) const;
  // Writes what follows the hub's tag in a solicitation.
  void write_progress(ByteWriter& writer, const IpAddress& group) const;

  // At a viewer.
  void handle_solicitation(NodeTag origin, GroupHash group, const Solicitation& solicitation);
  // Returns true if this node has asked `peer` for the packets of `origin`, or without it of any node but `peer`.
  [[nodiscard]] bool is_hub(PeerId peer, const IpAddress& group, TrafficClass traffic_class,
                            std::optional<PeerId> origin) const;
  // Call for each delivered video packet, with each peer that may use its source address.
  void count_delivery(PeerId origin, const IpAddress& group);

  // At the hub. Returns true if it has subscribed at the sender of `delivery` only for its viewers.
  [[nodiscard]] bool is_proxy(const Delivery& delivery, const IpAddress& group) const;
  // At the hub, for each unicast copy that has come from its origin, `delivery.peer`.
  void forward_packet(const Delivery& delivery, TimePoint ingress_time);

  // Call with each update of the trees. Sets the sessions' `video`.
  void update_subscriptions();

 private:
  struct Publication {
    struct Stream {
      int priority = 0;
      TimePoint end_time;
    };

    std::optional<PeerId> hub;  // Also during a suspension.
    HubSuspension suspension;
    std::uint64_t packet_count = 0;
    TimePoint end_time;
    std::map<std::uint16_t, Stream> streams;  // By destination port: those whose priority is not 0.
  };
  struct Subscription {
    std::optional<NodeTag> hub;
    TimePoint hub_time;  // When the sender first named it, or first named none.
    TimePoint end_time;
    std::optional<PeerId> source;
    std::set<PeerId> used_hubs;  // Their packets may still be on their way.
    HubBypass bypass;
  };

  const GroupSession* select_hub(const IpAddress& group, Publication& publication);
  [[nodiscard]] bool can_forward(const GroupSession& session) const;
  [[nodiscard]] std::optional<PeerId> find_post(GroupHash group) const;
  [[nodiscard]] std::optional<PeerId> select_source(const StreamSelector& selector,
                                                    const Subscription& subscription) const;
  void update_source(const StreamSelector& selector, Subscription& subscription) const;
  void request_routes(std::optional<PeerId> origin, const Subscription& subscription);
  void sample_shedding(const IpAddress& group, const Publication& publication);
  void handle_shedding_sample(const IpAddress& group, bool is_shed, bool is_starved);
  void update_publications();
  void update_proxy_selectors();
  [[nodiscard]] bool is_subscriber(const GroupSession& session, StreamSelector selector) const;

  GroupState& state_;
  GroupSessions& sessions_;
  MemberFanOut& fan_out_;
  std::map<IpAddress, Publication> publications_;
  std::map<StreamSelector, Subscription> subscriptions_;
  std::set<StreamSelector> proxy_selectors_;  // What viewers need of the groups that this node does not list.
  TimePoint shed_time_ = kDistantPast;        // When the sender last found video to a hub shed.
  TimePoint report_time_ = kDistantPast;      // When the sender last refreshed the reports of the posts.
};

}  // namespace kestrel
