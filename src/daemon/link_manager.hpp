// Opens each configured link when its interface or device is present, and follows it as it comes and goes.
#pragma once

#include <list>

#include "config/config.hpp"
#include "daemon/gateway_route.hpp"
#include "daemon/link_device.hpp"
#include "daemon/loop_filter.hpp"
#include "daemon/port_route.hpp"
#include "platform/event_loop.hpp"
#include "platform/interface_monitor.hpp"

namespace kestrel {

struct LinkManagerCallbacks {
  std::function<void(const std::string& link_name, LinkState state)> set_link_state;
  std::function<void(LoopFilter filter)> set_loop_filter;
  // An interface, address, route or rule of the host has changed.
  std::function<void()> handle_network_change = [] {};
};

// Runs on the control thread.
class LinkManager {
 public:
  LinkManager(EventLoop& loop, LinkManagerCallbacks callbacks, std::size_t shard_count = 1);
  ~LinkManager() { loop_.unwatch_descriptor(monitor_.get_descriptor()); }

  // Withdraws the devices of the links that were removed or changed. The next refresh_links opens the new ones.
  void update_config(const Config& config);

  // Brings every link up to date. Called after update_config and at get_next_timeout.
  void refresh_links();
  [[nodiscard]] TimePoint get_next_timeout() const { return retry_time_; }

  // The data plane no longer uses `device`. If it was still current, it has failed, and is opened again later.
  void handle_released_device(const std::shared_ptr<LinkDevice>& device);

 private:
  struct Link {
    LinkConfig config;
    std::optional<IpAddress> multicast_group;
    std::optional<GatewayRoute> gateway_route;
    std::optional<PortRoute> port_route;
    int interface_index = 0;  // To which the sockets are bound.
    LinkState state;
    bool is_renamed = false;  // The data plane does not have the new name yet.
    std::string condition;    // As last logged.
  };

  // Whether another link has the interface of `config`, and the host's routes or another gateway of the same family.
  [[nodiscard]] bool has_competing_gateway(const LinkConfig& config) const;
  Result<> install_routes(Link& link);
  // Both return the link's condition, for the log.
  std::string refresh_udp_link(Link& link, LinkState& state);
  std::string refresh_serial_link(const Link& link, LinkState& state);
  void refresh_loop_filter();
  void schedule_retry();

  EventLoop& loop_;
  LinkManagerCallbacks callbacks_;
  std::size_t shard_count_;
  InterfaceMonitor monitor_;
  RouteSocket route_socket_;
  std::list<Link> links_;
  std::vector<InterfaceAddress> addresses_;  // As of the last refresh_links.
  LoopFilter loop_filter_;
  TimePoint refresh_time_ = kDistantPast;
  TimePoint retry_time_ = kNever;
};

}  // namespace kestrel
