// Resolves the endpoints' DNS names periodically, on a thread of its own.
#pragma once

#include <functional>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "base/address.hpp"
#include "base/time.hpp"

namespace kestrel {

// Returns the addresses of `host`, best first, or none. May block for many seconds.
std::vector<IpAddress> look_up_host(const std::string& host);

struct DnsResolverOptions {
  // Called on the resolver's thread when a host's addresses change, and never after the resolver is destroyed. Those
  // that remain keep their order, ahead of the new ones. A failed lookup keeps the last addresses. Must not block or
  // call the resolver.
  std::function<void(const std::string& host, const std::vector<IpAddress>& addresses)> handle_addresses;
  std::function<std::vector<IpAddress>(const std::string& host)> look_up = look_up_host;
  Duration refresh_interval = 30s;
  Duration retry_interval = 2s;  // After a failed lookup.
};

class DnsResolver {
 public:
  explicit DnsResolver(DnsResolverOptions options);
  // Does not wait for a lookup that is in progress.
  ~DnsResolver();

  // Replaces the set of hosts, and looks all of them up soon. The thread starts with the first host.
  // `link_interfaces` are set while the default route is in the tunnel, and a failed lookup is repeated through them.
  void set_hosts(const std::set<std::string>& hosts, std::vector<std::string> link_interfaces = {});

 private:
  struct State;
  static void run_lookups(State& state);

  std::shared_ptr<State> state_;
  bool has_thread_ = false;
};

}  // namespace kestrel
