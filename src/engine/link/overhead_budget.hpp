// Limits the handshakes and probes that a node sends on one link, for all of its peers together.
//
// Each purpose has a rate and a queue, so that peers with waiting data never wait for idle ones. The rates for idle
// peers are inversely proportional to the number of peers: the sum for a medium of mutual peers is then constant.
// journal/overhead-budget.md has the measurements.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "engine/node/node_context.hpp"
#include "link/airtime_budget.hpp"

namespace kestrel {

enum class OverheadPurpose : std::uint8_t {
  kCommand,       // Commands wait for the handshake or the path.
  kMedia,         // Voice or video does.
  kPosition,      // Positions do.
  kElastic,       // Default or bulk traffic does.
  kRelayedData,   // A relay query, or a frame on a route, for data that can do without a standby route.
  kFirstContact,  // The first handshake attempts with an idle peer.
  kRecovery,      // An idle peer has not answered.
  kRelayedIdle,   // The same as kRelayedData, for an idle peer.
  kKeepalive,     // An idle peer answers.
};

// Data counts as waiting for this long after it was offered.
inline constexpr Duration kWaitingDataLifetime = 2s;

OverheadPurpose get_overhead_purpose(TrafficClass waiting_class);

class OverheadBudget {
 public:
  // The references belong to the link. `run_peer` is called when a waiting peer has its turn.
  OverheadBudget(NodeContext& node, const LinkSettings& settings, const LinkStatus& statistics,
                 const AirtimeBudget& airtime, const std::function<void(PeerId)>& run_peer);

  void add_peer(PeerId peer) { waiting_purposes_.try_emplace(peer); }
  void remove_peer(PeerId peer) { waiting_purposes_.erase(peer); }
  [[nodiscard]] std::size_t get_peer_count() const {
    return std::max({std::size_t{1}, waiting_purposes_.size(), heard_node_count_});
  }
  // A node that discovers its peers has few at first, and shares the medium with all the nodes that it hears.
  void set_heard_node_count(std::size_t count) { heard_node_count_ = count; }

  // A peer on this link has `count` peers on its end, so the medium may have that many nodes.
  void add_remote_peer_count(std::size_t count) { remote_peer_count_ = std::max(remote_peer_count_, count); }
  [[nodiscard]] std::size_t get_node_count() const { return 1 + std::max(get_peer_count(), remote_peer_count_); }

  // True while a link with several peers has a queue. Then the probes and relay searches of streams need turns too.
  [[nodiscard]] bool is_congested() const;

  // Returns true if `peer` may send one handshake or probe now. Otherwise queues the peer, which must call again when
  // it is run.
  bool acquire_turn(PeerId peer, OverheadPurpose purpose);

  // Returns true if one frame may be sent now, and queues nothing.
  bool try_acquire_turn(OverheadPurpose purpose);
  // For a relayed route: its turns also need one from the budget that `find_first_hop` returns, unless that is null.
  void set_first_hop(std::function<OverheadBudget*()> find_first_hop) { find_first_hop_ = std::move(find_first_hop); }

  // Charges the exchanges that follow a handshake to the first contacts, which so yield to peers with data.
  void charge_connection();
  // For a path that has no base delay yet. The link's lowest round trip stands in for it.
  void add_first_round_trip(Duration round_trip);
  // A longer `queue_delay` lowers the rates.
  void add_queue_delay(Duration queue_delay);

 private:
  static constexpr std::size_t kPurposeCount = to_index(OverheadPurpose::kKeepalive) + 1;

  struct Queue {
    std::deque<PeerId> peers;
    TimePoint ready_time = kDistantPast;
    TimePoint turn_time = kDistantPast;
  };

  [[nodiscard]] Duration get_turn_interval(OverheadPurpose purpose) const;
  [[nodiscard]] double get_connection_cost() const;
  void charge_turns(OverheadPurpose purpose, double turn_count);
  bool is_turn_due(OverheadPurpose purpose);
  bool acquire_first_hop(OverheadPurpose purpose);
  void serve_queues();

  NodeContext& node_;
  const LinkSettings& settings_;
  const LinkStatus& statistics_;
  const AirtimeBudget& airtime_;
  const std::function<void(PeerId)>& run_peer_;
  std::function<OverheadBudget*()> find_first_hop_;
  Timer timer_;
  std::array<Queue, kPurposeCount> queues_;
  absl::flat_hash_map<PeerId, std::array<bool, kPurposeCount>> waiting_purposes_;  // Has each peer of the link.
  std::optional<std::pair<PeerId, OverheadPurpose>> granted_turn_;
  std::size_t remote_peer_count_ = 0;
  std::size_t heard_node_count_ = 0;
  unsigned connection_count_ = 0;  // Of those that this node has opened while it connects on demand.
  double queue_delay_;             // In seconds.
  Duration min_round_trip_ = Duration::max();
  // Multipoint only: the bytes that all nodes have sent beyond the channel's budget, as of channel_time_.
  double channel_debt_ = 0;
  std::uint64_t channel_bytes_ = 0;
  TimePoint channel_time_;
};

}  // namespace kestrel
