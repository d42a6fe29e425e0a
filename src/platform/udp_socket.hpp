// One shard's part of a non-blocking UDP port of one address family, with segmentation and receive offloads, and with
// kernel queues that only commands use. See journal/kernel-queues.md.
#pragma once

#include <memory>

#include "base/shard.hpp"
#include "platform/clock.hpp"
#include "platform/port_group.hpp"
#include "platform/socket_address.hpp"
#include "platform/udp_sender.hpp"

namespace kestrel {

struct UdpSocketOptions {
  bool is_ipv6 = false;
  int interface_index = 0;  // 0: not bound to an interface.
  std::uint16_t port = 0;
  std::optional<IpAddress> multicast_group;  // Of the socket's address family.
  bool marks_dscp = true;
};

// The buffers of one recvmmsg call. The sockets of one thread share them.
class ReceiveBuffers {
 public:
  ReceiveBuffers();

 private:
  friend class UdpSocket;
  static constexpr std::size_t kMessageCount = 16;

  struct Message {
    SocketAddress source;
    iovec vector;
    alignas(cmsghdr) std::array<std::uint8_t, 160> control;
    std::array<std::uint8_t, 65536> payload;
  };

  void reset_header(std::size_t index);

  // Not initialized, so that only the pages that the kernel writes are resident.
  std::unique_ptr<std::array<Message, kMessageCount>> messages_;
  std::array<mmsghdr, kMessageCount> headers_{};
};

class UdpSocket {
 public:
  // `receive_time` is no earlier than the datagram's arrival, and at most `now`.
  using DatagramHandler =
      std::function<void(const Endpoint& source, ByteView datagram, TimePoint receive_time, TimePoint now)>;

  // Two sockets share the port. Commands arrive in the second while the first has a backlog.
  enum class Queue : std::uint8_t { kMain, kCommand };
  static constexpr std::array kQueues = {Queue::kMain, Queue::kCommand};
  // Without a backlog there is one queue, which keeps the order of all datagrams and needs one system call.
  static constexpr Duration kBacklogThreshold = 2ms;
  static constexpr Duration kBacklogTimeout = 1s;
  // Once the main queue has not been empty for kMaxBacklogDuration, older datagrams than kMaxWaitingTime are dropped.
  // Peers would take a longer wait for a failing path, and their probes would sustain the overload.
  static constexpr Duration kMaxBacklogDuration = 100ms;
  static constexpr Duration kMaxWaitingTime = 15ms;

  // Returns one socket for each shard, or none if the kernel has no IPv6 and `options` asks for it.
  static Result<std::vector<std::unique_ptr<UdpSocket>>> open_sockets(const UdpSocketOptions& options,
                                                                      std::size_t shard_count = 1);

  [[nodiscard]] int get_descriptor(Queue queue = Queue::kMain) const {
    return receivers_[to_index(queue)].socket.get_number();
  }

  // Receives a bounded batch. If more datagrams may be waiting, returns how long the last one waited; otherwise zero.
  Duration receive_datagrams(ReceiveBuffers& buffers, const DatagramHandler& handle_datagram,
                             Queue queue = Queue::kMain);

  [[nodiscard]] UdpSender& get_sender() { return sender_; }
  // `counter` must outlive every other call.
  void set_drop_counter(DropCounter& counter);

 private:
  struct Receiver {
    FileDescriptor socket;
    WallClockRange wall_clock;  // Covers every sample since the socket was last empty.
    TimePoint backlog_start_time = kNever;
    std::uint32_t drop_count = 0;  // The kernel's, as last seen.
  };

  UdpSocket(FileDescriptor main_socket, FileDescriptor command_socket, const UdpSocketOptions& options,
            const ClockSample& sample, std::shared_ptr<PortGroup> group, std::size_t shard);
  [[nodiscard]] std::optional<IpAddress> find_reply_address(const Endpoint& remote);
  void update_steering(Duration waiting_time, TimePoint now);

  std::array<Receiver, kQueues.size()> receivers_;
  UdpSocketOptions options_;
  std::shared_ptr<PortGroup> group_;
  std::size_t shard_;
  DropCounter* drops_ = nullptr;
  std::optional<TimePoint> backlog_time_;  // Of the last backlog, while commands are steered to their own socket.
  ReplyAddressTable reply_addresses_;
  UdpSender sender_;
};

}  // namespace kestrel
