#include "config/fleet.hpp"

#include <fmt/format.h>
#include <fnmatch.h>

#include <algorithm>
#include <map>
#include <sstream>

#include "config/identity_files.hpp"
#include "config/sections.hpp"
#include "config/topology_checker.hpp"
#include "config/values.hpp"
#include "crypto/keys.hpp"

namespace kestrel {
namespace {

// The generated text grows with the number of [[peer]] tables, and each pattern is compared with every name.
constexpr std::size_t kMaxNodeCount = 10'000;
constexpr std::size_t kMaxPeerTableCount = 2'000'000;
constexpr std::size_t kMaxPatternCount = 1000;
constexpr std::size_t kMaxCertificatePatternSize = 256;

using Entries = std::map<std::string_view, TomlValue>;

bool has_wildcard(std::string_view pattern) { return pattern.find_first_of("*?[\\") != std::string_view::npos; }

// Later tables override earlier ones.
void merge_entries(Entries& entries, const TomlTable& table) {
  for (const std::string_view key : table.list_keys()) entries.insert_or_assign(key, table.find_value(key));
}

// Removes the entry. Returns an empty list if there is none.
std::vector<TomlValue> take_items(Entries& entries, std::string_view key) {
  const auto entry = entries.extract(key);
  return entry ? entry.mapped().list_items() : std::vector<TomlValue>();
}

struct FleetLink {
  std::string name;
  std::uint32_t line = 0;
  Entries entries;
  bool is_serial = false;
  std::optional<std::string> endpoint;  // At which other nodes reach this one, with its port.
};

struct FleetNode {
  std::string name;
  std::uint32_t line = 0;
  Entries entries;
  std::vector<FleetLink> links;
  std::vector<IpPrefix> served_prefixes;
  std::vector<std::string> peer_patterns;  // As in Certificate.
  std::optional<Key> listed_key;
  std::optional<bool> is_spare;
  bool has_lan = false;
  std::set<std::size_t> peer_indexes;
  Key public_key{};
  std::optional<std::vector<Key>> replaced_keys;
  std::optional<Role> role;
};

// Remembers the line of the fleet file from which each generated line came.
struct ConfigWriter {
  std::string text;
  std::vector<std::uint32_t> source_lines;

  void write_lines(std::uint32_t source_line, std::string_view lines) {
    text.append(lines).append("\n");
    source_lines.insert(source_lines.end(), std::ranges::count(lines, '\n') + 1, source_line);
  }

  void write_table(std::uint32_t source_line, std::string_view header, const Entries& entries) {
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
    Entries entries;
    merge_entries(entries, table);
    if (table.is_present()) write_table(table.get_line(), header, entries);
  }
};

std::string add_default_port(const std::string& endpoint, const Entries& link_entries) {
  const auto entry = link_entries.find("port");
  const auto port = entry == link_entries.end() ? std::nullopt : entry->second.get_integer(1, UINT16_MAX);
  const std::uint16_t default_port = port.value_or(kDefaultUdpPort);
  if (const auto parsed = parse_endpoint_or_address(endpoint, default_port)) return format_endpoint(*parsed);
  return endpoint.find(':') == std::string::npos ? fmt::format("{}:{}", endpoint, default_port) : endpoint;
}

class FleetReader {
 public:
  explicit FleetReader(const TomlTable& root) : defaults_(root.find_value("defaults")) {
    UniqueValues names;
    for (const TomlValue& item : root.find_value("link").list_items()) {
      const TomlTable table(item);
      const TomlValue name = table.require_value("name", "\"mesh\"");
      const auto text = read_name(name);
      if (text && names.add_value(*text, name, "give each link its own name")) link_templates_.emplace(*text, table);
    }
  }

  FleetNode read_node(const TomlValue& value) {
    const TomlTable table(value);
    const TomlValue name = table.require_value("name", "\"engine-7\"");
    FleetNode node{.name = read_name(name).value_or(""), .line = value.get_line()};
    if (!node.name.empty()) node_names_.add_value(node.name, name, "give each node its own name");
    merge_entries(node.entries, defaults_);
    merge_entries(node.entries, table);
    if (const auto role = node.entries.find("role"); role != node.entries.end()) node.role = read_role(role->second);
    for (const TomlValue& item : table.require_value("address", "\"10.99.0.7/16\"").list_items()) {
      const auto prefix = read_interface_address(item);
      if (!prefix) continue;
      addresses_.add_value(format_address(prefix->address), item, "give each node its own address");
      const IpPrefix host{prefix->address, static_cast<std::uint8_t>(prefix->address.get_bytes().size() * 8)};
      node.served_prefixes.push_back(host);
    }
    for (const TomlValue& item : take_items(node.entries, "lan_prefixes")) {
      node.has_lan = true;
      std::ranges::copy(read_networks(item), std::back_inserter(node.served_prefixes));
    }
    if (const auto entry = node.entries.extract("public_key")) node.listed_key = read_listed_key(entry.mapped());
    if (const auto entry = node.entries.extract("spare")) node.is_spare = entry.mapped().get_boolean();
    for (const TomlValue& item : take_items(node.entries, "links")) node.links.push_back(read_link(item));
    return node;
  }

