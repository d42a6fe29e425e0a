// Certificates, policies, their text forms, authority files, and the messages that spread policies.
#include "../tests/identity/test_authority.hpp"
#include "base/strings.hpp"
#include "config/identity_files.hpp"
#include "engine/membership/policy_message.hpp"
#include "fuzz_target.hpp"
#include "identity/armor.hpp"
#include "identity/signed_document.hpp"

namespace kestrel {
namespace {

// A valid signature lets the input reach the trust store's rules.
Bytes sign_input(const TestAuthority& signer, std::string_view domain, ByteView input) {
  DocumentWriter writer(signer.key);
  writer.write_bytes(input);
  return writer.sign_document(domain);
}

void check_documents(ByteView input) {
  static const TestAuthority kSigner;
  static const Member kDrone = make_test_member("drone-1", 3, Role::kDrone);
  TrustStore store({kSigner.authority});
  KESTREL_CHECK(!store.verify_certificate(input, {}) && !store.add_policy(input));
  if (const auto certificate = store.verify_certificate(sign_input(kSigner, "kestrel certificate 1", input), {})) {
    const Result<Certificate> copy = sign_certificate(*certificate, kSigner.key);
    KESTREL_CHECK(copy && copy->member == certificate->member);
    static_cast<void>(can_be_peers(*certificate, *copy));
    static_cast<void>(store.check_certificate(*certificate, std::chrono::sys_seconds::max()));
  }
  if (const Bytes policy = sign_input(kSigner, "kestrel policy 1", input); store.add_policy(policy)) {
    KESTREL_CHECK(store.add_policy(policy) == false);
    const MembershipPolicy& fields = *store.get_policies().front();
    const Result<MembershipPolicy> copy = sign_policy(fields, kSigner.key);
    KESTREL_CHECK(!copy || (std::ranges::is_permutation(copy->command_rules, fields.command_rules) &&
                            copy->revoked_tags == fields.revoked_tags));
    static_cast<void>(store.permits_command(kDrone, kDrone) || store.is_revoked(kDrone) ||
                      store.restricts_commands({"a"}));
  }
}

}  // namespace

void run_input(ByteView input) {
  check_documents(input);
  if (const auto message = parse_policy_message(input)) {
    const Bytes bytes = encode_policy_message(*message);
    KESTREL_CHECK(encode_policy_message(parse_policy_message(bytes).value()) == bytes);
  }
  const std::string text(to_text(input));
  static_cast<void>(
      decode_armor(kPolicyLabel, "-----BEGIN KESTREL POLICY-----" + text + "-----END KESTREL POLICY-----"));
  KESTREL_CHECK(input.empty() ||
                decode_armor(kPolicyLabel, encode_armor(kPolicyLabel, input)) == std::vector<Bytes>{copy_bytes(input)});
  const std::string key_line = fmt::format("public_key = '{}'\n", encode_key(Key{}));
  if (const Result<Authority> authority = parse_authority(key_line + text, "ca.crt")) {
    KESTREL_CHECK(parse_authority(format_authority(*authority), "ca.crt") == *authority);
  }
}

}  // namespace kestrel
