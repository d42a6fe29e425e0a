// [[peer]]
#include <algorithm>

#include "config/sections.hpp"
#include "config/values.hpp"
#include "crypto/keys.hpp"

namespace kestrel {
namespace {

constexpr std::size_t kMaxHostNameSize = 253;

// Rejects a numeric last label, so that a mistyped address such as "192.168.1.300" is not sent to a DNS server.
bool is_host_name(std::string_view text) {
  if (text.ends_with('.')) text.remove_suffix(1);
  const auto is_allowed = [](unsigned char character) {
    return std::isalnum(character) || character == '-' || character == '_' || character == '.';
  };
  return !text.empty() && text.size() <= kMaxHostNameSize && std::ranges::all_of(text, is_allowed) &&
         !text.starts_with('.') && text.find("..") == std::string_view::npos &&
         text.substr(text.rfind('.') + 1).find_first_not_of("0123456789") != std::string_view::npos;
}

std::optional<DnsEndpoint> parse_dns_endpoint(std::string_view text) {
  const std::string_view host = text.substr(0, text.find(':'));
  const auto endpoint = parse_endpoint_or_address(fmt::format("0.0.0.0{}", text.substr(host.size())), kDefaultUdpPort);
  if (!endpoint || !is_host_name(host)) return std::nullopt;
  return DnsEndpoint{.host = std::string(host), .port = endpoint->port};
}

class PeerReader {
 public:
  explicit PeerReader(Config& config) : config_(config), own_public_key_(derive_public_key(config.engine.private_key)) {
    for (const LinkSettings& link : config.engine.links) {
      links_.emplace(link.name, &link);
      link_names_.push_back(link.name);
    }
  }

  void read_peer(const TomlValue& value) {
    const TomlTable table(value, {"name", "public_key", "allowed_ips", "paths", "role", "replaced_keys"});
    PeerSettings& peer = config_.engine.peers.emplace_back();
    const TomlValue name = table.require_value("name", "\"post-1\"");
    if (const auto text = read_name(name)) {
      peer.name = *text;
      names_.add_value(*text, name, "give each peer its own name");
      if (*text == config_.engine.name) name.report_error("{:?} is this node's own name; remove this peer", *text);
    }
    read_public_key(table.require_value("public_key", "\"...\", from `kestrel pubkey` on the peer"), peer);
    read_replaced_keys(table.find_value("replaced_keys"), peer);
    peer.role = read_role(table.find_value("role"));
    const TomlValue allowed_ips = table.require_value("allowed_ips", "[\"10.99.0.1/32\"]");
    peer.allowed_ips = read_networks(allowed_ips);
    if (config_.node.mtu < kMinIpv6Mtu &&
        std::ranges::any_of(peer.allowed_ips, [](const IpPrefix& prefix) { return prefix.address.is_ipv6; })) {
      allowed_ips.report_error("has an IPv6 prefix; set node.mtu to at least {}", kMinIpv6Mtu);
    }
    if (peer.role == Role::kPost || peer.role == Role::kPilot) check_own_address(allowed_ips, peer);

    const TomlValue paths = table.find_value("paths");
    const auto items = paths.list_items();
    if (items.size() > kMaxConfiguredPathsPerPeer) {
      paths.report_error("has {} paths; keep at most {}", items.size(), kMaxConfiguredPathsPerPeer);
      return;
    }
    UniqueValues path_links;
    for (const TomlValue& item : items) read_path(item, peer, path_links);
  }

 private:
  // Without an address of its own, a gateway would lend its role to every node whose packets it forwards.
  void check_own_address(const TomlValue& value, const PeerSettings& peer) const {
    for (const IpPrefix& network : config_.node.addresses) {
      const auto covers_network = [&](const IpPrefix& prefix) {
        return prefix.length <= network.length && prefix.contains_address(network.address);
      };
      const auto is_inside_network = [&](const IpPrefix& prefix) {
        return prefix.length > network.length && network.contains_address(prefix.address);
      };
      const bool is_subnet = network.length < (network.address.is_ipv6 ? 128 : 32);
      if (is_subnet && std::ranges::any_of(peer.allowed_ips, covers_network) &&
          std::ranges::none_of(peer.allowed_ips, is_inside_network)) {
        value.report_error("covers other nodes, which would get this peer's role; add the peer's own overlay address");
      }
    }
  }

