#include "config/fleet.hpp"

#include <sstream>

#include "config/fleet_nodes.hpp"
#include "config/sections.hpp"
#include "crypto/keys.hpp"

namespace kestrel {
namespace {

// Remembers the line of the fleet file from which each generated line came.
struct ConfigWriter {
  std::string text;
  std::vector<std::uint32_t> source_lines;

  void write_lines(std::uint32_t source_line, std::string_view lines) {
    text.append(lines).append("\n");
    source_lines.insert(source_lines.end(), std::ranges::count(lines, '\n') + 1, source_line);
  }

  void write_table(std::uint32_t source_line, std::string_view header, const TomlEntries& entries) {
    write_lines(source_line, fmt::format("\n{}", header));
    for (const auto& [key, value] : entries) {
      toml::table entry{{key, *value.get_node()}};
      if (toml::table* table = entry.get(key)->as_table()) table->is_inline(true);
      std::ostringstream stream;
      stream << toml::toml_formatter(entry, toml::format_flags::allow_unicode_strings);
      write_lines(value.get_line(), stream.str());
    }
  }

  void copy_table(std::string_view header, const TomlTable& table) {
    TomlEntries entries;
    merge_entries(entries, table);
    if (table.is_present()) write_table(table.get_line(), header, entries);
  }
};

ConfigWriter write_config(const TomlTable& root, const NodeTable& node, const Key& operator_key) {
  ConfigWriter writer{std::string(kGeneratedHeader), {1}};
  writer.write_table(node.line, "[node]", node.entries);
  if (!node.entries.contains("private_key_file")) {
    writer.write_lines(node.line, fmt::format("private_key_file = \"{}\"", kPrivateKeyFileName));
  }
  writer.write_lines(node.line, fmt::format("\n[roster]\noperator_key = \"{}\"\nfile = \"{}\"",
                                            encode_key(operator_key), kRosterFileName));
  for (const LinkTable& link : node.links) writer.write_table(link.line, "[[link]]", link.entries);
  for (const TomlValue& rule : root.find_value("rule").list_items()) writer.copy_table("[[rule]]", TomlTable(rule));
  const TomlTable classes(root.find_value("class"), kClassNames);
  for (const std::string_view name : kClassNames) {
    writer.copy_table(fmt::format("[class.{}]", name), TomlTable(classes.find_value(name)));
  }
  writer.copy_table("[bulk]", TomlTable(root.find_value("bulk")));
  return writer;
}

Result<> assign_keys(TomlDocument& document, const FleetSigner& signer, std::vector<NodeTable>& nodes) {
  std::map<Key, std::string_view> names_by_key;
  for (NodeTable& node : nodes) {
    const Result<Key> key = node.listed_key ? *node.listed_key : signer.get_public_key(node.member.name);
    if (!key) return tl::unexpected(key.error());
    node.member.public_key = *key;
    const auto [entry, is_new] = names_by_key.emplace(*key, node.member.name);
    const std::string problem = !is_new                              ? fmt::format("is the key of {:?}", entry->second)
                                : signer.revoked_keys.contains(*key) ? "was revoked"
                                : !is_valid_public_key(*key)         ? "is not a usable public key"
                                                                     : "";
    if (problem.empty()) continue;
    document.add_error(
        node.line, "node.public_key",
        fmt::format("{} {}; give {:?} a new key from `kestrel genkey`", encode_key(*key), problem, node.member.name));
  }
  return document.check_errors();
}

Result<RosterPointer> create_roster(TomlDocument& document, const std::vector<NodeTable>& nodes,
                                    const FleetSigner& signer, const OperatorKeys& keys) {
  toml::table public_keys;
  toml::table signing_keys;
  std::set<Key> revoked_keys = signer.revoked_keys;
  revoked_keys.insert(signer.issued_keys.begin(), signer.issued_keys.end());
  for (const NodeTable& node : nodes) {
    const RosterNode& member = node.member;
    revoked_keys.erase(member.public_key);
    public_keys.insert(member.name, encode_key(member.public_key));
    if (!member.is_operator) continue;
    const auto signing_key = derive_node_signing_key(keys.agreement_key.bytes, member.public_key);
    signing_keys.insert(member.name, encode_key(signing_key->get_public_key()));
  }
  toml::array revoked_list;
  for (const Key& key : revoked_keys) revoked_list.push_back(encode_key(key));
  toml::table root = *document.get_root().get_node()->as_table();
  root.insert("roster", toml::table{{"operator_key", encode_key(keys.signing_key.get_public_key())},
                                    {"agreement_key", encode_key(derive_public_key(keys.agreement_key.bytes))},
                                    {"revoked_keys", std::move(revoked_list)},
                                    {"public_keys", std::move(public_keys)},
                                    {"signing_keys", std::move(signing_keys)}});
  const auto format_roster = [&](std::uint64_t version) {
    root["roster"].as_table()->insert_or_assign("version", static_cast<std::int64_t>(version));
    std::ostringstream stream;
    stream << "# Signed by `kestrel fleet`. Edit the fleet file instead.\n\n"
           << toml::toml_formatter(root, toml::format_flags::none) << '\n';
    return sign_roster(stream.str(), keys.signing_key);
  };
  const RosterPointer& previous = signer.previous_roster;
  if (previous && format_roster(previous->version) == previous->text) return previous;
  std::string text = format_roster(previous ? previous->version + 1 : 1);
  if (text.size() > kMaxRosterSize) {
    return make_error("{}: the roster has {} bytes; use at most {}", document.get_path().string(), text.size(),
                      kMaxRosterSize);
  }
  return parse_roster(std::move(text), document.get_path(), keys.signing_key.get_public_key());
}

// A group's packets reach only the members that are the sender's peers.
std::vector<std::string> check_groups(const Roster& roster,
                                      const std::map<IpAddress, std::vector<std::size_t>>& groups) {
  std::vector<std::string> warnings;
  for (const auto& [address, indexes] : groups) {
    for (const std::size_t index : indexes) {
      const RosterNode& node = roster.nodes[index];
      const auto other = std::ranges::find_if(indexes, [&](std::size_t other_index) {
        return other_index != index && !roster.are_peers(node, roster.nodes[other_index]);
      });
      if (other == indexes.end()) continue;
      warnings.push_back(
          fmt::format("{} and {} are not peers, so neither receives the other's packets to group {}; remove `peers`, "
                      "or list one in "
                      "the other's",
                      node.name, roster.nodes[*other].name, format_address(address)));
      break;
    }
  }
  return warnings;
}

}  // namespace

Result<GeneratedFleet> generate_fleet(const std::filesystem::path& path, const FleetSigner& signer) {
  auto document = TomlDocument::load(path);
  if (!document) return tl::unexpected(document.error());
  const TomlTable root(document->get_root(), {"defaults", "link", "node", "rule", "class", "bulk"});
  std::vector<NodeTable> nodes = read_fleet_nodes(root);
  const OperatorKeys keys(signer.operator_secret);
  const Result<RosterPointer> roster =
      document->check_errors().and_then([&] { return assign_keys(*document, signer, nodes); }).and_then([&] {
        return create_roster(*document, nodes, signer, keys);
      });
  if (!roster) return tl::unexpected(roster.error());

  GeneratedFleet fleet{*roster};
  std::map<IpAddress, std::vector<std::size_t>> members_by_group;
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    const std::string& name = nodes[index].member.name;
    ConfigWriter writer = write_config(root, nodes[index], fleet.roster->operator_key);
    if (const auto result = document->check_errors(); !result) return tl::unexpected(result.error());
    auto config =
        TomlDocument::parse(writer.text, path, std::move(writer.source_lines)).and_then([](TomlDocument generated) {
          return read_config(generated, Key{});  // The private key may exist only on the node.
        });
    if (!config) return make_error("{}\nin the configuration of node {:?}", config.error().message, name);
    if (const auto result = add_roster_peers(*fleet.roster, fleet.roster->nodes[index], *config); !result) {
      document->add_error(nodes[index].line, "node.links", result.error().message);
    }
    for (const GroupSettings& group : config->engine.groups) members_by_group[group.address].push_back(index);
    fleet.configs.push_back({name, std::move(writer.text)});
  }
  fleet.warnings = check_groups(*fleet.roster, members_by_group);
  return document->check_errors().map([&] { return std::move(fleet); });
}

Result<std::string> generate_node_config(const Roster& roster, const RosterNode& node) {
  return TomlDocument::parse(roster.text, kRosterFileName).map([&](TomlDocument document) {
    const TomlTable root(document.get_root());
    return write_config(root, read_fleet_nodes(root).at(&node - roster.nodes.data()), roster.operator_key).text;
  });
}

}  // namespace kestrel
