#include "platform/transmit_tap.hpp"

#include <arpa/inet.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <net/if.h>
#include <sys/ioctl.h>
#include <sys/mman.h>

#include <atomic>

#include "platform/offload.hpp"
#include "platform/packet_filter.hpp"
#include "platform/socket_options.hpp"

namespace kestrel {
namespace {

constexpr unsigned kTimestampFrameSize = 128;  // The smallest power of two that holds a frame's header.
// Holds a packet of 166 bytes. A larger one waits in the socket's queue, and costs a system call.
constexpr unsigned kPacketFrameSize = 256;

}  // namespace

Result<std::unique_ptr<TransmitTap>> TransmitTap::open_tap(int interface_index, std::size_t queue_length,
                                                           Content content) {
  FileDescriptor socket(::socket(AF_PACKET, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!socket.is_open()) return make_system_error("cannot open a packet socket (CAP_NET_RAW is required)");

  const bool has_packets = content == Content::kPackets;
  const unsigned frame_size = has_packets ? kPacketFrameSize : kTimestampFrameSize;
  const auto block_size = static_cast<unsigned>(getpagesize());
  const unsigned frames_per_block = block_size / frame_size;
  const unsigned block_count = queue_length / frames_per_block + 2;
  const tpacket_req request{block_size, block_count, frame_size, block_count * frames_per_block};
  const sockaddr_ll address{.sll_family = AF_PACKET, .sll_protocol = htons(ETH_P_ALL), .sll_ifindex = interface_index};
  if (has_packets) set_receive_buffer_size(socket);
  // The packets that the daemon writes are incoming, so they get no entry.
  if (!attach_program(socket, make_packet_type_filter(PACKET_OUTGOING, /*max_size=*/has_packets ? 0 : 1)) ||
      !socket.set_socket_option(SOL_PACKET, PACKET_VERSION, int{TPACKET_V2}) ||
      !socket.set_socket_option(SOL_PACKET, PACKET_VNET_HDR, int{has_packets}) ||
      !socket.set_socket_option(SOL_PACKET, PACKET_COPY_THRESH, int{has_packets}) ||
      !socket.set_socket_option(SOL_PACKET, PACKET_RX_RING, request) ||
      bind(socket.get_number(), reinterpret_cast<const sockaddr*>(&address), sizeof address) < 0) {
    return make_system_error("cannot configure the packet socket");
  }
  void* ring = mmap(nullptr, block_size * block_count, PROT_READ | PROT_WRITE, MAP_SHARED, socket.get_number(), 0);
  if (ring == MAP_FAILED) return make_system_error("cannot map the packet socket's ring");
  return std::unique_ptr<TransmitTap>(
      new TransmitTap(std::move(socket), interface_index, ring, frame_size, request.tp_frame_nr));
}

TransmitTap::TransmitTap(FileDescriptor socket, int interface_index, void* ring, std::size_t frame_size,
                         std::size_t frame_count)
    : socket_(std::move(socket)),
      interface_index_(interface_index),
      ring_(ring),
      frame_size_(frame_size),
      frame_count_(frame_count) {}

TransmitTap::~TransmitTap() { munmap(ring_, frame_count_ * frame_size_); }

Result<> TransmitTap::set_filter(std::span<const sock_filter> program) {
  if (!attach_program(socket_, program)) return make_system_error("cannot set the packet socket's filter");
  return {};
}

std::optional<Duration> TransmitTap::get_oldest_timestamp() const {
  if (!has_entry(0)) return std::nullopt;
  const tpacket2_hdr& frame = get_frame(0);
  return to_duration({.tv_sec = frame.tp_sec, .tv_nsec = frame.tp_nsec});
}

void TransmitTap::remove_oldest_timestamp() {
  std::atomic_ref(get_frame(0).tp_status).store(TP_STATUS_KERNEL, std::memory_order_release);
  if (++oldest_index_ == frame_count_) oldest_index_ = 0;
}

std::size_t TransmitTap::read_oldest_packet(MutableByteView buffer) {
  const tpacket2_hdr& frame = get_frame(0);
  if (frame.tp_snaplen == frame.tp_len) {
    const std::size_t size = sizeof(OffloadHeader) + frame.tp_len;
    std::memcpy(buffer.data(), reinterpret_cast<const std::uint8_t*>(&frame) + frame.tp_mac - sizeof(OffloadHeader),
                size);
    return size;
  }
  if ((frame.tp_status & TP_STATUS_COPY) != 0) {
    ssize_t size = recv(socket_.get_number(), buffer.data(), buffer.size(), 0);
    // The first call after the interface was down reports only that.
    if (size < 0) size = recv(socket_.get_number(), buffer.data(), buffer.size(), 0);
    if (size > 0) return size;
  }
  ++totals_.dropped_count;
  return 0;
}

TransmitTap::Totals TransmitTap::read_totals() {
  tpacket_stats statistics{};  // Since the previous call.
  socklen_t size = sizeof statistics;
  getsockopt(socket_.get_number(), SOL_PACKET, PACKET_STATISTICS, &statistics, &size);
  totals_.offered_count += statistics.tp_packets;
  totals_.dropped_count += statistics.tp_drops;
  return totals_;
}

std::optional<std::size_t> TransmitTap::read_interface_queue_length() const {
  ifreq request{};
  request.ifr_ifindex = interface_index_;
  if (ioctl(socket_.get_number(), SIOCGIFNAME, &request) < 0 ||
      ioctl(socket_.get_number(), SIOCGIFTXQLEN, &request) < 0) {
    return std::nullopt;
  }
  return request.ifr_qlen;
}

bool TransmitTap::has_entry(std::size_t index) const {
  return (std::atomic_ref(get_frame(index).tp_status).load(std::memory_order_acquire) & TP_STATUS_USER) != 0;
}

tpacket2_hdr& TransmitTap::get_frame(std::size_t index) const {
  index += oldest_index_;
  if (index >= frame_count_) index -= frame_count_;
  return *reinterpret_cast<tpacket2_hdr*>(static_cast<std::uint8_t*>(ring_) + index * frame_size_);
}

}  // namespace kestrel
