// The keys that `kestrel fleet` must never use again.
#pragma once

#include <filesystem>
#include <set>

#include "base/bytes.hpp"
#include "base/result.hpp"

namespace kestrel {

inline constexpr std::string_view kPublicKeyFileName = "public.key";
inline constexpr std::string_view kRevokedKeysFileName = "revoked.keys";

// Returns the sorted names of the subdirectories of `output_directory` that hold a public key.
std::vector<std::string> list_node_directories(const std::filesystem::path& output_directory);

// Without the file, derives the keys from the nodes' configurations.
Result<std::set<Key>> load_revoked_keys(const std::filesystem::path& output_directory);
// One key on each line.
Result<std::set<Key>> read_key_list(const std::filesystem::path& path);
std::string format_key_list(const std::set<Key>& keys);

}  // namespace kestrel
