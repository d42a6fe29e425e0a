#include "platform/interface_monitor.hpp"

#include <ifaddrs.h>
#include <linux/rtnetlink.h>
#include <net/if.h>
#include <sys/ioctl.h>

#include <array>
#include <bit>

#include "platform/socket_address.hpp"

namespace kestrel {

InterfaceMonitor::InterfaceMonitor()
    : socket_(socket(AF_NETLINK, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, NETLINK_ROUTE)) {
  const sockaddr_nl address{.nl_family = AF_NETLINK,
                            .nl_groups = RTMGRP_LINK | RTMGRP_IPV4_IFADDR | RTMGRP_IPV6_IFADDR | RTMGRP_IPV4_ROUTE |
                                         RTMGRP_IPV6_ROUTE | RTMGRP_IPV4_RULE | 1U << (RTNLGRP_IPV6_RULE - 1)};
  if (!socket_.is_open() || bind(get_descriptor(), reinterpret_cast<const sockaddr*>(&address), sizeof address) < 0) {
    throw std::system_error(errno, std::system_category(), "cannot subscribe to interface changes");
  }
}

void InterfaceMonitor::discard_notifications() {
  while (recv(get_descriptor(), nullptr, 0, MSG_TRUNC) >= 0 || errno == ENOBUFS) {
  }
}

InterfaceState InterfaceMonitor::read_interface_state(const std::string& name) const {
  ifreq request{};
  name.copy(request.ifr_name, IFNAMSIZ - 1);
  InterfaceState state;
  if (ioctl(get_descriptor(), SIOCGIFINDEX, &request) < 0) return {};
  state.index = request.ifr_ifindex;
  if (ioctl(get_descriptor(), SIOCGIFMTU, &request) < 0) return {};
  state.mtu = request.ifr_mtu;
  if (ioctl(get_descriptor(), SIOCGIFFLAGS, &request) < 0) return {};
  state.is_up = (request.ifr_flags & IFF_UP) != 0 && (request.ifr_flags & IFF_RUNNING) != 0;
  return state;
}

std::string get_primary_interface_name(const std::string& name) {
  std::array<char, IF_NAMESIZE> primary_name{};
  const unsigned index = if_nametoindex(name.c_str());
  return index != 0 && if_indextoname(index, primary_name.data()) != nullptr ? primary_name.data() : name;
}

std::vector<InterfaceAddress> list_interface_addresses() {
  std::vector<InterfaceAddress> addresses;
  ifaddrs* entries = nullptr;
  if (getifaddrs(&entries) < 0) return addresses;
  for (const ifaddrs* entry = entries; entry != nullptr; entry = entry->ifa_next) {
    const std::optional<Endpoint> endpoint = to_endpoint(entry->ifa_addr);
    const std::optional<Endpoint> mask = to_endpoint(entry->ifa_netmask);
    if (!endpoint || !mask) continue;
    const std::string_view label = entry->ifa_name;  // Such as "eth0:1".
    InterfaceAddress address{std::string(label.substr(0, label.find(':'))), {endpoint->address}};
    for (const std::uint8_t byte : mask->address.get_bytes()) address.prefix.length += std::popcount(byte);
    // The kernel accepts the subnet's highest address as a broadcast, whether or not one is configured.
    if ((entry->ifa_flags & IFF_BROADCAST) != 0 && !endpoint->address.is_ipv6 && address.prefix.length < 31) {
      address.broadcast = endpoint->address;
      for (std::size_t index = 0; index < 4; ++index) address.broadcast->bytes[index] |= ~mask->address.bytes[index];
    }
    addresses.push_back(std::move(address));
  }
  freeifaddrs(entries);
  return addresses;
}

std::optional<IpAddress> find_route_source(const IpAddress& destination, const std::string& interface_name) {
  constexpr std::uint16_t kDiscardPort = 9;
  SocketAddress address = to_socket_address({destination, kDiscardPort});
  socklen_t size = sizeof address;
  const FileDescriptor descriptor(socket(address.generic.sa_family, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  const int number = descriptor.get_number();
  if (!descriptor.is_open() ||
      setsockopt(number, SOL_SOCKET, SO_BINDTODEVICE, interface_name.data(), interface_name.size()) != 0 ||
      connect(number, &address.generic, size) != 0 || getsockname(number, &address.generic, &size) != 0) {
    return std::nullopt;
  }
  return to_endpoint(&address.generic)->address;
}

}  // namespace kestrel
