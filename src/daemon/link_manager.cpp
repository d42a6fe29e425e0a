#include "daemon/link_manager.hpp"

#include <spdlog/spdlog.h>

namespace kestrel {
namespace {

constexpr Duration kRetryInterval = 100ms;
// A mesh routing daemon changes routes many times a second.
constexpr Duration kMinRefreshInterval = 20ms;
// A link without an interface is always up. The engine's probes find any smaller MTU.
constexpr InterfaceState kUnboundInterface{.is_up = true, .mtu = 1500};

std::optional<IpAddress> get_multicast_group(const LinkSettings& settings) {
  if (!settings.broadcast_endpoint || !settings.broadcast_endpoint->address.is_multicast()) return std::nullopt;
  return settings.broadcast_endpoint->address;
}

Result<std::shared_ptr<LinkDevice>> open_sockets(int interface_index, const LinkConfig& config,
                                                 const std::optional<IpAddress>& group, std::size_t shard_count) {
  auto device = std::make_shared<LinkDevice>();
  for (const bool is_ipv6 : {false, true}) {
    auto socket =
        UdpSocket::open_sockets({is_ipv6, interface_index, config.port,
                                 group && group->is_ipv6 == is_ipv6 ? group : std::nullopt, config.marks_dscp},
                                shard_count);
    if (!socket) return tl::unexpected(socket.error());
    device->ports[is_ipv6] = std::move(*socket);
    // The link works without it, so another program may hold this port.
    auto alternate = UdpSocket::open_sockets(
        {is_ipv6, interface_index, get_alternate_port(config.port), std::nullopt, config.marks_dscp}, shard_count);
    if (alternate) device->ports[kFirstAlternateSocket + is_ipv6] = std::move(*alternate);
  }
  return device;
}

}  // namespace

LinkManager::LinkManager(EventLoop& loop, LinkManagerCallbacks callbacks, std::size_t shard_count)
    : loop_(loop), callbacks_(std::move(callbacks)), shard_count_(shard_count) {
  loop_.watch_descriptor(monitor_.get_descriptor(), [this] {
    monitor_.discard_notifications();
    retry_time_ = std::min(retry_time_, refresh_time_ + kMinRefreshInterval);
    callbacks_.handle_network_change();
  });
}

void LinkManager::update_config(const Config& config) {
  std::list<Link> links;
  for (std::size_t index = 0; index < config.links.size(); ++index) {
    const LinkConfig& link_config = config.links[index];
    const std::optional<IpAddress> group = get_multicast_group(config.engine.links[index]);
    const auto unchanged = std::ranges::find_if(links_, [&](const Link& link) {
      LinkConfig previous = link.config;
      if (previous.type == LinkType::kUdp) previous.name = link_config.name;  // The engine keeps a renamed UDP link.
      return previous == link_config && link.multicast_group == group;
    });
    if (unchanged != links_.end()) {
      unchanged->is_renamed |= std::exchange(unchanged->config.name, link_config.name) != link_config.name;
      links.splice(links.end(), links_, unchanged);
      continue;
    }
    Link& link = links.emplace_back();
    link.config = link_config;
    link.multicast_group = group;
    if (!link_config.interface.empty()) {
      PortRoute::remove_leftover_routes(route_socket_, link_config.interface, link_config.port);
    }
    if (link_config.gateway) link.gateway_route.emplace(route_socket_, link_config.interface, *link_config.gateway);
  }
  for (const Link& link : links_) callbacks_.set_link_state(link.config.name, {});
  links_ = std::move(links);
}

void LinkManager::refresh_links() {
  retry_time_ = kNever;
  refresh_time_ = read_clock();
  addresses_ = list_interface_addresses();
  refresh_loop_filter();
  for (Link& link : links_) {
    LinkState state = link.state;
    const std::string condition =
        link.config.type == LinkType::kSerial ? refresh_serial_link(link, state) : refresh_udp_link(link, state);
    if (std::exchange(link.is_renamed, false) || state != link.state) {
      callbacks_.set_link_state(link.config.name, link.state = state);
    }
    if (condition != link.condition) spdlog::info("link {}: {}", link.config.name, link.condition = condition);
  }
}

bool LinkManager::has_competing_gateway(const LinkConfig& config) const {
  return std::ranges::any_of(links_, [&](const Link& other) {
    const std::optional<IpAddress>& gateway = other.config.gateway;
    return gateway != config.gateway && (!gateway || gateway->is_ipv6 == config.gateway->is_ipv6) &&
           get_primary_interface_name(other.config.interface) == get_primary_interface_name(config.interface);
  });
}

Result<> LinkManager::install_routes(Link& link) {
  if (!has_competing_gateway(link.config)) {
    link.port_route.reset();
  } else if (!link.port_route) {
    link.port_route.emplace(route_socket_, link.config.interface, link.config.port, *link.config.gateway);
  }
  return link.gateway_route->install_route(link.interface_index, addresses_).and_then([&] {
    return link.port_route ? link.port_route->install_route(link.interface_index, addresses_) : Result<>();
  });
}

std::string LinkManager::refresh_udp_link(Link& link, LinkState& state) {
  const std::string& name = link.config.interface;
  const InterfaceState interface = name.empty() ? kUnboundInterface : monitor_.read_interface_state(name);
  // A socket stays bound to a deleted interface, even if another one takes its name.
  if (interface.index != std::exchange(link.interface_index, interface.index)) state = {};
  if (!name.empty() && interface.index == 0) return fmt::format("waiting for the interface {} to appear", name);

  if (!state.device) {
    auto device = open_sockets(interface.index, link.config, link.multicast_group, shard_count_);
    if (!device) {
      schedule_retry();
      return device.error().message;
    }
    state.device = std::move(*device);
  }
  state.is_up = interface.is_up;
  state.mtu = interface.mtu;
  if (!interface.is_up) return fmt::format("the interface {} is down", name);

  if (link.gateway_route) {
    if (const Result<> result = install_routes(link); !result) {
      schedule_retry();
      return fmt::format("up, but the gateway is not usable: {}", result.error().message);
    }
    if (is_outside_subnets(*link.config.gateway, name, addresses_)) {
      return fmt::format("up, MTU {}; the gateway {} is outside the subnets of {}, and is assumed to be on-link",
                         interface.mtu, format_address(*link.config.gateway), name);
    }
  }
  return fmt::format("up, MTU {}", interface.mtu);
}

std::string LinkManager::refresh_serial_link(const Link& link, LinkState& state) {
  if (!state.device) {
    auto port = SerialPort::open_port(link.config.device, link.config.baud);
    if (!port) {
      schedule_retry();
      return port.error().message;
    }
    state = {.device = std::make_shared<LinkDevice>(LinkDevice{.serial_port = std::move(*port)}), .is_up = true};
  }
  return fmt::format("up, {} baud", link.config.baud);
}

void LinkManager::refresh_loop_filter() {
  LoopFilter filter;
  for (const Link& link : links_) {
    if (link.config.type == LinkType::kUdp && link.config.interface.empty()) {
      filter.unbound_ports.push_back(link.config.port);
      filter.unbound_ports.push_back(get_alternate_port(link.config.port));
    }
  }
  if (!filter.unbound_ports.empty()) {
    for (const InterfaceAddress& address : addresses_) filter.local_addresses.push_back(address.prefix.address);
  }
  if (filter != loop_filter_) callbacks_.set_loop_filter(loop_filter_ = filter);
}

void LinkManager::handle_released_device(const std::shared_ptr<LinkDevice>& device) {
  for (Link& link : links_) {
    if (link.state.device != device) continue;
    link.state = {};
    link.condition.clear();
    schedule_retry();
  }
}

void LinkManager::schedule_retry() { retry_time_ = std::min(retry_time_, read_clock() + kRetryInterval); }

}  // namespace kestrel
