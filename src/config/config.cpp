#include "config/config.hpp"

#include <sys/un.h>

#include <algorithm>

#include "config/identity_files.hpp"
#include "config/sections.hpp"
#include "config/text_file.hpp"
#include "config/values.hpp"
#include "crypto/keys.hpp"

namespace kestrel {
namespace {

constexpr std::size_t kMinIpv4Mtu = 576;
constexpr std::size_t kMaxSocketPathSize = sizeof(sockaddr_un::sun_path) - 1;
constexpr std::size_t kMinIdlePeerCount = 8;
constexpr std::size_t kMaxIdlePeerCount = 1'000'000;
constexpr double kMaxLifetimeSeconds = 365 * 24 * 3600;

void read_addresses(const TomlValue& value, NodeConfig& node) {
  const auto items = value.list_items();
  if (value.is_present() && items.empty()) value.report_error("is an empty list; add an address like \"10.99.0.7/16\"");
  UniqueValues addresses;
  for (const TomlValue& item : items) {
    const auto prefix = read_interface_address(item);
    if (!prefix) continue;
    if (prefix->address.is_multicast() || prefix->address == IpAddress{.is_ipv6 = prefix->address.is_ipv6}) {
      item.report_error("{:?} is not a host's address; write one like \"10.99.0.7/16\"", format_prefix(*prefix));
    }
    addresses.add_value(format_address(prefix->address), item, "remove one of them");
    node.addresses.push_back(*prefix);
  }
}

void read_private_key(const TomlValue& value, const std::optional<Key>& replacement, Config& config) {
  const auto path = value.get_path();
  if (!path) return;
  config.node.private_key_file = *path;
  const Result<Key> key = replacement ? *replacement : read_key_file(*path);
  if (key) {
    config.engine.private_key = *key;
  } else {
    value.report_error("{}; name a readable file that holds the output of `kestrel genkey`", key.error().message);
  }
}

void read_listeners(const TomlTable& table, NodeConfig& node) {
  const TomlValue control_socket = table.find_value("control_socket");
  node.control_socket = control_socket.get_path().value_or(node.control_socket);
  if (const std::size_t size = node.control_socket.native().size(); size > kMaxSocketPathSize) {
    control_socket.report_error("the absolute path has {} bytes; use at most {}", size, kMaxSocketPathSize);
  }
  const TomlValue dashboard = table.find_value("dashboard");
  if (const auto text = dashboard.get_string()) {
    node.dashboard = parse_endpoint(*text);
    if (!node.dashboard) dashboard.report_error("{:?} is not an address and a port; write \"127.0.0.1:7471\"", *text);
  }
}

std::vector<GroupSettings> read_groups(const TomlValue& value) {
  std::vector<GroupSettings> groups;
  UniqueValues addresses;
  for (const TomlValue& item : value.list_items()) {
    const auto address = read_address(item);
    if (!address) continue;
    if (!address->is_multicast()) {
      item.report_error("{:?} is not a multicast address; write one like \"239.2.3.1\"", format_address(*address));
    }
    addresses.add_value(format_address(*address), item, "remove one of them");
    groups.push_back({*address});
  }
  if (groups.size() > kMaxGroupCount) {
    value.report_error("has {} addresses; use at most {}", groups.size(), kMaxGroupCount);
  }
  return groups;
}

void read_node(const TomlValue& value, const std::optional<Key>& private_key, bool reads_files, Config& config) {
  const TomlTable table(value, {"name",
                                "private_key_file",
                                "address",
                                "interface",
                                "mtu",
                                "state_directory",
                                "shards",
                                "control_socket",
                                "dashboard",
                                "relay",
                                "groups",
                                "lan",
                                "clock_error_ms",
                                "rekey_interval_s",
                                "idle_peers",
                                "congestion_control",
                                "role",
                                "certificate_file",
                                "authority_files",
                                "policy_file"});
  NodeConfig& node = config.node;
  EngineSettings& engine = config.engine;
  engine.name = read_name(table.require_value("name", "\"engine-7\" under [node]")).value_or("");
  read_private_key(table.require_value("private_key_file", "\"/etc/kestrel/private.key\" under [node]"), private_key,
                   config);
  engine.role = read_role(table.find_value("role"));
  read_addresses(table.require_value("address", "\"10.99.0.7/16\" under [node]"), node);
  if (reads_files) read_identity_files(table, config);
  node.interface = read_interface_name(table.find_value("interface")).value_or(node.interface);
  const bool has_ipv6 =
      std::ranges::any_of(node.addresses, [](const IpPrefix& prefix) { return prefix.address.is_ipv6; });
  node.mtu = table.find_value("mtu").get_integer(has_ipv6 ? kMinIpv6Mtu : kMinIpv4Mtu, kMaxTunMtu).value_or(node.mtu);
  node.state_directory = table.find_value("state_directory").get_path().value_or(node.state_directory);
  node.shard_count = table.find_value("shards").get_integer(1, ShardId::kMaxCount);
  read_listeners(table, node);

  engine.relays_traffic = table.find_value("relay").get_boolean().value_or(engine.relays_traffic);
  // A dashboard shows the health of every peer.
  if (const auto count = table.find_value("idle_peers").get_integer(kMinIdlePeerCount, kMaxIdlePeerCount);
      count || node.dashboard) {
    engine.max_pinned_peer_count = engine.idle_peer_count = count.value_or(kMaxIdlePeerCount);
  }
  engine.groups = read_groups(table.find_value("groups"));
  if (node.mtu < kMinIpv6Mtu &&
      std::ranges::any_of(engine.groups, [](const GroupSettings& group) { return group.address.is_ipv6; })) {
    table.find_value("groups").report_error("has an IPv6 group; set mtu to at least {}", kMinIpv6Mtu);
  }
  const TomlValue lan = table.find_value("lan");
  node.lan_interface = read_interface_name(lan).value_or("");
  if (node.lan_interface == node.interface) {
    lan.report_error("is the tunnel's own interface; name the LAN's, like \"eth0\"");
  }
  if (const auto error_ms = table.find_value("clock_error_ms").get_integer(1, 1000)) {
    engine.clock_error = *error_ms * 1ms;
  }
  if (const auto seconds = table.find_value("rekey_interval_s").get_integer(5, 86400)) {
    engine.rekey_interval = *seconds * 1s;
  }
  engine.controls_congestion =
      table.find_value("congestion_control").get_boolean().value_or(engine.controls_congestion);
}

// As written, or through the symbolic links that exist now.
bool contains_path(const std::filesystem::path& directory, const std::filesystem::path& path) {
  const auto has_prefix = [](const std::filesystem::path& whole, const std::filesystem::path& prefix) {
    return !prefix.empty() && (whole / "").native().starts_with((prefix / "").native());
  };
  std::error_code error;  // A path that cannot be resolved is empty.
  return has_prefix(path, directory) || has_prefix(std::filesystem::weakly_canonical(path, error),
                                                   std::filesystem::weakly_canonical(directory, error));
}

// A directory of user files must not hold the daemon's own files, nor lie inside the store.
void check_file_directory(const TomlValue& value, const std::filesystem::path& directory, const NodeConfig& node) {
  const auto store_directory = node.state_directory / "bulk";
  if (contains_path(directory, store_directory) || contains_path(store_directory, directory) ||
      contains_path(directory, node.private_key_file)) {
    value.report_error("{:?} overlaps the store or holds the private key; use a directory of its own",
                       directory.string());
  }
}

void read_bulk(const TomlValue& value, Config& config) {
  const TomlTable table(value, {"max_bytes", "lifetime_s", "outbox_directory", "inbox_directory", "keep_sent_s"});
  config.bulk.max_bytes = table.find_value("max_bytes").get_integer(1, INT64_MAX).value_or(config.bulk.max_bytes);
  if (const auto seconds = table.find_value("lifetime_s").get_number(1, kMaxLifetimeSeconds)) {
    config.bulk.lifetime = from_seconds(*seconds);
  }
  if (const auto seconds = table.find_value("keep_sent_s").get_number(0, kMaxLifetimeSeconds)) {
    config.keep_sent_duration = from_seconds(*seconds);
  }
  const TomlValue inbox = table.find_value("inbox_directory");
  const std::optional<std::filesystem::path> inbox_path = inbox.get_path();
  config.is_inbox_explicit = inbox_path.has_value();
  config.inbox_directory = inbox_path.value_or(config.node.state_directory / "inbox");
  check_file_directory(inbox, config.inbox_directory, config.node);

  const TomlValue outbox = table.find_value("outbox_directory");
  config.outbox_directory = outbox.get_path().value_or("");
  if (config.outbox_directory.empty()) return;
  check_file_directory(outbox, config.outbox_directory, config.node);
  if (contains_path(config.outbox_directory, config.inbox_directory) ||
      contains_path(config.inbox_directory, config.outbox_directory)) {
    outbox.report_error("overlaps inbox_directory, so received files would be sent again; use a directory of its own");
  }
}

}  // namespace

Result<Config> read_config(TomlDocument& document, const std::optional<Key>& private_key) {
  const TomlTable root(document.get_root(), {"node", "link", "peer", "rule", "class", "bulk"});
  Config config;
  read_node(root.find_value("node"), private_key, /*reads_files=*/!private_key, config);
  read_links(root.find_value("link"), config);
  read_peers(root.find_value("peer"), config);
  config.engine.rules = read_rules(root.find_value("rule"));
  read_classes(root.find_value("class"), config.engine.classes);
  read_bulk(root.find_value("bulk"), config);
  return document.check_errors().map([&] { return std::move(config); });
}

Result<Config> load_config(const std::filesystem::path& path) {
  const Result<std::string> text = read_text_file(path);
  if (!text) return tl::unexpected(text.error());
  Result<Config> config =
      TomlDocument::parse(*text, path).and_then([](TomlDocument document) { return read_config(document); });
  if (config) {
    const std::string public_key = encode_key(derive_public_key(config->engine.private_key));
    config->digest = fmt::format("{:016x}", std::hash<std::string>()(*text + public_key + config->digest));
  }
  return config;
}

}  // namespace kestrel
