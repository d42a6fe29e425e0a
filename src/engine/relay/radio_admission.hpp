// Limits how many pairs of nodes are offered a route over one serial radio.
//
// Each pair expects the radio's whole rate. Beyond a few, their probes alone fill it and no pair gets anything.
#pragma once

#include <map>

#include "engine/link/link.hpp"
#include "engine/relay/relay_message.hpp"

namespace kestrel {

class RadioAdmission {
 public:
  using NodePair = std::pair<NodeTag, NodeTag>;

  // Returns true if `pair` may use `link`. Pairs without commands do not keep out a pair that has them.
  bool admit_pair(const Link& link, NodePair pair, bool has_commands, TimePoint now) {
    if (!link.is_serial()) return true;
    std::vector<Lease>& leases = leases_[link.get_id()];
    std::erase_if(leases, [&](const Lease& lease) { return now - lease.time > kLeaseDuration; });
    if (renew_lease(link, pair, now)) return true;
    const auto count =
        std::ranges::count_if(leases, [&](const Lease& lease) { return lease.has_commands || !has_commands; });
    if (static_cast<double>(count + 1) > std::max(1.0, link.get_settings().rate_kbit / kRatePerPairKbit)) return false;
    leases.push_back({sort_pair(pair), now, has_commands});
    return true;
  }

  // Returns false if `pair` has no lease on `link`.
  bool renew_lease(const Link& link, NodePair pair, TimePoint now) {
    if (!link.is_serial()) return false;
    std::vector<Lease>& leases = leases_[link.get_id()];
    const auto lease = std::ranges::find(leases, sort_pair(pair), &Lease::pair);
    if (lease != leases.end()) lease->time = now;
    return lease != leases.end();
  }

 private:
  static constexpr Duration kLeaseDuration = 4s;
  // Manual control with one repeat of each command.
  static constexpr double kRatePerPairKbit = 48;

  struct Lease {
    NodePair pair;
    TimePoint time;
    bool has_commands = false;
  };

  static NodePair sort_pair(NodePair pair) { return std::minmax(pair.first, pair.second); }

  std::map<LinkId, std::vector<Lease>> leases_;
};

}  // namespace kestrel
