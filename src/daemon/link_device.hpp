// The open sockets or serial port of one link, or the socket of the LAN.
#pragma once

#include "platform/lan_socket.hpp"
#include "platform/serial_port.hpp"
#include "platform/udp_socket.hpp"

namespace kestrel {

// The control thread opens and closes a device, because both can block. In between, only the data plane uses it.
struct LinkDevice {
  // IPv4 and IPv6 on the link's port, then the same on its alternate port. Each has a socket for every shard, or none.
  std::array<std::vector<std::unique_ptr<UdpSocket>>, 4> ports;
  std::unique_ptr<SerialPort> serial_port;
  std::unique_ptr<LanSocket> lan_socket;
};

inline constexpr std::size_t kFirstAlternateSocket = 2;

struct LinkState {
  std::shared_ptr<LinkDevice> device;  // Null while the link is absent.
  bool is_up = false;
  std::size_t mtu = 0;

  bool operator==(const LinkState&) const = default;
};

}  // namespace kestrel
