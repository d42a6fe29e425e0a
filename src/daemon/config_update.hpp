// The rules for changing the configuration of a running daemon.
#pragma once

#include <map>

#include "config/config.hpp"

namespace kestrel {

// Gives the keys of `next` that only a restart can change their values in `current`, and returns the names of those
// that differed.
std::vector<std::string_view> keep_restart_keys(const Config& current, Config& next);

using DnsAddresses = std::map<std::string, std::vector<IpAddress>>;

// Returns `config` with what depends on the host's network as it is now: each link's default broadcast address, and for
// each DNS name in `dns_addresses`, the first address to which its link has a route.
Config resolve_config(Config config, const DnsAddresses& dns_addresses);

}  // namespace kestrel
