// The state of the host's network interfaces, and notice of changes to it.
#pragma once

#include <string>
#include <vector>

#include "base/address.hpp"
#include "base/file_descriptor.hpp"

namespace kestrel {

struct InterfaceState {
  int index = 0;       // 0 if the interface does not exist.
  bool is_up = false;  // Administratively up, and with a carrier.
  std::size_t mtu = 0;

  bool operator==(const InterfaceState&) const = default;
};

// Notifications are not parsed. After any of them the caller reads the state again, so lost ones do no harm.
class InterfaceMonitor {
 public:
  // Throws std::system_error if the socket cannot be opened.
  InterfaceMonitor();

  // Readable after a change to any interface, address, route or routing rule.
  [[nodiscard]] int get_descriptor() const { return socket_.get_number(); }
  void discard_notifications();

  [[nodiscard]] InterfaceState read_interface_state(const std::string& name) const;

 private:
  FileDescriptor socket_;
};

// The kernel accepts an alternative name (`altname`) in a look-up, but reports and filters only by the primary one.
// Returns `name` itself if no interface has it.
std::string get_primary_interface_name(const std::string& name);

struct InterfaceAddress {
  std::string interface_name;
  IpPrefix prefix;                     // With its host bits.
  std::optional<IpAddress> broadcast;  // Of an IPv4 subnet on an interface that can broadcast.

  bool operator==(const InterfaceAddress&) const = default;
};

// Returns the addresses of all interfaces.
std::vector<InterfaceAddress> list_interface_addresses();

// Returns the source address of the kernel's route to `destination`, if there is a route. Unless `interface_name` is
// empty, the route is that of a socket that is bound to it. Sends nothing.
std::optional<IpAddress> find_route_source(const IpAddress& destination, const std::string& interface_name = "");

}  // namespace kestrel
