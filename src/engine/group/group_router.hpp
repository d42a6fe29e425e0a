// Passes voice and position packets along the trees, and to the host if this node is a member.
#pragma once

#include "engine/group/group_port.hpp"
#include "engine/group/group_receiver.hpp"
#include "engine/group/tree_secret_exchange.hpp"
#include "engine/group/video_relay.hpp"
#include "group/route_deadline.hpp"
#include "group/stream_table.hpp"

namespace kestrel {

class GroupRouter {
 public:
  GroupRouter(GroupState& state, GroupSessions& sessions, GroupReceiver& receiver, VideoRelay& video);

  // Returns false if no other node is known that could get the packet.
  bool send_own_packet(const GroupPacket& packet, const IpAddress& group, const Classification& classification,
                       const RouteState& route);
  void handle_session_packet(const SessionArrival& arrival);
  void handle_frame(const ReceivedFrame& received);

  // Call after the trees have selected their parents.
  void handle_tree_update();

 private:
  // Where a packet came from.
  struct Source {
    LinkId link{};
    std::optional<PeerId> peer;
    const GroupPort* port = nullptr;  // Only for a broadcast.
    const MeshNeighbor* neighbor = nullptr;
    bool is_broadcast_source = false;
  };
  struct SealedPacket {
    GroupArrival arrival;
    Bytes bytes;
  };
  // Where the latest packet of an origin came from.
  struct ReturnHop {
    std::optional<PeerId> peer;  // Nothing for a broadcast.
    TimePoint time;
  };
  struct RecentPacket {
    SharedPacket stored;
    std::optional<PeerId> source;
    TimePoint end_time;
  };

  [[nodiscard]] ClassDeadlines get_deadlines(TrafficClass traffic_class) const;
  [[nodiscard]] bool is_prompt(const HopTiming& timing, const GroupFrame& frame, TimePoint receive_time) const;
  // Returns the sender if this is its newest frame.
  MeshNeighbor* handle_broadcast(GroupPort& port, const GroupFrameHeader& header, GroupFrame& frame,
                                 TimePoint receive_time);
  void handle_directed_frame(GroupSession& session, const GroupFrame& frame, const ReceivedFrame& received);
  void accept_entries(const GroupFrame& frame, const HopTiming& timing, Source source);
  // Returns false if the packet is a duplicate.
  bool accept_packet(const GroupPacket& packet, const RouteState& route, const Source& source,
                     std::optional<TimePoint> session_expiry_time = std::nullopt);
  void merge_packet(GroupArrival arrival);
  void handle_solicitation(const GroupPacket& packet);
  void hold_sealed_packet(const GroupArrival& arrival);
  void release_sealed_packets();
  // Returns the way to the receiver of a secret message, or nothing if that is unknown or `packet` is another kind.
  [[nodiscard]] std::optional<ReturnHop> find_return_hop(const GroupPacket& packet) const;
  // Returns nothing if `packet` needs a secret that this node lacks.
  std::optional<GroupPacket> seal_packet(const GroupPacket& packet, Bytes& storage);

  // Returns the route with which the packet leaves the origin's mesh, or nothing if it is thinned out.
  [[nodiscard]] std::optional<RouteState> thin_packet(const StoredPacket& stored, bool leaves_mesh) const;
  [[nodiscard]] bool needs_packet(const GroupSession& session, const StoredPacket& stored) const;
  void mark_group_load();
  bool forward_packet(const SharedPacket& stored, const Source& source, TimePoint expiry_time, PacketTraits traits);
  void send_on_edge(const GroupSession& session, const StoredPacket& stored, PacketTraits traits);
  void send_on_session(const GroupSession& session, const GroupPacket& packet, const RouteState& route,
                       PacketTraits traits, bool is_final);
  void ping_members(const IpAddress& group);
  void send_recent_packets(const GroupSession& session);

  GroupState& state_;
  NodeContext& node_;
  GroupSessions& sessions_;
  GroupReceiver& receiver_;
  VideoRelay& video_;
  const TimePoint start_time_;
  TimePoint member_ping_time_ = kDistantPast;
  StreamTable streams_;
  TreeSecretExchange secret_exchange_;
  absl::flat_hash_map<NodeTag, ReturnHop> return_hops_;
  std::size_t position_count_ = 0;            // Of those that were passed on.
  std::vector<SealedPacket> sealed_packets_;  // They wait for their secret.
  TimePoint unknown_secret_time_ = kDistantPast;
  TimePoint secret_request_time_;
  // For a new parent or child, which may have missed them while its previous one failed.
  std::deque<RecentPacket> recent_packets_;

  // As of the last update of the trees.
  std::vector<PeerId> edges_;
  std::vector<PeerId> directed_children_;  // Sorted.
  std::vector<PeerId> outsiders_;          // The peers that no tree reaches.
};

}  // namespace kestrel
