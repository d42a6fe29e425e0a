// The [[node]] tables of a fleet file. A roster holds the same tables.
#pragma once

#include <map>

#include "config/toml_reader.hpp"
#include "fleet/roster.hpp"

namespace kestrel {

using TomlEntries = std::map<std::string_view, TomlValue>;

// Replaces the entries that `table` also has.
void merge_entries(TomlEntries& entries, const TomlTable& table);

struct LinkTable {
  std::uint32_t line = 0;
  TomlEntries entries;  // The keys of its [[link]] in the node's configuration.
};

struct NodeTable {
  RosterNode member;  // Without its keys.
  std::uint32_t line = 0;
  std::optional<Key> listed_key;  // The value of public_key.
  TomlEntries entries;            // The keys of [node] in its configuration.
  std::vector<LinkTable> links;
};

// Reports errors to the document of `root`, which must outlive the result.
std::vector<NodeTable> read_fleet_nodes(const TomlTable& root);

// Reports a value that is not 44 base64 characters.
std::optional<Key> read_key_value(const TomlValue& value);

}  // namespace kestrel
