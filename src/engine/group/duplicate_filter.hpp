// Merges the group packets of a LAN that several peers serve, each of which may forward every packet.
#pragma once

#include <deque>
#include <map>

#include "base/time.hpp"
#include "traffic/ip_packet.hpp"

namespace kestrel {

// Longer than a packet of any class takes through the fleet with the default deadlines.
inline constexpr Duration kMaxCopyDelay = 7s;

// Covers the addresses, ports and payload, which forwarding does not change.
std::size_t hash_datagram(const PacketInfo& info);

class DuplicateFilter {
 public:
  // `peer_index` identifies the forwarding peer among those that serve the packet's source. Returns false if another
  // peer's copy has been delivered, or if a later packet of the source may have been.
  bool admit_packet(const PacketInfo& info, std::size_t peer_index, TimePoint now);

 private:
  struct DeliveredPacket {
    std::size_t hash = 0;
    TimePoint time;
    std::uint64_t peer_mask = 0;  // The peers whose copies have arrived.
  };

  std::map<std::pair<IpAddress, IpAddress>, std::deque<DeliveredPacket>> packets_;  // By source and group.
  TimePoint cleanup_time_ = kDistantPast;
};

}  // namespace kestrel
