// The one path from any group packet to the host, whether it came on a tree, from a hub or as a unicast copy.
//
// The primary shard resolves the origin, checks the source address and drops duplicates, so no decision depends on a
// PeerId or on the shard that owns one. The origin's shard then writes the packet, and the sender's counts it.
#pragma once

#include "engine/group/duplicate_filter.hpp"
#include "engine/node/peer.hpp"
#include "engine/node/route_table.hpp"

namespace kestrel {

// The peer of a Delivery whose origin has a certificate that this node has not seen.
inline constexpr PeerId kUnknownPeer{UINT32_MAX};

class GroupDelivery {
 public:
  struct Packet {
    Delivery delivery;  // Its peer is set from `sender`.
    NodeTag sender{};   // The origin, or a hub.
    bool is_unordered = false;
    bool is_unicast_copy = false;   // It came on an IP flow of the sender's session, and not along the trees.
    TimePoint likely_ingress_time;  // Only for a unicast copy.
  };
  struct Callbacks {
    // Returns true if a certified node that is not a peer could have the address, whose route is the second argument.
    std::function<bool(const IpAddress&, const RouteTable::Route*)> may_be_stranger;
    // Writes a packet to the host, or returns why it does not. The last argument is true if it came from its origin.
    std::function<std::optional<DropReason>(const Delivery&, const PacketInfo&, bool)> write_packet;
  };

  GroupDelivery(NodeContext& node, const PeerList& peers, RouteTable& routes, Callbacks callbacks);

  // Call on the shard of `state`'s peer.
  void add_unicast_copy(const ConnectionState& state, const Delivery& delivery);
  // Call on any shard. Counts the packet as delivered or dropped.
  void add_packet(const Packet& packet);

 private:
  struct HeldPacket {
    Packet packet;
    Bytes bytes;
    TimePoint timeout;
  };

  [[nodiscard]] Peer* find_peer(PeerId id) const;
  [[nodiscard]] PeerId find_sender(const Packet& packet) const;
  // Calls `action` with the GroupDelivery of `shard_index` and a packet that is valid there.
  template <typename Action>
  void run_on_shard(std::size_t shard_index, const Packet& packet, Action action);
  [[nodiscard]] std::size_t get_shard_index(PeerId peer) const;

  void receive_packet(Packet packet);
  void look_up_sender(const Packet& packet);
  // Returns the origin, or nothing if the sender may not use the packet's source address.
  std::optional<PeerId> resolve_origin(const Packet& packet, const FlowKey& key);
  // Returns false, and neither delivers nor counts the packet, if `resolve_origin` refuses it and it `may_wait`.
  bool try_deliver_packet(const Packet& packet, bool may_wait);
  void release_held_packets(std::vector<HeldPacket>& packets);
  void review_held_packets();
  void write_packet(const Packet& packet, PeerId origin);
  void finish_packet(const Packet& packet, std::optional<DropReason> reason);
  void count_packet(const Packet& packet, std::optional<DropReason> reason);

  NodeContext& node_;
  const PeerList& peers_;
  RouteTable& routes_;
  Callbacks callbacks_;
  DuplicateFilter duplicates_;
  std::map<NodeTag, std::vector<HeldPacket>> held_packets_;  // They wait for their sender's certificate.
  Timer timer_;
};

}  // namespace kestrel
