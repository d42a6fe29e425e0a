#include <map>

#include "base/file_output.hpp"
#include "cli/command.hpp"
#include "cli/diagnosis.hpp"
#include "cli/fleet_authority.hpp"
#include "cli/revoked_keys.hpp"
#include "config/fleet.hpp"
#include "config/text_file.hpp"
#include "config/toml_reader.hpp"
#include "crypto/keys.hpp"

namespace kestrel {
namespace {

namespace filesystem = std::filesystem;

struct PendingFile {
  filesystem::path path;
  std::string text;
  mode_t mode = kPublicFileMode;
  ExistingFile existing_file = ExistingFile::kReplace;
};

// Returns none for a damaged file.
std::vector<std::string> list_node_addresses(Result<TomlDocument> config) {
  std::vector<std::string> addresses;
  if (!config) return addresses;
  const TomlValue node = TomlTable(config->get_root()).find_value("node");
  for (const TomlValue& address : TomlTable(node).find_value("address").list_items()) {
    addresses.push_back(address.get_string().value_or(""));
  }
  return addresses;
}

// Returns the nodes whose configuration from the last run has no certificate.
std::set<std::string> list_uncertified_names(const filesystem::path& directory) {
  std::set<std::string> names;
  for (const std::string& name : list_node_directories(directory)) {
    const Result<std::string> text = read_text_file(directory / name / filesystem::path(kDefaultConfigPath).filename());
    if (text && text->find("\ncertificate_file = ") == std::string::npos) names.insert(name);
  }
  return names;
}

// Collects the files, so that nothing is written unless the whole fleet is valid.
class FleetOutput {
 public:
  FleetOutput(filesystem::path directory, std::set<Key> revoked_keys, FleetAuthority& authority)
      : directory_(std::move(directory)), revoked_keys_(std::move(revoked_keys)), authority_(authority) {}

  // Replaces a revoked key, unless the fleet file lists it.
  Result<Key> get_public_key(const std::string& name, const std::optional<Key>& listed_key) {
    const auto private_path = directory_ / name / kPrivateKeyFileName;
    const auto public_path = directory_ / name / kPublicKeyFileName;
    Result<std::optional<Key>> key = find_public_key(name);
    if (!key) return tl::unexpected(key.error());
    std::optional<Key>& public_key = *key;
    if (listed_key) {
      if (is_revoked(*listed_key)) {
        return make_error("the public_key of {:?} is revoked; make a new key on the node", name);
      }
      if (public_key != listed_key && filesystem::exists(private_path)) {
        return make_error("{:?} is not the key of the node's public_key; delete it, or remove public_key",
                          private_path.string());
      }
      public_key = listed_key;
    } else if (!public_key || is_revoked(*public_key)) {
      const Key private_key = generate_private_key(random_);
      files_.push_back({private_path, encode_key(private_key) + "\n", kPrivateFileMode,
                        public_key ? ExistingFile::kReplace : ExistingFile::kFail});
      created_.push_back(name);
      if (public_key || !filesystem::exists(directory_ / name)) new_names_.insert(name);
      public_key = derive_public_key(private_key);
    }
    if (read_key_file(public_path).value_or(Key{}) != *public_key) {
      files_.push_back({public_path, encode_key(*public_key) + "\n"});
      rekeyed_.insert(name);
    }
    listed_keys_.insert(*public_key);
    return *public_key;
  }

  // Call after get_public_key for every node.
  std::optional<std::vector<Key>> select_replaced_keys(const Member& member, std::optional<bool> is_spare) {
    std::optional<std::vector<Key>> keys = authority_.select_replaced_keys(member, is_spare, listed_keys_);
    if (!is_spare && keys && keys->empty() && authority_.takes_vacated_name(member, listed_keys_)) {
      succession_warnings_.push_back(
          fmt::format("{:?} gets no data that waits for the removed node of that name; if it replaces that node, set "
                      "spare = true for one run",
                      member.name));
    }
    return keys;
  }

