// Readers for the kinds of value that several tables use. Each follows the convention of TomlValue's getters.
#pragma once

#include <unordered_map>

#include "base/address.hpp"
#include "config/toml_reader.hpp"
#include "identity/name.hpp"
#include "identity/role.hpp"

namespace kestrel {

// The name of a node or a link. It is also valid as a file name.
std::optional<std::string> read_name(const TomlValue& value);
std::optional<Role> read_role(const TomlValue& value);
std::optional<std::string> read_interface_name(const TomlValue& value);
std::optional<IpAddress> read_address(const TomlValue& value);
// The address of an interface, which keeps its host bits.
std::optional<IpPrefix> read_interface_address(const TomlValue& value);
// One network prefix or a list of them. Host bits are an error.
std::vector<IpPrefix> read_networks(const TomlValue& value);
// "ADDRESS:PORT", or "ADDRESS" for `default_port`.
std::optional<Endpoint> parse_endpoint_or_address(std::string_view text, std::uint16_t default_port);

// Returns `text` as a TOML string, with its quotes.
std::string quote_toml_string(std::string_view text);

// Detects values that must not repeat.
class UniqueValues {
 public:
  // Reports `remedy` at `value` and returns false if `text` was added before.
  bool add_value(const std::string& text, const TomlValue& value, std::string_view remedy);

 private:
  std::unordered_map<std::string, std::uint32_t> first_lines_;
};

}  // namespace kestrel
