// Lets a group's video cross its sender's uplink once: a post that is a member is its hub, and sends
// each viewer a flow of its own.
//
// The sender names the hub in its solicitations. Each viewer then subscribes there, or at the sender if it cannot.
#pragma once

#include "engine/group/group_sessions.hpp"
#include "engine/group/member_fan_out.hpp"

namespace kestrel {

// The part that runs on the primary shard.
class VideoRelay {
 public:
  VideoRelay(GroupState& state, GroupSessions& sessions, MemberFanOut& fan_out)
      : state_(state), sessions_(sessions), fan_out_(fan_out) {}

  // At the sender. Returns null if each member gets its own copy.
  const GroupSession* select_hub(const IpAddress& group);
  // At a viewer.
  void handle_solicitation(PeerId origin, std::optional<NodeTag> hub);
  // At a viewer. Returns true if it has asked `peer` for the video of `origin`.
  [[nodiscard]] bool is_hub(PeerId origin, PeerId peer) const;
  // At the hub, for each video packet of a group that has come from `origin` itself.
  void forward_packet(PeerId origin, ByteView packet, TimePoint ingress_time);

  // Call with each update of the trees. Sets the sessions' `video_origins`.
  void update_subscriptions();

 private:
  struct Subscription {
    std::optional<NodeTag> hub;
    TimePoint hub_time;  // When the sender first named it.
    TimePoint end_time;
    std::optional<PeerId> source;
    std::optional<PeerId> previous_source;  // Its packets may still be on their way.
  };

  [[nodiscard]] std::optional<PeerId> select_source(PeerId origin, const Subscription& subscription) const;

  GroupState& state_;
  GroupSessions& sessions_;
  MemberFanOut& fan_out_;
  std::map<IpAddress, PeerId> hubs_;
  std::map<PeerId, Subscription> subscriptions_;  // By origin.
};

}  // namespace kestrel
