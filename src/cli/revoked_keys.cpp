#include "cli/revoked_keys.hpp"

#include <map>

#include "base/strings.hpp"
#include "config/config.hpp"
#include "config/text_file.hpp"
#include "config/toml_reader.hpp"
#include "crypto/keys.hpp"

namespace kestrel {
namespace {

namespace filesystem = std::filesystem;

std::set<std::string> list_peer_names(TomlDocument& document) {
  std::set<std::string> names;
  for (const TomlValue& peer : TomlTable(document.get_root()).find_value("peer").list_items()) {
    names.insert(TomlTable(peer).find_value("name").get_string().value_or(""));
  }
  return names;
}

// Each run lists a pair on both sides, so a node that one of its peers omits was not in the last run.
std::set<Key> find_unlisted_keys(const filesystem::path& output_directory) {
  std::map<std::string, std::set<std::string>> peers_by_node;
  for (const std::string& name : list_node_directories(output_directory)) {
    auto document = TomlDocument::load(output_directory / name / filesystem::path(kDefaultConfigPath).filename());
    if (document) peers_by_node[name] = list_peer_names(*document);
  }
  std::set<Key> keys;
  for (const auto& node : peers_by_node) {
    const bool is_omitted = std::ranges::any_of(node.second, [&](const std::string& peer) {
      const auto entry = peers_by_node.find(peer);
      return entry != peers_by_node.end() && !entry->second.contains(node.first);
    });
    const auto key = read_key_file(output_directory / node.first / kPublicKeyFileName);
    if (key && is_omitted) keys.insert(*key);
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
  if (!filesystem::exists(path)) return find_unlisted_keys(output_directory);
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

std::string format_revoked_keys(const std::set<Key>& keys) {
  std::string text;
  for (const Key& key : keys) text += encode_key(key) + '\n';
  return text;
}

}  // namespace kestrel
