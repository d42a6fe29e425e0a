#include "platform/route_socket.hpp"

#include <libmnl/libmnl.h>
#include <linux/fib_rules.h>
#include <linux/pkt_sched.h>
#include <linux/rtnetlink.h>
#include <net/if.h>
#include <netinet/in.h>

#include <algorithm>
#include <map>
#include <set>
#include <thread>

#include "base/file_descriptor.hpp"

namespace kestrel {
namespace {

constexpr std::size_t kBufferSize = 32768;

std::uint8_t get_family(bool is_ipv6) { return is_ipv6 ? AF_INET6 : AF_INET; }

std::string_view get_verb(Change change) { return change == Change::kAdd ? "add" : "remove"; }

void put_address(nlmsghdr* request, std::uint16_t type, const IpAddress& address) {
  mnl_attr_put(request, type, address.get_bytes().size(), address.bytes.data());
}

// One entry of a dump. An absent attribute reads as zero or empty.
template <typename Header>
class DumpEntry {
 public:
  explicit DumpEntry(const nlmsghdr* message) : header(*static_cast<const Header*>(mnl_nlmsg_get_payload(message))) {
    const auto add_attribute = [](const nlattr* attribute, void* entry) {
      static_cast<DumpEntry*>(entry)->attributes_[mnl_attr_get_type(attribute)] = attribute;
      return MNL_CB_OK;
    };
    mnl_attr_parse(message, sizeof(Header), add_attribute, this);
  }

  [[nodiscard]] std::uint32_t get_integer(std::uint16_t type) const {
    return attributes_.contains(type) ? mnl_attr_get_u32(attributes_.at(type)) : 0;
  }
  [[nodiscard]] std::string get_string(std::uint16_t type) const {
    return attributes_.contains(type) ? mnl_attr_get_str(attributes_.at(type)) : "";
  }
  [[nodiscard]] ByteView get_bytes(std::uint16_t type) const {
    if (!attributes_.contains(type)) return {};
    const nlattr* attribute = attributes_.at(type);
    return {static_cast<const std::uint8_t*>(mnl_attr_get_payload(attribute)), mnl_attr_get_payload_len(attribute)};
  }
  [[nodiscard]] std::optional<IpAddress> get_address(std::uint16_t type) const {
    return attributes_.contains(type) ? std::optional(IpAddress::from_bytes(get_bytes(type))) : std::nullopt;
  }

  const Header& header;

