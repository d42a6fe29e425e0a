#include "config/identity_files.hpp"

#include <fmt/format.h>

#include "base/strings.hpp"
#include "config/text_file.hpp"
#include "config/values.hpp"
#include "crypto/keys.hpp"
#include "identity/armor.hpp"

namespace kestrel {
namespace {

constexpr std::size_t kMaxAuthorityFileSize = 65'536;

// Commented out, with `example`, if `values` is empty.
std::string format_limit(std::string_view key, std::vector<std::string> values, std::string_view example) {
  if (values.empty()) return fmt::format("# {} = [\"{}\"]\n", key, example);
  for (std::string& value : values) value = quote_toml_string(value);
  return fmt::format("{} = [{}]\n", key, fmt::join(values, ", "));
}

// An empty list would read as no limit, which is the opposite of what it says.
TomlValue find_limit(const TomlTable& table, std::string_view key) {
  TomlValue value = table.find_value(key);
  if (value.is_present() && value.get_node()->is_array() && value.get_node()->as_array()->empty()) {
    value.report_error("is an empty list; add a value, or remove the key to set no limit");
  }
  return value;
}

template <typename Document>
Result<std::vector<Document>> read_documents(const std::filesystem::path& path, std::string_view label,
                                             Result<Document> (*parse_document)(ByteView)) {
  const Result<std::string> text = read_text_file(path);
  if (!text) return tl::unexpected(text.error());
  const Result<std::vector<Bytes>> blocks = decode_armor(label, *text);
  if (!blocks) return make_error("{:?}: {}", path.string(), blocks.error().message);
  std::vector<Document> documents;
  for (const Bytes& block : *blocks) {
    Result<Document> document = parse_document(block);
    if (!document) return make_error("{:?}: {}", path.string(), document.error().message);
    documents.push_back(std::move(*document));
  }
  return documents;
}

std::optional<TrustStore> read_authorities(const TomlValue& value, Config& config) {
  const std::vector<TomlValue> items = value.list_items();
  if (value.is_present() && (items.empty() || items.size() > kMaxAuthorityCount)) {
    value.report_error("has {} files; list 1 to {}", items.size(), kMaxAuthorityCount);
    return std::nullopt;
  }
  std::vector<Authority> authorities;
  UniqueValues keys;
  for (const TomlValue& item : items) {
    const auto path = item.get_path();
    if (!path) continue;
    Result<Authority> authority = read_authority_file(*path);
    if (!authority) {
      const std::string& message = authority.error().message;
      item.report_error("{}; name the ca.crt that `kestrel ca init` wrote", message.substr(0, message.find('\n')));
    } else if (keys.add_value(encode_key(authority->public_key), item, "list each authority once")) {
      config.digest += format_authority(*authority);
      authorities.push_back(std::move(*authority));
    }
  }
  if (items.empty() || authorities.size() < items.size()) return std::nullopt;
  return TrustStore(std::move(authorities));
}

Result<> check_own_certificate(const Certificate& certificate, const Config& config) {
  const Member& member = certificate.member;
  const EngineSettings& engine = config.engine;
  if (member.name != engine.name) {
    return make_error("the certificate is for {:?}, not for {:?}", member.name, engine.name);
  }
  if (const Key key = derive_public_key(engine.private_key); engine.private_key != Key{} && member.public_key != key) {
    return make_error("the certificate is for the public key {}, and this node's is {}", encode_key(member.public_key),
                      encode_key(key));
  }
  if (engine.role && engine.role != member.role) {
    return make_error("the certificate has the role {}, and node.role is {}",
                      get_role_name(member.role.value_or(Role::kGuest)), get_role_name(*engine.role));
  }
  for (const IpPrefix& address : config.node.addresses) {
    const auto has_address = [&](const IpPrefix& prefix) { return prefix.contains_address(address.address); };
    if (std::ranges::any_of(member.prefixes, has_address)) continue;
    return make_error("the certificate lacks this node's address {}", format_address(address.address));
  }
  return {};
}

// Neither the expiry nor a revocation stops the daemon: its clock may be wrong, and its [[peer]] tables still work.
Result<Certificate> read_own_certificate(const std::filesystem::path& path, const TrustStore& trust_store,
                                         const Config& config) {
  const Result<std::vector<Certificate>> certificates = read_certificates(path);
  if (!certificates) return tl::unexpected(certificates.error());
  if (certificates->size() != 1) {
    return make_error("{:?} holds {} certificates, not 1", path.string(), certificates->size());
  }
  return trust_store.verify_certificate(certificates->front().bytes, std::nullopt)
      .and_then([&](Certificate certificate) {
        // A limit on roles that made a drone a guest would switch off its check of commands.
        certificate.member.role = certificates->front().member.role;
        return check_own_certificate(certificate, config).map([&] { return std::move(certificate); });
      });
}

void read_policy_file(const TomlValue& value, TrustStore& trust_store, Config& config) {
  const auto path = value.get_path();
  if (!path) return;
  constexpr std::string_view kRemedy = "name a file that holds the output of `kestrel ca revoke`";
  const Result<std::vector<MembershipPolicy>> policies = read_policies(*path);
  if (!policies) return value.report_error("{}; {}", policies.error().message, kRemedy);
  for (const MembershipPolicy& policy : *policies) {
    const Result<bool> result = trust_store.add_policy(policy.bytes);
    if (!result) value.report_error("{}; {}", result.error().message, kRemedy);
    config.digest += to_text(policy.bytes);
  }
}

}  // namespace

Result<Authority> parse_authority(std::string_view text, const std::filesystem::path& path) {
  if (text.find("-----BEGIN ") != std::string_view::npos) {
    return make_error("{:?} holds a certificate or a policy, not an authority", path.string());
  }
  // A TOML error could quote the content, and this may be a private key.
  if (decode_key(text)) return make_error("{:?} holds a bare key, not an authority", path.string());
  Result<TomlDocument> document = TomlDocument::parse(text, path);
  if (!document) return tl::unexpected(document.error());
  const TomlTable table(document->get_root(), {"public_key", "prefixes", "roles", "names"});
  Authority authority;
  const TomlValue key_value = table.require_value("public_key", "\"...\", as `kestrel ca init` wrote it");
  if (const auto key_text = key_value.get_string()) {
    const std::optional<Key> key = decode_key(*key_text);
    if (!key) key_value.report_error("is not 44 base64 characters; copy the file again");
    authority.public_key = key.value_or(Key{});
  }
  authority.prefixes = read_networks(find_limit(table, "prefixes"));
  for (const TomlValue& item : find_limit(table, "roles").list_items()) {
    if (const std::optional<Role> role = read_role(item)) authority.roles.push_back(*role);
  }
  for (const TomlValue& item : find_limit(table, "names").list_items()) {
    if (auto pattern = read_name(item)) authority.name_patterns.push_back(std::move(*pattern));
  }
  return document->check_errors().map([&] { return std::move(authority); });
}

Result<Authority> read_authority_file(const std::filesystem::path& path) {
  return read_text_file(path, kMaxAuthorityFileSize).and_then([&](const std::string& text) {
    return parse_authority(text, path);
  });
}

std::string format_authority(const Authority& authority) {
  std::vector<std::string> prefixes;
  std::vector<std::string> roles;
  std::ranges::transform(authority.prefixes, std::back_inserter(prefixes), format_prefix);
  roles.reserve(authority.roles.size());
  for (const Role role : authority.roles) roles.emplace_back(get_role_name(role));
  return fmt::format(
      "# Kestrel authority {}. This file holds no secret.\npublic_key = \"{}\"\n\n"
      "# A node that reads this file trusts the authority only within these limits.\n{}{}{}",
      format_key_id(compute_key_id(authority.public_key)), encode_key(authority.public_key),
      format_limit("prefixes", prefixes, "10.99.128.0/17"), format_limit("roles", roles, "guest"),
      format_limit("names", authority.name_patterns, "county-*"));
}

Result<std::vector<Certificate>> read_certificates(const std::filesystem::path& path) {
  return read_documents(path, kCertificateLabel, parse_certificate);
}

Result<std::vector<MembershipPolicy>> read_policies(const std::filesystem::path& path) {
  return read_documents(path, kPolicyLabel, parse_policy);
}

void read_identity_files(const TomlTable& node, Config& config) {
  if (!node.find_value("certificate_file").is_present() && !node.find_value("authority_files").is_present()) {
    return node.reject_keys({"policy_file"}, "it requires certificate_file and authority_files");
  }
  const TomlValue certificate_value = node.require_value("certificate_file", "\"node.crt\" beside authority_files");
  std::optional<TrustStore> trust_store =
      read_authorities(node.require_value("authority_files", "[\"ca.crt\"] beside certificate_file"), config);
  const auto path = certificate_value.get_path();
  if (!path || !trust_store) return;
  Result<Certificate> certificate = read_own_certificate(*path, *trust_store, config);
  if (!certificate) {
    return certificate_value.report_error("{}; name a file that holds the output of `kestrel ca sign` for this node",
                                          certificate.error().message);
  }
  config.digest += to_text(certificate->bytes);
  read_policy_file(node.find_value("policy_file"), *trust_store, config);
  config.engine.role = certificate->member.role;
  config.engine.certificate = std::move(*certificate);
  config.engine.trust_store = std::make_shared<const TrustStore>(std::move(*trust_store));
}

}  // namespace kestrel
