// The default route of one link, in a routing table of its own.
#pragma once

#include "platform/interface_monitor.hpp"
#include "platform/route_socket.hpp"

namespace kestrel {

// Depends only on `name`, so that a restarted daemon reuses the rule that a killed one left.
std::uint32_t get_table_number(const std::string& name);

// Whether the interface has addresses of the gateway's family, and `gateway` is in the subnet of none, as beside a /32.
// `addresses` are those of all interfaces.
bool is_outside_subnets(const IpAddress& gateway, const std::string& interface_name,
                        std::span<const InterfaceAddress> addresses);

// Adds `route` with `is_gateway_on_link`, after removing its previous version if that value has changed.
Result<> add_gateway_route(RouteSocket& route_socket, Route& route, bool is_gateway_on_link);

// The route serves sockets that are bound to the interface, and packets from its addresses that have no other route.
// The reverse-path filter looks up the second kind for each packet that arrives.
class GatewayRoute {
 public:
  GatewayRoute(RouteSocket& route_socket, const std::string& interface_name, const IpAddress& gateway);
  GatewayRoute(const GatewayRoute&) = delete;
  GatewayRoute& operator=(const GatewayRoute&) = delete;
  ~GatewayRoute();

  // Must be repeated after each change of the host's network: the kernel deletes the route with an address, and
  // systemd-networkd deletes the rules of other programs. `addresses` are those of all interfaces.
  Result<> install_route(int interface_index, std::span<const InterfaceAddress> addresses);

 private:
  Result<> set_rules(const std::vector<RoutingRule>& rules);

  RouteSocket& route_socket_;
  std::string interface_name_;
  Route route_;
};

}  // namespace kestrel
