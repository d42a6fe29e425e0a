// The states are "holding", "warning" and "failing". P2 and P4 are "enforced": the engine discards what would break
// them. P2 is "warning" after a stall of the host, which the engine cannot prevent.
#include <fmt/core.h>

#include <algorithm>

#include "api/snapshot.hpp"

namespace kestrel {
namespace {

constexpr double kStoreWarningFraction = 0.9;

struct Standing {
  std::string_view state;
  std::string summary;
};

std::uint64_t count_drops(const EngineStatus& engine, DropReason reason) {
  std::uint64_t count = 0;
  for (const ClassCounters& counters : engine.classes) count += counters.dropped_packets[to_index(reason)];
  return count;
}

Standing assess_commands(const Snapshot& snapshot) {
  const EngineStatus& engine = snapshot.engine;
  const std::size_t idle_count = std::ranges::count_if(engine.peers, &PeerStatus::is_idle);
  const std::size_t peer_count = engine.peers.size() - idle_count;
  if (engine.peers.empty()) return {"warning", "no peer is configured"};
  const std::size_t holding_count =
      std::ranges::count_if(engine.peers, [&](const PeerStatus& peer) { return snapshot.holds_command_promise(peer); });
  if (holding_count == peer_count) {
    if (snapshot.fleet->has_recent_host_drops[to_index(HostDrop::kCommandQueue)]) {
      return {"failing", "commands overflow the tunnel's queue"};
    }
    const std::size_t suspect_count = std::ranges::count_if(
        engine.peers, [&](const PeerStatus& peer) { return snapshot.get_verdict(peer).is_suspect; });
    if (suspect_count == 0) {
      return {"holding", idle_count == 0 ? "holds for every peer" : "holds for every peer that is not idle"};
    }
    return {"warning", fmt::format("over 0.1% of recent commands to {} of {} peers missed", suspect_count, peer_count)};
  }
  const std::size_t connected_count = std::ranges::count_if(
      engine.peers, [&](const PeerStatus& peer) { return snapshot.get_contact(peer) == Contact::kConnected; });
  return {"failing", fmt::format("cannot hold for {} of {} peers ({} unreachable, {} on inadequate links)",
                                 peer_count - holding_count, peer_count, peer_count - connected_count,
                                 connected_count - holding_count)};
}

Standing assess_deadlines(const Snapshot& snapshot) {
  std::string summary =
      fmt::format("packets discarded instead of delivered late: {}", count_drops(snapshot.engine, DropReason::kLate));
  std::uint64_t unverified_count = 0;
  for (const ClassCounters& counters : snapshot.engine.classes) unverified_count += counters.age_unverified_packets;
  if (unverified_count > 0) {
    summary +=
        fmt::format("; age unverified, so late if the measured delay was Kestrel's own queue: {}", unverified_count);
  }
  if (const std::uint64_t count = snapshot.fleet->late_write_count; count > 0) {
    summary += fmt::format("; possibly late because this host stalled: {}", count);
  }
  return {snapshot.fleet->has_recent_late_writes ? "warning" : "enforced", std::move(summary)};
}

Standing assess_bulk(const BulkStatus& bulk) {
  if (!bulk.is_available) {
    return {"failing", "the store is unavailable" + (bulk.last_error.empty() ? "" : ": " + bulk.last_error)};
  }
  if (bulk.lost_count > 0) {
    return {"failing", fmt::format("messages lost with a damaged or deleted store: at least {}; "
                                   "`kestrel bulk purge --lost` clears this report",
                                   bulk.lost_count)};
  }
  if (bulk.counters.corrupt_store_count > 0) return {"warning", "the store was damaged and has been repaired"};
  if (std::ranges::any_of(bulk.peers, &BulkPeerStatus::is_inbox_closed)) {
    return {"warning", "an inbox is closed until its peer answers"};
  }
  if (bulk.is_disk_full) return {"warning", "the disk is full, so new messages are refused"};
  if (bulk.usage.expired.count > 0) {
    return {"warning", fmt::format("expired messages held: {}; run `kestrel bulk retry` or `kestrel bulk purge`",
                                   bulk.usage.expired.count)};
  }
  if (bulk.outbox_fill_ratio >= kStoreWarningFraction) {
    return {"warning", "the store is near max_bytes, where new messages are refused"};
  }
  return {"holding", fmt::format("messages awaiting delivery: {}", bulk.usage.stored.count)};
}

Standing assess_restarts(const EngineStatus& engine) {
  return {"enforced", fmt::format("packets discarded for absent or restarted peers: {}",
                                  count_drops(engine, DropReason::kNoSession))};
}

Json encode_promise(std::string_view id, std::string_view name, const Standing& standing) {
  return {{"id", id}, {"name", name}, {"state", standing.state}, {"summary", standing.summary}};
}

}  // namespace

Json encode_promises(const Snapshot& snapshot) {
  return Json::array({encode_promise("P1", "commands on time", assess_commands(snapshot)),
                      encode_promise("P2", "never late", assess_deadlines(snapshot)),
                      encode_promise("P3", "bulk exactly once", assess_bulk(snapshot.bulk)),
                      encode_promise("P4", "nothing stale", assess_restarts(snapshot.engine))});
}

}  // namespace kestrel
