// Announces this node on each link, and remembers which others it hears there. Primary shard only.
//
// A node's intervals grow with the number of nodes that it hears, so the sum for a medium is constant.
#pragma once

#include "engine/discovery/certificate_exchange.hpp"

namespace kestrel {

class Announcer {
 public:
  Announcer(DiscoveryContext& context, CertificateExchange& exchange);

  void handle_new_settings();
  void handle_link_state(const Link& link);
  void record_sender(const DiscoveryFrame& frame, const PathHint& source);
  // A peer has a live path to one of LinkSettings::post_endpoints. Call more than once a second.
  void record_post_contact(const PathHint& path);

  // `uses_radios`: serial links carry it too. Returns true if it has left on a UDP link on which nodes are heard.
  bool broadcast_query(const PeerQuery& query, bool uses_radios);
  [[nodiscard]] std::vector<PathHint> list_hints(NodeTag tag) const;
  // Nodes that boot together first count each other, and then start at random times in an interval that grows with
  // their number. Until then, only commands may cause look-ups.
  [[nodiscard]] bool awaits_first_turn() const;
  // Returns the number of nodes on the link that has the most.
  [[nodiscard]] std::size_t get_max_node_count() const;

 private:
  struct HeardNode {
    Endpoint endpoint;
    Role role{};
    TimePoint time;
    int request_count = 0;  // Since `time`.
  };

  struct PostEndpoint {
    TimePoint query_time = kDistantPast;
    Duration interval{};
  };

  struct LinkState {
    std::map<NodeTag, HeardNode> nodes;
    std::map<Endpoint, PostEndpoint> posts;
    TimePoint announcement_time = kNever;
    TimePoint request_time = kNever;
    TimePoint census_end;  // By then, the nodes that have booted with this one have announced themselves.
    TimePoint first_turn_time = kNever;
  };

  [[nodiscard]] Duration get_announcement_interval(const Link& link, const LinkState& state) const;
  [[nodiscard]] static Duration get_request_interval(const Link& link, const LinkState& state);
  void broadcast_frame(const Link& link, const DiscoveryFrame& frame) const;
  void review_links();
  void announce_node(const Link& link, LinkState& state);
  void request_next_certificate(Link& link, LinkState& state);
  void query_posts(const Link& link, LinkState& state);

  DiscoveryContext& context_;
  CertificateExchange& exchange_;
  std::map<LinkId, LinkState> links_;
  Timer timer_;
};

}  // namespace kestrel
