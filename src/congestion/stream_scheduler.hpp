// Chooses which video streams send their next group of pictures, within one budget.
//
// Streams are ranked by priority, and then by what they have recently received for their weight. A turn starts at the
// stream's keyframe and preempts lower ranks, whatever those report. Rates are in bytes per second on the wire. See
// journal/capacity-allocation.md.
#pragma once

#include <map>
#include <vector>

#include "congestion/tier.hpp"
#include "wire/records.hpp"

namespace kestrel {

class StreamScheduler {
 public:
  struct Totals {
    double load = 0;          // Of the streams that run or are about to.
    double standby_rate = 0;  // What would be added if the streams' private links failed.
    double max_rate = 0;
    double max_path_capacity = 0;
    std::size_t stream_count = 0;  // Of those that use the link or need it.
    std::size_t starved_count = 0;
    bool has_waiting_stream = false;
  };

  void handle_demand(PeerId peer, const DemandRecord& demand, TimePoint now);
  void update_grants(double budget, TimePoint now);

  [[nodiscard]] const Totals& get_totals() const { return totals_; }
  [[nodiscard]] std::vector<GrantRecord> list_grants(PeerId peer) const;

 private:
  struct Stream {
    DemandRecord demand;
    GrantRecord grant;
    TimePoint demand_time;
    TimePoint group_time;          // When its next group starts.
    TimePoint running_time;        // When it last ran with a grant.
    TimePoint stop_time = kNever;  // When a stream that preempted it needs its rate.
    double service_seconds = 0;    // What it recently used or was granted, in seconds of a mean stream of its weight.
    bool is_selected = false;
  };
  using Ranking = std::vector<Stream*>;

  void charge_service(double budget, TimePoint now);
  Ranking rank_streams(TimePoint now);
  static void select_streams(const Ranking& ranking, double budget, TimePoint now);
  // Deselects enough streams of lower rank for `successor` to fit, or none. Returns true in the first case.
  static bool try_preempt(const Stream& successor, const Ranking& ranking, double budget, TimePoint now);
  void issue_grants(const Ranking& ranking, double budget, TimePoint now);
  static void assign_fair_rates(const Ranking& ranking, double budget);

  std::map<std::pair<PeerId, FlowId>, Stream> streams_;
  Totals totals_;
  double mean_service_seconds_ = 0;
  TimePoint update_time_ = kDistantPast;
};

}  // namespace kestrel
