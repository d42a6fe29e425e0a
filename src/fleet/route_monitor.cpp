#include "fleet/route_monitor.hpp"

namespace kestrel {
namespace {

// Holds a few reports of a vehicle that sends only its position.
constexpr Duration kWindow = 3s;

}  // namespace

SharedPrefixes list_shared_prefixes(const std::vector<PeerSettings>& peers) {
  SharedPrefixes prefixes;
  for (const PeerSettings& peer : peers) {
    for (const IpPrefix& prefix : peer.allowed_ips) prefixes[prefix].push_back(peer.name);
  }
  std::erase_if(prefixes, [](const auto& entry) { return entry.second.size() < 2; });
  return prefixes;
}

std::vector<RouteSummary> RouteMonitor::add_sample(const SharedPrefixes& prefixes, const std::vector<PeerStatus>& peers,
                                                   TimePoint now) {
  if (!prefixes.empty() && now - window_start_time_ >= kWindow) {
    window_start_time_ = now;
    auto old_counts = std::exchange(offered_counts_, {});
    for (const PeerStatus& peer : peers) {
      for (const ClassCounters& counters : peer.classes) offered_counts_[peer.name] += counters.offered_packets;
    }
    for (const auto& [prefix, names] : prefixes) {
      std::multimap<std::uint64_t, std::string_view, std::greater<>> names_by_count;
      for (const std::string& name : names) {
        names_by_count.emplace(offered_counts_[name] - std::min(offered_counts_[name], old_counts[name]), name);
      }
      const auto busiest = names_by_count.begin();
      if (busiest->first > 2 * std::next(busiest)->first) peers_in_use_[prefix] = busiest->second;
    }
  }
  std::erase_if(peers_in_use_, [&](const auto& entry) {
    const auto names = prefixes.find(entry.first);
    return names == prefixes.end() || std::ranges::count(names->second, entry.second) == 0;
  });
  std::vector<RouteSummary> routes;
  routes.reserve(peers_in_use_.size());
  for (const auto& [prefix, name] : peers_in_use_) routes.push_back({format_prefix(prefix), name});
  return routes;
}

}  // namespace kestrel
