#include "namespaces/node_config.hpp"

#include <net/if.h>
#include <toml++/toml.h>

#include <sstream>
#include <unordered_map>

#include "crypto/keys.hpp"
#include "identity/armor.hpp"
#include "lab/command_line.hpp"
#include "namespaces/system.hpp"

namespace kestrel::lab::namespaces {
namespace {

constexpr std::uint8_t kIpv6PrefixLength = 64;
// A pseudo-terminal ignores the baud rate, and rate_kbit gives the radio's rate.
constexpr int kBaud = 115200;

// Omits an empty list, which the daemon would refuse.
template <typename Items, typename Converter>
void insert_list(toml::table& table, std::string_view key, const Items& items, Converter convert_item) {
  toml::array list;
  for (const auto& item : items) list.push_back(convert_item(item));
  if (!list.empty()) table.insert(key, std::move(list));
}

toml::table make_link_table(const LinkSettings& link, const NodePlan& node, LinkIndex index, const NodePaths& paths) {
  toml::table table{{"name", link.name}, {"type", kLinkTypeNames[to_index(link.type)]}};
  if (link.rate_kbit > 0) table.insert("rate_kbit", link.rate_kbit);
  if (link.is_metered) table.insert("metered", true);
  if (link.is_multipoint) table.insert("multipoint", true);
  if (link.broadcast_endpoint) table.insert("broadcast", format_endpoint(*link.broadcast_endpoint));
  insert_list(table, "posts", link.post_endpoints, format_endpoint);
  if (link.type == LinkType::kSerial) {
    table.insert("device", paths.get_serial_device(index).native());
    table.insert("baud", kBaud);
  } else {
    table.insert("interface", get_interface_name(node, index));
    table.insert("port", kLinkPort);
  }
  return table;
}

toml::table make_peer_table(const PeerSettings& peer, const NodePlan& plan) {
  toml::table table{{"name", peer.name}, {"public_key", encode_key(peer.public_key)}};
  if (peer.role) table.insert("role", get_role_name(*peer.role));
  std::vector<IpPrefix> allowed_ips = peer.allowed_ips;
  allowed_ips.push_back({get_ipv6_address(plan), 128});
  insert_list(table, "allowed_ips", allowed_ips, format_prefix);
  insert_list(table, "paths", peer.paths, [](const PathSettings& path) {
    toml::table path_table{{"link", path.link_name}};
    if (path.endpoint) path_table.insert("endpoint", format_endpoint(*path.endpoint));
    path_table.is_inline(true);
    return path_table;
  });
  return table;
}

toml::table make_rule_table(const Rule& rule) {
  const auto format_range = [](const PortRange& range) { return fmt::format("{}-{}", range.first, range.last); };
  toml::table table{{"class", kClassNames[to_index(rule.traffic_class)]}};
  if (rule.protocol) table.insert("protocol", int{*rule.protocol});
  if (rule.dscp) table.insert("dscp", int{*rule.dscp});
  if (rule.priority != 0) table.insert("priority", rule.priority);
  insert_list(table, "ports", rule.destination_ports, format_range);
  insert_list(table, "fallback_ports", rule.fallback_ports, format_range);
  insert_list(table, "source_ports", rule.source_ports, format_range);
  insert_list(table, "source", rule.sources, format_prefix);
  insert_list(table, "destination", rule.destinations, format_prefix);
  return table;
}

// Lists only the classes that differ from the defaults.
toml::table make_classes_table(const EngineSettings& settings) {
  toml::table classes;
  for (std::size_t index = 0; index < kClassCount; ++index) {
    const ClassSettings& values = settings.classes[index];
    if (values == EngineSettings().classes[index]) continue;
    toml::table table{{"policy", kPolicyNames[to_index(values.policy)]}};
    if (values.survives_link_loss) table.insert("survive_link_loss", true);
    if (is_real_time(static_cast<TrafficClass>(index))) {
      table.insert("deadline_ms", values.deadline / 1ms);
      table.insert("max_deadline_ms", values.max_deadline / 1ms);
    }
    classes.insert(kClassNames[index], std::move(table));
  }
  return classes;
}

void add_identity_files(const EngineSettings& settings, const NodePaths& paths, toml::table& node_table) {
  const std::filesystem::path certificate_file = paths.directory / "node.crt";
  const std::filesystem::path authority_file = paths.directory / "ca.crt";
  const Key& authority_key = settings.trust_store->get_authorities().front().public_key;
  get_or_throw(write_text_file(certificate_file, encode_armor(kCertificateLabel, settings.certificate->bytes)));
  get_or_throw(write_text_file(authority_file, fmt::format("public_key = \"{}\"\n", encode_key(authority_key))));
  get_or_throw(write_text_file(paths.get_policy_file(), ""));
  node_table.insert("certificate_file", certificate_file.native());
  node_table.insert("authority_files", toml::array{authority_file.native()});
  node_table.insert("policy_file", paths.get_policy_file().native());
}

}  // namespace

void write_policy_file(const NodePaths& paths, ByteView policy) {
  get_or_throw(write_text_file(paths.get_policy_file(), encode_armor(kPolicyLabel, policy)));
}

std::string get_interface_name(const NodePlan& node, LinkIndex link) {
  const std::string& name = node.links[link].name;
  const bool is_reserved = name == "lo" || name == "all" || name == "default" || name == kOverlayInterface;
  return name.size() < IFNAMSIZ && !is_reserved ? name : fmt::format("link.{}", link);
}

void write_node_config(const Topology& topology, NodeIndex node, const NodePaths& paths,
                       const std::optional<Endpoint>& dashboard, std::string_view extra_config,
                       const NodeList& unlisted_nodes) {
  const NodePlan& plan = topology.nodes[node];
  const NodeSpec& spec = topology.scenario.nodes[node];
  const EngineSettings settings = make_engine_settings(topology, node, unlisted_nodes);

  const std::filesystem::path key_file = paths.directory / "private.key";
  if (!std::filesystem::exists(key_file)) {
    get_or_throw(write_text_file(key_file, encode_key(settings.private_key) + "\n"));
    std::filesystem::permissions(key_file, std::filesystem::perms::owner_read);
  }

  toml::table node_table{
      {"name", settings.name},
      {"private_key_file", key_file.native()},
      {"address", toml::array{format_prefix({plan.overlay_address, kSubnetPrefixLength}),
                              format_prefix({get_ipv6_address(plan), kIpv6PrefixLength})}},
      {"interface", kOverlayInterface},
      {"state_directory", paths.get_state_directory().native()},
      {"control_socket", paths.get_control_socket().native()},
  };
  if (settings.certificate) add_identity_files(settings, paths, node_table);
  if (settings.role) node_table.insert("role", get_role_name(*settings.role));
  if (dashboard) node_table.insert("dashboard", format_endpoint(*dashboard));
  if (!settings.relays_traffic) node_table.insert("relay", false);
  if (settings.clock_error) node_table.insert("clock_error_ms", *settings.clock_error / 1ms);
  if (!settings.controls_congestion) node_table.insert("congestion_control", false);
  insert_list(node_table, "groups", settings.groups,
              [](const GroupSettings& group) { return format_address(group.address); });

  toml::table root{
      {"node", std::move(node_table)},
      {"bulk", toml::table{{"max_bytes", static_cast<std::int64_t>(spec.bulk_max_bytes)},
                           {"lifetime_s", to_seconds(spec.bulk_lifetime)}}},
  };
  if (toml::table classes = make_classes_table(settings); !classes.empty()) root.insert("class", std::move(classes));
  LinkIndex link_index = 0;
  insert_list(root, "link", settings.links,
              [&](const LinkSettings& link) { return make_link_table(link, plan, link_index++, paths); });
  std::unordered_map<std::string_view, const NodePlan*> peer_plans;
  for (const NodeIndex peer : plan.peers) peer_plans.emplace(topology.scenario.nodes[peer].name, &topology.nodes[peer]);
  insert_list(root, "peer", settings.peers,
              [&](const PeerSettings& peer) { return make_peer_table(peer, *peer_plans.at(peer.name)); });
  insert_list(root, "rule", settings.rules, make_rule_table);

  std::ostringstream text;
  text << toml::toml_formatter(root, toml::format_flags::none) << "\n\n" << extra_config;
  // A daemon may be reading the previous file.
  const std::filesystem::path temporary_file = paths.get_config_file().concat(".new");
  get_or_throw(write_text_file(temporary_file, text.str()));
  std::filesystem::rename(temporary_file, paths.get_config_file());
}

}  // namespace kestrel::lab::namespaces
