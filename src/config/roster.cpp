#include "config/roster.hpp"

#include "config/fleet_nodes.hpp"
#include "config/sections.hpp"
#include "config/text_file.hpp"
#include "crypto/keys.hpp"
#include "fleet/document.hpp"

namespace kestrel {
namespace {

constexpr std::string_view kRosterDomain = "kestrel roster";
constexpr std::string_view kSignaturePrefix = "signature = \"";
constexpr std::size_t kEncodedKeySize = 44;

// The line holds each half of the signature in the encoding of a key.
std::optional<Signature> parse_signature_line(std::string_view line) {
  if (!line.starts_with(kSignaturePrefix) || !line.ends_with('"')) return std::nullopt;
  line.remove_prefix(kSignaturePrefix.size());
  if (line.size() != 2 * kEncodedKeySize + 1) return std::nullopt;
  Signature signature{};
  for (std::size_t index = 0; index < 2; ++index) {
    const auto half = decode_key(line.substr(index * kEncodedKeySize, kEncodedKeySize));
    if (!half) return std::nullopt;
    copy_bytes(*half, std::span(signature).subspan(index * sizeof(Key)));
  }
  return signature;
}

Result<Roster> read_roster(TomlDocument& document) {
  const TomlTable root(document.get_root());
  const TomlTable table(root.require_value("roster", "{...}"));
  const auto require_key = [](const TomlTable& parent, std::string_view name) {
    return read_key_value(parent.require_value(name, "\"...\"")).value_or(Key{});
  };
  Roster roster{
      .version = static_cast<std::uint64_t>(table.require_value("version", "1").get_integer(1, INT64_MAX).value_or(0)),
      .operator_key = require_key(table, "operator_key"),
      .agreement_key = require_key(table, "agreement_key")};
  for (const TomlValue& item : table.find_value("revoked_keys").list_items()) {
    if (const auto key = read_key_value(item)) roster.revoked_keys.insert(*key);
  }
  const TomlTable public_keys(table.find_value("public_keys"));
  const TomlTable signing_keys(table.find_value("signing_keys"));
  for (NodeTable& node : read_fleet_nodes(root)) {
    RosterNode& member = roster.nodes.emplace_back(std::move(node.member));
    member.public_key = require_key(public_keys, member.name);
    if (member.is_operator) member.signing_key = require_key(signing_keys, member.name);
  }
  return document.check_errors().map([&] { return std::move(roster); });
}

template <typename Predicate>
void remove_peers(Config& config, Predicate is_removed) {
  std::vector<PeerSettings> peers;
  std::vector<std::optional<std::size_t>> new_indexes;
  for (PeerSettings& peer : config.engine.peers) {
    new_indexes.push_back(is_removed(new_indexes.size(), peer) ? std::nullopt : std::optional(peers.size()));
    if (new_indexes.back()) peers.push_back(std::move(peer));
  }
  config.engine.peers = std::move(peers);
  std::erase_if(config.dns_endpoints, [&](const DnsEndpoint& endpoint) { return !new_indexes[endpoint.peer_index]; });
  for (DnsEndpoint& endpoint : config.dns_endpoints) endpoint.peer_index = *new_indexes[endpoint.peer_index];
}

void rebuild_peers(Config& config) {
  RosterConfig& state = config.roster;
  const Roster* roster = state.current.get();
  remove_peers(config, [&](std::size_t index, const PeerSettings& peer) {
    return index >= state.static_peer_count || state.revoked_keys.contains(peer.public_key) ||
           (roster && roster->find_node(peer.name) != roster->find_node(peer.public_key));
  });
  state.static_peer_count = config.engine.peers.size();
  const RosterNode* node = roster ? roster->find_node(derive_public_key(config.engine.private_key)) : nullptr;
  // A path that this node's own links cannot take is left out, because the rest of the roster must still apply.
  if (node) static_cast<void>(add_roster_peers(*roster, *node, config));
}

std::set<Key> load_revoked_keys(const std::filesystem::path& path) {
  std::set<Key> keys;
  const std::string text = read_text_file(path).value_or("");
  for (std::string_view rest = text; !rest.empty();) {
    if (const auto key = decode_key(take_field(rest, '\n'))) keys.insert(*key);
  }
  return keys;
}

}  // namespace

std::string sign_roster(std::string_view body, const SigningKey& key) {
  const Signature signature = key.sign_message(kRosterDomain, to_bytes(body));
  std::array<Key, 2> halves{};
  std::memcpy(halves.data(), signature.data(), signature.size());
  return fmt::format("{}{}{}\"\n{}", kSignaturePrefix, encode_key(halves[0]), encode_key(halves[1]), body);
}

Result<RosterPointer> parse_roster(std::string text, const std::filesystem::path& path,
                                   const std::optional<Key>& operator_key) {
  std::erase(text, '\r');
  text.erase(text.find_last_not_of('\n') + 1);
  text += '\n';
  std::string_view body = text;
  const std::optional<Signature> signature = parse_signature_line(take_field(body, '\n'));
  if (!signature) return make_error("{:?} is not signed; use the roster that `kestrel fleet` wrote", path.string());
  const auto check_signature = [&](const Key& key) -> Result<> {
    if (verify_signature(key, kRosterDomain, to_bytes(body), *signature)) return {};
    return make_error(
        "{:?} was edited, or is not signed by operator_key {}; edit the fleet file, and run `kestrel fleet` with that "
        "operator's key",
        path.string(), encode_key(key));
  };
  if (const Result<> result = operator_key ? check_signature(*operator_key) : Result<>(); !result) {
    return tl::unexpected(result.error());
  }
  Result<Roster> roster =
      TomlDocument::parse(text, path).and_then([](TomlDocument document) { return read_roster(document); });
  if (!roster) return tl::unexpected(roster.error());
  if (roster->operator_key != operator_key) {
    if (const Result<> result = check_signature(roster->operator_key); !result) return tl::unexpected(result.error());
  }
  roster->text = std::move(text);
  return std::make_shared<const Roster>(std::move(*roster));
}

Result<RosterPointer> load_roster(const std::filesystem::path& path, const std::optional<Key>& operator_key) {
  return read_text_file(path, 2 * kMaxRosterSize).and_then([&](std::string text) {
    return parse_roster(std::move(text), path, operator_key);
  });
}

Result<> add_roster_peers(const Roster& roster, const RosterNode& node, Config& config) {
  std::vector<PeerSettings>& peers = config.engine.peers;
  std::map<std::string_view, const LinkSettings*> links;
  for (const LinkSettings& link : config.engine.links) links.emplace(link.name, &link);
  std::set<std::string> reserved_names = {config.engine.name};
  std::map<std::string, std::string> first_peers_by_link;
  for (const PeerSettings& peer : peers) {
    reserved_names.insert(peer.name);
    for (const PathSettings& path : peer.paths) first_peers_by_link.emplace(path.link_name, peer.name);
  }
  const auto add_path = [&](const RosterLink& remote, const LinkSettings& local) -> Result<> {
    PeerSettings& peer = peers.back();
    if (remote.is_serial != (local.type == LinkType::kSerial)) {
      return make_error("link {:?} has another type on {:?}; give each type its own name", local.name, peer.name);
    }
    if (peer.paths.size() == kMaxConfiguredPathsPerPeer) {
      return make_error("shares over {} links with {:?}; use fewer", kMaxConfiguredPathsPerPeer, peer.name);
    }
    if (remote.is_serial && !local.is_multipoint && !first_peers_by_link.emplace(local.name, peer.name).second) {
      return make_error(
          "link {:?} reaches both {:?} and {:?}; name each pair's radios differently, or set multipoint = true",
          local.name, first_peers_by_link.at(local.name), peer.name);
    }
    if (!remote.host.empty()) {
      config.dns_endpoints.push_back({peers.size() - 1, peer.paths.size(), remote.host, remote.host_port});
    }
    peer.paths.push_back({local.name, remote.endpoint});
    return {};
  };
  Result<> first_result;
  for (const RosterNode& member : roster.nodes) {
    if (!roster.are_peers(node, member) || reserved_names.contains(member.name) ||
        config.roster.revoked_keys.contains(member.public_key)) {
      continue;
    }
    peers.push_back({member.name, member.public_key, member.allowed_ips});
    for (const RosterLink& remote : member.links) {
      const auto local = links.find(remote.name);
      if (local == links.end()) continue;
      if (Result<> result = add_path(remote, *local->second); first_result) first_result = std::move(result);
    }
  }
  return first_result;
}

void apply_roster(const RosterPointer& roster, Config& config) {
  RosterConfig& state = config.roster;
  state.revoked_keys.insert(roster->revoked_keys.begin(), roster->revoked_keys.end());
  if (!state.current ||
      make_document_id(roster->version, roster->text) > make_document_id(state.current->version, state.current->text)) {
    state.current = roster;
  }
  rebuild_peers(config);
}

void inherit_roster(const RosterConfig& running, Config& config) {
  config.roster.revoked_keys.insert(running.revoked_keys.begin(), running.revoked_keys.end());
  if (running.current && running.operator_key == config.roster.operator_key) {
    apply_roster(running.current, config);
  } else {
    rebuild_peers(config);
  }
}

void read_roster_table(const TomlValue& value, bool reads_files, Config& config) {
  RosterConfig& state = config.roster;
  state.static_peer_count = config.engine.peers.size();
  const TomlTable table(value, {"operator_key", "file"});
  if (table.is_present()) {
    state.operator_key = read_key_value(table.require_value("operator_key", "\"...\", which `kestrel fleet` prints"));
  }
  const TomlValue file = table.find_value("file");
  const std::optional<std::filesystem::path> path = file.get_path();
  if (!reads_files) return;
  const std::filesystem::path directory = get_fleet_directory(config.node.state_directory);
  state.revoked_keys = load_revoked_keys(directory / kRevokedKeysFileName);
  if (!state.revoked_keys.empty()) rebuild_peers(config);
  if (!state.operator_key) return;
  // Peers replace a stored roster that is missing or damaged.
  if (const auto stored = load_roster(directory / kRosterFileName, state.operator_key)) apply_roster(*stored, config);
  if (!path) return;
  if (const auto roster = load_roster(*path, state.operator_key)) {
    apply_roster(*roster, config);
  } else if (!state.current) {
    file.report_error("{}", roster.error().message);
  }
}

}  // namespace kestrel
