#include "cli/diagnosis.hpp"

#include <ifaddrs.h>
#include <net/if.h>
#include <netinet/in.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <map>
#include <set>

#include "base/file_descriptor.hpp"
#include "cli/authority_directory.hpp"
#include "cli/status_view.hpp"
#include "cli/text.hpp"
#include "config/topology_checker.hpp"
#include "platform/interface_monitor.hpp"
#include "platform/route_socket.hpp"
#include "platform/socket_address.hpp"

namespace kestrel {
namespace {

namespace filesystem = std::filesystem;

constexpr std::uint64_t kMinFreeBytes = 64'000'000;
constexpr int kStrictReversePathFilter = 1;

struct Interface {
  unsigned flags = 0;
  std::vector<IpAddress> addresses;
};

std::map<std::string, Interface> list_interfaces() {
  std::map<std::string, Interface> interfaces;
  ifaddrs* first = nullptr;
  if (getifaddrs(&first) != 0) return interfaces;
  for (const ifaddrs* entry = first; entry; entry = entry->ifa_next) {
    Interface& interface = interfaces[entry->ifa_name];
    interface.flags = entry->ifa_flags;
    if (const auto endpoint = to_endpoint(entry->ifa_addr)) interface.addresses.push_back(endpoint->address);
  }
  freeifaddrs(first);
  return interfaces;
}

int read_sysctl(const filesystem::path& path) {
  int value = 0;
  std::ifstream(path) >> value;
  return value;
}

Finding check_tun_device() {
  if (filesystem::is_character_file("/dev/net/tun")) return {"tun", "ok", "/dev/net/tun exists"};
  return {"tun", "failing", "/dev/net/tun is missing",
          "run `modprobe tun`; give a container the device and CAP_NET_ADMIN"};
}

Finding check_disk(const Config& config) {
  filesystem::path directory = config.node.state_directory;
  std::error_code error;
  while (!filesystem::exists(directory, error) && directory.has_relative_path()) directory = directory.parent_path();
  const std::string name = fmt::format("{:?}", config.node.state_directory.string());
  struct statvfs space{};
  if (!filesystem::is_directory(directory, error) || statvfs(directory.c_str(), &space) != 0 ||
      (space.f_flag & ST_RDONLY) != 0) {
    return {"disk", "failing", name + " is not a directory on a writable file system",
            "remount it, or change state_directory"};
  }
  const std::uint64_t free_bytes = std::uint64_t{space.f_bavail} * space.f_frsize;
  const std::string message = fmt::format("{} free at {}", format_bytes(free_bytes), name);
  if (free_bytes < kMinFreeBytes) {
    return {"disk", "failing", message, "free some space; until then, new bulk messages may be refused"};
  }
  if (std::uint64_t{space.f_blocks} * space.f_frsize < config.bulk.max_bytes) {
    return {"disk", "warning", message + ", and bulk.max_bytes exceeds the file system",
            "lower bulk.max_bytes, so that the store cannot fill the disk"};
  }
  return {"disk", "ok", message};
}

// Does not open the port, because that would toggle DTR and reset some radios.
std::optional<Finding> check_serial_link(const LinkConfig& link) {
  const std::string subject = fmt::format("{}: {:?}", link.name, link.device.string());
  std::error_code error;
  if (!filesystem::exists(link.device, error)) {
    return Finding{"links", "warning", subject + " does not exist",
                   "plug in the radio; a name under /dev/serial/by-id survives replugging"};
  }
  if (!filesystem::is_character_file(link.device, error)) {
    return Finding{"links", "failing", subject + " is not a serial port", "correct the link's device"};
  }
  if (access(link.device.c_str(), R_OK | W_OK) != 0) {
    return Finding{"links", "warning", subject + " is not readable and writable by this user",
                   "add the daemon's user to the group dialout"};
  }
  return std::nullopt;
}

bool is_link_local(const IpAddress& address) { return parse_prefix("fe80::/10")->contains_address(address); }

bool has_link_local_endpoint(const Config& config, const LinkConfig& link) {
  return std::ranges::any_of(config.engine.peers, [&](const PeerSettings& peer) {
    return std::ranges::any_of(peer.paths, [&](const PathSettings& path) {
      return path.link_name == link.name && path.endpoint && is_link_local(path.endpoint->address);
    });
  });
}

std::optional<Finding> check_udp_link(const Config& config, const LinkConfig& link,
                                      const std::map<std::string, Interface>& interfaces) {
  if (link.interface.empty()) return std::nullopt;
  const std::string subject = fmt::format("{}: interface {}", link.name, link.interface);
  const auto entry = interfaces.find(link.interface);
  if (entry == interfaces.end()) {
    return Finding{"links", "warning", subject + " does not exist", "plug it in, or take its name from `ip link`"};
  }
  const Interface& interface = entry->second;
  if ((interface.flags & IFF_UP) == 0) {
    return Finding{"links", "warning", subject + " is down", fmt::format("run `ip link set {} up`", link.interface)};
  }
  if ((interface.flags & IFF_RUNNING) == 0) {
    return Finding{"links", "warning", subject + " has no carrier", "check its cable, its modem or its association"};
  }
  // The kernel gives every interface a link-local address, which reaches only a peer that has one too.
  if (std::ranges::all_of(interface.addresses, is_link_local) &&
      (interface.addresses.empty() || !has_link_local_endpoint(config, link))) {
    return Finding{"links", "warning", subject + " has no IP address", "start its DHCP client, or add an address"};
  }
  return std::nullopt;
}

// Strict filtering drops a packet that arrives on any interface other than the one with the best route to its source.
Finding check_reverse_path_filter(const Config& config, const filesystem::path& sysctl_directory) {
  const auto read_mode = [&](const std::string& interface) {
    return read_sysctl(sysctl_directory / "net/ipv4/conf" / interface / "rp_filter");
  };
  std::vector<std::string> strict_interfaces;
  for (const LinkConfig& link : config.links) {
    if (!link.interface.empty() && std::max(read_mode("all"), read_mode(link.interface)) == kStrictReversePathFilter) {
      strict_interfaces.push_back(link.interface);
    }
  }
  if (strict_interfaces.empty()) return {"rp_filter", "ok", "no link's interface filters strictly"};
  return {"rp_filter", "warning",
          fmt::format("strict on {}, which drops packets on every uplink but the preferred one",
                      format_names(strict_interfaces)),
          "run `sysctl -w net.ipv4.conf.all.rp_filter=2`, and add the setting to /etc/sysctl.d"};
}

// The file does not say which prefixes the peers route to this node, so each local network that is not a link counts.
Finding check_forwarding(const Config& config, const filesystem::path& sysctl_directory) {
  std::set<std::string> lan_interfaces;
  if (!config.node.lan_interface.empty()) lan_interfaces.insert(config.node.lan_interface);
  std::set<std::string> filtered_interfaces;
  for (const InterfaceAddress& address : list_interface_addresses()) {
    if (!address.broadcast || address.interface_name == config.node.lan_interface) continue;
    const bool is_link = std::ranges::count(config.links, address.interface_name, &LinkConfig::interface) > 0;
    (is_link ? filtered_interfaces : lan_interfaces).insert(address.interface_name);
  }
  const bool is_forwarding = read_sysctl(sysctl_directory / "net/ipv4/ip_forward") != 0;
  if (is_forwarding && !filtered_interfaces.empty()) {
    const std::string message =
        "net.ipv4.ip_forward is 1, but hosts on a link's interface cannot reach the overlay unless `lan` names it: " +
        format_names({filtered_interfaces.begin(), filtered_interfaces.end()});
    if (!lan_interfaces.empty()) return {"forwarding", "ok", message};
    return {"forwarding", "warning", message,
            "if this node serves a LAN there, and all of its hosts are trusted, set `lan` in [node] to that interface"};
  }
  if (lan_interfaces.empty()) return {"forwarding", "ok", "this node has no LAN"};
  if (is_forwarding) return {"forwarding", "ok", "net.ipv4.ip_forward is 1"};
  return {"forwarding", "warning",
          "net.ipv4.ip_forward is 0, so peers cannot reach the hosts on " +
              format_names({lan_interfaces.begin(), lan_interfaces.end()}),
          "if they should, run `sysctl -w net.ipv4.ip_forward=1`, and add the setting to /etc/sysctl.d"};
}

// The tunnel's interface has no carrier while the daemon is stopped.
Finding check_stopped_routes(const Config& config, const filesystem::path& sysctl_directory,
                             const std::map<std::string, Interface>& interfaces) {
  bool has_tunnel = false;
  for (const std::string family : {"ipv4", "ipv6"}) {
    std::error_code error;
    has_tunnel |= filesystem::exists(sysctl_directory / "net" / family / "conf" / config.node.interface, error);
    for (const std::string& interface : {std::string("all"), config.node.interface}) {
      if (read_sysctl(sysctl_directory / "net" / family / "conf" / interface / "ignore_routes_with_linkdown") == 0) {
        continue;
      }
      return {"leaks", "failing", "while the daemon is stopped, overlay traffic follows the default route unencrypted",
              fmt::format("set net.{}.conf.{}.ignore_routes_with_linkdown to 0", family, interface)};
    }
  }
  if (!has_tunnel) {
    return {"leaks", "failing",
            config.node.interface + " does not exist, so overlay traffic follows the default route unencrypted",
            "start the daemon, or run `kestreld --create-interface`"};
  }
  const auto tunnel = interfaces.find(config.node.interface);
  if (tunnel != interfaces.end() && (tunnel->second.flags & IFF_UP) == 0) {
    return {"leaks", "failing",
            config.node.interface + " is down, so overlay traffic can follow the default route unencrypted",
            "start or reload the daemon, or run `kestreld --create-interface`"};
  }
  return {"leaks", "ok", "overlay traffic is dropped while the daemon is stopped"};
}

}  // namespace

std::string format_warnings(const std::vector<std::string>& warnings) {
  std::string text;
  for (const std::string& warning : warnings) text += "\nwarning: " + escape_text(warning);
  return text;
}

std::vector<IpPrefix> list_local_prefixes() {
  std::vector<IpPrefix> prefixes;
  std::ranges::transform(list_interface_addresses(), std::back_inserter(prefixes), &InterfaceAddress::prefix);
  return prefixes;
}

Findings diagnose_endpoints(const Config& config) {
  TopologyChecker checker(list_local_prefixes());
  checker.add_node(config, {});
  Findings findings;
  for (const std::string& warning : checker.list_endpoint_warnings()) {
    const std::size_t index = warning.rfind("; ");
    findings.push_back({"configuration", "warning", warning.substr(0, index), warning.substr(index + 2)});
  }
  return findings;
}

Findings diagnose_host(const Config& file_config, const filesystem::path& sysctl_directory) {
  Config config = file_config;
  config.node.lan_interface = get_primary_interface_name(config.node.lan_interface);
  for (LinkConfig& link : config.links) link.interface = get_primary_interface_name(link.interface);
  const auto interfaces = list_interfaces();
  Findings findings = {check_tun_device(), check_disk(config), check_reverse_path_filter(config, sysctl_directory),
                       check_forwarding(config, sysctl_directory),
                       check_stopped_routes(config, sysctl_directory, interfaces)};
  const std::size_t previous_count = findings.size();
  for (const LinkConfig& link : config.links) {
    const auto finding =
        link.type == LinkType::kSerial ? check_serial_link(link) : check_udp_link(config, link, interfaces);
    if (finding) findings.push_back(*finding);
  }
  if (config.links.empty()) findings.push_back({"links", "failing", "no link is configured", "add a [[link]] table"});
  if (findings.size() == previous_count) {
    findings.push_back({"links", "ok", format_count(config.links.size(), "link") + " usable"});
  }
  return findings;
}

Config remove_inactive_peers(Config config, const Json& status) {
  std::set<std::string> names;
  for (const Json& peer : status.at("peers")) names.insert(peer.at("name").get<std::string>());
  std::erase_if(config.engine.peers, [&](const PeerSettings& peer) { return !names.contains(peer.name); });
  return config;
}

Findings diagnose_routes(const Config& config) {
  const auto is_tunnel_address = [&](const std::optional<IpAddress>& address) {
    return std::ranges::find(config.node.addresses, address, &IpPrefix::address) != config.node.addresses.end();
  };
  // A standby and its primary both serve an address or a LAN, and each lists it for the other.
  const std::vector<InterfaceAddress> local_addresses = list_interface_addresses();
  const auto is_served_locally = [&](const IpPrefix& prefix) {
    return std::ranges::any_of(local_addresses, [&](const InterfaceAddress& local) {
      const bool is_host = prefix.length == prefix.address.get_bytes().size() * 8;
      return prefix.contains_address(local.prefix.address) && (is_host || prefix.length == local.prefix.length);
    });
  };
  // IPv4 takes an address without a route for a neighbor of a bound socket, so only the tables tell.
  std::map<std::string, std::vector<Route>> routes_by_interface;
  const auto has_bound_route = [&](const LinkConfig& link, const IpAddress& address) {
    const auto index = static_cast<int>(if_nametoindex(link.interface.c_str()));
    if (index == 0) return true;  // The check of the links reports it.
    const auto [entry, is_new] = routes_by_interface.try_emplace(link.interface);
    if (is_new) entry->second = RouteSocket().list_routes(index);
    return std::ranges::any_of(entry->second,
                               [&](const Route& route) { return route.destination.contains_address(address); });
  };
  std::vector<std::string> shared_prefixes;
  std::vector<std::string> diverted_prefixes;
  std::vector<std::string> unrouted_endpoints;
  std::vector<std::string> self_addressed_peers;
  std::vector<std::string> unaddressed_peers;
  std::vector<std::string> other_family_prefixes;
  const auto is_own_address = [&](const IpPrefix& prefix) {
    return prefix.length == prefix.address.get_bytes().size() * 8 && is_tunnel_address(prefix.address);
  };
  for (const PeerSettings& peer : config.engine.peers) {
    if (std::ranges::all_of(peer.allowed_ips, is_own_address)) {
      (peer.allowed_ips.empty() ? unaddressed_peers : self_addressed_peers).push_back(peer.name);
    }
    for (const IpPrefix& prefix : peer.allowed_ips) {
      IpAddress host = prefix.address;
      const std::size_t size = host.get_bytes().size();
      if (prefix.length == 0) continue;  // No one address represents a default route.
      const auto has_same_family = [&](const IpPrefix& address) { return address.address.is_ipv6 == host.is_ipv6; };
      if (std::ranges::none_of(config.node.addresses, has_same_family)) {
        other_family_prefixes.push_back(format_prefix(prefix));
        continue;
      }
      if (prefix.length < size * 8) host.bytes[size - 1] |= 1;
      if (!is_own_address(prefix) && is_tunnel_address(find_route_source(host))) continue;
      (is_served_locally(prefix) ? shared_prefixes : diverted_prefixes).push_back(format_prefix(prefix));
    }
    for (const PathSettings& path : peer.paths) {
      const auto link = std::ranges::find(config.links, path.link_name, &LinkConfig::name);
      if (!path.endpoint || link == config.links.end()) continue;
      const IpAddress& address = path.endpoint->address;
      const auto source = find_route_source(address);
      if (link->interface.empty() ? !source || is_tunnel_address(source) : !has_bound_route(*link, address)) {
        unrouted_endpoints.push_back(format_endpoint(*path.endpoint));
      }
    }
  }
  Findings findings;
  if (!diverted_prefixes.empty()) {
    findings.push_back(
        {"routes", "failing",
         fmt::format("not routed to {}: {}", config.node.interface, format_names(diverted_prefixes)),
         "find the conflicting route with `ip route get ADDRESS`, and remove it or renumber the overlay"});
  }
  if (!self_addressed_peers.empty()) {
    findings.push_back({"routes", "failing",
                        "allowed_ips has only this node's own address for " + format_names(self_addressed_peers),
                        "list the peer's address there"});
  }
  if (!other_family_prefixes.empty()) {
    findings.push_back({"routes", "warning",
                        "this node has no overlay address of the family of " + format_names(other_family_prefixes),
                        "add one to node.address if this node's programs must reach those prefixes"});
  }
  if (!unrouted_endpoints.empty()) {
    findings.push_back({"routes", "warning", "no route outside the tunnel to " + format_names(unrouted_endpoints),
                        "add a route, or set the link's interface and gateway"});
  }
  if (findings.empty()) {
    findings.push_back({"routes", "ok", "every peer's allowed_ips are routed to " + config.node.interface});
  }
  if (!unaddressed_peers.empty()) {
    findings.push_back(
        {"routes", "ok", "no IP packet reaches a peer with no allowed_ips: " + format_names(unaddressed_peers)});
  }
  if (!shared_prefixes.empty() && self_addressed_peers.empty()) {
    findings.push_back({"routes", "ok",
                        "this node also serves " + format_names(shared_prefixes) +
                            ", as one of a standby pair, so that traffic stays local"});
  }
  return findings;
}

Finding diagnose_certificate(const EngineSettings& settings) {
  const Result<Certificate> certificate =
      settings.trust_store->check_certificate(settings.certificate.value(), read_wall_time());
  if (!certificate) {
    return {"certificate", "failing", certificate.error().message,
            "check the date, or sign a new certificate with `kestrel ca sign`; a revoked node also needs a new key"};
  }
  return {"certificate", "ok",
          fmt::format("role {}, by authority {}", get_role_name(settings.role.value()),
                      format_key_id(certificate->authority_id))};
}

Findings diagnose_daemon(const Json& status, const Config* config) {
  Findings findings = {{"daemon", "ok",
                        fmt::format("kestreld {} answers as {}", status.at("version").get<std::string>(),
                                    status.at("name").get<std::string>())}};
  if (config && status.at("config_digest") != config->digest) {
    findings.push_back(
        {"daemon", "warning", "it runs another configuration or key than the file has",
         "run `systemctl reload kestrel` or send SIGHUP, and read the log; or pass the file that it uses"});
  }
  for (const Json& alert : status.at("alerts")) {
    const bool is_local_link = !alert.at("links").empty();
    const std::string check = is_local_link ? "links" : alert.at("peers").empty() ? "daemon" : "peers";
    findings.push_back({check, alert.at("severity"), describe_alert(alert),
                        is_local_link && config ? "see the other findings about it, and the daemon's log"
                                                : alert.at("remedy").get<std::string>()});
  }
  const Json& running_peers = status.at("peers");
  if (running_peers.empty() && status.value("membership", Json()).is_null()) {
    findings.push_back({"peers", "warning", "no peer is configured", "add a [[peer]] table"});
  } else if (running_peers.empty()) {
    findings.push_back(
        {"peers", "warning", "no peer has been found",
         "move into range of a node of the same authority, or set `posts` on a link that cannot broadcast"});
  }
  if (std::ranges::count(findings, "peers", &Finding::check) == 0) {
    const auto connected_count =
        std::ranges::count_if(running_peers, [](const Json& peer) { return peer.at("connected").get<bool>(); });
    findings.push_back({"peers", "ok", format_count(connected_count, "peer") + " connected, with commands on time"});
  }
  for (const Json& promise : status.at("promises")) {
    if (promise.at("id") != "P3") continue;
    const bool is_holding = promise.at("state") == "holding";
    findings.push_back({"store", is_holding ? "ok" : promise.at("state").get<std::string>(), promise.at("summary"),
                        is_holding ? "" : "see `kestrel bulk list`, the disk finding and the daemon's log"});
  }
  return findings;
}

}  // namespace kestrel
