// The current conditions and faults of one medium, as its events have left them.
#pragma once

#include <set>

#include "lab/scenario.hpp"

namespace kestrel::lab {

enum class Direction : std::uint8_t { kTx, kRx };

// One direction between two nodes on one medium.
struct PathTruth {
  bool is_up = false;
  bool is_moving = false;  // It is up, has a rate above 0, and is not held or stalled.
  double min_delay_ms = 0;
  double max_delay_ms = 0;   // With jitter, retry delays, the wait for a time slot and any foreign queue.
  double loss = 0;           // After retries.
  double attempt_count = 1;  // The mean for each packet, on the hop that has the most.
  double rate_kbit = 0;
};

class MediumState {
 public:
  struct Side {
    Conditions conditions;
    std::array<std::uint64_t, kConditionCount> versions{};  // The number of the event that last set each condition.
    double foreign_wait_ms = 0;                             // Behind traffic outside the tunnel.
    bool is_down = false;
    bool is_held = false;
    LabTime last_cut_time = -kEndOfTime;  // Packets that were sent up to this time are dropped.
  };

  struct Member {
    std::array<Side, 2> sides;  // By Direction.
    bool is_wired = false;
    bool is_behind_nat = false;
    bool is_unplugged = false;
    bool is_port_stalled = false;
    bool has_blocked_ports = false;
  };

  MediumState(const MediumSpec& spec, std::size_t node_count);

  void apply_event(const EventSpec& event, LabTime now);
  // Sets `condition` on each side of `node` on which the event numbered `version` set it last. Returns false if there
  // is no such side.
  bool apply_trace_value(NodeIndex node, std::uint64_t version, Condition condition, double value);
  void set_foreign_wait(NodeIndex node, Direction direction, double wait_ms) {
    members_[node].sides[to_index(direction)].foreign_wait_ms = wait_ms;
  }
  // `neighbors` has, by node, the members within MediumSpec::range_m.
  void set_neighbors(std::vector<NodeList> neighbors) { neighbors_ = std::move(neighbors); }
  // Returns to the declared parameters, with no faults and no limit on the distance.
  void restore_defaults();

  // The number of the last event.
  [[nodiscard]] std::uint64_t get_version() const { return version_; }
  [[nodiscard]] const MediumSpec& get_spec() const { return *spec_; }
  [[nodiscard]] const Member& get_member(NodeIndex node) const { return members_[node]; }
  [[nodiscard]] const Side& get_side(NodeIndex node, Direction direction) const {
    return members_[node].sides[to_index(direction)];
  }

  // For a shared or serial medium, where the newer setting of the two ends applies, but the lower rate scale.
  [[nodiscard]] Conditions merge_conditions(NodeIndex source, NodeIndex destination) const;
  [[nodiscard]] bool is_cut(NodeIndex node, Direction direction) const;
  [[nodiscard]] bool is_held(NodeIndex source, NodeIndex destination) const;
  // A superset of the members that `node` reaches in one hop. It may include `node`.
  [[nodiscard]] const NodeList& list_candidates(NodeIndex node) const;
  [[nodiscard]] bool is_in_range(NodeIndex source, NodeIndex destination) const;
  // Whether the two nodes hear each other, and neither end has been cut since `send_time`.
  [[nodiscard]] bool can_deliver(NodeIndex source, NodeIndex destination, LabTime send_time = kEndOfTime) const;
  // Requires that the medium has a link between the two nodes.
  [[nodiscard]] PathTruth describe_path(NodeIndex source, NodeIndex destination) const;
  // The share of members, wired ones aside, that can send and receive.
  [[nodiscard]] double compute_working_ratio() const;

 private:
  void apply_to_side(const EventSpec& event, Side& side, LabTime now) const;

  const MediumSpec* spec_;
  std::vector<Member> members_;      // By node.
  NodeList public_members_;          // Those that are not behind NAT.
  std::vector<NodeList> neighbors_;  // By node. Empty if the distance has no limit.
  std::set<std::pair<NodeIndex, NodeIndex>> blocked_pairs_;
  std::uint64_t version_ = 0;
};

}  // namespace kestrel::lab
