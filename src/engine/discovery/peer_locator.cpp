#include "engine/discovery/peer_locator.hpp"

#include <bit>

namespace kestrel {
namespace {

constexpr std::size_t kMaxLookupCount = 64;
constexpr std::size_t kMaxHeldPacketCount = 8;
constexpr Duration kLookupLifetime = 3s;  // After the last demand.
constexpr Duration kMinQueryInterval = 150ms;
constexpr Duration kMaxQueryInterval = 2s;
// A scan of the overlay's addresses must not fill the mesh with broadcasts.
constexpr double kQueryRateHz = 10;
constexpr double kRadioQueryRateHz = 2;
constexpr Duration kQueryCredit = 4s;
constexpr std::size_t kAskedNeighborCount = 2;
constexpr unsigned kMaxSearchPeriod = 6;  // In attempts.

}  // namespace

PeerLocator::PeerLocator(DiscoveryContext& context, Announcer& announcer, DirectoryService& directory,
                         PacketHandler release_packet)
    : context_(context),
      announcer_(announcer),
      directory_(directory),
      release_packet_(std::move(release_packet)),
      query_budget_(kQueryRateHz, kQueryCredit),
      radio_budget_(kRadioQueryRateHz, 0s),
      timer_(context.node.timers, [this] { review_lookups(); }) {}

PeerLocator::~PeerLocator() {
  for (const auto& [query, lookup] : lookups_) {
    for (const auto& [handle_end, end_time] : lookup.waiters) handle_end();
  }
}

PeerLocator::Lookup& PeerLocator::prolong_lookup(const PeerQuery& query) {
  if (lookups_.size() == kMaxLookupCount && !lookups_.contains(query)) {
    const auto oldest =
        std::ranges::min_element(lookups_, {}, [](const auto& entry) { return entry.second.demand_time; });
    finish_lookup(lookups_.extract(oldest).mapped());
  }
  const auto [entry, is_new] = lookups_.try_emplace(query);
  entry->second.demand_time = context_.node.now;
  if (is_new) timer_.schedule(context_.node.now);
  return entry->second;
}

void PeerLocator::look_up_peer(const PeerQuery& query, std::function<void()> handle_end) {
  prolong_lookup(query).waiters.emplace_back(std::move(handle_end), context_.node.now + kLookupLifetime);
}

void PeerLocator::hold_packet(const IpAddress& destination, ByteView packet, TimePoint ingress_time, bool is_command) {
  Lookup& lookup = prolong_lookup(destination);
  lookup.has_command |= is_command;
  auto& packets = lookup.packets;
  packets.emplace_back(copy_bytes(packet), ingress_time);
  // A packet that has waited for longer than a look-up takes would be stale.
  while (packets.size() > kMaxHeldPacketCount || packets.front().second < ingress_time - kLookupLifetime) {
    release_packet_(packets.front().first, packets.front().second);
    packets.pop_front();
  }
}

void PeerLocator::release_resolved_packets(const IpAddress& destination) {
  const auto entry = lookups_.find(destination);
  if (entry == lookups_.end() || !entry->second.is_resolved) return;
  for (const auto& [packet, ingress_time] : std::exchange(entry->second.packets, {})) {
    release_packet_(packet, ingress_time);
  }
}

bool PeerLocator::send_queries(const PeerQuery& query, bool is_urgent, bool is_first) {
  const TimePoint now = context_.node.now;
  // The search for further paths leaves half of the budget to the peers that have none.
  if (query_budget_.get_ready_time() > now - (is_urgent ? 0us : kQueryCredit / 2)) return false;
  query_budget_.add_bytes(1, now);
  const bool has_listener = announcer_.broadcast_query(query, is_urgent && radio_budget_.try_add_bytes(1, now));
  // A neighbor answers the broadcast itself, which spares the posts.
  if (!is_first || !has_listener) directory_.send_lookup(query, is_urgent ? kAskedNeighborCount : 0);
  return true;
}

void PeerLocator::handle_admission(const Member& member) {
  for (auto& [query, lookup] : lookups_) {
    if (!matches_query(member, query)) continue;
    lookup.is_resolved = true;
    timer_.schedule(context_.node.now);
  }
}

void PeerLocator::finish_lookup(const Lookup& lookup) {
  for (const auto& [packet, ingress_time] : lookup.packets) release_packet_(packet, ingress_time);
  for (const auto& [handle_end, end_time] : lookup.waiters) handle_end();
}

void PeerLocator::review_lookups() {
  const TimePoint now = context_.node.now;
  std::vector<std::pair<const PeerQuery, Lookup>*> due_entries;
  for (auto entry = lookups_.begin(); entry != lookups_.end();) {
    Lookup& lookup = entry->second;
    if (lookup.is_resolved || now >= lookup.demand_time + kLookupLifetime) {
      finish_lookup(lookups_.extract(entry++).mapped());
      continue;
    }
    for (; !lookup.waiters.empty() && lookup.waiters.front().second <= now; lookup.waiters.pop_front()) {
      lookup.waiters.front().first();
    }
    if (!lookup.has_command && announcer_.awaits_first_turn()) {
      lookup.demand_time = now;
      lookup.query_time = now + kMinQueryInterval;
    }
    if (lookup.query_time <= now) due_entries.push_back(&*entry);
    ++entry;
  }
  // A program that waits for an answer sends again, and a scan moves on.
  std::ranges::sort(due_entries, std::greater(), [](const auto* entry) {
    return std::tuple(entry->second.has_command, entry->second.packets.size() + entry->second.waiters.size(),
                      entry->second.demand_time, entry->first);
  });
  for (auto* entry : due_entries) {
    Lookup& lookup = entry->second;
    if (send_queries(entry->first, true, lookup.attempt_count == 0)) {
      // A search may cross the whole mesh, so it follows the cheap attempts, and is rarer.
      const unsigned count = lookup.attempt_count++;
      if (count > 1 && (std::has_single_bit(count) || count % kMaxSearchPeriod == 0)) {
        directory_.start_search(entry->first);
      }
      lookup.interval = std::clamp(lookup.interval + lookup.interval / 4, kMinQueryInterval, kMaxQueryInterval);
    }
    lookup.query_time = now + std::max(lookup.interval, kMinQueryInterval);
  }
  for (const auto& [query, lookup] : lookups_) {
    const TimePoint end_time =
        lookup.waiters.empty() ? lookup.demand_time + kLookupLifetime : lookup.waiters.front().second;
    timer_.schedule(std::min(lookup.query_time, end_time));
  }
}

}  // namespace kestrel
