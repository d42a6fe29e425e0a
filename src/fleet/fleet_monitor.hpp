// Derives each peer's state and the node's problems from samples of the engine's status. It reads no clock.
#pragma once

#include "fleet/summary_monitor.hpp"

namespace kestrel {

struct FleetSample {
  EngineStatus engine;  // With its peers.
  HostDropCounts host_drops{};
  std::uint64_t late_write_count = 0;  // As in FleetStatus.
  Duration command_deadline = 80ms;    // The configured one.
  TimePoint time;
  LinkUsages link_usages;
};

// Returns the time from `sample` to the next one.
Duration get_sample_interval(const FleetSample& sample);

class FleetMonitor {
 public:
  FleetStatus add_sample(const FleetSample& sample);

 private:
  struct PeerMonitors {
    CommandMonitor commands;
    StreamMonitor streams;
    SummaryMonitor summaries;
    CounterActivity offered_commands;
    TimePoint disconnect_time = kNever;
  };

  ProblemTracker tracker_;
  std::map<std::string, PeerMonitors> peers_;
  std::array<CounterActivity, kHostDropNames.size()> host_drops_;
  CounterActivity late_writes_;
};

}  // namespace kestrel
