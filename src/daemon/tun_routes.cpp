#include "daemon/tun_routes.hpp"

#include "platform/interface_monitor.hpp"
#include "platform/route_socket.hpp"

namespace kestrel {
namespace {

// Above the metrics of connected, DHCP and router-advertised routes, so that a local network stays local even if a peer
// serves the same prefix.
constexpr std::uint32_t kRouteMetric = 2000;

bool is_own_route(const Route& route) {
  return route.metric == kRouteMetric && (route.table == Route::kMainTable || route.table == Route::kLocalTable);
}

// Marks a device as that of one configuration file.
std::string get_interface_alias(const std::filesystem::path& config_path) {
  constexpr std::size_t kMaxPathSize = 240;  // An alias has at most 255 bytes.
  const std::string path = std::filesystem::absolute(config_path).lexically_normal();
  return "kestreld " + path.substr(path.size() - std::min(path.size(), kMaxPathSize));
}

std::vector<IpPrefix> list_addresses(const std::string& interface_name) {
  std::vector<IpPrefix> prefixes;
  for (const InterfaceAddress& address : list_interface_addresses()) {
    if (address.interface_name == interface_name) prefixes.push_back(address.prefix);
  }
  return prefixes;
}

}  // namespace

std::set<IpPrefix> list_routed_prefixes(const EngineSettings& settings) {
  std::set<IpPrefix> prefixes;
  for (const PeerSettings& peer : settings.peers) {
    for (const IpPrefix& prefix : peer.allowed_ips) {
      IpAddress network = prefix.get_network_address();
      if (prefix.length == 0) {
        prefixes.insert({network, 1});
        network.bytes[0] = 0x80;
      }
      prefixes.insert({network, std::max<std::uint8_t>(prefix.length, 1)});
    }
  }
  for (const GroupSettings& group : settings.groups) {
    prefixes.insert({group.address, static_cast<std::uint8_t>(group.address.get_bytes().size() * 8)});
  }
  return prefixes;
}

Result<std::unique_ptr<TunDevice>> open_tunnel(const Config& config, const std::filesystem::path& config_path) {
  auto tun = TunDevice::open_device(config.node.interface, config.node.mtu);
  if (!tun) return tun;
  const int index = (*tun)->get_interface_index();
  return RouteSocket()
      .set_interface_alias(index, get_interface_alias(config_path))
      .and_then([&] { return configure_tunnel(index, config, list_addresses(config.node.interface)); })
      .and_then([&] { return remove_unused_tunnels(config_path); })
      .map([&] { return std::move(*tun); });
}

Result<> remove_unused_tunnels(const std::filesystem::path& config_path) {
  RouteSocket route_socket;
  const std::string alias = get_interface_alias(config_path);
  for (const InterfaceInfo& interface : route_socket.list_interfaces()) {
    if (interface.alias != alias || interface.has_carrier) continue;
    if (Result<> result = route_socket.remove_interface(interface.index); !result) return result;
  }
  return {};
}

Result<> configure_tunnel(int interface_index, const Config& config, std::span<const IpPrefix> obsolete_addresses) {
  RouteSocket route_socket;
  Result<> first_result;
  const auto record_result = [&](const Result<>& result) {
    if (first_result) first_result = result;
  };
  record_result(route_socket.set_interface_up(interface_index, config.node.mtu, TunDevice::kQueueLength));

  // The kernel deletes an IPv4 subnet's secondary addresses with its primary one, and all routes with the last address.
  // So the addresses are added both before and after the removals.
  const auto add_addresses = [&] {
    for (const IpPrefix& address : config.node.addresses) {
      record_result(route_socket.change_address(Change::kAdd, interface_index, address));
    }
  };
  add_addresses();
  for (const IpPrefix& address : obsolete_addresses) {
    if (std::ranges::count(config.node.addresses, address) > 0) continue;
    record_result(route_socket.change_address(Change::kRemove, interface_index, address));
    add_addresses();
  }

  std::set<IpPrefix> missing_prefixes = list_routed_prefixes(config.engine);
  std::vector<Route> obsolete_routes;
  for (const Route& route : route_socket.list_routes(interface_index)) {
    if (is_own_route(route) && missing_prefixes.erase(route.destination) == 0) obsolete_routes.push_back(route);
  }
  for (const IpPrefix& prefix : missing_prefixes) {
    // IPv6 looks up a multicast destination in the local table, where every interface has a route to ff00::/8.
    const bool is_local = prefix.address.is_ipv6 && prefix.address.is_multicast();
    record_result(route_socket.change_route(Change::kAdd, {.destination = prefix,
                                                           .interface_index = interface_index,
                                                           .table = is_local ? Route::kLocalTable : Route::kMainTable,
                                                           .metric = kRouteMetric}));
  }
  for (const Route& route : obsolete_routes) record_result(route_socket.change_route(Change::kRemove, route));
  return first_result;
}

}  // namespace kestrel
