// Which node of a standby pair gets this node's traffic.
#pragma once

#include <map>

#include "engine/status.hpp"
#include "fleet/summary.hpp"

namespace kestrel {

// Maps each prefix that several peers list to their names.
using SharedPrefixes = std::map<IpPrefix, std::vector<std::string>>;

SharedPrefixes list_shared_prefixes(const std::vector<PeerSettings>& peers);

class RouteMonitor {
 public:
  // Returns, for each prefix, the peer that was last offered over twice as many packets as any other that lists it.
  std::vector<RouteSummary> add_sample(const SharedPrefixes& prefixes, const std::vector<PeerStatus>& peers,
                                       TimePoint now);

 private:
  TimePoint window_start_time_ = kDistantPast;
  std::map<std::string, std::uint64_t> offered_counts_;  // At the start of the window.
  std::map<IpPrefix, std::string> peers_in_use_;
};

}  // namespace kestrel
