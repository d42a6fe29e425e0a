#include "daemon/gateway_route.hpp"

#include <algorithm>

namespace kestrel {
namespace {

// After the main table (32766), so that the interface's own subnet is still reached directly.
constexpr std::uint32_t kRulePriority = 32800;

}  // namespace

std::uint32_t get_table_number(const std::string& name) {
  return 0x4000'0000U | (std::hash<std::string>()(name) & 0x3fff'ffffU);
}

bool is_outside_subnets(const IpAddress& gateway, const std::string& interface_name,
                        std::span<const InterfaceAddress> addresses) {
  const std::string primary_name = get_primary_interface_name(interface_name);
  bool has_address = false;
  for (const InterfaceAddress& address : addresses) {
    if (address.interface_name != primary_name || address.prefix.address.is_ipv6 != gateway.is_ipv6) continue;
    if (address.prefix.contains_address(gateway)) return false;
    has_address = true;
  }
  return has_address;
}

Result<> add_gateway_route(RouteSocket& route_socket, Route& route, bool is_gateway_on_link) {
  if (route.is_gateway_on_link != is_gateway_on_link) route_socket.change_route(Change::kRemove, route);
  route.is_gateway_on_link = is_gateway_on_link;
  return route_socket.change_route(Change::kAdd, route);
}

GatewayRoute::GatewayRoute(RouteSocket& route_socket, const std::string& interface_name, const IpAddress& gateway)
    : route_socket_(route_socket),
      interface_name_(interface_name),
      route_{.destination = {.address = {.is_ipv6 = gateway.is_ipv6}},
             .gateway = gateway,
             .table = get_table_number(interface_name)} {}

GatewayRoute::~GatewayRoute() {
  if (route_.interface_index == 0) return;
  set_rules({});
  route_socket_.change_route(Change::kRemove, route_);
}

Result<> GatewayRoute::install_route(int interface_index, std::span<const InterfaceAddress> addresses) {
  if (route_.interface_index == 0) {
    // A killed daemon may have left a route through another gateway.
    route_socket_.change_route(Change::kRemove, {.destination = route_.destination, .table = route_.table});
  }
  route_.interface_index = interface_index;
  const bool is_ipv6 = route_.gateway->is_ipv6;
  const std::string primary_name = get_primary_interface_name(interface_name_);
  std::vector<RoutingRule> rules = {{primary_name, std::nullopt, is_ipv6, route_.table, kRulePriority}};
  for (const InterfaceAddress& address : addresses) {
    if (address.interface_name == primary_name && address.prefix.address.is_ipv6 == is_ipv6) {
      rules.push_back({"", address.prefix.address, is_ipv6, route_.table, kRulePriority});
    }
  }
  return set_rules(rules).and_then([&] {
    return add_gateway_route(route_socket_, route_, is_outside_subnets(*route_.gateway, interface_name_, addresses));
  });
}

Result<> GatewayRoute::set_rules(const std::vector<RoutingRule>& rules) {
  for (const RoutingRule& rule : route_socket_.list_rules(route_.table)) {
    if (rule.is_ipv6 == route_.gateway->is_ipv6 && std::ranges::count(rules, rule) == 0) {
      route_socket_.change_rule(Change::kRemove, rule);
    }
  }
  for (const RoutingRule& rule : rules) {
    if (Result<> result = route_socket_.change_rule(Change::kAdd, rule); !result) return result;
  }
  return {};
}

}  // namespace kestrel