  // Call after revoke_removed_nodes, and before add_config.
  Result<> add_certificates(const GeneratedFleet& fleet) {
    if (auto result = authority_.revoke_keys(revoked_keys_, listed_keys_); !result) return result;
    for (const NodeConfigText& config : fleet.configs) {
      const auto files = authority_.make_node_files(directory_ / config.name, config.certificate_fields);
      if (!files) return tl::unexpected(files.error());
      for (const auto& [path, text] : *files) {
        auto old_text = read_text_file(path);
        if (old_text) std::erase(*old_text, '\r');
        if (old_text && *old_text == text) continue;
        files_.push_back({path, text});
        rekeyed_.insert(config.name);
      }
    }
    return {};
  }

  void add_node(const NodeConfigText& config) {
    names_.insert(config.name);
    if (!new_names_.contains(config.name)) return;
    for (std::string& address : list_node_addresses(TomlDocument::parse(config.text, get_config_path(config.name)))) {
      new_names_by_address_[std::move(address)] = config.name;
    }
  }

  Result<> add_config(NodeConfigText config) {
    const auto path = get_config_path(config.name);
    if (filesystem::exists(path)) {
      auto old_text = read_text_file(path);
      if (!old_text) return tl::unexpected(old_text.error());
      std::erase(*old_text, '\r');
      if (*old_text == config.text && !rekeyed_.contains(config.name)) return {};
      if (!old_text->starts_with(kGeneratedHeader)) {
        return make_error("{:?} was not generated by this command; move it away, or pass another --output",
                          path.string());
      }
    }
    changed_.push_back(config.name);
    files_.push_back({path, std::move(config.text)});
    return {};
  }

  Result<> revoke_removed_nodes() {
    for (const std::string& name : list_node_directories(directory_)) {
      if (names_.contains(name)) continue;
      const Result<std::optional<Key>> key = find_public_key(name);
      if (!key) return tl::unexpected(key.error());
      // The directory is a copy of a listed node's.
      if (*key && listed_keys_.contains(**key)) continue;
      if (*key && revoked_keys_.insert(**key).second) {
        if (auto result = check_address_reuse(name); !result) return result;
      }
      removed_.push_back(name);
    }
    // This file goes first, so that an interrupted run forgets no revocation.
    files_.insert(files_.begin(), {directory_ / kRevokedKeysFileName, format_key_list(revoked_keys_)});
    return {};
  }

  [[nodiscard]] Result<> write_files() const {
    for (const PendingFile& file : files_) {
      if (auto result = write_file(file.path, file.text, file.mode, file.existing_file); !result) {
        return make_error("{}\nafter a successful run, also deploy the nodes that this run may have changed: {}",
                          result.error().message, format_names(changed_, changed_.size()));
      }
    }
    return {};
  }

  void print_summary(const CommandContext& context, std::vector<std::string> warnings) const {
    std::ranges::copy(succession_warnings_, std::back_inserter(warnings));
    std::string text = fmt::format("{} in {:?}", format_count(names_.size(), "node"), directory_.string());
    const auto add_line = [&](std::string_view label, const std::vector<std::string>& names) {
      if (!names.empty()) text += fmt::format("\n{}: {}", label, escape_text(format_names(names, names.size())));
    };
    add_line("new keys", created_);
    add_line("changed; copy each node's directory to its /etc/kestrel and reload kestreld", changed_);
    add_line("not in the fleet file, so revoked; their directories are kept", removed_);
    const std::optional<filesystem::path> policy_path = authority_.find_new_policy();
    if (policy_path) {
      text += fmt::format("\nto revoke at once on every node, run `kestrel policy apply` on any one with {:?}",
                          policy_path->string());
    }
    context.print_result({{"node_count", names_.size()},
                          {"new_keys", created_},
                          {"changed", changed_},
                          {"revoked", removed_},
                          {"new_policy_file", policy_path ? Json(policy_path->string()) : Json()},
                          {"warnings", warnings}},
                         text + format_warnings(warnings));
  }

 private:
  [[nodiscard]] bool is_revoked(const Key& key) const {
    return revoked_keys_.contains(key) || authority_.is_revoked(key);
  }

  [[nodiscard]] filesystem::path get_config_path(const std::string& name) const {
    return directory_ / name / filesystem::path(kDefaultConfigPath).filename();
  }

