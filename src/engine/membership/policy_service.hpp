// Spreads the signed policies from peer to peer, and sends nothing once all agree. Two peers exchange summaries when
// they connect and at each change, and the one that lacks a policy fetches it. See journal/certificates.md.
#pragma once

#include "engine/membership/policy_message.hpp"
#include "engine/node/peer.hpp"

namespace kestrel {

class PolicyService {
 public:
  PolicyService(NodeContext& node, const PeerList& peers) : node_(node), peers_(peers) {}

  // Call after the settings and the peers have changed.
  void update_settings();
  // Call when a connection starts or ends.
  void handle_connection(const Peer& peer);
  // Exchanges summaries with a connected `peer` now, because this node seems to lack a policy.
  void request_summary(PeerId peer);
  void handle_message(Peer& peer, const Delivery& delivery);
  // A peer of any shard has shown that it holds no policy that this node needs.
  void add_witness(PeerId peer, bool is_post);

  // A post, two peers or the operator has confirmed the policies since the daemon started.
  [[nodiscard]] bool is_confirmed() const;
  // The peers in range have had the time to offer their policies.
  [[nodiscard]] bool has_asked_peers() const;
  // False also for a peer that has not been heard since this node started.
  [[nodiscard]] bool has_newest_policies(PeerId peer) const;

 private:
  // The repeats of a message that has had no answer.
  struct Retry {
    TimePoint due_time = kDistantPast;
    int attempt_count = 0;
  };

  struct Fetch {
    std::uint64_t digest = 0;
    TimePoint start_time;
    std::size_t chunk_size = 0;
    TrafficClass traffic_class = TrafficClass::kPosition;
    Bytes bytes;
    Retry retry;
    bool has_ended = false;  // It remains until retry.due_time, so that a useless policy is not fetched in a loop.
  };

  struct PeerState {
    PolicyInventory inventory;   // The last one heard, also of an earlier connection.
    std::uint64_t revision = 0;  // Of `inventory`, or 0 if this connection has carried no summary.
    std::uint64_t acknowledged_revision = 0;
    Retry summary_retry;
    std::optional<Fetch> fetch;
    TimePoint next_fetch_time = kDistantPast;  // Unless this node gets a policy before then.
  };

  [[nodiscard]] Peer* find_peer(PeerId id) const;
  void handle_content(Peer& peer, const PolicySummary& summary, TrafficClass traffic_class);
  void handle_content(Peer& peer, const PolicyRequest& request, TrafficClass traffic_class);
  void handle_content(Peer& peer, const PolicyChunk& chunk, TrafficClass traffic_class);
  [[nodiscard]] std::vector<std::uint64_t> list_needed_digests(const PolicyInventory& inventory) const;
  [[nodiscard]] bool may_start_fetch(std::uint64_t digest) const;
  void review_witness(const Peer& peer, const PeerState& state);
  void schedule_peer(PeerId peer);
  void serve_peers();
  // Both return when to call again.
  TimePoint announce_inventory(Peer& peer, PeerState& state);
  TimePoint advance_fetch(Peer& peer, PeerState& state);
  void send_summary(Peer& peer, const PeerState& state, TrafficClass traffic_class);
  void send_message(Peer& peer, const PolicyMessage& message, TrafficClass traffic_class);
  // Returns true if the next attempt is due, and advances `retry`.
  bool take_attempt(const Peer& peer, Retry& retry);

  NodeContext& node_;
  const PeerList& peers_;
  PolicyInventory inventory_;
  std::uint64_t revision_ = 1;
  std::optional<KeyId> own_authority_id_;
  std::map<PeerId, PeerState> states_;
  std::set<PeerId> busy_peers_;  // Those to which a message may be due.
  std::set<PeerId> witnesses_;
  bool has_confirmation_ = false;
  TimePoint first_connection_time_ = kNever;
  // Every pair of nodes exchanges summaries at a start and at a change.
  Pacer pacer_{400, 200ms};  // Counts summaries.
  Timer timer_{node_.timers, [this] { serve_peers(); }};
};

}  // namespace kestrel
