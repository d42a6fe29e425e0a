#include "daemon/overlay_filter.hpp"

#include <net/if.h>
#include <netinet/icmp6.h>

#include <algorithm>
#include <set>

#include "daemon/tun_routes.hpp"
#include "platform/interface_monitor.hpp"
#include "platform/route_socket.hpp"

namespace kestrel {
namespace {

using Field = FilterRule::Field;
using Verdict = FilterRule::Verdict;
// For each network, whether its addresses are members. The longest prefix decides, as in a routing table.
using PrefixMap = std::map<IpPrefix, bool>;

constexpr std::string_view kTablePrefix = "kestrel-overlay-";

IpPrefix get_network(const IpPrefix& prefix) { return {prefix.get_network_address(), prefix.length}; }

IpPrefix get_host_prefix(const IpAddress& address) {
  return {address, static_cast<std::uint8_t>(address.get_bytes().size() * 8)};
}

// Returns the first address after `network`, unless it ends the address space.
std::optional<IpAddress> get_end_address(const IpPrefix& network) {
  IpAddress address = network.address;
  for (int bit = network.length - 1; bit >= 0; --bit) {
    const std::uint8_t mask = 0x80 >> (bit % 8);
    address.bytes[bit / 8] ^= mask;
    if ((address.bytes[bit / 8] & mask) != 0) return address;
  }
  return std::nullopt;
}

AddressRanges get_ranges(const PrefixMap& networks) {
  std::set<IpAddress> boundaries;
  std::set<std::uint8_t, std::greater<>> lengths;
  for (const auto& [network, is_member] : networks) {
    lengths.insert(network.length);
    boundaries.insert(network.address);
    if (const std::optional<IpAddress> end = get_end_address(network)) boundaries.insert(*end);
  }
  const auto is_member = [&](const IpAddress& address) {
    for (const std::uint8_t length : lengths) {
      if (length > get_host_prefix(address).length) continue;
      if (const auto entry = networks.find(get_network({address, length})); entry != networks.end()) {
        return entry->second;
      }
    }
    return false;
  };
  AddressRanges ranges;
  for (const IpAddress& address : boundaries) {
    std::vector<IpAddress>& changes = ranges[address.is_ipv6];
    if (is_member(address) != (changes.size() % 2 == 1)) changes.push_back(address);
  }
  return ranges;
}

// Primary interface names with their roles.
struct InterfaceRoles {
  std::string lan;
  std::set<std::string> links;
  std::set<std::string> uplinks;         // Links, and interfaces with a default route.
  std::set<std::string> possible_links;  // The other uplinks, except the LAN, if a link may use any interface.
  bool has_unbound_link = false;
};

std::string get_interface_name(int index) {
  std::array<char, IF_NAMESIZE> name{};
  return if_indextoname(index, name.data()) != nullptr ? name.data() : "";
}

std::string get_neighbor_set(const std::string& interface_name) { return "neighbors_" + interface_name + "_"; }

InterfaceRoles get_interface_roles(const Config& config, const std::vector<Route>& routes) {
  InterfaceRoles roles{.lan = get_primary_interface_name(config.node.lan_interface)};
  for (const Route& route : routes) {
    if (is_default_route(route.destination)) roles.uplinks.insert(get_interface_name(route.interface_index));
  }
  for (const LinkConfig& link : config.links) {
    if (link.type != LinkType::kUdp) continue;
    roles.has_unbound_link |= link.interface.empty();
    const std::string name = get_primary_interface_name(link.interface);
    roles.links.insert(name);
    roles.uplinks.insert(name);
  }
  roles.links.erase(roles.lan);
  roles.links.erase("");
  roles.uplinks.erase("");
  for (const std::string& name : roles.uplinks) {
    if (roles.has_unbound_link && !roles.links.contains(name) && name != roles.lan) {
      roles.possible_links.insert(name);
    }
  }
  return roles;
}

// `routes` are those of the host's other interfaces.
std::map<std::string, AddressRanges> make_sets(const Config& config, const InterfaceRoles& roles,
                                               const std::vector<Route>& routes) {
  const auto is_in_overlay_subnet = [&](const IpPrefix& prefix) {
    return std::ranges::any_of(config.node.addresses, [&](const IpPrefix& subnet) {
      return prefix.length >= subnet.length && subnet.contains_address(prefix.address);
    });
  };
  PrefixMap overlay;
  PrefixMap own;
  for (const IpPrefix& address : config.node.addresses) own[get_host_prefix(address.address)] = true;
  PrefixMap nodes = own;
  for (const PeerSettings& peer : config.engine.peers) {
    for (const IpPrefix& prefix : peer.allowed_ips) {
      if (!is_default_route(prefix)) overlay[get_network(prefix)] = true;
      if (prefix == get_host_prefix(prefix.address) && is_in_overlay_subnet(prefix)) nodes[prefix] = true;
    }
  }
  // A local network stays local if the kernel prefers its route. A DHCP server can add any route through an uplink.
  std::map<std::string, PrefixMap> neighbors;  // By interface.
  const PrefixMap peer_networks = overlay;
  for (const Route& route : routes) {
    const IpPrefix network = get_network(route.destination);
    if (is_default_route(network) || (route.table != Route::kMainTable && route.table != Route::kLocalTable) ||
        (peer_networks.contains(network) && route.metric >= kTunnelRouteMetric)) {
      continue;
    }
    if (route.is_connected) neighbors[get_interface_name(route.interface_index)][network] = true;
    if (route.is_connected || !is_in_overlay_subnet(network) ||
        !roles.uplinks.contains(get_interface_name(route.interface_index))) {
      overlay[network] = false;
    }
  }
  for (const IpPrefix& address : config.node.addresses) {
    if (!is_default_route(address)) overlay[get_network(address)] = true;
  }
  for (const auto& [node, is_member] : nodes) overlay[node] = true;
  PrefixMap groups;
  for (const GroupSettings& group : config.engine.groups) groups[get_host_prefix(group.address)] = true;
  std::map<std::string, AddressRanges> sets = {{"overlay", get_ranges(overlay)},
                                               {"nodes", get_ranges(nodes)},
                                               {"own", get_ranges(own)},
                                               {"groups", get_ranges(groups)}};
  for (const std::string& name : roles.possible_links) sets[get_neighbor_set(name)] = get_ranges(neighbors[name]);
  return sets;
}

// The two directions mirror each other. The remote address is the source of an inbound packet.
void add_chains(const Config& config, const InterfaceRoles& roles, bool is_input, FilterTable& table) {
  const Field interface = is_input ? Field::kInputInterface : Field::kOutputInterface;
  const Field remote_address = is_input ? Field::kSource : Field::kDestination;
  const Field local_address = is_input ? Field::kDestination : Field::kSource;
  const std::string base_name = is_input ? FilterTable::kInputChain : FilterTable::kOutputChain;
  const auto make_drop = [](Field field, const std::string& set) {
    return FilterRule{.field = field, .value = set, .verdict = Verdict::kDrop};
  };
  const auto make_goto = [&](Field field, const std::string& value, const std::string& suffix) {
    return FilterRule{
        .field = field, .value = value, .verdict = Verdict::kGoToChain, .target_chain = base_name + suffix};
  };
  // A peer's endpoint may lie in its allowed_ips, and the daemon authenticates what these ports receive.
  const auto add_port_rules = [&](std::vector<FilterRule>& rules) {
    for (const LinkConfig& link : config.links) {
      if (link.type != LinkType::kUdp) continue;
      for (const std::uint16_t port : {link.port, get_alternate_port(link.port)}) {
        const FilterRule rule{.field = is_input ? Field::kUdpDestinationPort : Field::kUdpSourcePort, .port = port};
        if (std::ranges::count(rules, rule) == 0) rules.push_back(rule);
      }
    }
  };

  std::vector<FilterRule>& base = table.chains[base_name];
  base = {{.field = interface, .value = config.node.interface}, {.field = interface, .value = "lo"}};
  for (const std::string& name : roles.uplinks) {
    if (!roles.possible_links.contains(name)) {
      base.push_back(make_goto(interface, name, roles.links.contains(name) ? "_link" : "_uplink"));
      continue;
    }
    // Its own network may be a LAN that this node serves.
    base.push_back(make_goto(interface, name, "_possible_" + name));
    table.chains[base.back().target_chain] = {make_drop(local_address, "own"),
                                              make_goto(remote_address, get_neighbor_set(name), "_uplink"),
                                              make_goto(Field::kAny, "", "_link")};
  }
  base.push_back(make_drop(remote_address, "nodes"));
  if (roles.has_unbound_link) {
    if (!roles.lan.empty()) base.push_back({.field = interface, .value = roles.lan});
    base.push_back(make_drop(local_address, "own"));
  }

  std::vector<FilterRule>& link = table.chains[base_name + "_link"];
  link = {{.field = Field::kIcmpv6Type, .port = ND_NEIGHBOR_SOLICIT},
          {.field = Field::kIcmpv6Type, .port = ND_NEIGHBOR_ADVERT},
          make_goto(local_address, "overlay", "_new_address")};
  add_port_rules(link);
  link.push_back(make_drop(Field::kDestination, "groups"));
  link.push_back(make_drop(remote_address, "overlay"));

  // A link may get an address inside a peer's prefix while no daemon updates the sets. Its network must still work.
  std::vector<FilterRule>& new_address = table.chains[base_name + "_new_address"];
  new_address = {make_drop(is_input ? Field::kForeignDestination : Field::kForeignSource, "")};
  new_address.front().is_counted = true;
  add_port_rules(new_address);
  new_address.push_back(make_drop(remote_address, "nodes"));
  if (is_input) new_address.push_back(make_drop(Field::kUnroutedSource, ""));

  std::vector<FilterRule>& uplink = table.chains[base_name + "_uplink"];
  add_port_rules(uplink);
  uplink.push_back(make_drop(remote_address, "overlay"));
}

// With a default route in the tunnel, any destination leads into it. Other nodes forward replies to masqueraded traffic
// from their links, so they do not have this chain.
void add_forward_chains(const Config& config, const InterfaceRoles& roles, FilterTable& table) {
  table.chains[FilterTable::kForwardChain] = {
      {Field::kOutputInterface, config.node.interface, 0, Verdict::kGoToChain, "forward_tunnel"}};
  std::vector<FilterRule>& rules = table.chains["forward_tunnel"];
  for (const std::string& name : roles.links) {
    rules.push_back({.field = Field::kInputInterface, .value = name, .verdict = Verdict::kDrop, .is_counted = true});
  }
  for (const std::string& name : roles.possible_links) {
    rules.push_back({Field::kInputInterface, name, 0, Verdict::kGoToChain, "forward_possible_" + name});
    table.chains[rules.back().target_chain] = {{Field::kSource, get_neighbor_set(name)}, {.verdict = Verdict::kDrop}};
  }
}

// IPv4 would deliver the packets of a sink route to this host's own sockets.
void add_sink_chain(FilterTable& table) {
  std::vector<FilterRule>& base = table.chains[FilterTable::kOutputChain];
  *std::ranges::find(base, "lo", &FilterRule::value) = {Field::kOutputInterface, "lo", 0, Verdict::kGoToChain, "sink"};
  table.chains["sink"] = {{.field = Field::kRemoteDestination, .verdict = Verdict::kDrop}};
}

}  // namespace

Result<> OverlayFilter::update_rules(const Config& config) {
  if (!socket_) return tl::unexpected(socket_.error());
  const auto tunnel_index = static_cast<int>(if_nametoindex(config.node.interface.c_str()));
  std::vector<Route> routes = RouteSocket().list_routes();
  std::erase_if(routes, [&](const Route& route) {
    return route.interface_index == tunnel_index || is_tunnel_route(route) || is_sink_route(route) ||
           !route.is_reachable;
  });
  const InterfaceRoles roles = get_interface_roles(config, routes);

  FilterTable table{.name = std::string(kTablePrefix) + config.node.interface,
                    .sets = make_sets(config, roles, routes)};
  for (const bool is_input : {true, false}) add_chains(config, roles, is_input, table);
  if (std::ranges::any_of(list_routed_prefixes(config.engine), is_default_route)) {
    add_forward_chains(config, roles, table);
    add_sink_chain(table);
  }
  if (table == table_ && socket_->is_table_unchanged()) return {};
  return socket_->replace_table(table).map([&] { table_ = std::move(table); });
}

std::uint64_t OverlayFilter::take_drop_count() {
  return socket_ && !table_.name.empty() ? socket_->take_packet_count(table_.name) : 0;
}

Result<> OverlayFilter::remove_unused_filters() {
  if (!socket_) return {};
  for (const std::string& name : socket_->list_table_names()) {
    if (!name.starts_with(kTablePrefix) || if_nametoindex(name.substr(kTablePrefix.size()).c_str()) != 0) continue;
    if (Result<> result = socket_->remove_table(name); !result) return result;
  }
  return {};
}

}  // namespace kestrel
