// Connects the sessions of one shard to the GroupService, which runs on the primary shard.
#pragma once

#include "engine/node/peer.hpp"
#include "group/group_packet.hpp"
#include "group/hello_pieces.hpp"

namespace kestrel {

// What one hop adds to a RouteState.
struct HopTiming {
  Duration round_trip{};
  Duration reference_delay{};
  Duration opposite_delay{};  // A time on the sender's clock less this is no later than the same time on the local one.
};

// The best way to a peer without a radio: a direct path that is not dead, or else a live route through relays.
struct VideoRoute {
  Duration delay{};
  bool is_metered = false;
  bool is_relayed = false;
  bool is_local = false;  // Some live path, which need not be this one, is unmetered and stays within one mesh.
};

// What the trees need to know about a session.
struct SessionReport {
  bool is_reachable = false;           // Also through relays.
  bool is_relayed = false;             // A relayed path is alive.
  PathState state = PathState::kDead;  // Of the best direct path.
  Duration cost{};
  bool is_metered = false;
  Duration max_delay{};  // Of the live paths, other than serial ones.
  // Set if the best path is alive and on a medium that all neighbors share.
  std::optional<LinkId> shared_link;
  Endpoint endpoint;
  std::size_t mtu = 0;
  double loss = 0;
  std::optional<HopTiming> timing;
  std::optional<VideoRoute> video_route;  // A change of this alone is reported only after refresh_report.
};

// A group packet from a session.
struct SessionArrival {
  PeerId peer{};
  LinkId link{};
  GroupPacket packet;
  RouteState route;
  bool is_final = false;
  std::optional<TimePoint> expiry_time;  // Set for the peer's own packet, which has the deadline of its session.
};

class SessionAgent {
 public:
  SessionAgent(NodeContext& node, const PeerList& peers) : node_(node), peers_(peers) {}

  // Until then, the node sends and measures nothing for groups.
  void activate();
  // The peer has connected, restarted or disconnected.
  void handle_connection(const Peer& peer);
  void handle_pass(const Peer& peer);
  void handle_hello(const Delivery& delivery);
  void handle_packet(const Delivery& delivery);

  // Each of these may be called on any shard, and runs on the peer's.
  void send_packet(PeerId peer, const ServicePacket& packet, bool uses_all_paths = false);
  void run_with_peer(PeerId peer, std::optional<TrafficClass> traffic_class, std::function<void(Peer&)> action);
  void refresh_report(PeerId peer);
  // Tests the paths that have been idle, because the peer may have failed.
  void ping_paths(PeerId peer);
  // Lets the session measure the queue that a group frame of the peer has met. `send_time` is on the peer's clock.
  // Tells all shards whether the beacons of `node` arrive.
  void set_heard(NodeTag node, bool is_heard);
  void measure_frame(PeerId peer, const ReceivedFrame& frame, TimePoint send_time, bool has_voice);
  // A packet that the peer has forwarded was late, so the session should verify a rise of its delay.
  void record_discard(PeerId peer, TrafficClass traffic_class);
  // Tests that frames of `wire_size` arrive on the path of `link`.
  void check_mtu(PeerId peer, LinkId link, std::size_t wire_size);

 private:
  NodeContext& node_;
  const PeerList& peers_;
  bool is_active_ = false;
  absl::flat_hash_map<PeerId, SessionReport> reports_;
  absl::flat_hash_map<PeerId, HelloAssembler> hello_assemblers_;  // Of the peers with an incomplete hello.
};

}  // namespace kestrel
