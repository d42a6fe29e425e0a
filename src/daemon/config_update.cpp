#include "daemon/config_update.hpp"

#include <algorithm>

#include "platform/interface_monitor.hpp"

namespace kestrel {
namespace {

constexpr std::size_t kMaxAddressesPerFamily = 4;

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
  // A route does not prove that an address works, so the engine gets the first few that have one.
  const auto resolve_endpoints = [&](const auto& name, const std::string& link_name) {
    std::vector<Endpoint> endpoints;
    const auto entry = dns_addresses.find(name.host);
    if (entry == dns_addresses.end()) return endpoints;
    std::array<std::size_t, 2> family_counts{};
    for (const IpAddress& address : entry->second) {
      std::size_t& count = family_counts[address.is_ipv6 ? 1 : 0];
      if (count == kMaxAddressesPerFamily || !has_route(address, interface_names.at(link_name), addresses)) continue;
      endpoints.push_back({address, name.port});
      ++count;
    }
    if (endpoints.empty()) endpoints.push_back({entry->second.front(), name.port});
    return endpoints;
  };
  for (const DnsEndpoint& name : config.dns_endpoints) {
    PathSettings& path = config.engine.peers[name.peer_index].paths[name.path_index];
    const std::vector<Endpoint> endpoints = resolve_endpoints(name, path.link_name);
    if (endpoints.empty()) continue;
    path.endpoint = endpoints.front();
    path.other_endpoints.assign(endpoints.begin() + 1, endpoints.end());
  }
  for (const DnsPost& post : config.dns_posts) {
    const std::vector<Endpoint> endpoints = resolve_endpoints(post, config.links[post.link_index].name);
    LinkSettings& link = config.engine.links[post.link_index];
    link.post_endpoints.insert(link.post_endpoints.end(), endpoints.begin(), endpoints.end());
    if (endpoints.size() > 1) link.post_aliases.push_back(endpoints);
  }
  config.engine.overlay_networks = config.node.addresses;
  return config;
}

}  // namespace kestrel
