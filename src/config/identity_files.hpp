// The files that hold an authority, a certificate and policies. Each error names the file.
#pragma once

#include <filesystem>

#include "config/config.hpp"
#include "config/toml_reader.hpp"

namespace kestrel {

inline constexpr std::string_view kAuthorityFileName = "ca.crt";
inline constexpr std::string_view kCertificateFileName = "node.crt";
inline constexpr std::string_view kPolicyFileName = "policy";

// The file is TOML, so that whoever trusts an authority can limit it by editing a copy.
Result<Authority> parse_authority(std::string_view text, const std::filesystem::path& path);
Result<Authority> read_authority_file(const std::filesystem::path& path);
std::string format_authority(const Authority& authority);

// Both check the format only, and accept any number of blocks.
Result<std::vector<Certificate>> read_certificates(const std::filesystem::path& path);
Result<std::vector<MembershipPolicy>> read_policies(const std::filesystem::path& path);

// Reads certificate_file, authority_files and policy_file of [node]. Requires the name, key, role and addresses.
// Appends their content to config.digest.
void read_identity_files(const TomlTable& node, Config& config);

}  // namespace kestrel