 private:
  std::map<std::uint16_t, const nlattr*> attributes_;
};

// Returns the interface index of each next hop.
std::vector<int> list_next_hops(const DumpEntry<rtmsg>& route) {
  std::vector<int> indexes;
  for (ByteView bytes = route.get_bytes(RTA_MULTIPATH); bytes.size() >= sizeof(rtnexthop);) {
    rtnexthop hop{};
    std::memcpy(&hop, bytes.data(), sizeof hop);
    indexes.push_back(hop.rtnh_ifindex);
    bytes = bytes.subspan(std::clamp<std::size_t>(RTNH_ALIGN(hop.rtnh_len), sizeof hop, bytes.size()));
  }
  if (indexes.empty()) indexes.push_back(static_cast<int>(route.get_integer(RTA_OIF)));
  return indexes;
}

}  // namespace

RouteSocket::RouteSocket()
    : socket_(mnl_socket_open2(NETLINK_ROUTE, SOCK_CLOEXEC), mnl_socket_close), buffer_(kBufferSize) {
  if (!socket_ || mnl_socket_bind(socket_.get(), 0, MNL_SOCKET_AUTOPID) < 0) {
    throw std::system_error(errno, std::system_category(), "cannot open a netlink socket");
  }
}

template <typename Header>
nlmsghdr* RouteSocket::begin_request(std::uint16_t type, std::uint16_t flags, const Header& header) {
  nlmsghdr* request = mnl_nlmsg_put_header(buffer_.data());
  request->nlmsg_type = type;
  request->nlmsg_flags = NLM_F_REQUEST | NLM_F_ACK | flags;
  request->nlmsg_seq = ++sequence_;
  std::memcpy(mnl_nlmsg_put_extra_header(request, sizeof header), &header, sizeof header);
  return request;
}

bool RouteSocket::send_request(nlmsghdr* request, std::function<void(const nlmsghdr*)> handle_message) {
  if (mnl_socket_sendto(socket_.get(), request, request->nlmsg_len) < 0) return false;
  const auto call_handler = [](const nlmsghdr* message, void* handler) {
    (*static_cast<decltype(handle_message)*>(handler))(message);
    return MNL_CB_OK;
  };
  for (int status = MNL_CB_OK; status != MNL_CB_STOP;) {
    const ssize_t size = mnl_socket_recvfrom(socket_.get(), buffer_.data(), buffer_.size());
    if (size < 0) return false;
    // libmnl would stop at a dump that a concurrent change interrupted, and leave its remainder in the socket.
    int remaining_size = static_cast<int>(size);
    for (auto* message = reinterpret_cast<nlmsghdr*>(buffer_.data()); mnl_nlmsg_ok(message, remaining_size);
         message = mnl_nlmsg_next(message, &remaining_size)) {
      message->nlmsg_flags &= ~NLM_F_DUMP_INTR;
    }
    status = mnl_cb_run(buffer_.data(), size, sequence_, mnl_socket_get_portid(socket_.get()), call_handler,
                        &handle_message);
    if (status < 0) return false;
  }
  return true;
}

bool RouteSocket::send_change(Change change, nlmsghdr* request) {
  if (send_request(request)) return true;
  if (change == Change::kAdd) return errno == EEXIST;
  return errno == ENOENT || errno == ESRCH || errno == ENODEV || errno == EADDRNOTAVAIL;
}

Result<> RouteSocket::set_interface_up(int interface_index, std::size_t mtu, std::size_t queue_length) {
  nlmsghdr* request =
      begin_request(RTM_NEWLINK, 0, ifinfomsg{.ifi_index = interface_index, .ifi_flags = IFF_UP, .ifi_change = IFF_UP});
  mnl_attr_put_u32(request, IFLA_MTU, mtu);
  mnl_attr_put_u32(request, IFLA_TXQLEN, queue_length);
  if (!send_request(request)) return make_system_error("cannot set the interface up with MTU {}", mtu);
  return {};
}

Result<> RouteSocket::set_interface_alias(int interface_index, const std::string& alias) {
  nlmsghdr* request = begin_request(RTM_NEWLINK, 0, ifinfomsg{.ifi_index = interface_index});
  mnl_attr_put_str(request, IFLA_IFALIAS, alias.c_str());
  if (!send_request(request)) return make_system_error("cannot set the interface's alias to {:?}", alias);
  return {};
}

Result<> RouteSocket::remove_interface(int interface_index) {
  if (send_change(Change::kRemove, begin_request(RTM_DELLINK, 0, ifinfomsg{.ifi_index = interface_index}))) return {};
  return make_system_error("cannot remove the interface with index {}", interface_index);
}

Result<> RouteSocket::remove_queueing_discipline(int interface_index) {
  nlmsghdr* request = begin_request(RTM_NEWQDISC, NLM_F_CREATE | NLM_F_REPLACE,
                                    tcmsg{.tcm_ifindex = interface_index, .tcm_parent = TC_H_ROOT});
  mnl_attr_put_strz(request, TCA_KIND, "noqueue");
  if (!send_request(request)) return make_system_error("cannot set the queueing discipline to noqueue");
  return {};
}

void RouteSocket::disable_link_local_address(int interface_index) {
  nlmsghdr* request = begin_request(RTM_NEWLINK, 0, ifinfomsg{.ifi_index = interface_index});
  nlattr* families = mnl_attr_nest_start(request, IFLA_AF_SPEC);
  nlattr* ipv6 = mnl_attr_nest_start(request, AF_INET6);
  mnl_attr_put_u8(request, IFLA_INET6_ADDR_GEN_MODE, IN6_ADDR_GEN_MODE_NONE);
  mnl_attr_nest_end(request, ipv6);
  mnl_attr_nest_end(request, families);
  send_request(request);
}

Result<> RouteSocket::change_address(Change change, int interface_index, const IpPrefix& address) {
  const ifaddrmsg header{.ifa_family = get_family(address.address.is_ipv6),
                         .ifa_prefixlen = address.length,
                         .ifa_flags = IFA_F_NODAD,
                         .ifa_index = static_cast<std::uint32_t>(interface_index)};
  nlmsghdr* request = change == Change::kAdd ? begin_request(RTM_NEWADDR, NLM_F_CREATE | NLM_F_EXCL, header)
                                             : begin_request(RTM_DELADDR, 0, header);
  put_address(request, IFA_LOCAL, address.address);
  put_address(request, IFA_ADDRESS, address.address);
  if (!send_change(change, request)) {
    return make_system_error("cannot {} the address {}", get_verb(change), format_prefix(address));
  }
  if (change == Change::kAdd && address.address.is_ipv6) wait_for_local_route(address.address);
  return {};
}

// A kernel worker installs the local route of an IPv6 address after the request has been acknowledged. It never does if
// the interface has just been set down, so the wait is bounded.
void RouteSocket::wait_for_local_route(const IpAddress& address) {
  constexpr int kMaxAttemptCount = 1000;
  bool is_local = false;
  for (int count = 0; !is_local && count < kMaxAttemptCount; ++count) {
    if (count > 0) std::this_thread::sleep_for(std::chrono::milliseconds(1));
    nlmsghdr* request = begin_request(RTM_GETROUTE, 0, rtmsg{.rtm_family = AF_INET6, .rtm_dst_len = 128});
    put_address(request, RTA_DST, address);
    send_request(request,
                 [&](const nlmsghdr* message) { is_local = DumpEntry<rtmsg>(message).header.rtm_type == RTN_LOCAL; });
  }
}

Result<> RouteSocket::change_route(Change change, const Route& route) {
  const bool is_ipv6 = route.destination.address.is_ipv6;
  const std::uint8_t scope = route.gateway || is_ipv6 ? RT_SCOPE_UNIVERSE : RT_SCOPE_LINK;
  // IPv4 routes with equal attributes share a cache entry, and TCP refuses one that a multicast lookup has filled.
  const std::uint8_t type = !is_ipv6 && route.destination.address.is_multicast() ? RTN_MULTICAST : RTN_UNICAST;
  const rtmsg header{.rtm_family = get_family(is_ipv6),
                     .rtm_dst_len = route.destination.length,
                     .rtm_protocol = RTPROT_STATIC,
                     .rtm_scope = change == Change::kAdd ? scope : std::uint8_t{RT_SCOPE_NOWHERE},
                     .rtm_type = type,
                     .rtm_flags = route.is_gateway_on_link ? RTNH_F_ONLINK : 0U};
  nlmsghdr* request = change == Change::kAdd ? begin_request(RTM_NEWROUTE, NLM_F_CREATE, header)
                                             : begin_request(RTM_DELROUTE, 0, header);
  put_address(request, RTA_DST, route.destination.get_network_address());
  mnl_attr_put_u32(request, RTA_OIF, route.interface_index);
  mnl_attr_put_u32(request, RTA_TABLE, route.table);
  mnl_attr_put_u32(request, RTA_PRIORITY, route.metric);
  if (route.gateway) put_address(request, RTA_GATEWAY, *route.gateway);
  if (send_change(change, request)) return {};
  return make_system_error("cannot {} the route to {}", get_verb(change), format_prefix(route.destination));
}

Result<> RouteSocket::change_rule(Change change, const RoutingRule& rule) {
  const fib_rule_hdr header{.family = get_family(rule.is_ipv6),
                            .src_len = static_cast<std::uint8_t>(rule.source ? rule.source->get_bytes().size() * 8 : 0),
                            .action = FR_ACT_TO_TBL};
  nlmsghdr* request = change == Change::kAdd ? begin_request(RTM_NEWRULE, NLM_F_CREATE | NLM_F_EXCL, header)
                                             : begin_request(RTM_DELRULE, 0, header);
  if (!rule.interface_name.empty()) mnl_attr_put_strz(request, FRA_OIFNAME, rule.interface_name.c_str());
  if (rule.source) put_address(request, FRA_SRC, *rule.source);
  if (rule.udp_source_port != 0) {
    const fib_rule_port_range range{rule.udp_source_port, rule.udp_source_port};
    mnl_attr_put_u8(request, FRA_IP_PROTO, IPPROTO_UDP);
    mnl_attr_put(request, FRA_SPORT_RANGE, sizeof range, &range);
  }
  if (rule.skips_default_route) mnl_attr_put_u32(request, FRA_SUPPRESS_PREFIXLEN, 0);
  mnl_attr_put_u32(request, FRA_TABLE, rule.table);
  mnl_attr_put_u32(request, FRA_PRIORITY, rule.priority);
  if (send_change(change, request)) return {};
  return make_system_error("cannot {} the routing rule for {}", get_verb(change),
                           rule.source ? format_address(*rule.source) : rule.interface_name);
}

std::vector<InterfaceInfo> RouteSocket::list_interfaces() {
  std::vector<InterfaceInfo> interfaces;
  send_request(begin_request(RTM_GETLINK, NLM_F_DUMP, ifinfomsg{}), [&](const nlmsghdr* message) {
    constexpr unsigned kLowerUpFlag = 1U << 16;  // IFF_LOWER_UP, which <net/if.h> lacks.
    const DumpEntry<ifinfomsg> entry(message);
    interfaces.push_back({entry.header.ifi_index, entry.get_string(IFLA_IFNAME), entry.get_string(IFLA_IFALIAS),
                          (entry.header.ifi_flags & kLowerUpFlag) != 0});
  });
  return interfaces;
}

std::vector<Route> RouteSocket::list_routes(std::optional<int> interface_index) {
  std::set<std::pair<int, IpPrefix>> subnets;  // With their interface indexes.
  send_request(begin_request(RTM_GETADDR, NLM_F_DUMP, ifaddrmsg{}), [&](const nlmsghdr* message) {
    const DumpEntry<ifaddrmsg> entry(message);
    if (entry.header.ifa_family != AF_INET && entry.header.ifa_family != AF_INET6) return;
    const IpPrefix prefix{entry.get_address(IFA_ADDRESS).value_or(IpAddress{}), entry.header.ifa_prefixlen};
    subnets.emplace(entry.header.ifa_index, IpPrefix{prefix.get_network_address(), prefix.length});
  });
  std::vector<Route> routes;
  for (const bool is_ipv6 : {false, true}) {
    const rtmsg header{.rtm_family = get_family(is_ipv6)};
    send_request(begin_request(RTM_GETROUTE, NLM_F_DUMP, header), [&](const nlmsghdr* message) {
      const DumpEntry<rtmsg> entry(message);
      if (entry.header.rtm_family != header.rtm_family) return;  // A kernel without IPv6 dumps every family.
      const IpPrefix destination{entry.get_address(RTA_DST).value_or(IpAddress{.is_ipv6 = is_ipv6}),
                                 entry.header.rtm_dst_len};
      const bool is_direct = std::ranges::all_of(std::array{RTA_GATEWAY, RTA_VIA, RTA_MULTIPATH},
                                                 [&](std::uint16_t type) { return entry.get_bytes(type).empty(); });
      for (const int index : list_next_hops(entry)) {
        if (interface_index && index != *interface_index) continue;
        // A network manager may add the route of a subnet or of an advertised prefix in the kernel's stead. The
        // protocol `dhcp` proves nothing, because a DHCP server can add any route.
        const bool is_subnet = subnets.contains({index, destination}) || entry.header.rtm_protocol == RTPROT_RA;
        routes.push_back({.destination = destination,
                          .interface_index = index,
                          .table = entry.get_integer(RTA_TABLE),
                          .metric = entry.get_integer(RTA_PRIORITY),
                          .is_reachable = entry.header.rtm_type < RTN_BLACKHOLE,
                          .is_connected = entry.header.rtm_protocol == RTPROT_KERNEL || (is_direct && is_subnet)});
      }
    });
  }
  return routes;
}

std::vector<RoutingRule> RouteSocket::list_rules(std::uint32_t table) {
  std::vector<RoutingRule> rules;
  send_request(begin_request(RTM_GETRULE, NLM_F_DUMP, fib_rule_hdr{}), [&](const nlmsghdr* message) {
    const DumpEntry<fib_rule_hdr> entry(message);
    if (entry.get_integer(FRA_TABLE) != table) return;
    rules.push_back({entry.get_string(FRA_OIFNAME), entry.get_address(FRA_SRC), entry.header.family == AF_INET6, table,
                     entry.get_integer(FRA_PRIORITY)});
  });
  return rules;
}

}  // namespace kestrel
