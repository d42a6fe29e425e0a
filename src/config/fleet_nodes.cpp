#include "config/fleet_nodes.hpp"

#include <fnmatch.h>

#include "config/sections.hpp"
#include "config/values.hpp"
#include "crypto/keys.hpp"

namespace kestrel {
namespace {

using NodeSet = decltype(RosterNode::listed_peers);

constexpr std::array<std::string_view, 2> kRoleNames = {"pilot", "operator"};
constexpr std::size_t kMaxPatternCount = 4 * kMaxRosterNodeCount;

// Removes the entry. Returns an empty list if there is none.
std::vector<TomlValue> take_items(TomlEntries& entries, std::string_view key) {
  const auto entry = entries.extract(key);
  return entry ? entry.mapped().list_items() : std::vector<TomlValue>();
}

void read_endpoint(const TomlValue& value, const TomlEntries& link_entries, RosterLink& link) {
  const auto text = value.get_string();
  if (!text) return;
  const auto entry = link_entries.find("port");
  const auto port = entry == link_entries.end() ? std::nullopt : entry->second.get_integer(1, UINT16_MAX);
  const std::uint16_t default_port = port.value_or(kDefaultUdpPort);
  link.endpoint = parse_endpoint_or_address(*text, default_port);
  if (link.endpoint) return;
  const bool has_port = text->find(':') != std::string::npos;
  if (const auto dns_endpoint = parse_dns_endpoint(has_port ? *text : fmt::format("{}:{}", *text, default_port))) {
    link.host = dns_endpoint->host;
    link.host_port = dns_endpoint->port;
  } else {
    value.report_error("{:?} is not an endpoint; write one like \"192.168.10.1\" or \"post.example.org:7470\"", *text);
  }
}

class NodeReader {
 public:
  explicit NodeReader(const TomlTable& root) : defaults_(root.find_value("defaults")) {
    UniqueValues names;
    for (const TomlValue& item : root.find_value("link").list_items()) {
      const TomlTable table(item);
      const TomlValue name = table.require_value("name", "\"mesh\"");
      const auto text = read_name(name);
      if (text && names.add_value(*text, name, "give each link its own name")) link_templates_.emplace(*text, table);
    }
  }

  NodeTable read_node(const TomlValue& value) {
    const TomlTable table(value);
    const TomlValue name = table.require_value("name", "\"engine-7\"");
    NodeTable node{.member = {.name = read_name(name).value_or("")}, .line = value.get_line()};
    if (!node.member.name.empty()) node_names_.add_value(node.member.name, name, "give each node its own name");
    merge_entries(node.entries, defaults_);
    merge_entries(node.entries, table);
    read_prefixes(table, node);
    read_roles(node);
    if (const auto entry = node.entries.extract("public_key")) node.listed_key = read_key_value(entry.mapped());
    for (const TomlValue& item : take_items(node.entries, "links")) read_link(item, node);
    return node;
  }

  // Either setting without the other is a mistake: it would protect nothing, or lock every pilot out.
  void check_roles() const {
    if (first_pilot_role_ && !first_command_port_) {
      first_pilot_role_->report_error(
          "no node has command_ports, so this role protects nothing; add command_ports = \"14540-14559\" to each "
          "drone");
    }
    if (first_command_port_ && !first_pilot_role_) {
      first_command_port_->report_error("no node may send to these ports; add roles = [\"pilot\"] to those that may");
    }
  }

 private:
  void read_prefixes(const TomlTable& table, NodeTable& node) {
    std::vector<IpPrefix>& prefixes = node.member.allowed_ips;
    for (const TomlValue& item : table.require_value("address", "\"10.99.0.7/16\"").list_items()) {
      const auto prefix = read_interface_address(item);
      if (!prefix) continue;
      addresses_.add_value(format_address(prefix->address), item, "give each node its own address");
      prefixes.push_back({prefix->address, static_cast<std::uint8_t>(prefix->address.get_bytes().size() * 8)});
    }
    for (const std::string_view key : {"lan_prefixes", "standby_prefixes"}) {
      for (const TomlValue& item : take_items(node.entries, key)) {
        for (const IpPrefix& prefix : read_networks(item)) {
          prefixes.push_back(prefix);
          if (key == "standby_prefixes" && !standby_prefixes_.insert(prefix).second) continue;
          lan_prefixes_.add_value(format_prefix(prefix), item,
                                  "give each LAN its own prefix, or list it in standby_prefixes of each node that can "
                                  "serve it");
        }
      }
    }
    std::ranges::sort(prefixes);
    prefixes.erase(std::unique(prefixes.begin(), prefixes.end()), prefixes.end());
  }

