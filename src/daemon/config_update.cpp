#include "daemon/config_update.hpp"

#include <algorithm>

#include "platform/interface_monitor.hpp"

namespace kestrel {
namespace {

// IPv4 finds a route for any bound socket, and takes the source address of another interface if necessary.
bool has_route(const IpAddress& destination, const std::string& interface_name,
               std::span<const InterfaceAddress> addresses) {
  const std::optional<IpAddress> source = find_route_source(destination, interface_name);
  if (!source || interface_name.empty()) return source.has_value();
  // A router advertisement may give an interface a default route, and no address but its link-local one.
  const IpPrefix link_local = *parse_prefix("fe80::/10");
  if (link_local.contains_address(*source) && !link_local.contains_address(destination)) return false;
  return std::ranges::any_of(addresses, [&](const InterfaceAddress& address) {
    return address.interface_name == interface_name && address.prefix.address == source;
  });
}

}  // namespace

std::vector<std::string_view> keep_restart_keys(const Config& current, Config& next) {
  std::vector<std::string_view> names;
  const auto keep_key = [&](std::string_view name, auto member) {
    if (std::exchange(next.node.*member, current.node.*member) != current.node.*member) names.push_back(name);
  };
  if (!next.is_inbox_explicit) next.inbox_directory = current.node.state_directory / "inbox";
  keep_key("node.interface", &NodeConfig::interface);
  keep_key("node.state_directory", &NodeConfig::state_directory);
  keep_key("node.control_socket", &NodeConfig::control_socket);
  keep_key("node.dashboard", &NodeConfig::dashboard);
  keep_key("node.shards", &NodeConfig::shard_count);
  return names;
}

Config resolve_config(Config config, const DnsAddresses& dns_addresses) {
  const std::vector<InterfaceAddress> addresses = list_interface_addresses();
  std::map<std::string, std::string> interface_names;  // Primary names, by link name.
  for (std::size_t index = 0; index < config.links.size(); ++index) {
    std::optional<Endpoint>& broadcast = config.engine.links[index].broadcast_endpoint;
    const LinkConfig& link = config.links[index];
    const std::string& interface_name = interface_names[link.name] = get_primary_interface_name(link.interface);
    const auto subnet = std::ranges::find_if(addresses, [&](const InterfaceAddress& address) {
      return address.interface_name == interface_name && address.broadcast;
    });
    if (!broadcast && subnet != addresses.end()) broadcast = {*subnet->broadcast, link.port};
    // The prefix of a point-to-point interface may cover a carrier's whole address pool.
    for (const InterfaceAddress& address : addresses) {
      const bool is_used = interface_name.empty() || address.interface_name == interface_name;
      const bool has_broadcasts =
          address.broadcast || (broadcast && address.prefix.contains_address(broadcast->address));
      if (is_used && (has_broadcasts || (address.prefix.address.is_ipv6 && !interface_name.empty()))) {
        config.engine.links[index].subnets.push_back({address.prefix.get_network_address(), address.prefix.length});
      }
    }
  }
  const auto resolve_endpoint = [&](const auto& endpoint, const std::string& link_name) -> std::optional<Endpoint> {
    const auto entry = dns_addresses.find(endpoint.host);
    if (entry == dns_addresses.end()) return std::nullopt;
    const std::string& interface_name = interface_names.at(link_name);
    const auto routed = std::ranges::find_if(
        entry->second, [&](const IpAddress& address) { return has_route(address, interface_name, addresses); });
    return Endpoint{routed != entry->second.end() ? *routed : entry->second.front(), endpoint.port};
  };
  for (const DnsEndpoint& endpoint : config.dns_endpoints) {
    PathSettings& path = config.engine.peers[endpoint.peer_index].paths[endpoint.path_index];
    path.endpoint = resolve_endpoint(endpoint, path.link_name);
  }
  for (const DnsPost& post : config.dns_posts) {
    if (const auto endpoint = resolve_endpoint(post, config.links[post.link_index].name)) {
      config.engine.links[post.link_index].post_endpoints.push_back(*endpoint);
    }
  }
  config.engine.overlay_networks = config.node.addresses;
  return config;
}

}  // namespace kestrel
