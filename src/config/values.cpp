#include "config/values.hpp"

#include <net/if.h>

#include <algorithm>
#include <sstream>

namespace kestrel {

std::optional<std::string> read_name(const TomlValue& value) {
  auto name = value.get_string();
  if (!name || is_valid_name(*name)) return name;
  value.report_error("{:?} is not a valid name; use 1 to {} bytes without \"/\" or control characters", *name,
                     kMaxNameSize);
  return std::nullopt;
}

std::optional<Role> read_role(const TomlValue& value) {
  const auto index = value.get_choice(kRoleNames);
  return index ? std::optional(static_cast<Role>(*index)) : std::nullopt;
}

std::optional<std::string> read_interface_name(const TomlValue& value) {
  auto name = value.get_string();
  if (!name || (is_valid_name(*name, IFNAMSIZ - 1) && name->find_first_of(" :%") == std::string::npos)) return name;
  value.report_error("{:?} is not an interface name; use 1 to {} bytes without spaces, \"/\", \":\" or \"%\"", *name,
                     IFNAMSIZ - 1);
  return std::nullopt;
}

std::optional<IpAddress> read_address(const TomlValue& value) {
  const auto text = value.get_string();
  if (!text) return std::nullopt;
  const auto address = parse_address(*text);
  if (!address) value.report_error("{:?} is not an IP address; write one like \"192.168.1.1\" or \"fd00::1\"", *text);
  return address;
}

std::optional<IpPrefix> read_interface_address(const TomlValue& value) {
  const auto text = value.get_string();
  if (!text) return std::nullopt;
  const auto prefix = parse_prefix(*text);
  if (!prefix) {
    value.report_error("{:?} is not an IP prefix; write one like \"10.99.0.7/32\", or a list of them in [brackets]",
                       *text);
  }
  return prefix;
}

std::vector<IpPrefix> read_networks(const TomlValue& value) {
  std::vector<IpPrefix> networks;
  for (const TomlValue& item : value.list_items()) {
    const auto prefix = read_interface_address(item);
    if (!prefix) continue;
    const IpPrefix network{prefix->get_network_address(), prefix->length};
    if (network != *prefix) {
      item.report_error("{:?} has host bits set; write {:?} for the network or {:?} for the one host",
                        format_prefix(*prefix), format_prefix(network), format_address(prefix->address));
    }
    networks.push_back(network);
  }
  std::ranges::sort(networks);
  networks.erase(std::unique(networks.begin(), networks.end()), networks.end());
  return networks;
}

std::optional<Endpoint> parse_endpoint_or_address(std::string_view text, std::uint16_t default_port) {
  if (const auto address = parse_address(text)) return Endpoint{*address, default_port};
  return parse_endpoint(text);
}

std::string quote_toml_string(std::string_view text) {
  const toml::value<std::string> value{std::string(text)};
  std::ostringstream stream;
  stream << toml::toml_formatter(value, toml::format_flags::allow_unicode_strings);
  return stream.str();
}

bool UniqueValues::add_value(const std::string& text, const TomlValue& value, std::string_view remedy) {
  const auto [entry, is_new] = first_lines_.emplace(text, value.get_line());
  if (!is_new) value.report_error("{:?} is already used on line {}; {}", text, entry->second, remedy);
  return is_new;
}

}  // namespace kestrel
