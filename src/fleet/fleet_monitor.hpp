// Watches this node and its peers: sends this node's summaries, and keeps the view of the fleet and its problems.
#pragma once

#include "fleet/node_views.hpp"
#include "fleet/problem_tracker.hpp"
#include "fleet/role_filter.hpp"
#include "fleet/route_monitor.hpp"

namespace kestrel {

struct FleetSample {
  EngineStatus engine;  // With its peers.
  RefusedPackets refused_packets;
  HostDropCounts host_drops{};
  TimePoint time;
  WallTime wall_time = 0;
};

class FleetMonitor {
 public:
  FleetMonitor(const DocumentSync& sync, SummaryExchange& summaries, const MeteredUsage& usage, EventLog& log,
               TimePoint now)
      : sync_(sync), summaries_(summaries), usage_(usage), tracker_(log, now), start_time_(now) {}

  // Sets the nodes and the host drops of `status`, and reads its other fields. `command_deadline` is the configured
  // one.
  void add_sample(const FleetSample& sample, Duration command_deadline, const SharedPrefixes& shared_prefixes,
                  FleetStatus& status);

 private:
  struct PeerMonitors {
    CommandMonitor commands;
    StreamMonitor streams;
    CommandVerdict verdict;
    TimePoint disconnect_time = kNever;
    bool is_video_over_allowance = false;
    TimePoint stream_time = kDistantPast;  // When this node last had a stream to the peer.
  };

  void update_peers(const FleetSample& sample, Duration command_deadline);
  NodeSummary create_local_summary(const FleetSample& sample, const FleetStatus& status);
  void publish_summaries(const FleetSample& sample, const NodeSummary& local_summary, bool is_watching);
  [[nodiscard]] NodeView create_view(const PeerStatus& peer, const NodeView& local_view, TimePoint now) const;

  const DocumentSync& sync_;
  SummaryExchange& summaries_;
  const MeteredUsage& usage_;
  ProblemTracker tracker_;
  RouteMonitor routes_;
  TimePoint start_time_;
  std::map<std::string, PeerMonitors> peers_;
  CounterActivity refusals_;
  std::array<CounterActivity, kHostDropNames.size()> host_drops_;
};

}  // namespace kestrel
