// Merges the copies of a group's flow that several nodes deliver: the gateways of one LAN, or a sender and its hub.
#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/container/node_hash_map.h>

#include <deque>

#include "engine/status.hpp"
#include "traffic/ip_packet.hpp"

namespace kestrel {

// Longer than a packet of any class takes through the fleet with the default deadlines.
inline constexpr Duration kMaxCopyDelay = 7s;

// Covers the addresses, ports and payload, which forwarding does not change.
std::size_t hash_datagram(const PacketInfo& info);

class DuplicateFilter {
 public:
  struct Copy {
    NodeTag sender{};  // The origin, or the hub that has sent the copy.
    TrafficClass traffic_class{};
    TimePoint ingress_time;     // No later than the true one. Real-time classes only.
    bool is_unordered = false;  // The packet is still due after later ones of its flow.
  };

  // Returns kSuperseded if another sender's copy has been delivered, or if a later packet of the flow may have been,
  // and kPoliced if the table of flows is full. Equal datagrams of one sender are all admitted.
  std::optional<DropReason> admit_packet(const PacketInfo& info, const Copy& copy, TimePoint now);

 private:
  struct DeliveredPacket {
    std::size_t hash = 0;
    TimePoint time;
    std::uint64_t sender_mask = 0;  // By index in `senders`: those whose copies have arrived.
  };
  struct Flow {
    absl::InlinedVector<NodeTag, 2> senders;
    std::deque<DeliveredPacket> packets;  // Never empty.
    TrafficClass traffic_class{};         // Of the last of them.
  };

  static std::uint64_t register_sender(Flow& flow, NodeTag sender);
  static bool match_copy(Flow& flow, std::size_t hash, const Copy& copy, std::uint64_t sender_bit);
  static bool follows_last_packet(const Flow& flow, const Copy& copy, std::uint64_t sender_bit, TimePoint now);

  absl::node_hash_map<std::size_t, Flow> flows_;  // By the hash of the addresses, the ports and the DSCP.
  TimePoint cleanup_time_ = kDistantPast;
};

}  // namespace kestrel