 private:
  std::optional<Key> read_listed_key(const TomlValue& value) {
    const std::optional<std::string> text = value.get_string();
    if (!text) return std::nullopt;
    const std::optional<Key> key = decode_key(*text);
    if (key && is_valid_public_key(*key)) {
      public_keys_.add_value(encode_key(*key), value, "give each node its own key from `kestrel genkey`");
    } else {
      value.report_error("is not a public key; copy the output of `kestrel pubkey` on the node");
    }
    return key;
  }

  FleetLink read_link(const TomlValue& value) {
    const TomlTable table(value);
    const TomlValue name = table.require_value("name", "\"mesh\"");
    FleetLink link{.name = read_name(name).value_or(""), .line = value.get_line()};
    if (const auto entry = link_templates_.find(link.name); entry != link_templates_.end()) {
      merge_entries(link.entries, entry->second);
    } else if (!link.name.empty() && !table.find_value("type").is_present()) {
      name.report_error("no [[link]] is named {:?}; correct the name, or give this link its own type", link.name);
    }
    merge_entries(link.entries, table);
    const auto type = link.entries.find("type");
    link.is_serial = type != link.entries.end() && type->second.get_string() == "serial";
    if (const auto entry = link.entries.extract("endpoint")) link.endpoint = entry.mapped().get_string();
    if (link.endpoint) link.endpoint = add_default_port(*link.endpoint, link.entries);
    return link;
  }

