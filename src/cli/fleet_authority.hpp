// The authority's part of `kestrel fleet`: a certificate for each node, and a revocation for each key that has left.
#pragma once

#include <map>

#include "cli/authority_directory.hpp"

namespace kestrel {

// Writes nothing before save_files.
class FleetAuthority {
 public:
  // An empty `authority_directory` means the default one, which is created if the fleet has no certificates yet.
  FleetAuthority(std::filesystem::path output_directory, const std::filesystem::path& authority_directory);

  // Reads the authority, if it exists.
  Result<> open_directory();
  [[nodiscard]] bool is_revoked(const Key& key) const { return directory_ && directory_->is_revoked(key); }

  // As AuthorityDirectory::select_replaced_keys.
  [[nodiscard]] std::optional<std::vector<Key>> select_replaced_keys(const Member& member, std::optional<bool> is_spare,
                                                                     const std::set<Key>& listed_keys) const;
  // Whether `member` has been renamed since the last run, to a name with a former key that `listed_keys` lacks.
  [[nodiscard]] bool takes_vacated_name(const Member& member, const std::set<Key>& listed_keys) const;

  // Of make_node_files.
  [[nodiscard]] const std::set<std::string>& get_warnings() const { return warnings_; }

  // Revokes `revoked_keys`, and each key that the last run certified and `listed_keys` lacks.
  Result<> revoke_keys(const std::set<Key>& revoked_keys, std::set<Key> listed_keys);
  // Returns the text of the certificate, the authority and the policy by path. Keeps a certificate that has `fields`.
  // Call after revoke_keys.
  Result<std::map<std::filesystem::path, std::string>> make_node_files(const std::filesystem::path& node_directory,
                                                                       const Certificate& fields);
  Result<> save_files();
  // Returns the policy's file if this run has revoked a key.
  [[nodiscard]] std::optional<std::filesystem::path> find_new_policy() const;

 private:
  std::filesystem::path output_directory_;
  std::filesystem::path path_;
  bool may_create_;
  std::optional<AuthorityDirectory> directory_;
  std::map<Key, Certificate> latest_certificates_;
  std::set<Key> listed_keys_;
  std::set<std::string> warnings_;
  std::uint64_t first_policy_version_ = 0;
};

}  // namespace kestrel
