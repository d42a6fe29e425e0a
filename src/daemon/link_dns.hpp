// Looks up an endpoint's name while the host's default route, and so its name servers, lie in the tunnel.
#pragma once

#include <string>
#include <vector>

#include "base/address.hpp"

namespace kestrel {

// Asks the host's resolver first. If that does not answer promptly, asks its name servers through each of `interfaces`.
// Returns no address on failure, and may block for many seconds.
std::vector<IpAddress> look_up_host_on_links(const std::string& host, const std::vector<std::string>& interfaces);

// Asks every server through every interface, and returns the addresses from the first that has any.
std::vector<IpAddress> query_name_servers(const std::string& host, const std::vector<Endpoint>& servers,
                                          const std::vector<std::string>& interfaces);

}  // namespace kestrel