  void read_replaced_keys(const TomlValue& value, const PeerSettings& peer) {
    if (value.get_node() == nullptr) return;
    std::vector<Key>& keys = config_.bulk.replaced_keys[peer.public_key];
    for (const TomlValue& item : value.list_items()) {
      const auto text = item.get_string();
      if (const auto key = text ? decode_key(*text) : std::nullopt) {
        keys.push_back(*key);
      } else if (text) {
        item.report_error("is not 44 base64 characters; copy the public key that this name had before");
      }
    }
  }

  void read_public_key(const TomlValue& value, PeerSettings& peer) {
    const auto text = value.get_string();
    if (!text) return;
    const auto key = decode_key(*text);
    if (!key) {
      value.report_error("is not 44 base64 characters; copy the output of `kestrel pubkey` on the peer");
    } else if (!is_valid_public_key(*key)) {
      value.report_error(
          "is a low-order point, which is no node's key; copy the output of `kestrel pubkey` on the peer");
    } else if (*key == config_.engine.private_key) {
      value.report_error("is this node's private key; copy the output of `kestrel pubkey` on the peer");
    } else if (*key == own_public_key_) {
      value.report_error("is this node's own public key; copy the output of `kestrel pubkey` on the peer");
    } else {
      peer.public_key = *key;
      public_keys_.add_value(encode_key(*key), value, "give each node its own key from `kestrel genkey`");
    }
  }

  void read_path(const TomlValue& value, PeerSettings& peer, UniqueValues& path_links) {
    const TomlTable table(value, {"link", "endpoint"});
    const TomlValue link_value = table.require_value("link", "\"NAME\"");
    const auto link_name = link_value.get_string();
    if (!link_name) return;
    const auto entry = links_.find(*link_name);
    if (entry == links_.end()) {
      link_value.report_error("no [[link]] is named {:?}; {}", *link_name,
                              suggest_alternative(*link_name, link_names_));
      return;
    }
    if (!path_links.add_value(*link_name, link_value, "keep one path to a peer on each link")) return;
    const LinkSettings& link = *entry->second;
    peer.paths.push_back({.link_name = link.name});
    if (link.type == LinkType::kUdp) read_endpoint(table.require_value("endpoint", "\"192.168.10.1:7470\""), peer);
    if (link.type != LinkType::kSerial) return;
    table.reject_keys({"endpoint"}, "a path on a serial link has no endpoint");
    if (!link.is_multipoint) {
      serial_links_.add_value(link.name, link_value, "set multipoint = true on a radio that reaches several peers");
    }
  }

  // Applies to the last path of the last peer.
  void read_endpoint(const TomlValue& value, PeerSettings& peer) {
    const auto endpoint = read_remote_endpoint(value);
    if (!endpoint) return;
    if (const auto* name = std::get_if<DnsEndpoint>(&*endpoint)) {
      config_.dns_endpoints.push_back({config_.engine.peers.size() - 1, peer.paths.size() - 1, name->host, name->port});
    } else {
      peer.paths.back().endpoint = std::get<Endpoint>(*endpoint);
    }
  }

  Config& config_;
  Key own_public_key_;
  std::unordered_map<std::string_view, const LinkSettings*> links_;
  std::vector<std::string_view> link_names_;
  UniqueValues names_;
  UniqueValues public_keys_;
  UniqueValues serial_links_;
};

}  // namespace

std::optional<std::variant<Endpoint, DnsEndpoint>> read_remote_endpoint(const TomlValue& value) {
  const auto text = value.get_string();
  if (!text) return std::nullopt;
  if (const auto endpoint = parse_endpoint_or_address(*text, kDefaultUdpPort)) return *endpoint;
  if (auto endpoint = parse_dns_endpoint(*text)) return std::move(*endpoint);
  value.report_error(
      "{:?} is not an endpoint; write one like \"192.168.10.1:7470\", \"[fd00::1]:7470\" or "
      "\"post.example.org:7470\"",
      *text);
  return std::nullopt;
}

void read_peers(const TomlValue& value, Config& config) {
  PeerReader reader(config);
  for (const TomlValue& item : value.list_items()) reader.read_peer(item);
}

}  // namespace kestrel
