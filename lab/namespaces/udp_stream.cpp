#include "namespaces/udp_stream.hpp"

#include <net/if.h>

#include "namespaces/node_config.hpp"
#include "namespaces/sockets.hpp"

namespace kestrel::lab::namespaces {
namespace {

// Holds several keyframes, so the lab's own sockets drop nothing.
constexpr int kSocketBufferBytes = 8 << 20;

ip_mreqn make_multicast_request(const Stream& stream) {
  return {.imr_multiaddr = to_socket_address(stream.destination_endpoint).ipv4.sin_addr,
          .imr_ifindex = static_cast<int>(if_nametoindex(kOverlayInterface))};
}

}  // namespace

UdpSender::UdpSender(const Stream& stream)
    : stream_(stream), socket_(bind_ip_socket(SOCK_DGRAM, {.port = stream.source_endpoint.port})) {
  set_socket_option(socket_, SOL_SOCKET, SO_SNDBUFFORCE, kSocketBufferBytes);
  set_socket_option(socket_, IPPROTO_IP, IP_MULTICAST_LOOP, 0);
}

// The calls on the overlay interface fail if the daemon has stopped again. Its next start repeats them.
void UdpSender::select_multicast_interface() {
  if (!stream_.destination_endpoint.address.is_multicast()) return;
  const ip_mreqn request = make_multicast_request(stream_);
  socket_.set_socket_option(IPPROTO_IP, IP_MULTICAST_IF, request);
}

void UdpSender::send_payload(ByteView payload) {
  const SocketAddress address = to_socket_address(stream_.destination_endpoint);
  // There is no route while the daemon is stopped. The checker counts a failed send as a loss.
  sendto(socket_.get_number(), payload.data(), payload.size(), 0, &address.generic, sizeof(address));
}

void UdpSender::watch_feedback(IoWorker& worker, RealTimeExperiment& experiment) {
  worker.get_reactor().watch_descriptor(socket_, EPOLLIN, [this, &worker, &experiment] {
    std::array<std::uint8_t, kDefaultTunMtu> payload;
    for (ssize_t size = 0; (size = recv(socket_.get_number(), payload.data(), payload.size(), 0)) >= 0;) {
      worker.get_main_queue().submit_task(ByteView(payload).first(size), [this, &experiment](ByteView copy) {
        experiment.get_experiment().handle_encoder_feedback(stream_, copy);
      });
    }
  });
}

UdpReceiver::UdpReceiver(IoWorker& worker, TaskQueue& send_queue, RealTimeExperiment& experiment, const Stream& stream,
                         NodeIndex node)
    : worker_(worker),
      send_queue_(send_queue),
      experiment_(experiment),
      stream_(stream),
      node_(node),
      socket_(bind_ip_socket(SOCK_DGRAM, {.port = stream.destination_endpoint.port})) {
  set_socket_option(socket_, SOL_SOCKET, SO_RCVBUFFORCE, kSocketBufferBytes);
  set_socket_option(socket_, SOL_SOCKET, SO_TIMESTAMPNS, 1);
  worker.get_reactor().watch_descriptor(socket_, EPOLLIN, [this] { receive_payloads(); });
}

void UdpReceiver::join_multicast_group() {
  if (!stream_.destination_endpoint.address.is_multicast()) return;
  ip_mreqn request = make_multicast_request(stream_);
  std::swap(request.imr_ifindex, joined_interface_index_);
  // A membership on a deleted interface still counts toward the socket's limit.
  if (request.imr_ifindex != 0) socket_.set_socket_option(IPPROTO_IP, IP_DROP_MEMBERSHIP, request);
  request.imr_ifindex = joined_interface_index_;
  socket_.set_socket_option(IPPROTO_IP, IP_ADD_MEMBERSHIP, request);
}

void UdpReceiver::receive_payloads() {
  std::array<std::uint8_t, 65536> payload;
  while (true) {
    SocketAddress source{};
    iovec buffer{payload.data(), payload.size()};
    alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(timespec))> control;
    msghdr message{.msg_name = &source,
                   .msg_namelen = sizeof(source),
                   .msg_iov = &buffer,
                   .msg_iovlen = 1,
                   .msg_control = control.data(),
                   .msg_controllen = control.size()};
    const ssize_t size = recvmsg(socket_.get_number(), &message, 0);
    if (size < 0) return;
    const cmsghdr* header = CMSG_FIRSTHDR(&message);
    KESTREL_CHECK(header != nullptr && header->cmsg_type == SCM_TIMESTAMPNS);
    timespec timestamp{};
    std::memcpy(&timestamp, CMSG_DATA(header), sizeof(timestamp));
    worker_.get_main_queue().submit_task(
        ByteView(payload).first(size),
        [this, sender = *to_endpoint(&source.generic), wall_time = to_duration(timestamp)](ByteView copy) {
          send_queue_.run_tasks();
          experiment_.get_experiment().handle_udp_payload(stream_, node_, sender, copy,
                                                          experiment_.convert_wall_time(wall_time));
        });
  }
}

}  // namespace kestrel::lab::namespaces
