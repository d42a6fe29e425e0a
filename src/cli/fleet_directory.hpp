// The output directory of `kestrel fleet`: the operator's key, the roster, and a directory for each node.
#pragma once

#include "base/file_output.hpp"
#include "config/fleet.hpp"
#include "crypto/keys.hpp"

namespace kestrel {

struct FleetChanges {
  std::vector<std::string> new_keys;
  std::vector<std::string> changed_configs;
  std::vector<std::string> revoked_nodes;  // They have a directory, but are not in the fleet file.
};

// Collects the files, so that nothing is written unless the whole fleet is valid.
class FleetDirectory {
 public:
  explicit FleetDirectory(std::filesystem::path directory) : directory_(std::move(directory)) {}

  // Reads what earlier runs wrote. The result refers to this object.
  Result<FleetSigner> create_signer(const std::filesystem::path& operator_key_path);
  Result<FleetChanges> write_fleet(const GeneratedFleet& fleet);

 private:
  struct PendingFile {
    std::filesystem::path path;
    std::string text;
    mode_t mode = kPublicFileMode;
    ExistingFile existing_file = ExistingFile::kReplace;
  };

  [[nodiscard]] std::vector<std::string> list_node_names() const;
  [[nodiscard]] std::set<Key> list_unlisted_keys() const;
  Result<Key> get_public_key(const std::string& name);
  void add_file(const std::filesystem::path& path, const std::string& text);

  std::filesystem::path directory_;
  SystemRandom random_;
  std::set<Key> revoked_keys_;
  std::vector<PendingFile> files_;
  FleetChanges changes_;
};

}  // namespace kestrel
