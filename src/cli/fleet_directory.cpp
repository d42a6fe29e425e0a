#include "cli/fleet_directory.hpp"

#include <map>

#include "config/text_file.hpp"
#include "config/toml_reader.hpp"

namespace kestrel {
namespace {

namespace filesystem = std::filesystem;

constexpr std::string_view kPublicKeyFileName = "public.key";

filesystem::path get_config_path(const filesystem::path& node_directory) {
  return node_directory / filesystem::path(kDefaultConfigPath).filename();
}

std::set<std::string> list_static_peers(const filesystem::path& config_path) {
  std::set<std::string> names;
  if (auto document = TomlDocument::load(config_path)) {
    for (const TomlValue& peer : TomlTable(document->get_root()).find_value("peer").list_items()) {
      names.insert(TomlTable(peer).find_value("name").get_string().value_or(""));
    }
  }
  return names;
}

}  // namespace

std::vector<std::string> FleetDirectory::list_node_names() const {
  std::vector<std::string> names;
  if (!filesystem::exists(directory_)) return names;
  for (const auto& entry : filesystem::directory_iterator(directory_)) {
    if (entry.is_directory() && filesystem::exists(entry.path() / kPublicKeyFileName)) {
      names.push_back(entry.path().filename());
    }
  }
  std::ranges::sort(names);
  return names;
}

// Version 0.1.0 wrote no roster. It listed peers on both sides, so a node was revoked if one of its peers omits it.
std::set<Key> FleetDirectory::list_unlisted_keys() const {
  std::map<std::string, std::set<std::string>> peers_by_node;
  for (const std::string& name : list_node_names()) {
    const filesystem::path path = get_config_path(directory_ / name);
    if (read_text_file(path).value_or("").starts_with(kGeneratedHeader)) peers_by_node[name] = list_static_peers(path);
  }
  std::set<Key> keys;
  for (const auto& [name, peers] : peers_by_node) {
    // The omission counts only if the peer's file is the newer, because a revoked node's file omits every later node.
    const bool is_omitted = std::ranges::any_of(peers, [&, &own_name = name](const std::string& peer) {
      const auto entry = peers_by_node.find(peer);
      return entry != peers_by_node.end() && !entry->second.contains(own_name) &&
             filesystem::last_write_time(get_config_path(directory_ / peer)) >=
                 filesystem::last_write_time(get_config_path(directory_ / own_name));
    });
    if (const auto key = read_key_file(directory_ / name / kPublicKeyFileName); key && is_omitted) keys.insert(*key);
  }
  return keys;
}

Result<FleetSigner> FleetDirectory::create_signer(const filesystem::path& operator_key_path) {
  FleetSigner signer{.get_public_key = [this](const std::string& name) { return get_public_key(name); }};
  const filesystem::path roster_path = directory_ / kRosterFileName;
  const std::vector<std::string> names = list_node_names();
  const bool has_roster = filesystem::exists(roster_path);
  for (const std::string& name : has_roster ? std::vector<std::string>() : names) {
    if (!filesystem::exists(directory_ / name / kRosterFileName)) continue;
    return make_error("{:?} is missing, and it holds the revoked keys; copy the newest one from a node's directory",
                      roster_path.string());
  }
  if (has_roster || filesystem::exists(operator_key_path)) {
    const Result<Key> secret = read_key_file(operator_key_path);
    if (!secret) return make_error("{}; pass the operator's key with --operator-key", secret.error().message);
    signer.operator_secret = *secret;
  } else {
    signer.operator_secret = generate_private_key(random_);
    files_.push_back(
        {operator_key_path, encode_key(signer.operator_secret) + "\n", kPrivateFileMode, ExistingFile::kFail});
  }
  if (has_roster) {
    const Result<RosterPointer> roster = load_roster(roster_path, std::nullopt);
    if (!roster) return tl::unexpected(roster.error());
    if ((*roster)->operator_key != OperatorKeys(signer.operator_secret).signing_key.get_public_key()) {
      return make_error("{:?} did not sign {:?}; pass that operator's key with --operator-key",
                        operator_key_path.string(), roster_path.string());
    }
    signer.previous_roster = *roster;
    revoked_keys_ = (*roster)->revoked_keys;
    for (const RosterNode& node : (*roster)->nodes) signer.issued_keys.insert(node.public_key);
  } else {
    revoked_keys_ = list_unlisted_keys();
    for (const std::string& name : names) {
      const auto key = read_key_file(directory_ / name / kPublicKeyFileName);
      if (key && filesystem::exists(get_config_path(directory_ / name))) signer.issued_keys.insert(*key);
    }
  }
  signer.revoked_keys = revoked_keys_;
  return signer;
}

// A node whose private key was moved to the vehicle is known by its public key. A revoked key is replaced.
Result<Key> FleetDirectory::get_public_key(const std::string& name) {
  const auto private_path = directory_ / name / kPrivateKeyFileName;
  const auto public_path = directory_ / name / kPublicKeyFileName;
  const bool has_private_key = filesystem::exists(private_path);
  if (has_private_key || filesystem::exists(public_path)) {
    Result<Key> key = has_private_key ? read_key_file(private_path).map(derive_public_key) : read_key_file(public_path);
    if (!key || !revoked_keys_.contains(*key)) return key;
  }
  const Key private_key = generate_private_key(random_);
  files_.push_back({private_path, encode_key(private_key) + "\n", kPrivateFileMode,
                    has_private_key ? ExistingFile::kReplace : ExistingFile::kFail});
  changes_.new_keys.push_back(name);
  return derive_public_key(private_key);
}

void FleetDirectory::add_file(const filesystem::path& path, const std::string& text) {
  if (read_text_file(path).value_or("") != text) files_.push_back({path, text});
}

Result<FleetChanges> FleetDirectory::write_fleet(const GeneratedFleet& fleet) {
  const Roster& roster = *fleet.roster;
  add_file(directory_ / kRosterFileName, roster.text);
  for (const NodeConfigText& config : fleet.configs) {
    const filesystem::path node_directory = directory_ / config.name;
    const Key& public_key = roster.find_node(config.name)->public_key;
    const filesystem::path path = get_config_path(node_directory);
    const Result<std::string> old_text =
        filesystem::exists(path) ? read_text_file(path) : std::string(kGeneratedHeader);
    if (!old_text) return tl::unexpected(old_text.error());
    if (!old_text->starts_with(kGeneratedHeader)) {
      return make_error("{:?} was not generated by this command; move it away, or pass another --output",
                        path.string());
    }
    if (*old_text != config.text || read_key_file(node_directory / kPublicKeyFileName).value_or(Key{}) != public_key) {
      changes_.changed_configs.push_back(config.name);
    }
    add_file(node_directory / kPublicKeyFileName, encode_key(public_key) + "\n");
    add_file(path, config.text);
  }
  for (const PendingFile& file : files_) {
    if (auto result = write_file(file.path, file.text, file.mode, file.existing_file); !result) {
      return tl::unexpected(result.error());
    }
  }
  // The copies are not in `files_`, because together they grow with the square of the node count.
  for (const RosterNode& node : roster.nodes) {
    const filesystem::path path = directory_ / node.name / kRosterFileName;
    if (read_text_file(path).value_or("") == roster.text) continue;
    if (auto result = write_file(path, roster.text, kPublicFileMode, ExistingFile::kReplace); !result) {
      return tl::unexpected(result.error());
    }
  }
  changes_.revoked_nodes = list_node_names();
  std::erase_if(changes_.revoked_nodes, [&](const std::string& name) { return roster.find_node(name) != nullptr; });
  return changes_;
}

}  // namespace kestrel
