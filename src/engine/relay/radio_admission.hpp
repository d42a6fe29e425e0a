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

  // Returns true if `pair` may use `link`, and starts or renews its lease. Pairs without commands do not keep out a
  // pair that has them.
  bool admit_pair(const Link& link, NodePair pair, bool has_commands, TimePoint now) {
    if (!link.is_serial()) return true;
    std::vector<Lease>& leases = find_radio(link, now).leases;
    auto lease = std::ranges::find(leases, sort_pair(pair), &Lease::pair);
    if (lease == leases.end()) {
      const auto count = std::ranges::count_if(
          leases, [&](const Lease& other) { return !has_commands || now - other.command_time <= kLeaseDuration; });
      if (static_cast<double>(count + 1) > std::max(1.0, link.get_settings().rate_kbit / kRatePerPairKbit)) {
        return false;
      }
      lease = leases.insert(lease, {sort_pair(pair)});
    }
    lease->time = now;
    if (has_commands) lease->command_time = now;
    return true;
  }

  // Returns false if a frame of `pair` is to be dropped. Only data renews a lease, so an idle route does not hold the
  // radio. `data_class` is unset for probes and reports, which are limited for pairs without a lease while another has
  // one.
  bool admit_frame(const Link& link, NodePair pair, std::optional<TrafficClass> data_class, TimePoint now) {
    if (data_class) {
      admit_pair(link, pair, data_class == TrafficClass::kCommand, now);
      return true;
    }
    Radio& radio = find_radio(link, now);
    return radio.leases.empty() || std::ranges::count(radio.leases, sort_pair(pair), &Lease::pair) > 0 ||
           radio.idle_frames.try_add_bytes(1, now);
  }

 private:
  static constexpr Duration kLeaseDuration = 4s;
  // Manual control with one repeat of each command.
  static constexpr double kRatePerPairKbit = 48;

  struct Lease {
    NodePair pair;
    TimePoint time;
    TimePoint command_time = kDistantPast;
  };
  struct Radio {
    std::vector<Lease> leases;
    Pacer idle_frames{8, 1s};  // About 4 kbit/s.
  };

  static NodePair sort_pair(NodePair pair) { return std::minmax(pair.first, pair.second); }

  Radio& find_radio(const Link& link, TimePoint now) {
    Radio& radio = radios_[link.get_id()];
    std::erase_if(radio.leases, [&](const Lease& lease) { return now - lease.time > kLeaseDuration; });
    return radio;
  }

  std::map<LinkId, Radio> radios_;
};

}  // namespace kestrel
