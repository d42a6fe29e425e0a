// Sends the commands, video and default traffic of a group to each member of one shard, as ordinary unicast flows.
#pragma once

#include "engine/group/fan_out_limiter.hpp"
#include "engine/node/peer.hpp"

namespace kestrel {

class MemberFanOut {
 public:
  MemberFanOut(NodeContext& node, const PeerList& peers) : node_(node), peers_(peers) {}

  // `members` may belong to any shard. Counts the copies that it drops.
  void send_copies(const std::vector<PeerId>& members, ByteView packet, const PacketInfo& info,
                   const Classification& classification, TimePoint ingress_time, bool has_common_limit);

 private:
  // Returns the peers among `members` that may get a copy of `size` bytes.
  std::vector<Peer*> admit_members(const std::vector<Peer*>& members, const Classification& classification,
                                   std::size_t size);

  NodeContext& node_;
  const PeerList& peers_;
  std::array<FanOutLimiter, kClassCount> limiters_;
};

}  // namespace kestrel
