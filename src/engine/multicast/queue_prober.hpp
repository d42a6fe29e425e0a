// Sends empty packets to one member after another, whose acknowledgements show the queue that group frames meet.
#pragma once

#include <set>

#include "engine/node/peer.hpp"

namespace kestrel {

class QueueProber {
 public:
  QueueProber(NodeContext& node, const PeerList& peers, Link& link)
      : node_(node), peers_(peers), link_(link), probe_count_(node.jitter.draw_integer() % (1 << 16)) {}

  // Call for each packet. `members` is not empty.
  void set_members(std::span<const PeerId> members, TrafficClass traffic_class);
  void add_sent_bytes(std::size_t byte_count) { unprobed_bytes_ += byte_count; }
  // Sends a probe if one is due, and returns its member.
  std::optional<PeerId> send_due_probe(TrafficClass traffic_class);

 private:
  [[nodiscard]] const PeerPath* find_path(PeerId member) const;
  void repeat_overdue_probes(std::span<const PeerId> members);

  NodeContext& node_;
  const PeerList& peers_;
  Link& link_;
  std::vector<PeerId> members_;               // Of the last packet.
  TimePoint full_probe_time_ = kDistantPast;  // When all paths of all members were last pinged.
  std::set<PeerId> awaited_members_;          // Their paths have neither acknowledged a probe nor failed.
  std::size_t probe_count_;                   // Starts at random, so that the senders probe different members.
  std::size_t unprobed_bytes_ = 0;
  TimePoint probe_time_ = kDistantPast;
};

}  // namespace kestrel
