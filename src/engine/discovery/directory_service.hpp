// Tells connected peers the certificates and endpoints of the others, and asks them for the same.
#pragma once

#include <set>

#include "engine/discovery/announcer.hpp"
#include "engine/node/route_table.hpp"

namespace kestrel {

class DirectoryService {
 public:
  DirectoryService(DiscoveryContext& context, Admission& admission, const Announcer& announcer, RouteTable& routes);

  // On the shard that owns `peer`.
  void handle_message(Peer& peer, ByteView bytes);
  void send_message(Peer& peer, const DirectoryMessage& message) const;
  void forget_removed_peers();

  // The rest is for the primary shard.

  // Asks the posts and a few neighbors.
  void send_lookup(const PeerQuery& query, std::size_t neighbor_count);
  // The certificate or an endpoint of `peer` has arrived, so it takes part in the incident.
  void record_active_peer(PeerId peer);
  // `peer` has a live path. Call more than once a second. A server is a post, or a node at a post's endpoint.
  void record_reachable_peer(PeerId peer, bool is_server);

 private:
  struct ReachablePeer {
    TimePoint time;
    bool is_server = false;
  };

  [[nodiscard]] std::vector<PeerId> list_servers();
  [[nodiscard]] bool may_disclose(PeerId subject, PeerId receiver) const;
  void post_message(PeerId peer, const DirectoryMessage& message);
  // Sends the record of `subject` to `receiver`.
  void post_record(PeerId subject, PeerId receiver, bool is_introduction);
  void answer_lookup(PeerId asker, const PeerQuery& query);
  void answer_listing(PeerId asker, const DirectoryListing& listing);
  void request_listing();

  DiscoveryContext& context_;
  Admission& admission_;
  const Announcer& announcer_;
  RouteTable& routes_;
  std::set<PeerId> active_peers_;
  std::map<PeerId, ReachablePeer> reachable_peers_;
  std::map<PeerId, Pacer> request_budgets_;
  PeerId cursor_{};
  Duration listing_backoff_{};
  TimePoint listing_time_ = kDistantPast;
  Timer timer_;
};

}  // namespace kestrel
