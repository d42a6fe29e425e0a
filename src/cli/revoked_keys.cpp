#include "cli/revoked_keys.hpp"

#include "base/strings.hpp"
#include "config/config.hpp"
#include "config/text_file.hpp"
#include "config/toml_reader.hpp"
#include "crypto/keys.hpp"

namespace kestrel {
namespace {

namespace filesystem = std::filesystem;

// A node's directory may have been renamed, or its key replaced, since the last run. Either identifies it.
struct NodeDirectory {
  std::string name;
  std::optional<Key> key;
  std::set<std::string> peer_names;
  std::set<Key> peer_keys;

  [[nodiscard]] bool lists_peer(const NodeDirectory& other) const {
    return peer_names.contains(other.name) || (other.key && peer_keys.contains(*other.key));
  }
};

std::vector<NodeDirectory> read_node_directories(const filesystem::path& output_directory) {
  std::vector<NodeDirectory> nodes;
  for (const std::string& name : list_node_directories(output_directory)) {
    auto document = TomlDocument::load(output_directory / name / filesystem::path(kDefaultConfigPath).filename());
    if (!document) continue;
    NodeDirectory& node = nodes.emplace_back(NodeDirectory{.name = name});
    if (const auto key = read_key_file(output_directory / name / kPublicKeyFileName)) node.key = *key;
    for (const TomlValue& value : TomlTable(document->get_root()).find_value("peer").list_items()) {
      const TomlTable peer(value);
      node.peer_names.insert(peer.find_value("name").get_string().value_or(""));
      if (const auto key = decode_key(peer.find_value("public_key").get_string().value_or(""))) {
        node.peer_keys.insert(*key);
      }
    }
  }
  return nodes;
}

// Each run lists a pair on both sides, so a node that one of its peers omits was not in the last run.
std::set<Key> find_unlisted_keys(const filesystem::path& output_directory) {
  const std::vector<NodeDirectory> nodes = read_node_directories(output_directory);
  std::set<Key> keys;
  for (const NodeDirectory& node : nodes) {
    const auto omits_node = [&](const NodeDirectory& peer) {
      // An old copy of the peer's directory proves nothing.
      const auto lists_node = [&](const NodeDirectory& copy) { return copy.key == peer.key && copy.lists_peer(node); };
      return node.lists_peer(peer) && !peer.lists_peer(node) && (!peer.key || std::ranges::none_of(nodes, lists_node));
    };
    if (node.key && std::ranges::any_of(nodes, omits_node)) keys.insert(*node.key);
  }
  return keys;
}

}  // namespace

std::vector<std::string> list_node_directories(const filesystem::path& output_directory) {
  std::vector<std::string> names;
  if (!filesystem::exists(output_directory)) return names;
  for (const auto& entry : filesystem::directory_iterator(output_directory)) {
    if (entry.is_directory() && filesystem::exists(entry.path() / kPublicKeyFileName)) {
      names.push_back(entry.path().filename());
    }
  }
  std::ranges::sort(names);
  return names;
}

Result<std::set<Key>> load_revoked_keys(const filesystem::path& output_directory) {
  const filesystem::path path = output_directory / kRevokedKeysFileName;
  return filesystem::exists(path) ? read_key_list(path) : find_unlisted_keys(output_directory);
}

Result<std::set<Key>> read_key_list(const filesystem::path& path) {
  const Result<std::string> text = read_text_file(path);
  if (!text) return tl::unexpected(text.error());
  std::set<Key> keys;
  std::string_view lines = *text;
  for (int line_number = 1; !lines.empty(); ++line_number) {
    const std::string_view line = take_field(lines, '\n');
    if (line.find_first_not_of(" \t\r") == std::string_view::npos) continue;
    const std::optional<Key> key = decode_key(line);
    if (!key) return make_error("{}:{}: expected one public key on each line", path.string(), line_number);
    keys.insert(*key);
  }
  return keys;
}

std::string format_key_list(const std::set<Key>& keys) {
  std::string text;
  for (const Key& key : keys) text += encode_key(key) + '\n';
  return text;
}

}  // namespace kestrel
