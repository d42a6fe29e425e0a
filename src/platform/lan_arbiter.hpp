// Decides which of several nodes on one Ethernet writes a group packet to it. Does no I/O.
#pragma once

#include <deque>
#include <map>

#include "base/time.hpp"
#include "traffic/ip_packet.hpp"

namespace kestrel {

using MacAddress = std::array<std::uint8_t, 6>;

// The node with the lowest address writes a packet at once. The others hold it, so that they write only what that node
// has missed. No node writes a packet that the LAN has already carried, or that a later one has overtaken there.
class LanArbiter {
 public:
  struct HeldPacket {
    Bytes bytes;
    FlowKey key;
    std::size_t hash = 0;
    TimePoint expiry_time;
  };

  static constexpr Duration kAnnouncementInterval = 1s;

  void set_own_address(const MacAddress& address) { own_address_ = address; }
  // Call for each announcement of another node. Returns true if the node is new.
  bool add_node(const MacAddress& address, TimePoint now);
  [[nodiscard]] bool is_node(const MacAddress& address) const { return node_times_.contains(address); }

  // Call for each group packet that another host has sent on the LAN.
  void observe_packet(const PacketInfo& info, TimePoint now);
  // Call for each valid IP packet from the fleet. Returns true if it is to be written now.
  bool admit_packet(ByteView packet, TimePoint expiry_time, TimePoint now);
  // Returns the held packets that are to be written now.
  std::vector<HeldPacket> take_due_packets(TimePoint now);
  // Call at each announcement of this node.
  void remove_old_entries(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const { return held_.empty() ? kNever : held_.begin()->first; }

 private:
  // A packet that the LAN has carried, and whose copy has not come from the fleet.
  struct Observation {
    std::size_t hash = 0;
    TimePoint time;
    bool is_overtaken = false;  // The copy of a later one has come.
  };

  MacAddress own_address_{};
  std::map<MacAddress, TimePoint> node_times_;  // Of each node's last announcement.
  std::map<FlowKey, std::deque<Observation>> observations_;
  std::multimap<TimePoint, HeldPacket> held_;  // By the time at which each is due, and so in each flow's order.
};

}  // namespace kestrel
