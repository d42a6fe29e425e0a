// Refuses packets to this node's command ports unless a pilot sent them.
#pragma once

#include <map>

#include "engine/settings.hpp"
#include "fleet/roster.hpp"

namespace kestrel {

struct RefusedPackets {
  std::uint64_t count = 0;
  IpAddress last_source;
};

class RoleFilter {
 public:
  // Allows every packet.
  RoleFilter() = default;
  // `roster` may be null.
  RoleFilter(const Roster* roster, const EngineSettings& settings);

  // For a packet that the engine delivers. The engine has checked that the longest prefix which holds its source
  // belongs to the sending peer. Returns the source if the packet is refused.
  [[nodiscard]] std::optional<IpAddress> check_packet(ByteView packet) const;

 private:
  std::vector<PortRange> ports_;
  std::set<std::uint8_t, std::greater<>> prefix_lengths_;
  std::map<IpPrefix, bool> is_pilot_by_prefix_;  // True only if every peer that lists the prefix is a pilot.
};

}  // namespace kestrel