  TomlTable defaults_;
  std::map<std::string, TomlTable> link_templates_;
  UniqueValues node_names_;
  UniqueValues addresses_;
  UniqueValues public_keys_;
};

// Two nodes that both set `peers` have [[peer]] tables, so a pattern that does not fit only leaves later nodes to those
// tables.
std::vector<std::string> select_certificate_patterns(std::vector<std::string> patterns, const std::string& own_name) {
  std::ranges::stable_partition(patterns, [](const std::string& pattern) { return has_wildcard(pattern); });
  std::vector<std::string> selection;
  std::size_t size = 0;
  for (std::string& pattern : patterns) {
    size += pattern.size() + 2;
    if (size <= kMaxCertificatePatternSize && is_valid_name(pattern)) selection.push_back(std::move(pattern));
  }
  if (selection.empty()) selection.push_back(own_name);  // An empty list would match every name.
  return selection;
}

// Two nodes are peers if either one's `peers` matches the other. Without `peers`, a node matches all.
void pair_nodes(std::vector<FleetNode>& nodes, const TomlValue& node_list) {
  std::map<std::string, std::vector<std::size_t>> matches_by_pattern;
  for (std::size_t index = 0; index < nodes.size(); ++index) matches_by_pattern[nodes[index].name] = {index};
  std::set<std::string> expanded_patterns;
  std::size_t table_count = 0;
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    const auto add_peers = [&](const std::string& pattern) {
      std::vector<std::size_t>& matches = matches_by_pattern[pattern];
      if (has_wildcard(pattern) && expanded_patterns.insert(pattern).second &&
          expanded_patterns.size() <= kMaxPatternCount) {
        for (std::size_t other = 0; other < nodes.size(); ++other) {
          if (fnmatch(pattern.c_str(), nodes[other].name.c_str(), 0) == 0) matches.push_back(other);
        }
      }
      for (const std::size_t other : matches) {
        if (other == index || !nodes[index].peer_indexes.insert(other).second) continue;
        nodes[other].peer_indexes.insert(index);
        table_count += 2;
      }
      return !matches.empty();
    };
    const bool has_patterns = nodes[index].entries.contains("peers");
    if (!has_patterns) add_peers("*");
    std::vector<std::string> patterns;
    for (const TomlValue& item : take_items(nodes[index].entries, "peers")) {
      const auto pattern = item.get_string();
      if (pattern) patterns.push_back(*pattern);
      if (!pattern || add_peers(*pattern)) continue;
      if (expanded_patterns.size() > kMaxPatternCount) {
        return item.report_error("the file has over {} different patterns; use names instead", kMaxPatternCount);
      }
      item.report_error("{:?} matches no node; write a name, or a pattern like \"drone-*\"", *pattern);
    }
    if (has_patterns) nodes[index].peer_patterns = select_certificate_patterns(std::move(patterns), nodes[index].name);
    if (table_count > kMaxPeerTableCount) {
      return node_list.report_error("the fleet has over {} pairs; set peers, like peers = \"post-*\" under [defaults]",
                                    kMaxPeerTableCount / 2);
    }
  }
}

bool has_path(const FleetNode& node, const FleetNode& peer) {
  return std::ranges::any_of(peer.links, [&](const FleetLink& link) {
    return (link.is_serial || link.endpoint) && std::ranges::count(node.links, link.name, &FleetLink::name) > 0;
  });
}

// A [[peer]] table keeps its peer connected, exempts it from the confirmation of the policy, and changes with each new
// vehicle. So a pair that needs none relies on its certificates. A post has them all, to show who was never heard.
// A LAN needs one, because no packet for its prefix enters the tunnel before it has a route.
// Returns true if it keeps a table only for a node of `uncertified_names`.
bool remove_needless_peer_tables(std::vector<FleetNode>& nodes, const std::set<std::string>& uncertified_names) {
  bool has_transitional_tables = false;
  for (FleetNode& node : nodes) {
    std::erase_if(node.peer_indexes, [&](std::size_t index) {
      const FleetNode& peer = nodes[index];
      const bool is_needless = node.role != Role::kPost && peer.role != Role::kPost && !node.has_lan && !peer.has_lan &&
                               (node.peer_patterns.empty() || peer.peer_patterns.empty()) && !has_path(node, peer) &&
                               !has_path(peer, node);
      const bool is_transitional =
          is_needless && (uncertified_names.contains(node.name) || uncertified_names.contains(peer.name));
      has_transitional_tables |= is_transitional;
      return is_needless && !is_transitional;
    });
  }
  return has_transitional_tables;
}

void write_peer(ConfigWriter& writer, const std::set<std::string_view>& link_names, const FleetNode& peer) {
  std::vector<std::string> prefixes;
  std::ranges::transform(peer.served_prefixes, std::back_inserter(prefixes), format_prefix);
  writer.write_lines(
      peer.line, fmt::format("\n[[peer]]\nname = {}\npublic_key = \"{}\"\nallowed_ips = [\"{}\"]\npaths = [",
                             quote_toml_string(peer.name), encode_key(peer.public_key), fmt::join(prefixes, "\", \"")));
  for (const FleetLink& link : peer.links) {
    if (!link_names.contains(link.name) || !(link.is_serial || link.endpoint)) continue;
    const std::string endpoint = link.endpoint ? ", endpoint = " + quote_toml_string(*link.endpoint) : "";
    writer.write_lines(link.line, fmt::format("  {{ link = {}{} }},", quote_toml_string(link.name), endpoint));
  }
  writer.write_lines(peer.line, "]");
  if (peer.role) writer.write_lines(peer.line, fmt::format("role = \"{}\"", get_role_name(*peer.role)));
  if (!peer.replaced_keys) return;
  std::vector<std::string> keys;
  for (const Key& key : *peer.replaced_keys) keys.push_back(quote_toml_string(encode_key(key)));
  writer.write_lines(peer.line, fmt::format("replaced_keys = [{}]", fmt::join(keys, ", ")));
}

// With these, the node finds a post's spare, whose key its [[peer]] table lacks.
void write_posts(ConfigWriter& writer, const std::vector<FleetNode>& nodes, const FleetNode& node,
                 const FleetLink& link) {
  if (link.is_serial || link.entries.contains("posts")) return;
  std::vector<std::string> endpoints;
  for (const std::size_t index : node.peer_indexes) {
    if (nodes[index].role != Role::kPost || endpoints.size() == kMaxPostCount) continue;
    const auto entry = std::ranges::find(nodes[index].links, link.name, &FleetLink::name);
    if (entry != nodes[index].links.end() && entry->endpoint) endpoints.push_back(quote_toml_string(*entry->endpoint));
  }
  if (!endpoints.empty()) writer.write_lines(link.line, fmt::format("posts = [{}]", fmt::join(endpoints, ", ")));
}

// The fleet's own authority comes first, and then those that the fleet file adds.
void write_identity_keys(ConfigWriter& writer, const FleetNode& node, Entries& entries) {
  std::vector<std::string> authority_files = {quote_toml_string(kAuthorityFileName)};
  for (const TomlValue& item : take_items(entries, "authority_files")) {
    if (const auto path = item.get_string()) authority_files.push_back(quote_toml_string(*path));
  }
  for (const std::string_view key : {"certificate_file", "policy_file"}) {
    if (const auto entry = entries.extract(key)) {
      entry.mapped().report_error("is written by this command; remove it, or set certificates = false");
    }
  }
  writer.write_table(node.line, "[node]", entries);
  writer.write_lines(node.line, fmt::format("certificate_file = \"{}\"\nauthority_files = [{}]\npolicy_file = \"{}\"",
                                            kCertificateFileName, fmt::join(authority_files, ", "), kPolicyFileName));
}

ConfigWriter write_config(const TomlTable& root, const std::vector<FleetNode>& nodes, const FleetNode& node,
                          bool has_certificates) {
  ConfigWriter writer{std::string(kGeneratedHeader), {1}};
  if (Entries entries = node.entries; has_certificates) {
    write_identity_keys(writer, node, entries);
  } else {
    writer.write_table(node.line, "[node]", entries);
  }
  if (!node.entries.contains("private_key_file")) {
    writer.write_lines(node.line, fmt::format("private_key_file = \"{}\"", kPrivateKeyFileName));
  }
  std::set<std::string_view> link_names;
  for (const FleetLink& link : node.links) {
    writer.write_table(link.line, "[[link]]", link.entries);
    if (has_certificates) write_posts(writer, nodes, node, link);
    link_names.insert(link.name);
  }
  for (const std::size_t index : node.peer_indexes) write_peer(writer, link_names, nodes[index]);
  for (const TomlValue& rule : root.find_value("rule").list_items()) writer.copy_table("[[rule]]", TomlTable(rule));
  const TomlTable classes(root.find_value("class"), kClassNames);
  for (const std::string_view name : kClassNames) {
    writer.copy_table(fmt::format("[class.{}]", name), TomlTable(classes.find_value(name)));
  }
  writer.copy_table("[bulk]", TomlTable(root.find_value("bulk")));
  return writer;
}

}  // namespace

