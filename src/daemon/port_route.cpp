#include "daemon/port_route.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "daemon/gateway_route.hpp"
#include "engine/settings.hpp"

namespace kestrel {
namespace {

// Both precede the main table's own rule (32766).
constexpr std::uint32_t kMainRulePriority = 32700;
constexpr std::uint32_t kGatewayRulePriority = 32701;

std::uint32_t get_port_table_number(const std::string& interface_name, std::uint16_t port) {
  return get_table_number(fmt::format("{}:{}", interface_name, port));
}

}  // namespace

void PortRoute::remove_leftover_routes(RouteSocket& route_socket, const std::string& interface_name,
                                       std::uint16_t port) {
  for (const bool is_ipv6 : {false, true}) {
    route_socket.change_route(Change::kRemove, {.destination = {.address = {.is_ipv6 = is_ipv6}},
                                                .table = get_port_table_number(interface_name, port)});
  }
}

PortRoute::PortRoute(RouteSocket& route_socket, const std::string& interface_name, std::uint16_t port,
                     const IpAddress& gateway)
    : route_socket_(route_socket),
      interface_name_(interface_name),
      port_(port),
      route_{.destination = {.address = {.is_ipv6 = gateway.is_ipv6}},
             .gateway = gateway,
             .table = get_port_table_number(interface_name, port)} {}

PortRoute::~PortRoute() {
  if (route_.interface_index == 0) return;
  for (const RoutingRule& rule : rules_) route_socket_.change_rule(Change::kRemove, rule);
  route_socket_.change_route(Change::kRemove, route_);
}

Result<> PortRoute::install_route(int interface_index, std::span<const InterfaceAddress> addresses) {
  route_.interface_index = interface_index;
  const std::string primary_name = get_primary_interface_name(interface_name_);
  const bool is_ipv6 = route_.gateway->is_ipv6;
  std::vector<RoutingRule> rules;
  for (const std::uint16_t port : {port_, get_alternate_port(port_)}) {
    rules.push_back({primary_name, std::nullopt, is_ipv6, Route::kMainTable, kMainRulePriority, port, true});
    rules.push_back({primary_name, std::nullopt, is_ipv6, route_.table, kGatewayRulePriority, port});
  }
  for (const RoutingRule& rule : std::exchange(rules_, rules)) {
    if (std::ranges::count(rules_, rule) == 0) route_socket_.change_rule(Change::kRemove, rule);
  }
  for (const RoutingRule& rule : rules_) {
    if (Result<> result = route_socket_.change_rule(Change::kAdd, rule); !result) return result;
  }
  return add_gateway_route(route_socket_, route_, is_outside_subnets(*route_.gateway, interface_name_, addresses));
}

}  // namespace kestrel
