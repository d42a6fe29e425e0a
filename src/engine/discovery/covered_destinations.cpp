#include "engine/discovery/covered_destinations.hpp"

#include <algorithm>

namespace kestrel {
namespace {

constexpr std::size_t kMaxDestinationCount = 1024;
constexpr Duration kDestinationLifetime = 120s;  // After the last packet to it.
constexpr Duration kFirstQueryDelay = 500ms;
// The same for an address that has answered, such as a viewer that reports every few seconds.
constexpr Duration kMinAnsweredSilence = 10s;
constexpr Duration kMaxQueryInterval = 60s;

}  // namespace

void CoveredDestinations::record_sent_packet(const IpAddress& destination, TimePoint now) {
  const Key key{destination.bytes, destination.is_ipv6};
  if (destinations_.size() >= kMaxDestinationCount && !destinations_.contains(key)) return;
  Destination& entry = destinations_[key];
  entry.send_time = now;
  entry.silence_start = std::min(entry.silence_start, now);
}

void CoveredDestinations::record_received_packet(const IpAddress& source) {
  const auto entry = destinations_.find(Key{source.bytes, source.is_ipv6});
  if (entry != destinations_.end()) entry->second = {.send_time = entry->second.send_time, .has_answered = true};
}

std::vector<CoveredDestinations::Query> CoveredDestinations::take_due_queries(TimePoint now) {
  // A full table must admit new destinations, so it keeps only those in use.
  const Duration lifetime = destinations_.size() >= kMaxDestinationCount ? kFirstQueryDelay : kDestinationLifetime;
  absl::erase_if(destinations_, [&](const auto& entry) { return now - entry.second.send_time > lifetime; });
  std::vector<Query> queries;
  for (auto& [key, entry] : destinations_) {
    if (entry.silence_start == kNever) continue;
    // The last packet of an exchange has no answer, so only a later one counts.
    if (entry.has_answered && entry.send_time - entry.silence_start < kMinAnsweredSilence) continue;
    const TimePoint due_time =
        entry.attempt_count == 0
            ? entry.silence_start + kFirstQueryDelay
            : entry.query_time + std::min(entry.query_time - entry.silence_start, kMaxQueryInterval);
    if (now < due_time || (entry.attempt_count > 1 && entry.send_time < entry.query_time)) continue;
    entry.query_time = now;
    queries.push_back({{key.first, key.second}, entry.attempt_count++});
  }
  std::ranges::sort(queries, {}, [](const Query& query) { return std::pair(query.attempt_count, query.address); });
  return queries;
}

}  // namespace kestrel
