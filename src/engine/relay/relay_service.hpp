// Forwards frames between this node's peers, answers their queries for routes, and holds this node's own routes.
//
// A message carries its whole route, so a relay keeps no state for the traffic that it forwards.
#pragma once

#include <deque>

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
  void handle_pass(Peer& peer);

  // Records wait for process_records, because the frame that holds them still uses the node's scratch space.
  void queue_record(const Peer& sender, std::uint8_t return_path_id, const RelayRecord& record, TimePoint receive_time);
  void process_records();

 private:
  struct PendingRecord {
    Hop return_hop;
    TrafficClass traffic_class{};
    Bytes bytes;
    TimePoint receive_time;
    Duration queue_delay{};  // On the hop that it has just taken.
    RouteDelay hop_delay;
  };
  struct PeerState {
    PeerState(NodeContext& node, const NeighborTable& neighbors, QueryBudget& query_budget,
              DecayingSum& dormant_reviews, Peer& peer)
        : routes(node, neighbors, query_budget, dormant_reviews, peer) {}

    RouteSet routes;
    TimePoint check_time = kDistantPast;
    TimePoint standby_time = kDistantPast;  // When its standbys were last prepared.
    Pacer answer_budget{200, 1s};           // Counts the peer's queries.
  };

  void process_record(const PendingRecord& record);
  bool try_acquire_answer(const RelayMessage& query);
  void answer_as_target(const RelayMessage& query);
  void admit_query(RelayMessage query, TrafficClass traffic_class);
  // These three run on the primary shard, which admits pairs to the radios.
  bool admit_frame(const Hop& hop, RadioAdmission::NodePair pair, std::optional<TrafficClass> data_class);
  void answer_query(RelayMessage query, TrafficClass traffic_class);
  void forward_query(RelayMessage query, TrafficClass traffic_class, std::optional<Duration> own_cost);
  void add_query_candidates(HopList& candidates, const RelayMessage& query, std::optional<Duration> own_cost);
  void forward_message(RelayMessage message, TrafficClass traffic_class);
  void deliver_message(const RelayMessage& message, TrafficClass traffic_class, TimePoint receive_time);

  NodeContext& node_;
  const PeerList& peers_;
  std::function<void(const ReceivedFrame&, PeerId)> handle_frame_;
  StrangerHandler handle_stranger_frame_;
  NodeTag own_tag_{};
  NeighborTable neighbors_;
  QueryBudget query_budget_{300};
  DecayingSum dormant_reviews_{4s};
  QueryBudget forwarded_query_budget_{50};
  std::deque<std::tuple<NodeTag, NodeTag, std::uint16_t>> forwarded_queries_;  // Origin, target and id.
  RadioAdmission radios_;
  PeerId cursor_{};
  std::vector<std::unique_ptr<PeerState>> states_;  // Indexed like peers_.
  std::vector<PendingRecord> pending_records_;
};

}  // namespace kestrel