  void read_roles(NodeTable& node) {
    for (const TomlValue& item : take_items(node.entries, "roles")) {
      const auto index = item.get_choice(kRoleNames);
      if (index) (kRoleNames[*index] == "pilot" ? node.member.is_pilot : node.member.is_operator) = true;
      if (node.member.is_pilot && !first_pilot_role_) first_pilot_role_ = item;
    }
    for (const TomlValue& item : take_items(node.entries, "command_ports")) {
      if (const auto range = read_port_range(item)) node.member.command_ports.push_back(*range);
      if (!first_command_port_) first_command_port_ = item;
    }
  }

  void read_link(const TomlValue& value, NodeTable& node) {
    const TomlTable table(value);
    const TomlValue name = table.require_value("name", "\"mesh\"");
    RosterLink link{.name = read_name(name).value_or("")};
    TomlEntries& entries = node.links.emplace_back(LinkTable{value.get_line()}).entries;
    if (const auto entry = link_templates_.find(link.name); entry != link_templates_.end()) {
      merge_entries(entries, entry->second);
    } else if (!link.name.empty() && !table.find_value("type").is_present()) {
      name.report_error("no [[link]] is named {:?}; correct the name, or give this link its own type", link.name);
    }
    merge_entries(entries, table);
    const auto type = entries.find("type");
    link.is_serial = type != entries.end() && type->second.get_string() == "serial";
    const auto endpoint = entries.extract("endpoint");
    if (endpoint && link.is_serial) endpoint.mapped().report_error("a serial link has no endpoint; remove it");
    if (endpoint) read_endpoint(endpoint.mapped(), entries, link);
    if (endpoint || link.is_serial) node.member.links.push_back(std::move(link));
  }

  TomlTable defaults_;
  std::map<std::string, TomlTable> link_templates_;
  UniqueValues node_names_;
  UniqueValues addresses_;
  UniqueValues lan_prefixes_;
  std::set<IpPrefix> standby_prefixes_;
  std::optional<TomlValue> first_pilot_role_;
  std::optional<TomlValue> first_command_port_;
};

NodeSet match_nodes(const std::vector<NodeTable>& nodes, const std::string& pattern) {
  NodeSet matches;
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    const std::string& name = nodes[index].member.name;
    matches[index] = name == pattern || fnmatch(pattern.c_str(), name.c_str(), 0) == 0;
  }
  return matches;
}

// Without `peers`, a node lists all.
void read_peer_patterns(std::vector<NodeTable>& nodes) {
  std::map<std::string, NodeSet> matches_by_pattern;
  for (NodeTable& node : nodes) {
    if (!node.entries.contains("peers")) node.member.listed_peers.set();
    for (const TomlValue& item : take_items(node.entries, "peers")) {
      const auto pattern = item.get_string();
      if (!pattern) continue;
      const auto [entry, is_new] = matches_by_pattern.try_emplace(*pattern);
      if (matches_by_pattern.size() > kMaxPatternCount) {
        return item.report_error("the file has over {} different patterns; use fewer", kMaxPatternCount);
      }
      if (is_new) entry->second = match_nodes(nodes, *pattern);
      if (is_new && entry->second.none()) {
        item.report_error("{:?} matches no node; write a name, or a pattern like \"drone-*\"", *pattern);
      }
      node.member.listed_peers |= entry->second;
    }
  }
}

}  // namespace

void merge_entries(TomlEntries& entries, const TomlTable& table) {
  for (const std::string_view key : table.list_keys()) entries.insert_or_assign(key, table.find_value(key));
}

std::optional<Key> read_key_value(const TomlValue& value) {
  const auto text = value.get_string();
  const auto key = text ? decode_key(*text) : std::nullopt;
  if (text && !key) value.report_error("is not 44 base64 characters; copy the whole key");
  return key;
}

std::vector<NodeTable> read_fleet_nodes(const TomlTable& root) {
  const TomlValue value = root.require_value("node", "[...], or one [[node]] table for each node");
  const std::vector<TomlValue> items = value.list_items();
  if (items.size() > kMaxRosterNodeCount) {
    value.report_error("has {} nodes; use at most {}", items.size(), kMaxRosterNodeCount);
    return {};
  }
  NodeReader reader(root);
  std::vector<NodeTable> nodes;
  nodes.reserve(items.size());
  for (const TomlValue& item : items) nodes.push_back(reader.read_node(item));
  reader.check_roles();
  read_peer_patterns(nodes);
  return nodes;
}

}  // namespace kestrel
