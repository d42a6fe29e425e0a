// Holds the unicast copies of voice and position packets until the GroupPacer of each member's link admits them.
#pragma once

#include "engine/multicast/group_pacer.hpp"

namespace kestrel {

// In bytes: the headers of a copy and of its acknowledgement.
inline constexpr std::size_t kCopyOverhead = 100;

void count_copy_drop(const ConnectionState& member, TrafficClass traffic_class, DropReason reason);

class CopyQueue {
 public:
  CopyQueue(NodeContext& node, const PeerList& peers, LoadDetector& load_detector)
      : node_(node), peers_(peers), load_detector_(load_detector), timer_(node.timers, [this] { send_due_copies(); }) {}

  // Sends `packet`, which belongs to the stream `stream_id`, to each of `members`. Unless it `is_paced`, it waits only
  // behind earlier packets. Counts the copies that it drops.
  void offer_copies(std::span<const PeerId> members, const ServicePacket& packet, std::uint64_t stream_id,
                    bool is_paced);

 private:
  struct Packet {
    ServicePacket service;  // Views `bytes`.
    Bytes bytes;
    std::uint64_t stream_id = 0;
    bool is_paced = false;
    TimePoint offer_time;
    Duration max_wait{};
  };
  using Queue = std::deque<std::shared_ptr<const Packet>>;
  // The members with waiting copies of one priority.
  using Queues = std::map<PeerId, Queue>;

  // Returns null if the copies for `member` are not paced.
  GroupPacer* find_pacer(PeerId member);
  // Sends or drops the first copy of `queue`. Returns false if it has to wait.
  bool serve_queue(PeerId member, Queue& queue);
  void send_due_copies();

  NodeContext& node_;
  const PeerList& peers_;
  LoadDetector& load_detector_;
  Timer timer_;
  std::map<LinkId, GroupPacer> pacers_;
  Queues urgent_queues_;
  Queues voice_queues_;
  Queues position_queues_;
  PeerId last_position_member_{};
};

}  // namespace kestrel
