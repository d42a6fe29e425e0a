// Follows the summaries of one peer, and finds the problems that they report.
#pragma once

#include "fleet/problem_tracker.hpp"

namespace kestrel {

class SummaryMonitor {
 public:
  // Sets node.summary. Appends the outages that have ended without being reported in time to `past_problems`.
  void add_sample(const PeerStatus& peer, TimePoint now, NodeView& node, std::vector<PastProblem>& past_problems);

 private:
  // What the last summary showed of a link or a stream.
  struct SeenItem {
    std::uint64_t past_outage_number = 0;
    bool has_outage = false;
    bool was_total = false;  // In any summary during that outage.
  };

  // Returns at most one of a link and one of a stream. `gap` is the time since the previous summary.
  std::vector<PastProblem> list_unseen_outages(const std::string& node, const NodeSummary& summary, Duration gap);

  std::map<std::string, SeenItem> items_;
  std::shared_ptr<const Bytes> bytes_;
  std::shared_ptr<const NodeSummary> summary_;  // Null if `bytes_` is malformed.
  TimePoint publish_time_ = kNever;
  std::map<Topic, TimePoint> past_problem_ready_times_;
};

// Reports at most one problem of each kind, so that no peer can fill the event log. `node` is that of `peer`.
void report_summary_problems(const PeerStatus& peer, const NodeView& node, ProblemTracker& tracker);

}  // namespace kestrel
