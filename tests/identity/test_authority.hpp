// An authority for tests, with a key that follows from a seed.
#pragma once

#include "base/random.hpp"
#include "crypto/keys.hpp"
#include "identity/trust_store.hpp"

namespace kestrel {

inline Key make_test_key(std::uint64_t seed) {
  SeededRandom random(seed);
  return generate_private_key(random);
}

// Has the address 10.99.0.`number`.
inline Member make_test_member(std::string name, std::uint8_t number, std::optional<Role> role = Role::kCrew) {
  return {std::move(name), derive_public_key(make_test_key(number)), {{{{10, 99, 0, number}}, 32}}, role};
}

struct TestAuthority {
  explicit TestAuthority(std::uint64_t seed = 1000) : key(SecretKey{make_test_key(seed)}) {}

  [[nodiscard]] Certificate sign_member(const Member& member) const { return sign_certificate({member}, key).value(); }

  [[nodiscard]] Bytes make_policy(std::uint64_t version, const std::vector<Key>& revoked_keys,
                                  std::vector<CommandRule> rules = {}) const {
    MembershipPolicy policy{.version = version, .command_rules = std::move(rules)};
    for (const Key& public_key : revoked_keys) policy.revoked_keys.insert(compute_key_id(public_key));
    return sign_policy(policy, key).value().bytes;
  }

  SigningKey key;
  Authority authority{key.get_public_key()};
};

}  // namespace kestrel
