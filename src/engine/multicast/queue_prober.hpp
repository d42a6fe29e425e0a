// Measures the queue that unacknowledged group frames meet on one link, with empty packets to one member after another.
#pragma once

#include <set>

#include "engine/node/peer.hpp"

namespace kestrel {

class QueueProber {
 public:
  QueueProber(NodeContext& node, const PeerList& peers, Link& link)
      : node_(node), peers_(peers), link_(link), probe_count_(node.jitter.draw_integer() % (1 << 16)) {}

  void add_sent_bytes(std::size_t byte_count) { unprobed_bytes_ += byte_count; }
  // Sends a probe to the next of `members` if one is due.
  void send_due_probe(std::span<const PeerId> members, TrafficClass traffic_class);
  // Returns the queue delay of the newest probe that was answered since the last call, or a lower bound if several are
  // overdue.
  std::optional<Duration> take_sample();

 private:
  struct Probe {
    PeerId member{};
    TimePoint send_time;
  };

  [[nodiscard]] const PeerPath* find_path(PeerId member) const;
  void repeat_overdue_probes(std::span<const PeerId> members);

  NodeContext& node_;
  const PeerList& peers_;
  Link& link_;
  TimePoint full_probe_time_ = kDistantPast;  // When all paths of all members were last pinged.
  std::set<PeerId> awaited_members_;          // Their paths have neither acknowledged a probe nor failed.
  std::size_t probe_count_;                   // Starts at random, so that the senders probe different members.
  std::size_t unprobed_bytes_ = 0;
  TimePoint probe_time_ = kDistantPast;
  std::deque<Probe> probes_;  // Unanswered, the newest first.
};

}  // namespace kestrel
