// The default route of one link whose interface has another link with another next hop.
#pragma once

#include "platform/interface_monitor.hpp"
#include "platform/route_socket.hpp"

namespace kestrel {

// The route serves the link's two source ports. It precedes the main table's default routes, and follows its others.
class PortRoute {
 public:
  PortRoute(RouteSocket& route_socket, const std::string& interface_name, std::uint16_t port, const IpAddress& gateway);
  PortRoute(const PortRoute&) = delete;
  PortRoute& operator=(const PortRoute&) = delete;
  ~PortRoute();

  // Empties the table that a killed daemon may have left for these values, so that its rules select no route.
  static void remove_leftover_routes(RouteSocket& route_socket, const std::string& interface_name, std::uint16_t port);

  // Must be repeated after each change of the host's network, as for a GatewayRoute.
  Result<> install_route(int interface_index, std::span<const InterfaceAddress> addresses);

 private:
  RouteSocket& route_socket_;
  std::string interface_name_;
  std::uint16_t port_;
  Route route_;
  std::vector<RoutingRule> rules_;  // As last installed.
};

}  // namespace kestrel
