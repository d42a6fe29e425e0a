#include "engine/status.hpp"

#include <algorithm>

namespace kestrel {
namespace {

void add_counts(auto& totals, const auto& counts) {
  std::ranges::transform(totals, counts, totals.begin(), std::plus());
}

void add_counters(ClassCounters& totals, const ClassCounters& counters) {
  totals.offered_packets += counters.offered_packets;
  totals.offered_bytes += counters.offered_bytes;
  totals.acknowledged_packets += counters.acknowledged_packets;
  totals.delivered_packets += counters.delivered_packets;
  totals.age_unverified_packets += counters.age_unverified_packets;
  totals.delivered_bytes += counters.delivered_bytes;
  add_counts(totals.dropped_packets, counters.dropped_packets);
}

}  // namespace

void add_shard_status(EngineStatus& totals, const EngineStatus& shard) {
  for (std::size_t index = 0; index < kClassCount; ++index) add_counters(totals.classes[index], shard.classes[index]);
  add_counts(totals.rejected_frames, shard.rejected_frames);
  add_counts(totals.relay_drops, shard.relay_drops);
  for (const LinkStatus& link : shard.links) {
    const auto link_totals = std::ranges::find(totals.links, link.name, &LinkStatus::name);
    if (link_totals == totals.links.end()) continue;  // A reload came between the two snapshots.
    add_counts(link_totals->sent_bytes, link.sent_bytes);
    link_totals->received_bytes += link.received_bytes;
  }
}

}  // namespace kestrel
