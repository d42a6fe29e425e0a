// Forwards frames between this node's peers, answers their queries for routes, and holds this node's own routes.
//
// A message carries its whole route, so a relay keeps no state for the traffic that it forwards.
#pragma once

#include "engine/relay/radio_admission.hpp"
#include "engine/relay/route_set.hpp"

namespace kestrel {

class RelayService {
 public:
  // Receives the frames that may come from a node that is not a peer, with the route back. Returns true if it takes
  // one.
  using StrangerHandler = std::function<bool(const HopList& return_hops, ByteView frame)>;

  // `handle_frame` receives each other frame that ends here, with the only peer that may have sealed it.
  RelayService(NodeContext& node, const PeerList& peers, const LinkList& links,
               std::function<void(const ReceivedFrame&, PeerId)> handle_frame, StrangerHandler handle_stranger_frame);

  NeighborTable& get_neighbors() { return neighbors_; }

  // Call after peers were added or removed.
  void update_peers();
  void handle_pass(const Peer& peer);

  // Records wait for process_records, because the frame that holds them still uses the node's scratch space.
  void queue_record(const Peer& sender, std::uint8_t return_path_id, const RelayRecord& record, TimePoint receive_time);
  void process_records();

 private:
  struct PendingRecord {
    Hop return_hop;
    TrafficClass traffic_class{};
    Bytes bytes;
    TimePoint receive_time;
  };
  struct PeerState {
    PeerState(NodeContext& node, const NeighborTable& neighbors, Pacer& query_budget, DecayingSum& dormant_reviews,
              Peer& peer)
        : routes(node, neighbors, query_budget, dormant_reviews, peer) {}

    RouteSet routes;
    TimePoint check_time = kDistantPast;
    Pacer answer_budget{200, 1s};  // Counts the peer's queries.
  };

  void process_record(const PendingRecord& record);
  void admit_query(RelayMessage query, TrafficClass traffic_class);
  // These two run on the primary shard, which admits pairs to the radios.
  bool admit_frame(const Hop& hop, RadioAdmission::NodePair pair, std::optional<TrafficClass> data_class);
  void answer_query(RelayMessage query, TrafficClass traffic_class);
  void forward_message(RelayMessage message, TrafficClass traffic_class);
  void deliver_message(const RelayMessage& message, TrafficClass traffic_class, TimePoint receive_time);
  void contact_target(PeerId target);

  NodeContext& node_;
  const PeerList& peers_;
  std::function<void(const ReceivedFrame&, PeerId)> handle_frame_;
  StrangerHandler handle_stranger_frame_;
  NeighborTable neighbors_;
  Pacer query_budget_{300, 1s};
  DecayingSum dormant_reviews_{4s};
  Pacer forwarded_query_budget_{50, 1s};
  RadioAdmission radios_;
  PeerId cursor_{};
  std::vector<std::unique_ptr<PeerState>> states_;  // Indexed like peers_.
  std::vector<PendingRecord> pending_records_;
};

}  // namespace kestrel
