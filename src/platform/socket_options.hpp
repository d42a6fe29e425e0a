// Options and control messages that several kinds of socket share.
#pragma once

#include <netinet/in.h>

#include "base/file_descriptor.hpp"
#include "platform/socket_address.hpp"

namespace kestrel {

// The privileged option ignores the system-wide limit, and is refused in a user namespace.
inline void set_buffer_size(const FileDescriptor& socket, int privileged_option, int option, int size) {
  if (!socket.set_socket_option(SOL_SOCKET, privileged_option, size)) {
    socket.set_socket_option(SOL_SOCKET, option, size);
  }
}

inline void set_receive_buffer_size(const FileDescriptor& socket) {
  set_buffer_size(socket, SO_RCVBUFFORCE, SO_RCVBUF, 4 << 20);
}

// Returns false and sets errno on failure.
inline bool join_multicast_group(const FileDescriptor& socket, int interface_index, const IpAddress& group) {
  group_req request{.gr_interface = static_cast<std::uint32_t>(interface_index)};
  const SocketAddress address = to_socket_address({.address = group});
  std::memcpy(&request.gr_group, &address, sizeof address);
  return socket.set_socket_option(group.is_ipv6 ? SOL_IPV6 : SOL_IP, MCAST_JOIN_GROUP, request);
}

template <typename Value>
Value read_control_value(const cmsghdr* control) {
  Value value;
  std::memcpy(&value, CMSG_DATA(control), sizeof value);
  return value;
}

}  // namespace kestrel
