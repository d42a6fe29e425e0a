// Applies `join` and `revoke` events, and measures how long each takes to show in the real-time traffic.
//
// With configured peers, each event edits and reloads every peer of its nodes. With certificates, a join edits nothing,
// and a revocation gives a policy to the first post that is not revoked, or else to the first such node.
#pragma once

#include "lab/report.hpp"
#include "lab/testbed.hpp"

namespace kestrel::lab {

class Membership {
 public:
  Membership(const Topology& topology, Testbed& testbed);

  // Call before the daemons of `nodes` start. A node that has joined before is ignored.
  void add_nodes(const NodeList& nodes, LabTime now);
  void revoke_nodes(const NodeList& nodes, LabTime now);
  void record_delivery(NodeIndex source, NodeIndex destination, LabTime send_time, LabTime arrival_time);
  void add_metrics(Metrics& metrics) const;

 private:
  struct Join {
    LabTime start_time;
    // Of the first delivery. Each is `start_time` if the node has no stream in that direction.
    LabTime outbound_time;
    LabTime inbound_time;
  };

  void apply_policy();
  void edit_peers(const NodeList& changed_nodes);

  const Topology& topology_;
  Testbed& testbed_;
  NodeList unlisted_nodes_;
  std::map<NodeIndex, Join> joins_;
  std::map<NodeIndex, LabTime> revocation_times_;
  Duration max_revocation_delay_{};
  std::size_t max_edit_count_ = 0;
};

}  // namespace kestrel::lab
