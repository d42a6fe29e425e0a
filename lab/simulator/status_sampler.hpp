// Reads what the daemons' status would show: each sender's verdict on its commands, for the status checker, and the
// age that each receiver guarantees.
#pragma once

#include <deque>

#include "fleet/command_monitor.hpp"
#include "lab/experiment.hpp"
#include "simulator/simulated_host.hpp"

namespace kestrel::lab {

class StatusSampler {
 public:
  StatusSampler(const Topology& topology, EventQueue& queue, const std::deque<SimulatedHost>& hosts,
                Experiment& experiment);

  void start_sampling() { schedule_sample(0s); }
  // The daemon of `node` is delivering a packet of this age.
  void check_age(const Stream& stream, NodeIndex node, Duration age);
  void add_results(Report& report) const;

 private:
  struct Guarantee {
    LabTime time = -kEndOfTime;
    Duration age{};
  };

  [[nodiscard]] PeerStatus read_peer_status(NodeIndex node, NodeIndex peer) const;
  void schedule_sample(LabTime time);
  void sample_pair(NodeIndex source, NodeIndex destination, CommandMonitor& monitor);

  const Topology& topology_;
  EventQueue& queue_;
  const std::deque<SimulatedHost>& hosts_;
  Experiment& experiment_;
  std::map<std::pair<NodeIndex, NodeIndex>, CommandMonitor> monitors_;  // For each pair with unicast commands.
  std::vector<Guarantee> guarantees_;                                   // By stream: the last one that was read.
  std::uint64_t false_age_count_ = 0;
  std::string first_false_age_;
};

}  // namespace kestrel::lab
