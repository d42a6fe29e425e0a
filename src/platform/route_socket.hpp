// Changes interfaces, addresses, routes and rules through rtnetlink. A call can block on the kernel's routing lock.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "base/address.hpp"
#include "base/result.hpp"

struct mnl_socket;
struct nlmsghdr;  // NOLINT(readability-identifier-naming)

namespace kestrel {

enum class Change : std::uint8_t { kAdd, kRemove };

struct Route {
  static constexpr std::uint32_t kMainTable = 254;
  static constexpr std::uint32_t kLocalTable = 255;

  IpPrefix destination;
  int interface_index = 0;
  std::optional<IpAddress> gateway;
  std::uint32_t table = kMainTable;
  std::uint32_t metric = 0;
  bool is_gateway_on_link = false;  // `gateway` is a neighbor although no route of the interface covers it.
  // Only list_routes sets these.
  bool is_reachable = true;   // It is not a blackhole or the like.
  bool is_connected = false;  // It leads to the interface's own address or subnet, whichever program added it.
};

struct InterfaceInfo {
  int index = 0;
  std::string name;
  std::string alias;
  bool has_carrier = false;
};

// Looks up `table` for the packets of sockets that are bound to `interface_name`, or for those from `source`.
struct RoutingRule {
  std::string interface_name;
  std::optional<IpAddress> source;
  bool is_ipv6 = false;
  std::uint32_t table = 0;
  std::uint32_t priority = 0;
  // list_rules does not read these.
  std::uint16_t udp_source_port = 0;  // 0 matches every packet.
  bool skips_default_route = false;

  bool operator==(const RoutingRule&) const = default;
};

// Adding what exists, or removing what does not exist, succeeds. In a removal, a zero or absent field matches any.
class RouteSocket {
 public:
  // Throws std::system_error if the socket cannot be opened.
  RouteSocket();

  Result<> set_interface_up(int interface_index, std::size_t mtu, std::size_t queue_length);
  Result<> set_interface_alias(int interface_index, const std::string& alias);
  Result<> remove_interface(int interface_index);
  Result<> remove_queueing_discipline(int interface_index);
  // Stops the router solicitations of an interface that is still down. Does nothing in a kernel without IPv6.
  void disable_link_local_address(int interface_index);
  // An address that has been added receives packets at once.
  Result<> change_address(Change change, int interface_index, const IpPrefix& address);
  Result<> change_route(Change change, const Route& route);
  Result<> change_rule(Change change, const RoutingRule& rule);

  std::vector<InterfaceInfo> list_interfaces();
  // Of all tables, and by default of all interfaces. `gateway` is not read. A multipath route is listed for each next
  // hop.
  std::vector<Route> list_routes(std::optional<int> interface_index = std::nullopt);
  std::vector<RoutingRule> list_rules(std::uint32_t table);

 private:
  template <typename Header>
  nlmsghdr* begin_request(std::uint16_t type, std::uint16_t flags, const Header& header);
  // Both return false and set errno on failure. `handle_message` gets each entry of a dump.
  bool send_request(nlmsghdr* request, std::function<void(const nlmsghdr*)> handle_message = {});
  bool send_change(Change change, nlmsghdr* request);
  void wait_for_local_route(const IpAddress& address);

  std::unique_ptr<mnl_socket, int (*)(mnl_socket*)> socket_;
  Bytes buffer_;
  std::uint32_t sequence_ = 0;
};

}  // namespace kestrel
