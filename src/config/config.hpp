// A node's validated configuration. docs/configuration.md describes the file.
#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/address.hpp"
#include "base/result.hpp"
#include "base/shard.hpp"
#include "bulk/settings.hpp"
#include "engine/settings.hpp"

namespace kestrel {

inline constexpr std::uint16_t kDefaultUdpPort = 7470;
inline constexpr std::string_view kDefaultConfigPath = "/etc/kestrel/kestrel.toml";
inline constexpr std::string_view kDefaultControlSocket = "/run/kestrel/kestrel.sock";

// The keys of [node] that the engine does not need.
struct NodeConfig {
  std::vector<IpPrefix> addresses;  // Of the TUN device. Never empty.
  std::string interface = "kestrel0";
  std::size_t mtu = kDefaultTunMtu;
  std::filesystem::path private_key_file;
  std::filesystem::path state_directory = "/var/lib/kestrel";
  std::filesystem::path control_socket = kDefaultControlSocket;
  // Shows the fleet's health in a browser. Off by default, because every local user can connect to a TCP port. Turn it
  // on at a command post; see journal/http-server.md.
  std::optional<Endpoint> dashboard;
  std::string lan_interface;               // The multicast groups extend to this Ethernet interface. Empty: none.
  std::optional<std::size_t> shard_count;  // Of the data plane. Unset: chosen at the start.

  bool operator==(const NodeConfig&) const = default;
};

// How to open a link.
struct LinkConfig {
  std::string name;
  LinkType type = LinkType::kUdp;
  // UDP only.
  std::string interface;  // Empty: the socket is not bound to an interface.
  std::uint16_t port = kDefaultUdpPort;
  std::optional<IpAddress> gateway;  // The next hop of this link's own default route. Requires `interface`.
  bool marks_dscp = true;
  // Serial only.
  std::filesystem::path device;
  std::uint32_t baud = 0;

  bool operator==(const LinkConfig&) const = default;
};

// A path whose endpoint is a DNS name. Config::engine.peers[peer_index].paths[path_index].endpoint is unset.
struct DnsEndpoint {
  std::size_t peer_index = 0;
  std::size_t path_index = 0;
  std::string host;
  std::uint16_t port = 0;

  bool operator==(const DnsEndpoint&) const = default;
};

// An entry of a link's `posts` that is a DNS name. Config::engine.links[link_index].post_endpoints lacks it.
struct DnsPost {
  std::size_t link_index = 0;
  std::string host;
  std::uint16_t port = 0;

  bool operator==(const DnsPost&) const = default;
};

// Every file path is absolute.
struct Config {
  NodeConfig node;
  std::vector<LinkConfig> links;  // In the order of engine.links.
  std::vector<DnsEndpoint> dns_endpoints;
  std::vector<DnsPost> dns_posts;
  EngineSettings engine;
  BulkSettings bulk;
  std::string digest;  // Of the file's text, the node's public key, and its certificate, authorities and policy_file.
  // The keys that keep an earlier file's values until the daemon restarts.
  std::vector<std::string_view> deferred_keys;
  // Files placed here are sent without a client. Off (empty) by default, because whoever can write to the directory
  // can send. Set it where a logger only writes files; see journal/http-server.md.
  std::filesystem::path outbox_directory;
  std::optional<Duration> keep_sent_duration;  // Of the files that the outbox has sent.
  std::filesystem::path inbox_directory;       // Receives files. Never empty.
  bool is_inbox_explicit = false;              // Otherwise it follows state_directory.
};

// Reads the file and the private key that it names. An error has one line for each problem, in the form
// "FILE:LINE: KEY: problem; remedy". Touches no device, socket or DNS server.
Result<Config> load_config(const std::filesystem::path& path);

}  // namespace kestrel
