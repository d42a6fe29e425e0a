// Exchanges the UDP packets of some multicast groups with an Ethernet LAN, unchanged.
//
// The kernel's multicast routing drops a packet with a TTL of 1, which is what TAK and most voice programs send.
// Nodes that share an Ethernet announce themselves on it, and do not forward each other's output.
#pragma once

#include <functional>
#include <memory>
#include <mutex>

#include "base/address.hpp"
#include "base/file_descriptor.hpp"
#include "bulk/realtime_sync.hpp"
#include "platform/clock.hpp"
#include "platform/lan_arbiter.hpp"

namespace kestrel {

class LanSocket {
 public:
  // `ingress_time` is no later than the packet's arrival at the interface.
  using PacketHandler = std::function<void(ByteView packet, TimePoint ingress_time, TimePoint now)>;

  // Requires CAP_NET_RAW.
  static Result<std::unique_ptr<LanSocket>> open_socket(int interface_index, std::vector<IpAddress> groups);

  // Readable when receive_packets must be called.
  [[nodiscard]] int get_descriptor() const { return epoll_.get_number(); }

  // Receives a bounded batch of IP packets, and writes what is due. Returns the number of late writes.
  std::size_t receive_packets(const PacketHandler& handle_packet);
  // Does nothing unless `packet` is for one of the groups and `expiry_time` has not passed. Returns the number of late
  // writes. Thread-safe.
  std::size_t send_packet(ByteView packet, TimePoint expiry_time);

 private:
  LanSocket(int interface_index, std::vector<IpAddress> groups)
      : interface_index_(interface_index), groups_(std::move(groups)), wall_clock_(sample_clocks()) {}

  void read_frames(const PacketHandler& handle_packet);
  void write_packet(ByteView packet) const;
  // These two need `mutex_`.
  void send_announcement(TimePoint now);
  void arm_timer(TimePoint now);

  int interface_index_;
  std::vector<IpAddress> groups_;
  FileDescriptor descriptor_;
  FileDescriptor timer_;
  FileDescriptor epoll_;  // Of both.
  // Their reports make switches forward the groups to this host. One socket can hold only 20 memberships.
  std::vector<FileDescriptor> memberships_;
  WallClockRange wall_clock_;  // Covers every sample since the socket was last empty.
  PriorityMutex mutex_;
  LanArbiter arbiter_;
  TimePoint announcement_time_ = kDistantPast;  // Of the next one.
  TimePoint timer_time_ = kNever;
};

}  // namespace kestrel