bool is_fleet_file(const std::filesystem::path& path) {
  auto document = TomlDocument::load(path);
  const toml::node* node = document ? TomlTable(document->get_root()).find_value("node").get_node() : nullptr;
  return node != nullptr && node->is_array();
}

Result<GeneratedFleet> generate_fleet(const std::filesystem::path& path, const PublicKeySource& get_public_key,
                                      const ReplacedKeySource& get_replaced_keys,
                                      const std::set<std::string>& uncertified_names) {
  auto document = TomlDocument::load(path);
  if (!document) return tl::unexpected(document.error());
  const TomlTable root(document->get_root(), {"defaults", "link", "node", "rule", "class", "bulk", "certificates"});
  const bool has_certificates = root.find_value("certificates").get_boolean().value_or(true);
  FleetReader reader(root);
  std::vector<FleetNode> nodes;
  const TomlValue node_list = root.require_value("node", "[...], or one [[node]] table for each node");
  if (const std::vector<TomlValue> items = node_list.list_items(); items.size() > kMaxNodeCount) {
    node_list.report_error("has {} nodes; use at most {}", items.size(), kMaxNodeCount);
  } else {
    for (const TomlValue& item : items) nodes.push_back(reader.read_node(item));
  }
  // A [[peer]] without a role may command a drone.
  if (has_certificates && std::ranges::any_of(nodes, [](const FleetNode& node) { return node.role.has_value(); })) {
    for (FleetNode& node : nodes) node.role = node.role.value_or(Role::kCrew);
  }
  pair_nodes(nodes, node_list);
  const bool has_transitional_tables = has_certificates &&
                                       std::ranges::count(nodes, Role::kPost, &FleetNode::role) > 0 &&
                                       remove_needless_peer_tables(nodes, uncertified_names);
  if (const auto result = document->check_errors(); !result) return tl::unexpected(result.error());
  for (FleetNode& node : nodes) {
    const auto key = get_public_key(node.name, node.listed_key);
    if (!key) return tl::unexpected(key.error());
    node.public_key = *key;
  }
  for (FleetNode& node : nodes) {
    if (get_replaced_keys) node.replaced_keys = get_replaced_keys({node.name, node.public_key}, node.is_spare);
  }

  std::vector<NodeConfigText> configs;
  TopologyChecker checker;
  for (const FleetNode& node : nodes) {
    ConfigWriter writer = write_config(root, nodes, node, has_certificates);
    if (const auto result = document->check_errors(); !result) return tl::unexpected(result.error());
    auto config =
        TomlDocument::parse(writer.text, path, std::move(writer.source_lines)).and_then([](TomlDocument generated) {
          return read_config(generated, Key{});  // The private key may exist only on the node.
        });
    if (!config) return make_error("{}\nin the configuration of node {:?}", config.error().message, node.name);
    const Member member{node.name, node.public_key, node.served_prefixes, node.role.value_or(Role::kCrew)};
    configs.push_back({node.name,
                       std::move(writer.text),
                       {.member = member, .peer_patterns = node.peer_patterns, .replaced_keys = node.replaced_keys}});
    if (has_certificates) config->engine.certificate = configs.back().certificate_fields;
    checker.add_node(*config, node.public_key);
  }
  return GeneratedFleet{std::move(configs), checker.list_warnings(), has_certificates, has_transitional_tables};
}

}  // namespace kestrel