  // A renamed node must keep its key, by which peers find its messages. The replacement of a stolen one must not.
  [[nodiscard]] Result<> check_address_reuse(const std::string& removed_name) const {
    for (const std::string& address : list_node_addresses(TomlDocument::load(get_config_path(removed_name)))) {
      const auto entry = new_names_by_address_.find(address);
      if (entry == new_names_by_address_.end()) continue;
      return make_error(
          "the new node {0:?} has the address of the removed node {1:?}; nothing was written\n"
          "if it is the same node, delete any {2:?} and rename {3:?} to {2:?}, so that it keeps its key and messages\n"
          "if it is another node, make {2:?} an empty directory",
          entry->second, removed_name, (directory_ / entry->second).string(), (directory_ / removed_name).string());
    }
    return {};
  }

  // A node whose private key was moved to the vehicle is known by its public key.
  [[nodiscard]] Result<std::optional<Key>> find_public_key(const std::string& name) const {
    const auto private_path = directory_ / name / kPrivateKeyFileName;
    const auto public_path = directory_ / name / kPublicKeyFileName;
    if (filesystem::exists(private_path)) return read_key_file(private_path).map(derive_public_key);
    if (filesystem::exists(public_path)) return read_key_file(public_path);
    return std::nullopt;
  }

  filesystem::path directory_;
  std::set<Key> revoked_keys_;
  FleetAuthority& authority_;
  std::set<Key> listed_keys_;
  std::set<std::string> new_names_;  // They have no directory, or only a retired node's.
  std::map<std::string, std::string> new_names_by_address_;
  SystemRandom random_;
  std::vector<PendingFile> files_;
  std::set<std::string> names_;
  std::vector<std::string> created_;
  std::set<std::string> rekeyed_;  // A file beside their configuration has changed.
  std::vector<std::string> changed_;
  std::vector<std::string> removed_;
  std::vector<std::string> succession_warnings_;
};

Result<int> write_fleet(const CommandContext& context, const filesystem::path& fleet_path,
                        const filesystem::path& directory, const std::string& authority_directory) {
  Result<std::set<Key>> revoked_keys = load_revoked_keys(directory);
  if (!revoked_keys) return tl::unexpected(revoked_keys.error());
  FleetAuthority authority(directory, authority_directory);
  if (const Result<> result = authority.open_directory(); !result) return tl::unexpected(result.error());
  FleetOutput output(directory, std::move(*revoked_keys), authority);
  auto fleet =
      generate_fleet(fleet_path, std::bind_front(&FleetOutput::get_public_key, &output),
                     std::bind_front(&FleetOutput::select_replaced_keys, &output), list_uncertified_names(directory));
  if (!fleet) return tl::unexpected(fleet.error());
  for (const NodeConfigText& config : fleet->configs) output.add_node(config);
  Result<> result = output.revoke_removed_nodes();
  if (result && fleet->has_certificates) result = output.add_certificates(*fleet);
  for (NodeConfigText& config : fleet->configs) {
    if (result) result = output.add_config(std::move(config));
  }
  // The authority goes first, so that it knows every certificate that an interrupted run has left.
  if (result && fleet->has_certificates) result = authority.save_files();
  return result.and_then([&] { return output.write_files(); }).map([&] {
    std::ranges::copy(authority.get_warnings(), std::back_inserter(fleet->warnings));
    if (fleet->has_transitional_tables) {
      fleet->warnings.emplace_back(
          "the vehicles keep their [[peer]] tables, because a node needs them until the other has its certificate; "
          "deploy "
          "every node before the next run, which removes them");
    }
    output.print_summary(context, fleet->warnings);
    return 0;
  });
}

}  // namespace

CommandAction define_fleet_command(CLI::App& command) {
  struct Options {
    std::string path;
    std::string directory;
    std::string authority_directory;
  };
  const auto options = std::make_shared<Options>();
  command.add_option("FILE", options->path, "The fleet file")->required();
  command
      .add_option("-o,--output", options->directory,
                  "Holds a directory for each node; existing keys are kept (default: nodes/ beside FILE)")
      ->type_name("PATH");
  command
      .add_option(
          "--authority", options->authority_directory,
          "The directory of the authority that signs the certificates (default: ca/ in the output, created once)")
      ->type_name("PATH");
  return [options](CommandContext& context) {
    const filesystem::path path = options->path;
    return write_fleet(context, path,
                       options->directory.empty() ? path.parent_path() / "nodes" : filesystem::path(options->directory),
                       options->authority_directory);
  };
}

}  // namespace kestrel
