// Chooses the local port of a UDP link for each remote endpoint.
//
// A link has an alternate port, for firewalls and NATs that block one pair of ports. An endpoint is answered
// from the port on which its last authenticated frame arrived.
#pragma once

#include <set>

#include "base/address.hpp"
#include "engine/settings.hpp"

namespace kestrel {

class PortSelector {
 public:
  [[nodiscard]] bool uses_alternate_port(const Endpoint& endpoint) const { return endpoints_.contains(endpoint); }

  void select_port(const Endpoint& endpoint, bool is_alternate) {
    if (!is_alternate) {
      endpoints_.erase(endpoint);
    } else if (endpoints_.insert(endpoint).second && endpoints_.size() > kMaxEndpointCount) {
      endpoints_ = {endpoint};
    }
  }

  // Calls `send` with an endpoint, and with the local port switched if need be. Successive values of `attempt` cover
  // the three other pairs of this link's two ports and the two of the peer at `configured_endpoint`.
  template <typename Send>
  void use_other_ports(const Endpoint& configured_endpoint, unsigned attempt, Send send) {
    Endpoint endpoint = configured_endpoint;
    if (attempt % 3 != 0) endpoint.port = get_alternate_port(endpoint.port);
    const bool was_alternate = uses_alternate_port(endpoint);
    select_port(endpoint, uses_alternate_port(configured_endpoint) == (attempt % 3 == 1));
    send(endpoint);
    select_port(endpoint, was_alternate);
  }

 private:
  // Endpoints that are still in use return with their next frame.
  static constexpr std::size_t kMaxEndpointCount = 8192;

  std::set<Endpoint> endpoints_;
};

}  // namespace kestrel
