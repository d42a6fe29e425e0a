#include "platform/udp_sender.hpp"

#include <linux/pkt_sched.h>
#include <linux/sockios.h>
#include <netinet/udp.h>
#include <sys/ioctl.h>

#include "platform/outer_dscp.hpp"
#include "platform/socket_options.hpp"

namespace kestrel {
namespace {

// In effect none: the interface's and the neighbors' queues have limits of their own. With one, datagrams that wait for
// the addresses of absent neighbors could make the socket refuse all others.
constexpr int kSendBufferSize = 512 << 20;
// Probes, handshakes and acknowledgements are smaller. They often wait for an absent neighbor, so they must not count
// as the main socket's queue.
constexpr std::size_t kMinLimitedSize = 512;

// Commands have the first band of pfifo_fast and fq to themselves, so that no overload of voice delays them. Voice
// shares the second with unmarked traffic. Each of the two is a flow of its own in a default fq_codel.
int get_socket_priority(TrafficClass traffic_class) {
  if (traffic_class == TrafficClass::kCommand) return TC_PRIO_INTERACTIVE;
  return traffic_class == TrafficClass::kVoice ? TC_PRIO_INTERACTIVE_BULK : TC_PRIO_BESTEFFORT;
}

template <typename Value>
void append_control_message(msghdr& header, int level, int type, const Value& value) {
  auto* control = reinterpret_cast<cmsghdr*>(static_cast<std::uint8_t*>(header.msg_control) + header.msg_controllen);
  control->cmsg_len = CMSG_LEN(sizeof value);
  control->cmsg_level = level;
  control->cmsg_type = type;
  std::memcpy(CMSG_DATA(control), &value, sizeof value);
  header.msg_controllen += CMSG_SPACE(sizeof value);
}

std::size_t read_queued_size(const FileDescriptor& socket) {
  int size = 0;
  ioctl(socket.get_number(), SIOCOUTQ, &size);
  return size;
}

}  // namespace

UdpSender::UdpSender(const FileDescriptor& main_socket, const FileDescriptor& command_socket,
                     AddressLookup find_local_address, bool marks_dscp)
    : main_socket_(main_socket),
      command_socket_(command_socket),
      find_local_address_(std::move(find_local_address)),
      marks_dscp_(marks_dscp),
      batcher_([this](const DatagramBatch& batch) {
        batch.traffic_class == TrafficClass::kCommand ? submit_batch(batch, batch.datagrams)
                                                      : limiter_.add_batch(batch);
      }),
      limiter_({.send_datagrams = std::bind_front(&UdpSender::submit_batch, this),
                .drop_datagrams = [this](std::size_t count) { count_drops(HostDrop::kSendQueue, count); },
                .read_queued_size =
                    [this] {
                      const std::size_t pending_size = pending_size_;  // First, so that no datagram is missed.
                      return pending_size + read_queued_size(main_socket_);
                    }}) {
  for (const FileDescriptor* socket : {&main_socket, &command_socket}) {
    set_buffer_size(*socket, SO_SNDBUFFORCE, SO_SNDBUF, kSendBufferSize);
  }
}

void UdpSender::flush_datagrams(TimePoint now) {
  batcher_.flush_batches();
  limiter_.release_batches(now);
}

void UdpSender::submit_batch(const DatagramBatch& batch, ByteView datagrams) {
  const Header header{batch.destination, find_local_address_(batch.destination), batch.traffic_class,
                      static_cast<std::uint16_t>(batch.segment_size)};
  if (uses_main_socket(header)) pending_size_ += datagrams.size();
  const auto send = [this, header](ByteView bytes) {
    send_batch(header, bytes);
    if (uses_main_socket(header)) pending_size_ -= bytes.size();
  };
  write_thread_ != nullptr ? write_thread_->submit_write(datagrams, send) : send(datagrams);
}

bool UdpSender::uses_main_socket(const Header& header) {
  return header.traffic_class != TrafficClass::kCommand && header.segment_size >= kMinLimitedSize;
}

void UdpSender::count_drops(HostDrop reason, std::size_t count) {
  if (drops_ != nullptr) drops_->add_drops(reason, count);
}

void UdpSender::send_batch(const Header& header, ByteView datagrams) {
  const std::size_t segment_size = header.segment_size;
  const auto record_error = [&](int error_number, std::size_t size) {
    if (error_number == 0) return;
    error_number_ = error_number;
    count_drops(HostDrop::kSendError, (size + segment_size - 1) / segment_size);
  };
  if (supports_segmentation_ && datagrams.size() > segment_size) {
    const int error_number = send_message(header, datagrams);
    // EIO: the device has no checksum offload. EINVAL and EMSGSIZE: a segment exceeds the MTU, but the last may fit.
    if (error_number == EIO) supports_segmentation_ = false;
    if (error_number != EIO && error_number != EINVAL && error_number != EMSGSIZE) {
      return record_error(error_number, datagrams.size());
    }
  }
  for (std::size_t offset = 0; offset < datagrams.size(); offset += segment_size) {
    const ByteView datagram = datagrams.subspan(offset, std::min(segment_size, datagrams.size() - offset));
    record_error(send_message(header, datagram), datagram.size());
  }
}

int UdpSender::get_type_of_service(TrafficClass traffic_class) const {
  return marks_dscp_ ? kOuterDscps[to_index(traffic_class)] << 2 : 0;
}

// An IPv4 control message with a DSCP also replaces the priority, with one that depends on the DSCP's lowest bits. So a
// class with a priority takes its DSCP from the socket's options, and the other classes take theirs from such a
// message.
const FileDescriptor& UdpSender::select_socket(const Header& header) {
  const bool is_main = uses_main_socket(header);
  const FileDescriptor& socket = is_main ? main_socket_ : command_socket_;
  int& socket_priority = is_main ? main_socket_priority_ : command_socket_priority_;
  const int priority = get_socket_priority(header.traffic_class);
  const bool is_ipv6 = header.destination.address.is_ipv6;
  if (priority != socket_priority && (priority != TC_PRIO_BESTEFFORT || is_ipv6)) {
    socket_priority = priority;
    socket.set_socket_option(is_ipv6 ? SOL_IPV6 : SOL_IP, is_ipv6 ? IPV6_TCLASS : IP_TOS,
                             get_type_of_service(header.traffic_class));
    socket.set_socket_option(SOL_SOCKET, SO_PRIORITY, priority);
  }
  return socket;
}

int UdpSender::send_message(const Header& header, ByteView datagrams) {
  SocketAddress address = to_socket_address(header.destination);
  iovec vector{const_cast<std::uint8_t*>(datagrams.data()), datagrams.size()};
  alignas(cmsghdr) std::array<std::uint8_t, 2 * CMSG_SPACE(sizeof(int)) + CMSG_SPACE(sizeof(in6_pktinfo))> control{};
  msghdr message{.msg_name = &address,
                 .msg_namelen = sizeof address,
                 .msg_iov = &vector,
                 .msg_iovlen = 1,
                 .msg_control = control.data()};
  const bool is_ipv6 = header.destination.address.is_ipv6;
  if (datagrams.size() > header.segment_size) {
    append_control_message(message, SOL_UDP, UDP_SEGMENT, header.segment_size);
  }
  if (get_socket_priority(header.traffic_class) == TC_PRIO_BESTEFFORT) {
    append_control_message(message, is_ipv6 ? SOL_IPV6 : SOL_IP, is_ipv6 ? IPV6_TCLASS : IP_TOS,
                           get_type_of_service(header.traffic_class));
  }
  if (header.local_address) {
    const SocketAddress source = to_socket_address({.address = *header.local_address});
    if (is_ipv6) {
      append_control_message(message, SOL_IPV6, IPV6_PKTINFO, in6_pktinfo{.ipi6_addr = source.ipv6.sin6_addr});
    } else {
      append_control_message(message, SOL_IP, IP_PKTINFO, in_pktinfo{.ipi_spec_dst = source.ipv4.sin_addr});
    }
  }
  if (sendmsg(select_socket(header).get_number(), &message, 0) >= 0) return 0;

  const int error_number = errno;
  // The errors of IPv4 and IPv6 for a source address that the host no longer has.
  if (header.local_address && (error_number == ENETUNREACH || error_number == EINVAL)) {
    return send_message({header.destination, std::nullopt, header.traffic_class, header.segment_size}, datagrams);
  }
  return error_number;
}

}  // namespace kestrel
