// The messages by which two members without a session pass a group's secret along the trees.
#pragma once

#include "base/random.hpp"
#include "crypto/x25519.hpp"
#include "group/group_secrets.hpp"

namespace kestrel {

struct SecretMessage {
  bool operator==(const SecretMessage&) const = default;

  NodeTag receiver{};
  Key sender_key{};
  Bytes sealed_grant;  // Empty in a request.
};

struct SecretGrant {
  bool operator==(const SecretGrant&) const = default;

  IpAddress group;
  SecretVersion version;
  SecretSeed best_seed{};
  SecretSeed send_seed{};  // Differs from `best_seed` while the sender switches to that.
};

Bytes encode_secret_message(const SecretMessage& message);
std::optional<SecretMessage> decode_secret_message(ByteView bytes);

// Each returns nothing if `remote_key` is invalid, and the second also if the holder of that key has not sealed
// `bytes`.
std::optional<Bytes> seal_secret_grant(const SecretGrant& grant, const KeyPair& own_keys, const Key& remote_key,
                                       RandomSource& random);
std::optional<SecretGrant> open_secret_grant(ByteView bytes, const KeyPair& own_keys, const Key& remote_key);

}  // namespace kestrel
