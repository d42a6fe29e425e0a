// Readers for the tables of a configuration. Each reports its errors to the value's document.
#pragma once

#include <variant>

#include "config/config.hpp"
#include "config/toml_reader.hpp"

namespace kestrel {

// Linux removes IPv6 from an interface with a smaller MTU.
inline constexpr std::size_t kMinIpv6Mtu = 1280;
inline constexpr std::size_t kMaxPostCount = 16;  // Of one link.

// Reads an address with an optional port, or a DNS name with one. In a DnsEndpoint, sets only the host and the port.
std::optional<std::variant<Endpoint, DnsEndpoint>> read_remote_endpoint(const TomlValue& value);

// Requires the node.
void read_links(const TomlValue& value, Config& config);
// Requires the node and the links.
void read_peers(const TomlValue& value, Config& config);
std::vector<Rule> read_rules(const TomlValue& value);
void read_classes(const TomlValue& value, std::array<ClassSettings, kClassCount>& classes);

// If `private_key` is set, it replaces the content of node.private_key_file, and no other file is read.
Result<Config> read_config(TomlDocument& document, const std::optional<Key>& private_key = std::nullopt);

}  // namespace kestrel
