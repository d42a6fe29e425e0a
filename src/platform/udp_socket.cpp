#include "platform/udp_socket.hpp"

#include <netinet/udp.h>

#include "platform/socket_options.hpp"

namespace kestrel {
namespace {

// A batch ends at the first recvmmsg call that reaches this number of datagrams.
constexpr std::size_t kBatchDatagramCount = 512;
// Or after this time, because a command waits for the end of the pass. A handshake takes as long as a hundred frames.
constexpr Duration kMaxBatchDuration = 2ms;

struct ReceiveMetadata {
  std::optional<Duration> timestamp;
  std::size_t segment_size = 0;
  IpAddress local_address;  // The address of this host from which to reply.
  bool is_unicast = false;
  std::optional<std::uint32_t> drop_count;  // The socket's total when this datagram arrived.
};

ReceiveMetadata parse_control_messages(msghdr& header) {
  ReceiveMetadata metadata;
  for (cmsghdr* control = CMSG_FIRSTHDR(&header); control != nullptr; control = CMSG_NXTHDR(&header, control)) {
    const std::pair kind(control->cmsg_level, control->cmsg_type);
    if (kind == std::pair<int, int>(SOL_SOCKET, SCM_TIMESTAMPNS)) {
      metadata.timestamp = to_duration(read_control_value<timespec>(control));
    } else if (kind == std::pair<int, int>(SOL_SOCKET, SO_RXQ_OVFL)) {
      metadata.drop_count = read_control_value<std::uint32_t>(control);
    } else if (kind == std::pair<int, int>(SOL_UDP, UDP_GRO)) {
      metadata.segment_size = read_control_value<int>(control);
    } else if (kind == std::pair<int, int>(SOL_IP, IP_PKTINFO)) {
      const auto info = read_control_value<in_pktinfo>(control);
      metadata.local_address = to_ip_address(info.ipi_spec_dst);
      metadata.is_unicast = info.ipi_spec_dst.s_addr == info.ipi_addr.s_addr;
    } else if (kind == std::pair<int, int>(SOL_IPV6, IPV6_PKTINFO)) {
      metadata.local_address = to_ip_address(read_control_value<in6_pktinfo>(control).ipi6_addr);
      metadata.is_unicast = !metadata.local_address.is_multicast();
    }
  }
  return metadata;
}

// The engine probes each path's MTU, so the kernel sets DF and ignores its own estimate.
bool set_family_options(const FileDescriptor& socket, bool is_ipv6) {
  if (is_ipv6) {
    return socket.set_socket_option(SOL_IPV6, IPV6_V6ONLY, 1) &&
           socket.set_socket_option(SOL_IPV6, IPV6_RECVPKTINFO, 1) &&
           socket.set_socket_option(SOL_IPV6, IPV6_MTU_DISCOVER, IPV6_PMTUDISC_PROBE) &&
           socket.set_socket_option(SOL_IPV6, IPV6_DONTFRAG, 1) &&
           socket.set_socket_option(SOL_IPV6, IPV6_MULTICAST_LOOP, 0);
  }
  return socket.set_socket_option(SOL_IP, IP_PKTINFO, 1) &&
         socket.set_socket_option(SOL_IP, IP_MTU_DISCOVER, IP_PMTUDISC_PROBE) &&
         socket.set_socket_option(SOL_IP, IP_MULTICAST_LOOP, 0) &&
         socket.set_socket_option(SOL_SOCKET, SO_BROADCAST, 1);
}

// Returns a closed descriptor, and sets errno, on failure.
FileDescriptor create_socket(const UdpSocketOptions& options) {
  FileDescriptor socket(::socket(options.is_ipv6 ? AF_INET6 : AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!socket.is_open() || !set_family_options(socket, options.is_ipv6) ||
      !socket.set_socket_option(SOL_UDP, UDP_GRO, 1) || !socket.set_socket_option(SOL_SOCKET, SO_TIMESTAMPNS, 1) ||
      !socket.set_socket_option(SOL_SOCKET, SO_RXQ_OVFL, 1) ||
      !socket.set_socket_option(SOL_SOCKET, SO_BINDTOIFINDEX, options.interface_index)) {
    return {};
  }
  set_receive_buffer_size(socket);
  return socket;
}

}  // namespace

ReceiveBuffers::ReceiveBuffers() : messages_(std::make_unique_for_overwrite<std::array<Message, kMessageCount>>()) {
  for (std::size_t index = 0; index < kMessageCount; ++index) reset_header(index);
}

void ReceiveBuffers::reset_header(std::size_t index) {
  Message& message = (*messages_)[index];
  message.vector = {message.payload.data(), message.payload.size()};
  headers_[index].msg_hdr = {.msg_name = &message.source,
                             .msg_namelen = sizeof message.source,
                             .msg_iov = &message.vector,
                             .msg_iovlen = 1,
                             .msg_control = message.control.data(),
                             .msg_controllen = message.control.size()};
}

Result<std::vector<std::unique_ptr<UdpSocket>>> UdpSocket::open_sockets(const UdpSocketOptions& options,
                                                                        std::size_t shard_count) {
  const ClockSample sample = sample_clocks();
  const SocketAddress address = to_socket_address({.address = {.is_ipv6 = options.is_ipv6}, .port = options.port});
  // The first socket binds without SO_REUSEPORT, so that it fails if another daemon has the port.
  const auto bind_socket = [&](const FileDescriptor& socket, bool is_first) {
    return socket.set_socket_option(SOL_SOCKET, SO_REUSEPORT, is_first ? 0 : 1) &&
           bind(socket.get_number(), &address.generic, sizeof address) == 0 &&
           socket.set_socket_option(SOL_SOCKET, SO_REUSEPORT, 1);
  };
  const auto group = std::make_shared<PortGroup>(options.is_ipv6, shard_count);
  std::vector<std::unique_ptr<UdpSocket>> sockets;
  for (std::size_t shard = 0; shard < shard_count; ++shard) {
    FileDescriptor main_socket = create_socket(options);
    if (!main_socket.is_open() && options.is_ipv6 && errno == EAFNOSUPPORT) break;
    FileDescriptor command_socket = create_socket(options);
    if (!main_socket.is_open() || !command_socket.is_open()) return make_system_error("cannot open a UDP socket");
    if (!bind_socket(main_socket, shard == 0) || !bind_socket(command_socket, false) ||
        !group->set_steering(main_socket, shard, /*separates_commands=*/false)) {
      return make_system_error("cannot bind UDP port {}", options.port);
    }
    if (shard == kPrimaryShard && options.multicast_group &&
        !join_multicast_group(main_socket, options.interface_index, *options.multicast_group)) {
      return make_system_error("cannot join the multicast group {}", format_address(*options.multicast_group));
    }
    sockets.emplace_back(
        new UdpSocket(std::move(main_socket), std::move(command_socket), options, sample, group, shard));
  }
  return sockets;
}

UdpSocket::UdpSocket(FileDescriptor main_socket, FileDescriptor command_socket, const UdpSocketOptions& options,
                     const ClockSample& sample, std::shared_ptr<PortGroup> group, std::size_t shard)
    : receivers_{{{std::move(main_socket), WallClockRange(sample)},
                  {std::move(command_socket), WallClockRange(sample)}}},
      options_(options),
      group_(std::move(group)),
      shard_(shard),
      sender_(receivers_[0].socket, receivers_[1].socket, std::bind_front(&UdpSocket::find_reply_address, this),
              options.marks_dscp) {}

std::optional<IpAddress> UdpSocket::find_reply_address(const Endpoint& remote) {
  if (reply_addresses_.count_datagram(remote, read_clock())) return std::nullopt;
  const std::optional<IpAddress> address = reply_addresses_.find_address(remote);
  return address ? address : group_->find_reply_address(remote);
}

void UdpSocket::set_drop_counter(DropCounter& counter) {
  drops_ = &counter;
  sender_.set_drop_counter(counter);
}

Duration UdpSocket::receive_datagrams(ReceiveBuffers& buffers, const DatagramHandler& handle_datagram, Queue queue) {
  Receiver& receiver = receivers_[to_index(queue)];
  Duration waiting_time{};
  TimePoint now;
  std::size_t datagram_count = 0;
  for (TimePoint end_time = kNever; now < end_time && datagram_count < kBatchDatagramCount;) {
    const int message_count =
        recvmmsg(get_descriptor(queue), buffers.headers_.data(), buffers.headers_.size(), 0, nullptr);
    const ClockSample sample = sample_clocks();
    now = sample.end_time;
    end_time = std::min(end_time, now + kMaxBatchDuration);
    receiver.wall_clock.add_sample(sample);
    const bool drops_old_datagrams = queue == Queue::kMain && now - receiver.backlog_start_time > kMaxBacklogDuration;

    for (int index = 0; index < message_count; ++index) {
      const ReceiveBuffers::Message& message = (*buffers.messages_)[index];
      ByteView payload = ByteView(message.payload).first(buffers.headers_[index].msg_len);
      const ReceiveMetadata metadata = parse_control_messages(buffers.headers_[index].msg_hdr);
      buffers.reset_header(index);
      ++datagram_count;
      // Datagrams that arrive on several CPUs may carry their totals out of order.
      const auto new_drop_count =
          static_cast<std::int32_t>(metadata.drop_count.value_or(receiver.drop_count) - receiver.drop_count);
      if (new_drop_count > 0) {
        receiver.drop_count += new_drop_count;
        if (drops_ != nullptr) drops_->add_drops(HostDrop::kReceiveQueue, new_drop_count);
      }

      const Endpoint source = to_endpoint(&message.source.generic).value_or(Endpoint{});
      // The kernel loops back every IPv4 broadcast, and gives every socket a copy of each.
      if (source == Endpoint{metadata.local_address, options_.port}) continue;
      if (!metadata.is_unicast && (queue == Queue::kCommand || shard_ != kPrimaryShard)) continue;
      if (metadata.is_unicast && reply_addresses_.set_address(source, metadata.local_address)) {
        group_->set_reply_address(source, metadata.local_address);
      }
      const TimePoint receive_time =
          metadata.timestamp ? std::min(now, receiver.wall_clock.get_latest_time(*metadata.timestamp)) : now;
      waiting_time = now - receive_time;
      if (drops_old_datagrams && waiting_time > kMaxWaitingTime) {
        if (drops_ != nullptr) drops_->add_drops(HostDrop::kReceiveQueue);
        continue;
      }
      for (; metadata.segment_size > 0 && payload.size() > metadata.segment_size; ++datagram_count) {
        handle_datagram(source, payload.first(metadata.segment_size), receive_time, now);
        payload = payload.subspan(metadata.segment_size);
      }
      handle_datagram(source, payload, receive_time, now);
    }

    if (message_count < std::ssize(buffers.headers_)) {
      receiver.wall_clock = WallClockRange(sample);
      waiting_time = {};
      break;
    }
    now = read_clock();
  }
  receiver.backlog_start_time = waiting_time > 0us ? std::min(receiver.backlog_start_time, now) : kNever;
  if (queue == Queue::kMain) update_steering(waiting_time, now);
  return waiting_time;
}

void UdpSocket::update_steering(Duration waiting_time, TimePoint now) {
  const bool was_separating = backlog_time_.has_value();
  if (waiting_time > kBacklogThreshold) backlog_time_ = now;
  if (backlog_time_ && now - *backlog_time_ > kBacklogTimeout) backlog_time_.reset();
  if (backlog_time_.has_value() != was_separating) {
    group_->set_steering(receivers_[0].socket, shard_, !was_separating);
  }
}

}  // namespace kestrel
