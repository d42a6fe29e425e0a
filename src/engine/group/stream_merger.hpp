// Merges the copies of one sender's streams: each packet once, in order and before its deadline.
#pragma once

#include <set>

#include "engine/node/node_context.hpp"
#include "group/group_packet.hpp"

namespace kestrel {

class StreamMerger {
 public:
  // The second argument is true for a packet of an urgent stream.
  using DeliverFunction = std::function<void(const Delivery&, bool)>;

  StreamMerger(NodeContext& node, DeliverFunction deliver);

  // `delivery` holds the packet's times. Unless it `waits_for_gap`, the packets before it count as lost.
  void add_packet(const GroupPacket& packet, Delivery delivery, bool waits_for_gap);

 private:
  struct HeldPacket {
    Bytes bytes;
    Delivery delivery;
    TimePoint timeout;
  };
  struct Stream {
    std::uint64_t id = 0;
    std::uint64_t next_sequence = 0;
    TimePoint receive_time;
    std::map<std::uint64_t, HeldPacket> held_packets;
    std::set<std::uint64_t> delivered_sequences;  // Of an urgent stream, from `next_sequence` on.
  };

  // The stream that carries a flow. A sender that restarts continues the flow in a new stream.
  struct FlowOwner {
    std::uint64_t stream_id = 0;
    TimePoint start_time;  // Of the stream's first delivery.
    TimePoint delivery_time;
  };

  void add_urgent_packet(const GroupPacket& packet, Delivery delivery);
  // Returns false if a later stream may have delivered a packet of the same flow.
  bool claim_flow(std::uint64_t stream_id, const Delivery& delivery);
  void deliver_packet(Stream& stream, std::uint64_t sequence, const Delivery& delivery);
  // Delivers the held packets before `end`, and those that then follow without a gap.
  void release_packets(Stream& stream, std::uint64_t end);
  void end_due_waits();

  NodeContext& node_;
  DeliverFunction deliver_;
  std::map<std::uint64_t, Stream> streams_;
  std::map<std::tuple<FlowKey, TrafficClass>, FlowOwner> flow_owners_;
  std::size_t held_count_ = 0;
  Timer timer_;
  TimePoint retire_time_ = kDistantPast;
};

}  // namespace kestrel
