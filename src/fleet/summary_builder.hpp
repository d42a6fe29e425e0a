// Makes this node's summaries from samples of its status, and tells how much each has changed. It reads no clock.
#pragma once

#include "fleet/status.hpp"

namespace kestrel {

// The arguments of Engine::publish_summary.
struct SummaryUpdate {
  std::string peer;
  Bytes summary;
  SummaryChange change = SummaryChange::kNone;
};

class SummaryBuilder {
 public:
  // `status` is derived from `engine`. A post gets the whole summary, and another peer only the streams sent to it.
  std::vector<SummaryUpdate> add_sample(const EngineStatus& engine, const FleetStatus& status, TimePoint now);

 private:
  // Of one item of the summary.
  struct History {
    void add_state(std::string new_state, TimePoint now);
    // Returns the last outage that has ended.
    PastOutage track_outage(bool is_active, bool is_total, StreamCause cause, TimePoint now);

    std::string state;
    TimePoint state_time = kNever;
    TimePoint outage_start_time = kNever;
    PastOutage outage;
    PastOutage past_outage;
    TimePoint past_outage_end_time;
    TimePoint sample_time;
  };

  enum class ItemKind : std::uint8_t { kLink, kCommands, kStream, kIncomingStream };

  History& update_history(ItemKind kind, std::string name, std::string state);
  void add_links(const EngineStatus& engine, const LinkUsages& usages, NodeSummary& summary);
  void add_peer(const PeerStatus& peer, const NodeView& node, NodeSummary& summary);

  TimePoint now_;
  std::map<std::pair<ItemKind, std::string>, History> histories_;
  std::map<std::string, NodeSummary> baselines_;  // By recipient: the summary with the last change.
};

}  // namespace kestrel
