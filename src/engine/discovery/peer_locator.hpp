// Repeats the look-ups for addresses, names and tags, and holds the packets that wait for one. Primary shard only.
#pragma once

#include "engine/discovery/directory_service.hpp"

namespace kestrel {

class PeerLocator {
 public:
  using PacketHandler = std::function<void(ByteView packet, TimePoint ingress_time)>;

  // `release_packet` gets each held packet once, when its look-up has found a peer or has ended.
  PeerLocator(DiscoveryContext& context, Announcer& announcer, DirectoryService& directory,
              PacketHandler release_packet);
  ~PeerLocator();

  // Starts a look-up for an unknown peer, or prolongs it.
  void look_up_peer(const PeerQuery& query) { prolong_lookup(query); }
  // The same, and calls `handle_end` when it has found the peer or has had its time.
  void look_up_peer(const PeerQuery& query, std::function<void()> handle_end);
  // The same for the destination of a packet. A look-up holds only the newest packets.
  void hold_packet(const IpAddress& destination, ByteView packet, TimePoint ingress_time, bool is_command);
  // Call before routing a packet to `destination`, which would otherwise overtake the held ones after an admission.
  void release_resolved_packets(const IpAddress& destination);
  // Asks once for the endpoints of a known peer. Returns false if the budget is exhausted.
  bool send_queries(const PeerQuery& query, bool is_urgent, bool is_first = false);
  void handle_admission(const Member& member);

 private:
  struct Lookup {
    TimePoint demand_time;
    TimePoint query_time = kDistantPast;
    Duration interval{};
    unsigned attempt_count = 0;
    std::deque<std::pair<Bytes, TimePoint>> packets;
    std::deque<std::pair<std::function<void()>, TimePoint>> waiters;  // With the time at which each gives up.
    bool has_command = false;
    bool is_resolved = false;
  };

  Lookup& prolong_lookup(const PeerQuery& query);
  void finish_lookup(const Lookup& lookup);
  void review_lookups();

  DiscoveryContext& context_;
  Announcer& announcer_;
  DirectoryService& directory_;
  PacketHandler release_packet_;
  std::map<PeerQuery, Lookup> lookups_;
  Pacer query_budget_;
  Pacer radio_budget_;
  Timer timer_;
};

}  // namespace kestrel
