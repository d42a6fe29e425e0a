// The relayed routes to one peer: when to search for them, which to accept, and when to release them.
#pragma once

#include "engine/relay/relay_link.hpp"

namespace kestrel {

class RouteSet {
 public:
  // `query_budget` counts the queries of the whole node. `dormant_reviews` sums the seconds for which its peers have
  // been reachable only by dormant routes, so its rate is their number.
  RouteSet(NodeContext& node, const NeighborTable& neighbors, Pacer& query_budget, DecayingSum& dormant_reviews,
           Peer& peer);

  // Call after the peer's passes. It costs a few comparisons while the direct paths are adequate.
  void check_direct_paths();

  // `hops` is the route to the peer that `message` describes.
  void handle_offer(const HopList& hops, const RelayMessage& message);
  // Returns the link on which the frame in `message` counts as received, or null if it is to be dropped.
  RelayLink* handle_frame(const HopList& hops, const RelayMessage& message);

 private:
  struct Route {
    std::unique_ptr<RelayLink> link;
    TimePoint creation_time;
    TimePoint alive_time;    // When its path was last alive, or creation_time.
    TimePoint renewal_time;  // When either end last needed it.
    std::optional<Duration> offered_cost;
    TimePoint data_time = kDistantPast;  // When it last brought a frame with a deadline.
  };

  [[nodiscard]] bool has_offer(TrafficClass traffic_class, Duration max_age) const;
  [[nodiscard]] bool has_traffic(Duration max_age) const;
  [[nodiscard]] bool needs_standby() const;
  [[nodiscard]] bool has_adequate_direct_paths() const;
  [[nodiscard]] bool is_delayed_by_congestion(Link& link) const;
  [[nodiscard]] bool is_slower_than_direct_path(const Route& route) const;
  [[nodiscard]] bool has_failed_first_hop(const Route& route) const;
  [[nodiscard]] TimePoint get_search_time() const;
  [[nodiscard]] bool is_redundant(const Route& route) const;
  [[nodiscard]] Duration get_direct_cost() const;
  [[nodiscard]] bool is_alive(const Route& route) const;
  [[nodiscard]] bool is_usable(const Route& route) const;
  [[nodiscard]] bool is_slow(const Route& route) const;
  [[nodiscard]] Duration get_cost(const Route& route) const;
  [[nodiscard]] bool is_improvement(const HopList& hops, Duration cost) const;

  Route* find_route(const HopList& hops, const RouteProperties& properties);
  Route* add_route(const HopList& hops, const RouteProperties& properties);
  void remove_route(const Route& route);
  void review_routes();
  void release_routes();
  void check_dormant_routes();
  void send_queries(bool has_fast_route);

  NodeContext& node_;
  const NeighborTable& neighbors_;
  Pacer& query_budget_;
  DecayingSum& dormant_reviews_;
  Peer& peer_;
  std::vector<Route> routes_;
  Timer timer_;
  TimePoint need_start_ = kNever;  // Since when the direct paths have been inadequate.
  TimePoint need_time_ = kDistantPast;
  TimePoint review_time_ = kDistantPast;
  TimePoint dormant_review_time_ = kDistantPast;
  TimePoint query_time_ = kDistantPast;
  int round_count_ = 0;
  bool was_urgent_ = false;
  PeerId cursor_;
  std::optional<NodeTag> recent_relay_;
};

}  // namespace kestrel
